//! Runs the user's program for each [alarm](crate::api::alarms), on a device with no screen.
//!
//! No shell is involved, and the program gets no arguments: what others have written is only in its environment.

use std::{
    path::{Path, PathBuf},
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, ensure};
use rustix::fs::{Access, access};
use tokio::process::Command;

use crate::{
    api::{
        Context,
        alarms::{Alarm, LONGEST_WAIT, RING_EVERY},
    },
    driver::rest,
};

/// The pause after the node has failed to say what rings, as while its disk is away.
const RETRY: Duration = Duration::from_secs(1);

/// A program that can be run.
pub struct Buzzer(PathBuf);

impl Buzzer {
    /// A mistake in the path is found now, and not at the first alarm.
    pub fn new(program: &Path) -> Result<Buzzer> {
        let advice =
            || format!("the buzzer {} can't be run; name an executable file", program.display());
        let path = std::path::absolute(program).with_context(advice)?;
        ensure!(path.is_file() && access(&path, Access::EXEC_OK).is_ok(), advice());
        Ok(Buzzer(path))
    }

    /// Runs it at each new alarm, every 10 s while any rings, and once for what chimes.
    pub async fn follow(self, api: Context) {
        let (mut tag, mut ringing) = (None, Vec::<Alarm>::new());
        let mut due_at = Instant::now();
        loop {
            let until_due = due_at.saturating_duration_since(Instant::now());
            let wait = if ringing.is_empty() { LONGEST_WAIT } else { until_due };
            let mut news = None;
            match api.alarms(tag.as_deref(), wait).await {
                Ok(mut alarms) => {
                    let is_new = |it: &&Alarm| ringing.iter().all(|old| old.id != it.id);
                    news = alarms.ringing.iter().find(is_new).cloned();
                    news = news.or(alarms.chimes.drain(..).next());
                    (tag, ringing) = (Some(alarms.tag), alarms.ringing);
                }
                // What was ringing goes on.
                Err(_) => rest(RETRY).await,
            }
            let repeat = ringing.first().filter(|_| due_at <= Instant::now());
            let Some(alarm) = news.as_ref().or(repeat) else { continue };
            if ringing.contains(alarm) {
                due_at = Instant::now() + RING_EVERY;
            }
            if let Err(error) = self.sound(alarm).await {
                tracing::warn!("the buzzer has failed: {error:#}");
            }
        }
    }

    /// One that is still running when the next ring is due is killed.
    async fn sound(&self, alarm: &Alarm) -> Result<()> {
        let run = Command::new(&self.0)
            .env("TIDEWATER_ALARM", alarm.kind.name())
            .env("TIDEWATER_GROUP", &alarm.group_name)
            .env("TIDEWATER_FROM", &alarm.sender_name)
            .env("TIDEWATER_TEXT", &alarm.text)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .status();
        let status = tokio::time::timeout(RING_EVERY, run).await.context("it took 10 s")??;
        ensure!(status.success(), "{status}");
        Ok(())
    }
}
