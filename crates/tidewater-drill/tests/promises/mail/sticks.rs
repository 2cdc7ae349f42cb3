//! What crosses on a stick.

use tidewater_core::{
    Identity,
    api::{Content, DeliveryState, Error, FileState, Loaded, Standing},
    codec, forensics,
    identity::{Card, Profile, Signed},
    mail::{bundle::MAX_BUNDLE_BYTES, stick},
};
use tidewater_drill::scenario::NodeFault;

use super::{cross, file_of, load, roll_call, start, team, try_load, two_camps, write};
use crate::{ms, numbered, secs};

#[test]
fn messages_cross_on_the_first_stick_however_often_the_far_camp_has_refreshed() {
    let (mut mesh, group) = two_camps();
    (3..6).for_each(|it| mesh.commit(it, group, 3));
    mesh.send(1, group, "one");
    mesh.commit(2, group, 2);
    mesh.send(1, group, "two");
    mesh.restart(3, NodeFault::PowerLoss);

    assert_eq!(cross(&mut mesh, 0, 3).messages, 2);
    (3..6).for_each(|it| assert_eq!(mesh.inbox(it, group), ["one", "two"]));
}

#[test]
fn two_camps_that_never_meet_come_to_one_epoch_in_two_crossings() {
    let (mut mesh, group) = two_camps();
    mesh.add(0, group, 6);
    mesh.remove(1, group, 2);
    mesh.add(4, group, 7);
    mesh.run_for(secs(10));
    mesh.commit(5, group, 5);
    mesh.run_for(secs(20));

    cross(&mut mesh, 0, 3);
    cross(&mut mesh, 4, 1);
    let epoch = mesh.converge(group, [0, 1, 3, 4, 5, 6, 7]);
    cross(&mut mesh, 6, 7);
    cross(&mut mesh, 7, 6);
    assert_eq!(mesh.converge(group, [0, 1, 3, 4, 5, 6, 7]), epoch, "a trip has caused a commit");
}

#[test]
fn sticks_that_pass_each_other_on_the_road_bring_the_camps_to_one_epoch() {
    let (mut mesh, group) = two_camps();
    mesh.add(0, group, 6);
    mesh.add(3, group, 7);
    mesh.run_for(secs(20));
    for _ in 0..2 {
        let [west, east] = [0, 3].map(|it| write(&mut mesh, it));
        load(&mut mesh, 3, &west);
        load(&mut mesh, 0, &east);
    }
    mesh.converge(group, 0..8);
}

#[test]
fn someone_is_invited_by_mail_and_reads_only_what_follows() {
    let (mut mesh, group) = team(start(3), 2);
    mesh.partition([0..2, 2..3]);
    mesh.send(0, group, "before");
    mesh.add(0, group, 2);
    mesh.send(0, group, "welcome");
    cross(&mut mesh, 0, 2);
    mesh.command(2, |node, now| node.accept(now, group));
    cross(&mut mesh, 2, 0);
    cross(&mut mesh, 0, 2);
    assert_eq!(mesh.inbox(2, group), ["welcome"]);

    mesh.send(2, group, "thanks");
    mesh.command(2, |node, now| node.pass_over_all(now, group));
    mesh.run_for(secs(5));
    cross(&mut mesh, 2, 1);
    assert_eq!(mesh.inbox(0, group), ["thanks"]);
    mesh.converge(group, 0..3);
}

#[test]
fn a_small_file_crosses_with_its_message_and_a_large_one_waits_for_a_link() {
    let (mut mesh, group) = two_camps();
    let [photo, plan] = [250_000, 600_000].map(|size| {
        mesh.command(1, |node, now| {
            let file = node.sealer(group, None)?.seal("ramp.jpg", &[], &vec![7; size])?;
            node.send_file(now, file, Content::default(), &[], None)
        })
    });
    mesh.run_for(secs(30));
    cross(&mut mesh, 0, 3);

    let state =
        |mesh: &super::Script, node, id| mesh.node(node).unwrap().0.file(group, id).unwrap().state;
    assert_eq!(mesh.command(3, |node, now| node.read_file(now, group, photo, 0)), vec![7; 250_000]);
    mesh.wait_for(secs(120), |mesh| (4..6).all(|it| state(mesh, it, photo) == FileState::Whole));
    assert_ne!(state(&mesh, 3, plan), FileState::Whole);
}

#[test]
fn mail_shows_that_a_message_has_reached_someone_and_never_saves_it() {
    let (mut mesh, group) = team(start(3), 3);
    mesh.partition([0..1, 1..3]);
    let id = mesh.send(0, group, "anyone?");
    cross(&mut mesh, 0, 1);
    assert_eq!(roll_call(&mut mesh, 0, group, id).reached, []);
    let later = mesh.send(0, group, "hello?");
    (1..3).for_each(|it| _ = cross(&mut mesh, it, 0));

    assert_eq!(roll_call(&mut mesh, 0, group, id).reached.len(), 2);
    assert_eq!(roll_call(&mut mesh, 0, group, later).reached, []);
    assert_eq!(mesh.delivery(0, group, id).state, DeliveryState::Sent);
}

#[test]
fn someone_who_was_removed_is_told_so_in_answer_and_a_leave_crosses_too() {
    let (mut mesh, group) = team(start(4), 4);
    mesh.partition([0..2, 2..3, 3..4]);
    mesh.remove(0, group, 2);
    mesh.remove(3, group, 3);
    assert_eq!(cross(&mut mesh, 0, 2).taken, 0);
    cross(&mut mesh, 2, 0);
    cross(&mut mesh, 3, 0);
    cross(&mut mesh, 0, 2);
    assert_eq!(mesh.standing(2, group), Some(Standing::Out));
    mesh.converge(group, 0..2);
}

#[test]
fn a_file_that_is_replayed_foreign_damaged_cut_short_or_oversized_is_called_so() {
    let (mut mesh, group) = two_camps();
    mesh.send(0, group, "hello");
    mesh.run_for(secs(1));
    let file = write(&mut mesh, 0);
    let bundles = forensics::bundles_in(&file);
    let (all, none) = (bundles.len() as u64, Loaded::default());

    assert_eq!(load(&mut mesh, 7, &file), Loaded { not_for_you: all, ..none });
    for (bytes, error) in [
        (&b""[..], Error::NotMail),
        (&[0xff; 500], Error::NotMail),
        (b"Tidewater mail 3\n", Error::OtherMailVersion),
    ] {
        assert_eq!(try_load(&mut mesh, 3, bytes), Err(error));
    }
    // Whoever changes a bundle on purpose can make its check anew.
    for bundle in &bundles {
        for at in (0..bundle.len()).step_by(7) {
            let mut changed = bundle.clone();
            changed[at] ^= 1;
            *changed.last_mut().unwrap() ^= 2;
            let loaded = try_load(&mut mesh, 3, &file_of([&changed])).unwrap();
            assert_eq!(loaded.damaged + loaded.not_for_you, 1, "{loaded:?}");
        }
    }
    assert!(mesh.inbox(3, group).is_empty());
    assert_eq!(load(&mut mesh, 3, &file[..60]), Loaded { is_cut_short: true, ..none });

    let mut scratched = file_of([&vec![0; MAX_BUNDLE_BYTES + 1]].into_iter().chain(&bundles));
    let in_last = scratched.len() - stick::END.len() - stick::HEADER.len() - 1;
    scratched[in_last] ^= 1;
    let loaded = load(&mut mesh, 3, &scratched);
    assert_eq!(
        (loaded.too_large, loaded.damaged, loaded.messages, loaded.is_cut_short),
        (1, 1, 1, false)
    );
    assert_eq!(load(&mut mesh, 3, &file), Loaded { taken: 1, nothing_new: all - 1, ..none });
    assert_eq!(load(&mut mesh, 3, &file), Loaded { nothing_new: all, ..none });
    assert_eq!(mesh.inbox(3, group), ["hello"]);
}

#[test]
fn files_that_have_been_joined_are_both_loaded_wherever_the_first_is_damaged_or_cut() {
    let bundles = [vec![1; 40], vec![2; 40], vec![3; 40]];
    let file = file_of(bundles.iter().chain([&[&[4; 40], stick::HEADER].concat()]));
    assert_eq!(file, file_of(&bundles));
    assert_eq!(forensics::bundles_in(&file.repeat(2)).len(), 6);
    for at in stick::HEADER.len()..file.len() {
        let mut scratched = file.repeat(2);
        scratched[at] ^= 0x40;
        assert!(forensics::bundles_in(&scratched).len() >= 4);
        assert!(forensics::bundles_in(&[&file[..at], &file].concat()).ends_with(&bundles));
    }
}

#[test]
fn damage_to_a_files_first_line_costs_no_bundle_and_to_its_first_sector_only_those_in_it() {
    let bundles = [vec![1; 600], vec![2; 600]];
    for at in 0..stick::HEADER.len() {
        let mut file = file_of(&bundles);
        file[at] ^= 2;
        assert_eq!(forensics::bundles_in(&file), bundles);
        file[..512].fill(0);
        assert_eq!(forensics::bundles_in(&file), bundles[1..]);
    }
}

/// The card of someone whose node never runs, with a name that is as long as can be.
fn absentee(number: u32) -> Card {
    let identity = Identity::from_secret(&codec::hash("absentee", &number));
    let (whereabouts, version, card, certificate) = Default::default();
    let profile = Profile {
        person: identity.id(),
        name: "🌊".repeat(80),
        whereabouts,
        version,
        card,
        certificate,
    };
    Card::of(Signed::new(&identity, profile))
}

#[test]
fn five_hundred_members_a_thousand_epochs_and_a_shelf_and_a_ledger_of_ten_megabytes_cross_though_a_stick_is_lost()
 {
    let (mut mesh, group) = team(start(4), 4);
    mesh.partition([0..3, 3..4]);
    let mut said = Vec::new();
    let mut say = |mesh: &mut super::Script, bytes| {
        mesh.send(1, group, said.push_mut(numbered(said.len(), bytes)));
        mesh.run_for(ms(200));
    };
    for _ in 0..1000 {
        mesh.refresh(1, group);
        say(&mut mesh, 10);
    }
    (0..640).for_each(|_| say(&mut mesh, 16_000));
    let mut turn = 0;
    let ledger_bytes = |mesh: &super::Script| -> usize {
        let rows = mesh.disk(0).rows().into_iter();
        rows.filter(|(key, _)| key[0] == 7).map(|(_, update)| update.len()).sum()
    };
    while ledger_bytes(&mesh) < 10_000_000 {
        for _ in 0..2000 {
            turn += 1;
            let name = format!("{turn:🌊<80}");
            mesh.command(turn / 20 % 3, |node, now| node.rename(now, group, &name));
            mesh.run_for(ms(if turn % 20 == 19 { 1000 } else { 0 }));
        }
        // Their rations of updates come back.
        mesh.run_for(secs(3000));
    }
    let cards = Vec::from_iter((4..500).map(|it| absentee(it).to_text()));
    mesh.command(1, |node, now| node.add(now, group, &cards));
    say(&mut mesh, 10);
    mesh.send(3, group, "from afar");
    mesh.run_for(secs(30));

    cross(&mut mesh, 3, 0);
    let _lost = write(&mut mesh, 0);
    say(&mut mesh, 10);
    let loaded = cross(&mut mesh, 0, 3);
    assert_eq!((loaded.incomplete, loaded.damaged), (0, 0));
    assert!(
        mesh.inbox(3, group) == said,
        "{} of {} are shown",
        mesh.inbox(3, group).len(),
        said.len()
    );
    assert_eq!(mesh.inbox(1, group), ["from afar"]);
    assert!(mesh.agree(group, 0..4) && mesh.epoch(3, group).unwrap().roster.len() == 500);
}

#[test]
fn a_removal_crosses_on_its_authors_sticks_though_the_other_camp_has_chosen_admins() {
    let (mut mesh, group) = two_camps();
    mesh.remove_for_cause(3, group, 5);
    let admin = mesh.person(0);
    mesh.command(0, |node, now| node.choose_admins(now, group, &[admin]));
    mesh.run_for(secs(20));
    for _ in 0..3 {
        cross(&mut mesh, 3, 0);
        cross(&mut mesh, 0, 3);
    }
    mesh.converge(group, 0..5);
    assert!(!mesh.roster(0, group).contains(5));
}

/// Member 3 has removed 5 while the other camp chose admins, and exchanges sticks while 4 is off.
fn alone_with_a_removal() -> (super::Script, super::GroupId) {
    let (mut mesh, group) = two_camps();
    mesh.remove_for_cause(3, group, 5);
    let admin = mesh.person(0);
    mesh.command(0, |node, now| node.choose_admins(now, group, &[admin]));
    mesh.run_for(secs(5));
    mesh.inflict(4, super::NodeFault::Kill);
    mesh.run_for(secs(60));
    for _ in 0..5 {
        cross(&mut mesh, 3, 0);
        cross(&mut mesh, 0, 3);
    }
    (mesh, group)
}

#[test]
fn no_removal_is_given_up_by_mail_while_a_colleague_is_off() {
    let (mut mesh, group) = alone_with_a_removal();
    assert!(!mesh.roster(3, group).contains(5));
    mesh.inflict(4, super::NodeFault::Start);
    for _ in 0..4 {
        cross(&mut mesh, 3, 0);
        cross(&mut mesh, 0, 3);
    }
    mesh.converge(group, 0..5);
    assert!(!mesh.roster(0, group).contains(5));
}

#[test]
#[should_panic(expected = "they stay apart")]
fn known_issue_a_lone_member_whose_removal_admins_refuse_comes_to_agree_by_mail() {
    let (mesh, group) = alone_with_a_removal();
    assert!(mesh.agree(group, 0..4), "they stay apart");
}

#[test]
fn a_lone_member_comes_to_agree_by_mail_once_an_admin_repeats_its_removal() {
    let (mut mesh, group) = alone_with_a_removal();
    mesh.remove_for_cause(0, group, 5);
    for _ in 0..5 {
        cross(&mut mesh, 0, 3);
        assert!(!mesh.roster(3, group).contains(5));
        cross(&mut mesh, 3, 0);
    }
    assert!(mesh.agree(group, 0..4));
}

#[test]
fn a_lone_member_learns_by_mail_that_admins_refuse_its_join() {
    let (mut mesh, group) = team(start(4), 3);
    mesh.partition([0..2, 2..4]);
    mesh.add(2, group, 3);
    let admin = mesh.person(0);
    mesh.command(0, |node, now| node.choose_admins(now, group, &[admin]));
    for _ in 0..5 {
        cross(&mut mesh, 2, 0);
        cross(&mut mesh, 0, 2);
    }
    assert!(mesh.agree(group, 0..3), "it has not given way");
}

#[test]
fn an_officers_return_after_a_theft_crosses_by_mail() {
    let (mut mesh, group) = crate::organised(5, 5);
    mesh.remove(3, group, 4);
    mesh.run_for(secs(5));
    mesh.inflict(3, NodeFault::Kill);
    mesh.partition([0..4, 4..5]);
    mesh.revoke(4, 3, 10);
    mesh.run_for(secs(2));
    let officer = mesh.person(4);
    mesh.command(4, |node, now| node.bring_back(now, group, &[officer]));
    for _ in 0..3 {
        cross(&mut mesh, 4, 0);
        cross(&mut mesh, 0, 4);
    }
    mesh.converge(group, [0, 1, 2, 4]);
}

#[test]
fn what_a_restarted_member_wrote_before_its_removal_counts_in_a_camp_that_has_only_mail() {
    let (mut mesh, group) = team(start(6), 6);
    crate::save(&mut mesh, 5, group, "cross");
    mesh.run_for(secs(2));
    mesh.partition([0..3, 3..6]);
    mesh.restart(5, NodeFault::Kill);
    mesh.send(5, group, "do not");
    mesh.run_for(secs(60));
    mesh.remove(0, group, 5);
    for _ in 0..3 {
        cross(&mut mesh, 3, 0);
        cross(&mut mesh, 0, 3);
    }
    let [west, east] = [0, 3].map(|at| crate::marks::marked(&mesh, at, group));
    assert_eq!(west, east, "the camps differ");
    assert!((0..5).all(|at| crate::marks::marked(&mesh, at, group).is_empty()));
}

#[test]
fn what_came_after_a_removal_for_cause_stays_marked_in_both_camps_by_mail() {
    let (mut mesh, group) = team(start(6), 6);
    crate::save(&mut mesh, 5, group, "cross");
    mesh.run_for(secs(2));
    mesh.partition([0..3, 3..6]);
    mesh.remove_for_cause(0, group, 5);
    mesh.run_for(secs(60));
    mesh.send(5, group, "do not");
    mesh.run_for(secs(60));
    for _ in 0..3 {
        cross(&mut mesh, 3, 0);
        cross(&mut mesh, 0, 3);
    }
    assert!((0..5).all(|at| crate::marks::marked(&mesh, at, group).len() == 1));
}
