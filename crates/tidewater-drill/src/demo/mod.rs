//! The demo: real nodes behind the relay, and a page that splits and heals their mesh.
//!
//! The page (`web/demo`) shows two nodes' own apps side by side. The app's browser tests steer
//! their nodes through the same controls.

mod browser;
mod control;
mod stage;
mod story;

use std::{
    net::Ipv4Addr,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Context, Result, anyhow};
use stage::Stage;
use tokio::{net::TcpListener, runtime, sync::oneshot};

use crate::{
    NodeIndex,
    director::Seen,
    link::Layout,
    processes::{Fleet, Heard, Setup},
    scenario::LinkKeys,
};

/// Runs the demo until the channel brings a [`Heard::GiveUp`], and leaves no process or file.
///
/// With `bare`, it starts that many nodes with no names, groups or chatter instead. With
/// `are_browsers` too, it only makes places for them.
pub fn run(
    (bare, are_browsers): (Option<NodeIndex>, bool),
    (sender, heard): (mpsc::Sender<Heard>, mpsc::Receiver<Heard>),
    show_link: impl FnOnce(&str),
) -> Result<()> {
    let browsers = match bare {
        None => story::NODES..story::NODES + 1,
        Some(count) if are_browsers => 0..count,
        Some(count) => count..count,
    };
    let folder = tempfile::Builder::new().prefix("tidewater-demo-").tempdir()?;
    // A fair Wi-Fi mesh.
    let link = LinkKeys {
        delay_ms: Some(20.0),
        jitter_ms: Some(10.0),
        loss: Some(0.02),
        ..LinkKeys::default()
    };
    let layout = Layout::flat(0, browsers.end, link);
    let setup = Setup {
        steady_api_ports: true,
        vacant: browsers.clone().into(),
        ..Setup::new(layout, folder.path().into())
    };
    let stage = Arc::new(Stage::new(Fleet::start(setup, &sender)?, browsers));

    let (ended, end) = oneshot::channel();
    thread::spawn(move || ended.send(until_the_end(&heard)));
    // The runtime goes first, with its tasks' hold on the stage: a fleet can't be dropped in one.
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        tokio::select! {
            end = end => end?,
            failure = perform(&stage, bare.is_none(), show_link) => failure,
        }
    })
}

/// Ok if the user ended the demo, and an error if a node did.
fn until_the_end(heard: &mpsc::Receiver<Heard>) -> Result<()> {
    for news in heard {
        match news {
            Heard::GiveUp(_) => break,
            Heard::Observation(observation) => {
                if let Seen::Failed(reason) = observation.seen {
                    return Err(anyhow!(reason).context(format!("node {}", observation.node)));
                }
            }
            Heard::News(_) | Heard::HandedIn => {}
        }
    }
    Ok(())
}

async fn perform(stage: &Arc<Stage>, with_story: bool, show_link: impl FnOnce(&str)) -> Result<()> {
    stage.wait_for_nodes().await;
    let group = if with_story { Some(story::set_scene(stage).await?) } else { None };
    if let Some(group) = group {
        tokio::spawn(story::chatter(stage.clone(), group));
    }
    match (stage.admit_browsers().await, group) {
        (Ok(cards), Some(group)) => drop(tokio::spawn(story::welcome(stage.clone(), group, cards))),
        (Err(error), Some(_)) => {
            eprintln!("The demo has no member who is only a browser: {error:#}")
        }
        (cards, None) => drop(cards?),
    }
    // The controls hand out the nodes' tokens, so they need one of their own.
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(|error| anyhow!("no randomness: {error}"))?;
    let token = blake3::Hash::from_bytes(secret);
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    show_link(&format!("http://{}/#token={token}", listener.local_addr()?));
    let router = control::router(stage.clone(), group, token);
    axum::serve(listener, router).await.context("the demo's page can't be served")
}
