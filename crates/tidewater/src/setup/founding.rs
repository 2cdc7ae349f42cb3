//! Makes an organisation from a spreadsheet, by a [kit](crate::provision) that has a folder for each box.
//!
//! Each box is an officer and an admin of every group, so that it can enrol anyone. The first founds the groups.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    net::SocketAddr,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use axum::http::StatusCode;
use data_encoding::{BASE64, HEXLOWER};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tidewater_api::identity_file::check_new_passphrase;
use tidewater_core::{
    api::{MAX_MEMBERS, check_name},
    organisation::notice::Signatory,
};

use super::{opening::Opening, parcel::Parcel};
use crate::{
    api::Problem,
    folder::{Folder, create_private_dir},
    identity::Secret,
    kit,
    provision::{
        self, Order, charter, lists,
        plan::{Answers, Plan},
        register::Register,
    },
    roster::{
        Person, Roster, key,
        sheet::{self, FarCell},
        untidy::{Choices, Reading},
    },
    zips::zip,
};

/// The role in a box's certificate.
const ROLE: &str = "box";
/// The folder in the organisation's file, which `tidewater charter` and `provision` take.
const CHARTER: &str = "organisation";

/// A file, and how to read it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Spreadsheet {
    /// In base 64.
    file: String,
    /// The code page of a text that is not UTF-8.
    #[serde(default)]
    encoding: Option<String>,
    #[serde(default)]
    choices: Choices,
}

/// All that an organisation is made from.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founding {
    spreadsheet: Spreadsheet,
    name: String,
    /// It locks every file that leaves the box.
    passphrase: String,
    /// This one first.
    boxes: Vec<CampBox>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CampBox {
    name: String,
    camp: Option<String>,
}

/// A file for the user to save.
#[derive(Serialize)]
pub struct Download {
    file_name: String,
    /// The name of the box that it is for. The organisation's own has none.
    for_box: Option<String>,
    /// In base 64.
    bytes: String,
    pub sha256: String,
}

impl Spreadsheet {
    pub fn read(&self) -> Result<Reading> {
        let encoding = self.encoding.as_deref().map(sheet::encoding).transpose();
        let encoding = encoding.map_err(anyhow::Error::msg)?;
        let bytes = BASE64.decode(self.file.as_bytes())?;
        let tables = sheet::read(&bytes, encoding).map_err(|error| {
            let code = match sheet::is_workbook(&bytes) {
                _ if error.is::<FarCell>() => "far_cell",
                true => "bad_workbook",
                false => "bad_code_page",
            };
            Problem::new(StatusCode::BAD_REQUEST, code, format!("{error:#}"))
        })?;
        Reading::of(&tables, self.choices.clone())
    }
}

impl Founding {
    /// Returns this box's parcel, and the files. No key is written to `scratch`, and without one it opens nothing.
    pub(super) fn make(
        &self,
        scratch: &Path,
        addresses: &[SocketAddr],
        team_key: &str,
    ) -> Result<(Parcel, Vec<Download>)> {
        let (name, passphrase) = (self.name.trim(), &*self.passphrase);
        check_name(name)?;
        check_new_passphrase(passphrase)?;
        let reading = self.spreadsheet.read()?;
        let (choices, roster) = (reading.choices.clone(), reading.into_roster()?);
        // The page has asked about names that look alike.
        let answers = Answers { is_as_spelled: true, has_charter: true, ..Answers::default() };
        // A desk knows the spreadsheet by this, so it is without the boxes.
        let fingerprint = roster.whole_fingerprint();
        let plan = Plan::of(self.with_boxes(roster)?, &Register::default(), &answers)?;
        let plan = Plan { fingerprint, ..plan };
        let (secret, kit, papers) =
            (Secret::generate(), scratch.join("kit"), scratch.join(CHARTER));
        create_private_dir(&papers)?;
        let signatory = Signatory::organisation(secret.identity(), name);
        let charter = Some((&*papers, &signatory));
        let order = Order { into: &kit, charter, map: None, is_keyless: true, first_at: addresses };
        let made = provision::make(&plan, &Register::default(), &order)?;

        let phones = fs::read_to_string(kit.join(lists::PHONES))?;
        let opening = Opening { team_key: team_key.to_owned(), phones, address: None };
        let pack = |it: provision::Keyless| {
            let folder = Folder::at(kit.join(&it.name));
            opening.save(&folder, &it.secret.identity())?;
            kit::save_choices(&folder, &it.secret.identity(), &choices)?;
            Parcel::of(&folder, it)
        };
        let mut parcels = made.keyless.into_iter().map(pack).collect::<Result<Vec<_>>>()?;
        let own = parcels.remove(0);

        // The tag tells the files of two tries apart.
        let tag = format!("{:.4}", secret.identity().id().to_string());
        let lists = [(lists::PHONES, &*opening.phones), (charter::DESK_KEY, team_key)];
        let mut lists = Vec::from_iter(lists.map(|(name, text)| (name.to_owned(), text.into())));
        for name in provision::register::FILES {
            lists.push((name.to_owned(), fs::read(papers.join(name))?));
        }
        let entries = charter::files(name, &secret, passphrase);
        let mut entries = Vec::from(entries.map(|(name, text)| (name, text.as_bytes().to_vec())));
        entries.push(charter::seal_lists(&secret.identity(), lists)?);
        let entries = entries.into_iter().map(|(name, bytes)| (format!("{CHARTER}/{name}"), bytes));
        let mut files = vec![Download::new(&format!("{name} key {tag}"), "zip", &zip(entries)?)];
        for (parcel, Person { name, .. }) in parcels.iter().zip(&plan.newcomers[1..]) {
            let file = Download::new(&format!("{name} {tag}"), "box", &parcel.lock(passphrase));
            files.push(Download { for_box: Some(name.clone()), ..file });
        }
        Ok((own, files))
    }

    /// The boxes, and then the spreadsheet's people.
    fn with_boxes(&self, mut roster: Roster) -> Result<Roster> {
        ensure!(!self.boxes.is_empty(), "this box needs a name");
        let mut sizes = BTreeMap::<_, usize>::new();
        for group in roster.people.iter().flat_map(|it| &it.groups) {
            *sizes.entry(group.clone()).or_default() += 1;
        }
        let groups = BTreeSet::from_iter(sizes.keys().cloned());
        let most = MAX_MEMBERS.saturating_sub(self.boxes.len());
        for (group, size) in sizes {
            ensure!(size <= most, "{group} has {size} people, and beside the boxes {most} fit");
        }
        for (at, CampBox { name, camp }) in self.boxes.iter().enumerate() {
            check_name(name).with_context(|| format!("{name:?} is no name for a box"))?;
            let is_free = roster.people.iter().all(|it| key(&it.name) != key(name));
            ensure!(is_free, "a box and a person, or two boxes, are called {name}");
            let person = Person {
                name: name.clone(),
                site: camp.clone(),
                role: ROLE.to_owned(),
                is_officer: true,
                groups: groups.clone(),
                admin_of: groups.clone(),
                ..Person::default()
            };
            roster.people.insert(at, person);
        }
        Ok(roster)
    }
}

impl Download {
    fn new(name: &str, extension: &str, bytes: &[u8]) -> Download {
        let name = name.replace(|it: char| !it.is_alphanumeric(), "-");
        Download {
            file_name: format!("{name}.{extension}"),
            for_box: None,
            bytes: BASE64.encode(bytes),
            sha256: HEXLOWER.encode(&Sha256::digest(bytes)),
        }
    }
}
