use std::path::Path;

use tidewater_core::{Config, GroupId, Identity, Now};
use tidewater_store::Store;

use super::*;

/// A node whose every bit is known beforehand, as if a thief had copied its memory.
fn known_node(recipe: &Recipe, folder: &Path, now: Now) -> Opened {
    let (identity, config) = (recipe.identity.clone(), recipe.config.clone());
    let store = Store::open(folder, &identity.derive_key("database")).unwrap();
    Opened { node: Node::open(identity, store.disk(), config, [7; 32], now).unwrap(), store }
}

/// A group's ID covers sixteen random bytes.
fn draw(node: &mut Node, now: Now) -> GroupId {
    node.create_group(now, "River").unwrap()
}

#[tokio::test]
async fn a_copy_of_a_nodes_memory_does_not_foretell_what_it_draws_for_the_very_next_command() {
    let folders = [(); 4].map(|()| tempfile::tempdir().unwrap());
    let socket = Socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (identity, config) = (Identity::from_secret(&[1; 32]), Config::new(socket.address()));
    let recipe = Recipe { folder: folders[0].path().into(), identity, config };
    let now = Clock::start().now();
    let [mut copy, mut second_copy, original] =
        [1, 2, 3].map(|n| known_node(&recipe, folders[n].path(), now));
    let foretold = draw(&mut copy.node, now);
    assert_eq!(draw(&mut second_copy.node, now), foretold, "the thief's method works");

    let (driver, _) = Driver::open(recipe, socket, 0).unwrap();
    let handle = driver.handle();
    tokio::select! {
        ended = driver.run(Started::Open(original), std::future::pending()) => panic!("{ended:?}"),
        drawn = handle.command(|node, now| Ok(draw(node, now))) => {
            assert_ne!(drawn.unwrap(), foretold);
        }
    }
}

#[tokio::test]
async fn a_request_fails_if_the_node_was_opened_again_between_two_of_its_calls() {
    let (folder, now) = (tempfile::tempdir().unwrap(), Clock::start().now());
    let (identity, config) = (Identity::from_secret(&[1; 32]), Config::default());
    let recipe = Recipe { folder: folder.path().into(), identity, config };
    let mut callers = Callers::default();
    let [request, next] = [(); 2].map(|()| callers.handle().for_one_request());
    let drive = async {
        while let Some(call) = callers.calls.recv().await {
            (call.run)(Ok(&mut recipe.open(now).unwrap().node), now).0(Ok(()));
        }
    };
    let ask = async {
        request.inquire(|node, now| Ok(draw(node, now))).await.unwrap();
        assert!(matches!(request.command(|_, _| Ok(())).await, Err(CallError::Reopened)));
        assert_eq!(next.read(|node, _| Ok(node.groups())).await.unwrap(), []);
    };
    tokio::select! {
        () = drive => unreachable!(),
        () = ask => {}
    }
}
