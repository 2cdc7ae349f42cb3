//! The offline map: one PMTiles file in the data folder. It is no secret, and only the app looks inside.

use std::{
    fs::{self, File},
    io::{self, Read, Seek},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use flate2::read::GzDecoder;
use serde::Deserialize;

use crate::folder::rename_durably;

const HEADER_BYTES: u64 = 127;
const MOST_METADATA_BYTES: u64 = 64 << 20;
/// The app goes no deeper, and draws only these layers of vectors. Other makers' maps share a few of the names, but not `roads`.
const DEEPEST_ZOOM: u8 = 23;
const LAYERS: [&str; 9] = [
    "boundaries",
    "buildings",
    "earth",
    "landcover",
    "landuse",
    "places",
    "pois",
    "roads",
    "water",
];

/// Where a data folder has it.
pub fn path_in(folder: &Path) -> PathBuf {
    folder.join("map.pmtiles")
}

/// Up to so many bytes of a file, from an offset on.
pub fn read(path: &Path, offset: u64, length: u64) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(io::SeekFrom::Start(offset.min(file.metadata()?.len())))?;
    file.take(length).read_to_end(&mut bytes).map(|_| bytes)
}

/// Says why the app could not draw a file, by its header and its list of layers.
pub fn check(path: &Path) -> Result<()> {
    let name = path.display();
    let header = read(path, 0, HEADER_BYTES).with_context(|| format!("can't read {name}"))?;
    ensure!(
        header.len() == HEADER_BYTES as usize && header.starts_with(b"PMTiles\x03"),
        "{name} is no PMTiles file of version 3; `pmtiles convert` makes one from MBTiles"
    );
    let number =
        |at: usize| u64::from_le_bytes(header[at..at + 8].try_into().expect("those are 8 bytes"));
    let end = [8, 24, 40, 56].map(|at| number(at).saturating_add(number(at + 8))).into_iter().max();
    ensure!(end <= Some(fs::metadata(path)?.len()), "{name} is cut short; copy it again");
    let (compressions, tile_type) = (&header[97..99], header[99]);
    ensure!(
        compressions.iter().all(|&it| it <= 2),
        "{name} is compressed with Brotli or Zstandard; make it with gzip"
    );
    ensure!(
        (1..=4).contains(&tile_type),
        "{name} has no vector, PNG, JPEG or WebP tiles; use a map that has"
    );
    ensure!(
        header[100] <= DEEPEST_ZOOM,
        "{name} has only zooms beyond {DEEPEST_ZOOM}; make it with lower ones"
    );
    if tile_type == 1 {
        let stored = read(path, number(24), number(32).min(MOST_METADATA_BYTES))?;
        let Metadata { vector_layers: layers } = match compressions[0] {
            2 => serde_json::from_reader(GzDecoder::new(&stored[..]).take(MOST_METADATA_BYTES)),
            _ => serde_json::from_slice(&stored),
        }
        .with_context(|| format!("{name} is damaged; copy it again"))?;
        let drawn = layers.iter().filter(|it| LAYERS.contains(&&it.id[..])).count();
        ensure!(
            drawn == layers.len() || layers.iter().any(|it| it.id == "roads"),
            "{name} does not have Protomaps' layers, which are all that the app draws; use one of their maps, or one of pictures"
        );
    }
    Ok(())
}

#[derive(Deserialize)]
struct Metadata {
    #[serde(default)]
    vector_layers: Vec<Layer>,
}

#[derive(Deserialize)]
struct Layer {
    id: String,
}

/// Puts a file that has been checked into a data folder, in place of its map.
pub fn install(file: &Path, folder: &Path) -> Result<()> {
    let draft = path_in(folder).with_added_extension("new");
    let copy = fs::copy(file, &draft).and_then(|_| File::open(&draft)?.sync_all());
    copy.inspect_err(|_| _ = fs::remove_file(&draft))
        .with_context(|| format!("can't copy the map into {}", folder.display()))?;
    rename_durably(&draft, &path_in(folder))
}

/// The same for all folders of a kit. They share its bytes where their disk can link files, as FAT can't.
pub fn install_in_all(file: &Path, folders: &[&Path]) -> Result<()> {
    folders.iter().try_for_each(|folder| {
        fs::hard_link(path_in(folders[0]), path_in(folder)).or_else(|_| install(file, folder))
    })
}
