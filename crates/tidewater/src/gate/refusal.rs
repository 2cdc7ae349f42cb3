//! What a user is told when a gate or a desk can't do as asked.

use std::net::SocketAddr;

use axum::http::StatusCode;
use tidewater_api::Problem;

/// Why a gate or a desk was left as it was.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("can't listen at {0} ({1}); give an address of this machine whose port is free")]
    Address(SocketAddr, std::io::Error),
    #[error("this team's phones call port {0}; give the address with that port")]
    Port(u16),
    #[error(
        "this is no gate's key, or only a part of one; write it again with `tidewater gate key FILE` at the desk"
    )]
    BadKey,
    #[error(
        "this node has no gate's key; give it a desk's with `tidewater gate open FILE`, or make it the first desk with `tidewater desk open`"
    )]
    NoKey,
    #[error(
        "this key is of another team's desk; to shut out the present team's phones for good, stop the node and delete the file `gate` in its data folder"
    )]
    OtherTeam,
    #[error(
        "this node has only a gate's key; give it one from `tidewater gate key --desk`, or if every desk is lost, run `tidewater desk renew`"
    )]
    OnlyAGate,
    #[error(
        "this desk's key is from a copy, and a renewal may have retired it; give `tidewater gate open` a new `gate key --desk` from another desk, or run `tidewater desk renew`, or if no desk has been renewed since, `tidewater desk open --not-renewed`"
    )]
    FromCopy,
    #[error(
        "a plain desk is for a trial on one machine: it needs a loopback address, and a node with no gate's key"
    )]
    NotPlain,
    #[error("{}", crate::phones::Refusal::Clock)]
    Clock,
    #[error("{0:#}")]
    NoApp(anyhow::Error),
    #[error("{0:#}")]
    Failed(#[from] anyhow::Error),
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Problem {
        let (status, code) = match refusal {
            Refusal::Address(..) | Refusal::Port(_) | Refusal::NotPlain => {
                (StatusCode::BAD_REQUEST, "bad_address")
            }
            Refusal::BadKey => (StatusCode::BAD_REQUEST, "bad_gate_key"),
            Refusal::NoKey => (StatusCode::CONFLICT, "no_gate_key"),
            Refusal::OtherTeam => (StatusCode::CONFLICT, "other_gate_key"),
            Refusal::OnlyAGate => (StatusCode::CONFLICT, "no_desk_key"),
            Refusal::FromCopy => (StatusCode::CONFLICT, "desk_key_from_copy"),
            Refusal::Clock => (StatusCode::CONFLICT, "clock_not_set"),
            Refusal::NoApp(_) => (StatusCode::CONFLICT, "no_phone_program"),
            Refusal::Failed(_) => (StatusCode::SERVICE_UNAVAILABLE, "disk_failing"),
        };
        Problem::new(status, code, refusal)
    }
}
