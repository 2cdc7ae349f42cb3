//! How what waited in the page of an earlier [ticket](crate::ticket) gets to the page of this run's.
//!
//! Such a page stores its unsent texts sealed under the token, which it forgets with a reload. It can
//! then neither open nor send them, and the new link is of another origin. So it leaves them here, and a page
//! that has the token collects them. They are only in memory: the first page keeps each until it is collected.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
};

use axum::{extract::State, http::StatusCode};
use serde::{Deserialize, Serialize};

use super::guard::Tokens;
use crate::api::{Json, Problem, Reply};

/// A browser stores about 5 MB for one page. Once the node holds that much, the next page has to wait.
pub(super) const MAX_PARCEL_BYTES: usize = 6 << 20;

/// By their proofs. One that has been collected is none.
#[derive(Default)]
pub(super) struct Parcels(Mutex<BTreeMap<String, Option<Parcel>>>);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Parcel {
    sealed: String,
    /// That a page with the token has made it.
    proof: String,
}

impl Parcels {
    fn all(&self) -> MutexGuard<'_, BTreeMap<String, Option<Parcel>>> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }
}

/// A page's come together, or a later message could be sent before an earlier one.
#[derive(Deserialize)]
pub(super) struct Left {
    parcels: Vec<Parcel>,
}

/// Takes parcels from a page with no token, and says whether all have been collected.
pub(super) async fn leave(
    State(Tokens { local, .. }): State<Tokens>,
    Json(Left { parcels }): Json<Left>,
) -> Reply<bool> {
    if !parcels.iter().all(|it| local.has_signed(&format!("parcel {}", it.sealed), &it.proof)) {
        let advice = "this was sealed under another token; write it again";
        return Err(Problem::new(StatusCode::UNAUTHORIZED, "bad_token", advice));
    }
    let mut all = local.parcels.all();
    let are_collected = parcels.iter().all(|it| matches!(all.get(&it.proof), Some(None)));
    if all.values().flatten().map(|it| it.sealed.len()).sum::<usize>() <= MAX_PARCEL_BYTES {
        for parcel in parcels {
            all.entry(parcel.proof.clone()).or_insert(Some(parcel));
        }
    }
    Ok(Json(are_collected))
}

#[derive(Deserialize)]
pub(super) struct Collected {
    proofs: Vec<String>,
}

/// Lets go of those that a page has stored, and gives it the others.
pub(super) async fn collect(
    State(Tokens { local, .. }): State<Tokens>,
    Json(Collected { proofs }): Json<Collected>,
) -> Json<Vec<Parcel>> {
    let mut all = local.parcels.all();
    for proof in proofs {
        all.entry(proof).and_modify(|it| *it = None);
    }
    Json(all.values().flatten().cloned().collect())
}
