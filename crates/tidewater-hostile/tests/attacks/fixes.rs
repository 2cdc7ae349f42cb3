//! Members' locations, as a liar plays, forges and floods them.

use tidewater_core::{
    Number,
    api::{Location, Position},
    messages::fix::{Fix, FixBatch, FixTalk, HandedFix},
    wire::{Item, Positions, Talk},
};
use tidewater_drill::scenario::NodeFault;

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

fn at(lat_e7: i32) -> Location {
    Location { position: Position { lat_e7, lon_e7: 0 }, accuracy_m: None }
}

fn fix(enemy: &Enemy, count: u32, lat_e7: i32) -> Fix {
    let (head, name) = (&enemy.forger.head, (Number { run: [1; _], count }, [count as u8; _]));
    Fix::new(&enemy.forger.identity, (&head.epoch, &head.key), name, Some((at(lat_e7), 0))).unwrap()
}

fn seen(siege: &Siege) -> Vec<i32> {
    let (node, now) = siege.node(0).unwrap();
    node.map(now, siege.id).unwrap().members.iter().map(|it| it.location.position.lat_e7).collect()
}

fn push(siege: &mut Siege, enemy: &mut Enemy, fixes: impl IntoIterator<Item = Fix>) {
    fixes.into_iter().for_each(|it| enemy.push(siege.person(0), Item::Fix(it)));
    siege.pass(SETTLE, &mut [enemy]);
}

#[test]
fn a_fix_that_is_played_again_forged_off_the_earth_or_one_of_a_flood_moves_nobody() {
    let mut siege = Siege::start(3, 3);
    let mut enemy = siege.turn(2);
    let [old, new, mut forged, far] =
        [(1, 1), (2, 2), (3, 3), (4, i32::MAX)].map(|(count, lat)| fix(&enemy, count, lat));
    forged.sender = enemy.forger.head.epoch.roster.position(siege.person(1)).unwrap();
    push(&mut siege, &mut enemy, [new]);
    push(&mut siege, &mut enemy, [old.clone(), forged, far]);
    assert_eq!(seen(&siege), [2]);
    siege.restart(0, NodeFault::Kill);
    siege.pass(SETTLE, &mut [&mut enemy]);
    push(&mut siege, &mut enemy, [old]);
    assert_eq!(seen(&siege), [2]);
    let flood = Vec::from_iter((5..50).map(|count| fix(&enemy, count, count as i32)));
    push(&mut siege, &mut enemy, flood);
    assert_eq!(seen(&siege), [5]);
}

#[test]
fn a_fix_that_is_handed_over_altered_or_in_anothers_name_or_out_of_date_moves_nobody() {
    let mut siege = Siege::start(3, 3);
    let mut enemy = siege.turn(2);
    let (epoch, key) = (enemy.forger.head.epoch.clone(), enemy.forger.head.key.clone());
    let [old, new, mut altered, mut misnamed] =
        [1, 2, 3, 4].map(|it| fix(&enemy, it, it as i32).open(&epoch, &key).unwrap());
    (altered.word, misnamed.author) = (Some((at(9), 0)), siege.person(1));
    for (salt, fix) in (0..).zip([new, old, altered, misnamed]) {
        let fixes = [HandedFix { fix, pushed_s_ago: 0, readers: Positions::new(&[0, 1, 2]) }];
        let batch = FixBatch::new((&epoch, &key), siege.person(2), [salt; _], &fixes).unwrap();
        enemy.talk(siege.person(0), Talk::Fixes(FixTalk::Batch(batch)));
        siege.pass(SETTLE, &mut [&mut enemy]);
        assert_eq!(seen(&siege), [2]);
    }
}

fn wake_beside_the_removed(is_member_there: bool) -> (Siege, Enemy, u32) {
    let mut siege = Siege::start(3, 3);
    let (id, mut enemy) = (siege.id, siege.turn(2));
    siege.command(0, |node, now| node.share_location(now, id, 1));
    siege.inflict(0, NodeFault::Pause);
    siege.partition([0..1, 1..3]);
    siege.remove_for_cause(1, id, 2);
    siege.pass(SETTLE * 10, &mut []);
    if !is_member_there {
        siege.inflict(1, NodeFault::Kill);
    }
    siege.heal();
    siege.inflict(0, NodeFault::Resume);
    siege.command(0, |node, now| node.locate(now, at(7)));
    let mut answers = 0;
    for _ in 0..500 {
        siege.pass(MOMENT / 10, &mut [&mut enemy]);
        for (from, talk) in enemy.talks() {
            if let Talk::WhichLedger(nonce) = talk {
                enemy.talk(from, Talk::ThisLedger(nonce, enemy.forger.ledger.digest()));
                answers += 1;
            }
        }
    }
    siege.pass(SETTLE * 10, &mut [&mut enemy]);
    (siege, enemy, answers)
}

#[test]
fn a_removed_member_who_answers_first_that_nothing_has_changed_gets_no_fix() {
    let (siege, enemy, answers) = wake_beside_the_removed(true);
    assert_eq!((answers, seen(&siege)), (1, vec![7]));
    assert!(!enemy.overheard().iter().any(|it| matches!(it, Item::Fix(_))));
}

#[test]
#[should_panic(expected = "it has a fix")]
fn known_issue_a_removed_member_gets_no_fix_from_a_member_who_hears_nobody_else() {
    let (_, enemy, _) = wake_beside_the_removed(false);
    assert!(!enemy.overheard().iter().any(|it| matches!(it, Item::Fix(_))), "it has a fix");
}
