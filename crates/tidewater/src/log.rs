//! Structured logs on stderr. They hold IDs and counts: never a secret, a name or a message's text.

use std::io::{IsTerminal, stderr};

use anyhow::{Context, Result};
use tidewater_core::api::{Event, Happening};
use tracing::{debug, info, warn};
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

use crate::config::Settings;

/// The crates under `tidewater_core`, which a filter for the core covers too.
const UNDER_THE_CORE: [&str; 9] =
    ["base", "keys", "link", "records", "membership", "messages", "mail", "wire", "mesh"];

/// Starts logging as the settings say.
pub fn start(settings: &Settings) -> Result<()> {
    let filter = filter(settings.log.as_deref().unwrap_or("info"))?;
    // A log on a full disk must not take the node down with it.
    let lines = fmt::layer().with_writer(stderr).log_internal_errors(false);
    let lines = if settings.log_json {
        lines.json().flatten_event(true).boxed()
    } else {
        lines.with_ansi(stderr().is_terminal()).boxed()
    };
    Ok(tracing_subscriber::registry().with(lines).with(filter).try_init()?)
}

/// Reads a filter such as `warn,tidewater_core=debug`. A crate that it names has that level.
fn filter(text: &str) -> Result<Targets> {
    let asked: Targets = text.parse().with_context(|| {
        format!("{text:?} is no log filter; try `debug`, or `warn,tidewater_core=debug`")
    })?;
    let in_core = asked.iter().filter_map(|(target, level)| {
        let module = target.strip_prefix("tidewater_core")?;
        Some(UNDER_THE_CORE.map(|name| (format!("tidewater_{name}{module}"), level)))
    });
    Ok(asked.clone().with_targets(in_core.flatten()).with_targets(asked.iter()))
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
        Happening::Briefed => debug!(?group, "the ledger names another brief"),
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

#[cfg(test)]
mod tests {
    use tracing::Level;

    use super::filter;

    #[test]
    fn a_filter_for_the_core_covers_the_crates_under_it() {
        let all = filter("warn,tidewater_mesh=info,tidewater_core=debug").unwrap();
        assert!(all.would_enable("tidewater_link::net", &Level::DEBUG));
        assert!(!all.would_enable("tidewater_mesh::transport", &Level::DEBUG));
        assert!(!all.would_enable("tidewater_store", &Level::INFO));

        let one_module = filter("tidewater_core::net=trace").unwrap();
        assert!(one_module.would_enable("tidewater_link::net::peer", &Level::TRACE));
        assert!(!one_module.would_enable("tidewater_keys::ledger", &Level::ERROR));
    }
}
