//! Hands public files to a device that has no reason to trust this one yet, over plain HTTP and
//! only while a command runs or a desk is open. The device checks what it got against a digest on this screen.

pub mod poster;

use std::{
    net::{IpAddr, SocketAddr, TcpListener},
    thread,
};

use anyhow::{Context, Result, bail};
use axum::{
    Router,
    body::Bytes,
    http::{HeaderMap, header},
    response::Html,
    routing::get,
};
use qrcode::{EcLevel, QrCode, render::unicode::Dense1x2};

use crate::addresses;

/// Fixed, so that a firewall can be opened for it. If it is taken, any other is used.
const PORT: u16 = 4750;

/// The pages in one language. They have no script, so they can't use the app's strings, but the
/// app's `strings.test.js` checks them along with those.
pub struct Pages {
    language: &'static str,
    pub trust: &'static str,
    pub share: &'static str,
    poster: &'static str,
}

/// The first is for a browser that asks for none of them.
const LANGUAGES: [Pages; 2] = [
    Pages {
        language: "en",
        trust: include_str!("handout/en/trust.html"),
        share: include_str!("handout/en/share.html"),
        poster: include_str!("handout/en/poster.html"),
    },
    Pages {
        language: "es",
        trust: include_str!("handout/es/trust.html"),
        share: include_str!("handout/es/share.html"),
        poster: include_str!("handout/es/poster.html"),
    },
];

pub struct File {
    pub name: String,
    pub content_type: &'static str,
    pub bytes: Bytes,
}

/// `body` as a page in the browser's language, and the files beside it.
pub fn site(body: impl Fn(&Pages) -> String, files: Vec<File>) -> Router {
    let frame = include_str!("handout/frame.html");
    let pages =
        LANGUAGES.map(|it| frame.replace("{language}", it.language).replace("{body}", &body(&it)));
    let page = move |headers: HeaderMap| async move {
        let wanted = headers.get(header::ACCEPT_LANGUAGE).and_then(|it| it.to_str().ok());
        let page = pages[best_language(wanted.unwrap_or_default())].clone();
        ([(header::VARY, "accept-language")], Html(page))
    };
    let mut router = Router::new().route("/", get(page));
    for File { name, content_type, bytes } in files {
        let file = ([(header::CONTENT_TYPE, content_type)], bytes);
        router = router.route(&format!("/{name}"), get(file));
    }
    router
}

/// The site from which a phone installs an authority's certificate.
pub fn of_certificate(der: Vec<u8>) -> Router {
    let content_type = "application/x-x509-ca-cert";
    let file = File { name: "tidewater.crt".into(), content_type, bytes: der.into() };
    site(|pages| pages.trust.to_owned(), vec![file])
}

/// Serves a site until the process ends. Gives the link.
pub fn serve(ip: IpAddr, router: Router) -> Result<String> {
    let listener = TcpListener::bind((ip, PORT)).or_else(|_| TcpListener::bind((ip, 0)));
    let listener = listener.with_context(|| format!("{ip} is not an address of this machine"))?;
    listener.set_nonblocking(true)?;
    let link = format!("http://{}/", listener.local_addr()?);

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let server = async { axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await };
    thread::spawn(move || runtime.block_on(server));
    Ok(link)
}

/// The place in [`LANGUAGES`] of the one that an `Accept-Language` header weighs highest.
fn best_language(header: &str) -> usize {
    let known = header.split(',').filter_map(|wish| {
        let (tag, weight) = wish.split_once(';').unwrap_or((wish, "q=1"));
        let weight: f32 = weight.trim().strip_prefix("q=")?.parse().ok()?;
        let language = tag.trim().split('-').next()?;
        let place = LANGUAGES.iter().position(|it| it.language.eq_ignore_ascii_case(language))?;
        (weight > 0.0).then_some((place, weight))
    });
    // Of equals, `min_by` gives the first.
    known.min_by(|a, b| b.1.total_cmp(&a.1)).map_or(0, |(place, _)| place)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_in_the_language_that_the_browser_likes_best() {
        let language = |header| LANGUAGES[best_language(header)].language;
        for header in ["es", "ES-mx,en", "fr, es-419;q=0.8, en;q=0.7", "en;q=0.2,es; q=0.9"] {
            assert_eq!(language(header), "es", "{header}");
        }
        for header in ["", "*", "fr", "en-GB,es", "es;q=0", "est", "es;q=much"] {
            assert_eq!(language(header), "en", "{header}");
        }
    }
}
