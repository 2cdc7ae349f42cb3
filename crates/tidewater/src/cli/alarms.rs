//! `tidewater alarms`: what rings, and the way to stop a buzzer.

use anyhow::Result;

use super::output::Output;
use crate::{
    api::{
        alarms::{Alarm, Alarms},
        groups::Done,
    },
    client::Client,
    names::isolated,
};

pub fn run(silence: bool, client: &Client, out: Output) -> Result<()> {
    let Alarms { ringing, .. } = client.get("/v1/alarms")?;
    if silence {
        client.delete::<Done>("/v1/alarms")?;
    }
    out.list(ringing, "Nothing rings.", |alarm| {
        let Alarm { kind, id, group_name, sender_name, text, .. } = alarm;
        let [group, sender] = [group_name, sender_name].map(|it| isolated(it));
        let state = if silence { " (silenced)" } else { "" };
        format!("{}{state}  {id}  [{group}] {sender}: {text}", kind.name().to_uppercase())
    })
}
