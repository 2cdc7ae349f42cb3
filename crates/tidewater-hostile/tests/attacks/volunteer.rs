//! A member who is no admin, and skips its own node's refusals.

use tidewater_core::{
    api::{Content, Extension, Pin, PinCopy},
    forensics,
    ledger::{settings::Setting, update::Action},
    messages::{
        chosen_pins,
        sealed::{Body, Sealed},
    },
    wire::Item,
};

use crate::{
    ledger::hand_over,
    siege::{Enemy, SETTLE, Siege},
};

/// Node 0 is the admin, and has pinned a brief. Node 3 has turned.
fn briefed() -> (Siege, Enemy) {
    let mut siege = Siege::start(4, 5);
    let (id, admin) = (siege.id, siege.person(0));
    let content = Content { text: "channel 4".into(), ..Content::default() };
    siege.command(0, |node, now| {
        node.choose_admins(now, id, &[admin])?;
        node.send_with(now, id, content, &[Extension::Pin(Pin::default())], None)
    });
    siege.run_for(SETTLE);
    let culprit = siege.turn(3);
    (siege, culprit)
}

fn say(siege: &mut Siege, culprit: &mut Enemy, (count, text): (u32, &str), extension: Extension) {
    let (head, forger) = (siege.head(0), &culprit.forger);
    let body = Body {
        is_in_shorthand: false,
        content: Content { text: text.into(), ..Content::default() },
        clock: 100,
        sent_at_unix_s: 0,
        set_back_s: 0,
        retry_tag: None,
        extensions: vec![extension.part()],
    };
    let envelope = forger.envelope(&head, count);
    let sealed = Sealed::new(&forger.identity, &head.epoch, head.key(), envelope, &body);
    for &person in head.epoch.roster.iter() {
        culprit.push(person, Item::Message(sealed.clone()));
    }
    siege.pass(SETTLE, &mut [culprit]);
}

fn brief(siege: &Siege, node: u32) -> Vec<String> {
    let pins = siege.node(node).unwrap().0.brief(siege.id).unwrap().pins;
    pins.into_iter().map(|it| it.text).collect()
}

#[test]
fn its_pins_and_copies_neither_replace_the_brief_nor_end_it_for_members_or_joiners() {
    let (mut siege, mut culprit) = briefed();
    let (id, pinned) = (siege.id, siege.shown(1).pop().unwrap());
    let (of, replaces) = (pinned.id, pinned.pin().unwrap().replaces.clone());
    siege.add(0, id, 4);
    siege.pass(SETTLE, &mut [&mut culprit]);
    let copy = |text: &str, keep_s| PinCopy {
        of,
        replaces: replaces.clone(),
        text: text.into(),
        keep_s,
        source: None,
    };
    say(&mut siege, &mut culprit, (1, "channel 6"), Extension::Pin(Pin { replaces: vec![of] }));
    let copies =
        [copy("channel 7", None), PinCopy::ending(vec![of]).unwrap(), copy("channel 4", Some(0))];
    for (count, copy) in (2..).zip(copies) {
        say(&mut siege, &mut culprit, (count, ""), Extension::PinCopy(copy));
    }
    for node in [0, 1, 2, 4] {
        assert_eq!(siege.shown(node).iter().filter(|it| it.sender == siege.person(3)).count(), 4);
        assert_eq!(brief(&siege, node), ["channel 4"], "at node {node}");
        assert!(!siege.node(node).unwrap().0.is_void(id, &pinned));
    }
}

#[test]
fn it_neither_renames_the_group_nor_has_the_ledger_name_its_pin_from_any_past() {
    let (mut siege, mut culprit) = briefed();
    say(&mut siege, &mut culprit, (1, "channel 6"), Extension::Pin(Pin::default()));
    let own = chosen_pins::hash_of(&siege.shown(1).pop().unwrap()).unwrap();
    let ruled = forensics::ledger(siege.disk(0), siege.id);
    let open = ruled.part(|at| at < 2);
    assert!(open.settings().admins().is_none() && open.seats().stands(siege.person(3)));
    let briefs = [vec![own], Vec::new()].map(|it| Action::Set(Setting::Brief(it)));
    for ledger in [&open, &ruled] {
        for action in briefs.iter().cloned().chain([Action::Rename("Mine".into())]) {
            culprit.forger.ledger = ledger.clone();
            let update = culprit.forger.update(action);
            hand_over(&mut siege, &mut culprit, 1, &[update]);
            assert_eq!(forensics::ledger(siege.disk(1), siege.id).digest(), ruled.digest());
        }
    }
    assert_eq!(brief(&siege, 1), ["channel 4"]);
    culprit.reaches = (0..3).into();
    siege.outlast(0..3, &mut culprit, |_| ());
}
