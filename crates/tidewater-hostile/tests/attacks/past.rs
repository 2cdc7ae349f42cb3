//! Strangers who make up the past of their groups, which a node fetches once it has joined.

use tidewater_core::{
    GroupId, PersonId, UpdateId, codec, forensics,
    ledger::{Ledger, formers::Former, pages::Bookmark, summary::Summary, update::Action},
    wire::{Answer, Frame, Request, Talk},
};
use tidewater_drill::scenario::NodeFault;
use tidewater_hostile::{
    Alone,
    bare::at,
    stranger::{Stranger, Whole, profile, seat, signed},
};

use crate::siege::{MOMENT, SETTLE, Siege};

/// Makes up this many stretches, each of `filler` and a summary, and offers the last summary.
fn offer_stretches(stranger: &mut Stranger, count: u32, filler: &[Action]) -> GroupId {
    let mut whole = Whole::from_summary(&stranger.identity, &stranger.summary(0));
    let (group, seat) = (stranger.founding(0).founds().unwrap(), whole.seat);
    for _ in 0..count {
        let summary = Summary::decode(whole.summary.clone()).unwrap();
        let mut ledger = Ledger::resume(group, &whole.updates[0], summary).unwrap();
        let sign = |whole: &Whole, it| signed(&stranger.identity, seat.unwrap(), whole.heads(), it);
        for action in filler {
            whole.updates.push(sign(&whole, action.clone()));
        }
        // A false summary changes nothing but the depth.
        let summary =
            Summary { depth: ledger.depth() + 1 + filler.len() as u32, ..ledger.summary() };
        let checkpoint = sign(&whole, Action::Summary(summary.hash()));
        whole.updates.push(checkpoint.clone());
        ledger.insert_all([&checkpoint]);
        let next = Whole { summary: summary.encode(), updates: vec![checkpoint.clone()], seat };
        stranger.past.insert(checkpoint.id(), std::mem::replace(&mut whole, next));
    }
    stranger.offer(group, whole)
}

fn requests(alone: &Alone) -> impl Iterator<Item = Request> {
    alone.stranger.intruder.heard().filter_map(|(_, frame)| match frame {
        Frame::Talk(_, Talk::Ask(_, request)) => Some(request),
        _ => None,
    })
}

/// Where each stretch begins is noted in one row, and in every request for the ledger.
#[test]
fn a_past_in_countless_short_stretches_makes_no_request_long() {
    let mut alone = Alone::start();
    let group = offer_stretches(&mut alone.stranger, 1500, &[]);
    alone.pass(6 * SETTLE);
    let fetched = requests(&alone).filter(|it| matches!(it, Request::Past(_))).count();
    assert!(fetched > 1500, "only {fetched} were asked for");

    let mut ledger = alone.stranger.ledgers.remove(&group).unwrap();
    let author = &alone.stranger.identity;
    ledger.updates.push(signed(author, ledger.seat.unwrap(), ledger.heads(), Action::Merge));
    alone.stranger.offer(group, ledger);
    alone.pass(SETTLE);
    let longest = requests(&alone).map(|it| codec::encode(&it).len()).max().unwrap();
    assert!(longest < 1200, "a request of {longest} bytes");
}

/// The past is spared some checks. An update that was made in it then has the ledger unfolded.
#[test]
fn a_past_that_is_full_of_false_summaries_breaks_nothing_when_it_is_unfolded() {
    let mut alone = Alone::start();
    let filler = [Action::Summary([3; 32]), Action::Merge, Action::Summary([4; 32])];
    let group = offer_stretches(&mut alone.stranger, 40, &filler);
    alone.pass(2 * SETTLE);
    let fetched = requests(&alone).filter(|it| matches!(it, Request::Past(_))).count();
    assert!(fetched > 40, "only {fetched} were asked for");

    let ids = alone.stranger.past.values().flat_map(|it| &it.updates).map(|it| it.id());
    for id in Vec::from_iter(ids.step_by(17)) {
        let seat = UpdateId([1; 20]);
        let updates = vec![signed(&alone.stranger.identity, seat, vec![id], Action::Merge)];
        alone.stranger.offer(group, Whole { summary: Vec::new(), updates, seat: Some(seat) });
        alone.pass(SETTLE / 2);
        assert_eq!(alone.restart().groups(), [group]);
        assert_eq!(alone.node.groups(), [group]);
    }
    assert!(forensics::ledger(&alone.disk, group).updates().count() > 20, "it was not unfolded");
    assert!(alone.node.group(at(alone.now), group).unwrap().is_request);
}

/// Nobody gives the past, so any of the summary's formers may be a witness.
#[test]
fn a_wiped_node_names_the_formers_of_a_past_that_is_withheld_and_one_round_of_taps_ends_that() {
    let mut siege = Siege::start(2, 2);
    let (victim, maker) = (siege.person(0), Stranger::new(&siege.card(0)));
    siege.restart(0, NodeFault::Wipe);
    let mut bootstrap_peer = siege.stranger(1, 1);
    let former = |at| Former { person: PersonId([at; 32]), ended: 1, named: 1, unanswered: None };
    let mut summary = Summary { formers: (0..200).map(former).collect(), ..maker.summary(0) };
    summary.seats.push(seat(profile(&bootstrap_peer.forger.identity), maker.identity.id()));
    let group = summary.official.updates[0].founds().unwrap();
    let ledger = Whole::from_summary(&maker.identity, &summary);
    let page = Answer::Ledger(ledger.page(&Bookmark::default()));
    bootstrap_peer.intruder.serve(victim, group, ledger.hello(), page);
    siege.pass(3 * SETTLE, &mut [&mut bootstrap_peer]);
    let hidden = |siege: &Siege| {
        let mut unheard = siege.group(0, group).unwrap().unheard;
        unheard.retain(|&it| summary.formers.get(it).ended > 0);
        unheard
    };
    assert_eq!(hidden(&siege).len(), 64);

    for person in hidden(&siege) {
        siege.command(0, |node, now| node.pass_over(now, group, person));
    }
    siege.pass(SETTLE + MOMENT, &mut [&mut bootstrap_peer]);
    assert_eq!(hidden(&siege), []);
}
