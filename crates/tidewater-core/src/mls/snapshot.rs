//! The library's group as bytes, and back.
//!
//! At 500 members that is 230 KB, and going there and back costs more than processing a commit. So
//! the bytes are never copied without need, and a new snapshot stays *warm*: it still has the group
//! that it was made of, for whatever comes next.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex},
};

use mls_rs::{Group, GroupStateStorage};
use mls_rs_core::group::{EpochRecord, GroupState};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroizing;

use super::{
    Config,
    crypto::{Seeded, lock},
};
use crate::codec::Bytes;

type Secret = Zeroizing<Vec<u8>>;

/// A group that can be worked on, and the handles by which it is told and asked things.
pub struct Thawed {
    pub group: Group<Config>,
    pub hatch: Hatch,
    pub crypto: Seeded,
}

/// A group that stays as it is. Clones share it, and the last one zeroes it.
#[derive(Clone)]
pub struct Snapshot {
    bytes: Arc<Secret>,
    warm: Arc<Mutex<Option<Box<Thawed>>>>,
}

impl Snapshot {
    pub fn of(mut thawed: Thawed) -> Option<Snapshot> {
        thawed.group.write_to_storage().ok()?;
        let bytes = Arc::new(lock(&thawed.hatch.0).take()?);
        Some(Snapshot { bytes, warm: Arc::new(Mutex::new(Some(Box::new(thawed)))) })
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// The group, if this is still warm. It is cold afterwards.
    pub fn take_warm(&self) -> Option<Thawed> {
        lock(&self.warm).take().map(|thawed| *thawed)
    }

    /// Leaves a copy for the library to load.
    pub fn put_in(&self, hatch: &Hatch) {
        *lock(&hatch.0) = Some(Secret::clone(&self.bytes));
    }
}

impl Serialize for Snapshot {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for Snapshot {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Snapshot, D::Error> {
        let bytes = Arc::new(Bytes::deserialize(deserializer)?.into_vec().into());
        Ok(Snapshot { bytes, warm: Arc::default() })
    }
}

/// What the library takes for its storage. It holds one group's bytes until they are taken out.
#[derive(Clone, Default)]
pub struct Hatch(Arc<Mutex<Option<Secret>>>);

impl GroupStateStorage for Hatch {
    type Error = Infallible;

    fn state(&self, _: &[u8]) -> Result<Option<Secret>, Infallible> {
        Ok(lock(&self.0).take())
    }

    fn write(
        &mut self,
        state: GroupState,
        _: Vec<EpochRecord>,
        _: Vec<EpochRecord>,
    ) -> Result<(), Infallible> {
        *lock(&self.0) = Some(state.data);
        Ok(())
    }

    fn epoch(&self, _: &[u8], _: u64) -> Result<Option<Secret>, Infallible> {
        Ok(None)
    }

    fn max_epoch_id(&self, _: &[u8]) -> Result<Option<u64>, Infallible> {
        Ok(None)
    }
}
