//! Certificates, and what comes of them.

use tidewater_core::{
    Identity,
    api::{Error, Verified},
    codec,
    identity::{Card, Profile, Signed},
    organisation::notice::{Enrolment, Order, Signatory},
};
use tidewater_drill::{scenario::NodeFault, sim::Script};

use crate::{member, organised, refusal, secs};

fn rivals() -> Signatory {
    Signatory::organisation(Identity::from_secret(&[0x0b; 32]), "Relief")
}

fn enrolment(by: &Signatory, mesh: &Script, node: u32, is_officer: bool) -> Enrolment {
    let certificate = by.certify(mesh.person(node), ("Base", "radio"), is_officer).unwrap();
    Enrolment { certificate, colleagues: Vec::new() }
}

#[test]
fn only_the_name_that_ones_own_organisation_signed_is_shown_as_verified() {
    let mut mesh = Script::start(4);
    mesh.enrol(0..2, [1]);
    let foreign = enrolment(&rivals(), &mesh, 2, true).to_text();
    mesh.enrol_with(2, &foreign);
    let group = mesh.create_group(0..4);
    for node in [1, 3] {
        mesh.command(node, |node, now| node.set_name(now, "Base"));
    }
    mesh.run_for(secs(5));

    let seen = |whom| member(&mesh, 0, group, whom);
    let officer = Some(Verified { role: "medic".into(), is_officer: true });
    assert_eq!((seen(1).name, seen(1).verified), ("Responder 1".into(), officer));
    for impostor in [2, 3] {
        assert_eq!((seen(impostor).name, seen(impostor).verified), ("Base".into(), None));
    }
}

#[test]
fn an_invitation_from_within_the_organisation_needs_no_accepting() {
    let mut mesh = Script::start(4);
    mesh.enrol(0..2, [1]);
    let foreign = enrolment(&rivals(), &mesh, 2, false).to_text();
    mesh.enrol_with(2, &foreign);
    for (inviter, is_request) in [(1, false), (2, true), (3, true)] {
        let group = mesh.command(inviter, |node, now| node.create_group(now, "Ops"));
        mesh.add(inviter, group, 0);
        mesh.run_for(secs(5));
        assert_eq!(mesh.group(0, group).unwrap().is_request, is_request, "from {inviter}");
    }
}

#[test]
fn an_officer_enrols_a_newcomer_in_the_field_who_is_verified_until_that_officer_is_lost() {
    let mut mesh = Script::start(5);
    mesh.enrol(0..4, [2, 3]);
    let group = mesh.create_group([0, 1, 4]);
    let enrol = |mesh: &mut Script, officer| {
        let card = mesh.card(4);
        let text =
            mesh.command(officer, |node, now| node.certify(now, &card, ("Ana", "boats"), None));
        mesh.enrol_with(4, &text);
        mesh.run_for(secs(5));
        member(mesh, 0, group, 4)
    };
    let ana = enrol(&mut mesh, 2);
    assert_eq!((ana.name, ana.verified.unwrap().role), ("Ana".into(), "boats".into()));

    mesh.revoke(3, 2, 0);
    mesh.converge(group, [0, 1, 4]);
    assert_eq!(member(&mesh, 0, group, 4).verified, None);
    assert!(enrol(&mut mesh, 3).verified.is_some());
}

#[test]
fn a_bad_certificate_or_another_organisations_kit_is_refused_and_changes_nothing() {
    let (mut mesh, group) = organised(4, 2);
    let (ours, before) = (Script::organisation(), mesh.node(0).unwrap().0.organisation());
    let mut forged = enrolment(&rivals(), &mesh, 0, true);
    forged.certificate.statement = {
        let title = enrolment(&ours, &mesh, 0, true).certificate.statement;
        Signed::new(mesh.identity(0), (*title).clone())
    };
    let good = enrolment(&ours, &mesh, 0, false).to_text();
    for (text, error) in [
        (forged.to_text(), Error::BadCertificate),
        (good[..good.len() - 9].to_owned(), Error::BadCertificate),
        (enrolment(&ours, &mesh, 1, true).to_text(), Error::NotYourCertificate),
        (enrolment(&rivals(), &mesh, 0, true).to_text(), Error::OtherOrganisation),
    ] {
        assert_eq!(refusal(&mut mesh, 0, |node, now| node.enrol(now, &text)), error);
    }
    let (node, _) = mesh.node(0).unwrap();
    assert_eq!((node.organisation(), node.card()), (before, mesh.card(0)));

    let own = Card::from_text(&mesh.card(0)).unwrap().profile;
    let profile = Profile { certificate: Some(forged.certificate.into()), ..(*own).clone() };
    let card = Card::of(Signed::new(mesh.identity(0), profile)).to_text();
    let error = refusal(&mut mesh, 1, |node, now| node.add(now, group, &[card]));
    assert_eq!(error, Error::BadCertificate);
}

#[test]
fn a_revocation_by_someone_without_the_right_is_refused_and_changes_nothing() {
    let (mut mesh, group) = organised(4, 3);
    let victim = mesh.person(2);
    assert_eq!(refusal(&mut mesh, 0, |node, now| node.revoke(now, victim, 0)), Error::NotAnOfficer);

    let order = Order::Revoke { at_unix_s: 0, age_s: 0, upheld: None };
    let foreign = rivals().announce(victim, order.clone()).unwrap();
    // Node 0 signs in the organisation's name: with nothing to show, and with its own certificate.
    let mut bare = Script::organisation().announce(victim, order).unwrap();
    let mut said = (*bare.statement).clone();
    said.signer = mesh.person(0);
    bare.statement = Signed::new(mesh.identity(0), said);
    let mut titled = bare.clone();
    let own = Card::from_text(&mesh.card(0)).unwrap().profile;
    titled.office = Some(own.certificate.clone().unwrap().statement);
    for (notice, error) in
        [(foreign, Error::OtherOrganisation), (bare, Error::BadNotice), (titled, Error::BadNotice)]
    {
        let text = codec::to_text("tidewater-notice:", &notice);
        assert_eq!(refusal(&mut mesh, 1, |node, now| node.take_notice(now, &text)), error);
    }
    mesh.converge(group, 0..3);
}

#[test]
fn a_wiped_node_gets_its_certificate_and_the_revocations_back_from_its_group() {
    let (mut mesh, group) = organised(5, 3);
    mesh.revoke(4, 3, 0);
    mesh.run_for(secs(5));
    let before = mesh.node(1).unwrap().0.organisation().unwrap();
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(30));
    mesh.converge(group, 0..3);

    let after = mesh.node(1).unwrap().0.organisation().unwrap();
    assert_eq!((after.verified, after.lost.len()), (before.verified, 1));
}

/// The members offer them before it knows its organisation, and so in vain.
#[test]
fn a_wiped_node_asks_for_the_revocations_as_soon_as_it_has_its_certificate() {
    for wait_s in 5..25 {
        let (mut mesh, _) = organised(5, 3);
        mesh.revoke(4, 3, 0);
        mesh.run_for(secs(wait_s));
        mesh.restart(1, NodeFault::Wipe);
        mesh.wait_for(secs(30), |mesh| mesh.node(1).unwrap().0.organisation().is_some());
        mesh.run_for(secs(2));
        assert_eq!(mesh.node(1).unwrap().0.organisation().unwrap().lost.len(), 1, "{wait_s} s");
    }
}
