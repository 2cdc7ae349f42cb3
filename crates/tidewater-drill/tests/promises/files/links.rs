//! What files make of a thin link, and leave of it. `--nocapture` prints the figures.

use std::{collections::BTreeMap, ops::Range};

use tidewater_core::api::{Happening, Location, Position};
use tidewater_drill::{
    director::Runner,
    link::{Layout, LinkFault},
    scenario::NodeFault,
    sim::{Hardware, Mesh},
};

use super::*;
use crate::{is_frame, numbered, tap};

const SITE: NodeIndex = 12;

/// A base, and so many camps that each have a link of their own to it. All are in one group.
fn sites(camps: NodeIndex, kbit_s: u32, loss: f64) -> (Script, GroupId) {
    sites_with(camps, kbit_s, loss, "")
}

/// The same with `more` of a scenario.
fn sites_with(camps: NodeIndex, kbit_s: u32, loss: f64, more: &str) -> (Script, GroupId) {
    let (nodes, seed) = (SITE * (1 + camps), seed());
    let air = "air = { kbit_s = 39000, packet_us = 130 }";
    let scenario = format!(
        "seed = {seed}\nnodes = {nodes}\nduration_s = 1
        link = {{ delay_ms = 2, jitter_ms = 1, loss = {loss:?}, mtu = 1200 }}
        [[cells]]\nname = 'base'\nnodes = '0..{SITE}'\n{air}
        [[cells]]\nname = 'camp'\ncount = {camps}\nnodes = '{SITE}..{nodes}'\nparent = 'base'\n{air}
        uplink = {{ kbit_s = {kbit_s}, delay_ms = 20 }}\n{more}"
    );
    let mesh = Script::on(Mesh::new(Layout::of(&scenario.parse().unwrap()), Hardware::FAST));
    let (mut mesh, group) = accepted_on(mesh, nodes);
    mesh.change_links(&LinkFault::EndSetUp);
    chat(&mut mesh, group, 120, |_| false);
    (mesh, group)
}

/// Members take turns to write, twice a second, so many times or until `is_done`. Returns how long
/// each reading took, in order, in ms.
fn chat(
    mesh: &mut Script,
    group: GroupId,
    count: u32,
    is_done: impl Fn(&Script) -> bool,
) -> Vec<u64> {
    let nodes = mesh.nodes();
    let mut cursors = Vec::from_iter((0..nodes).map(|it| mesh.node(it).unwrap().0.cursor()));
    let (mut sent, mut waits) = (BTreeMap::new(), Vec::new());
    for step in 0.. {
        assert!(step < (count + 60) * 250, "some text was never shown");
        if step % 250 == 0 && step / 250 < count && !is_done(mesh) {
            let id = mesh.send(step / 250 * 7 % nodes, group, &numbered(step as usize, 100));
            sent.insert(id, mesh.now());
        } else if step % 250 == 0 && waits.len() == sent.len() * (nodes as usize - 1) {
            break;
        }
        mesh.run_for(ms(2));
        for (node, cursor) in
            (0..).zip(&mut cursors).filter(|(it, at)| mesh.node(*it).unwrap().0.cursor() > **at)
        {
            for event in mesh.node(node).unwrap().0.events_after(*cursor, 100).unwrap() {
                *cursor = event.cursor;
                if let Happening::Shown(message) = event.what {
                    waits.extend(sent.get(&message.id).map(|at| (mesh.now() - at) / 1000));
                }
            }
        }
    }
    waits.sort_unstable();
    waits
}

/// How many times a file's bytes reach a camp from outside, while `act` runs.
fn crossings(mesh: &mut Script, size: usize, act: impl FnOnce(&mut Script)) -> Vec<f64> {
    mesh.tap();
    act(mesh);
    let site_of = BTreeMap::from_iter((0..mesh.nodes()).map(|it| (mesh.address(it), it / SITE)));
    let mut bytes = vec![0; (mesh.nodes() / SITE) as usize];
    for it in mesh.take_tapped().iter().filter(|it| it.from / SITE != site_of[&it.to]) {
        bytes[site_of[&it.to] as usize] += it.bytes.len();
    }
    bytes[1..].iter().map(|&it| it as f64 / size as f64).collect()
}

/// At a loss of about 1% the p99 jumps between the time of a first try and that of a repeat, photos or not.
fn ten_photos(senders: Range<NodeIndex>, loss: f64) {
    let (mut mesh, group) = sites(1, 500, loss);
    let p99 = |waits: &[u64]| waits[waits.len() * 99 / 100];
    let (mut calm, mut busy, mut took) = (Vec::new(), Vec::new(), 0);
    // One loss on the link delays a whole camp, so a p99 takes many messages.
    for _ in 0..4 {
        calm.extend(chat(&mut mesh, group, 400, |_| false));
        let (senders, began) = (senders.clone().cycle().step_by(5).take(10), mesh.now());
        let photos = Vec::from_iter(senders.map(|by| send(&mut mesh, by, group, PHOTO)));
        let have_crossed = |mesh: &Script| photos.iter().all(|it| it.is_at(mesh, 0..2 * SITE));
        busy.extend(chat(&mut mesh, group, 480, have_crossed));
        assert!(have_crossed(&mesh));
        took = took.max((mesh.now() - began) / 1_000_000);
    }
    [&mut calm, &mut busy].into_iter().for_each(|it| it.sort_unstable());
    let p50 = [&calm, &busy].map(|it| it[it.len() / 2]);
    let figures = format!(
        "p99 {} ms, and {} beside the photos; p50 {p50:?}; they took {took} s",
        p99(&calm),
        p99(&busy)
    );
    println!("{senders:?} at {loss}: {figures}");
    assert!(2 * p99(&busy) <= 3 * p99(&calm), "text is slowed: {figures}");
}

#[test]
fn ten_photos_of_one_sender_raise_the_p99_of_text_by_half_at_most() {
    ten_photos(3..4, 0.03);
}

#[test]
fn ten_photos_of_ten_senders_on_both_sides_raise_the_p99_of_text_by_half_at_most() {
    ten_photos(0..2 * SITE, 0.03);
}

#[test]
fn ten_photos_of_ten_senders_raise_the_p99_of_text_by_half_at_most_with_no_loss() {
    ten_photos(0..2 * SITE, 0.0);
}

#[test]
fn a_photo_on_one_slow_cell_at_most_doubles_the_p99_of_text() {
    let scenario = format!(
        "seed = {}\nnodes = 6\nduration_s = 1
        link = {{ delay_ms = 2, jitter_ms = 1, mtu = 1200 }}
        [[cells]]\nname = 'camp'\nnodes = '0..6'\nair = {{ kbit_s = 1000, packet_us = 500 }}",
        seed()
    );
    let mesh = Script::on(Mesh::new(Layout::of(&scenario.parse().unwrap()), Hardware::FAST));
    let (mut mesh, group) = accepted_on(mesh, 6);
    mesh.change_links(&LinkFault::EndSetUp);
    let calm = chat(&mut mesh, group, 120, |_| false);
    let photo = send(&mut mesh, 3, group, PHOTO);
    let busy = chat(&mut mesh, group, 480, |mesh| photo.is_at(mesh, 0..6));
    assert!(photo.is_at(&mesh, 0..6));
    let took = busy.len() / 10;
    let [calm, busy] = [calm, busy].map(|it| it[it.len() * 99 / 100]);
    println!("p99 {calm} ms, and {busy} beside the photo, which took {took} s");
    assert!(busy <= 2 * calm, "text is slowed from {calm} to {busy} ms");
}

#[test]
fn a_lone_file_gets_seven_tenths_of_a_thin_link() {
    const SIZE: usize = 3_000_000;
    let (mut mesh, group) = sites(1, 500, 0.01);
    let sent = send(&mut mesh, 3, group, SIZE);
    let share = SIZE as f64 * 8.0 / sent.open(&mut mesh, SITE).as_secs_f64() / 500_000.0;
    println!("a lone file got {share:.2} of the link");
    assert!(share >= 0.7, "it got only {share:.2}");
}

#[test]
fn a_file_crosses_once_to_each_site_however_many_there_read_it() {
    for (size, kbit_s) in [(PHOTO, 500), (2_000_000, 500), (PHOTO, 24)] {
        let (mut mesh, group) = sites(3, kbit_s, 0.01);
        let copies = crossings(&mut mesh, size, |mesh| {
            let sent = send(mesh, 3, group, size);
            (0..4 * SITE).filter(|_| size > PHOTO).for_each(|node| sent.ask(mesh, node));
            mesh.wait_for(secs(600), |mesh| sent.is_at(mesh, 0..4 * SITE));
        });
        // That counts headers, repeats, acks and all other talk.
        println!("{size} bytes crossed {copies:.2?} times at {kbit_s} kbit/s");
        assert!(copies.iter().all(|it| (1.0..1.5).contains(it)), "{copies:?}");
    }
}

#[test]
fn a_site_whose_first_reader_dies_in_mid_fetch_still_gets_each_piece_about_once() {
    let (mut mesh, group) = sites(1, 500, 0.01);
    let camp = SITE..2 * SITE;
    let frames = Vec::from_iter(camp.clone().map(|node| tap(&mut mesh, node)));
    let copies = crossings(&mut mesh, 2_000_000, |mesh| {
        let sent = send(mesh, 3, group, 2_000_000);
        camp.clone().for_each(|node| sent.ask(mesh, node));
        let ahead = |mesh: &Script| {
            camp.clone().find(|&it| sent.progress(mesh, it).unwrap().held > 500_000)
        };
        mesh.wait_for(secs(60), |mesh| ahead(mesh).is_some());
        let first = ahead(mesh).unwrap();
        mesh.inflict(first, NodeFault::Destroy);
        mesh.wait_for(secs(120), |mesh| {
            camp.clone().all(|it| it == first || sent.is_at(mesh, [it]))
        });
    });
    assert!(copies[0] < 1.5, "{copies:?}");
    assert!(
        frames.iter().all(|it| it.try_iter().filter(|it| is_frame(it, "file piece")).count() < 75)
    );
}

/// That 1.5 MB cross a link with no cap in a minute.
fn assert_crosses(seed: u64, (delay, jitter, loss): (u32, u32, f64)) {
    let link = format!("delay_ms = {delay}\njitter_ms = {jitter}\nloss = {loss:?}");
    let mesh = Script::start_with(seed, 4, toml::from_str(&link).unwrap());
    let (mut mesh, group) = accepted_on(mesh, 4);
    let sent = send(&mut mesh, 3, group, 1_500_000);
    sent.ask(&mut mesh, 0);
    mesh.run_for(secs(60));
    assert!(sent.is_at(&mesh, [0]), "it crawls, with {link}");
}

#[test]
fn a_radios_jitter_is_not_taken_for_a_queue() {
    [(15, 25, 0.0), (15, 25, 0.1), (2, 20, 0.0)]
        .into_iter()
        .for_each(|it| assert_crosses(seed(), it));
}

#[test]
fn a_file_crosses_a_long_way_with_much_jitter_in_a_minute() {
    (1..=12).for_each(|seed| assert_crosses(seed, (80, 80, 0.05)));
}

/// Fixes go in the class of files.
#[test]
fn everyone_at_four_sites_shares_where_they_are_and_the_p99_of_text_rises_by_half_at_most() {
    let (mut mesh, group) = sites(3, 250, 0.05);
    let [before, after] = [false, true].map(|shares| {
        let mut waits = Vec::new();
        for lat_e7 in 0..5 {
            let location = Location { position: Position { lat_e7, lon_e7: 0 }, accuracy_m: None };
            for node in 0..mesh.nodes() {
                if shares {
                    mesh.command(node, |it, now| {
                        it.share_location(now, group, 1).and(it.locate(now, location))
                    });
                }
                waits.extend(chat(&mut mesh, group, 3, |_| false));
            }
        }
        waits.sort_unstable();
        waits[waits.len() * 99 / 100]
    });
    let (node, now) = mesh.node(40).unwrap();
    println!("p99 {before} ms, and with fixes {after} ms");
    assert_eq!(node.map(now, group).unwrap().members.len(), 48);
    assert!(2 * after <= 3 * before);
}

/// The p99 of text among four sites: alone, and while these members keep the mesh's health open. That goes in the class of files.
fn p99_beside_looks(kbit_s: u32, lookers: &[NodeIndex]) -> [u64; 2] {
    let (mut mesh, group) = sites(3, kbit_s, 0.05);
    let mut took = None;
    let p99s = [&[], lookers].map(|lookers| {
        let (mut waits, began) = (Vec::new(), mesh.now());
        for _ in 0..150 {
            let to_ask: usize =
                lookers.iter().map(|&it| crate::health::glance(&mut mesh, it).to_ask).sum();
            took = took
                .or((!lookers.is_empty() && to_ask == 0).then(|| (mesh.now() - began) / 1_000_000));
            waits.extend(chat(&mut mesh, group, 5, |_| false));
        }
        waits.sort_unstable();
        waits[waits.len() * 99 / 100]
    });
    assert!(took.is_some() || lookers.len() as u32 * 20 > kbit_s, "some were never asked");
    println!(
        "{} look at {kbit_s} kbit/s: p99 {p99s:?} ms; all were asked in {took:?} s",
        lookers.len()
    );
    p99s
}

const A_DOZEN: [NodeIndex; 12] = [3, 4, 5, 15, 16, 17, 27, 28, 29, 39, 40, 41];

#[test_case::test_case(24, &[3]; "from the base")]
#[test_case::test_case(24, &[15]; "from a camp")]
#[test_case::test_case(250, &A_DOZEN; "by a dozen")]
fn a_look_at_the_health_of_four_sites_raises_the_p99_of_text_by_half_at_most(
    kbit_s: u32,
    lookers: &[NodeIndex],
) {
    let [before, after] = p99_beside_looks(kbit_s, lookers);
    assert!(2 * after <= 3 * before);
}

#[test]
fn a_dozen_looks_at_the_health_of_four_sites_jam_no_link_of_24_kbit_s() {
    assert!(p99_beside_looks(24, &A_DOZEN)[1] < 2000);
}

fn a_megabyte_across_a_jittery_link() -> Duration {
    let (mut mesh, group) =
        sites_with(1, 2000, 0.01, "[[between]]\na = '0..12'\nb = '12..24'\njitter_ms = 25");
    let took = send(&mut mesh, 3, group, 1_000_000).open(&mut mesh, SITE);
    println!("behind a jittery link it took {took:?}");
    took
}

#[test]
fn a_file_crosses_a_jittery_link_between_calm_sites_in_a_minute() {
    assert!(a_megabyte_across_a_jittery_link() < secs(60));
}

/// The whole link would carry it in four seconds.
#[test]
#[should_panic(expected = "it crawls")]
fn known_issue_a_lone_file_gets_half_of_a_jittery_link() {
    assert!(a_megabyte_across_a_jittery_link() < secs(8), "it crawls");
}

#[test]
fn a_short_file_is_not_held_up_by_its_senders_long_ones() {
    let (mut mesh, group) = accepted_on(Script::start_with(seed(), 4, crate::reference_link()), 4);
    (0..3).for_each(|_| _ = send(&mut mesh, 0, group, 5_000_000));
    mesh.run_for(secs(5));
    let note = send(&mut mesh, 0, group, 8_000);
    let took = mesh.wait_for(secs(600), |mesh| note.is_saved(mesh) && note.is_at(mesh, 0..4));
    println!("behind long ones it took {took:?}");
    assert!(took < secs(15));
}

/// A text takes longer on such a link than the queue that the pace of files allows.
#[test]
#[should_panic(expected = "files crawl")]
fn known_issue_files_get_half_of_what_text_leaves_of_a_link_of_128_kbit() {
    let (mut mesh, group) = sites(1, 128, 0.0);
    let link_bytes = 128_000.0 / 8.0 * 120.0;
    let of_text = crossings(&mut mesh, 1, |mesh| _ = chat(mesh, group, 240, |_| false))[0];
    let photos = Vec::from_iter((0..10).map(|by| send(&mut mesh, by, group, PHOTO)));
    let all = crossings(&mut mesh, 1, |mesh| _ = chat(mesh, group, 240, |_| false))[0];
    let held =
        |it: &Sent| (SITE..2 * SITE).filter_map(|at| Some(it.progress(&mesh, at)?.held)).max();
    let of_files = f64::from(photos.iter().filter_map(held).sum::<u32>());
    let [of_text, of_files, all] = [of_text, of_files, all].map(|it| it / link_bytes);
    println!("of the link: text {of_text:.2}, files {of_files:.2}, all {all:.2}");
    assert!(of_files >= (1.0 - of_text) / 2.0, "files crawl");
}
