//! Hands public files to a device that has no reason to trust this one yet, over plain HTTP and
//! only while a command runs. The device checks what it got against a digest on this screen.

use std::{
    net::{IpAddr, SocketAddr, TcpListener},
    thread,
};

use anyhow::{Context, Result, bail};
use axum::{Router, body::Bytes, http::header, response::Html, routing::get};
use qrcode::{EcLevel, QrCode, render::unicode::Dense1x2};

use crate::addresses;

/// Fixed, so that a firewall can be opened for it. If it is taken, any other is used.
const PORT: u16 = 4750;

pub struct File {
    pub name: String,
    pub content_type: &'static str,
    pub bytes: Bytes,
}

/// Serves `body` as a page, and the files beside it, until the process ends. Gives the link.
pub fn serve(ip: IpAddr, body: &str, files: Vec<File>) -> Result<String> {
    let listener = TcpListener::bind((ip, PORT)).or_else(|_| TcpListener::bind((ip, 0)));
    let listener = listener.with_context(|| format!("{ip} is not an address of this machine"))?;
    listener.set_nonblocking(true)?;
    let link = format!("http://{}/", listener.local_addr()?);

    let page = Html(include_str!("handout/frame.html").replace("{body}", body));
    let mut router = Router::new().route("/", get(page));
    for File { name, content_type, bytes } in files {
        let file = ([(header::CONTENT_TYPE, content_type)], bytes);
        router = router.route(&format!("/{name}"), get(file));
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let server = async { axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await };
    thread::spawn(move || runtime.block_on(server));
    Ok(link)
}

/// This machine's IPv4 address, if there is no doubt which is meant.
pub fn only_address() -> Result<IpAddr> {
    let all: Vec<IpAddr> =
        addresses::of_this_machine().into_iter().filter(IpAddr::is_ipv4).collect();
    match all[..] {
        [ip] => Ok(ip),
        _ => {
            bail!("say with --address where the other device finds this machine, which has {all:?}")
        }
    }
}

/// An address, with or without its port.
pub fn with_port(text: &str, port: u16) -> Result<SocketAddr, &'static str> {
    let bare = |_| text.parse().map(|ip| SocketAddr::new(ip, port));
    text.parse().or_else(bare).map_err(|_| "give an IP address, such as 192.168.4.1")
}

/// A link as a QR code, and below it as text. The code is black on white in any terminal.
pub fn code(link: &str) -> String {
    let code = QrCode::with_error_correction_level(link, EcLevel::L).expect("a link is short");
    let rows = code.render::<Dense1x2>().build();
    let rows = rows.lines().map(|row| format!("\x1b[30;107m{row}\x1b[0m\n"));
    rows.chain([link.to_owned()]).collect()
}
