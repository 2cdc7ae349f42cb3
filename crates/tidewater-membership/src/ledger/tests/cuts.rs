//! Cuts, in every order of hearing, and behind summaries.

use tidewater_base::ranges::Ranges;

use super::{holder::Holder, *};
use crate::{
    ids::Number,
    ledger::{
        cuts::{Extent, Passage},
        update::Terms,
    },
};

const RUN: [u8; 5] = [5; 5];
/// Whose seat ends. The first three people are members, and the last is invited at the end.
const SENDER: usize = 3;

/// The removal of the sender, which has seen so many messages and is dated at 100.
fn removal(cast: &Cast, cause: Cause, count: u32) -> Action {
    Action::Remove {
        person: cast.id(SENDER),
        generation: 0,
        seen: vec![Number { run: RUN, count }],
        requests: vec![],
        loss: None,
        terms: Terms { until_unix_s: Some(100), passages: vec![passage(count)], ..cause.into() },
    }
}

fn passage(count: u32) -> Passage {
    Passage { last: Number { run: RUN, count }, earlier: 0, hash: [1; _] }
}

fn extension(cast: &Cast, count: u32, by_unix_s: u64) -> Action {
    let counts = Ranges::up_to(count);
    Action::Cut(vec![Extent { seat: (cast.id(SENDER), 0), run: RUN, counts, by_unix_s }])
}

/// The last of the sender's messages that counts.
fn last_covered(cast: &Cast, holder: &Holder) -> Option<u32> {
    holder.cut_of(cast.id(SENDER)).counts(RUN).last()
}

#[test]
fn a_leave_covers_nothing_by_itself_and_a_removal_for_cause_silences_it() {
    let cast = Cast::new(4);
    let [mut member, _, _, mut sender] = Holder::all(&cast, 4);
    sender.sign(removal(&cast, Cause::Ordinary, 9));
    member.hear(&sender);
    assert_eq!(member.cut_of(cast.id(SENDER)).passages, [passage(9)]);
    assert_eq!(last_covered(&cast, &member), None);
    member.sign(removal(&cast, Cause::Distrust, 2));
    assert_eq!(member.cut_of(cast.id(SENDER)).passages, []);
    assert_eq!(last_covered(&cast, &member), Some(2));
}

#[test]
fn an_extension_outlasts_its_authors_leave_and_not_its_removal_for_cause() {
    let cast = Cast::new(4);
    let [mut remover, mut witness, ..] = Holder::all::<4>(&cast, 4);
    remover.sign(removal(&cast, Cause::Ordinary, 2));
    witness.hear(&remover);
    witness.sign(extension(&cast, 7, 100));
    witness.sign(cast.remove(1, 0));
    remover.hear(&witness);
    assert_eq!(last_covered(&cast, &remover), Some(7));
    remover.sign(cast.remove_for(1, 0, Cause::Distrust));
    assert_eq!(last_covered(&cast, &remover), Some(2));
}

/// Member 0 removes the sender, and so does member 1 beside that, who then extends the cut. Member 2 only extends it.
#[test]
fn all_come_to_the_same_cut_in_every_order_and_so_does_a_joiner_behind_a_summary() {
    let cast = Cast::new(5);
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for (bits, order) in (0..16).flat_map(|bits: u8| orders.map(|order| (bits, order))) {
        let [is_for_cause, is_first_late, is_second_late, summarises_apart] =
            [0, 1, 2, 3].map(|at| bits >> at & 1 == 1);
        let [a, b, c, _, mut joiner] = Holder::all(&cast, 4);
        let mut all = [a, b, c];
        let hear = |all: &mut [Holder; 3], me: usize, peer: usize| {
            let [me, peer] = all.get_disjoint_mut([me, peer]).unwrap();
            me.hear(peer);
        };
        all[0].sign(removal(
            &cast,
            if is_for_cause { Cause::Distrust } else { Cause::Ordinary },
            2,
        ));
        all[1].sign(removal(&cast, Cause::Ordinary, 3));
        hear(&mut all, 2, 1);
        for (by, count, is_late) in [(1, 5, is_first_late), (2, 8, is_second_late)] {
            all[by].sign(extension(&cast, count, 100 + u64::from(is_late)));
            summarises_apart.then(|| (all[by].summarise(), all[by].sign(Action::Merge)));
        }
        let [first, second, third] = order;
        for (me, peer) in [(second, first), (third, second)] {
            hear(&mut all, me, peer);
        }
        for _ in 0..2 {
            all[third].summarise();
            all[third].sign(Action::Merge);
        }
        all[third].sign(cast.join(&[4]));
        [first, second].into_iter().for_each(|me| hear(&mut all, me, third));
        joiner.hear(&all[third]);
        assert!(joiner.book.origin() > 0 && all.iter().all(|it| it.book.base().is_some()));
        joiner.fetch_past(&all[third], u64::MAX);
        let counts = |is_late: bool| !(is_late && is_for_cause);
        let due = [(true, 3), (counts(is_first_late), 5), (counts(is_second_late), 8)];
        let due = due.iter().filter(|it| it.0).map(|it| it.1).max();
        for holder in all.iter().chain([&joiner]) {
            assert_eq!(last_covered(&cast, holder), due, "{bits:04b}, in the order {order:?}");
        }
    }
}
