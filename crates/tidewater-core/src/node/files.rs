//! The commands on files.

use rand::RngExt;

use super::Node;
use crate::{
    api::{Content, Error, Extension, File, FileProgress, Message, Version},
    codec,
    copies::{self, Stake},
    files::{SealedFile, Sealer, bearers, catalogue::Entry},
    ids::{GroupId, MessageId},
    time::Now,
};

impl Node {
    /// Changes [`Config::file_cap_bytes`](crate::Config::file_cap_bytes) for this run.
    pub fn set_file_cap(&mut self, bytes: u64) {
        self.cx.vault.set_cap(bytes);
    }

    /// How much they take, and may.
    pub fn file_usage(&self) -> (u64, u64) {
        self.cx.vault.usage()
    }

    /// What seals the file of a message that will be sent with this retry key.
    pub fn sealer(&mut self, group: GroupId, retry_key: Option<&str>) -> Result<Sealer, Error> {
        if !self.has_sent(group, retry_key) {
            self.listed(group)?;
        }
        let tag = self.retry_tag(group, retry_key)?.unwrap_or_else(|| self.cx.rng.random());
        let own = self.cx.identity.derive_key("tidewater file keys");
        let secret = codec::hash("file secret", &(*own, group, tag)).into();
        let members = self.groups.get(group).map(|it| it.trusted(&self.cx)).unwrap_or_default();
        Ok(Sealer { group, sender: self.cx.me, secret, members })
    }

    /// Like [`Node::send_with`], for a message with a file, in the group that it was sealed for.
    pub fn send_file(
        &mut self,
        now: Now,
        SealedFile { file, label, blob }: SealedFile,
        content: Content,
        extensions: &[Extension],
        retry_key: Option<&str>,
    ) -> Result<MessageId, Error> {
        assert_eq!(label.sender, self.cx.me, "another node has sealed this file");
        self.cx.set_time(now);
        let is_named =
            |node: &Node| Entry::load(&node.cx.records, label.group, label.id()).is_some();
        // A retry needs no room.
        let is_here = self.cx.vault.is_whole(label.id())
            || self.cx.vault.put(&mut self.cx.records, self.cx.now, &label, &blob);
        let extensions = [extensions, &[Extension::File(file)]].concat();
        let sent = match is_here || is_named(self) || self.has_sent(label.group, retry_key) {
            true => self.send_with(now, label.group, content, &extensions, retry_key),
            false => Err(Error::FilesFull),
        };
        if let Some(permit) = copies::may_go(false, is_named(self).then_some(Stake::MayRead)) {
            self.cx.vault.erase(label.id(), permit);
        }
        sent
    }

    /// Whether a file may be of a message that this node [hides](Node::hides), since the user has once deleted its group.
    pub fn may_hide_file(&self, group: GroupId, message: MessageId) -> bool {
        let is_quoted = |it: &(_, _)| matches!(it.1, crate::messages::Origin::Quoted(_));
        self.has_deleted(group)
            && self.listed(group).is_ok()
            && Entry::of_message(&self.cx.records, group, message)
                .is_none_or(|it| !it.messages.iter().any(is_quoted))
    }

    /// A message's file, and the version that has brought it. The user's own count while they wait.
    pub fn file_of(&self, group: GroupId, message: &Message) -> Option<(MessageId, File)> {
        own_file(message).or_else(|| {
            message.revision().filter(|it| !it.is_withdrawn)?;
            self.latest_file(message.version(group))
        })
    }

    /// The same for a correction of this version that brings none.
    pub fn latest_file(&self, this: Version) -> Option<(MessageId, File)> {
        let mut waiting = self.waiting(this.group);
        waiting.retain(|it| {
            it.sender == this.sender && it.version(this.group).original == this.original
        });
        let sealed = || bearers::of(&self.cx.records, this).map(|it| (it.0, it.2));
        waiting.iter().rev().find_map(own_file).or_else(sealed)
    }

    /// How much of a message's file is here.
    pub fn file(&self, group: GroupId, message: MessageId) -> Result<FileProgress, Error> {
        self.listed(group)?.files.progress(&self.cx, group, message)
    }

    /// Has the rest fetched, however long that takes.
    pub fn fetch_file(
        &mut self,
        now: Now,
        id: GroupId,
        message: MessageId,
    ) -> Result<FileProgress, Error> {
        self.command(now, id, |group, cx| group.files.fetch(cx, id, message))?;
        self.file(id, message)
    }

    /// Up to a megabyte of a file that is whole, from an offset on. If that turns out to be damaged,
    /// it is fetched again.
    pub fn read_file(
        &mut self,
        now: Now,
        id: GroupId,
        message: MessageId,
        offset: u32,
    ) -> Result<Vec<u8>, Error> {
        self.command(now, id, |group, cx| group.files.read(cx, id, message, offset))
    }

    /// Makes room, if that is due.
    pub(super) fn tidy_files(&mut self) {
        if let Some(label) = self.cx.vault.tidy(&self.cx.records, self.cx.now) {
            self.groups.with(&mut self.cx, label.group, |it, cx| {
                it.files.evict(cx.now, label.id(), cx.vault.is_room_awaited())
            });
        }
    }
}

fn own_file(message: &Message) -> Option<(MessageId, File)> {
    Some((message.id, message.attachment()?.clone()))
}
