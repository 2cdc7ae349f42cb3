//! Short words for tests that script a mesh by hand.

use std::{
    ops::{Deref, DerefMut},
    time::Duration,
};

use tidewater_core::{
    GroupId, Identity, MessageId, Node, Now, PersonId, UpdateId,
    api::{self, Content, Happening},
    identity::Card,
    organisation::notice::{Enrolment, Signatory, kit_colleagues},
};

use super::{Hardware, Mesh};
use crate::{
    NodeIndex,
    director::{Runner, Seen},
    link::{Layout, LinkFault},
    scenario::{Between, LinkKeys, NodeFault, NodeSet},
    time::{MILLISECOND, Micros},
};

/// How often [`Script::wait_for`] looks.
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// The time in which members are promised to agree.
const CONVERGENCE: Duration = Duration::from_secs(10);

/// A [`Mesh`] with the manners of a test: whatever goes wrong panics.
///
/// ```no_run
/// # use std::time::Duration;
/// # use tidewater_drill::sim::Script;
/// let mut mesh = Script::start(4);
/// let group = mesh.create_group(0..4);
/// mesh.partition([0..2, 2..4]);
/// mesh.send(0, group, "the bridge is out");
/// mesh.run_for(Duration::from_secs(5));
/// mesh.heal();
/// mesh.wait_for(Duration::from_secs(10), |mesh| mesh.inbox(3, group) == ["the bridge is out"]);
/// ```
pub struct Script {
    mesh: Mesh,
    /// The card that each node showed when it last started.
    cards: Vec<String>,
}

impl Script {
    /// Starts nodes on links of 20 ms that lose nothing.
    pub fn start(nodes: NodeIndex) -> Script {
        Script::start_with(1, nodes, LinkKeys { delay_ms: Some(20.0), ..LinkKeys::default() })
    }

    /// Starts nodes with this seed, on these links. `RUST_LOG` turns their tracing on.
    pub fn start_with(seed: u64, nodes: NodeIndex, link: LinkKeys) -> Script {
        Script::start_between(seed, nodes, link, &[])
    }

    /// The same, with other links between some of the nodes.
    pub fn start_between(
        seed: u64,
        nodes: NodeIndex,
        link: LinkKeys,
        between: &[Between],
    ) -> Script {
        let layout = Layout { between: between.to_vec(), ..Layout::flat(seed, nodes, link) };
        Script::start_on(layout, Hardware::FAST)
    }

    /// Starts nodes that summarise a ledger after this many updates.
    pub fn start_summarising(nodes: NodeIndex, period: usize) -> Script {
        let link = LinkKeys { delay_ms: Some(20.0), ..LinkKeys::default() };
        let hardware = Hardware { summary_period: Some(period), ..Hardware::FAST };
        Script::start_on(Layout::flat(1, nodes, link), hardware)
    }

    /// Starts nodes whose disks take this long for a sync.
    pub fn start_on_slow_disks(nodes: NodeIndex, sync_time: Duration) -> Script {
        let link = LinkKeys { delay_ms: Some(20.0), ..LinkKeys::default() };
        let hardware = Hardware { sync_time: sync_time.as_micros() as u64, ..Hardware::FAST };
        Script::start_on(Layout::flat(1, nodes, link), hardware)
    }

    /// Starts nodes of which some say that they are mostly asleep.
    pub fn start_with_sleepers(
        seed: u64,
        nodes: NodeIndex,
        link: LinkKeys,
        sleepers: NodeSet,
    ) -> Script {
        Script::start_on(Layout { sleepers, ..Layout::flat(seed, nodes, link) }, Hardware::FAST)
    }

    /// Starts nodes on any links and devices.
    pub fn start_on(layout: Layout, hardware: Hardware) -> Script {
        super::trace_if_asked();
        let mut mesh = Mesh::new(layout, hardware);
        mesh.change_links(&LinkFault::EndSetUp);
        Script::on(mesh)
    }

    /// Takes over a mesh that has just been made.
    pub fn on(mesh: Mesh) -> Script {
        let mut script = Script { cards: vec![String::new(); mesh.nodes() as usize], mesh };
        script.run_for(Duration::from_micros(10 * MILLISECOND));
        script
    }

    /// Lets virtual time pass.
    pub fn run_for(&mut self, span: Duration) {
        self.mesh.run_until(self.mesh.now() + span.as_micros() as Micros);
        for observation in self.mesh.take_observations() {
            match observation.seen {
                Seen::Up { card, .. } => self.cards[observation.node as usize] = card,
                Seen::Failed(reason) => panic!("node {}: {reason}", observation.node),
                _ => {}
            }
        }
    }

    /// Lets time pass until `holds`, and returns how long that took. Panics after `limit`.
    #[track_caller]
    pub fn wait_for(
        &mut self,
        limit: Duration,
        mut holds: impl FnMut(&Script) -> bool,
    ) -> Duration {
        let mut waited = Duration::ZERO;
        while !holds(self) {
            assert!(waited < limit, "still waiting after {limit:?}");
            self.run_for(LOOK_EVERY);
            waited += LOOK_EVERY;
        }
        waited
    }

    /// The key of the organisation that [`Script::enrol`] puts nodes in.
    pub fn organisation() -> Signatory {
        Signatory::organisation(Identity::from_secret(&[0x0a; 32]), "Relief")
    }

    /// Gives these nodes certificates as "Responder N", and the next few of them as colleagues.
    #[track_caller]
    pub fn enrol(&mut self, nodes: impl Into<NodeSet>, officers: impl Into<NodeSet>) {
        let (nodes, officers) = (Vec::from_iter(nodes.into().iter()), officers.into());
        let card = |&node: &NodeIndex| Card::from_text(&self.card(node)).expect("its own card");
        let cards: Vec<_> = nodes.iter().map(card).collect();
        for (at, &node) in nodes.iter().enumerate() {
            let title = (&*format!("Responder {node}"), "medic");
            let certificate =
                Script::organisation().certify(self.person(node), title, officers.contains(node));
            let colleagues = kit_colleagues(at, nodes.len()).map(|it| cards[it].clone()).collect();
            let enrolment =
                Enrolment { certificate: certificate.expect("a good name"), colleagues };
            self.enrol_with(node, &enrolment.to_text());
        }
    }

    /// Gives a node an enrolment that it must take.
    #[track_caller]
    pub fn enrol_with(&mut self, node: NodeIndex, enrolment: &str) {
        self.cards[node as usize] =
            self.command(node, |node, now| node.enrol(now, enrolment).map(|()| node.card()));
    }

    /// The officer `by` says that the device `whom` was lost this many seconds ago.
    #[track_caller]
    pub fn revoke(&mut self, by: NodeIndex, whom: NodeIndex, age_s: u32) {
        let person = self.person(whom);
        self.command(by, |node, now| node.revoke(now, person, age_s));
    }

    /// The lowest of `members` founds a group and adds the rest. Returns once all agree.
    #[track_caller]
    pub fn create_group(&mut self, members: impl Into<NodeSet>) -> GroupId {
        let members = members.into();
        let founder = members.iter().next().expect("a group needs a founder");
        let group = self.command(founder, |node, now| node.create_group(now, "test"));
        let cards: Vec<String> = members.iter().skip(1).map(|node| self.card(node)).collect();
        if !cards.is_empty() {
            self.command(founder, |node, now| node.add(now, group, &cards));
        }
        self.wait_for(Duration::from_secs(60), |mesh| {
            mesh.agree(group, members.clone()) && mesh.roster(founder, group) == members
        });
        group
    }

    /// Gives a node a command that must succeed. Its writes are not synced yet on return.
    #[track_caller]
    pub fn command<T>(
        &mut self,
        node: NodeIndex,
        command: impl FnOnce(&mut Node, Now) -> Result<T, api::Error>,
    ) -> T {
        self.mesh.call(node, command).expect("the node is stopped").expect("the node refused")
    }

    /// `by` sends a message.
    #[track_caller]
    pub fn send(&mut self, by: NodeIndex, group: GroupId, text: &str) -> MessageId {
        let content = Content { text: text.to_owned(), ..Content::default() };
        self.command(by, |node, now| node.send(now, group, content, None))
    }

    /// `by` adds `whom`, who need not be running.
    #[track_caller]
    pub fn add(&mut self, by: NodeIndex, group: GroupId, whom: NodeIndex) -> UpdateId {
        let card = self.card(whom);
        self.command(by, |node, now| node.add(now, group, &[card]))[0]
    }

    /// `by` removes `whom`.
    #[track_caller]
    pub fn remove(&mut self, by: NodeIndex, group: GroupId, whom: NodeIndex) -> UpdateId {
        let person = self.person(whom);
        self.command(by, |node, now| node.remove(now, group, person))
    }

    /// The same for cause.
    #[track_caller]
    pub fn remove_for_cause(&mut self, by: NodeIndex, group: GroupId, whom: NodeIndex) -> UpdateId {
        let person = self.person(whom);
        self.command(by, |node, now| node.remove_for_cause(now, group, person))
    }

    /// `by` refreshes its key.
    #[track_caller]
    pub fn refresh(&mut self, by: NodeIndex, group: GroupId) -> UpdateId {
        self.command(by, |node, now| node.refresh(now, group))
    }

    /// `by` makes this many commits, a second apart, which change only its key.
    #[track_caller]
    pub fn commit(&mut self, by: NodeIndex, group: GroupId, count: u32) {
        for _ in 0..count {
            let refresh = self.refresh(by, group);
            self.run_for(Duration::from_secs(1));
            assert_eq!(self.update(by, group, refresh), api::UpdateState::Applied);
        }
    }

    /// Lets the promised ten seconds pass. These nodes must then be in one epoch, which lists them
    /// and nobody else.
    #[track_caller]
    pub fn converge(&mut self, group: GroupId, members: impl Into<NodeSet>) -> api::EpochId {
        let members = members.into();
        self.run_for(CONVERGENCE);
        let heads: Vec<_> = members.iter().map(|node| Some(self.epoch(node, group)?.id)).collect();
        assert!(self.agree(group, members.clone()), "{members} are in {heads:#?}");
        members.iter().for_each(|node| assert_eq!(self.roster(node, group), members));
        heads[0].expect("they agree on an epoch")
    }

    /// Stops a node by this fault, and starts it again.
    pub fn restart(&mut self, node: NodeIndex, fault: NodeFault) {
        self.inflict(node, fault);
        self.inflict(node, NodeFault::Start);
    }

    /// Splits the mesh, both ways.
    pub fn partition(&mut self, sides: impl IntoIterator<Item = impl Into<NodeSet>>) {
        let sides = sides.into_iter().map(Into::into).collect();
        self.mesh.change_links(&LinkFault::Partition { sides, one_way: false });
    }

    /// Ends the partition.
    pub fn heal(&mut self) {
        self.mesh.change_links(&LinkFault::Heal);
    }

    /// Keeps back what these nodes send to others, and lets nothing in.
    pub fn hold(&mut self, nodes: impl Into<NodeSet>) {
        self.mesh.change_links(&LinkFault::Hold(nodes.into()));
    }

    /// Ends the hold of these nodes.
    pub fn release(&mut self, nodes: impl Into<NodeSet>) {
        self.mesh.change_links(&LinkFault::Release(nodes.into()));
    }

    /// Changes the figures that `keys` gives.
    pub fn set_link(&mut self, keys: LinkKeys) {
        self.mesh.change_links(&LinkFault::SetLink(keys));
    }

    /// Kills, starts, pauses or wipes a node, and so on. After a move, start it again.
    pub fn inflict(&mut self, node: NodeIndex, fault: NodeFault) {
        self.mesh.inflict(node, fault);
    }

    /// Who a node is.
    pub fn person(&self, node: NodeIndex) -> PersonId {
        self.mesh.identity(node).id()
    }

    /// The card that a node showed when it last started.
    pub fn card(&self, node: NodeIndex) -> String {
        self.cards[node as usize].clone()
    }

    /// A group as a node sees it, if the node runs and knows it.
    pub fn group(&self, node: NodeIndex, group: GroupId) -> Option<api::Group> {
        self.mesh.node(node).and_then(|(node, now)| node.group(now, group).ok())
    }

    /// The epoch that a node is in, or was last in.
    pub fn epoch(&self, node: NodeIndex, group: GroupId) -> Option<api::Epoch> {
        self.group(node, group)?.epoch
    }

    /// Who is in that epoch.
    pub fn roster(&self, node: NodeIndex, group: GroupId) -> NodeSet {
        let roster = self.epoch(node, group).map(|epoch| epoch.roster).unwrap_or_default();
        let nodes = 0..self.cards.len() as NodeIndex;
        nodes.filter(|node| roster.contains(&self.person(*node))).collect()
    }

    /// Whether all of these nodes are in one epoch, with one roster and one key.
    pub fn agree(&self, group: GroupId, nodes: impl Into<NodeSet>) -> bool {
        let nodes = nodes.into();
        let mut epochs = nodes.iter().map(|node| self.epoch(node, group));
        epochs.next().flatten().is_some_and(|first| epochs.all(|e| e.as_ref() == Some(&first)))
    }

    /// A node's place in a group, if the node runs and knows it.
    pub fn standing(&self, node: NodeIndex, group: GroupId) -> Option<api::Standing> {
        self.group(node, group).map(|group| group.standing)
    }

    /// A running node's last word on an update of its own.
    #[track_caller]
    pub fn update(&self, node: NodeIndex, group: GroupId, id: UpdateId) -> api::UpdateState {
        let (node, _) = self.mesh.node(node).expect("the node is stopped");
        let reports = node.updates(group).expect("the node refused");
        reports.iter().find(|report| report.id == id).expect("no such update").state
    }

    /// A running node's last word on a message of its own.
    #[track_caller]
    pub fn delivery(&self, node: NodeIndex, group: GroupId, id: MessageId) -> api::Delivery {
        let (node, _) = self.mesh.node(node).expect("the node is stopped");
        node.delivery(group, id).expect("the node refused")
    }

    /// The epochs that a running node has entered, in order.
    #[track_caller]
    pub fn entries(&self, node: NodeIndex, group: GroupId) -> Vec<api::EpochEntry> {
        let entry = |what| match what {
            Happening::Epoch(entry) => Some(entry),
            _ => None,
        };
        self.events(node, group).into_iter().filter_map(entry).collect()
    }

    /// All that a running node's log says of a group.
    #[track_caller]
    pub fn events(&self, node: NodeIndex, group: GroupId) -> Vec<Happening> {
        let (node, _) = self.mesh.node(node).expect("the node is stopped");
        let events = node.events_after(0, usize::MAX).expect("cursor 0 is always known");
        events.into_iter().filter(|event| event.group == group).map(|event| event.what).collect()
    }

    /// The texts that a running node has shown in a group, in order.
    #[track_caller]
    pub fn inbox(&self, node: NodeIndex, group: GroupId) -> Vec<String> {
        let text = |what| match what {
            Happening::Shown(message) => Some(message.content.text),
            _ => None,
        };
        self.events(node, group).into_iter().filter_map(text).collect()
    }

    /// The texts that a running node has offered ahead of their turn, in order.
    #[track_caller]
    pub fn ahead(&self, node: NodeIndex, group: GroupId) -> Vec<String> {
        let text = |what| match what {
            Happening::Ahead(message) => Some(message.content.text),
            _ => None,
        };
        self.events(node, group).into_iter().filter_map(text).collect()
    }
}

impl Deref for Script {
    type Target = Mesh;

    fn deref(&self) -> &Mesh {
        &self.mesh
    }
}

impl DerefMut for Script {
    fn deref_mut(&mut self) -> &mut Mesh {
        &mut self.mesh
    }
}
