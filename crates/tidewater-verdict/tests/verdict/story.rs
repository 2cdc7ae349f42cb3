//! A short way to write the history of one group.

use std::collections::BTreeMap;

use tidewater_verdict::{Checker, Report};
pub use tidewater_verdict::{history::*, report::Clause};

/// Nodes 0 to 3 are the group's first members, and 4 and 5 are outside it.
pub const MEMBERS: [Node; 4] = [0, 1, 2, 3];

pub struct Story {
    pub records: Vec<Record>,
    now: Micros,
    serial: u64,
    quiet_since: Option<Micros>,
    epochs: BTreeMap<EpochId, (Option<Id>, Vec<Node>)>,
    current: BTreeMap<Node, EpochId>,
}

/// A message or an update.
#[derive(Clone, Copy)]
pub struct Started {
    pub id: Id,
    pub node: Node,
    pub command: Command,
    pub epoch: Option<EpochId>,
}

impl Started {
    pub fn message(self) -> Message {
        let (Command::Send(text) | Command::Probe(text)) = self.command else {
            panic!("an update is no message")
        };
        Message { id: self.id, sender: self.node, epoch: self.epoch, text }
    }
}

impl Story {
    pub fn new() -> Story {
        Story::in_mode(Mode::Simulated)
    }

    /// Goes through set-up, and leaves off as load begins.
    pub fn in_mode(mode: Mode) -> Story {
        let (epochs, current) = Default::default();
        let mut story =
            Story { records: vec![], now: 0, serial: 0, quiet_since: None, epochs, current };
        let (name, people) = ("story".to_owned(), vec![]);
        let header =
            Header { format: FORMAT, name, seed: 1, mode, nodes: 6, people, clock_error_us: 0 };
        story.write(Entry::Header(header));
        story.write(Entry::Group { group: 0, name: "<team>".into(), members: MEMBERS.into() });
        story.epochs.insert(EpochId(0, Id(0)), (None, MEMBERS.into()));
        story.enter(&MEMBERS, EpochId(0, Id(0)));
        story.wait(1000);
        story.write(Entry::Phase(Phase::Load));
        story
    }

    pub fn write(&mut self, entry: Entry) {
        self.records.push(Record(self.now, entry));
    }

    pub fn wait(&mut self, ms: u64) {
        self.now += ms * 1000;
    }

    pub fn fault(&mut self, fault: Fault) {
        if let Fault::Wipe(nodes) | Fault::Restore(nodes) = &fault {
            self.current.retain(|node, _| !nodes.contains(node));
        }
        self.write(Entry::Fault(fault));
    }

    pub fn split(&mut self, a: &[Node], b: &[Node]) {
        self.fault(Fault::Partition { sides: vec![a.into(), b.into()], one_way: false });
    }

    pub fn cut(&mut self, a: &[Node], b: &[Node]) {
        let cut = Between { a: a.into(), b: b.into(), cut: Some(true), ..Between::default() };
        self.write(Entry::Links(Links { between: vec![cut], ..Links::default() }));
    }

    /// Wipes a node and starts it again, a moment later.
    pub fn wipe(&mut self, node: Node) {
        self.wait(1);
        self.fault(Fault::Wipe(vec![node]));
        self.wait(1);
        self.fault(Fault::Start(vec![node]));
    }

    pub fn tell(&mut self, node: Node, what: Happening) {
        let cursor = self.next();
        self.write(Entry::Event(Event { node, group: 0, cursor, lag: None, what }));
    }

    /// The event that was just written had been durable for this long.
    pub fn read_late(&mut self, ms: u64) {
        let Some(Record(_, Entry::Event(event))) = self.records.last_mut() else {
            panic!("no event")
        };
        event.lag = Some(ms * 1000);
    }

    /// Says that the last call was made this long before its record.
    pub fn called_earlier(&mut self, ms: u64) {
        self.last_call().lag = Some(ms * 1000);
    }

    fn last_call(&mut self) -> &mut Call {
        let mut calls = self.records.iter_mut().rev().filter_map(|Record(_, entry)| match entry {
            Entry::Call(call) => Some(call),
            _ => None,
        });
        calls.next().expect("a call")
    }

    pub fn epoch(&self, node: Node) -> EpochId {
        self.current[&node]
    }

    /// Makes an epoch on top of the author's, and has the author enter it.
    pub fn commit(&mut self, author: Node, roster: &[Node]) -> EpochId {
        let id = self.draft(author, roster);
        self.enter(&[author], id);
        id
    }

    /// The same, and nobody enters it yet.
    pub fn draft(&mut self, author: Node, roster: &[Node]) -> EpochId {
        let parent = self.epoch(author);
        let id = EpochId(parent.0 + 1, Id(self.next()));
        self.epochs.insert(id, (Some(parent.1), roster.into()));
        id
    }

    pub fn enter(&mut self, nodes: &[Node], id: EpochId) {
        nodes.iter().for_each(|&node| self.enter_with(node, id, |_| {}));
    }

    /// Has a node enter an epoch, with `alter` applied to its account of it.
    pub fn enter_with(&mut self, node: Node, id: EpochId, alter: impl Fn(&mut Epoch)) {
        let (parent, roster) = self.epochs[&id].clone();
        let old = self.current.insert(node, id).map_or(vec![], |old| self.epochs[&old].1.clone());
        let added = roster.iter().copied().filter(|node| !old.contains(node)).collect();
        let removed = old.iter().copied().filter(|node| !roster.contains(node)).collect();
        let via = Via::Followed;
        let mut entry =
            Epoch { id, parent, author: 0, key: id.1, leaf_serial: 0, via, added, removed };
        alter(&mut entry);
        self.tell(node, Happening::Epoch(entry));
    }

    /// Calls, without an answer yet.
    pub fn call(&mut self, node: Node, command: Command) -> Started {
        let call = self.next();
        let (due, named) = (self.now, Vec::new());
        self.write(Entry::Call(Call { call, node, group: 0, due, lag: None, named, command }));
        Started { id: Id(call), node, command, epoch: self.current.get(&node).copied() }
    }

    pub fn reply(&mut self, started: Started, outcome: Outcome) {
        self.write(Entry::Reply(Reply { call: started.id.0, outcome }));
    }

    pub fn start(&mut self, node: Node, command: Command) -> Started {
        let started = self.call(node, command);
        self.reply(started, Outcome::Accepted(started.id));
        started
    }

    pub fn tap(&mut self, node: Node, people: &[Node]) {
        let call = self.call(node, Command::Tap);
        self.last_call().named = people.into();
        self.reply(call, Outcome::Done);
        self.wait(1);
    }

    /// The node asks its user this about a refused ledger from now on.
    pub fn ask(&mut self, node: Node, question: Option<u64>) {
        self.write(Entry::Question(Question { node, group: 0, id: question.map(Id) }));
    }

    pub fn take(&mut self, node: Node) {
        let call = self.call(node, Command::Take);
        self.reply(call, Outcome::Done);
    }

    pub fn pass_over(&mut self, node: Node, unheard: Node) {
        let call = self.call(node, Command::PassOver(unheard));
        self.reply(call, Outcome::Done);
    }

    pub fn text(&mut self) -> Text {
        Text::of(&format!("{:72}", self.next()))
    }

    /// Has a node accept a message and hold it back.
    pub fn accept(&mut self, node: Node) -> Started {
        let text = self.text();
        let message = Started { epoch: None, ..self.start(node, Command::Send(text)) };
        self.tell(node, Happening::Accepted(message.message()));
        message
    }

    /// Has a node accept a message and seal it under its epoch.
    pub fn send(&mut self, node: Node) -> Started {
        let message = Started { epoch: Some(self.epoch(node)), ..self.accept(node) };
        self.report(message, DeliveryState::Sent, &[]);
        message
    }

    pub fn show(&mut self, message: Started, readers: &[Node]) {
        readers.iter().for_each(|&node| self.tell(node, Happening::Shown(message.message())));
    }

    pub fn offer_ahead(&mut self, message: Started, reader: Node) {
        self.tell(reader, Happening::Ahead(message.message()));
    }

    pub fn report(&mut self, message: Started, state: DeliveryState, holders: &[Node]) {
        let (Started { id, node, epoch, .. }, holders) = (message, holders.into());
        self.tell(node, Happening::Delivery { id, state, epoch, holders });
    }

    /// Shows a message, and then reports it saved.
    pub fn deliver(&mut self, message: Started, readers: &[Node]) {
        self.show(message, readers);
        self.report(message, DeliveryState::Saved, readers);
    }

    /// The starter's word on an update.
    pub fn say(&mut self, update: Started, state: UpdateState) {
        let kind = match update.command {
            Command::Join(person) => UpdateKind::Join(person),
            Command::Remove(person) => UpdateKind::Remove(person),
            _ => UpdateKind::Refresh,
        };
        let epoch = self.current.get(&update.node).copied();
        self.tell(update.node, Happening::Update { id: update.id, kind, state, epoch });
    }

    pub fn seat(&mut self, ledgers: &[Node], seat: (Node, u32), state: SeatState, by: Node) {
        for &node in ledgers {
            self.tell(node, Happening::Seat { person: seat.0, generation: seat.1, state, by });
        }
    }

    /// Removes a first member as it should be done, though only `followers` hear of it.
    pub fn remove(&mut self, starter: Node, person: Node, followers: &[Node]) -> Started {
        self.unseat(starter, (person, 0), followers)
    }

    /// The same for any seat.
    pub fn unseat(&mut self, starter: Node, seat: (Node, u32), followers: &[Node]) -> Started {
        self.change(starter, Command::Remove(seat.0), seat, followers)
    }

    /// Seats someone as it should be done, though only `followers` hear of it.
    pub fn join(&mut self, starter: Node, seat: (Node, u32), followers: &[Node]) -> Started {
        self.change(starter, Command::Join(seat.0), seat, followers)
    }

    /// Begins the quiet phase.
    pub fn quiet(&mut self) {
        self.wait(1);
        self.quiet_since = Some(self.now);
        self.write(Entry::Phase(Phase::Quiet));
    }

    /// Goes through what is left of the quiet phase, and ends the run.
    pub fn end(&mut self) {
        if self.quiet_since.is_none() {
            self.quiet();
        }
        self.now = self.now.max(self.quiet_since.unwrap() + 10_000_000);
        self.write(Entry::Phase(Phase::End));
    }

    pub fn checker(&self) -> Checker {
        let mut checker = Checker::default();
        self.records.iter().for_each(|record| checker.observe(record));
        checker
    }

    pub fn judge(mut self) -> Report {
        self.end();
        self.checker().finish().unwrap()
    }

    /// Asserts that exactly these clauses are broken.
    #[track_caller]
    pub fn breaks(self, clauses: &[Clause]) -> Report {
        let report = self.judge();
        let broken: Vec<Clause> = report.diagnostics.broken.keys().copied().collect();
        assert_eq!(broken, clauses, "{report}");
        assert_eq!(report.held(), clauses.is_empty());
        report
    }

    #[track_caller]
    pub fn holds(self) -> Report {
        self.breaks(&[])
    }

    fn change(
        &mut self,
        starter: Node,
        command: Command,
        seat: (Node, u32),
        followers: &[Node],
    ) -> Started {
        let update = self.start(starter, command);
        let mut roster = self.epochs[&self.epoch(starter)].1.clone();
        roster.retain(|&node| node != seat.0);
        let joins = command == Command::Join(seat.0);
        roster.extend(joins.then_some(seat.0));
        let state = if joins { SeatState::Standing } else { SeatState::Removed };
        self.seat(&[&[starter], followers].concat(), seat, state, starter);
        let epoch = self.commit(starter, &roster);
        self.say(update, UpdateState::Applied);
        self.enter(followers, epoch);
        update
    }

    fn next(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}
