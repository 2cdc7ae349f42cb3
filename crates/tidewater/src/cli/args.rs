//! The command line's grammar. The doc comments here are its help, and `help/` has what `--help` adds to them.

use std::{
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    sync::LazyLock,
};

use clap::{Args, Parser, Subcommand, ValueEnum};
use encoding_rs::Encoding;
use tidewater_core::{
    MessageId, WIRE_VERSION,
    api::{Addressees, MAX_LOSS_AGE_S, Position},
};
use tidewater_store::FORMAT_VERSION;

use super::disk::KeepTime;
use super::phones;
use crate::kit::RosterGroup;
use crate::{config::Settings, handout, roster::sheet::encoding};

static VERSION: LazyLock<String> = LazyLock::new(|| {
    let program = env!("CARGO_PKG_VERSION");
    format!("{program} (wire format {WIRE_VERSION}, disk format {FORMAT_VERSION})")
});

/// Serverless, end-to-end encrypted group chat for a mesh. With no command, it runs a node.
///
/// A GROUP or a PERSON is a name, an ID, or the start of an ID.
#[derive(Parser)]
#[command(name = "tidewater", version = VERSION.as_str())]
pub struct Cli {
    /// The node's data folder [default: ~/.local/share/tidewater]
    #[arg(long, global = true, value_name = "DIR", env = "TIDEWATER_DATA")]
    pub data: Option<PathBuf>,
    /// Print JSON, errors included
    #[arg(long, global = true)]
    pub json: bool,
    #[command(subcommand)]
    pub command: Option<Command>,
}

#[derive(Subcommand)]
pub enum Command {
    /// Run a node, and print the link that opens its app
    #[command(after_long_help = include_str!("help/node.txt"))]
    Node(Settings),
    /// Run a camp's box. The first time, its link opens a page that sets it up from your spreadsheet
    #[command(after_long_help = include_str!("help/box.txt"))]
    Box {
        /// This machine's address on the phones' Wi-Fi, for a new box [default: all of IPv4]
        #[arg(long, value_name = "IP[:PORT]")]
        #[arg(value_parser = |text: &str| handout::with_port(text, crate::gate::PORT))]
        address: Option<SocketAddr>,
        #[command(flatten)]
        settings: Settings,
    },
    #[command(flatten)]
    Remote(Remote),
    /// Find out what is wrong, such as why nobody can be reached
    #[command(after_long_help = include_str!("help/doctor.txt"))]
    Doctor,
    /// Say that this disk was put back from an image or a snapshot. Do so before the node starts
    Restored,
    /// Back up, restore, lock or unlock this node's identity
    #[command(after_long_help = include_str!("help/identity.txt"))]
    Identity(IdentityArgs),
    /// Make a data folder for each person on a roster, with their groups
    #[command(after_long_help = include_str!("help/provision.txt"))]
    Provision(ProvisionArgs),
    /// Make an organisation's key, and sign with it. This needs no node and no network
    Charter(CharterArgs),
    /// Hand this program and its package to a newcomer on the same network
    Share {
        /// More files to offer, such as the package for another kind of computer
        files: Vec<PathBuf>,
        /// This machine's address on that network [default: its only one]
        #[arg(long, value_name = "IP")]
        address: Option<IpAddr>,
    },
    /// Print the API's OpenAPI document
    Openapi,
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
    /// Write the manual pages
    Manual {
        /// The folder to put them in
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
}

/// The commands that need a running node.
#[derive(Subcommand)]
pub enum Remote {
    /// Show who this node is, and how each of its groups is doing
    Status,
    /// Print the link that opens the app. Whoever has it can read and write as you
    Link,
    // The server for phones is off until this is run, since it opens the API to the Wi-Fi, and a
    // person has to check its certificate. It gains the app on a phone, over TLS; that was not
    // measured, nor tried on a real phone. Turn it on for a node that is carried in a pocket. See
    // `journal/phone.md`.
    /// Show the QR codes that put the app on a phone
    Pair {
        /// What to call the phone
        #[arg(default_value = "Phone")]
        name: String,
        /// This machine's address on the phone's Wi-Fi [default: as before, or its only one]
        #[arg(long, value_name = "IP[:PORT]")]
        #[arg(value_parser = |text: &str| handout::with_port(text, phones::PORT))]
        address: Option<SocketAddr>,
    },
    /// List the paired phones
    Phones,
    /// Lock out a phone, given by its name or the start of its ID
    Unpair { phone: String },
    // Both are closed until a command opens them, since they listen on the Wi-Fi. They gain members who
    // have no computer. Open a gate on each camp's box, and a desk on one trusted node. See `journal/gate.md`.
    /// Enrol people who have only a phone (experimental). Alone, it shows the desk
    #[command(after_long_help = include_str!("help/desk.txt"))]
    Desk {
        #[command(subcommand)]
        command: Option<super::gate::DeskCommand>,
    },
    /// Put those phones on the mesh, in this camp. Alone, it shows the gate
    Gate {
        #[command(subcommand)]
        command: Option<super::gate::GateCommand>,
    },
    /// Stop the node cleanly
    Stop,
    /// Choose the name on your card
    Name { name: String },
    /// Print your contact card, or say whose card this is
    Card { card: Option<String> },
    /// Take the card of a node that others can reach, so that they can reach you through it
    Meet { card: String },
    /// Create, inspect and change groups
    Group {
        #[command(subcommand)]
        command: GroupCommand,
        #[command(flatten)]
        retry: Retry,
    },
    /// Send a message
    Send(SendArgs),
    /// Save a message's file, once it has been fetched from whoever has it
    #[command(after_long_help = include_str!("help/fetch.txt"))]
    Fetch(super::files::FetchArgs),
    /// Reach members to whom there is no link: by a file, a courier or a box. Alone, it shows those
    #[command(after_long_help = include_str!("help/mail.txt"))]
    Mail {
        #[command(subcommand)]
        command: Option<super::mail::MailCommand>,
    },
    /// Show whether one of your messages is saved, and who has confirmed it
    Delivery { group: String, message: MessageId },
    /// List your messages that were not sent, as after a restore, or send or discard one
    Unsent(UnsentArgs),
    /// List the orders of all your groups that wait for your answer, or that you oversee and someone has not acknowledged
    Orders {
        /// How long to go on asking those who have not answered
        #[arg(long, value_name = "SECONDS", default_value_t = 3)]
        wait: u32,
    },
    /// Ask whom one of your messages has reached, and who has acknowledged it. An admin or a relief can ask that of another's order
    RollCall {
        group: String,
        message: MessageId,
        /// How long to go on asking those who have not answered
        #[arg(long, value_name = "SECONDS", default_value_t = 30)]
        wait: u32,
    },
    /// Call for help, answer a call, or close one. Alone, it lists those that are open
    Sos {
        #[command(subcommand)]
        command: Option<super::sos::SosCommand>,
    },
    /// List the calls for help, urgent messages and orders that ring
    Alarms {
        /// Have them ring no more. They stay pinned in the app
        #[arg(long)]
        silence: bool,
    },
    /// Acknowledge a message that asks you to
    Acknowledge { group: String, message: MessageId },
    /// Answer an order with "unable". The whole group reads that
    Unable(super::corrections::About),
    /// Correct a message of yours. The original stays in the log, and an order must be acknowledged again
    Correct(super::corrections::CorrectArgs),
    /// Withdraw a message of yours, or cancel an order, also another's as an admin or a relief. The original stays in the log
    #[command(visible_alias = "cancel")]
    Withdraw(super::corrections::About),
    /// Where members are, markers, and the offline map
    #[command(subcommand)]
    #[command(after_long_help = include_str!("help/map.txt"))]
    Map(super::map::MapCommand),
    /// Send a copy of a message to another group
    Forward(super::handover::ForwardArgs),
    /// Show a group's pinned brief, or pin another
    #[command(visible_alias = "pin")]
    Brief(super::handover::BriefArgs),
    /// Share a group's last hours with members who have joined since. The group is told
    #[command(alias = "handover")]
    #[command(after_long_help = include_str!("help/hand-over.txt"))]
    HandOver(super::handover::HandOverArgs),
    /// Read the earlier messages that a member has shared with you
    Shared(super::handover::SharedArgs),
    /// Print the ID of the group in which to write to one person, and make it if need be
    Direct { person: String },
    /// Print messages, oldest first
    Read(ReadArgs),
    /// Print a period's communications log (ICS 309), or your activity log (ICS 214)
    #[command(after_long_help = include_str!("help/log.txt"))]
    Log(Box<super::log::LogArgs>),
    /// Mark a message, or another entry of the log, for your ICS 214
    Mark {
        /// Its ID, as `read` and `log` print it
        entry: MessageId,
        /// Take the mark off
        #[arg(long)]
        undo: bool,
    },
    /// Print every event as a line of JSON, oldest first
    Events(EventArgs),
    /// Show a person's ID, card and safety number
    Person { person: String },
    /// Show your organisation, join one, or act as its officer
    #[command(subcommand)]
    Org(OrgCommand),
    /// Put a lost device out: of every group if you are an officer, and otherwise of all of yours
    #[command(after_long_help = include_str!("help/lost.txt"))]
    Lost {
        person: String,
        /// Only for an officer: how long ago its owner last had it. If in doubt, say more [default: 1h]
        #[arg(long, value_name = "AGE", value_parser = age)]
        since: Option<u32>,
        /// Go on although this node has never heard of that ID
        #[arg(long)]
        unknown: bool,
        #[command(flatten)]
        retry: Retry,
    },
    /// Take back your own report of a lost device, so that you can add it again. It ends no revocation
    Found { person: String },
    /// Decline a person's invitations, now and in future. With no one named, list who is blocked
    Block { person: Option<String> },
    /// Hear a person's invitations again
    Unblock { person: String },
    /// List the people found on the local network
    Nearby,
    /// Show or switch the search for people nearby
    Discovery { switch: Option<OnOff> },
    /// Ask every member how their device is doing, and list who needs attention
    #[command(after_long_help = include_str!("help/health.txt"))]
    Health(super::health::HealthArgs),
    /// List whom this node talks to, and whether they answer
    Peers,
    /// Show counts of datagrams and commits
    Stats,
}

#[derive(Subcommand)]
pub enum GroupCommand {
    /// List your groups
    List,
    /// Found a group, and print its ID
    Create { name: String },
    /// Show a group's members and epoch
    Show { group: String },
    /// Accept a request: a group that someone unknown has put you in
    Accept { group: String },
    /// Decline a request, or delete a group that you have left, with all its messages
    #[command(visible_alias = "decline")]
    Delete { group: String },
    /// Rename a group for all its members
    Rename { group: String, name: String },
    /// Have all members erase the messages that are written from now on, after a time
    Keep {
        group: String,
        /// Such as 12h, 7d or forever. Whoever is away for longer never gets those messages
        time: KeepTime,
    },
    /// Have only these members add and remove
    Admins {
        group: String,
        /// All of the admins, yourself included
        #[arg(required_unless_present = "anyone")]
        people: Vec<String>,
        /// Have no admins, so that anyone may
        #[arg(long, conflicts_with = "people")]
        anyone: bool,
    },
    /// Say that the admins are gone. If none answers for an hour, you become one
    Claim { group: String },
    /// Add people by their cards or names. They need not be in reach. A member's new card says where they are
    Add {
        group: String,
        /// Contact cards, or the names or IDs of people whom this node knows [default: cards, one a line, from stdin]
        cards: Vec<String>,
    },
    /// Add the people that a later kit lists, to each of their groups that this node is in
    Admit {
        /// The kit's joins.csv
        file: PathBuf,
    },
    /// Remove a member, or someone who waits to be let in
    Remove {
        group: String,
        person: String,
        /// They can't be trusted, or their device is lost. Their guests are not put on the waiting list
        #[arg(long)]
        for_cause: bool,
    },
    /// Let in those who wait because their inviter was removed meanwhile
    LetIn {
        group: String,
        /// Only these [default: all that `group show` lists, but for those who have to be named]
        people: Vec<String>,
    },
    /// After a split, take the other side's changes to the members
    Unite {
        group: String,
        /// The question's code, from `group show`
        code: String,
    },
    /// Refuse those changes for good, and remove their authors for cause
    ShutOut {
        group: String,
        /// The question's code, from `group show`
        code: String,
    },
    /// Leave a group
    Leave { group: String },
    /// Replace your key in a group
    Refresh { group: String },
    /// Withdraw earlier removals that the group lacks, so that those people stay
    Withdraw {
        group: String,
        /// Only these [default: all that `group show` lists as removed and still in]
        #[arg(value_name = "PERSON")]
        people: Vec<String>,
        /// Remove these again, in the same answer
        #[arg(long, value_name = "PERSON", num_args = 1..)]
        remove: Vec<String>,
    },
    /// After a lost disk, send without waiting for those who have not answered. If one of them is the
    /// only one who knows of a removal, the removed person can read what you send
    PassOver {
        #[arg(required_unless_present = "all")]
        group: Option<String>,
        /// Only these [default: all that `group show` lists]
        people: Vec<String>,
        /// In all of your groups
        #[arg(long, conflicts_with = "group")]
        all: bool,
    },
    /// Bring back those whom a lost device put out
    BringBack {
        group: String,
        /// Only these [default: all that `group show` lists]
        people: Vec<String>,
    },
    /// Put back the admins and the time to keep that a lost device changed
    PutBack {
        group: String,
        /// Leave them as they are, and be asked no more
        #[arg(long)]
        no: bool,
    },
    /// Confirm that a lost device's replacement is that person's. It gets their history
    Confirm {
        group: String,
        lost: String,
        /// For one that is not on offer: you know that the device was removed because it was lost
        #[arg(long)]
        removed_as_lost: bool,
    },
    /// List your latest updates, and what became of each
    Updates { group: String },
    /// List the recent epochs, forks included
    Epochs { group: String },
}

#[derive(Subcommand)]
pub enum OrgCommand {
    /// Show your organisation, and the devices that are lost
    Show,
    /// Join an organisation for good, with the enrolment that its officer made for this device
    Enrol {
        /// [default: all of stdin]
        enrolment: Option<String>,
    },
    /// List the people in your kit. An officer's has everyone
    People,
    /// List every revocation, with the notice that `tidewater charter` needs to uphold it
    Revocations,
    /// As an officer, sign someone's name and role, and print their enrolment
    Certify {
        /// The card of their device
        card: String,
        #[arg(long)]
        name: String,
        #[arg(long, default_value = "")]
        role: String,
        /// The lost device that this one replaces
        #[arg(long, value_name = "PERSON")]
        replaces: Option<String>,
    },
    /// As an officer, let someone bring back the groups that a thief has put everyone out of
    Allow {
        deputy: String,
        /// The lost device
        #[arg(long, value_name = "PERSON")]
        lost: String,
        /// Go on although this node has never heard of the deputy's ID
        #[arg(long)]
        unknown: bool,
    },
    /// Take a notice that `tidewater charter` has printed, and spread it
    Take { notice: String },
}

fn named_group(text: &str) -> Result<RosterGroup, &'static str> {
    let (name, id) = text.rsplit_once('=').ok_or("write the group's name, = and its ID")?;
    let id =
        id.trim().parse().map_err(|_| "give the whole ID, as `tidewater group show` has it")?;
    Ok(RosterGroup { name: name.to_owned(), id })
}

#[derive(Args)]
pub struct ProvisionArgs {
    /// A workbook (.xlsx, .ods, .xls) or a CSV file, with the columns Name and Groups, and perhaps
    /// Address, Site, Role, Officer, Admin and Phone only (yes or no)
    pub roster: PathBuf,
    /// A new folder to put the data folders in
    #[arg(long, value_name = "DIR", required_unless_present = "preview")]
    pub out: Option<PathBuf>,
    /// Show what would be made, and write nothing. It needs no passphrase
    #[arg(long)]
    pub preview: bool,
    /// No new name is that of someone whom the roster no longer lists
    #[arg(long)]
    pub not_renamed: bool,
    /// Groups whose names look alike, such as "Team I" and "Team L", are different groups
    #[arg(long)]
    pub as_spelled: bool,
    /// Whose node is the desk. It founds each new group that has only phones, and reads it until it
    /// leaves [default: the only officer]
    #[arg(long, value_name = "NAME")]
    pub desk: Option<String>,
    /// The ID of a group that no kit has founded, or of which the register has none. It may be repeated
    #[arg(long = "group-id", value_name = "GROUP=ID", value_parser = named_group)]
    pub group_ids: Vec<RosterGroup>,
    /// Give the new groups no admins, so that any member adds, removes and changes settings
    #[arg(long)]
    pub no_admins: bool,
    /// The devices that the charter has revoked under an earlier release are still lost
    #[arg(long, requires = "charter")]
    pub still_lost: bool,
    /// The workbook's sheet [default: the one that has the headings]
    #[arg(long, value_name = "NAME")]
    pub sheet: Option<String>,
    /// The code page of a CSV file that is not UTF-8, such as windows-1252
    #[arg(long, value_name = "NAME", value_parser = encoding)]
    pub encoding: Option<&'static Encoding>,
    /// Give each folder this offline map, a PMTiles file
    #[arg(long, value_name = "FILE")]
    pub map: Option<PathBuf>,
    /// Make only what is new since this kit, the latest of a team that has no organisation
    #[arg(long, value_name = "DIR", conflicts_with = "charter")]
    pub earlier: Option<PathBuf>,
    /// Enrol them in the organisation whose folder this is, beside those of its earlier kits
    #[arg(long, value_name = "DIR")]
    pub charter: Option<PathBuf>,
    /// A file with that folder's passphrase [default: ask at the terminal]
    #[arg(long, value_name = "FILE", requires = "charter")]
    pub passphrase_file: Option<PathBuf>,
}

#[derive(Args)]
pub struct CharterArgs {
    /// The organisation's folder. Keep it offline
    pub folder: PathBuf,
    /// A file with its passphrase [default: ask at the terminal]
    #[arg(long, global = true, value_name = "FILE")]
    pub passphrase_file: Option<PathBuf>,
    #[command(subcommand)]
    pub command: CharterCommand,
}

#[derive(Subcommand)]
pub enum CharterCommand {
    /// Make a new organisation
    Create { name: String },
    /// Sign someone's name and role, and print their enrolment
    Certify {
        /// The card of their device
        card: String,
        #[arg(long)]
        name: String,
        #[arg(long, default_value = "")]
        role: String,
        /// Let them enrol others, and revoke any device
        #[arg(long)]
        officer: bool,
    },
    /// Print a revocation, for `tidewater org take` on any node
    Revoke {
        person: String,
        /// How long ago its owner last had it. If in doubt, say more
        #[arg(long, value_name = "AGE", default_value = "1h", value_parser = age)]
        since: u32,
        /// Also take back every revocation that this device has signed as an officer's
        #[arg(long)]
        rule: bool,
        /// But not this one, as `tidewater org revocations` prints it. It can be given several times
        #[arg(long, value_name = "NOTICE", requires = "rule")]
        uphold: Vec<String>,
        /// Go on although the register lacks that ID, as it does for those whom an officer has enrolled
        #[arg(long)]
        unknown: bool,
    },
    /// Print a notice that lets an officer sign 256 more, for `tidewater org take` on their node
    Renew {
        officer: String,
        /// Go on although the register lacks that ID
        #[arg(long)]
        unknown: bool,
    },
}

#[derive(Args)]
pub struct Retry {
    // As for the key of `SendArgs`, but for an update.
    /// Makes it safe to run this again: one key makes one change
    #[arg(long, global = true, value_name = "KEY")]
    retry_key: Option<String>,
}

impl Retry {
    /// What to put after a path.
    pub fn query(&self) -> String {
        let escaped = |key: &String| key.bytes().map(|b| format!("%{b:02X}")).collect::<String>();
        self.retry_key.as_ref().map_or(String::new(), |key| format!("?retry_key={}", escaped(key)))
    }
}

#[derive(Args)]
pub struct UnsentArgs {
    pub group: String,
    /// Send this one now, as a new message
    #[arg(long, value_name = "MESSAGE")]
    pub send: Option<MessageId>,
    /// Discard this one
    #[arg(long, value_name = "MESSAGE", conflicts_with = "send")]
    pub discard: Option<MessageId>,
}

#[derive(Args)]
pub struct SendArgs {
    pub group: String,
    /// The text [default: all of stdin, or none beside a file]
    pub text: Option<String>,
    /// A file to send with it, of up to 10 MB. It goes as it is, with any metadata
    #[arg(long, value_name = "PATH")]
    pub file: Option<PathBuf>,
    /// Go ahead of other traffic, and alert the readers
    #[arg(long)]
    pub urgent: bool,
    /// Someone whom it is meant for above all. It can be given several times
    #[arg(long, value_name = "PERSON")]
    pub mention: Vec<String>,
    /// Ask `everyone`, or those `mentioned`, to acknowledge it
    #[arg(long, value_name = "WHO", value_parser = addressees)]
    pub acknowledge: Option<Addressees>,
    /// The message that this one answers
    #[arg(long, value_name = "MESSAGE")]
    pub reply_to: Option<MessageId>,
    /// Where you are, in degrees
    #[arg(long, value_name = "LAT,LON", value_parser = super::position::parse, allow_hyphen_values = true)]
    pub position: Option<Position>,
    // With a key, a send that is repeated after a lost answer makes no second message; how often
    // that happens was not measured. There is none by default, since only the caller knows that two
    // sends are one. Give one in any script that retries. It has no journal entry of its own;
    // `journal/phone.md` has the app's use of it.
    /// Makes it safe to run this again: one key sends one message
    #[arg(long, value_name = "KEY")]
    pub retry_key: Option<String>,
    /// Says that this key is new, so that after a lost disk the message does not wait for other members
    #[arg(long, requires = "retry_key")]
    pub first_try: bool,
}

#[derive(Args)]
pub struct ReadArgs {
    #[command(flatten)]
    pub events: EventArgs,
    /// Begin so many messages from the end [default: all; with --follow and no --json, 1000]
    #[arg(long, value_name = "N")]
    pub last: Option<u32>,
    /// Only what was sent or has arrived since then: "2027-01-08 06:00", 06:00, or 12h for so long ago
    #[arg(long, value_name = "TIME")]
    pub since: Option<String>,
    /// A time zone, such as America/Chicago [default: this device's]
    #[arg(long)]
    pub zone: Option<String>,
}

#[derive(Args)]
pub struct EventArgs {
    /// Only this group
    pub group: Option<String>,
    /// Start after this cursor
    #[arg(long, value_name = "CURSOR")]
    pub after: Option<u64>,
    /// Go on printing as more arrive
    #[arg(long, short)]
    pub follow: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum OnOff {
    On,
    Off,
}

#[derive(Args)]
pub struct IdentityArgs {
    /// The identity file [default: as for `tidewater node`]
    #[arg(long, global = true, value_name = "FILE")]
    pub identity: Option<PathBuf>,
    /// A file with the passphrase [default: ask at the terminal]
    #[arg(long, global = true, value_name = "FILE")]
    pub passphrase_file: Option<PathBuf>,
    /// A file with the passphrase to lock with, if that is another
    #[arg(long, global = true, value_name = "FILE")]
    pub new_passphrase_file: Option<PathBuf>,
    #[command(subcommand)]
    pub command: IdentityCommand,
}

#[derive(Subcommand)]
pub enum IdentityCommand {
    /// Show the ID, and whether the file is locked
    Show,
    /// Write a copy, locked with a passphrase
    Backup { file: PathBuf },
    /// Become the person in a backup. Groups and messages come back from other members
    Restore { file: PathBuf },
    // The lock is off by default, since a locked node can't come back from a power cut unless
    // someone types the passphrase or a file supplies it. With it, a device that is stolen while
    // off gives away neither its identity nor its store. Each start then runs Argon2id over 64 MiB
    // three times; neither that time nor the gain was measured. Turn it on for a device that may be
    // stolen. See `journal/local-secrets.md`.
    /// Require a passphrase to start the node
    Lock,
    /// Stop requiring one
    Unlock,
}

fn addressees(text: &str) -> Result<Addressees, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "write `everyone` or `mentioned`")
}

fn age(text: &str) -> Result<u32, &'static str> {
    let seconds = |(unit, seconds): (char, u32)| {
        text.strip_suffix(unit)?.parse::<u32>().ok()?.checked_mul(seconds)
    };
    let age = [('s', 1), ('m', 60), ('h', 3600), ('d', 86_400)].into_iter().find_map(seconds);
    age.filter(|&age| age <= MAX_LOSS_AGE_S).ok_or("write an age such as 20m, 6h or 2d, up to 14d")
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn the_grammar_has_no_conflicts() {
        Cli::command().debug_assert();
    }
}
