//! Structured logs on stderr. They hold IDs and counts: never a secret, a name or a message's text.

use std::io::{IsTerminal, stderr};

use anyhow::{Context, Result};
use tidewater_core::api::{Event, Happening};
use tracing::{debug, info, warn};
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

use crate::config::Settings;

/// Starts logging as the settings say.
pub fn start(settings: &Settings) -> Result<()> {
    let filter = settings.log.as_deref().unwrap_or("info");
    let filter: Targets = filter.parse().with_context(|| {
        format!("{filter:?} is no log filter; try `debug`, or `warn,tidewater_core=debug`")
    })?;
    // A log on a full disk must not take the node down with it.
    let lines = fmt::layer().with_writer(stderr).log_internal_errors(false);
    let lines = if settings.log_json {
        lines.json().flatten_event(true).boxed()
    } else {
        lines.with_ansi(stderr().is_terminal()).boxed()
    };
    Ok(tracing_subscriber::registry().with(lines).with(filter).try_init()?)
}

/// Logs an event. Each field is picked by hand, so that no content can slip in.
pub(crate) fn event(event: &Event) {
    let group = event.group;
    match &event.what {
        Happening::Standing(standing) => info!(?group, ?standing, "this node's place changed"),
        Happening::Update(update) => {
            info!(?group, id = ?update.id, kind = ?update.kind, state = ?update.state, "update");
        }
        Happening::Epoch(epoch) => debug!(?group, id = ?epoch.id, via = ?epoch.via, "new epoch"),
        Happening::Seat(seat) => debug!(?group, person = ?seat.person, state = ?seat.state, "seat"),
        Happening::Shown(message) => {
            debug!(?group, id = ?message.id, "message shown");
            tracing::trace!(target: "hops", "shows {:?}", message.id);
        }
        Happening::Ahead(message) => debug!(?group, id = ?message.id, "message offered ahead"),
        Happening::Late(message) => debug!(?group, id = ?message.id, "message came late"),
        Happening::Unreadable(sender) => debug!(?group, ?sender, "a message can't be opened"),
        Happening::Accepted(message) => debug!(?group, id = ?message.id, "message accepted"),
        Happening::Marked(it) => debug!(?group, id = ?it.id, "message marked"),
        Happening::Cleared(it) => debug!(?group, id = ?it.id, "message cleared of its mark"),
        Happening::Dated(it) => debug!(?group, id = ?it.id, "message dated anew"),
        Happening::Delivery(own) => debug!(?group, id = ?own.id, state = ?own.state, "delivery"),
        Happening::Acknowledged(it) => debug!(?group, id = ?it.id, "message acknowledged"),
        Happening::Keeping(it) => {
            info!(?group, keep_s = it.keep_s, "messages are kept for another time")
        }
        Happening::Expired(it) => debug!(?group, it.messages, it.unsaved, "messages expired"),
        Happening::Deleted => debug!(?group, "group deleted"),
        Happening::Named(_) => debug!(?group, "group renamed"),
        Happening::Discarded(id) => debug!(?group, ?id, "discarded"),
        Happening::Asked => info!(?group, "the user's question about members has changed"),
        Happening::NamedBy(by) => debug!(?group, ?by, "by a member"),
        Happening::Authority(it) => {
            info!(?group, admins = ?it.admins, claimant = ?it.claimant, "admins")
        }
        Happening::RemovalFell(it) | Happening::RemovalMissed(it) => {
            warn!(?group, person = ?it.person, by = ?it.by, "a removal did not count");
        }
        Happening::Parted(person) => warn!(?group, ?person, "a member is with the other side"),
        Happening::Lost(it) => warn!(?group, person = ?it.person, "a device is lost"),
        Happening::Replaced(it) => {
            info!(?group, old = ?it.old, new = ?it.new, "a device is replaced")
        }
        Happening::Reinstated(it) => info!(?group, person = ?it.person, "a seat is taken back"),
        Happening::Twins(twins) => {
            warn!(?group, sender = ?twins.sender, "two messages were signed under one number");
        }
    }
}
