//! Disks of format 11, whose diaries are those of formats 8 and 10 too. Each was written in the middle of a
//! loss, and is kept with what its node then showed. They are never renewed.

use test_case::test_case;
use tidewater_core::{Config, Disk, GroupId, Identity, Instant, Node, Now, PersonId, Row, codec};
use tidewater_drill::sim::SimDisk;

use crate::secs;

/// The members, the wronged, the questions and the replacements.
type Shown = [Vec<PersonId>; 4];

#[test_case(include_bytes!("old_losses/robbed.disk"); "a victim and a replacement behind summaries")]
#[test_case(include_bytes!("old_losses/asked.disk"); "one of two suspects let stay")]
#[test_case(include_bytes!("old_losses/ruled.disk"); "a ruling with nobody brought back")]
#[test_case(include_bytes!("old_losses/half-back.disk"); "a ruling with only its victim brought back")]
#[test_case(include_bytes!("old_losses/declined.disk"); "a ruling with the guests declined")]
fn an_old_disk_opens_with_the_same_members_offers_and_questions(bytes: &[u8]) {
    let (secret, unix_s, group, before, rows): ([u8; 32], u64, GroupId, Shown, Vec<Row>) =
        codec::decode(bytes).unwrap();
    let mut disk = SimDisk::default();
    rows.iter().for_each(|(key, value)| disk.put(key, value));
    for run in 0..2 {
        let now = Now { instant: Instant::default(), unix_s };
        let (identity, config) =
            (Identity::from_secret(&secret), Config::new(([10, 0, 0, 1], 1).into()));
        let mut node =
            Node::open(identity, Box::new(disk.clone()), config, [run; 32], now).unwrap();
        node.poll_transmit(Now { instant: now.instant + secs(1), unix_s: unix_s + 1 });
        let view = node.group(now, group).unwrap();
        let members = view.members.iter().map(|it| it.id).collect();
        let replacements = view.replacements.iter().map(|it| it.new).collect();
        assert_eq!([members, view.wronged, view.questions, replacements], before);
    }
}
