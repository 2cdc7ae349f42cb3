//! Real `tidewater` processes, with real sockets and disks, driven from outside.

mod bad_input;
mod chat;
mod harness;
mod locks;
mod orders;
#[cfg(target_os = "linux")]
mod organisation;
mod pressure;
mod strangers;
mod technician;
