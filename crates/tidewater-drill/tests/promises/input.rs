//! Bad commands are turned down with a reason, and change nothing.

use tidewater_core::{
    GroupId, Identity, Node, Now,
    api::{Content, Error, MAX_MEMBERS, MAX_TEXT_BYTES, Position, Refusal, UpdateState},
    identity::{Card, Profile, Signed, Whereabouts},
};
use tidewater_drill::sim::Script;

use crate::{secs, settled};

/// The cards of people who are never in reach.
fn strangers(numbers: std::ops::Range<usize>) -> Vec<String> {
    let card = |number: usize| {
        let identity = Identity::from_secret(blake3::hash(&number.to_le_bytes()).as_bytes());
        let (name, address) =
            (format!("stranger {number}"), std::net::SocketAddr::from(([192, 0, 2, 1], 7400)));
        let profile = Profile {
            person: identity.id(),
            name,
            whereabouts: Whereabouts::from(address),
            version: 1,
            card: [0; 8],
            certificate: None,
        };
        Card::of(Signed::new(&identity, profile)).to_text()
    };
    numbers.map(card).collect()
}

/// Why node 0 turns a command down. Its disk must be as it was.
#[track_caller]
fn refusal<T>(
    mesh: &mut Script,
    command: impl FnOnce(&mut Node, Now) -> Result<T, Error>,
) -> Error {
    let before = mesh.disk(0).rows();
    let error = mesh.call(0, command).unwrap().err().expect("the node accepted it");
    assert!(mesh.disk(0).rows() == before, "the disk changed");
    error
}

#[test]
fn a_bad_command_changes_nothing_and_the_next_message_goes_through() {
    let (mut mesh, group) = settled(4, 3);
    let says = |text: &str| Content { text: text.to_owned(), ..Content::default() };
    mesh.command(0, |node, now| node.send(now, group, says("first"), Some("key")));
    mesh.run_for(secs(5));

    let off_earth = Some(Position { lat_e7: 900_000_001, lon_e7: 0 });
    let too_long = MAX_TEXT_BYTES + 1;
    for (group, content, retry_key, error) in [
        (GroupId([7; _]), says("hello"), None, Error::UnknownGroup),
        (group, says(&"x".repeat(too_long)), None, Error::MessageTooLong(too_long)),
        (group, Content { position: off_earth, ..says("here") }, None, Error::BadPosition),
        (group, says("not the first"), Some("key"), Error::BadRetryKey),
    ] {
        assert_eq!(
            refusal(&mut mesh, |node, now| node.send(now, group, content, retry_key)),
            error
        );
    }
    let (card, outsider) = (mesh.card(3), mesh.person(3));
    for bad in ["", "hello", &card[..card.len() / 2]] {
        let cards = [card.clone(), bad.to_owned()];
        assert_eq!(refusal(&mut mesh, |node, now| node.add(now, group, &cards)), Error::BadCard);
    }
    let mesh = &mut mesh;
    assert_eq!(refusal(mesh, |node, now| node.remove(now, group, outsider)), Error::UnknownPerson);
    assert_eq!(refusal(mesh, |node, now| node.withdraw(now, group, outsider)), Error::NoQuestion);
    assert_eq!(refusal(mesh, |node, now| node.rename(now, group, " ")), Error::BadName);
    assert_eq!(refusal(mesh, |node, now| node.create_group(now, &"x".repeat(81))), Error::BadName);

    mesh.send(0, group, "second");
    mesh.converge(group, 0..3);
    assert_eq!(mesh.inbox(1, group), ["first", "second"]);
}

#[test]
fn an_update_that_is_already_done_is_refused_as_such() {
    let (mut mesh, group) = settled(4, 4);
    mesh.remove(0, group, 3);
    for update in [mesh.add(0, group, 1), mesh.remove(0, group, 3)] {
        assert_eq!(mesh.update(0, group, update), UpdateState::Refused(Refusal::AlreadyDone));
    }
}

#[test]
fn the_501st_member_is_refused_also_when_two_sides_each_add_the_500th() {
    let (mut mesh, group) = settled(4, 2);
    let crowd = strangers(0..MAX_MEMBERS - 1);
    assert_eq!(refusal(&mut mesh, |node, now| node.add(now, group, &crowd)), Error::GroupFull);
    mesh.command(0, |node, now| node.add(now, group, &crowd[2..]));
    mesh.run_for(secs(5));

    mesh.partition([[0, 2], [1, 3]]);
    let joins = [mesh.add(0, group, 2), mesh.add(1, group, 3)];
    mesh.run_for(secs(5));
    assert_eq!(refusal(&mut mesh, |node, now| node.add(now, group, &crowd[..1])), Error::GroupFull);
    mesh.heal();
    mesh.run_for(secs(10));

    let states = [0, 1].map(|inviter| mesh.update(inviter, group, joins[inviter as usize]));
    assert!(states.contains(&UpdateState::Refused(Refusal::GroupFull)), "{states:?}");
    let last = 2 + states.iter().position(|state| *state == UpdateState::Applied).unwrap() as u32;
    mesh.converge(group, [0, 1, last]);
    assert_eq!(mesh.group(0, group).unwrap().members.len(), MAX_MEMBERS);
}
