use std::sync::{Arc, Mutex};

use rusqlite::Connection;
use tidewater_core::{GroupId, MessageId, PersonId, UpdateId, api::*};

use super::{Sieve, search::Only, *};

pub const GROUP: GroupId = GroupId([1; _]);
pub const ME: PersonId = PersonId([0xee; 32]);

pub fn message(sender: u8, clock: u64, text: &str) -> Message {
    Message {
        id: MessageId((u128::from(clock) << 8 | u128::from(sender)).to_be_bytes()),
        sender: PersonId([sender; 32]),
        epoch: None,
        content: Content { text: text.to_owned(), ..Content::default() },
        clock,
        // Wall clocks that run backwards, which must change nothing.
        sent_at_unix_s: u64::MAX - clock,
        steady_unix_s: u64::MAX,
        after_removal: false,
        left_out: 0,
        extensions: Vec::new(),
    }
}

pub fn shown(sender: u8, clock: u64, text: &str) -> Happening {
    Happening::Shown(message(sender, clock, text))
}

pub fn lookup_in(log: Arc<Mutex<Vec<Event>>>) -> Lookup {
    Box::new(move |cursors| {
        let log = log.lock().unwrap();
        let at = |cursor| log.binary_search_by_key(cursor, |event| event.cursor).ok();
        Ok(cursors.iter().map(|cursor| Some(log[at(cursor)?].clone())).collect())
    })
}

/// Has each hundred events on a shelf, whose secret goes with the first of them.
struct Hundreds(Arc<Mutex<Vec<Event>>>);

impl Shelves for Hundreds {
    fn at(&self, cursors: Vec<u64>) -> Result<Vec<Option<u32>>, CallError> {
        Ok(cursors.into_iter().map(|it| Some((it - 1) as u32 / 100)).collect())
    }

    fn secrets(&self, shelves: Vec<u32>) -> Result<Vec<Option<Secret>>, CallError> {
        let log = self.0.lock().unwrap();
        let secret = |shelf: u32| {
            log.binary_search_by_key(&(u64::from(shelf) * 100 + 1), |it| it.cursor).ok()?;
            Some(Secret::new(blake3::hash(&shelf.to_le_bytes()).into()))
        };
        Ok(shelves.into_iter().map(secret).collect())
    }
}

pub struct Fixture {
    pub index: Index,
    log: Arc<Mutex<Vec<Event>>>,
}

impl Fixture {
    pub fn with(happenings: impl IntoIterator<Item = Happening>) -> Fixture {
        let (db, log) = (Connection::open_in_memory().unwrap(), Arc::<Mutex<_>>::default());
        let index = Index::open(db, ME, lookup_in(log.clone())).unwrap().unwrap();
        let mut fixture = Fixture { index, log };
        fixture.restart_sieve();
        fixture.add(happenings);
        fixture
    }

    fn restart_sieve(&mut self) {
        self.index.sieve = Sieve::new(Some(Arc::new(Hundreds(self.log.clone()))));
    }

    /// From now on. It gives the calls to the node and the events read since it was last asked.
    fn count_reads(&mut self) -> impl Fn() -> (usize, usize) + use<> {
        let (lookup, reads) = (lookup_in(self.log.clone()), Arc::new(Mutex::new((0, 0))));
        let counter = reads.clone();
        self.index.lookup = Box::new(move |cursors| {
            let (calls, events) = &mut *counter.lock().unwrap();
            (*calls, *events) = (*calls + 1, *events + cursors.len());
            lookup(cursors)
        });
        move || std::mem::take(&mut *reads.lock().unwrap())
    }

    pub fn add(&mut self, happenings: impl IntoIterator<Item = Happening>) {
        self.add_in(GROUP, happenings);
    }

    fn add_in(&mut self, group: GroupId, happenings: impl IntoIterator<Item = Happening>) {
        let cursors = self.index.cursor().unwrap() + 1..;
        let events = cursors.zip(happenings).map(|(cursor, what)| Event {
            cursor,
            group,
            what,
            at_unix_s: None,
        });
        let events: Vec<_> = events.collect();
        self.log.lock().unwrap().extend(events.clone());
        self.index.record(&events).unwrap();
    }

    pub fn end(&self) -> Page {
        self.index.page(GROUP, Place::END).unwrap()
    }

    fn see(&mut self, page: &Page, entry: usize) {
        self.index.mark_read(GROUP, &[page.entries[entry].place], page.as_of).unwrap();
    }

    fn unread_and_late(&self) -> (u64, u64) {
        let conversation = self.index.conversation(GROUP).unwrap();
        (conversation.unread, conversation.late)
    }

    fn pinned(&self) -> Vec<String> {
        texts(&self.index.conversation(GROUP).unwrap().pinned)
    }

    fn find(&self, text: &str) -> Vec<String> {
        let search = Search { text: text.to_owned(), ..Search::default() };
        texts(&self.index.search(&scope(), &search).unwrap().entries)
    }
}

/// The one group, in which sender 7 has a name.
fn scope() -> Scope {
    Scope { groups: vec![GROUP], people: vec![(PersonId([7; 32]), "José Núñez".into())] }
}

fn saying(clock: u64, text: &str, content: Content) -> Message {
    Message { content: Content { text: text.to_owned(), ..content }, ..message(1, clock, text) }
}

pub fn texts(entries: &[Entry]) -> Vec<String> {
    let text = |entry: &Entry| match &entry.what {
        Happening::Named(name) => name.clone(),
        other => other.message().expect("it has a text").content.text.clone(),
    };
    entries.iter().map(text).collect()
}

#[test]
fn the_order_follows_causes_whatever_the_order_of_arrival() {
    let all = [shown(2, 1, "a"), shown(1, 2, "b"), shown(3, 2, "c"), shown(1, u64::MAX, "d")];
    for order in [[0, 1, 2, 3], [3, 2, 1, 0], [2, 0, 3, 1]] {
        let fixture = Fixture::with(order.map(|n| all[n].clone()));
        assert_eq!(texts(&fixture.end().entries), ["a", "b", "c", "d"]);
    }
}

#[test]
fn a_notice_stays_after_what_was_there_when_it_happened() {
    let renamed = Happening::Named("renamed".into());
    let fixture = Fixture::with([shown(9, 5, "b"), renamed, shown(1, 6, "c"), shown(1, 2, "a")]);
    assert_eq!(texts(&fixture.end().entries), ["a", "b", "renamed", "c"]);
}

#[test]
fn the_notice_of_a_join_does_not_hide_the_first_message_from_the_list() {
    let last = |fixture: &Fixture| fixture.index.conversation(GROUP).unwrap().last.unwrap().what;
    let [member, out] = [Standing::Member, Standing::Out].map(Happening::Standing);
    assert_eq!(last(&Fixture::with([Happening::Named("new".into()), member.clone()])), member);
    let mut fixture = Fixture::with([shown(1, 1, "hello"), member]);
    assert_eq!(last(&fixture), shown(1, 1, "hello"));
    fixture.add([out.clone()]);
    assert_eq!(last(&fixture), out);
}

#[test]
fn joins_in_a_row_by_one_person_share_a_notice_and_removals_do_not() {
    let seat = |(by, state, person)| {
        let (by, person) = (PersonId([by; 32]), PersonId([person; 32]));
        Happening::Seat(SeatChange {
            person,
            generation: 0,
            state,
            by,
            is_undone: false,
            is_without_admin: false,
        })
    };
    let (added, removed) = (SeatState::Standing, SeatState::Removed);
    let changes = [(1, added, 2), (1, added, 3), (2, added, 4), (2, removed, 3), (2, removed, 4)];
    let entries = Fixture::with(changes.map(seat)).end().entries;
    let others: Vec<_> = entries.into_iter().map(|entry| entry.also).collect();
    assert_eq!(others, [vec![PersonId([3; 32])], vec![], vec![], vec![]]);
}

#[test]
fn paging_back_from_the_end_meets_every_entry_of_its_group_and_no_other() {
    let mut fixture = Fixture::with((1..=500).map(|n| shown(1, n, &n.to_string())));
    fixture.add_in(GroupId([2; _]), [shown(2, 250, "elsewhere")]);
    let mut page = fixture.end();
    assert!(!page.more_after);
    let mut met = std::collections::BTreeMap::new();
    loop {
        assert!(page.entries.len() <= 2 * window::HALF_PAGE);
        met.extend(page.entries.iter().map(|entry| entry.place).zip(texts(&page.entries)));
        if !page.more_before {
            break;
        }
        page = fixture.index.page(GROUP, page.entries[0].place).unwrap();
    }
    assert!(page.more_after);
    assert!(met.into_values().eq((1..=500).map(|n| n.to_string())));
}

#[test]
fn a_late_message_stays_unread_until_it_is_itself_seen() {
    let mut fixture = Fixture::with([shown(1, 1, "a"), shown(1, 9, "d")]);
    fixture.see(&fixture.end(), 1);
    assert_eq!(fixture.unread_and_late(), (0, 0));

    fixture.add([shown(2, 2, "late"), shown(2, 8, "crossed"), shown(2, 10, "new")]);
    assert_eq!(fixture.unread_and_late(), (3, 1));
    let page = fixture.end();
    fixture.see(&page, 4);
    assert_eq!(fixture.unread_and_late(), (1, 1));
    assert_eq!(fixture.index.conversation(GROUP).unwrap().first_late, Some(page.entries[1].place));
    fixture.see(&page, 1);
    assert_eq!(fixture.unread_and_late(), (0, 0));

    let late = Search { only: Some(Only::Late), ..Search::default() };
    assert_eq!(texts(&fixture.index.search(&scope(), &late).unwrap().entries), ["late"]);
}

#[test]
fn what_arrives_after_a_page_was_drawn_is_not_read_with_it() {
    let mut fixture = Fixture::with([shown(1, 9, "seen")]);
    let page = fixture.end();
    fixture.add([shown(2, 3, "never on the screen")]);
    fixture.see(&page, 0);
    assert_eq!(fixture.unread_and_late().0, 1);
}

#[test]
fn my_message_carries_its_latest_delivery_and_is_never_unread() {
    let mine = message(1, 1, "mine");
    let report = |state| Delivery { id: mine.id, state, epoch: None, holders: vec![] };
    let states = [DeliveryState::Sent, DeliveryState::Saved];
    let mut fixture = Fixture::with([Happening::Accepted(mine.clone())]);
    fixture.add(states.map(report).map(Happening::Delivery));
    assert_eq!(fixture.end().entries[0].delivery, Some(report(DeliveryState::Saved)));
    assert_eq!(fixture.unread_and_late(), (0, 0));
}

#[test]
fn a_reply_finds_what_it_answers_even_if_that_comes_later() {
    let (question, mut answer) = (message(1, 1, "question"), message(2, 2, "answer"));
    answer.content.reply_to = Some(question.id);
    let mut fixture = Fixture::with([Happening::Shown(answer)]);
    assert_eq!(fixture.end().entries[0].quoted, None);
    fixture.add([Happening::Shown(question.clone())]);
    assert_eq!(fixture.end().entries[1].quoted, Some(question));
}

#[test]
fn a_removed_member_cannot_raise_the_alarm() {
    let urgent = |clock, after_removal| {
        let mut message = Message { after_removal, ..message(1, clock, "help") };
        message.content.urgent = true;
        Happening::Shown(message)
    };
    let fixture = Fixture::with([urgent(1, false), urgent(2, true)]);
    assert_eq!(fixture.index.conversation(GROUP).unwrap().urgent, 1);
}

#[test]
fn an_update_gets_one_notice_once_it_is_undone_and_none_before() {
    let id = UpdateId([5; _]);
    let report = |state| {
        let kind = UpdateKind::Refresh;
        Happening::Update(UpdateReport { id, kind, state, epoch: None, settled: true })
    };
    let mut fixture = Fixture::with([UpdateState::Pending, UpdateState::Applied].map(report));
    assert!(fixture.end().entries.is_empty());
    for (state, again) in [(UpdateState::Pending, vec![id]), (UpdateState::Applied, vec![])] {
        fixture.add([report(state)]);
        let notices: Vec<_> = fixture.end().entries.into_iter().map(|entry| entry.what).collect();
        assert_eq!(notices, [report(state)]);
        assert_eq!(fixture.index.conversation(GROUP).unwrap().applied_again, again);
    }
}

#[test]
fn a_jump_to_the_end_reads_the_chatter_but_nothing_that_is_urgent_or_for_me() {
    let urgent = saying(2, "urgent", Content { urgent: true, ..Content::default() });
    let mention = saying(3, "mention", Content { mentions: vec![ME], ..Content::default() });
    let all = [message(1, 1, "a"), urgent, mention, message(1, 4, "b"), message(1, 5, "c")];
    let mut fixture = Fixture::with(all.map(Happening::Shown));
    fixture.see(&fixture.end(), 4);
    let Conversation { unread, urgent, for_me, .. } = fixture.index.conversation(GROUP).unwrap();
    assert_eq!((unread, urgent, for_me), (2, 1, 1));
}

#[test]
fn an_urgent_message_is_pinned_until_dismissed_and_an_order_until_i_acknowledge_it() {
    let asking = |who, mentions| Content { acknowledge: Some(who), mentions, ..Content::default() };
    let order = saying(1, "order", asking(Addressees::Mentioned, vec![ME]));
    let urgent = saying(2, "urgent", Content { urgent: true, ..Content::default() });
    let for_another = saying(3, "not me", asking(Addressees::Mentioned, vec![PersonId([2; 32])]));
    let by_a_thief = saying(4, "thief", asking(Addressees::Everyone, vec![]));
    let by_a_thief = Message { after_removal: true, ..by_a_thief };
    let ids = [order.id, urgent.id];
    let mut fixture = Fixture::with([order, urgent, for_another, by_a_thief].map(Happening::Shown));
    (0..4).for_each(|entry| fixture.see(&fixture.end(), entry));
    assert_eq!(fixture.pinned(), ["urgent", "order"]);

    ids.into_iter().for_each(|id| fixture.index.dismiss(GROUP, id).unwrap());
    assert_eq!(fixture.pinned(), ["order"]);
    fixture.add([Happening::Acknowledged(Acknowledgement { id: ids[0], by: ME })]);
    assert_eq!(fixture.pinned(), [""; 0]);
    assert_eq!(fixture.end().entries.len(), 4, "an acknowledgement is no entry");
}

#[test]
fn a_replacement_is_asked_what_the_lost_device_was_and_not_by_that_devices_own_orders() {
    let old = PersonId([2; 32]);
    let asking = |who, mentions| Content { acknowledge: Some(who), mentions, ..Content::default() };
    let order = saying(1, "order", asking(Addressees::Mentioned, vec![old]));
    let own = Message { sender: old, ..saying(2, "own", asking(Addressees::Everyone, vec![])) };
    let replaced = Succession { old, new: ME, officer: String::new(), by: PersonId([1; 32]) };
    let mut events =
        [Happening::Replaced(replaced), Happening::Shown(order), Happening::Shown(own)];
    assert_eq!(Fixture::with(events.clone()).pinned(), ["order"]);
    events.rotate_left(1);
    assert_eq!(Fixture::with(events).pinned(), ["order"], "it was confirmed after they came");
}

#[test]
fn a_replacement_in_one_group_silences_nobody_in_another() {
    let old = PersonId([2; 32]);
    let replaced = Succession { old, new: ME, officer: String::new(), by: PersonId([1; 32]) };
    let urgent = saying(2, "flood", Content { urgent: true, ..Content::default() });
    let mut fixture = Fixture::with([]);
    fixture.add_in(GroupId([2; _]), [Happening::Replaced(replaced)]);
    fixture.add([Happening::Shown(Message { sender: old, ..urgent })]);
    assert_eq!(fixture.pinned(), ["flood"]);
}

#[test]
fn a_deleted_group_leaves_no_entry_word_or_draft() {
    let mut fixture = Fixture::with([shown(1, 1, "sandbags")]);
    fixture.index.keep_draft(GROUP, &message(1, 1, "half a").content).unwrap();
    assert!(fixture.index.conversation(GROUP).unwrap().draft.is_some());
    fixture.add([Happening::Deleted]);
    let Conversation { unread, last, draft, .. } = fixture.index.conversation(GROUP).unwrap();
    assert!(unread == 0 && last.is_none() && draft.is_none() && fixture.find("sand").is_empty());
}

#[test]
fn search_ignores_accents_and_finds_senders() {
    let all = [(7, "Camión en la estación"), (1, "camion vacio"), (1, "Łódź, José"), (1, "がか")];
    let fixture = Fixture::with((1..).zip(all).map(|(clock, (by, text))| shown(by, clock, text)));
    for (words, expected) in [
        ("CAMIÓN", &[1, 0][..]),
        ("estacion", &[0]),
        ("lodz", &[2]),
        ("jose", &[2, 0]),
        ("nunez camion", &[0]),
        ("かか", &[]),
    ] {
        let expected: Vec<_> = expected.iter().map(|&at| all[at].1).collect();
        assert_eq!(fixture.find(words), expected, "{words}");
    }
}

#[test]
fn search_finds_parts_of_words_in_any_script_and_case() {
    let all = ["Bridge 7 is DOWN", "Мост разрушен", "避難所に水がありません", "ΟΔΟΣ κλειστή"];
    let fixture = Fixture::with((1..).zip(all).map(|(clock, text)| shown(1, clock, text)));
    for (words, expected) in
        [("down 7 ridg", 0), ("МОСТ", 1), ("避難所", 2), ("水", 2), ("οδοσ", 3)]
    {
        assert_eq!(fixture.find(words), [all[expected]], "{words}");
    }
    assert!(fixture.find("bridge 8").is_empty());
}

#[test]
fn nothing_in_a_search_is_syntax() {
    let fixture = Fixture::with([shown(1, 1, "say \"NEAR(\" 100% text:*"), shown(1, 2, "other")]);
    for words in ["\"near(\"", "%", "text:*", "say\0"] {
        assert_eq!(fixture.find(words).len(), 1, "{words}");
    }
    assert!(fixture.find("say OR other").is_empty());
}

#[test]
fn search_goes_on_from_its_last_result_and_stays_in_its_group() {
    let mut fixture =
        Fixture::with((0..=search::RESULTS as u64).map(|n| shown(1, n, &format!("fuel {n}"))));
    fixture.add_in(GroupId([2; _]), [shown(2, 1, "fuel elsewhere")]);
    let mut search = Search { text: "fuel".into(), ..Search::default() };
    let first = fixture.index.search(&scope(), &search).unwrap();
    search.before = first.entries.last().map(|entry| entry.arrival);
    let second = fixture.index.search(&scope(), &search).unwrap();
    assert_eq!((first.more, second.more), (true, false));
    assert_eq!(texts(&second.entries), ["fuel 0"]);
}

#[test]
fn a_message_that_was_ahead_loses_its_mark_when_the_missing_one_takes_its_place_above_it() {
    let second = message(1, 7, "second");
    let mut fixture = Fixture::with([Happening::Ahead(second.clone())]);
    assert_eq!(fixture.end().entries[0].what, Happening::Ahead(second.clone()));
    fixture.see(&fixture.end(), 0);
    fixture.add([shown(1, 2, "first"), Happening::Shown(second.clone())]);

    let entries = fixture.end().entries;
    assert_eq!(texts(&entries), ["first", "second"]);
    assert_eq!(entries[1].what, Happening::Shown(second));
    assert_eq!((fixture.unread_and_late(), fixture.find("second").len()), ((1, 1), 1));
}

#[test]
fn a_sender_who_has_lost_its_disk_is_listed_in_send_order_whatever_the_order_of_arrival() {
    let written = |(steady_unix_s, clock, text)| {
        Happening::Shown(Message { steady_unix_s, ..message(1, clock, text) })
    };
    let mut all = [(100, 5, "a"), (100, 40, "c"), (200, 1, "d"), (200, 2, "e"), (300, 50, "g")]
        .map(written)
        .to_vec();
    all.extend([shown(2, 20, "b"), shown(2, 45, "f")]);
    for stride in 1..all.len() {
        for first in 0..all.len() {
            let arrivals = (0..all.len()).map(|n| all[(first + n * stride) % all.len()].clone());
            assert_eq!(texts(&Fixture::with(arrivals).end().entries).concat(), "abcdefg");
        }
    }
}

#[test]
fn one_notice_of_joins_names_no_more_people_than_a_group_can_hold() {
    use tidewater_core::api::{MAX_MEMBERS, SeatChange, SeatState};
    let join = SeatChange {
        person: ME,
        generation: 0,
        state: SeatState::Standing,
        by: ME,
        is_undone: false,
        is_without_admin: false,
    };
    let fixture = Fixture::with(vec![Happening::Seat(join); 2 * MAX_MEMBERS]);
    assert_eq!(fixture.end().entries.len(), 2);
}

#[test]
fn a_search_goes_on_through_a_history_too_long_for_one_call() {
    let chatter = (2..search::MOST_READ as u64 + 9).map(|clock| shown(1, clock, "chatter"));
    let mut fixture = Fixture::with([shown(1, 1, "needle")].into_iter().chain(chatter));
    fixture.index.sieve = Sieve::default();
    let mut search = Search { text: "needle".into(), ..Search::default() };
    let first = fixture.index.search(&scope(), &search).unwrap();
    assert!(first.entries.is_empty() && first.more);
    search.before = Some(first.before);
    let second = fixture.index.search(&scope(), &search).unwrap();
    assert_eq!((texts(&second.entries), second.more), (vec!["needle".to_owned()], false));
}

#[test]
fn a_message_cannot_take_the_place_of_another_whose_id_ends_alike() {
    let (first, mut second) = (message(1, 1, "go north"), message(1, 2, "go south"));
    second.id = first.id;
    second.id.0[0] ^= 1;
    let fixture = Fixture::with([first, second].map(Happening::Shown));
    assert_eq!(texts(&fixture.end().entries), ["go north", "go south"]);
}

#[test]
fn expired_messages_leave_the_count_the_pins_and_the_quotes() {
    let urgent = saying(1, "urgent", Content { urgent: true, ..Content::default() });
    let reply = saying(300, "reply", Content { reply_to: Some(urgent.id), ..Content::default() });
    let chatter = (2..300).map(|clock| message(1, clock, "chatter"));
    let mut fixture =
        Fixture::with([urgent].into_iter().chain(chatter).chain([reply]).map(Happening::Shown));
    fixture.log.lock().unwrap().drain(..299);
    let epoch = EpochId::default();
    let gone = Expired { epoch, messages: 299, unsaved: 0, first_clock: 1, last_clock: 299 };
    fixture.add([Happening::Expired(gone)]);
    let rows: i64 =
        fixture.index.db.query_one("SELECT count(*) FROM entry", [], |it| it.get(0)).unwrap();
    assert_eq!((rows, fixture.unread_and_late(), fixture.pinned().len()), (1, (1, 0), 0));
    assert_eq!(fixture.end().entries[0].quoted, None);
}

#[test]
fn an_order_that_came_ahead_as_a_thiefs_is_pinned_once_it_is_shown_as_a_members() {
    let asking = Content { acknowledge: Some(Addressees::Everyone), ..Content::default() };
    let order = saying(2, "order", asking);
    let suspect = Message { after_removal: true, ..order.clone() };
    let fixture =
        Fixture::with([Happening::Ahead(suspect.clone()), Happening::Shown(order.clone())]);
    assert_eq!(fixture.pinned(), ["order"]);
    // The page offers no way to acknowledge a thief's order, so its pin would stay for good.
    let fixture = Fixture::with([Happening::Ahead(order), Happening::Shown(suspect)]);
    assert_eq!(fixture.pinned(), [""; 0]);
}

#[test]
fn an_order_is_pinned_once_it_is_cleared_of_its_mark() {
    let asking = Content { acknowledge: Some(Addressees::Everyone), ..Content::default() };
    let order = saying(2, "order", asking);
    let suspect = Message { after_removal: true, ..order.clone() };
    let mut fixture = Fixture::with([Happening::Shown(suspect)]);
    fixture.add([Happening::Cleared(order)]);
    assert!(!fixture.end().entries[0].what.message().unwrap().after_removal);
    assert_eq!((fixture.pinned(), fixture.end().entries.len()), (vec!["order".to_owned()], 1));
}

#[test]
fn a_marked_message_rings_only_once_it_is_cleared_and_no_more_in_its_turn_once_it_is_silenced() {
    let urgent = saying(2, "dam", Content { urgent: true, ..Content::default() });
    let mention = saying(3, "you", Content { mentions: vec![ME], ..Content::default() });
    let suspect = |it: &Message| Happening::Ahead(Message { after_removal: true, ..it.clone() });
    let mut fixture = Fixture::with([suspect(&urgent), suspect(&mention)]);
    let ringing = |it: &Fixture| texts(&it.index.ringing(GROUP, false).unwrap());
    assert!(ringing(&fixture).is_empty());
    assert!(fixture.index.chimes(GROUP, true, 0).unwrap().is_empty());
    fixture.add([Happening::Cleared(urgent.clone())]);
    assert_eq!(ringing(&fixture), ["dam"]);
    fixture.index.silence(&[urgent.id], &[]).unwrap();
    fixture.add([Happening::Shown(urgent)]);
    assert_eq!((ringing(&fixture), fixture.pinned()), (vec![], vec!["dam".to_owned()]));
}

#[test]
fn no_scrap_of_a_draft_is_left_in_the_files_once_it_is_empty_or_its_group_deleted() {
    let folder = tempfile::tempdir().unwrap();
    let db = Connection::open(folder.path().join("index")).unwrap();
    db.pragma_update(None, "secure_delete", true).unwrap();
    let log = Arc::<Mutex<_>>::default();
    let index = Index::open(db, ME, lookup_in(log.clone())).unwrap().unwrap();
    let mut fixture = Fixture { index, log };
    let has_scrap = |n: u8| {
        let files = folder.path().read_dir().unwrap().map(|it| std::fs::read(it.unwrap().path()));
        let text = format!("secret {n:02}");
        files.flatten().any(|file| file.windows(text.len()).any(|it| it == text.as_bytes()))
    };
    let keep = |fixture: &Fixture, n: u8, length: usize| {
        let text = format!("secret {n:02}").repeat(length);
        fixture.index.keep_draft(GroupId([n; _]), &Content { text, ..Content::default() }).unwrap();
    };
    // They grow and shrink, so that pages split and merge.
    for step in 0..400 {
        keep(&fixture, (step * 7 % 20) as u8, 1 + step * 37 % 90);
    }
    for n in (0..20).map(|n| n * 3 % 20) {
        assert!(has_scrap(n));
        match n % 2 {
            0 => keep(&fixture, n, 0),
            _ => fixture.add_in(GroupId([n; _]), [Happening::Deleted]),
        }
        assert!(!has_scrap(n), "draft {n}");
    }
}

#[test]
fn an_order_that_was_acknowledged_while_it_was_marked_is_not_pinned_once_it_is_cleared() {
    let asking = Content { acknowledge: Some(Addressees::Everyone), ..Content::default() };
    let order = saying(2, "order", asking);
    for clear in [Happening::Cleared, Happening::Shown] {
        let suspect = Happening::Ahead(Message { after_removal: true, ..order.clone() });
        let acknowledged = Happening::Acknowledged(Acknowledgement { id: order.id, by: ME });
        assert_eq!(Fixture::with([suspect, acknowledged, clear(order.clone())]).pinned(), [""; 0]);
    }
}

#[test]
fn what_lands_above_the_users_own_lines_is_late_unless_those_have_only_come_back() {
    for (epoch, late) in [(None, 1), (Some(EpochId::default()), 0)] {
        let mine = |clock| Happening::Accepted(Message { epoch, ..message(1, clock, "mine") });
        let mut fixture = Fixture::with((1..=15).map(mine));
        fixture.add([shown(2, 1, "taking water")]);
        assert_eq!(fixture.unread_and_late(), (1, late));
    }
}

#[test]
fn what_lands_above_a_crowds_answers_is_late_although_all_have_one_clock() {
    let mut fixture = Fixture::with((2..200).map(|team| shown(team, 2, "all fine")));
    fixture.see(&fixture.end(), window::HALF_PAGE - 1);
    fixture.add([shown(1, 2, "trapped")]);
    assert_eq!(fixture.unread_and_late(), (1, 1));
}

#[test]
fn search_finds_a_position_by_its_numbers_or_by_a_place_near_it() {
    let position = Some(Position { lat_e7: 297_604_270, lon_e7: -953_698_030 });
    let here = saying(1, "here", Content { position, ..Content::default() });
    let fixture = Fixture::with([Happening::Shown(here), shown(1, 2, "no place")]);
    for words in ["29.76", "29.76043° N, 95.36980° W", "(29,7604; −95,369)", "45.626′", "here 95.3"]
    {
        assert_eq!(fixture.find(words), ["here"], "{words}");
    }
    assert!(fixture.find("29.77").is_empty() && fixture.find("2").is_empty());
    let find = |search| texts(&fixture.index.search(&scope(), &search).unwrap().entries);
    assert_eq!(find(Search { only: Some(Only::Positions), ..Search::default() }), ["here"]);
    let (lat_e7, lon_e7) = (Some(297_605_000), Some(-953_697_000));
    assert_eq!(
        find(Search { text: "15R TN".into(), lat_e7, lon_e7, ..Search::default() }),
        ["here"]
    );
}

fn haystack() -> Fixture {
    let chatter = (2..2000).map(|clock| shown(1, clock, &format!("report {clock} from the ferry")));
    Fixture::with([shown(1, 1, "needle")].into_iter().chain(chatter))
}

#[test]
fn the_first_search_after_a_start_reads_few_messages() {
    let mut fixture = haystack();
    let reads = fixture.count_reads();
    fixture.restart_sieve();
    assert_eq!(fixture.find("NEEDLE"), ["needle"]);
    assert!(reads().1 < 20);
}

#[test]
fn entries_without_traces_are_read_by_one_search_only() {
    let mut fixture = haystack();
    fixture.index.db.execute_batch("UPDATE entry SET shelf = NULL, trace = NULL").unwrap();
    let reads = fixture.count_reads();
    for expected in [1999..2020, 1..20] {
        assert_eq!(fixture.find("NEEDLE"), ["needle"]);
        assert!(expected.contains(&reads().1));
    }
}

#[test]
fn a_message_is_found_although_its_shelfs_number_has_gone_to_another() {
    let fixture = haystack();
    fixture.index.db.execute_batch("UPDATE entry SET shelf = 7").unwrap();
    assert_eq!(fixture.find("needle"), ["needle"]);
}

#[test]
fn a_trace_says_nothing_without_its_shelfs_secret() {
    let mut fixture = Fixture::with((1..=100).map(|clock| shown(1, clock, "the same")));
    let sql = "SELECT count(DISTINCT trace) FROM entry";
    assert_eq!(fixture.index.db.query_one(sql, [], |row| row.get(0)), Ok(100));
    let reads = fixture.count_reads();
    assert!(fixture.find("needle").is_empty() && reads().1 == 0);
    // The index learns that a message is gone, and with it the secret.
    fixture.log.lock().unwrap().remove(0);
    assert_eq!(fixture.index.place_of(GROUP, message(1, 1, "").id), Ok(None));
    reads();
    assert!(fixture.find("needle").is_empty() && reads().1 == 99);
}

#[test]
fn the_list_asks_the_node_about_many_groups_at_once_and_compiles_nothing_twice() {
    let groups = Vec::from_iter((0..=255).map(|n| GroupId([n; _])));
    let mut fixture = Fixture::with([]);
    for (n, &group) in groups.iter().enumerate() {
        let joined = (n % 2 == 0).then_some(Happening::Standing(Standing::Member));
        fixture.add_in(group, [shown(1, 2, &n.to_string()), shown(2, 1, "older")]);
        fixture.add_in(group, joined);
    }
    let reads = fixture.count_reads();
    let lasts = fixture.index.conversations(&groups).unwrap().into_iter().flat_map(|it| it.last);
    assert_eq!(texts(&Vec::from_iter(lasts)), Vec::from_iter((0..256).map(|n| n.to_string())));
    assert_eq!(reads(), (4, 256 + 128));
    let mut limited = fixture.index.sql("SELECT 1 FROM entry LIMIT ?").unwrap();
    assert!([1, 2].into_iter().all(|limit| limited.exists([limit]).unwrap()));
    assert_eq!(limited.get_status(rusqlite::StatementStatus::RePrepare), 0);
}

#[test]
fn the_users_own_message_that_comes_back_ahead_of_its_turn_is_not_unread() {
    let mine = Message { sender: ME, ..message(1, 2, "mine") };
    let fixture = Fixture::with([Happening::Ahead(mine.clone()), Happening::Accepted(mine)]);
    assert_eq!(fixture.unread_and_late(), (0, 0));
}

#[test]
fn what_lands_among_unread_messages_is_not_late_although_the_user_has_written_since() {
    let mine = Happening::Accepted(message(1, 9, "mine"));
    let fixture = Fixture::with([shown(2, 1, "unread"), mine, shown(3, 4, "slow")]);
    assert_eq!(fixture.unread_and_late(), (2, 0));
}
