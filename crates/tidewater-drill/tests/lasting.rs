//! A group has no last day: what it costs follows its size, and not its age.

use std::{collections::BTreeMap, net::SocketAddr, path::Path, time::Duration};

use tidewater_core::{
    Config, Disk, Identity, Node, PersonId, UpdateId, codec, forensics,
    identity::{Card, Profile, Signed},
};
use tidewater_drill::{
    NodeIndex,
    director::{Log, Runner as _},
    scenario::{NodeFault, Scenario},
    sim::{self, Mesh, Script, SimDisk},
};
use tidewater_store::Store;

/// The bytes of heap that a node has.
fn weigh(node: Node) -> u64 {
    allocation_counter::measure(|| drop(node)).bytes_current.unsigned_abs()
}

/// Stops a node, and weighs it.
fn stop_and_weigh(mesh: &mut Mesh, node: NodeIndex) -> u64 {
    mesh.take_remains(node);
    mesh.inflict(node, NodeFault::Kill);
    weigh(mesh.take_remains(node).unwrap())
}

fn mean(all: &[u64]) -> u64 {
    all.iter().sum::<u64>() / all.len() as u64
}

/// Plays days in which nodes are switched off each evening, and compares the last with the second.
fn check_days(scenario: &Scenario, day_s: u64) {
    let days = (scenario.duration_s as u64 / day_s) as usize;
    let (mut memory, mut weighed_s) = (vec![Vec::new(); days], 0);
    let (log, mut mesh) = sim::run_watched(scenario, Log::in_memory(), |mesh, _| {
        let now_s = Duration::from_micros(mesh.now()).as_secs();
        if std::mem::replace(&mut weighed_s, now_s) == now_s {
            return;
        }
        let day = (now_s / day_s) as usize;
        let stopped = (0..scenario.nodes).filter_map(|node| mesh.take_remains(node));
        let (sent, weights): (Vec<_>, Vec<_>) =
            stopped.map(|node| (node.stats().bytes_sent, weigh(node))).unzip();
        if weights.len() > scenario.nodes as usize / 4 {
            let (heap, sent) = (mean(&weights), mean(&sent));
            println!("day {}: a node has {heap} bytes of heap, and has sent {sent}", day + 1);
        }
        memory[day.min(days - 1)].extend(weights);
    })
    .unwrap();
    let report = log.close().unwrap().unwrap().finish().unwrap();

    let memory: Vec<_> = memory.iter().map(|day| mean(day)).collect();
    let air: Vec<_> = report.air.by_second.chunks_exact(day_s as usize).map(mean).collect();
    // The first node has never been stopped.
    let tireless = stop_and_weigh(&mut mesh, 0);
    println!(
        "{report}\nheap of a node each evening {memory:?}, and of one that never stopped {tireless}"
    );
    println!("bytes a second on the air {air:?}");
    assert!(report.held(), "{:#?}", report.violations);
    assert!(memory[days - 1] * 10 <= memory[1] * 11 && air[days - 1] * 10 <= air[1] * 11);
}

/// `FORTNIGHT` may name another scenario, and `FORTNIGHT_DAY_S` the length of its days.
#[test]
#[ignore = "takes three to four hours"]
fn a_fortnight_keeps_every_promise_and_its_last_day_costs_no_more_than_its_second() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/fortnight.toml");
    let file = std::env::var("FORTNIGHT").map_or(file, Into::into);
    let day_s = std::env::var("FORTNIGHT_DAY_S").map_or(24 * 3600, |it| it.parse().unwrap());
    check_days(&Scenario::read(&file).unwrap(), day_s);
}

/// Nobody asks for anything, so each new epoch comes of a node's own daily refresh.
#[test]
fn a_quiet_day_in_which_every_node_refreshes_its_key_keeps_every_promise() {
    let text = "nodes = 3
        duration_s = 90000
        link = { delay_ms = 20 }
        groups = [{ name = 'all', size = 3 }]
        load = { messages_per_node_per_min = 0.01, updates_per_group_per_hour = 0 }";
    let (log, _) = sim::run(&text.parse().unwrap(), Log::in_memory(), |_| ()).unwrap();
    let report = log.close().unwrap().unwrap().finish().unwrap();
    println!("{report}");
    assert!(report.held(), "{:#?}", report.violations);
}

/// Each day has as many updates as ten real hours, and its night is long enough for several summaries.
#[test]
fn a_few_short_and_busy_days_keep_every_promise() {
    let night = |day: u64| {
        let (dusk, dawn) = (day * 1200 + 800, day * 1200 + 1199);
        format!(
            "{{ at_s = {dusk}, do = 'kill', nodes = '8..16' }}, {{ at_s = {dawn}, do = 'start', nodes = '8..16' }},"
        )
    };
    let text = format!(
        "nodes = 16
        duration_s = 4800
        event = [{}]
        link = {{ delay_ms = 20, jitter_ms = 10, loss = 0.05 }}
        groups = [{{ name = 'all', size = 13 }}]
        load = {{ messages_per_node_per_min = 0.5, updates_per_group_per_hour = 1200, keeps_size = true }}",
        (0..4).map(night).collect::<String>()
    );
    check_days(&text.parse().unwrap(), 1200);
}

/// What a group of a hundred costs, of whom three are running.
#[derive(Debug)]
struct Costs {
    /// All that a joiner receives until it is in the epoch.
    fetched: u64,
    /// What it receives from then on, until it has the ledger's past.
    backfilled: u64,
    /// And in the minute after that.
    idle: u64,
    /// The heap of a member that has been there throughout: as it is, and just after a start.
    running: u64,
    started: u64,
    /// The bytes that such a start allocates, which stand for its work.
    start_work: u64,
}

fn card(number: u32) -> (PersonId, String) {
    let identity = Identity::from_secret(&codec::hash("guest", &number));
    let (name, address) =
        (format!("Guest {}", number % 1000), SocketAddr::from(([192, 0, 2, 1], 9)));
    let profile = Profile {
        person: identity.id(),
        name,
        whereabouts: address.into(),
        version: 1,
        card: [0; 8],
        certificate: None,
    };
    (identity.id(), Card::of(Signed::new(&identity, profile)).to_text())
}

/// How a group of a hundred grows old. Three members take turns to replace the longest-standing guest.
#[derive(Clone, Copy, Debug)]
enum Churn {
    /// With someone new, so that as many as can be have left.
    Strangers,
    /// With the one who left last, and they refresh their keys too. Next to nothing is allowed for that.
    Regulars,
}

impl Churn {
    fn updates_a_turn(self) -> u32 {
        match self {
            Churn::Strangers => 2,
            Churn::Regulars => 3,
        }
    }

    fn guests(self) -> u32 {
        match self {
            Churn::Strangers => u32::MAX,
            Churn::Regulars => 98,
        }
    }
}

fn costs_after(churn: Churn, turns: u32) -> Costs {
    let mut mesh = Script::start(4);
    let group = mesh.create_group(0..3);
    let cards: Vec<_> = (0..97).map(|number| card(number).1).collect();
    mesh.command(0, |node, now| node.add(now, group, &cards));
    mesh.run_for(Duration::from_secs(30));
    // A new group's nodes have buffers to fill too, so each has the same last two hundred messages.
    for turn in 0..turns + 200 {
        let guest = |number| card(number % churn.guests());
        let (by, old, new) = (turn % 3, guest(turn).0, guest(turn + 97).1);
        if turn < turns {
            mesh.command(by, |node, now| node.remove(now, group, old));
            mesh.command(by, |node, now| node.add(now, group, &[new]));
            if matches!(churn, Churn::Regulars) {
                mesh.command(by, |node, now| node.refresh(now, group));
            }
        }
        if turn % 10 == 0 || turn >= turns {
            mesh.send(by, group, "still here");
        }
        // Any faster, and the three would in the end be told to wait: see `UPDATE_RATION`.
        mesh.run_for(Duration::from_secs(5));
    }
    // Epochs stay in memory for a quarter of an hour, however old their group is.
    mesh.run_for(Duration::from_secs(900));
    mesh.add(0, group, 3);
    mesh.wait_for(Duration::from_secs(60), |mesh| mesh.agree(group, 0..4));
    let received = |mesh: &Script| mesh.node(3).unwrap().0.stats().bytes_received;
    let fetched = received(&mesh);
    mesh.run_for(Duration::from_secs(60));
    let has_founding =
        |mesh: &Script| forensics::ledger(mesh.disk(3), group).holds(UpdateId(group.0));
    // It has one more minute for each ten thousand updates.
    for _ in 0..turns / 5000 {
        if !has_founding(&mesh) {
            mesh.run_for(Duration::from_secs(60));
        }
    }
    assert!(has_founding(&mesh));
    let backfilled = received(&mesh) - fetched;
    mesh.run_for(Duration::from_secs(60));
    let idle = received(&mesh) - backfilled - fetched;

    let running = stop_and_weigh(&mut mesh, 1);
    let (identity, now) = (mesh.identity(1), mesh.node(0).unwrap().1);
    let open = |disk| {
        Node::open(identity.clone(), disk, Config::new(mesh.address(1)), [1; 32], now).unwrap()
    };
    let (disk, mut node) = (Box::new(mesh.disk(1).clone()), None);
    let start_work = allocation_counter::measure(|| node = Some(open(disk))).bytes_total;
    println!("{churn:?}, {turns} turns: starts take {:?}", time_starts(mesh.disk(1), open));
    Costs { fetched, backfilled, idle, running, started: weigh(node.unwrap()), start_work }
}

/// How long it takes, five times over, to open a real store with these rows and a node on that.
fn time_starts(rows: &SimDisk, open: impl Fn(Box<dyn Disk>) -> Node) -> [Duration; 5] {
    let folder = tempfile::tempdir().unwrap();
    let open_store = || Store::open(folder.path(), &[1; 32]).unwrap();
    let store = open_store();
    rows.rows().iter().for_each(|(key, value)| store.disk().put(key, value));
    store.commit().wait().unwrap();
    store.close().unwrap();
    [(); 5].map(|()| {
        let (began, store) = (std::time::Instant::now(), open_store());
        let _node = open(store.disk());
        began.elapsed()
    })
}

fn check_age(churn: Churn, updates: u32) {
    let turns = updates.div_ceil(churn.updates_a_turn());
    let (new, old) = (costs_after(churn, 0), costs_after(churn, turns));
    println!("{churn:?}, new: {new:?}\n{churn:?}, after {updates} updates: {old:?}");
    let allowed = |new: u64| 2 * new + 50 * u64::from(turns.min(churn.guests()));
    assert!(old.start_work <= allowed(new.start_work));
    assert!(old.fetched <= allowed(new.fetched));
    assert!(old.fetched + old.idle <= allowed(new.fetched + new.idle));
    assert!(old.running <= allowed(new.running) && old.started <= allowed(new.started));
    // The past comes once: an update has 200 to 400 bytes, and each stretch comes with a summary.
    let most = allowed(new.backfilled) + 600 * u64::from(2 * turns);
    assert!(old.backfilled <= most, "the past took {} bytes, over {most}", old.backfilled);
}

#[test]
#[ignore = "takes a quarter of an hour"]
fn after_a_hundred_thousand_updates_a_group_costs_twice_a_new_one_and_fifty_bytes_a_leaver() {
    check_age(Churn::Strangers, 100_000);
}

#[test]
#[ignore = "takes a quarter of an hour"]
fn after_a_hundred_thousand_updates_among_the_same_people_it_costs_twice_a_new_one() {
    check_age(Churn::Regulars, 100_000);
}

/// By now a summary takes more pages than one peer is asked for in a turn.
#[test]
fn a_group_costs_little_more_after_thirty_thousand_updates() {
    check_age(Churn::Strangers, 30_000);
}

#[test]
fn a_group_costs_little_more_after_two_thousand_updates() {
    check_age(Churn::Strangers, 2000);
}

#[test]
fn a_group_of_the_same_people_costs_little_more_after_two_thousand_updates() {
    check_age(Churn::Regulars, 2000);
}

/// One member's rows go to a real store as they are written. The app's index is not in this: it
/// adds about a hundred bytes, as `bench/growth/measure.py disk-real` shows.
#[test]
fn a_message_of_127_bytes_takes_under_300_in_the_store() {
    const MEMBERS: u32 = 20;
    // At the stated rates each member writes four or five messages in an epoch.
    const IN_AN_EPOCH: u32 = 9 * MEMBERS / 2;
    let mut mesh = Script::start(MEMBERS);
    let group = mesh.create_group(0..MEMBERS);
    let (folder, mut stored) = (tempfile::tempdir().unwrap(), BTreeMap::new());
    let mut bytes_after = |epochs: u32| {
        let store = Store::open(folder.path(), &[1; 32]).unwrap();
        for epoch in 0..epochs {
            for turn in 0..IN_AN_EPOCH {
                mesh.send(turn % MEMBERS, group, &"x".repeat(127));
                mesh.run_for(Duration::from_secs(1));
            }
            mesh.commit(epoch % MEMBERS, group, 1);
            let (rows, mut disk) = (BTreeMap::from_iter(mesh.disk(1).rows()), store.disk());
            stored
                .keys()
                .filter(|it| !rows.contains_key(*it))
                .for_each(|it: &Vec<u8>| disk.delete(it));
            let changed = rows.iter().filter(|&(key, value)| stored.get(key) != Some(value));
            changed.for_each(|(key, value)| disk.put(key, value));
            stored = rows;
            store.commit().wait().unwrap();
            store.fold().unwrap();
        }
        store.close().unwrap();
        let files = std::fs::read_dir(folder.path().join("store")).unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>()
    };
    let (before, after) = (bytes_after(2), bytes_after(16));
    let each = (after - before) / u64::from(16 * IN_AN_EPOCH);
    println!("{each} bytes a message");
    assert!((127..300).contains(&each));
}
