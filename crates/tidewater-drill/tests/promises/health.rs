//! The mesh's health: what it says, who learns it, and what it costs. `--nocapture` prints the figures.

use std::time::Duration;

use tidewater_core::api::{Concern, DeliveryState, Error, MemberHealth, MeshHealth};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{files::seed, is_frame, ms, reference_link, refusal, secs, settled, settled_on, tap};

pub fn glance(mesh: &mut Script, by: NodeIndex) -> MeshHealth {
    mesh.call(by, |node, now| node.health(now, None)).unwrap().unwrap()
}

/// Looks for so many seconds, and gives what is then shown.
fn look(mesh: &mut Script, by: NodeIndex, seconds: u32) -> MeshHealth {
    for _ in 0..seconds {
        glance(mesh, by);
        mesh.run_for(secs(1));
    }
    glance(mesh, by)
}

/// Looks until everyone has been asked.
fn ask_all(mesh: &mut Script, by: NodeIndex) -> Duration {
    let mut took = Duration::ZERO;
    while glance(mesh, by).to_ask > 0 && took < secs(600) {
        mesh.run_for(ms(200));
        took += ms(200);
    }
    took
}

fn of(mesh: &Script, health: &MeshHealth, whom: NodeIndex) -> MemberHealth {
    health.members.iter().find(|it| it.id == mesh.person(whom)).unwrap().clone()
}

fn concerns(mesh: &Script, health: &MeshHealth) -> Vec<(NodeIndex, Concern)> {
    let all = 0..health.members.len() as NodeIndex;
    all.flat_map(|node| of(mesh, health, node).concerns.into_iter().map(move |it| (node, it)))
        .collect()
}

#[test]
fn whoever_needs_attention_is_named_and_ages_outlast_a_split_and_a_restart() {
    let (mut mesh, group) = settled(7, 6);
    (0..6).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    mesh.inflict(6, NodeFault::Kill);
    mesh.add(1, group, 6);
    mesh.inflict(5, NodeFault::Kill);
    mesh.inflict(1, NodeFault::Clock(-7200.0));
    mesh.call(2, |node, _| node.set_spare_bytes(120_000_000));
    mesh.call(3, |node, _| node.set_site(Some("Ferry".into())));
    let health = look(&mut mesh, 0, 8);
    let mut expected = vec![
        (1, Concern::WrongClock),
        (2, Concern::LowDisk),
        (5, Concern::Silent),
        (6, Concern::NeverSeen),
    ];
    assert_eq!(concerns(&mesh, &health), expected);
    assert!((-7201..=-7199).contains(&of(&mesh, &health, 1).report.unwrap().clock_ahead_s));
    assert!((40..80).contains(&of(&mesh, &health, 3).link.unwrap().round_trip_ms.unwrap()));

    mesh.partition([vec![0, 1, 2, 4], vec![3]].map(tidewater_drill::scenario::NodeSet::from_iter));
    mesh.run_for(secs(600));
    mesh.restart(0, NodeFault::Kill);
    let health = look(&mut mesh, 0, 20);
    expected.insert(2, (3, Concern::Silent));
    assert_eq!(concerns(&mesh, &health), expected);
    let MemberHealth { is_in_reach, heard_s_ago, link, report, .. } = of(&mesh, &health, 3);
    assert!(!is_in_reach && link.is_none() && (620..635).contains(&heard_s_ago.unwrap()));
    assert_eq!(report.map(|it| (it.age_s, it.site)), heard_s_ago.zip(Some(Some("Ferry".into()))));

    mesh.heal();
    (5..7).for_each(|it| mesh.inflict(it, NodeFault::Start));
    mesh.inflict(1, NodeFault::Clock(0.0));
    mesh.call(2, |node, _| node.set_spare_bytes(1 << 32));
    let health = look(&mut mesh, 0, 20);
    assert_eq!(concerns(&mesh, &health), []);
    assert!(health.members.iter().all(|it| it.is_in_reach));
}

#[test]
fn a_looker_whose_own_clock_goes_wrong_blames_nobody_else() {
    let (mut mesh, group) = settled(4, 4);
    (0..4).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    look(&mut mesh, 0, 2);
    mesh.inflict(0, NodeFault::Clock(86_400.0));
    for seconds in [0, 20] {
        let health = look(&mut mesh, 0, seconds);
        assert_eq!(concerns(&mesh, &health), [(0, Concern::WrongClock)]);
    }
}

#[test]
fn a_looker_who_has_set_their_clock_blames_nobody_after_a_restart() {
    for is_set_while_off in [false, true] {
        let (mut mesh, group) = settled(5, 5);
        (0..5).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
        mesh.inflict(0, NodeFault::Clock(-3600.0));
        look(&mut mesh, 0, 5);
        (1 + u32::from(is_set_while_off)..5).for_each(|it| mesh.inflict(it, NodeFault::Kill));
        mesh.run_for(secs(60));
        is_set_while_off.then(|| mesh.inflict(0, NodeFault::Kill));
        mesh.inflict(0, NodeFault::Clock(0.0));
        mesh.run_for(secs(60));
        mesh.restart(0, NodeFault::Kill);
        for member in look(&mut mesh, 0, 20).members {
            let report = member.report.unwrap();
            assert!(report.clock_ahead_s.abs() < 3 && report.age_s < 200, "{report:?}");
        }
    }
}

#[test]
fn a_clock_that_was_set_while_the_node_was_off_is_not_blamed_though_nobody_answers() {
    let (mut mesh, group) = settled(3, 3);
    (0..3).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    mesh.inflict(0, NodeFault::Clock(-3600.0));
    look(&mut mesh, 0, 60);
    (0..3).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.inflict(0, NodeFault::Clock(0.0));
    mesh.restart(0, NodeFault::Kill);
    let health = look(&mut mesh, 0, 20);
    let own = of(&mesh, &health, 0).report.unwrap();
    assert!(own.clock_ahead_s.abs() < 3, "a right clock is called wrong: {own:?}");
}

#[test]
fn no_report_goes_to_the_maker_of_a_request_until_it_is_accepted() {
    let (mut mesh, group) = settled(3, 3);
    let frames = tap(&mut mesh, 0);
    let reports = || frames.try_iter().filter(|it| is_frame(it, "health report")).count();
    look(&mut mesh, 0, 15);
    assert_eq!(reports(), 0);
    assert_eq!(refusal(&mut mesh, 1, |node, now| node.health(now, Some(group))), Error::NotAMember);
    mesh.command(1, |node, now| node.accept(now, group));
    look(&mut mesh, 0, 10);
    assert_eq!(reports(), 1);
}

#[test]
fn nobody_is_asked_before_a_look_or_ten_seconds_after_and_more_looks_ask_no_more() {
    let (mut mesh, _) = settled(10, 10);
    let frames = tap(&mut mesh, 4);
    let questions = || frames.try_iter().filter(|it| is_frame(it, "health")).count();
    mesh.run_for(secs(3600));
    assert_eq!(questions(), 0);
    for _ in 0..2500 {
        glance(&mut mesh, 0);
        mesh.run_for(ms(10));
    }
    mesh.run_for(secs(10));
    assert!((1..=3).contains(&questions()));
    mesh.run_for(secs(3600));
    assert_eq!(questions(), 0);
}

/// That a look at so many on lossy links, of whom the last are `off`, ends in time and names just those.
fn assert_surveyed(members: NodeIndex, off: NodeIndex, limit: Duration) {
    let (mut mesh, group) =
        settled_on(Script::start_with(seed(), members, reference_link()), members);
    (0..members).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    mesh.run_for(secs(30));
    (members - off..members).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.run_for(secs(60));
    let sent = |mesh: &Script| mesh.node(1).unwrap().0.stats().bytes_sent;
    let before = sent(&mesh);
    let took = ask_all(&mut mesh, 1);
    println!("{members} with {off} off took {took:?}, and it sent {} bytes", sent(&mesh) - before);
    let health = glance(&mut mesh, 1);
    assert_eq!(
        concerns(&mesh, &health),
        Vec::from_iter((members - off..members).map(|it| (it, Concern::Silent)))
    );
    assert!((0..members - off).all(|it| of(&mesh, &health, it).report.is_some()));
    assert!(took <= limit);
}

#[test]
fn ten_members_have_reported_in_three_seconds() {
    assert_surveyed(10, 0, secs(3));
}

#[test]
fn five_hundred_members_of_whom_a_hundred_are_off_are_sorted_out_in_two_minutes() {
    assert_surveyed(500, 100, secs(120));
}

#[test]
fn three_hundred_who_have_never_started_are_named_in_a_minute_and_hold_up_no_message() {
    let (mut mesh, group) = settled_on(Script::start_with(seed(), 305, reference_link()), 5);
    (0..5).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    (5..305).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    let cards = Vec::from_iter((5..305).map(|it| mesh.card(it)));
    mesh.command(0, |node, now| node.add(now, group, &cards));
    assert!(glance(&mut mesh, 0).members.iter().all(|it| it.concerns.is_empty()));
    mesh.run_for(secs(60));
    // The questions in vain must leave the looker's own messages their repairs.
    let [calm, busy] = [false, true].map(|looks| {
        let mut waits = Vec::from_iter((0..200).map(|_| {
            looks.then(|| glance(&mut mesh, 1));
            let id = mesh.send(1, group, "anyone?");
            let took = mesh
                .wait_for(secs(10), |it| it.delivery(1, group, id).state == DeliveryState::Saved);
            mesh.run_for(ms(300).saturating_sub(took));
            took
        }));
        waits.sort_unstable();
        [waits[100], waits[190], waits[199]]
    });
    println!("saved in {calm:?}, and {busy:?} while 300 are asked in vain");
    assert!(busy[1] <= 2 * calm[1] && glance(&mut mesh, 1).to_ask == 0);
    let health = glance(&mut mesh, 1);
    assert_eq!(
        concerns(&mesh, &health),
        Vec::from_iter((5..305).map(|it| (it, Concern::NeverSeen)))
    );
}

#[test]
fn members_in_reach_are_asked_before_hundreds_who_have_never_been_heard() {
    let (mut mesh, group) = settled(305, 5);
    (0..5).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    (5..305).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    let cards = Vec::from_iter((5..305).map(|it| mesh.card(it)));
    mesh.command(0, |node, now| node.add(now, group, &cards));
    glance(&mut mesh, 0);
    mesh.run_for(secs(2));
    let health = glance(&mut mesh, 0);
    assert!((1..5).all(|it| of(&mesh, &health, it).report.is_some()));
}
