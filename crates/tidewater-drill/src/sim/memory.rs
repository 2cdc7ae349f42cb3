//! All that a node would still have if it were a thief's, and threw nothing away.

use std::{
    mem,
    sync::{
        Arc,
        mpsc::{self, Receiver, Sender},
    },
};

use tidewater_core::{Disk, Node, forensics::Handover};

use super::SimDisk;
use crate::director::Past;

type Frame = Vec<u8>;

#[derive(Default)]
pub(super) struct Memory {
    disks: Vec<SimDisk>,
    /// The keys that it sealed to others.
    pub handovers: Vec<Handover>,
    /// The two ends of the tap on its frames, once it is on.
    tap: Option<(Sender<Frame>, Receiver<Frame>)>,
}

impl Memory {
    /// Keeps a disk that the node has lost.
    pub fn keep(&mut self, disk: SimDisk) {
        self.disks.push(disk);
    }

    pub fn listen(&mut self) {
        self.tap.get_or_insert_with(mpsc::channel);
    }

    /// Taps a run of the node, if it is being listened to.
    pub fn attach(&self, node: &mut Node) {
        if let Some((tap, _)) = &self.tap {
            node.tap_frames(tap.clone());
        }
    }

    /// Hands over the frames so far, in a form that any thread can make a [`Past`] of.
    pub fn take_past(&mut self) -> impl Fn() -> Past + Sync + use<> {
        let frames = self.tap.iter().flat_map(|(_, frames)| frames.try_iter());
        let (frames, disks) = (Arc::new(frames.collect::<Vec<_>>()), self.disks.clone());
        let handovers = mem::take(&mut self.handovers);
        move || Past {
            handovers: handovers.clone(),
            disks: disks.iter().map(|disk| Box::new(disk.clone()) as Box<dyn Disk>).collect(),
            frames: frames.clone(),
        }
    }
}
