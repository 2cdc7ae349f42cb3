//! Reading the body of an upload, so that any number at once take little memory.
//!
//! A file's key follows from all of its bytes, and no plain byte may touch the disk. So a file is in memory once: its JSON
//! is read, decoded and sealed in one buffer. The long ones take turns, and the rest wait unread in their sockets.

use std::{ops::Range, pin::pin, time::Duration};

use axum::{
    body::{Body, HttpBody},
    http::StatusCode,
};
use data_encoding::BASE64;
use futures_util::{
    StreamExt,
    future::{Either, select},
};
use serde::Deserialize;
use tidewater_core::api::{Error, MAX_FILE_BYTES};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{Api, MAX_BODY_BYTES, Problem, files::Upload, strict::Object};

/// The longest file in base64, and as much again as any other request may have.
const MAX_UPLOAD_BYTES: usize = MAX_FILE_BYTES.div_ceil(3) * 4 + MAX_BODY_BYTES;
/// An upload that others may be waiting for is given up once nothing of it has come for this long.
const STALL: Duration = Duration::from_secs(120);
/// So much base64 is decoded at a time.
const CHUNK_BYTES: usize = 4 << 10;

/// The bytes of memory that are left for uploads: two of the longest, so that one comes while another is synced.
static ROOM: Semaphore = Semaphore::const_new(2 * MAX_UPLOAD_BYTES);

/// An upload's room in memory, until it is dropped.
pub(crate) type Turn = SemaphorePermit<'static>;

/// Waits for room, and reads a body. One that is no longer than any other request may be waits for none.
pub(crate) async fn receive(api: &Api, body: Body) -> Result<(Vec<u8>, Turn), Problem> {
    let hint = body.size_hint();
    (hint.lower() <= MAX_UPLOAD_BYTES as u64).then_some(()).ok_or(Error::FileTooLong)?;
    let most = hint.upper().unwrap_or(u64::MAX).min(MAX_UPLOAD_BYTES as u64) as usize;
    let price = if most > MAX_BODY_BYTES { most } else { 0 };
    let turn = ROOM.acquire_many(price as u32).await.expect("it is never closed");
    let (mut json, mut chunks) = (Vec::with_capacity(most), body.into_data_stream());
    loop {
        match select(pin!(chunks.next()), api.host.sleep(STALL)).await {
            Either::Left((None, _)) => return Ok((json, turn)),
            Either::Left((Some(Ok(chunk)), _)) if json.len() + chunk.len() <= most => {
                json.extend_from_slice(&chunk);
            }
            Either::Left(_) => return Err(Error::FileTooLong.into()),
            Either::Right(_) => {
                let advice = "the body did not come; try again";
                return Err(Problem::new(StatusCode::REQUEST_TIMEOUT, "bad_body", advice));
            }
        }
    }
}

/// An upload without its `bytes`, and those, decoded.
pub(crate) fn parse(json: Vec<u8>) -> Result<(Upload, Vec<u8>), Problem> {
    let Some(span) = span_of_bytes(&json) else {
        let axum::Json(Object(mut upload)) = axum::Json::<Object<Upload>>::from_bytes(&json)?;
        drop(json);
        let text = std::mem::take(&mut upload.bytes).into_bytes();
        return Ok((upload, decode(0..text.len(), text)?));
    };
    let rest = [&json[..span.start], &json[span.end..]].concat();
    let axum::Json(Object(upload)) = axum::Json::from_bytes(&rest)?;
    Ok((upload, decode(span, json)?))
}

/// Where the text of `bytes` is, unless it has escapes or the body is malformed.
fn span_of_bytes(json: &[u8]) -> Option<Range<usize>> {
    #[derive(Deserialize)]
    struct Bulk<'a> {
        bytes: &'a str,
    }
    let Object(Bulk { bytes }) = serde_json::from_slice(json).ok()?;
    let start = bytes.as_ptr().addr() - json.as_ptr().addr();
    Some(start..start + bytes.len())
}

/// Decodes the base64 in a span of a buffer, into its start.
pub(crate) fn decode(span: Range<usize>, mut buffer: Vec<u8>) -> Result<Vec<u8>, Problem> {
    let mut length = 0;
    for from in span.clone().step_by(CHUNK_BYTES) {
        let chunk = &buffer[from..span.end.min(from + CHUNK_BYTES)];
        let plain = BASE64.decode(chunk).map_err(|mut error| {
            error.position += from - span.start;
            let detail = format!("expected base64: {error}");
            Problem::malformed(StatusCode::UNPROCESSABLE_ENTITY, "bad_body", &detail)
        })?;
        buffer[length..][..plain.len()].copy_from_slice(&plain);
        length += plain.len();
    }
    buffer.truncate(length);
    Ok(buffer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_the_same_wherever_its_field_is_and_however_that_is_escaped() {
        let plain = Vec::from_iter((0..3 * CHUNK_BYTES + 1).map(|it| (it % 256) as u8));
        let text = BASE64.encode(&plain);
        for text in [text.replace('/', "\\/").replace('+', "\\u002B"), text] {
            for json in [
                format!(r#"{{"bytes":"{text}","name":"a"}}"#),
                format!(r#"{{"name":"a", "message":{{"text":"\"bytes\":"}}, "bytes" : "{text}"}}"#),
            ] {
                let (upload, bytes) = parse(json.into_bytes()).unwrap();
                assert_eq!((&upload.name[..], &bytes), ("a", &plain));
            }
        }
    }

    #[test]
    fn what_is_no_upload_is_refused() {
        for json in [
            r#"{"name":"a","bytes":"AAA"}"#,
            r#"{"name":"a","bytes":"AA!A"}"#,
            r#"{"name":"a","bytes":"AAAA","urgnt":true}"#,
            r#"{"name":"a","bytes":"AAAA","bytes":"AAAA"}"#,
            r#"{"bytes":"AAAA"}"#,
            r#"["a","AAAA"]"#,
        ] {
            assert!(parse(json.into()).is_err(), "{json}");
        }
    }
}
