//! The first machine's copy of the history of one that may vanish.

use std::{fs, path::PathBuf};

use anyhow::{Result, ensure};
use tidewater_verdict::history::{Entry, Fault, Phase, Record, Writer};

use crate::{director::Comeback, scenario::NodeSet};

pub(super) struct Transcript {
    path: PathBuf,
    file: Writer,
    phase: Option<Phase>,
}

impl Transcript {
    pub fn create(path: PathBuf) -> Result<Transcript> {
        path.parent().map(fs::create_dir_all).transpose()?;
        Ok(Transcript { file: Writer::create(&path)?, path, phase: None })
    }

    pub fn write(&mut self, record: &Record) -> Result<()> {
        if let Entry::Phase(phase) = record.1 {
            self.phase = Some(phase);
        }
        Ok(self.file.write(record)?)
    }

    /// Makes it the machine's whole part: its open calls are lost, and its nodes were destroyed at
    /// its last record. After the load that would excuse what they had failed to do in time.
    pub fn end_in_destruction(mut self, machine: usize, nodes: &NodeSet) -> Result<()> {
        ensure!(self.phase == Some(Phase::Load), "a machine may vanish only during the load");
        self.file.flush()?;
        let (Comeback { cut_at, .. }, mut log) = Comeback::recall(&self.path)?;
        log.write(cut_at, Entry::Fault(Fault::Destroy(nodes.iter().collect())))?;
        let note = format!("Machine {machine} vanished. No attack used its disks.");
        log.write(cut_at, Entry::Note(note))?;
        log.close().map(drop)
    }
}
