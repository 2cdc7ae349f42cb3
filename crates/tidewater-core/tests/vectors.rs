//! The test vectors of `docs/spec/vectors.txt`, which are read from that file.

use std::{collections::BTreeMap, convert::Infallible};

use data_encoding::HEXLOWER;
use rand::{TryCryptoRng, TryRng};
use tidewater_core::{
    EpochHash, GroupId, Identity, Number, PersonId, UpdateId,
    api::{Addressees, Content, EpochId, Part, Position},
    codec,
    epochs::{
        door::SealedKey,
        header::{self, Draft, Epoch},
        key::ReadKey,
        leaf::{Leaf, LeafSecret},
        roster::Roster,
    },
    identity::{Profile, Signed, Whereabouts},
    ledger::{
        formers::{Former, Formers},
        settings::Setting,
        summary::Summary,
        update::{Action, Cause, Invite, Terms, Update},
    },
    mail::{
        bundle::{Addressee, Bundle},
        letter::{Enclosure, Letter, Letterhead},
        stick,
    },
    messages::sealed::{After, Body, Envelope, Sealed},
};

const GROUP: GroupId = GroupId([0x47; _]);

/// Gives HPKE the input of its ephemeral key.
struct Repeat(u8);

impl TryRng for Repeat {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(u32::from_ne_bytes([self.0; _]))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(u64::from_ne_bytes([self.0; _]))
    }

    fn try_fill_bytes(&mut self, out: &mut [u8]) -> Result<(), Infallible> {
        out.fill(self.0);
        Ok(())
    }
}

impl TryCryptoRng for Repeat {}

/// Each is a name and its hex, which goes on in indented lines.
fn documented() -> BTreeMap<&'static str, String> {
    let (_, block) = include_str!("../../../docs/spec/vectors.txt").split_once("\n\n").unwrap();
    let (mut vectors, mut name) = (BTreeMap::<_, String>::new(), "");
    for line in block.lines() {
        let (start, hex) = line.split_once(' ').unwrap();
        name = if start.is_empty() { name } else { start };
        vectors.entry(name).or_default().push_str(hex.trim());
    }
    vectors
}

fn people() -> [Identity; 3] {
    [1, 2, 3].map(|seed| Identity::from_secret(&[seed; 32]))
}

fn key() -> ReadKey {
    ReadKey::from([0x0c; 32])
}

fn leaf() -> (Signed<Leaf>, LeafSecret) {
    let ([_, bob, _], secret) = (people(), LeafSecret::from([0x0b; 32]));
    let (person, key, answers) = (bob.id(), secret.public(), Some(70_000));
    let leaf = Leaf {
        group: GROUP,
        person,
        serial: 300,
        revision: 2,
        answers,
        key,
        mail_key: None,
        short_keys: None,
    };
    (Signed::new(&bob, leaf), secret)
}

fn mail_secret() -> LeafSecret {
    LeafSecret::from([0x0f; 32])
}

fn mail_leaf() -> Signed<Leaf> {
    let (answers, mail_key) = (None, Some(mail_secret().public()));
    Signed::new(&people()[1], Leaf { answers, mail_key, ..Leaf::clone(&leaf().0) })
}

fn epoch(parent: Option<EpochId>, listed: BTreeMap<PersonId, u64>) -> Epoch {
    let draft = Draft {
        group: GROUP,
        parent,
        ledger: vec![UpdateId([0x11; _]), UpdateId([0x22; _])],
        roster: Roster::new(listed.keys().copied().collect()),
        serials: listed.into_values().collect(),
        keep_s: parent.map(|_| 86_400),
    };
    Epoch::new(&people()[0], draft, &key())
}

fn messages(epoch: &Epoch) -> [(Envelope, Body); 3] {
    let [alice, bob, carol] = people().map(|person| person.id());
    let (number, earlier) = (Number { run: [5; _], count: 2 }, Number { run: [6; _], count: 9 });
    let envelope = Envelope {
        epoch: epoch.tag(),
        sender: epoch.roster.position(bob).unwrap(),
        number,
        after: After::Previous,
        except: Vec::new(),
        run_ends: Vec::new(),
        urgent: false,
        is_leftover: false,
        generation: 0,
    };
    let content = Content { text: "Bridge is out".into(), ..Content::default() };
    let body = Body {
        content,
        clock: 7,
        sent_at_unix_s: 1_800_000_000,
        set_back_s: 0,
        retry_tag: None,
        extensions: Vec::new(),
        is_in_shorthand: false,
    };
    let full_envelope = Envelope {
        number: Number { count: 1000, ..number },
        after: After::Messages(vec![earlier]),
        except: vec![(epoch.roster.position(carol).unwrap(), After::Nothing)],
        run_ends: vec![earlier],
        urgent: true,
        is_leftover: true,
        generation: 3,
        ..envelope
    };
    let content = Content {
        text: "¿Dónde estás?".into(),
        reply_to: Some(body.id(GROUP, bob, number)),
        position: Some(Position { lat_e7: -334_489_000, lon_e7: 1_512_093_000 }),
        urgent: true,
        mentions: vec![alice],
        acknowledge: Some(Addressees::Mentioned),
    };
    let full_body = Body { content, set_back_s: 60, retry_tag: Some([7; _]), ..body.clone() };
    let parts = [(40_000, &b"depth 2 m"[..]), (900, &[])];
    let extensions = parts.map(|(kind, bytes)| Part { kind, bytes: bytes.into() }).into();
    let extended_envelope = Envelope { number: Number { count: 3, ..number }, ..envelope.clone() };
    let extended = (extended_envelope, Body { extensions, ..body.clone() });
    [(envelope, body), (full_envelope, full_body), extended]
}

fn handover_id(keys: u8, retry_tag: Option<[u8; 12]>) -> [u8; 16] {
    let ([_, bob, carol], [(envelope, body), ..]) = (people(), messages(&child()));
    let keys = Vec::from_iter((0..keys).map(|it| ([it; 32], vec![it; 48])));
    let bytes = codec::encode(&(vec![carol.id()], 1_800_000_000_u64, 5_u32, None::<u32>, keys));
    let body = Body { retry_tag, extensions: vec![Part { kind: 6, bytes }], ..body };
    body.id(GROUP, bob.id(), envelope.number).0
}

fn in_shorthand() -> Body {
    let [(_, body), ..] = messages(&child());
    let text = (' '..='~').chain(['\n', 'é']).collect();
    Body { content: Content { text, ..Content::default() }, is_in_shorthand: true, ..body }
}

#[test]
fn the_node_reads_the_documents_shorthand() {
    let plaintext = HEXLOWER.decode(documented()["shorthand"].as_bytes()).unwrap();
    assert_eq!(Body::from_plaintext(&plaintext), Some(in_shorthand()));
}

fn child() -> Epoch {
    let listed = people().iter().map(Identity::id).zip([0, 300, 1 << 40]).collect();
    epoch(Some(EpochId { height: 199, hash: EpochHash([0x33; _]) }), listed)
}

fn root() -> Epoch {
    let other = |n: u16| (PersonId(std::array::from_fn(|at| n.to_be_bytes()[at % 2])), n.into());
    epoch(None, (0..499).map(other).chain([(people()[0].id(), 0)]).collect())
}

fn update(action: Action) -> Signed<Update> {
    let (alice, under) = (&people()[0], Some(UpdateId([0x11; _])));
    let after = vec![UpdateId([0x22; _])];
    Signed::new(alice, Update { author: alice.id(), under, after, action, is_in_doubt: false })
}

fn removal(terms: Terms) -> Signed<Update> {
    let (person, seen) = (people()[1].id(), vec![Number { run: [5; _], count: 2 }]);
    update(Action::Remove { person, generation: 1, seen, requests: Vec::new(), loss: None, terms })
}

fn later_terms() -> [Terms; 3] {
    let (distrust, until_unix_s) = (Terms::from(Cause::Distrust), Some(1_800_000_000));
    [
        Terms { until_unix_s, ..distrust.clone() },
        Terms { is_for_loss: true, ..distrust },
        Terms { is_repeat: true, until_unix_s, is_for_loss: true, ..Cause::Ordinary.into() },
    ]
}

fn tap() -> Signed<Update> {
    let [_, bob, _] = people();
    let whereabouts = Whereabouts::from(std::net::SocketAddr::from(([192, 0, 2, 1], 7400)));
    let (person, name, card) = (bob.id(), "Bob".to_owned(), [0x0d; _]);
    let profile = Profile { person, name, whereabouts, version: 1, card, certificate: None };
    update(Action::Tap(vec![Invite { profile: Signed::new(&bob, profile), generation: 2 }]))
}

fn stick() -> Vec<u8> {
    let ([alice, _, carol], seat) = (people(), Some(UpdateId([0x11; _])));
    let (writer, card, mark, serial) = (alice.id(), [0x0d; _], Default::default(), 1_800_000_000);
    let mut letter = Letter::new(Letterhead { group: GROUP, writer, seat, card, mark, serial });
    letter.enclose(&Enclosure::Head(child().tag()));
    let identity = ed25519_dalek::VerifyingKey::from_bytes(&carol.id().0).unwrap();
    let keys = [mail_secret().public(), identity.to_montgomery().to_bytes()];
    let bundle = Bundle::seal(&alice, &letter, (Addressee::Group(GROUP), &keys), Repeat(0x0e));
    [stick::HEADER, &stick::record(&codec::encode(&bundle), 300), stick::END].concat()
}

/// The last bytes of a summary that has these three.
fn formers() -> Vec<u8> {
    let causes = [None, Some(Cause::Ordinary), Some(Cause::Distrust)];
    let former = |(it, unanswered): (Identity, _)| Former {
        person: it.id(),
        ended: 2,
        named: 3,
        unanswered,
    };
    let formers: Formers = people().into_iter().zip(causes).map(former).collect();
    let empty = tidewater_core::ledger::Ledger::of(GROUP, []).summary();
    let rest = empty.encode().len();
    Summary { formers, ..empty }.encode().split_off(rest)
}

#[test]
fn the_node_makes_the_documents_vectors() {
    let ([_, bob, _], (leaf, _), child) = (people(), leaf(), child());
    let [(message, id), (mut full, full_id), (extended, extended_id)] =
        messages(&child).map(|(envelope, body)| {
            let id = body.id(GROUP, bob.id(), envelope.number);
            (Sealed::new(&bob, &child, &key(), envelope, &body), id)
        });
    full.is_in_time = true;
    let mut counts = tidewater_core::ranges::Ranges::up_to(300);
    counts.remove(2);
    let (seat, by_unix_s) = ((bob.id(), 1), 1_800_000_000);
    let extent = tidewater_core::ledger::cuts::Extent { seat, run: [5; 5], counts, by_unix_s };
    let sealed_key = SealedKey::new(&child, &key(), &leaf, &[], Repeat(0x0e)).unwrap();
    let made = [
        ("leaf", codec::encode(&leaf)),
        ("leaf_hash", leaf.hash().into()),
        ("mail_leaf", codec::encode(&mail_leaf())),
        ("stick", stick()),
        ("header", codec::encode(&child.header)),
        ("epoch_hash", child.id.hash.0.into()),
        ("root_hash", root().id.hash.0.into()),
        ("fingerprint", key().fingerprint().0.into()),
        ("sealed_key", codec::encode(&sealed_key)),
        ("message", codec::encode(&message)),
        ("message_id", id.0.into()),
        ("shorthand", in_shorthand().to_plaintext()),
        ("full_message", codec::encode(&full)),
        ("full_message_id", full_id.0.into()),
        ("removal", codec::encode(&removal(Cause::Distrust.into()))),
        (
            "removal_ids",
            (0..8)
                .flat_map(|it| removal(tidewater_core::codec::decode(&[it]).unwrap()).id().0)
                .collect(),
        ),
        ("later_terms_ids", later_terms().map(|it| removal(it).id().0).concat()),
        ("tap", codec::encode(&tap())),
        ("hold_id", update(Action::Hold(vec![(bob.id(), 2)])).id().0.into()),
        (
            "setting_ids",
            [
                Setting::Brief(vec![[0x44; _]]),
                Setting::Succession(vec![((bob.id(), 1), (bob.id(), 2))]),
            ]
            .map(|it| update(Action::Set(it)).id().0)
            .concat(),
        ),
        ("cut_id", update(Action::Cut(vec![extent])).id().0.into()),
        ("formers", formers()),
        ("extended_message", codec::encode(&extended)),
        ("extended_message_id", extended_id.0.into()),
        (
            "handover_ids",
            [Some([7; _]), None]
                .map(|tag| [2, 14, 15].map(|it| handover_id(it, tag)).concat())
                .concat(),
        ),
    ];
    let made = made.map(|(name, bytes)| (name, HEXLOWER.encode(&bytes)));
    made.iter().for_each(|(name, hex)| println!("{name} {hex}"));
    assert_eq!(BTreeMap::from(made), documented());
}

#[test]
fn the_node_opens_the_documents_vectors() {
    fn read<T: serde::de::DeserializeOwned>(name: &str) -> T {
        codec::decode(&HEXLOWER.decode(documented()[name].as_bytes()).unwrap()).unwrap()
    }
    let (header, leaf): (Signed<header::Header>, Signed<Leaf>) = (read("header"), read("leaf"));
    assert!(header::is_well_formed(&header, GROUP) && leaf.is_genuine());
    let key =
        read::<SealedKey>("sealed_key").open(header.id().hash, &leaf, &self::leaf().1).unwrap();
    assert_eq!(header.commitment_for(&key), header.commitment);
    for (name, (_, body)) in
        ["message", "full_message", "extended_message"].into_iter().zip(messages(&child()))
    {
        let sealed: Sealed = read(name);
        assert_eq!((sealed.verify(&child()), sealed.open(&key)), (Some(leaf.person), Some(body)));
    }
}
