use std::time::Duration;

use super::{holder::Holder, settings::Setting, *};

fn choose(cast: &Cast, admins: &[usize]) -> Action {
    Action::Set(Setting::Admins(admins.iter().map(|&it| (cast.id(it), 0)).collect()))
}

fn claim(cast: &Cast, person: usize) -> Action {
    Action::Set(Setting::Claim(Some(cast.id(person))))
}

/// Whether an action of this holder's would count, even if it signed it regardless.
fn counts(holder: &Holder, action: Action) -> bool {
    let update = holder.book.draft(holder.id(), action).unwrap();
    let is_permitted = holder.book.permits(&update);
    let counts =
        Ledger::clone(&holder.book).insert_all([&Signed::new(&holder.identity, update).into()]);
    assert_eq!(counts, is_permitted);
    counts
}

#[test]
fn only_admins_add_remove_and_choose_also_after_a_summary_and_anyone_may_leave() {
    let cast = Cast::new(4);
    let [mut senior, mut junior, mut member, _] = Holder::all(&cast, 3);
    assert!(!counts(&junior, choose(&cast, &[1])) && !counts(&junior, claim(&cast, 1)));
    senior.sign(choose(&cast, &[0, 1]));
    senior.summarise();
    senior.sign(Action::Merge);
    junior.hear(&senior);
    member.hear(&senior);

    let keep = Action::Set(Setting::Keep(Some(1)));
    for action in
        [cast.join(&[3]), cast.remove(0, 0), choose(&cast, &[]), choose(&cast, &[0, 1, 2]), keep]
    {
        assert!(!counts(&member, action.clone()) && counts(&junior, action));
    }
    assert!(counts(&member, cast.remove(2, 0)));
    assert!(counts(&senior, choose(&cast, &[0])));
    assert!(!counts(&junior, choose(&cast, &[1])) && !counts(&junior, choose(&cast, &[0])));
}

#[test]
fn a_member_cannot_use_a_right_that_it_has_lost_by_naming_an_old_past() {
    let cast = Cast::new(4);
    for action in [cast.remove(0, 0), cast.join(&[3]), Action::Rename("Ops".into())] {
        let [mut admin, mut culprit, mut witness, _] = Holder::all(&cast, 3);
        let choice = admin.sign(choose(&cast, &[0]));
        let backdated = culprit.sign(action);
        culprit.be_told(&[choice]);
        culprit.sign(Action::Merge);
        admin.hear(&culprit);
        admin.be_told(std::slice::from_ref(&backdated));
        assert!(!admin.book.holds(backdated.id()));

        // Had another member taken it first, as in a split, it would have counted.
        witness.be_told(std::slice::from_ref(&backdated));
        admin.hear(&witness);
        assert!(admin.book.holds(backdated.id()));
    }
}

#[test]
fn a_members_own_word_renames_nothing_but_a_rename_that_another_has_taken_stands() {
    let cast = Cast::new(3);
    let [mut admin, mut member, _] = Holder::all(&cast, 3);
    admin.sign(choose(&cast, &[0]));
    member.hear(&admin);
    let rename = member.book.draft(member.id(), Action::Rename("Ops".into())).unwrap();
    assert!(!member.book.permits(&rename));
    let rename: SignedUpdate = Signed::new(&member.identity, rename).into();
    assert!(Ledger::clone(&admin.book).insert_all([&rename]), "a stored ledger must still load");
    member.sign(rename.action.clone());
    admin.hear(&member);
    assert!(!admin.book.holds(rename.id()));
}

#[test]
fn an_honest_member_whose_update_came_too_late_gives_it_up() {
    let cast = Cast::new(3);
    let [mut admin, mut late, _] = Holder::all(&cast, 3);
    admin.sign(choose(&cast, &[0]));
    late.sign(cast.remove(2, 0));
    late.hear(&admin);
    assert!(late.book.doubts_own_word());
    late.hear_in_pages(&admin, usize::MAX, true);
    assert_eq!(late.book.digest(), admin.book.digest());
    assert_eq!(Vec::from_iter(late.book.questions()), [cast.id(2)]);
}

#[test]
fn a_group_whose_admins_have_all_left_is_open_and_coming_back_makes_nobody_an_admin() {
    let cast = Cast::new(3);
    let [mut admin, mut member, _] = Holder::all(&cast, 3);
    admin.sign(choose(&cast, &[0]));
    admin.sign(cast.remove(0, 0));
    member.hear(&admin);
    member.sign(Action::Join(vec![invite(&cast.people[0], 1)]));
    assert!(member.book.seats().stands(cast.id(0)) && counts(&member, cast.remove(2, 0)));
    assert_eq!(member.book.authority().chooser, Some(cast.id(1)));
}

#[test]
fn a_claim_is_not_made_good_early_nor_once_an_admin_has_answered() {
    let cast = Cast::new(3);
    for (wait, is_answered) in [(1, false), (2, false), (2, true)] {
        let [mut admin, mut claimant, mut member] = Holder::all(&cast, 3);
        admin.sign(choose(&cast, &[0]));
        claimant.hear(&admin);
        claimant.sign(claim(&cast, 1));
        member.hear(&claimant);
        if is_answered {
            admin.hear(&claimant);
            let answer = admin.rest().unwrap();
            admin.sign(answer);
            member.hear(&admin);
        }
        claimant.sign(choose(&cast, &[0, 1]));
        member.now = member.now + wait * (tuning::CLAIM_WAITS.0 / 2 + Duration::from_secs(1));
        member.hear(&claimant);
        let is_admin = member.book.authority().admins.contains(&cast.id(1));
        assert_eq!(is_admin, wait == 2 && !is_answered);
    }
}

#[test]
fn an_office_passes_only_by_a_succession_that_follows_its_authors_join() {
    let cast = Cast::new(3);
    let [mut admin, mut member, _] = Holder::all(&cast, 3);
    admin.sign(choose(&cast, &[0, 2]));
    admin.sign(cast.remove(2, 0));
    let join = admin.sign(Action::Join(vec![invite(&cast.people[2], 1)]));
    member.hear(&admin);
    assert_eq!(admin.book.authority().admins, [cast.id(0)], "an invitation gives no office");
    let (old, new) = ((cast.id(2), 0), (cast.id(2), 1));
    let admins_after = |by: &Holder, link| {
        let update = by.book.draft(by.id(), Action::Set(Setting::Succession(vec![link]))).unwrap();
        assert_eq!(update.after, [join.id()]);
        let mut ledger = Ledger::clone(&by.book);
        let counts = ledger.insert_all([&Signed::new(&by.identity, update).into()]);
        assert_eq!(ledger.summary().settings.offices(), ledger.settings().offices());
        counts.then(|| ledger.authority().admins)
    };
    assert_eq!(admins_after(&admin, (old, new)), Some(vec![cast.id(0), cast.id(2)]));
    let own = (cast.id(1), 0);
    for link in [(old, new), (old, own), ((cast.id(0), 0), own)] {
        assert_eq!(admins_after(&member, link), None);
    }
    assert_eq!(admins_after(&admin, (old, own)), None);
}

#[test]
fn a_time_that_a_fallen_guest_has_chosen_is_overruled_in_any_order() {
    let cast = Cast::new(3);
    let join = cast.sign(0, &cast.founding, &[&cast.founding], cast.join(&[1]));
    let removal = cast.sign(0, &cast.founding, &[&join], cast.remove_for(1, 0, Cause::Distrust));
    let guest = cast.sign(1, &join, &[&join], cast.join(&[2]));
    let keep = cast.sign(2, &guest, &[&guest], Action::Set(Setting::Keep(Some(60))));
    assert_eq!(cast.ledger([&join, &guest, &keep]).keep_s(), Some(60));
    for order in [[&join, &removal, &guest, &keep], [&join, &guest, &keep, &removal]] {
        let ledger = cast.ledger(order);
        assert!(ledger.holds(keep.id()));
        assert_eq!(ledger.keep_s(), None);
    }
}

#[test]
fn a_time_that_an_ousted_admins_deputy_has_chosen_is_overruled_in_any_order() {
    let cast = Cast::new(3);
    let joins = cast.chain(0, &cast.founding, (1..3).map(|it| cast.join(&[it])));
    let first = cast.sign(0, &cast.founding, &[&joins[1]], choose(&cast, &[0, 1]));
    let keep_s = |rest: &[&SignedUpdate]| {
        let mut ledger = cast.ledger([&joins[0], &joins[1], &first]);
        rest.iter().for_each(|&it| assert!(ledger.insert_all([it])));
        ledger.keep_s()
    };
    let shorten = |after: &[&SignedUpdate]| {
        cast.sign(2, &joins[1], after, Action::Set(Setting::Keep(Some(60))))
    };
    for list in [&[0, 1, 2][..], &[]] {
        let gift = cast.sign(1, &joins[0], &[&first], choose(&cast, list));
        let keep = shorten(&[&gift]);
        let remove = |after| cast.sign(0, &cast.founding, &[after], cast.remove(1, 0));
        let (beside, later) = (remove(&first), remove(&gift));
        for order in [[&beside, &gift, &keep], [&gift, &beside, &keep], [&gift, &keep, &beside]] {
            assert_eq!(keep_s(&order), None);
        }
        assert_eq!(keep_s(&[&gift, &keep, &later]), Some(60), "the remover had seen the list");
        let again = shorten(&[&keep, &beside]);
        assert_eq!(keep_s(&[&gift, &keep, &beside, &again]), Some(60), "chosen after the heal");
    }
}

/// Release 0.4.0 signed such summaries.
#[test]
fn a_summary_that_hides_an_unmaking_counts_and_means_the_same_folded_or_not() {
    let cast = Cast::new(3);
    let mut joins = cast.chain(0, &cast.founding, (1..3).map(|it| cast.join(&[it])));
    let by = |person: usize, after: &SignedUpdate, action| {
        let under = if person == 0 { &cast.founding } else { &joins[person - 1] };
        cast.sign(person, under, &[after], action)
    };
    let first = by(0, &joins[1], choose(&cast, &[0, 1]));
    let unmaking = by(0, &first, choose(&cast, &[0]));
    let leave = by(0, &unmaking, cast.remove(0, 0));
    let keep = by(1, &first, Action::Set(Setting::Keep(Some(60))));
    let making = by(1, &keep, choose(&cast, &[0, 1, 2]));
    joins.extend([first, unmaking, leave, keep, making]);
    let mut whole = cast.ledger(&joins);
    let signed = |ledger: &Ledger, action| -> SignedUpdate {
        Signed::new(&cast.people[2], ledger.draft(cast.id(2), action).unwrap()).into()
    };
    let verdict = |ledger: &Ledger| {
        (ledger.keep_s(), ledger.clone().insert_all([&signed(ledger, choose(&cast, &[2]))]))
    };
    assert!(whole.awaits_amendment() && !whole.is_summary_due(1));
    assert_eq!(verdict(&whole), (None, true));

    let summary = whole.summary();
    let checkpoint = signed(&whole, Action::Summary(summary.hash()));
    assert!(whole.insert_all([&checkpoint]));
    let folded = Ledger::resume(whole.group(), &checkpoint, summary).unwrap();
    assert_eq!([verdict(&whole), verdict(&folded)], [(Some(60), false); 2]);
    assert!(!whole.awaits_amendment());
}
