//! `tidewater orders`: the open orders of all groups.

use std::{thread, time::Duration};

use anyhow::Result;

use super::output::Output;
use crate::{
    api::orders::{AnswerCounts, OpenOrder},
    client::Client,
    names::{isolated, one_line},
};

pub fn list(wait_s: u32, client: &Client, out: Output) -> Result<()> {
    let mut all: Vec<OpenOrder> = client.post("/v1/orders", ())?;
    for _ in 0..wait_s {
        if all.iter().all(|it| it.answers.as_ref().is_none_or(|it| it.awaited == 0)) {
            break;
        }
        thread::sleep(Duration::from_secs(1));
        all = client.post("/v1/orders", ())?;
    }
    out.list(all, "No order is open.", |order| {
        let [group, sender] = [&order.group_name, &order.sender_name].map(|it| isolated(it));
        let mut states = Vec::from_iter(order.cancels.map(|it| format!("CANCELS {it}")));
        states.extend(order.is_unconfirmed.then(|| "MAY NO LONGER HOLD".to_owned()));
        states.extend(order.awaits_answer.then(|| "WAITS FOR YOU".to_owned()));
        if let Some(AnswerCounts { acknowledged, unable, awaited }) = order.answers {
            states.push(format!(
                "{acknowledged} of {} acknowledged",
                acknowledged + unable + awaited
            ));
            states.extend((unable > 0).then(|| format!("{unable} unable")));
        }
        let text = one_line(&order.content.text);
        format!("{}  ({}) [{group}] {sender}: {text}", order.id, states.join(", "))
    })
}
