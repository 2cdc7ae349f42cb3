//! A connection between two drills, and all that may be said on it.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpStream},
    path::Path,
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_verdict::history::Record;

use crate::{director::News, scenario::NodeSet, time::Micros};

/// One line of JSON. None asks the other side to run anything.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Frame {
    /// A machine introduces itself to the first.
    Hello(Hello),
    /// All have come. These are their shares, and this is what has been said so far.
    Begin {
        shares: Vec<NodeSet>,
        news: Vec<News>,
    },
    /// What time is it?
    Ping {
        asked_at: Micros,
    },
    Pong {
        asked_at: Micros,
        time: Micros,
    },
    News(News),
    /// The next record of a machine that may vanish.
    Record(Record),
    /// A machine has finished. This many bytes of history follow it.
    History {
        bytes: u64,
    },
    /// The first machine has that history.
    Thanks,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Hello {
    pub machine: usize,
    /// A digest of all that the machines must have in common.
    pub run: String,
    pub nodes: NodeSet,
}

/// The receiving half.
pub(super) struct Ear(BufReader<TcpStream>);

/// The sending half. It never waits, so that a slow network holds up no director.
#[derive(Clone)]
pub(super) struct Mouth(mpsc::Sender<(Frame, Option<File>)>);

pub(super) fn open(stream: TcpStream) -> io::Result<(Ear, Mouth)> {
    stream.set_nodelay(true)?;
    let (frames, queue) = mpsc::channel::<(Frame, Option<File>)>();
    let mut output = stream.try_clone()?;
    // If writing fails, so does reading, and that is reported.
    thread::spawn(move || -> Result<()> {
        for (frame, attachment) in queue {
            output.write_all((serde_json::to_string(&frame)? + "\n").as_bytes())?;
            attachment.map(|mut file| io::copy(&mut file, &mut output)).transpose()?;
        }
        Ok(())
    });
    Ok((Ear(BufReader::new(stream)), Mouth(frames)))
}

impl Mouth {
    /// Returns whether the connection still seems to be open.
    pub fn say(&self, frame: Frame) -> bool {
        self.0.send((frame, None)).is_ok()
    }

    pub fn send_history(&self, path: &Path) -> io::Result<()> {
        let file = File::open(path)?;
        self.0.send((Frame::History { bytes: file.metadata()?.len() }, Some(file))).ok();
        Ok(())
    }
}

impl Ear {
    pub fn hear(&mut self) -> Result<Frame> {
        let mut line = String::new();
        ensure!(self.0.read_line(&mut line)? > 0, "it hung up");
        Ok(serde_json::from_str(&line)?)
    }

    /// From now on, so long a silence is an error.
    pub fn wait_at_most(&self, silence: Duration) -> io::Result<()> {
        self.0.get_ref().set_read_timeout(Some(silence))
    }

    pub fn hang_up(&self) {
        self.0.get_ref().shutdown(Shutdown::Both).ok();
    }

    /// Takes what follows a [`Frame::History`].
    pub fn save_history(&mut self, bytes: u64, path: &Path) -> Result<()> {
        let saved = io::copy(&mut (&mut self.0).take(bytes), &mut File::create(path)?)?;
        ensure!(saved == bytes, "it hung up in the middle of its history");
        Ok(())
    }
}
