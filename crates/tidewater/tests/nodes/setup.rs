//! `tidewater box` on a new folder. The tests make the calls that its page would.

use std::{
    fs,
    io::{BufRead, BufReader, Cursor},
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::Result;
use data_encoding::BASE64;
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater::{client::Client, folder::Folder, gate::GateStatus};
use tidewater_api::identity_file::Parts;
use tidewater_core::api::Group;

use crate::{
    gate::ANY_PORT,
    guest::program_in,
    harness::{PRIVATE, Process, eventually, fails_saying, refusal, succeeds, tidewater},
    shim,
};

const SHEET: &str =
    "Volunteers\n\nFirst,Last,Team,Camp,Lead\nAna,Ruiz,Boats,North,x\nBen,Oku,Boats,South,";
const WORDS: &str = "dry socks";

struct Machine(TempDir);

struct Running {
    process: Process,
    api: Client,
}

impl Machine {
    fn new() -> Machine {
        Machine(TempDir::new().unwrap())
    }

    fn data(&self) -> PathBuf {
        self.0.path().join("data")
    }

    fn command(&self) -> Command {
        let mut command = tidewater(&self.data());
        command.env("TIDEWATER_PHONE_PROGRAM", program_in(self.0.path()));
        command.arg("box").args(PRIVATE).args(["--log", "error"]);
        command
    }

    fn start(&self) -> Running {
        self.try_start(self.command().args(ANY_PORT)).unwrap()
    }

    fn try_start(&self, command: &mut Command) -> Option<Running> {
        let mut process = Process(command.stdout(Stdio::piped()).spawn().unwrap());
        BufReader::new(process.0.stdout.take().unwrap()).lines().next()?.ok()?;
        Some(Running { process, api: Client::of(&Folder::at(self.data())).ok()? })
    }

    /// All that is in its folder, but for what any start leaves there.
    fn files(&self) -> Vec<PathBuf> {
        let is_own = |it: &PathBuf| {
            let name = it.file_name().unwrap().to_str().unwrap();
            !name.starts_with("api") && !name.starts_with(".tmp") && name != "node.lock"
        };
        files_in(&self.data()).into_iter().filter(is_own).collect()
    }
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().into_iter().flatten().map(|it| it.unwrap().path());
    paths.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] }).collect()
}

fn bytes_of(file: &Value) -> Vec<u8> {
    BASE64.decode(file["bytes"].as_str().unwrap().as_bytes()).unwrap()
}

impl Running {
    fn found(&self, camps: &[&str]) -> Result<Vec<Value>> {
        let boxes = camps.iter().map(|it| json!({ "name": format!("{it} box"), "camp": it }));
        let body = json!({
            "spreadsheet": { "file": BASE64.encode(SHEET.as_bytes()) },
            "name": "Relief",
            "passphrase": WORDS,
            "boxes": Vec::from_iter(boxes),
        });
        self.api.post("/v1/setup/organisation", body)
    }

    fn finish(&self, files: &[Value]) -> Result<()> {
        let digests = Vec::from_iter(files.iter().map(|it| &it["sha256"]));
        self.api.post("/v1/setup/finish", json!({ "sha256": digests }))
    }

    fn join(&self, file: &[u8], passphrase: &str) -> Result<()> {
        let body = json!({ "file": BASE64.encode(file), "passphrase": passphrase });
        self.api.post("/v1/setup/join", body)
    }

    fn is_new(&self) -> bool {
        self.api.get::<()>("/v1/setup").is_ok()
    }

    fn has_desk(&self) -> bool {
        self.api.get::<GateStatus>("/v1/gate").is_ok_and(|it| it.desk.is_some())
    }

    #[track_caller]
    fn await_desk(&self) -> String {
        eventually("its desk is open", || self.has_desk());
        let poster = &self.api.get::<Value>("/v1/desk/poster").unwrap()["poster"];
        assert_eq!(
            [&poster["people"][0]["name"], &poster["people"][1]["name"]],
            ["Ana Ruiz", "Ben Oku"]
        );
        self.api.get::<GateStatus>("/v1/gate").unwrap().desk.unwrap().link
    }

    #[track_caller]
    fn is_officer(&self, name: &str) {
        let organisation = &self.api.get::<Value>("/v1/organisation").unwrap()["organisation"];
        assert_eq!(self.api.get::<Value>("/v1/me").unwrap()["name"], name);
        assert_eq!(organisation["name"], "Relief");
        assert_eq!(organisation["verified"]["is_officer"], true);
    }

    /// Waits until it has every group, and so many admins in each.
    #[track_caller]
    fn await_groups(&self, admins: usize) {
        eventually("it has its groups", || {
            let mut groups: Vec<Group> = self.api.get("/v1/groups").unwrap();
            groups.sort_by_key(|it| it.name.clone());
            let groups =
                groups.iter().map(|it| (&*it.name, it.is_request, it.authority.admins.len()));
            groups.eq(["Boats", "North", "South"].map(|it| (it, false, admins)))
        });
    }
}

#[test]
fn two_boxes_are_one_team_and_the_organisations_key_is_only_in_its_file() {
    let (north, south) = (Machine::new(), Machine::new());
    let (first, second) = (north.start(), south.start());
    let files = first.found(&["North", "South"]).unwrap();
    assert_eq!(north.files(), [] as [PathBuf; 0]);
    assert_eq!(refusal(first.finish(&files[..1])), "409 other_files");
    first.finish(&files).unwrap();
    let link = first.await_desk();

    let file = bytes_of(&files[1]);
    assert_eq!(refusal(second.join(&file, "wet socks")), "400 wrong_passphrase");
    for other in [&file[..file.len() - 1], &bytes_of(&files[0]), b""] {
        assert_eq!(refusal(second.join(other, WORDS)), "400 no_box_file");
    }
    assert_eq!(south.files(), [] as [PathBuf; 0]);
    second.join(&file, WORDS).unwrap();
    assert_eq!(second.await_desk(), link);
    second.is_officer("South box");
    second.await_groups(2);

    drop(second);
    let second = south.start();
    assert_eq!(second.await_desk(), link);
    second.await_groups(2);
    assert!(second.join(&file, WORDS).is_err());

    // Today's commands take the folder in that file, and know its groups by their IDs.
    let laptop = TempDir::new().unwrap();
    zip::ZipArchive::new(Cursor::new(bytes_of(&files[0]))).unwrap().extract(&laptop).unwrap();
    fs::write(laptop.path().join("words"), WORDS).unwrap();
    fs::write(laptop.path().join("more.csv"), "Name,Groups\nEva,Boats").unwrap();
    let mut provision = tidewater(laptop.path());
    provision.current_dir(&laptop).args(["provision", "more.csv", "--charter", "organisation"]);
    succeeds(provision.args(["--out", "kit", "--passphrase-file", "words"]));
    let mut admit = tidewater(&north.data());
    let admitted = succeeds(admit.args(["group", "admit"]).arg(laptop.path().join("kit")));
    assert!(admitted.contains("Eva"), "{admitted}");

    let is_key = |it: &PathBuf| fs::read(it).is_ok_and(|it| it.starts_with(b"tidewater-identity"));
    assert_eq!(
        Vec::from_iter(north.files().into_iter().filter(is_key)),
        [north.data().join("identity")]
    );
}

#[test]
fn a_boxs_file_whose_first_line_is_not_locked_is_refused() {
    let (forger, south) = (Machine::new(), Machine::new());
    let file = bytes_of(&forger.start().found(&["North", "South"]).unwrap()[1]);
    let end = file.iter().position(|&it| it == b'\n').unwrap();
    let secret = Parts::of(str::from_utf8(&file[..end]).unwrap()).unwrap().open(WORDS).unwrap();
    let forged = [Parts::new(&secret, None).to_text().as_bytes(), &file[end + 1..]].concat();
    assert_eq!(refusal(south.start().join(&forged, "other words")), "400 no_box_file");
}

#[test]
fn the_keys_file_shows_no_name_and_no_desks_key_without_the_passphrase() {
    let machine = Machine::new();
    let file = bytes_of(&machine.start().found(&["North"]).unwrap()[0]);
    let laptop = TempDir::new().unwrap();
    zip::ZipArchive::new(Cursor::new(file)).unwrap().extract(&laptop).unwrap();
    let all = files_in(laptop.path()).into_iter().flat_map(|it| fs::read(it).unwrap());
    let all = String::from_utf8_lossy(&Vec::from_iter(all)).into_owned();
    assert!(all.contains("Relief"));
    for words in ["Ana Ruiz", "Boats", "tidewater-gate"] {
        assert!(!all.contains(words), "it has {words}");
    }
}

#[test]
fn a_short_passphrase_makes_no_organisation() {
    let machine = Machine::new();
    let body = json!({
        "spreadsheet": { "file": BASE64.encode(SHEET.as_bytes()) },
        "name": "Relief",
        "passphrase": "x       ",
        "boxes": [{ "name": "Box" }],
    });
    let answer = machine.start().api.post::<Value>("/v1/setup/organisation", body);
    assert_eq!(refusal(answer), "400 bad_passphrase");
}

/// With the passphrase file gone, the node fails just where it would have locked a plain identity.
#[test]
fn a_box_with_a_passphrase_file_never_writes_its_identity_unlocked() {
    let machine = Machine::new();
    let words = machine.0.path().join("words");
    fs::write(&words, "low water").unwrap();
    let mut command = machine.command();
    let mut running =
        machine.try_start(command.args(ANY_PORT).arg("--passphrase-file").arg(&words)).unwrap();
    let files = running.found(&["North"]).unwrap();
    fs::remove_file(words).unwrap();
    _ = running.finish(&files);
    running.process.0.wait().unwrap();
    let identity = fs::read_to_string(machine.data().join("identity")).unwrap();
    let parts = Parts::of(&identity).unwrap();
    assert!(parts.is_locked() && parts.open("low water").is_ok());
}

#[test]
fn only_the_operator_can_use_the_page() {
    let machine = Machine::new();
    let running = machine.start();
    let (url, token) = (&running.api.endpoint().url, &running.api.endpoint().token);
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build();
    let (agent, right) = (ureq::Agent::from(config), format!("Bearer {token}"));
    for path in ["reading", "organisation", "finish", "join"] {
        let post = |key: &str, origin: &str| {
            let request = agent.post(format!("{url}/v1/setup/{path}"));
            let request = request.header("authorization", key).header("origin", origin);
            request.send_empty().unwrap().status().as_u16()
        };
        assert_eq!([post("Bearer guess", url), post(&right, "http://127.0.0.1:1")], [401, 403]);
    }
    fails_saying(tidewater(&machine.data()).arg("status"), "not set up yet");
    let mut open = tidewater(&machine.0.path().join("other"));
    fails_saying(
        open.args(["box", "--listen", "127.0.0.1:0", "--api", "0.0.0.0:0"]),
        "on loopback",
    );
}

#[test]
fn what_would_keep_phones_out_is_said_before_the_page() {
    let (machine, taken) = (Machine::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = taken.local_addr().unwrap().to_string();
    fails_saying(machine.command().args(["--address", &address]), "with --address");
    let mut bare = machine.command();
    bare.args(ANY_PORT).env("TIDEWATER_PHONE_PROGRAM", machine.data());
    fails_saying(&mut bare, "the phone's program is missing");
}

/// Kills a new box before its first write; then another before its second, and so on until one is not killed.
/// After each, the same command has to find a new box or a whole one.
fn kill_at_each_write(set_up: impl Fn(&Running) -> Result<()>, is_whole: impl Fn(&Running)) {
    let killer = shim::build("tests/nodes/killer.c", "killer.so");
    let (mut nothings, mut alls) = (0, 0);
    for at in 1.. {
        let machine = Machine::new();
        let mut command = machine.command();
        command.args(ANY_PORT).env("LD_PRELOAD", &killer).env("KILL_AT", at.to_string());
        command.env("KILL_SKIPS_SYNCS", "1");
        let (mut was_told, mut has_lived) = (false, false);
        if let Some(mut running) = machine.try_start(&mut command) {
            was_told = set_up(&running).is_ok();
            eventually("it has been killed, or is done", || {
                has_lived = was_told && !machine.data().join("opening").exists();
                has_lived || running.process.0.try_wait().unwrap().is_some()
            });
        }
        let again = machine.start();
        if again.is_new() {
            assert!(!was_told, "at {at}");
            assert_eq!(machine.files(), [] as [PathBuf; 0], "at {at}");
            nothings += 1;
        } else {
            again.await_desk();
            is_whole(&again);
            alls += 1;
        }
        if has_lived {
            return assert!(nothings > 5 && alls > 5, "{nothings} and {alls}");
        }
    }
}

#[test]
fn a_first_box_that_is_killed_at_any_write_is_new_or_whole() {
    kill_at_each_write(
        |new| new.finish(&new.found(&["North"])?),
        |whole| {
            whole.is_officer("North box");
            whole.await_groups(1);
        },
    );
}

#[test]
fn a_further_box_that_is_killed_at_any_write_is_new_or_whole() {
    let north = Machine::new();
    let file = bytes_of(&north.start().found(&["North", "South"]).unwrap()[1]);
    kill_at_each_write(|new| new.join(&file, WORDS), |whole| whole.is_officer("South box"));
}

/// A box that has been set up from [`SHEET`], and whose desk is open.
fn founded(machine: &Machine) -> Running {
    let running = machine.start();
    running.finish(&running.found(&["North"]).unwrap()).unwrap();
    running.await_desk();
    running
}

#[test]
fn a_desk_takes_the_spreadsheet_that_set_it_up_and_guesses_at_no_other() {
    let machine = Machine::new();
    let north = founded(&machine);
    let load = |text: &str| {
        let file = machine.0.path().join("sheet");
        fs::write(&file, text).unwrap();
        north.api.upload::<Value>("/v1/desk/roster", &mut fs::File::open(file).unwrap())
    };
    let poster = north.api.get::<Value>("/v1/desk/poster").unwrap();
    let moved = "Camp;Team;Lead;First;Last\nNorth;Boats;x;Ana;Ruiz\nSouth;Boats;;Ben;Oku";
    for text in [SHEET, moved] {
        assert_eq!(load(text).unwrap()["people"], poster["poster"]["people"]);
    }
    let other = load(&SHEET.replace("Oku,Boats", "Oku,Vans")).unwrap_err().to_string();
    assert!(other.contains("not the spreadsheet that set this box up"), "{other}");
}
