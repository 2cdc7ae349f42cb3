//! For how long mail keys and bundles last.

use tidewater_core::forensics;
use tidewater_drill::scenario::NodeFault;

use super::{
    appoint, carried, cross, goods_in, load, opened_by, start, team, two_camps, wake, write,
};
use crate::{expiry::keep, secs};

const YEAR_S: f64 = 365.0 * 24.0 * 3600.0;

#[test]
fn a_start_with_a_wrong_clock_leaves_mail_on_its_way_readable() {
    for wrong_by_s in [-YEAR_S, YEAR_S] {
        let (mut mesh, group) = two_camps();
        mesh.send(0, group, "on its way");
        mesh.run_for(secs(5));
        let file = write(&mut mesh, 0);
        for wrong_by_s in [wrong_by_s, 0.0] {
            mesh.inflict(3, NodeFault::Clock(wrong_by_s));
            mesh.restart(3, NodeFault::Kill);
            mesh.run_for(secs(8));
        }
        assert_eq!(load(&mut mesh, 3, &file).messages, 1);
    }
}

#[test]
fn a_clock_that_leaps_ahead_empties_no_bag() {
    let (mut mesh, group) = team(start(3), 2);
    appoint(&mut mesh, 2, [0]);
    wake(&mut mesh, 0);
    mesh.send(0, group, "hello");
    mesh.run_for(secs(10));
    mesh.inflict(0, NodeFault::Kill);
    mesh.run_for(secs(10));
    let bundles = carried(&mesh, 2);
    mesh.inflict(2, NodeFault::Clock(YEAR_S));
    mesh.run_for(secs(60));
    assert!(!bundles.is_empty() && carried(&mesh, 2) == bundles);
}

#[test]
fn the_first_stick_is_read_however_long_messages_have_been_expiring() {
    for waited_s in [0, 55, 70, 500] {
        let (mut mesh, group) = team(start(3), 3);
        mesh.run_for(secs(100));
        keep(&mut mesh, 0, group, Some(60));
        mesh.run_for(secs(waited_s));
        mesh.partition([0..2, 2..3]);
        mesh.send(0, group, "evacuate");
        mesh.run_for(secs(30));
        assert_eq!(cross(&mut mesh, 0, 2).messages, 1, "after {waited_s} s");
    }
}

#[test]
fn a_short_time_that_has_been_raised_no_longer_limits_a_mail_key() {
    for was_used in [false, true] {
        let (mut mesh, group) = team(start(3), 3);
        keep(&mut mesh, 0, group, Some(60));
        was_used.then(|| mesh.send(0, group, "for a minute"));
        keep(&mut mesh, 0, group, Some(30 * 24 * 3600));
        mesh.run_for(secs(if was_used { 200 } else { 0 }));
        mesh.partition([0..2, 2..3]);
        mesh.send(0, group, "evacuate");
        mesh.run_for(secs(5));
        let file = write(&mut mesh, 0);
        mesh.run_for(secs(600));
        assert_eq!(load(&mut mesh, 2, &file).messages, 1);
    }
}

#[test]
fn a_courier_who_comes_less_often_than_messages_expire_delivers_both_ways() {
    for (gap_s, south_ahead_s) in [(75, 0), (75, 75), (75, -75), (400, 0), (1500, 0)] {
        let (mut mesh, group) = two_camps();
        (3..6).for_each(|it| mesh.inflict(it, NodeFault::Clock(south_ahead_s.into())));
        [0, 3].into_iter().for_each(|it| keep(&mut mesh, it, group, Some(60)));
        for trip in 0..3 {
            mesh.run_for(secs(gap_s));
            for (from, to) in [(0, 3), (3, 0)] {
                let text = format!("from {from} on trip {trip}");
                mesh.send(from, group, &text);
                mesh.run_for(secs(5));
                cross(&mut mesh, from, to);
                assert!(mesh.inbox(to, group).contains(&text), "{text}, {gap_s} s apart");
            }
        }
    }
}

#[test]
fn sticks_that_take_most_of_the_time_to_keep_deliver_on_every_trip() {
    let (mut mesh, group) = team(start(6), 6);
    keep(&mut mesh, 0, group, Some(240));
    mesh.run_for(secs(5));
    mesh.partition([0..3, 3..6]);
    for (trip, (from, to)) in [(0, 3), (3, 0)].repeat(3).into_iter().enumerate() {
        let text = format!("trip {trip}");
        mesh.send(from, group, &text);
        mesh.run_for(secs(5));
        let file = write(&mut mesh, from);
        mesh.run_for(secs(200));
        load(&mut mesh, to, &file);
        assert!(mesh.inbox(to, group).contains(&text), "{text}");
    }
}

#[test]
fn a_stick_that_outlasts_the_time_to_keep_delivers_only_what_is_kept_for_good() {
    let (mut mesh, group) = team(start(3), 3);
    mesh.partition([0..2, 2..3]);
    mesh.send(0, group, "for good");
    mesh.run_for(secs(30));
    keep(&mut mesh, 0, group, Some(60));
    let news = write(&mut mesh, 0);
    load(&mut mesh, 2, &super::file_of(&forensics::bundles_in(&news)[..1]));
    cross(&mut mesh, 2, 0);
    mesh.send(0, group, "for a minute");
    mesh.run_for(secs(5));
    let file = write(&mut mesh, 0);
    let opened = |mesh: &_| goods_in(&opened_by(mesh, 2, group, &forensics::bundles_in(&file))).1;
    assert_eq!(opened(&mesh), 2);
    mesh.run_for(secs(240));
    load(&mut mesh, 2, &file);
    assert_eq!(mesh.inbox(2, group), ["for good"]);
    assert_eq!(opened(&mesh), 1);
}
