//! `tidewater health`: every member by site, and then who needs attention.

use std::{
    collections::BTreeMap,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::Args;
use tidewater_core::api::{Concern, DeviceReport, LinkHealth, MemberHealth, MeshHealth};

use super::{
    lookup,
    output::{Output, ago, heard, short},
    warnings::lead,
};
use crate::{client::Client, names::one_line};

/// Between two looks: at first, and at most.
const PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));
/// So many take over a second to ask.
const MANY: usize = 20;

#[derive(Args)]
pub struct HealthArgs {
    /// Only this group's members [default: those of all your groups]
    group: Option<String>,
    /// List only those who need attention
    #[arg(long)]
    attention: bool,
    /// The longest to wait for answers. 500 members take about a minute, and 0 shows what is known
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    wait: u32,
}

pub fn run(args: &HealthArgs, client: &Client, out: Output) -> Result<()> {
    let group = args.group.as_ref().map(|it| lookup::group(client, it)).transpose()?;
    let path = group.map_or("/v1/health".to_owned(), |id| format!("/v1/health?group={id}"));
    let (began, mut health) = (Instant::now(), client.get::<MeshHealth>(&path)?);
    if health.to_ask > MANY && args.wait > 0 {
        out.note(&format!("asking {} members; `--wait 0` shows what is known", health.to_ask));
    }
    while health.to_ask > 0 && began.elapsed().as_secs() < args.wait.into() {
        sleep((began.elapsed() / 8).clamp(PAUSES.0, PAUSES.1));
        health = client.get(&path)?;
    }
    let summary = summary(&health);
    health.members.retain(|it| !args.attention || !it.concerns.is_empty());
    health.members.sort_by_cached_key(|it| (it.concerns.first().copied(), it.name.to_lowercase()));
    out.show(health, |health| {
        // What matters most comes last, where a terminal leaves it in sight.
        let mut sections = BTreeMap::<_, String>::new();
        for member in &health.members {
            let site = member.report.as_ref().and_then(|it| it.site.as_deref());
            let section = (!member.concerns.is_empty(), site.is_none(), site);
            *sections.entry(section).or_default() += &describe(member);
        }
        let sections = sections.into_iter().map(|((needs_attention, _, site), members)| {
            let site = site.map_or("No site known".to_owned(), one_line);
            format!("{site}{}\n{members}", if needs_attention { ": NEED ATTENTION" } else { "" })
        });
        sections.chain([summary]).collect()
    })
}

fn summary(MeshHealth { members, to_ask }: &MeshHealth) -> String {
    if members.is_empty() {
        return "This node is in no group.".to_owned();
    }
    let mut counts = BTreeMap::<Concern, usize>::new();
    members.iter().flat_map(|it| &it.concerns).for_each(|&it| *counts.entry(it).or_default() += 1);
    let in_reach = members.iter().filter(|it| it.is_in_reach);
    let oldest = in_reach.clone().filter_map(|it| it.heard_s_ago).max().unwrap_or(0);
    let mut text =
        format!("{} of {} in reach as of {}", in_reach.count(), members.len(), s_ago(oldest));
    text.extend(counts.into_iter().map(|(it, count)| format!("; {}: {count}", name(it))));
    text.extend((*to_ask > 0).then(|| format!("; still to ask: {to_ask}")));
    text
}

fn describe(member: &MemberHealth) -> String {
    let mut facts = Vec::from_iter(member.concerns.iter().map(|&it| name(it).to_uppercase()));
    facts.push(heard(member.heard_s_ago.map(|it| it.saturating_mul(1000))));
    if let Some(LinkHealth { age_s, is_relayed, round_trip_ms }) = member.link {
        let mut link = if is_relayed { "through another node" } else { "direct" }.to_owned();
        link.extend(round_trip_ms.map(|ms| format!(", {ms} ms")));
        link.extend((Some(age_s) != member.heard_s_ago).then(|| format!(", {}", s_ago(age_s))));
        facts.push(link);
    }
    if let Some(DeviceReport { age_s, clock_ahead_s, spare_mb, version, .. }) = &member.report {
        let clock = match clock_ahead_s.unsigned_abs() {
            ..90 => "agrees".to_owned(),
            _ => format!("{} most", lead(*clock_ahead_s)),
        };
        let disk = spare_mb.map_or("disk unknown".to_owned(), |mb| format!("{mb} MB spare"));
        facts.push(format!(
            "said {}: clock {clock}, {disk}, version {}",
            s_ago(*age_s),
            one_line(version)
        ));
    }
    format!("  {}  {}  {}\n", short(member.id), one_line(&member.name), facts.join("; "))
}

fn s_ago(seconds: u64) -> String {
    ago(seconds.saturating_mul(1000))
}

fn name(concern: Concern) -> &'static str {
    match concern {
        Concern::OtherWire => "incompatible version",
        Concern::TwoDevices => "on two devices",
        Concern::Silent => "no answer",
        Concern::NeverSeen => "never seen",
        Concern::LowDisk => "low disk",
        Concern::WrongClock => "wrong clock",
        Concern::OtherRelease => "other version",
        Concern::SilentPhone => "phone not answering",
    }
}
