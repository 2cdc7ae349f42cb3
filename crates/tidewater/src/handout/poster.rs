//! The poster, as one page to print.

use std::sync::LazyLock;

use qrcode::{EcLevel, QrCode, render::svg};
use quick_xml::escape::escape;
use sha2::{Digest, Sha256};

use super::{LANGUAGES, best_language};
use crate::gate::poster::Poster;

const STYLE: &str = include_str!("poster.css");

/// Names the style in a content security policy. The app opens the page under its own.
pub static STYLE_SOURCE: LazyLock<String> =
    LazyLock::new(|| format!("'sha256-{}'", data_encoding::BASE64.encode(&Sha256::digest(STYLE))));

/// In the language that fits these wishes, which are written as in `Accept-Language`.
pub fn page(poster: &Poster, wishes: &str) -> String {
    let pages = &LANGUAGES[best_language(wishes)];
    let fingerprint = poster.fingerprint.as_deref().unwrap_or_default().replace(':', " ");
    // The organisation's name is someone's text, so it comes last, when nothing more is replaced.
    let body = (pages.poster.replace("{fingerprint}", &fingerprint))
        .replace("{first}", &poster.trust_link.as_deref().map(drawn).unwrap_or_default())
        .replace("{second}", &drawn(&poster.link))
        .replace("{organisation}", &escape(poster.organisation.as_deref().unwrap_or("Tidewater")));
    let (language, kind) = (pages.language, if fingerprint.is_empty() { "plain" } else { "whole" });
    format!(
        "<!doctype html>\n<html lang=\"{language}\"><meta charset=\"utf-8\"><title>Tidewater</title>\
         <style>{STYLE}</style><main class=\"{kind}\">\n{body}</main></html>\n"
    )
}

/// Paper gets creased and wet, so it has more to correct errors with than a code on a screen.
fn drawn(link: &str) -> String {
    let code = QrCode::with_error_correction_level(link, EcLevel::M).expect("a link is short");
    let image = code.render::<svg::Color>().build();
    let image = &image[image.find("<svg").unwrap_or_default()..];
    format!("<figure>{image}<figcaption>{}</figcaption></figure>", escape(link))
}
