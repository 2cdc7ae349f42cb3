//! Reports of a device's health, as a liar gives them and a stranger asks for them.

use tidewater_core::{
    api::{Concern, MemberHealth},
    health::Report,
    wire::Frame,
};

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

/// Has the liar answer each question with these words, and gives what is then shown of each member.
fn shown(siege: &mut Siege, liar: &mut Enemy, words: &str) -> [MemberHealth; 3] {
    let report = Report {
        site: Some(words.into()),
        unix_s: u64::MAX,
        spare_mb: Some(0),
        version: words.into(),
    };
    let look = |siege: &mut Siege| siege.command(0, |node, now| node.health(now, None)).members;
    siege.pass(2 * SETTLE, &mut [liar]);
    look(siege);
    siege.pass(SETTLE / 2, &mut [liar]);
    for (asker, frame) in liar.intruder.take_news() {
        if let Frame::Health(number, None) = frame {
            liar.intruder.say(asker, &Frame::Health(number, Some(report.clone())));
        }
    }
    siege.pass(4 * MOMENT, &mut [liar]);
    let members = look(siege);
    [0, 1, 2].map(|node| members.iter().find(|it| it.id == siege.person(node)).unwrap().clone())
}

#[test]
fn a_false_report_marks_only_its_sender_and_one_that_is_unfit_or_unasked_is_dropped() {
    let mut siege = Siege::start(3, 3);
    let (id, mut liar) = (siege.id, siege.turn(2));
    siege.command(1, |node, now| node.accept(now, id));
    let unasked = Report { site: None, unix_s: 0, spare_mb: None, version: "9".into() };
    liar.intruder.say(siege.person(0), &Frame::Health(0, Some(unasked)));
    for words in ["two\nlines", &"x".repeat(5000)] {
        assert_eq!(shown(&mut siege, &mut liar, words)[2].report, None);
    }
    let lies = vec![Concern::LowDisk, Concern::WrongClock, Concern::OtherRelease];
    assert_eq!(shown(&mut siege, &mut liar, "9").map(|it| it.concerns), [vec![], vec![], lies]);
}

#[test]
fn a_member_gets_a_report_and_neither_a_stranger_nor_a_removed_member_does() {
    let mut siege = Siege::start(4, 4);
    let enemies = [siege.expel(3), siege.stranger(1, 0), siege.turn(2)];
    let answered = enemies.map(|mut enemy| {
        enemy.intruder.say(siege.person(0), &Frame::Health(0, None));
        siege.pass(SETTLE, &mut [&mut enemy]);
        enemy.intruder.heard().any(|it| matches!(it.1, Frame::Health(_, Some(_))))
    });
    assert_eq!(answered, [false, false, true]);
}
