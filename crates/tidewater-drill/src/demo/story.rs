//! Who is in the demo, and what they say and do. All of it goes through the nodes' public API.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use data_encoding::BASE64;
use reqwest::Method;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Value, json};
use tidewater::api::messages::Accepted;
use tidewater_core::{
    GroupId,
    api::{Group, Standing},
    identity::Card,
};
use tokio::sync::watch;

use super::stage::{Me, POLL, Stage};
use crate::NodeIndex;

pub const NODES: NodeIndex = 12;

/// The west, then the east. The newcomer plays the first of each.
#[rustfmt::skip]
const CALL_SIGNS: [&str; NODES as usize] = [
    "Base", "Medic 1", "Boat 1", "Logistics", "Radio", "Drone 1",
    "Medic 2", "Search 4", "Shelter 9", "Water 1", "Ferry", "Engineer",
];

/// They start outside the group, so that each side has someone to add.
const SPARE: [&str; 2] = ["Drone 1", "Engineer"];

/// Who changes whose membership. The west's branch gets the longer, so the east's removal loses.
const CHANGES: [(&str, &str); 3] = [("Base", "Drone 1"), ("Base", "Radio"), ("Medic 2", "Ferry")];

/// How many lines of the chatter are there when the page opens.
const OPENING_LINES: usize = 3;
/// Lines that crossed in the air could be shown in either order.
const TIME_TO_HEAR: Duration = Duration::from_millis(200);
/// What a camp takes to put all that a stick has brought in one epoch.
const TIME_TO_COMMIT: Duration = Duration::from_secs(4);
const CHATTER_EVERY: Duration = Duration::from_secs(5);
const CHATTER: [(&str, &str); 16] = [
    ("Logistics", "The bridge on Route 7 is closed. Use the ferry landing."),
    ("Search 4", "Copy. Starting on the streets behind the market."),
    ("Boat 1", "Water at the landing is down 20 cm since noon."),
    ("Shelter 9", "We have 140 people here, and room for 60 more."),
    ("Medic 1", "Two patients stable, ready for transport."),
    ("Water 1", "The pump at the school is running again."),
    ("Radio", "The mast on the hill has about six hours of battery."),
    ("Ferry", "Next crossing in 15 minutes."),
    ("Drone 1", "The coast road is clear as far as the church."),
    ("Search 4", "Market streets are done. No one found."),
    ("Logistics", "Fuel and 200 blankets are on the next truck."),
    ("Engineer", "The clinic's roof is sound. You can go in."),
    ("Boat 1", "Taking six people off the warehouse roof."),
    ("Shelter 9", "We are short of infant formula."),
    ("Medic 1", "Who has spare splints?"),
    ("Water 1", "Chlorine is good in all three tanks."),
];

const BRIEF: &str = "Staging is at the school. Radio on channel 4. Check in on the hour.";

/// Who sends which file before that, with its preview. The voice is synthetic, and the picture is `sketch.svg`.
const FILES: [(&str, &str, &[u8], &[u8]); 3] = [
    ("Shelter 9", "supplies.csv", b"item,needed\nblankets,200\ninfant formula,40\n", &[]),
    (
        "Logistics",
        "sketch.jpg",
        include_bytes!("files/sketch.jpg"),
        include_bytes!("files/preview.jpg"),
    ),
    ("Boat 1", "voice-4s.ogg", include_bytes!("files/voice-4s.ogg"), &[]),
];

fn node(call_sign: &str) -> NodeIndex {
    let position = CALL_SIGNS.iter().position(|each| *each == call_sign);
    position.expect("the story names only its own cast") as NodeIndex
}

/// Names everyone and forms the groups. Returns the one that the page shows.
pub async fn set_scene(stage: &Stage) -> Result<GroupId> {
    for name in CALL_SIGNS {
        let site = if stage.east().contains(node(name)) { "East" } else { "West" };
        command(stage, name, Method::PUT, "/v1/me/place", json!({ "site": site })).await?;
        command(stage, name, Method::PUT, "/v1/me", json!({ "name": name })).await?;
    }
    let north: Vec<_> = CALL_SIGNS.into_iter().filter(|name| !SPARE.contains(name)).collect();
    let formed = async {
        hand_over(stage).await?;
        found(stage, "North sector", &north).await
    };
    let group = tokio::time::timeout(Duration::from_secs(120), formed)
        .await
        .context("the groups did not form")??;
    let brief = json!({ "text": BRIEF, "extensions": [{ "pin": {} }] });
    command(stage, "Base", Method::POST, &format!("/v1/groups/{group}/messages"), brief).await?;
    tokio::time::sleep(TIME_TO_HEAR).await;
    for (who, name, bytes, preview) in FILES {
        let file = json!({ "name": name, "bytes": BASE64.encode(bytes), "preview": BASE64.encode(preview) });
        command(stage, who, Method::POST, &format!("/v1/groups/{group}/files"), file).await?;
        tokio::time::sleep(TIME_TO_HEAR).await;
    }
    for line in &CHATTER[..OPENING_LINES] {
        say(stage, group, line).await?;
        tokio::time::sleep(TIME_TO_HEAR).await;
    }
    fill_the_map(stage, group).await?;
    correct_a_slip(stage, group).await?;
    Ok(group)
}

/// Forms the group of everyone. The east's app joins late, and is given what was said before.
async fn hand_over(stage: &Stage) -> Result<()> {
    let early = Vec::from_iter(CALL_SIGNS.into_iter().filter(|&name| name != "Medic 2"));
    let group = found(stage, "All hands", &early).await?;
    say(stage, group, &("Base", "The night shift takes over at 18:00.")).await?;
    say(stage, group, &("Medic 1", "The insulin is in the school's kitchen.")).await?;
    tokio::time::sleep(TIME_TO_HEAR).await;
    admit(stage, group, &["Base", "Medic 2"]).await?;
    let (base, path) = (stage.client(node("Base"))?, format!("/v1/groups/{group}/handovers"));
    let hours = json!({ "to": [me(stage, "Medic 2").await?.id], "hours": 8 });
    let mut plan: Value = base.call(Method::POST, &format!("{path}/plan"), Some(hours)).await?;
    command(stage, "Base", Method::POST, &path, plan["handover"].take()).await
}

async fn fill_the_map(stage: &Stage, group: GroupId) -> Result<()> {
    let at = |north: i32, east: i32| json!({ "lat_e7": 112_440_000 + north * 10_000, "lon_e7": 1_250_035_000 + east * 10_000 });
    for (who, position) in [("Boat 1", at(6, 9)), ("Search 4", at(-4, 1)), ("Medic 1", at(1, -7))] {
        command(
            stage,
            who,
            Method::PUT,
            &format!("/v1/groups/{group}/location"),
            json!({ "hours": 24 }),
        )
        .await?;
        command(stage, who, Method::PUT, "/v1/location", json!({ "position": position })).await?;
    }
    let extensions = json!([{ "marker": { "symbol": "hazard" } }]);
    let marker =
        json!({ "text": "Route 7 bridge", "position": at(-1, 4), "extensions": extensions });
    command(stage, "Logistics", Method::POST, &format!("/v1/groups/{group}/messages"), marker)
        .await?;
    tokio::time::sleep(TIME_TO_HEAR).await;
    Ok(())
}

async fn correct_a_slip(stage: &Stage, group: GroupId) -> Result<()> {
    let (client, path) = (stage.client(node("Ferry"))?, format!("/v1/groups/{group}/messages"));
    let slip = json!({ "text": "We can take 40 people." });
    let Accepted { id } = client.call(Method::POST, &path, Some(slip)).await?;
    let extensions = json!([{ "revise": { "of": id } }]);
    let correction = json!({ "text": "We can take 14 people.", "extensions": extensions });
    command(stage, "Ferry", Method::POST, &path, correction).await
}

/// The first of `members` founds the group. Returns once all can write in it.
async fn found(stage: &Stage, name: &str, members: &[&str]) -> Result<GroupId> {
    #[derive(Deserialize)]
    struct Founded {
        id: GroupId,
    }

    let (founder, name) = (stage.client(node(members[0]))?, json!({ "name": name }));
    let Founded { id } = founder.call(Method::POST, "/v1/groups", Some(name)).await?;
    admit(stage, id, members).await.map(|()| id)
}

/// The first of `members` adds the others. Returns once all can write.
async fn admit(stage: &Stage, id: GroupId, members: &[&str]) -> Result<()> {
    let mut cards = Vec::new();
    for member in &members[1..] {
        cards.push(me(stage, member).await?.card);
    }
    add(stage, members[0], id, &cards).await?;
    // A joiner's messages wait while it listens, and the opening lines would overtake each other.
    let can_speak = |group: Group| group.standing == Standing::Member && group.waiting.is_none();
    for member in members {
        while !group_at(stage, member, id).await.is_ok_and(can_speak) {
            tokio::time::sleep(POLL).await;
        }
        command(stage, member, Method::POST, &format!("/v1/groups/{id}/accept"), json!({})).await?;
    }
    Ok(())
}

/// Goes on while the page is open. An app opens at the first unread message, so whoever came late
/// to a long conversation would not see what the buttons do at the end of it.
pub async fn chatter(stage: Arc<Stage>, group: GroupId) {
    for line in CHATTER.iter().cycle().skip(OPENING_LINES) {
        stage.wait_for_a_look().await;
        // Someone who is not a member just now has no say, and the next one speaks instead.
        let pause =
            if say(&stage, group, line).await.is_ok() { CHATTER_EVERY } else { CHATTER_EVERY / 10 };
        tokio::time::sleep(pause).await;
    }
}

/// Base adds whoever comes with only a browser.
pub async fn welcome(stage: Arc<Stage>, group: GroupId, mut cards: watch::Receiver<String>) {
    let mut last = None;
    while cards.changed().await.is_ok() {
        let card = cards.borrow().clone();
        if let Ok(Card { profile, .. }) = Card::from_text(&card)
            && last != Some(profile.person)
            && add(&stage, "Base", group, &[card]).await.is_ok()
        {
            last = Some(profile.person);
        }
    }
}

/// Adds those who are out and removes those who are in, so that it can be done again and again.
pub async fn change_members(stage: &Stage, group: GroupId) -> Result<()> {
    for (starter, subject) in CHANGES {
        let Me { id, card, .. } = me(stage, subject).await?;
        if group_at(stage, starter, group).await?.members.iter().any(|member| member.id == id) {
            let path = format!("/v1/groups/{group}/members/{id}");
            command(stage, starter, Method::DELETE, &path, json!({})).await?;
        } else {
            add(stage, starter, group, &[card]).await?;
        }
    }
    Ok(())
}

/// Takes a stick from the west to the east, and another back.
pub async fn carry_mail(stage: &Stage) -> Result<()> {
    for (from, to) in [("Base", "Medic 2"), ("Medic 2", "Base")] {
        let file = stage.client(node(from))?.post_bytes("/v1/mail/write", Vec::new()).await?;
        stage.client(node(to))?.post_bytes("/v1/mail/load", file).await?;
        tokio::time::sleep(TIME_TO_COMMIT).await;
    }
    Ok(())
}

async fn say(stage: &Stage, group: GroupId, (who, text): &(&str, &str)) -> Result<()> {
    let path = format!("/v1/groups/{group}/messages");
    command(stage, who, Method::POST, &path, json!({ "text": text })).await
}

async fn add(stage: &Stage, who: &str, group: GroupId, cards: &[String]) -> Result<()> {
    let path = format!("/v1/groups/{group}/members");
    command(stage, who, Method::POST, &path, json!({ "cards": cards })).await
}

async fn me(stage: &Stage, who: &str) -> Result<Me> {
    Ok(stage.client(node(who))?.get("/v1/me").await?)
}

async fn group_at(stage: &Stage, who: &str, group: GroupId) -> Result<Group> {
    Ok(stage.client(node(who))?.get(&format!("/v1/groups/{group}")).await?)
}

async fn command(stage: &Stage, who: &str, method: Method, path: &str, body: Value) -> Result<()> {
    let answer = stage.client(node(who))?.call(method, path, Some(body)).await;
    answer.map(|IgnoredAny| ()).with_context(|| format!("{who} could not do it"))
}
