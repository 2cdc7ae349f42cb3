//! One stream, alone on a link of any kind.

use super::*;

/// The shares of what a link carries that a stream gets, and that it offers. The two have met on a perfect link.
fn shares(kbit_s: u64, queue: Duration, delay: Duration, loss: f64) -> (f64, f64) {
    let mut mesh = Mesh::acquainted_at(2, Duration::ZERO);
    (mesh.delay, mesh.jitter, mesh.loss) = (delay, delay / 4, loss);
    mesh.radios.fill(Channel::new(kbit_s, queue));
    let per_s = 125 * kbit_s as usize;
    let bytes = (per_s * (1000 + 200 * delay.as_millis() as usize) / 1000).max(100_000);
    let (start, frame, mut left) = (mesh.now, vec![0; 25_000], bytes.div_ceil(25_000));
    let bytes = left * frame.len();
    while mesh.count(|it| matches!(it, Event::Frame(..))) * frame.len() < bytes
        && mesh.now - start < s(300)
    {
        while left > 0 && mesh.nets[0].queued_bytes() < (5 * per_s).min(900_000) {
            mesh.send(0, 1, Class::Backlog, frame.clone());
            left -= 1;
        }
        mesh.run(ms(5));
    }
    let room = (mesh.now - start).as_secs_f64() * per_s as f64;
    (bytes as f64 / room / (1.0 - loss), mesh.nets[0].stats.bytes_sent as f64 / room)
}

fn assert_shares(queue: Duration, delays: [u64; 2], losses: [f64; 2], (least, most): (f64, f64)) {
    for kbit_s in [64, 256, 2000] {
        for (delay, loss) in delays.into_iter().flat_map(|it| losses.map(|loss| (ms(it), loss))) {
            let (got, offered) = shares(kbit_s, queue, delay, loss);
            assert!(got > least && offered < most, "{kbit_s}, {delay:?}, {loss}: {got}, {offered}");
        }
    }
}

#[test]
fn a_lone_stream_gets_most_of_a_link_and_does_not_overfill_it() {
    [ms(500), s(8)].into_iter().for_each(|it| assert_shares(it, [1, 20], [0.0, 0.05], (0.7, 1.1)));
}

#[test]
fn a_lone_stream_gets_most_of_a_link_whose_queue_holds_next_to_nothing() {
    assert_shares(ms(30), [1, 20], [0.0, 0.05], (0.6, 2.2));
}

#[test]
fn a_lone_stream_gets_about_half_of_a_long_or_very_lossy_link() {
    assert_shares(ms(500), [20, 150], [0.0, 0.25], (0.45, 1.2));
}
