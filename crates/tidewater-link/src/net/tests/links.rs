//! Two nodes: frames, retries, sessions and the size of datagrams.

use super::*;

fn retries(mesh: &Mesh) -> u64 {
    mesh.nets[0].stats.sent.retries.datagrams
}

/// Sends to the second node every 100 ms.
fn chat(mesh: &mut Mesh, time: Duration) {
    for _ in 0..time.as_millis() / 100 {
        mesh.send(0, 1, Class::Live, vec![0]);
        mesh.run(ms(100));
    }
}

fn familiar() -> Mesh {
    let mut mesh = Mesh::acquainted(2);
    chat(&mut mesh, s(5));
    mesh.events.clear();
    mesh
}

/// Sends a frame whose first datagram is lost.
fn send_unluckily(mesh: &mut Mesh, outgoing: Outgoing<u32>) {
    mesh.cut(|_, _| true);
    mesh.send_with(0, 1, outgoing);
    mesh.run(ms(1));
    mesh.heal();
}

fn latest(frame: Vec<u8>) -> Outgoing<u32> {
    Outgoing { class: Class::Request, subject: Some(1), ..outgoing(frame) }
}

#[test]
fn a_first_frame_takes_a_handshake_and_both_sides_are_told() {
    let mut mesh = Mesh::new(2);
    mesh.send(0, 1, Class::Live, vec![1]);
    mesh.run(ms(31));
    assert_eq!(mesh.frames(1), [[1]]);
    assert_eq!(mesh.count(|event| matches!(event, Event::Up(_))), 2);
}

/// Asks for this many retries within 200 ms.
fn assert_delivered_once_without_acks(least_retries: u64) {
    let mut mesh = familiar();
    mesh.cut(|from, _| from == 1);
    mesh.send(0, 1, Class::Live, vec![1]);
    mesh.run(ms(200));
    assert!(retries(&mesh) >= least_retries, "too few retries");
    assert_eq!(mesh.frames(1), [[1]]);
}

#[test]
fn a_frame_whose_ack_is_lost_is_delivered_once() {
    assert_delivered_once_without_acks(1);
}

#[test]
fn a_frame_whose_ack_is_lost_is_repeated_twice_within_200_ms() {
    assert_delivered_once_without_acks(2);
}

fn assert_first_retry_within(time: Duration) {
    let mut mesh = familiar();
    send_unluckily(&mut mesh, outgoing(vec![1]));
    mesh.run(time + mesh.delay);
    assert_eq!(mesh.frames(1), [[1]], "the retry is late");
}

#[test]
fn the_first_retry_on_a_quick_link_follows_within_70_ms() {
    assert_first_retry_within(ms(70));
}

#[test]
fn the_first_retry_on_a_quick_link_follows_within_40_ms() {
    assert_first_retry_within(ms(40));
}

#[test]
fn frames_to_one_peer_share_a_datagram_and_an_ack_rides_with_the_reply() {
    let mut mesh = familiar();
    let sent = |mesh: &Mesh| [0, 1].map(|node| mesh.nets[node].stats.datagrams_sent);
    let before = sent(&mesh);
    (0..5).for_each(|frame| mesh.send(0, 1, Class::Live, vec![frame; 100]));
    let datagram = mesh.nets[0].poll_transmit(mesh.now).unwrap();
    mesh.nets[1].receive(mesh.now, mesh.addresses[0], &datagram.bytes);
    mesh.send(1, 0, Class::Live, vec![9]);
    mesh.run(ms(100));
    assert_eq!((mesh.frames(1).len(), mesh.frames(0).len()), (5, 1));
    assert_eq!(sent(&mesh), [before[0] + 2, before[1] + 1]);
}

#[test]
fn a_later_frame_on_a_subject_replaces_one_that_was_lost() {
    let mut mesh = familiar();
    send_unluckily(&mut mesh, latest(vec![1]));
    mesh.send_with(0, 1, latest(vec![2]));
    mesh.run(ms(500));
    assert_eq!(mesh.frames(1), [[2]]);
}

fn assert_a_long_answer_ends(most_queued_bytes: usize) {
    let mut mesh = familiar();
    for round in 0..20 {
        mesh.send_with(0, 1, latest(vec![round; 200_000]));
        mesh.run(ms(20));
    }
    assert_eq!(mesh.frames(1).first().map(|frame| frame[0]), Some(0));
    assert!(mesh.nets[0].queued_bytes() <= most_queued_bytes);
}

#[test]
fn a_long_answer_ends_however_often_it_is_given_anew() {
    assert_a_long_answer_ends(2 * 200_000);
}

#[test]
fn a_long_answer_that_is_given_anew_is_queued_only_once() {
    assert_a_long_answer_ends(200_000);
}

#[test]
fn keys_pass_backlog_and_backlog_is_no_reason_to_turn_them_away() {
    let mut mesh = familiar();
    mesh.send(0, 1, Class::Backlog, vec![0; 500_000]);
    assert!(mesh.nets[0].wait_in(Class::Backlog) > ms(100));
    assert_eq!(mesh.nets[0].wait_in(Class::Request), Duration::ZERO);
    mesh.run(ms(30));
    mesh.send(0, 1, Class::Keys, vec![1]);
    mesh.run(ms(25));
    assert_eq!(mesh.frames(1), [[1]]);
}

#[test]
fn long_frames_arrive_whole_over_a_link_that_loses_and_reorders() {
    let mut mesh = Mesh::new(2);
    (mesh.loss, mesh.jitter) = (0.2, ms(30));
    let mut frames: Vec<Vec<u8>> =
        (0..12).map(|at| (0..at * at * 500).map(|_| mesh.rng.random()).collect()).collect();
    frames.iter().for_each(|frame| mesh.send(0, 1, Class::Backlog, frame.clone()));
    mesh.run(s(20));
    let mut arrived = mesh.frames(1);
    [&mut arrived, &mut frames].into_iter().for_each(|frames| frames.sort());
    assert!(arrived == frames);
    assert_eq!(mesh.nets[0].queued_bytes(), 0);
}

#[test]
fn a_smaller_mtu_costs_few_retries_once_it_is_found() {
    let mut mesh = familiar();
    mesh.drops = Box::new(|_, _, bytes| bytes.len() > 700);
    mesh.send(0, 1, Class::Keys, vec![1; 5000]);
    mesh.run(s(1));
    let before = mesh.dropped;
    mesh.send(0, 1, Class::Keys, vec![2; 100_000]);
    mesh.run(s(1));
    assert_eq!(mesh.frames(1).len(), 2);
    assert!(mesh.dropped - before <= 2);
}

#[test]
fn when_the_whole_network_slows_that_is_soon_taken_for_distance() {
    let mut mesh = familiar();
    mesh.delay = ms(150);
    chat(&mut mesh, s(3));
    let before = retries(&mesh);
    assert!(mesh.nets[0].round_trip() > ms(250) && !mesh.nets[0].is_congested(mesh.now));
    chat(&mut mesh, s(3));
    assert_eq!((retries(&mesh), mesh.reach(0, 1)), (before, Reach::Up));
}

#[test]
fn acks_that_were_held_up_neither_stretch_the_usual_round_trip_nor_put_off_later_retries() {
    let mut mesh = familiar();
    let (usual, released_at) = (mesh.nets[0].round_trip(), mesh.now + s(4));
    for _ in 0..40 {
        mesh.delay = released_at - mesh.now;
        chat(&mut mesh, ms(100));
    }
    mesh.delay = ms(10);
    chat(&mut mesh, ms(400));
    assert!(mesh.nets[0].round_trip() <= 2 * usual);
    send_unluckily(&mut mesh, outgoing(vec![1]));
    mesh.run(ms(200));
    assert_eq!(mesh.frames(1).last().unwrap(), &[1]);
}

#[test]
fn a_peer_is_missed_though_each_frame_for_it_is_replaced_before_its_timeout() {
    let mut mesh = familiar();
    mesh.cut(|_, _| true);
    for _ in 0..30 {
        let hello = Outgoing { class: Class::Request, subject: Some(1), ..outgoing(vec![1]) };
        mesh.send_with(0, 1, hello);
        mesh.run(ms(100));
    }
    assert!(mesh.nets[0].is_silent(mesh.ids[1]));
}

#[test]
fn a_long_transfer_on_a_fast_link_does_not_put_off_the_next_retry() {
    let mut mesh = Mesh::new(2);
    mesh.delay = ms(1);
    for round in 0..10 {
        mesh.send(0, 1, Class::Backlog, vec![round; 500_000]);
        mesh.run(ms(60));
    }
    assert_eq!(mesh.frames(1).len(), 10);
    send_unluckily(&mut mesh, outgoing(vec![1]));
    mesh.run(ms(80));
    assert_eq!(mesh.frames(1).len(), 11);
}

#[test]
fn a_vital_frame_is_late_before_it_is_undelivered_and_a_peer_who_is_down_gets_one_try() {
    let mut mesh = familiar();
    mesh.cut(|_, _| true);
    mesh.send_with(0, 1, Outgoing { is_vital: true, ..outgoing(vec![1]) });
    mesh.run(s(10));
    let events: Vec<_> = mesh.events.iter().map(|(_, _, event)| event).collect();
    assert!(matches!(
        events[..],
        [Event::Late(..), Event::Silent(_), Event::Down(_), Event::Undelivered(..)]
    ));
    let before = mesh.nets[0].stats.datagrams_sent;
    mesh.send(0, 1, Class::Live, vec![2]);
    mesh.run(s(10));
    assert_eq!(mesh.nets[0].stats.datagrams_sent, before + 1);
    assert_eq!(mesh.count(|event| matches!(event, Event::Undelivered(..))), 2);
    mesh.heal();
    mesh.send(0, 1, Class::Live, vec![3]);
    mesh.run(ms(30));
    assert_eq!((mesh.frames(1), mesh.reach(0, 1)), (vec![vec![3]], Reach::Up));
}

fn assert_dropped_for_a_peer_who_has_restarted(class: Class) {
    let mut mesh = familiar();
    mesh.cut(|_, _| true);
    mesh.send(0, 1, class, vec![1; 50_000]);
    mesh.send(0, 1, Class::Live, vec![2]);
    mesh.run(ms(50));
    mesh.wipe(1);
    mesh.heal();
    mesh.run(ms(600));
    assert!(
        mesh.frames(1) == [[2]],
        "{:?}",
        mesh.frames(1).iter().map(Vec::len).collect::<Vec<_>>()
    );
    assert_eq!(mesh.count(|event| matches!(event, Event::Restarted(_))), 1);
}

#[test]
fn a_peer_who_has_restarted_is_not_sent_the_bulk_that_waited_for_its_last_run() {
    assert_dropped_for_a_peer_who_has_restarted(Class::Backlog);
}

#[test]
fn a_peer_who_has_restarted_is_not_sent_the_keys_that_waited_for_its_last_run() {
    assert_dropped_for_a_peer_who_has_restarted(Class::Keys);
}

#[test]
fn a_peer_who_has_said_once_that_it_lacks_our_session_is_sent_openings() {
    let mut mesh = familiar();
    mesh.cut(|_, _| true);
    chat(&mut mesh, s(5));
    mesh.wipe(1);
    // A frame gets through and so does the hint, but not the opening that follows.
    mesh.drops = Box::new(|_, _, bytes| bytes.len() > 80);
    mesh.run(s(5));
    mesh.send(0, 1, Class::Live, vec![1]);
    mesh.run(ms(40));
    // From now on no hint would come back.
    mesh.drops = Box::new(|_, _, bytes| bytes.len() == 4);
    mesh.run(ms(700));
    assert_eq!(mesh.reach(0, 1), Reach::Up);
}

#[test]
fn a_knock_is_no_proof_of_life_but_has_a_peer_who_is_down_tried() {
    let mut mesh = familiar();
    mesh.cut(|from, _| from == 0);
    chat(&mut mesh, s(5));
    mesh.run(s(5));
    let heard_at = mesh.nets[0].heard_at(mesh.ids[1]);
    mesh.nets[1].watch(vec![mesh.ids[0]]);
    mesh.wake(1, mesh.now);
    mesh.run(s(5));
    assert_eq!((mesh.nets[0].heard_at(mesh.ids[1]), mesh.reach(0, 1)), (heard_at, Reach::Down));
    mesh.heal();
    let received = |mesh: &Mesh| mesh.nets[0].stats.datagrams_received;
    let (before, last) = (received(&mesh), mesh.now + (tuning::KNOCK_LAP - ms(100)));
    while received(&mesh) == before && mesh.now < last {
        mesh.run(ms(1));
    }
    mesh.run(ms(100));
    assert_eq!(mesh.reach(0, 1), Reach::Up);
}

#[test]
fn a_node_of_the_first_release_is_refused_in_a_form_that_it_reads_however_late() {
    let mut mesh = familiar();
    for datagram in [&[4, 200, 200, 200][..], &[200; 40]] {
        mesh.nets[0].receive(mesh.now, mesh.addresses[1], datagram);
        mesh.now = mesh.now + ms(5);
        let reply = mesh.nets[0].poll_transmit(mesh.now).map(|it| (it.to, it.bytes));
        assert_eq!(reply, Some((mesh.addresses[1], vec![3, 200, 200, 200])));
    }
}

#[test]
fn a_wiped_node_that_has_shown_itself_is_still_sought_after_a_run_of_losses() {
    let mut mesh = Mesh::acquainted(12);
    mesh.wipe(1);
    mesh.send(0, 1, Class::Live, vec![1]);
    mesh.run(ms(25));
    mesh.cut(|from, _| from == 1);
    while mesh.reach(0, 1) != Reach::Down {
        mesh.run(ms(10));
    }
    mesh.heal();
    mesh.run(s(2));
    assert_eq!(mesh.reach(1, 0), Reach::Up);
}

#[test]
fn watching_costs_a_knock_for_each_peer_in_three_seconds_and_finds_a_node_that_knows_nobody() {
    for (peers, most_bytes_per_s) in [(1, 16), (3, 35), (8, 88), (24, 264)] {
        let mut mesh = Mesh::acquainted(peers + 1);
        mesh.nets[0].watch(mesh.ids[1..].to_vec());
        mesh.wake(0, mesh.now);
        mesh.run(s(100));
        assert!(mesh.air_bytes <= 100 * most_bytes_per_s, "{peers}: {}", mesh.air_bytes);
        let wiped = peers.min(5);
        mesh.wipe(wiped);
        mesh.run(s(4));
        assert_eq!(mesh.reach(wiped, 0), Reach::Up);
    }
}

#[test]
fn a_peer_who_moves_is_followed_and_a_copy_from_elsewhere_moves_nobody() {
    let mut mesh = familiar();
    let (old, new) = (mesh.addresses[0], ([10, 9, 9, 9], 1).into());
    mesh.send(0, 1, Class::Live, vec![1]);
    let datagram = mesh.nets[0].poll_transmit(mesh.now).unwrap();
    mesh.nets[1].receive(mesh.now, new, &datagram.bytes);
    mesh.wake(1, mesh.now);
    mesh.run(s(1));
    assert_eq!(mesh.nets[1].address(mesh.ids[0]), Some(old));
    mesh.addresses[0] = new;
    chat(&mut mesh, ms(200));
    assert_eq!(mesh.nets[1].address(mesh.ids[0]), Some(new));
    assert_eq!(mesh.count(|event| matches!(event, Event::Moved(..))), 1);
}

#[test]
fn a_session_that_has_been_replaced_is_erased_at_both_ends() {
    let mut mesh = familiar();
    let sessions = |mesh: &Mesh, node: usize| {
        let link = mesh.nets[node].table.get(mesh.ids[1 - node]).unwrap();
        link.sessions.indexes().into_iter().flatten().collect::<Vec<_>>()
    };
    let old = [0, 1].map(|node| sessions(&mesh, node));
    mesh.nets[0].renew_sessions();
    chat(&mut mesh, s(6));
    for node in [0, 1] {
        assert!(matches!(sessions(&mesh, node)[..], [new] if !old[node].contains(&new)));
    }
    assert_eq!((mesh.frames(1).len(), retries(&mesh)), (60, 0));
}

#[test]
fn someone_whose_id_is_no_key_costs_nothing() {
    let (mut mesh, mut person) = (Mesh::new(2), PersonId::default());
    while crate::identity::link_key(person).is_some() {
        person.0[0] += 1;
    }
    mesh.nets[0].locate(mesh.now, person, &[mesh.addresses[1]]);
    mesh.nets[0].send(mesh.now, person, outgoing(vec![1]));
    mesh.wake(0, mesh.now);
    mesh.run(s(1));
    assert_eq!((mesh.air_bytes, mesh.count(|it| matches!(it, Event::Undelivered(..)))), (0, 1));
}

#[test]
fn a_crowd_of_absent_peers_neither_starves_a_retry_nor_has_backlog_kept_for_one_who_has_left() {
    let mut mesh = Mesh::acquainted(3);
    for absent in (10..400).map(|node| identity(node).id()) {
        mesh.nets[0].locate(mesh.now, absent, &[([10, 9, 9, 9], 1).into()]);
        mesh.nets[0].send(mesh.now, absent, Outgoing { class: Class::Keys, ..outgoing(vec![0]) });
    }
    mesh.wake(0, mesh.now);
    mesh.run(s(20));
    mesh.cut(|_, _| true);
    mesh.send(0, 1, Class::Live, vec![1]);
    mesh.send(0, 2, Class::Backlog, vec![2; 500]);
    mesh.run(ms(1));
    mesh.cut(|_, to| to == 2);
    mesh.run(s(1));
    assert_eq!(mesh.frames(1), [[1]]);
    mesh.run(s(5));
    assert_eq!(mesh.nets[0].backlog_bytes(), 0);
}

#[test]
fn a_node_that_knows_nobody_is_found_by_a_peer_who_does_not_watch_it() {
    let mut mesh = Mesh::acquainted(4);
    mesh.ids.clone().into_iter().for_each(|person| mesh.nets[0].recognise(person));
    mesh.wipe(3);
    for _ in 0..5 {
        mesh.nets[0].watch(vec![mesh.ids[1]]);
        mesh.wake(0, mesh.now);
        mesh.run(s(2));
    }
    assert_eq!(mesh.reach(3, 0), Reach::Up);
}

#[test]
fn a_node_that_knows_nobody_is_found_by_the_peer_whom_it_watched() {
    for absence in [0, 10, 60].map(s) {
        let mut mesh = Mesh::acquainted(2);
        mesh.nets[1].watch(vec![mesh.ids[0]]);
        mesh.wake(1, mesh.now);
        mesh.run(s(10));
        mesh.wipe(1);
        mesh.cut(|_, _| true);
        mesh.run(absence);
        mesh.heal();
        mesh.run(s(4));
        assert_eq!(mesh.reach(1, 0), Reach::Up, "{absence:?}");
    }
}

#[test]
fn a_watched_peer_who_has_died_is_found_out() {
    let mut mesh = familiar();
    mesh.nets[0].watch(vec![mesh.ids[1]]);
    mesh.cut(|_, _| true);
    mesh.wake(0, mesh.now);
    mesh.run(s(40));
    assert_eq!(mesh.reach(0, 1), Reach::Down);
}

#[test]
fn a_watched_peer_who_is_forgotten_leaves_no_timer() {
    let mut mesh = familiar();
    mesh.nets[0].watch(vec![mesh.ids[1]]);
    mesh.nets[0].forget(mesh.ids[1]);
    assert_eq!(mesh.nets[0].deadline(), None);
}
