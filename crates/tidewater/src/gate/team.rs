//! A team's key before any of its desks runs, and whether this machine could be one.

use std::net::{SocketAddr, TcpListener};

use super::{Keys, PORT, Refusal, everywhere, set_clock};
use crate::{api::Problem, server::page};

/// Finds out that a desk could open here, and holds its port meanwhile.
pub fn try_out(address: Option<SocketAddr>) -> Result<TcpListener, Problem> {
    page::Site::with_node("").map_err(Refusal::NoApp)?;
    set_clock()?;
    let address = address.unwrap_or(everywhere(PORT));
    Ok(TcpListener::bind(address).map_err(|error| Refusal::Address(address, error))?)
}

/// The key of a new team's desks, as [`Gate::open`](super::Gate::open) takes it.
pub fn new_key(port: u16) -> Result<String, Problem> {
    Ok(Keys::new(port, set_clock()?).map_err(Refusal::Failed)?.to_text())
}

/// Refuses an address at which a desk with this key could not open.
pub fn check_address(key: &str, address: Option<SocketAddr>) -> Result<(), Problem> {
    let keys = Keys::from_text(key).ok_or(Refusal::BadKey)?;
    let address = address.unwrap_or(everywhere(PORT));
    Ok(super::Saved::new(address, Some(keys)).address_or(Some(address)).map(drop)?)
}
