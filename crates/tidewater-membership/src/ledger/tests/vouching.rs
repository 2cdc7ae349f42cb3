use super::{holder::Holder, *};

/// A group of 40. Person 0 removes person 1, who has not heard, and removes person 2. Person 3 takes both.
fn crossed(cast: &Cast) -> [Holder; 40] {
    let mut all: [Holder; 40] = Holder::all(cast, 40);
    let [remover, removed, _, bearer, ..] = &mut all;
    remover.sign(cast.remove(1, 0));
    removed.sign(cast.remove(2, 0));
    bearer.hear(removed);
    bearer.hear(remover);
    all
}

#[test]
fn a_witness_owes_its_vouch_after_a_restart_and_until_it_or_another_has_signed_one() {
    let cast = Cast::new(40);
    let [mut witness, _, _, bearer, mut other, ..] = crossed(&cast);
    other.hear(&witness);
    witness.hear(&bearer);
    other.hear(&bearer);
    assert!(!witness.book.seats().stands(cast.id(2)));
    assert_eq!(witness.rest(), None, "it signs only in its turn");

    let mut witness = Holder::open(&cast, 0, witness.rows());
    assert!(witness.book.owes_vouch() && other.book.owes_vouch());
    witness.sign(Action::Merge);
    assert!(witness.book.owes_vouch());
    witness.sign(Action::Vouch);
    other.hear(&witness);
    assert!(!other.book.owes_vouch());
    assert!(!Holder::open(&cast, 0, witness.rows()).book.owes_vouch());
}
