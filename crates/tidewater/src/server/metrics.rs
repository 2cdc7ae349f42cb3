//! Metrics for Prometheus. They carry no labels that name a person or a group.

use std::sync::Arc;

use axum::{Extension, http::header, response::IntoResponse};
use prometheus_client::{
    metrics::{counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use tidewater_api::route;
use tidewater_core::api::{Group, Peer, Standing, Stats};

use crate::{
    api::{Api, Routes, groups},
    driver::Health,
};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(metrics))
}

/// Metrics in the OpenMetrics text format. They are served while the disk is failing, too.
#[utoipa::path(get, path = "/metrics", tag = "node",
    responses((status = OK, body = String, content_type = "application/openmetrics-text")))]
async fn metrics(api: Api, health: Extension<Arc<Health>>) -> impl IntoResponse {
    let seen =
        api.node.read(|node, now| Ok((node.stats(), groups::all(node, now)?, node.peers(now))));
    let seen = seen.await;

    let mut registry = Registry::with_prefix("tidewater");
    let is_up = ConstGauge::new(i64::from(seen.is_ok() && !api.node.is_read_only()));
    registry.register("up", "1 while the node runs, 0 while its disk is failing", is_up);
    register_health(&mut registry, &health);
    if let Some(hours) = api.node.space().full_in_hours {
        registry.register("disk_full_in_hours", "At the last day's rate", ConstGauge::new(hours));
    }
    if let Ok((stats, groups, peers)) = seen {
        register_counts(&mut registry, &stats);
        register_levels(&mut registry, &groups, &peers);
    }

    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string has room");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text)
}

fn register_health(registry: &mut Registry, health: &Health) {
    registry.register("sync_seconds", "Time to make writes durable", health.sync_seconds.clone());
    registry.register("disk_failures", "Failed syncs and openings", health.disk_failures.clone());
    registry.register(
        "send_failures",
        "Datagrams the system refused",
        health.send_failures.clone(),
    );
}

fn register_counts(registry: &mut Registry, stats: &Stats) {
    for (name, help, count) in [
        ("datagrams_sent", "Datagrams sent", stats.datagrams_sent),
        ("sent_bytes", "UDP payload sent", stats.bytes_sent),
        ("datagrams_received", "Datagrams that authenticated", stats.datagrams_received),
        ("received_bytes", "UDP payload that authenticated", stats.bytes_received),
        ("datagrams_rejected", "Forged, damaged or replayed datagrams", stats.datagrams_rejected),
        ("version_mismatches", "Handshakes in another wire format", stats.version_mismatches),
        ("retransmissions", "Datagrams sent again", stats.retransmissions),
        ("commits_made", "Commits made here", stats.commits_made),
        ("commits_processed", "Other members' commits processed", stats.commits_processed),
    ] {
        registry.register(name, help, ConstCounter::new(count));
    }
}

fn register_levels(registry: &mut Registry, groups: &[Group], peers: &[Peer]) {
    let sum = |of: fn(&Group) -> u64| groups.iter().map(of).sum::<u64>();
    let in_reach = peers.iter().filter(|peer| peer.in_reach).count();
    for (name, help, level) in [
        ("groups", "Groups with a seat", sum(|g| (g.standing != Standing::Out).into())),
        ("groups_waiting", "Groups whose send gate is shut", sum(|g| g.waiting.is_some().into())),
        ("schisms", "Groups in schism", sum(|g| (g.standing == Standing::Schism).into())),
        ("groups_short", "Groups that lack room", sum(|g| g.shortage.is_some().into())),
        ("flooding", "Members who send more than is taken", sum(|g| g.flooding.len() as u64)),
        ("two_faced", "Members who have signed twins", sum(|g| g.two_faced.len() as u64)),
        ("messages_to_go", "Messages known and not yet fetched", sum(|g| g.to_go)),
        ("old_states", "Superseded read keys held", sum(|g| g.old_states as u64)),
        ("peers", "People this node has tried to talk to", peers.len() as u64),
        ("peers_in_reach", "Those of them who answer", in_reach as u64),
    ] {
        registry.register(name, help, ConstGauge::new(level));
    }
}
