//! `tidewater-drill demo`.

use std::sync::mpsc;

use anyhow::Result;
use clap::Args;
use tidewater_drill::{NodeIndex, demo, processes::Heard};

#[derive(Args)]
pub struct Demo {
    /// Starts this many nodes with no names, groups or chatter, as the app's tests need.
    #[arg(long, value_name = "NODES")]
    bare: Option<NodeIndex>,
    /// Starts none of those, and makes a place for a browser in the stead of each.
    #[arg(long, requires = "bare")]
    browsers: bool,
}

impl Demo {
    pub fn run(self) -> Result<bool> {
        let (sender, heard) = mpsc::channel();
        let interrupter = sender.clone();
        ctrlc::set_handler(move || drop(interrupter.send(Heard::GiveUp("interrupted".into()))))?;
        let show_link = |link: &str| println!("Open {link} (Ctrl-C ends the demo)");
        demo::run((self.bare, self.browsers), (sender, heard), show_link).map(|()| true)
    }
}
