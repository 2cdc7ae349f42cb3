//! Sending and fetching files at the command line.

use std::{
    fs::{self, OpenOptions},
    io::{self, IsTerminal, Read, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use data_encoding::BASE64;
use serde_json::json;
use tidewater_core::{
    MessageId,
    api::{File, FileProgress, FileState, MAX_FILE_BYTES},
};

use super::{lookup, output::Output};
use crate::{
    api::{Problem, files::Upload, messages::Draft},
    client::Client,
    names::{isolated, one_line},
};

/// The first and the longest pause between two looks at a fetch.
const LOOKS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(500));

/// For how many seconds a fetch that gains nothing is waited for.
pub const USUAL_WAIT_S: u64 = 60;

#[derive(clap::Args)]
pub struct FetchArgs {
    pub group: String,
    pub message: MessageId,
    /// A new file, a folder, or - for stdout [default: this folder, under its sender's name for it]
    #[arg(long, value_name = "PATH")]
    pub out: Option<PathBuf>,
    /// How long to wait while no more of it comes. The node goes on fetching after that
    #[arg(long, value_name = "SECONDS", default_value_t = USUAL_WAIT_S)]
    pub wait: u64,
}

/// Reads a file that is to go with a message.
pub fn upload(path: &Path, message: Draft) -> Result<Upload> {
    let mut bytes = Vec::new();
    fs::File::open(path)
        .and_then(|it| it.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("can't read {}", path.display()))?;
    let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    File::check(&name, &[], bytes.len()).map_err(Problem::from)?;
    Ok(Upload { name, bytes: BASE64.encode(&bytes), preview: String::new(), message })
}

/// What `read` says of a message's file.
pub fn describe(file: &File) -> String {
    format!("(file {}, {})", isolated(&one_line(&file.name)), size(file.size.into()))
}

pub fn size(bytes: u64) -> String {
    match bytes {
        ..1000 => format!("{bytes} B"),
        1000..999_500 => format!("{:.0} KB", bytes as f64 / 1e3),
        _ => format!("{:.1} MB", bytes as f64 / 1e6),
    }
}

pub fn fetch(args: &FetchArgs, client: &Client, out: Output) -> Result<()> {
    let group = lookup::group(client, &args.group)?;
    let route = format!("/v1/groups/{group}/messages/{}/file", args.message);
    let FileProgress { name, is_sharers_word, .. } = client.get(&route)?;
    if is_sharers_word {
        out.note("Only the sharer of a handover vouches for this file.");
    }
    let path = destination(args.out.as_deref().unwrap_or(Path::new(".")), &name);
    let is_stdout = args.out.as_deref() == Some(Path::new("-"));
    if is_stdout && io::stdout().is_terminal() {
        bail!("a file could command the terminal; send it down a pipe, or give --out a name");
    } else if !is_stdout && path.symlink_metadata().is_ok() {
        bail!("{} is there already; give --out another name", path.display());
    }
    let bytes = download(&route, Duration::from_secs(args.wait), client)?;
    if is_stdout {
        return Ok(io::stdout().write_all(&bytes)?);
    }
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
    // A stick may be pulled out as soon as this returns.
    let write = |mut it: fs::File| it.write_all(&bytes).and_then(|()| it.sync_all());
    file.and_then(|it| write(it).inspect_err(|_| _ = fs::remove_file(&path)))
        .with_context(|| format!("can't write {}", path.display()))?;
    let path = path.to_string_lossy();
    out.show(json!({ "path": path, "size": bytes.len() }), |_| path.to_string())
}

/// A name that begins with a dot could be a shell's or a tool's settings.
fn destination(out: &Path, name: &str) -> PathBuf {
    let name = name.strip_prefix(['.', '-']).map_or(name.to_owned(), |rest| format!("_{rest}"));
    if out.is_dir() { out.join(name) } else { out.to_owned() }
}

pub fn download(route: &str, patience: Duration, client: &Client) -> Result<Vec<u8>> {
    let mut progress: FileProgress = client.get(route)?;
    if progress.state != FileState::Whole {
        progress = client.post(route, ())?;
    }
    let (mut gained_at, mut pause) = (Instant::now(), LOOKS.0);
    let tell = |line: &str| io::stderr().is_terminal().then(|| eprint!("\r\x1b[K{line}"));
    loop {
        tell("");
        let so_far = format!("{} of {}", size(progress.held.into()), size(progress.size.into()));
        match progress.state {
            FileState::Whole => match client.download(&format!("{route}/bytes")) {
                // It has turned out to be damaged, and is being fetched again.
                Err(it)
                    if it
                        .downcast_ref()
                        .is_some_and(|it: &Problem| it.error == "file_not_here") => {}
                answer => {
                    let mut bytes = Vec::new();
                    answer?.read_to_end(&mut bytes).context("the node's answer broke off")?;
                    return Ok(bytes);
                }
            },
            _ if gained_at.elapsed() < patience => {}
            FileState::NoRoom => {
                bail!("this node has no room for it; free some disk, or raise --files-mb")
            }
            _ => bail!(
                "only {so_far} has come; the node goes on looking for someone who has it, so try again later"
            ),
        }
        tell(&so_far);
        std::thread::sleep(pause);
        pause = (pause * 5 / 4).min(LOOKS.1);
        if std::mem::replace(&mut progress, client.get(route)?).held < progress.held {
            gained_at = Instant::now();
        }
    }
}
