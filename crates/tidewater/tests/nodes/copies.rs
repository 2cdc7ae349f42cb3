//! A data folder that goes away under its node, and the ways in that an old one brings back.

use std::{fs, path::Path, process::Command};

use data_encoding::HEXLOWER;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::{
    harness::{Node, eventually, succeeds},
    shim::Shimmed,
};

fn names_in(folder: &Path) -> Vec<String> {
    let entries = folder.read_dir().into_iter().flatten();
    entries.map(|it| it.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn a_node_whose_disk_is_unmounted_makes_no_new_store_and_goes_on_once_it_is_back() {
    for is_mount_point in [false, true] {
        let it = Shimmed::start();
        let (node, data) = (&it.node, &it.node.data);
        let (group, away) = (node.found(&[]), data.with_file_name("away"));
        let first = node.send(group, "one");
        fs::rename(data, &away).unwrap();
        is_mount_point.then(|| fs::create_dir(data).unwrap());
        let write = || node.try_send(group, json!({ "text": "x".repeat(8_000) }));
        eventually("it has tried to open the store again", || {
            _ = write();
            let log = node.log();
            log.matches("its disk is failing").count() > 1 || log.contains("works again")
        });
        assert_eq!(names_in(data), [""; 0]);
        assert!(write().is_err());
        assert!(node.api.put::<Value>("/v1/phone-listener", any_port()).is_err());
        assert_eq!((names_in(data).len(), data.exists()), (0, is_mount_point));

        // No lock outlives a mount.
        fs::remove_file(away.join("node.lock")).unwrap();
        fs::write(away.join("node.lock"), "").unwrap();
        fs::rename(&away, data).unwrap();
        eventually("it works again", || write().is_ok());
        node.delivery(group, first);
        node.cli(&["card"]);
    }
}

fn any_port() -> Value {
    json!({ "address": "127.0.0.1:0" })
}

fn is_paired(node: &Node) -> bool {
    node.cli(&["phones"]).contains("stolen")
}

/// Has a phone paired, and leaves the node stopped. The entry is put in by hand, which takes no TLS.
fn pair(it: &mut Shimmed) {
    it.node.api.put::<Value>("/v1/phone-listener", any_port()).unwrap();
    it.node.stop();
    let path = it.node.data.join("phones.json");
    let mut saved: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let id = HEXLOWER.encode(&Sha256::digest("a token"));
    saved["pairings"]["phones"] = json!([{ "id": id, "name": "stolen" }]);
    fs::write(path, saved.to_string()).unwrap();
}

#[test]
fn a_backup_brings_back_no_phone_that_was_unpaired_and_no_token_that_was_revoked() {
    for is_in_place in [false, true] {
        let mut it = Shimmed::start();
        let (data, revoked) = (it.node.data.clone(), it.node.api.endpoint().token.clone());
        pair(&mut it);
        it.copy("data", "backup");
        it.start_again();
        assert!(is_paired(&it.node) && it.node.api.endpoint().token == revoked, "a plain restart");
        it.node.cli(&["unpair", "stolen"]);
        fs::remove_file(data.join("api-token")).unwrap();
        it.restart();
        it.node.stop();
        match is_in_place {
            true => {
                let backup = data.with_file_name("backup").join(".");
                succeeds(Command::new("cp").arg("-a").args([backup, data]));
            }
            false => it.copy("backup", "data"),
        }
        for _ in 0..2 {
            it.start_again();
            let is_token_back = it.node.api.endpoint().token == revoked;
            assert_eq!(
                (is_paired(&it.node), is_token_back),
                (false, false),
                "the phone, the token"
            );
            it.node.kill();
        }
    }
}

#[test]
fn a_backup_of_hard_links_brings_back_no_phone_and_no_token() {
    let mut it = Shimmed::start();
    let (data, revoked) = (it.node.data.clone(), it.node.api.endpoint().token.clone());
    pair(&mut it);
    it.start_again();
    it.node.stop();
    let backup = data.with_file_name("backup");
    succeeds(Command::new("cp").arg("-al").args([&data, &backup]));
    it.start_again();
    it.node.cli(&["unpair", "stolen"]);
    fs::remove_file(data.join("api-token")).unwrap();
    it.restart();
    it.node.stop();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(backup, data).unwrap();
    it.start_again();
    let is_token_back = it.node.api.endpoint().token == revoked;
    assert_eq!((is_paired(&it.node), is_token_back), (false, false), "the phone, the token");
}

#[test]
fn a_phone_stays_paired_when_only_the_store_is_lost() {
    let mut it = Shimmed::start();
    pair(&mut it);
    fs::remove_dir_all(it.node.data.join("store")).unwrap();
    it.start_again();
    assert!(is_paired(&it.node));
}

/// Unpairs the phone, does `meanwhile`, and puts back the very files that there were before.
fn unpair_and_put_back_an_image(it: &mut Shimmed, meanwhile: impl FnOnce(&Node)) {
    pair(it);
    let data = it.node.data.clone();
    let (file, kept) = (data.join("phones.json"), data.with_file_name("kept"));
    fs::hard_link(&file, &kept).unwrap();
    let written_at = file.metadata().unwrap().modified().unwrap();
    it.start_again();
    let store = data.join("store");
    let rest = names_in(&store).into_iter().filter(|it| it != "header");
    let image = Vec::from_iter(rest.map(|it| (fs::read(store.join(&it)).unwrap(), it)));
    it.node.cli(&["unpair", "stolen"]);
    meanwhile(&it.node);
    it.node.kill();
    fs::File::open(&kept).unwrap().set_modified(written_at).unwrap();
    fs::rename(kept, file).unwrap();
    image.iter().for_each(|(bytes, name)| fs::write(store.join(name), bytes).unwrap());
    it.start_again();
}

#[test]
fn an_image_that_a_member_gives_away_drops_its_phones_and_renews_its_token_at_the_next_start() {
    let (mut it, other) = (Shimmed::start(), Node::start());
    let (group, token) = (it.node.found(&[&other]), it.node.api.endpoint().token.clone());
    unpair_and_put_back_an_image(&mut it, |node| {
        node.send(group, "after the image");
        other.await_inbox(&["after the image"]);
    });
    eventually("it is found out", || it.node.log().contains("old image"));
    assert!(!is_paired(&it.node), "the phone is paired again");
    it.restart();
    assert!(!is_paired(&it.node) && it.node.api.endpoint().token != token);
}

#[test]
fn an_image_that_its_user_calls_restored_waits_for_every_member_and_drops_its_phones_and_token() {
    for is_closed in [false, true] {
        let (mut it, mut other) = (Shimmed::start(), Node::start());
        let (group, token) = (it.node.found(&[&other]), it.node.api.endpoint().token.clone());
        other.kill();
        unpair_and_put_back_an_image(&mut it, |_| {});
        let is_in_doubt = |node: &Node| {
            node.api.get::<Value>(&format!("/v1/groups/{group}")).unwrap()["is_in_doubt"] == true
        };
        if is_closed {
            it.node.stop();
        } else {
            it.node.kill();
        }
        it.node.cli(&["restored"]);
        it.start_again();
        assert!(is_in_doubt(&it.node) && !is_paired(&it.node));
        assert!(it.node.api.endpoint().token != token);
    }
}

#[test]
#[should_panic(expected = "the phone is paired again")]
fn known_issue_an_image_that_nothing_gives_away_brings_back_no_phone() {
    let mut it = Shimmed::start();
    unpair_and_put_back_an_image(&mut it, |_| {});
    assert!(!is_paired(&it.node), "the phone is paired again");
}

#[test]
fn a_token_that_an_earlier_version_may_have_left_in_a_browser_is_replaced_once() {
    let mut node = Node::start();
    let (path, old) = (node.data.join("api-token.origin"), node.api.endpoint().token.clone());
    node.stop();
    let mut note: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    note.as_object_mut().unwrap().retain(|key, _| ["digest", "origin"].contains(&&key[..]));
    fs::write(path, note.to_string()).unwrap();
    let tokens = [(); 2].map(|()| {
        node.start_again();
        node.kill();
        node.api.endpoint().token.clone()
    });
    assert!(tokens[0] != old && tokens[0] == tokens[1]);
}
