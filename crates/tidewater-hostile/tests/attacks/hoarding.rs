//! Peers who try to fill a node's disk, or the ledger that it keeps in memory.

use tidewater_core::{
    Config, GroupId, Identity, Instant, Node, Now, Number, PersonId,
    api::{
        Content, DeliveryState, Error, Happening, MAX_TEXT_BYTES, Shortage, Standing, UpdateState,
    },
    codec, forensics,
    identity::{Profile, Signed, Whereabouts},
    ledger::{
        Offer,
        update::{Action, Invite, SignedUpdate, Update},
    },
    messages::sealed::{After, Envelope},
    wire::{Answer, Hello, Item, Request, Talk},
};
use tidewater_drill::{NodeIndex, scenario::NodeFault};
use tidewater_hostile::Forger;

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

const MIB: usize = 1 << 20;

fn set_spare(siege: &mut Siege, node: NodeIndex, bytes: usize) {
    siege.call(node, |node, _| node.set_spare_bytes(bytes as u64));
}

fn shortage(siege: &Siege, node: NodeIndex) -> Option<Shortage> {
    siege.group(node, siege.id).unwrap().shortage
}

/// Mischief that gives the longest messages to these people in turn, a different one to each,
/// both by the push and as answers.
pub fn flood(victims: Vec<PersonId>) -> impl FnMut(&mut Enemy) {
    let mut count = 0;
    move |enemy| {
        count += 1;
        let epoch = &enemy.forger.head;
        let message = enemy.forger.message(epoch, count, &"x".repeat(MAX_TEXT_BYTES));
        let victim = victims[count as usize % victims.len()];
        if (count as usize / victims.len()).is_multiple_of(2) {
            enemy.serve(victim, epoch.backlog(victim, vec![message]));
        } else {
            enemy.push(victim, Item::Message(message));
        }
    }
}

/// Shows that three disks take between one and two `ration`s of some mischief, and then no more.
#[track_caller]
fn assert_rationed(
    siege: &mut Siege,
    enemy: &mut Enemy,
    ration: usize,
    mut mischief: impl FnMut(&mut Enemy),
) {
    let disks = |siege: &Siege| [0, 1, 2].map(|node| siege.disk(node).bytes());
    siege.suffer(4 * SETTLE, enemy, &mut mischief);
    let taken = disks(siege);
    assert!(taken.iter().all(|bytes| (ration * 3 / 4..2 * ration).contains(bytes)), "{taken:?}");
    siege.suffer(SETTLE, enemy, &mut mischief);
    let later = disks(siege);
    // Meanwhile gossip has brought each what the others had taken, and the enemy has added nothing.
    let most = taken.into_iter().max().unwrap();
    assert!(later.iter().all(|now| now.abs_diff(most) < MIB / 4), "{taken:?} {later:?}");
    println!("{taken:?} bytes, and ten seconds later {later:?}");
}

#[test]
fn a_removed_member_who_writes_without_end_gets_one_ration_and_takes_no_others() {
    let mut siege = Siege::start(5, 5);
    let (mut thief, mut honest) = (siege.expel(4), siege.expel(3));
    let mut flood = flood(siege.people(0..3));
    assert_rationed(&mut siege, &mut thief, 12 * MIB, &mut flood);
    assert!((1..3).all(|node| siege.shown(node).len() == siege.shown(0).len()));

    let late = honest.forger.message(&honest.forger.head, 1, "sent before I heard");
    honest.push(siege.person(0), Item::Message(late));
    siege.pass(MOMENT, &mut [&mut honest]);
    assert!(siege.inbox(0, siege.id).contains(&"sent before I heard".to_owned()));
    siege.outlast(0..3, &mut thief, flood);
}

#[test]
fn made_up_senders_and_epochs_share_one_ration() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, people) = (siege.expel(3), siege.people(0..3));
    let mut aliases: Vec<_> = (1..=100)
        .map(|n| Forger::new(Identity::from_secret(&[n; 32]), siege.disk(3), siege.id))
        .collect();
    let mut count = 0;
    let mut flood = |thief: &mut Enemy| {
        count += 1;
        let alias = &mut aliases[count % 100];
        alias.head = alias.invent(1, people.clone());
        // The message is short, and what is kept beside it is not.
        let epoch = alias.falsify(|header| header.ledger = vec![header.ledger[0]; 1024]);
        let message = alias.message(&epoch, count as u32, "x");
        thief.serve(people[count % 3], epoch.backlog(people[count % 3], vec![message]));
    };
    assert_rationed(&mut siege, &mut thief, 12 * MIB, &mut flood);
    siege.outlast(0..3, &mut thief, flood);
}

#[test]
fn a_member_who_floods_a_small_disk_is_held_back_named_and_removed() {
    let mut siege = Siege::start(4, 4);
    (0..3).for_each(|node| set_spare(&mut siege, node, 400 * MIB));
    let (mut culprit, mut flood) = (siege.turn(3), flood(siege.people(0..3)));
    // A text is on the disk only once, so the links take about a minute to bring a whole ration.
    siege.suffer(4 * SETTLE, &mut culprit, &mut flood);
    assert_rationed(&mut siege, &mut culprit, 32 * MIB, &mut flood);

    assert_eq!(siege.group(0, siege.id).unwrap().flooding, [culprit.forger.id()]);
    siege.outlast(0..3, &mut culprit, flood);
}

#[test]
fn a_node_at_its_reserve_acknowledges_nothing_says_so_and_still_removes() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id) = (siege.turn(3), siege.id);
    let mut flood = flood(siege.people(0..1));
    set_spare(&mut siege, 0, 0);
    let (before, message) = (siege.disk(0).bytes(), siege.send(1, id, "meanwhile"));
    siege.suffer(SETTLE, &mut culprit, &mut flood);

    assert_eq!((siege.disk(0).bytes(), shortage(&siege, 0)), (before, Some(Shortage::Disk)));
    assert_eq!(siege.delivery(1, id, message).holders, siege.people(2..3));
    let sent = siege.call(0, |node, now| node.send(now, id, Content::default(), None));
    assert_eq!(sent, Some(Err(Error::DiskFull)));
    siege.remove(0, id, 3);
    let is_out = |siege: &Siege| siege.agree(id, 0..3) && siege.roster(0, id) == (0..3).into();
    siege.endure(SETTLE, &mut culprit, &mut flood, is_out);

    set_spare(&mut siege, 0, 1000 * MIB);
    siege.wait_for(SETTLE, |mesh| mesh.delivery(1, id, message).state == DeliveryState::Saved);
    siege.outlast(0..3, &mut culprit, flood);
}

/// Shows that node 0, inside its reserve, soon writes nothing more for some mischief.
#[track_caller]
fn assert_reserve_holds(
    siege: &mut Siege,
    enemy: &mut Enemy,
    mut mischief: impl FnMut(&mut Enemy),
) {
    set_spare(siege, 0, 0);
    siege.suffer(2 * SETTLE, enemy, &mut mischief);
    let written = |siege: &Siege| (siege.events(0, siege.id).len(), siege.disk(0).rows().len());
    let before = written(siege);
    siege.suffer(SETTLE, enemy, &mut mischief);
    assert_eq!(written(siege), before);
}

#[test]
fn a_member_who_commits_without_end_does_not_fill_the_reserve_and_is_removed_there() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id, peers) = (siege.turn(3), siege.id, siege.people(0..3));
    let mut steps = 0u32;
    let mut flood = |culprit: &mut Enemy| {
        steps += 1;
        if steps.is_multiple_of(10) {
            let epoch = culprit.forger.commit();
            peers.iter().for_each(|&peer| culprit.announce(peer, &epoch));
        }
    };
    assert_reserve_holds(&mut siege, &mut culprit, &mut flood);
    assert!(siege.head(0).tag().height > 250, "it has stopped following");

    let removal = siege.remove(0, id, 3);
    let is_out = |siege: &Siege| siege.agree(id, 0..3) && siege.roster(0, id) == (0..3).into();
    siege.endure(SETTLE, &mut culprit, &mut flood, is_out);
    assert!(siege.events(0, id).iter().any(|what| matches!(what,
        Happening::Update(word) if (word.id, word.state) == (removal, UpdateState::Applied))));

    set_spare(&mut siege, 0, 1000 * MIB);
    siege.endure(2 * SETTLE, &mut culprit, &mut flood, |siege| {
        let (told, head) = (siege.entered(0).pop().unwrap(), siege.head(0).epoch.id);
        (told.id, told.removed) == (head, siege.people(3..4))
    });
    siege.outlast(0..3, &mut culprit, flood);
}

#[test]
fn a_member_who_keeps_undoing_a_join_does_not_fill_its_starters_reserve() {
    let mut siege = Siege::start(2, 3);
    let (id, stale) = (siege.id, forensics::ledger(siege.disk(0), siege.id));
    siege.add(0, id, 2);
    siege.converge(id, 0..3);
    let (mut culprit, victim) = (siege.turn(1), siege.person(0));
    let whole = culprit.forger.ledger.clone();
    siege.inflict(2, NodeFault::Kill);
    let mut steps = 0u32;
    let mut flood = |culprit: &mut Enemy| {
        steps += 1;
        culprit.forger.ledger = match steps % 4 {
            0 => whole.clone(),
            2 => stale.clone(),
            _ => return,
        };
        let epoch = culprit.forger.commit();
        culprit.announce(victim, &epoch);
    };
    assert_reserve_holds(&mut siege, &mut culprit, &mut flood);

    let words = |siege: &Siege| {
        siege.events(0, id).iter().filter(|what| matches!(what, Happening::Update(_))).count()
    };
    let before = words(&siege);
    set_spare(&mut siege, 0, 1000 * MIB);
    siege.suffer(MOMENT, &mut culprit, &mut flood);
    assert!(words(&siege) > before + 8, "the word on the join was not changing");
}

#[test]
fn a_schism_that_comes_and_goes_does_not_fill_the_reserve_and_the_last_word_is_told() {
    for restarts in [false, true] {
        let mut siege = Siege::start(4, 4);
        let (mut thief, id, victim) = (siege.expel(3), siege.id, siege.person(0));
        thief.forger.remove(victim);
        crate::lost::offer(&mut siege, &mut thief, 0..1);
        set_spare(&mut siege, 0, 0);
        for you_stand in [false, true].into_iter().cycle().take(21) {
            for _ in 0..2 {
                thief.talk(victim, Talk::Hello(Hello { you_stand, ..thief.forger.hello() }));
                siege.pass(4 * MOMENT, &mut [&mut thief]);
            }
            assert_eq!(siege.standing(0, id) == Some(Standing::Schism), !you_stand);
        }
        let schisms = |siege: &Siege| {
            let events = siege.events(0, id);
            events.iter().filter(|&what| *what == Happening::Standing(Standing::Schism)).count()
        };
        assert_eq!(schisms(&siege), 4);

        if restarts {
            siege.pass(SETTLE, &mut [&mut thief]);
            siege.restart(0, NodeFault::Kill);
        } else {
            set_spare(&mut siege, 0, 1000 * MIB);
        }
        siege.pass(4 * MOMENT, &mut [&mut thief]);
        assert_eq!(schisms(&siege), 5);
    }
}

#[test]
fn the_last_of_the_disk_is_kept_for_groups_that_the_user_has_touched() {
    let mut siege = Siege::start(3, 3);
    let id = siege.id;
    set_spare(&mut siege, 2, 100 * MIB);
    siege.send(0, id, "unasked for");
    siege.run_for(SETTLE);
    assert_eq!((siege.inbox(2, id).len(), shortage(&siege, 2)), (0, Some(Shortage::Disk)));

    siege.command(2, |node, now| node.accept(now, id));
    siege.wait_for(2 * SETTLE, |mesh| mesh.inbox(2, id) == ["unasked for"]);
}

#[test]
fn messages_do_not_pile_up_in_memory_behind_a_sync_that_hangs() {
    let mut siege = Siege::start(2, 2);
    let (mut culprit, disk, address) = (siege.turn(1), siege.disk(0).copy(), siege.address(0));
    let (identity, config) = (siege.identity(0).clone(), Config::new(address));
    let mut now = Now::default();
    let mut node = Node::open(identity, Box::new(disk.clone()), config, [0; 32], now).unwrap();
    let first = node.begin_sync();
    node.synced(now, first);

    let mut flood = flood(siege.people(0..1));
    for step in 0..3000 {
        now.instant = Instant(step * 1000);
        flood(&mut culprit);
        while let Some(datagram) = culprit.intruder.poll_transmit(now.instant) {
            node.receive(now, culprit.address, &datagram.bytes);
        }
        while let Some(datagram) = node.poll_transmit(now) {
            culprit.intruder.receive(now.instant, address, &datagram.bytes);
        }
    }
    // Each text waits twice: sealed in its row, and open in its event.
    assert!((15 * MIB..17 * MIB).contains(&(2 * disk.bytes())), "{}", disk.bytes());
}

#[test]
fn a_hoard_of_early_messages_is_let_out_no_faster_than_the_disk_takes_it() {
    let mut siege = Siege::start(2, 2);
    let (mut culprit, victim) = (siege.turn(1), siege.person(0));
    let epoch = culprit.forger.head.clone();
    let say = |culprit: &mut Enemy, count, after| {
        let envelope = Envelope { after, ..culprit.forger.envelope(&epoch, count) };
        let message = culprit.forger.seal(&epoch, envelope, &"x".repeat(MAX_TEXT_BYTES));
        culprit.push(victim, Item::Message(message));
    };
    for count in 2..=3000 {
        say(&mut culprit, count, After::Previous);
        siege.pass(MOMENT / 10, &mut [&mut culprit]);
    }
    assert_eq!((siege.shown(0).len(), siege.ahead(0, siege.id).len()), (0, 2999));

    let syncs = siege.syncs(0);
    say(&mut culprit, 1, After::Nothing);
    siege.pass(MOMENT, &mut [&mut culprit]);
    assert_eq!(siege.shown(0).len(), 3000);
    assert!(siege.syncs(0) - syncs >= 3, "47 MiB were held in memory for one sync");
}

#[test]
fn all_that_wait_for_one_message_are_shown_when_it_comes() {
    let mut siege = Siege::start(2, 2);
    let (mut culprit, victim) = (siege.turn(1), siege.person(0));
    let epoch = culprit.forger.head.clone();
    let first = culprit.forger.envelope(&epoch, 1).number;
    for count in (1..=50).rev() {
        let after = if count == 1 { After::Nothing } else { After::Messages(vec![first]) };
        let envelope = Envelope { after, ..culprit.forger.envelope(&epoch, count) };
        let message = culprit.forger.seal(&epoch, envelope, "one of many");
        culprit.push(victim, Item::Message(message));
        siege.pass(MOMENT, &mut [&mut culprit]);
    }
    assert_eq!(siege.shown(0).len(), 50);
}

#[test]
fn a_member_with_countless_runs_hides_nobody_elses_message_from_repair() {
    let mut siege = Siege::start(4, 4);
    let id = siege.id;
    // The first in the roster is listed first.
    let first = (0..4).min_by_key(|&node| siege.person(node)).unwrap();
    let [writer, holder, reader] = [1, 2, 3].map(|step| (first + step) % 4);
    let mut culprit = siege.turn(first);
    siege.inflict(reader, NodeFault::Kill);
    let epoch = culprit.forger.head.clone();
    for batch in 0..170u32 {
        let message = |n: u32| {
            let number = Number { run: codec::hash("run", &(batch, n)), count: 1 };
            culprit.forger.seal(
                &epoch,
                Envelope { number, ..culprit.forger.envelope(&epoch, 1) },
                "",
            )
        };
        let messages: Vec<_> = (0..100).map(message).collect();
        for victim in [writer, holder].map(|node| siege.person(node)) {
            culprit.serve(victim, epoch.backlog(victim, messages.clone()));
        }
        siege.pass(MOMENT / 10, &mut [&mut culprit]);
    }
    siege.send(writer, id, "behind them all");
    siege.pass(MOMENT, &mut [&mut culprit]);
    assert_eq!(siege.shown(holder).len(), 17_001);

    siege.inflict(reader, NodeFault::Start);
    siege.run_for(SETTLE);
    assert!(siege.inbox(reader, id).contains(&"behind them all".to_owned()));
}

/// An update made as large as one can be, by naming its predecessor many times.
fn bloated(author: &Identity, under: &Update, after: &Update) -> SignedUpdate {
    let (under, after) = (Some(under.id()), vec![after.id(); 1024]);
    let update = Update {
        author: author.id(),
        under,
        after,
        action: Action::Rename("x".into()),
        is_in_doubt: false,
    };
    Signed::new(author, update).into()
}

/// A ledger that never ends. Each request for it gets the next page.
struct Endless {
    author: Identity,
    under: SignedUpdate,
    last: SignedUpdate,
}

impl Endless {
    fn page(&mut self) -> Vec<SignedUpdate> {
        let next = |_| {
            self.last = bloated(&self.author, &self.under, &self.last);
            self.last.clone()
        };
        (0..30).map(next).collect()
    }

    /// Mischief that serves it to one victim under the enemy's own seat.
    fn serve(mut self, victim: PersonId) -> impl FnMut(&mut Enemy) {
        let mut count = 0u32;
        move |enemy| {
            count += 1;
            let hello = Hello { ledger: codec::hash("more", &count), ..enemy.forger.hello() };
            let seat = hello.seat;
            if count.is_multiple_of(20) {
                enemy.talk(victim, Talk::Hello(hello));
            }
            for (peer, id, request) in enemy.requests() {
                if peer == victim && matches!(request, Request::Ledger(_)) {
                    let offer = Offer {
                        updates: self.page(),
                        heads: vec![self.last.id()],
                        seat,
                        start: None,
                    };
                    enemy.talk(victim, Talk::Answer(id, Answer::Ledger(offer)));
                }
            }
        }
    }
}

#[test]
fn a_member_who_floods_the_ledger_is_held_back_named_and_removed_also_at_a_latecomer() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id) = (siege.turn(3), siege.id);
    siege.partition([0..2, 2..3]);
    let join = culprit.forger.offer().updates.pop().unwrap();
    let author = culprit.forger.identity.clone();
    let mut flood = Endless { author, under: join.clone(), last: join }.serve(siege.person(0));
    siege.suffer(2 * SETTLE, &mut culprit, &mut flood);

    assert!((3 * MIB..5 * MIB).contains(&siege.disk(1).bytes()), "{}", siege.disk(1).bytes());
    assert_eq!(siege.group(0, id).unwrap().flooding, [culprit.forger.id()]);
    siege.heal();
    siege.outlast(0..3, &mut culprit, flood);
}

#[test]
fn a_ledger_that_is_filled_in_anothers_name_stops_growing_says_so_and_still_takes_a_removal() {
    let mut siege = Siege::start(3, 3);
    let (mut culprit, id) = (siege.turn(2), siege.id);
    let author = Identity::from_secret(&[9; 32]);
    let (puppet, join) = (author.id(), culprit.forger.invite(&author, 0));
    culprit.push_update(siege.person(0), join.clone());
    siege.pass(MOMENT, &mut [&mut culprit]);
    let mut flood = Endless { author, under: join.clone(), last: join }.serve(siege.person(0));
    siege.suffer(15 * SETTLE, &mut culprit, &mut flood);

    for node in 0..2 {
        assert!(
            (44 * MIB..49 * MIB).contains(&siege.disk(node).bytes()),
            "{}",
            siege.disk(node).bytes()
        );
        assert_eq!(shortage(&siege, node), Some(Shortage::Ledger));
    }
    assert_eq!(siege.call(0, |node, now| node.rename(now, id, "y")), Some(Err(Error::LedgerFull)));
    siege.command(0, |node, now| node.remove(now, id, puppet));
    siege.outlast(0..2, &mut culprit, flood);
}

/// A stranger founds `count` groups with this many pages of ledger each, and has node 0 fetch them.
pub fn press_groups(siege: &mut Siege, stranger: &mut Enemy, count: u32, pages: usize) {
    let (author, victim) = (stranger.forger.identity.clone(), siege.person(0));
    let (person, address) = (author.id(), stranger.address);
    let profile = Signed::new(
        &author,
        Profile {
            person,
            name: "x".into(),
            whereabouts: Whereabouts::from(address),
            version: 0,
            card: [0; 8],
            certificate: None,
        },
    );
    for number in 0..count {
        let founder = Invite { profile: profile.clone(), generation: 0 };
        let action = Action::Found { name: "x".into(), nonce: codec::hash("", &number), founder };
        let founding =
            Update { author: person, under: None, after: Vec::new(), action, is_in_doubt: false };
        let (group, seat) = (GroupId(founding.id().0), Some(founding.id()));
        let founding = SignedUpdate::new(Signed::new(&author, founding));
        let mut rest =
            Endless { author: author.clone(), under: founding.clone(), last: founding.clone() };
        for updates in [vec![founding]].into_iter().chain((0..pages).map(|_| rest.page())) {
            let heads = vec![updates[updates.len() - 1].id()];
            let (hello, offer) = (
                Hello { seat, ..stranger.forger.hello() },
                Offer { updates, heads, seat, start: None },
            );
            stranger.intruder.serve(victim, group, hello, Answer::Ledger(offer));
            while !stranger.intruder.is_idle() {
                siege.pass(MOMENT / 5, &mut [stranger]);
            }
        }
    }
}

#[test]
fn strangers_who_put_a_node_in_countless_groups_keep_out_no_colleagues_invitation() {
    let mut siege = Siege::start(2, 2);
    let mut stranger = siege.stranger(1, 1);
    press_groups(&mut siege, &mut stranger, 250, 0);
    assert_eq!(siege.node(0).unwrap().0.groups().len(), 1 + 200);

    let group = siege.command(1, |node, now| node.create_group(now, "real"));
    siege.add(1, group, 0);
    siege.converge(group, 0..2);
}

#[test]
fn the_ledgers_of_strangers_groups_share_one_bound() {
    let mut siege = Siege::start(2, 3);
    let (mut stranger, id) = (siege.stranger(1, 1), siege.id);
    press_groups(&mut siege, &mut stranger, 25, 7);
    assert!((58 * MIB..65 * MIB).contains(&siege.disk(0).bytes()), "{}", siege.disk(0).bytes());

    siege.add(1, id, 2);
    siege.outlast(0..3, &mut stranger, |_| ());
}
