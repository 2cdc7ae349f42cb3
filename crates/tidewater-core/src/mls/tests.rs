//! Commits that MLS allows and that would make everyone's state as large as their author likes.

use mls_rs::{Extension, extension::ExtensionType};

use super::*;

const GROUP: GroupId = GroupId([0; _]);
/// From the range for private use.
const PADDING: ExtensionType = ExtensionType::new(0xf000);

/// Whether a member follows another's commit that sets the group's extensions, and adds a leaf with
/// others.
fn is_followed(of_group: Vec<Extension>, of_leaf: Vec<Extension>) -> bool {
    let mut rng = Entropy::new([0; 32]);
    let [author, reader, puppet] =
        [1, 2, 3].map(|n| Mls::new(Identity::from_secret(&[n; 32]), &mut rng));
    let card = reader.package(None);
    let added = author.commit(GROUP, &author.root(GROUP).0, &[], &[&card.package]).unwrap();
    let (state, _) = reader.join(GROUP, &added.welcome.unwrap(), &card).unwrap();

    let puppet = puppet.workbench(None).client.to_builder(None).extension_type(PADDING).build();
    let package =
        puppet.generate_key_package_message(ExtensionList::new(), of_leaf.into(), Some(0.into()));
    let mut group = author.thaw(GROUP, &added.entered.0).unwrap().group;
    let builder = group.commit_builder().commit_time(ANY_TIME.into());
    let builder = builder.add_member(package.unwrap()).unwrap();
    let commit = builder.set_group_context_ext(of_group.into()).unwrap().build().unwrap();
    let commit = commit.commit_message.to_bytes().unwrap();
    reader.process(GROUP, &state, author.identity.id(), &commit, &[]).is_some()
}

#[test]
fn a_commit_that_bloats_the_state_is_not_followed() {
    let padding = |bytes| vec![Extension::new(PADDING, vec![0; bytes])];
    assert!(is_followed(Vec::new(), padding(100)));
    assert!(!is_followed(Vec::new(), padding(tuning::MOST_STATE_BYTES)));
}

#[test]
fn a_commit_that_gives_the_group_an_extension_is_not_followed() {
    let requires_nothing = Extension::new(ExtensionType::REQUIRED_CAPABILITIES, vec![0; 3]);
    assert!(!is_followed(vec![requires_nothing], Vec::new()));
}

#[test]
fn a_state_forks_the_same_whether_it_is_warm_cold_or_read_from_a_disk() {
    let mut rng = Entropy::new([0; 32]);
    let [author, reader] = [1, 2].map(|n| Mls::new(Identity::from_secret(&[n; 32]), &mut rng));
    let card = reader.package(None);
    let added = author.commit(GROUP, &author.root(GROUP).0, &[], &[&card.package]).unwrap();
    let (state, _) = reader.join(GROUP, &added.welcome.unwrap(), &card).unwrap();
    let stored = codec::encode(&state);

    for state in [&state, &state, &codec::decode(&stored).unwrap()] {
        let rival = author.commit(GROUP, &added.entered.0, &[], &[]).unwrap();
        let (next, _) =
            reader.process(GROUP, state, author.identity.id(), &rival.commit, &[]).unwrap();
        assert!(next.read_key == rival.entered.0.read_key);
        assert_eq!(codec::encode(state), stored);
    }
}

#[test]
fn a_key_package_that_is_too_long_is_refused() {
    let mls = Mls::new(Identity::from_secret(&[1; 32]), &mut Entropy::new([0; 32]));
    let client = mls.workbench(None).client.to_builder(None).extension_type(PADDING).build();
    for (bytes, is_taken) in [(100, true), (tuning::MOST_PACKAGE_BYTES, false)] {
        let padding = vec![Extension::new(PADDING, vec![0; bytes])].into();
        let package = client.generate_key_package_message(padding, ExtensionList::new(), None);
        assert_eq!(Mls::peek(&package.unwrap().to_bytes().unwrap()).is_some(), is_taken);
    }
}
