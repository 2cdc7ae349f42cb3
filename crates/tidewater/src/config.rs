//! A node's settings. Each comes from its flag, else from `config.toml`, else from a default.

use std::{
    fs, io,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
pub use tidewater_api::host::site_name;
use tidewater_core::IpNet;

use crate::folder::Folder;

/// Room for the largest ledger, for the store to fold its journal, and for the app's index.
const RESERVE_MB: u32 = 128;

/// The settings of `tidewater node`, as flags and as keys of the config file.
#[derive(Clone, Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Settings {
    /// The identity file, created if missing [default: DIR/identity]
    #[arg(long, value_name = "FILE")]
    pub identity: Option<PathBuf>,
    /// A file with the passphrase of a locked identity [default: ask at the terminal]
    #[arg(long, value_name = "FILE")]
    pub passphrase_file: Option<PathBuf>,
    /// The UDP address to listen on [default: port 4747 of every address]
    #[arg(long, value_name = "ADDR")]
    pub listen: Option<SocketAddr>,
    // Unset by default, since one fixed address is wrong as soon as the machine moves: with only
    // one, a team that had all moved was shown 0 of 30 messages in three minutes. Set it if a
    // router forwards a port here, so that the card has an address that the machine itself lacks.
    // That gain was not measured. See `journal/addresses.md`.
    /// The one address that others should send to [default: all of this machine's, as they change]
    #[arg(long, value_name = "ADDR")]
    pub advertise: Option<SocketAddr>,
    // Unset by default, since only a technician knows it, and it is wrong on a device that travels.
    // It spares a group the surveys that find its thin links, and shows those that they miss. Set
    // it on nodes that stay put, where sites share a subnet. See `journal/network-map.md`.
    /// A name for the camp or building that this node stays in. No thin link may lie within one
    #[arg(long, value_name = "NAME")]
    pub site: Option<String>,
    // Unset by default, since the interfaces have netmasks. Each subnet is a place, to which one copy
    // of a message crosses. So set it where a netmask is wider than what is reached without a
    // router. That gain was not measured. See `journal/surroundings.md`.
    /// The addresses that need no router, such as 10.4.7.0/24 [default: by the netmasks]
    #[arg(long, value_name = "CIDR")]
    pub subnet: Option<IpNet>,
    // Unset by default, since a machine's routes usually know best. A phone's don't: on a Wi-Fi with no internet
    // they all lead to mobile data, and it reaches nobody. The Android app sets it. See `journal/android.md`.
    /// Use only the interfaces whose names begin so, such as wlan,eth, whatever the routes say [default: all]
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub interfaces: Vec<String>,
    /// The loopback address of the app and the HTTP API [default: 127.0.0.1:4748]
    #[arg(long, value_name = "ADDR")]
    pub api: Option<SocketAddr>,
    // Turned on, it keeps the card, with its name, from everyone on the link, and saves the
    // beacons' air, which was not measured. It is off since people who have all moved find each
    // other again by those beacons. Turn it on where strangers share the link. See
    // `journal/addresses.md`.
    /// Neither look for people on the local network nor be found there
    #[arg(long)]
    pub no_discovery: bool,
    // It spares the others the wait for a relay who is asleep. It is off since a node that stays on should do its
    // share. Turn it on for a laptop that is mostly shut. See `journal/sleepers.md`.
    /// Say that this device is mostly asleep, so that no member counts on it to pass things on
    #[arg(long)]
    pub sleeps: bool,
    // It gains a backup on a device with no command line. It is off since every client, and every paired phone, could then
    // take the identity for good. The Android app turns it on. See `journal/phone-backups.md`.
    /// Let the app, and any other client, back up the identity and restore one. A restore stops the node
    #[arg(long)]
    pub backups_in_app: bool,
    // Unset by default, since only its owner knows what is wired to a device. Set it on a node that has no
    // screen in use. It gains an alarm with no browser open. See `journal/alarms.md`.
    /// A program to run every 10 s while an alarm rings, and once for a private message or a mention
    #[arg(long, value_name = "FILE")]
    pub buzzer: Option<PathBuf>,
    /// How often keys refresh by themselves; 0 is never [default: 24]
    #[arg(long, value_name = "HOURS")]
    pub refresh_hours: Option<u32>,
    /// The free space that messages never take, so that keys and removals go on [default: 128]
    #[arg(long, value_name = "MB")]
    pub reserve_mb: Option<u32>,
    /// The most that photos, voice notes and files take. One sender's get an eighth [default: 2000]
    #[arg(long, value_name = "MB")]
    pub files_mb: Option<u32>,
    /// What to log: a level, or a list such as `warn,tidewater_core=debug` [default: info]
    #[arg(long, value_name = "FILTER", env = "TIDEWATER_LOG")]
    pub log: Option<String>,
    // It gains only a log that a program can parse, which was not measured. It is off since a
    // person reads the log first. Turn it on for a log collector. It has no journal entry.
    /// Log one JSON object a line
    #[arg(long)]
    pub log_json: bool,
}

impl Settings {
    /// Reads a config file. A missing one sets nothing. Its paths are relative to its own folder.
    pub fn read(path: &Path) -> Result<Settings> {
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Settings::default()),
            text => text.with_context(|| format!("can't read {}", path.display()))?,
        };
        let file: Settings = toml::from_str(&text)
            .with_context(|| format!("{} has a mistake; correct it", path.display()))?;
        let beside = |relative: PathBuf| path.with_file_name("").join(relative);
        Ok(Settings {
            identity: file.identity.map(beside),
            passphrase_file: file.passphrase_file.map(beside),
            buzzer: file.buzzer.map(beside),
            ..file
        })
    }

    /// These settings, with the gaps filled from the folder's config file.
    pub fn or_config_of(self, folder: &Folder) -> Result<Settings> {
        let file = Settings::read(&folder.config())?;
        Ok(Settings {
            identity: self.identity.or(file.identity),
            passphrase_file: self.passphrase_file.or(file.passphrase_file),
            listen: self.listen.or(file.listen),
            advertise: self.advertise.or(file.advertise),
            site: self.site.or(file.site),
            subnet: self.subnet.or(file.subnet),
            interfaces: if self.interfaces.is_empty() { file.interfaces } else { self.interfaces },
            api: self.api.or(file.api),
            no_discovery: self.no_discovery || file.no_discovery,
            sleeps: self.sleeps || file.sleeps,
            backups_in_app: self.backups_in_app || file.backups_in_app,
            buzzer: self.buzzer.or(file.buzzer),
            refresh_hours: self.refresh_hours.or(file.refresh_hours),
            reserve_mb: self.reserve_mb.or(file.reserve_mb),
            files_mb: self.files_mb.or(file.files_mb),
            log: self.log.or(file.log),
            log_json: self.log_json || file.log_json,
        })
    }

    /// Where the identity file is.
    pub fn identity_in(&self, folder: &Folder) -> PathBuf {
        self.identity.clone().unwrap_or_else(|| folder.identity())
    }

    /// The free space that messages never take.
    pub fn reserve_bytes(&self) -> u64 {
        u64::from(self.reserve_mb.unwrap_or(RESERVE_MB)) * 1_000_000
    }

    /// The part that the core needs.
    pub fn for_core(&self, addresses: Vec<SocketAddr>) -> tidewater_core::Config {
        let site = site_name(self.site.as_deref());
        let mut config =
            tidewater_core::Config { addresses, site, sleeps: self.sleeps, ..Default::default() };
        self.files_mb.inspect(|&it| config.file_cap_bytes = u64::from(it) * 1_000_000);
        if let Some(hours) = self.refresh_hours {
            config.refresh_every = (hours > 0).then(|| Duration::from_hours(hours.into()));
        }
        config
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_config(text: &str, flags: Settings) -> (Folder, Result<Settings>) {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::at(dir.path());
        fs::write(folder.config(), text).unwrap();
        let settings = flags.or_config_of(&folder);
        (folder, settings)
    }

    #[test]
    fn a_flag_beats_the_file_and_the_file_fills_the_gaps() {
        let flags = Settings { api: "127.0.0.1:1".parse().ok(), ..Settings::default() };
        let text = "api = '127.0.0.1:2'\nlisten = '[::]:3'\nidentity = 'keys/me'";
        let (folder, settings) = with_config(text, flags);
        let settings = settings.unwrap();
        assert_eq!(settings.api.unwrap().port(), 1);
        assert_eq!(settings.listen.unwrap().port(), 3);
        assert_eq!(settings.identity_in(&folder), folder.path().join("keys/me"));
    }

    #[test]
    fn an_unknown_key_is_named() {
        let (_, settings) = with_config("lisen = '[::]:3'", Settings::default());
        assert!(format!("{:#}", settings.unwrap_err()).contains("lisen"));
    }
}
