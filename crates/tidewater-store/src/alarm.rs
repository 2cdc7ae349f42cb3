//! A thread that does one job whenever its time has come.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Instant;

/// Dropping it ends the thread, and waits for a job that is under way.
pub(crate) struct Alarm {
    running: Option<(Sender<Instant>, JoinHandle<()>)>,
}

impl Alarm {
    pub fn spawn(name: &str, job: impl Fn() + Send + 'static) -> io::Result<Alarm> {
        let (sender, requests) = mpsc::channel::<Instant>();
        let thread = thread::Builder::new().name(name.to_owned()).spawn(move || {
            while let Ok(mut due) = requests.recv() {
                loop {
                    match requests.recv_timeout(due.saturating_duration_since(Instant::now())) {
                        Ok(another) => due = due.min(another),
                        Err(RecvTimeoutError::Timeout) => break,
                        Err(RecvTimeoutError::Disconnected) => return,
                    }
                }
                job();
            }
        })?;
        Ok(Alarm { running: Some((sender, thread)) })
    }

    /// Has the job start between now and `due`. One run serves all requests made before it.
    pub fn ring_by(&self, due: Instant) {
        if let Some((sender, _)) = &self.running {
            sender.send(due).expect("the job panicked");
        }
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.running.take() {
            drop(sender);
            // A panic in the job has been printed already.
            let _ = thread.join();
        }
    }
}
