//! For how long mail keys and bundles last.

use tidewater_drill::scenario::NodeFault;

use super::{appoint, carried, cross, load, start, team, two_camps, wake, write};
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
