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
