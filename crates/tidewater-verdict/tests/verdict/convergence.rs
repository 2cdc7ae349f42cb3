use crate::story::*;

/// Node 3 catches up this long into the quiet phase.
fn straggles(ms: u64) -> Story {
    let mut story = Story::new();
    story.split(&[0, 1, 2], &[3]);
    let epoch = story.commit(0, &MEMBERS);
    story.enter(&[1, 2], epoch);
    story.quiet();
    story.fault(Fault::Heal);
    story.wait(ms);
    story.enter(&[3], epoch);
    story
}

#[test]
fn members_have_ten_quiet_seconds_to_agree_and_no_more() {
    straggles(10_000).holds();
    straggles(10_001).breaks(&[Clause::DifferentEpochs]);
}

#[test]
fn a_disagreement_after_the_ten_seconds_counts_too() {
    let mut story = straggles(0);
    story.wait(20_000);
    let epoch = story.commit(0, &MEMBERS);
    story.wait(50);
    story.enter(&[1, 2, 3], epoch);
    story.breaks(&[Clause::DifferentEpochs]);
}

/// Long after the ten seconds, node 0 taps for these people.
fn taps_late(people: &[Node]) -> Story {
    let mut story = straggles(0);
    story.wait(20_000);
    story.tap(0, people);
    story
}

#[test]
fn a_taps_own_commit_has_ten_seconds_and_no_more() {
    for (ms, clauses) in [(9_000, &[][..]), (10_500, &[Clause::DifferentEpochs])] {
        for (prompt, slow) in [(4, 3), (3, 4)] {
            let mut story = taps_late(&[4]);
            story.join(0, (4, 0), &[1, 2, prompt]);
            story.wait(ms);
            story.enter(&[slow], story.epoch(0));
            story.breaks(clauses);
        }
    }
}

#[test]
fn a_tap_gives_no_time_to_a_commit_that_does_anything_else() {
    let deeds: [fn(&mut Story); 3] = [
        |story| _ = story.commit(0, &MEMBERS),
        |story| _ = story.join(0, (5, 0), &[5]),
        |story| _ = (story.join(0, (4, 0), &[4]), story.remove(0, 3, &[4])),
    ];
    for deed in deeds {
        let mut story = taps_late(&[4]);
        deed(&mut story);
        story.wait(1_000);
        story.enter(&[1, 2, 3], story.epoch(0));
        story.breaks(&[Clause::DifferentEpochs]);
    }
}

#[test]
fn a_tap_is_counted_and_excuses_no_straggler() {
    for tapper in [0, 3] {
        let mut story = Story::new();
        story.split(&[0, 1, 2], &[3]);
        let epoch = story.commit(0, &MEMBERS);
        story.enter(&[1, 2], epoch);
        story.quiet();
        story.fault(Fault::Heal);
        story.wait(5_000);
        story.tap(tapper, &[4]);
        story.join(0, (4, 0), &[1, 2, 4]);
        story.wait(6_000);
        story.enter(&[3], story.epoch(0));
        assert_eq!(story.breaks(&[Clause::DifferentEpochs]).taps, 1);
    }
}

#[test]
fn members_may_differ_only_if_they_are_out_of_reach() {
    for far_side in [&[2, 3][..], &[3]] {
        let mut story = Story::new();
        story.cut(&[0, 1], far_side);
        let epoch = story.commit(0, &MEMBERS);
        story.enter(&[1], epoch);
        story.breaks(if far_side == [3] { &[Clause::DifferentEpochs] } else { &[] });
    }
}

#[test]
fn a_joiner_who_never_hears_of_its_join_counts() {
    let mut story = Story::new();
    story.join(0, (4, 0), &[1, 2, 3]);
    story.breaks(&[Clause::DifferentEpochs]);
}

#[test]
fn a_wiped_member_counts() {
    let mut story = Story::new();
    story.wipe(3);
    story.breaks(&[Clause::DifferentEpochs]);
}

#[test]
fn a_removed_node_that_has_not_heard_is_no_member() {
    let mut story = Story::new();
    story.remove(0, 3, &[1, 2]);
    story.holds();
}

#[test]
fn a_member_who_is_invited_again_counts_again() {
    let mut story = Story::new();
    story.remove(0, 3, &[1, 2]);
    story.tell(3, Happening::Standing(Standing::Out));
    story.wait(1);
    story.join(0, (3, 1), &[1, 2]);
    story.breaks(&[Clause::DifferentEpochs]);
}

/// Each half of the group removes the other, and all report a schism as the quiet phase begins.
fn mutual_removal() -> Story {
    let mut story = Story::new();
    story.split(&[0, 1], &[2, 3]);
    for (starter, person, follower) in [(0, 2, 1), (0, 3, 1), (2, 0, 3), (2, 1, 3)] {
        story.remove(starter, person, &[follower]);
    }
    story.quiet();
    story.fault(Fault::Heal);
    MEMBERS.iter().for_each(|&node| story.tell(node, Happening::Standing(Standing::Schism)));
    story
}

/// Each half learns that it is out, which leaves nobody.
fn united(mut story: Story) -> Story {
    MEMBERS.iter().for_each(|&node| story.tell(node, Happening::Standing(Standing::Out)));
    story
}

#[test]
fn a_schism_that_all_report_and_nobody_is_asked_about_is_no_excuse() {
    assert_eq!(mutual_removal().breaks(&[Clause::WrongRoster, Clause::SilentSchism]).schisms, 1);
}

#[test]
fn a_schism_lasts_only_while_a_running_node_asks_a_question_that_is_unanswered() {
    let silent = &[Clause::SilentSchism][..];
    let cases: [(fn(&mut Story), _); 4] = [
        (|_| {}, &[][..]),
        (|story| story.ask(0, None), silent),
        (|story| story.fault(Fault::Kill(vec![0])), silent),
        (|story| _ = (story.take(0), story.ask(0, Some(1))), silent),
    ];
    for (then, broken) in cases {
        let mut story = mutual_removal();
        story.ask(0, Some(1));
        story.wait(11_000);
        then(&mut story);
        story.wait(11_000);
        united(story).breaks(broken);
    }
}

#[test]
fn the_question_has_ten_seconds_and_so_has_its_answer() {
    for (asks_ms, unites_ms) in [(10_000, 9_999), (10_001, 1), (1, 10_001)] {
        let mut story = mutual_removal();
        story.wait(asks_ms);
        story.ask(0, Some(1));
        story.wait(5_000);
        story.take(0);
        story.ask(0, None);
        story.wait(unites_ms);
        let is_late = asks_ms.max(unites_ms) > 10_000;
        assert_eq!(
            united(story).breaks(if is_late { &[Clause::SilentSchism] } else { &[] }).taps,
            1
        );
    }
}

#[test]
fn a_question_excuses_no_member_who_only_lags_behind_its_own_side() {
    let mut story = Story::new();
    story.remove(0, 3, &[1]);
    story.ask(0, Some(1));
    story.breaks(&[Clause::WrongRoster, Clause::DifferentEpochs]);
}

#[test]
fn a_question_excuses_no_fork_between_two_others_who_were_on_one_side() {
    let mut story = Story::new();
    story.remove(0, 3, &[1, 2]);
    story.wait(1);
    story.ask(0, Some(1));
    story.wait(1);
    let epoch = story.commit(1, &[0, 1, 2]);
    story.enter(&[0], epoch);
    story.commit(2, &[0, 1, 2]);
    story.breaks(&[Clause::DifferentEpochs]);
}

#[test]
fn calling_a_fork_a_schism_does_not_make_it_one() {
    let mut story = Story::new();
    let epoch = story.commit(0, &MEMBERS);
    story.enter(&[1], epoch);
    MEMBERS.iter().for_each(|&node| story.tell(node, Happening::Standing(Standing::Schism)));
    let rival = story.commit(2, &MEMBERS);
    story.enter(&[3], rival);
    story.ask(0, Some(1));
    assert_eq!(story.breaks(&[Clause::DifferentEpochs]).schisms, 0);
}

#[test]
fn a_node_may_not_answer_with_an_epoch_that_its_log_lacks() {
    let mut story = Story::new();
    story.end();
    let (epoch, standing) = (Some((EpochId(9, Id(9)), Id(9))), Standing::Member);
    let roster = MEMBERS.into();
    story.write(Entry::Snapshot(Snapshot {
        node: 1,
        group: 0,
        standing,
        epoch,
        roster,
        old_states: 0,
    }));
    story.breaks(&[Clause::DifferentEpochs]);
}

/// Whether the verdict finds a lie in a node's answer that it is in no epoch, when its log says so.
fn doubts_no_epoch(logged: Standing) -> bool {
    let mut story = Story::new();
    story.tell(3, Happening::Standing(logged));
    story.quiet();
    story.wait(10_001);
    let (standing, roster) = (Standing::Joining, Vec::new());
    let snapshot = Snapshot { node: 3, group: 0, standing, epoch: None, roster, old_states: 0 };
    story.write(Entry::Snapshot(snapshot));
    story.wait(1);
    story.tell(3, Happening::Standing(Standing::Member));
    let report = story.breaks(&[Clause::DifferentEpochs]);
    report.violations.iter().any(|it| it.to_string().contains("it answered"))
}

#[test]
fn a_node_that_is_joining_again_is_late_but_right_to_answer_with_no_epoch() {
    assert!(!doubts_no_epoch(Standing::Joining));
    assert!(doubts_no_epoch(Standing::Member));
}
