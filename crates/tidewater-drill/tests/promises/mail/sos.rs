//! A call for help goes ahead of all other mail.

use super::*;
use crate::sos::{open, raise};

#[test]
fn the_start_of_a_file_has_an_sos_that_was_raised_after_a_long_backlog_in_any_group() {
    for caller_first in [true, false] {
        let (mut mesh, one) = two_camps();
        mesh.heal();
        let other = mesh.create_group(0..6);
        (0..6).for_each(|it| mesh.command(it, |node, now| node.accept(now, other)));
        mesh.partition([[0, 1, 2, 6], [3, 4, 5, 7]]);
        for count in 0..200 {
            _ = [one, other].map(|it| mesh.send(1, it, &format!("{count} ").repeat(300)));
            mesh.run_for(ms(100));
        }
        let group = if caller_first { one } else { other };
        raise(&mut mesh, 1, &[group]);
        let file = write(&mut mesh, 0);
        assert!(file.len() > 400_000);
        assert!(load(&mut mesh, 3, &file[..20_000]).is_cut_short);
        assert_eq!(open(&mesh, 5, group).len(), 1);
    }
}

#[test]
fn a_caller_takes_it_to_a_box_at_once_whoever_sees_to_the_camps_mail() {
    let (mut mesh, group) = two_camps();
    appoint(&mut mesh, 6, [0, 1, 2]);
    mesh.run_for(secs(300));
    for _ in 0..3 {
        let id = raise(&mut mesh, 2, &[group]);
        mesh.run_for(secs(3));
        let message = open(&mesh, 2, group)[0].message.unwrap();
        assert!(mesh.call(2, |node, _| node.is_with_carrier(group, message)).unwrap());
        mesh.command(2, |node, now| node.close_sos(now, id));
        mesh.run_for(secs(15));
    }
}
