//! `tidewater share`: hands this program to a newcomer, who has no internet to get it from.

use std::{
    fs::{self, Permissions},
    net::IpAddr,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use data_encoding::HEXLOWER;
use serde_json::json;
use sha2::{Digest, Sha256};

use super::output::{Output, lines};
use crate::handout::{self, File};

const PACKAGE: &str = "tidewater";

/// Serves the program, its package if it came in one, and `others`, until it is interrupted.
pub fn run(address: Option<IpAddr>, others: &[PathBuf], out: Output) -> Result<()> {
    let ip = address.map_or_else(handout::only_address, Ok)?;
    let program = std::env::current_exe()?;
    let mut files = vec![read(&program, &format!("tidewater-{}", std::env::consts::ARCH))?];
    files.extend(repack(&program).context("can't put the installed package together again")?);
    for path in others {
        files.push(read(path, &path.file_name().unwrap_or_default().to_string_lossy())?);
    }
    files.sort_by(|a, b| a.name.cmp(&b.name));
    files.dedup_by(|a, b| a.name == b.name);

    let digest = |file: &File| HEXLOWER.encode(&Sha256::digest(&file.bytes));
    let sums = lines(&files, |file| format!("{}  {}", digest(file), file.name));
    let links =
        lines(&files, |File { name, .. }| format!("<a href=\"{name}\" download>{name}</a>"));
    let link =
        handout::serve(ip, handout::site(|pages| pages.share.replace("{links}", &links), files))?;
    let words = format!(
        "Open this on the newcomer's device.\n\n{}\n\nBefore they run what they got, `sha256sum` \
         must give what is here:\n\n{sums}\n\nCtrl-C ends the offer.",
        handout::code(&link)
    );
    out.line(&if out.json {
        json!({ "link": link, "sha256sums": sums }).to_string()
    } else {
        words
    })?;
    loop {
        std::thread::park();
    }
}

/// The name is cut down to what is safe in a link and in a page.
fn read(path: &Path, name: &str) -> Result<File> {
    let bytes = fs::read(path).with_context(|| format!("can't read {}", path.display()))?;
    let name = name.replace(|c: char| !c.is_ascii_alphanumeric() && !"._-".contains(c), "_");
    Ok(File { name, content_type: "application/octet-stream", bytes: bytes.into() })
}

/// A package can't hold itself, and installing one does not keep it. So it is made again from the
/// installed files and from what dpkg knows of them. None if dpkg did not install this program.
fn repack(program: &Path) -> Result<Option<File>> {
    let Some(root) = program.ancestors().nth(3) else { return Ok(None) };
    let query = |args: &[&str]| {
        let database = root.join("var/lib/dpkg");
        stdout_of(Command::new("dpkg-query").arg("--admindir").arg(database).args(args))
    };
    let Ok(listing) = query(&["--listfiles", PACKAGE]) else { return Ok(None) };
    let installed: Vec<&str> = listing.lines().filter_map(|it| it.strip_prefix('/')).collect();
    if !installed.iter().any(|path| root.join(path) == program) {
        return Ok(None);
    }

    let work = tempfile::tempdir()?;
    let tree = work.path().join("tree");
    let set_mode = |path: &Path| fs::set_permissions(path, Permissions::from_mode(0o755));
    let make_dir = |path: &Path| fs::create_dir_all(path).and_then(|()| set_mode(path));
    make_dir(&tree)?;
    make_dir(&tree.join("DEBIAN"))?;
    for path in installed {
        // A small system may have been told to leave out manuals.
        match fs::metadata(root.join(path)) {
            Ok(found) if found.is_dir() => make_dir(&tree.join(path))?,
            Ok(_) => drop(fs::copy(root.join(path), tree.join(path))?),
            Err(_) => {}
        }
    }
    for script in ["postinst", "prerm"] {
        let path = tree.join("DEBIAN").join(script);
        fs::write(&path, query(&["--control-show", PACKAGE, script])?)?;
        set_mode(&path)?;
    }
    let status = query(&["--status", PACKAGE])?;
    let control: String =
        status.split_inclusive('\n').filter(|it| !it.starts_with("Status:")).collect();
    fs::write(tree.join("DEBIAN/control"), control)?;

    let name =
        query(&["--show", "--showformat=${Package}_${Version}_${Architecture}.deb", PACKAGE])?;
    let package = work.path().join(&name);
    // With xz, a small computer would keep the newcomer waiting for longer than Wi-Fi does.
    let build = ["--root-owner-group", "-Zgzip", "--build"];
    stdout_of(Command::new("dpkg-deb").args(build).arg(tree).arg(&package))?;
    read(&package, &name).map(Some)
}

fn stdout_of(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
