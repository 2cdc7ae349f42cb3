use super::*;
use crate::disk::tests::Rows;

/// Or a client would resume from a cursor of the lost disk, and skip events without knowing.
#[test]
fn lives_that_start_from_one_disk_share_no_cursor_among_two_million_events_each() {
    let first_cursor = |seed: u8| {
        let (identity, now) =
            (Identity::from_secret(&[1; 32]), Now { instant: Instant::default(), unix_s: 0 });
        let config = Config::new(([127, 0, 0, 1], 9).into());
        let mut node =
            Node::open(identity, Box::<Rows>::default(), config, [seed; 32], now).unwrap();
        node.create_group(now, "River").unwrap();
        node.cx.records.last_cursor()
    };
    let mut cursors = Vec::from_iter((0..40).map(first_cursor));
    cursors.sort_unstable();
    assert!(cursors.windows(2).all(|pair| pair[1] - pair[0] > 2_000_000), "{cursors:?}");
}

#[test]
fn only_a_sync_that_nothing_but_a_showing_waits_for_may_be_light() {
    let now = Now { instant: Instant::default(), unix_s: 0 };
    let (identity, config) =
        (Identity::from_secret(&[1; 32]), Config::new(([127, 0, 0, 1], 9).into()));
    let mut node = Node::open(identity, Box::<Rows>::default(), config, [1; 32], now).unwrap();
    let sync = |node: &mut Node| {
        let (is_light, mark) = (node.syncs_only_to_show(), node.begin_sync());
        node.synced(now, mark);
        is_light
    };
    let group = node.create_group(now, "River").unwrap();
    assert!(!sync(&mut node));
    node.send(now, group, Content { text: "Go".into(), ..Content::default() }, None).unwrap();
    assert!(!sync(&mut node), "its own message");
    let mut events = std::iter::from_fn(|| node.poll_event());
    let shown = api::Happening::Shown(events.find_map(|it| it.what.message().cloned()).unwrap());
    node.cx.records.emit(group, shown.clone());
    assert!(node.sync_can_await_a_client() && sync(&mut node));
    let mut urgent = shown.message().unwrap().clone();
    urgent.content.urgent = true;
    node.cx.records.emit(group, api::Happening::Shown(urgent));
    assert!(!node.sync_can_await_a_client() && sync(&mut node), "an alarm is not put off");
    node.cx.records.emit(group, shown);
    node.cx.records.sync_soon();
    assert!(!sync(&mut node), "a message and its receipt");
}
