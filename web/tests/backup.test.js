// A phone's backup of its identity: made in the app, and restored there or on a computer.

import assert from "node:assert/strict";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { blankPage, readFiles } from "./harness/inside.js";
import { inspect } from "./harness/inspect.js";
import { LONG_PATIENCE_MS, until } from "./harness/mesh.js";
import { camp, textsAt } from "./harness/own.js";
import { PHONE } from "./harness/responder.js";
import { beside } from "./harness/scene.js";

const eventually = (what, check) => until(what, () => check().catch(() => false), LONG_PATIENCE_MS);

async function backUp(app) {
  await app.press("My card", "Make a backup");
  await app.type("Passphrase", "high water");
  await app.type("The same again", "high waiter");
  await app.press("Save the backup");
  await app.sees("The two passphrases differ");
  await app.type("The same again", "high water");
  await inspect(app, "backup");
}

async function restore(app, text, passphrase) {
  const file = { name: "backup.txt", mimeType: "text/plain", buffer: Buffer.from(text) };
  await app.dialog.locator("input[type=file]").setInputFiles(file);
  await app.type("Passphrase", passphrase);
  await app.dialog.getByRole("button", { name: "Restore", exact: true }).click();
}

test("a phone is the same person after the browser has erased its storage", async (t) => {
  const scene = await camp(t);
  const { phone, box, boat, group, context } = scene;
  scene.ana.page.context().setDefaultTimeout(LONG_PATIENCE_MS);
  await scene.ana.say("Before");
  await scene.ana.reads("Before", "Saved");
  await scene.ana.press("All groups");
  await backUp(scene.ana);
  const backup = readFileSync(await scene.ana.download("Save the backup"), "utf8");
  await scene.ana.sees("Your backup is made");
  assert.match(backup, /^tidewater-identity 2 locked \S+\npapers /);

  const { origin } = new URL(scene.link);
  const blank = await blankPage(context, origin);
  await scene.ana.page.close();
  const session = await context.newCDPSession(blank);
  await eventually("its storage is erased", async () => {
    await session.send("Storage.clearDataForOrigin", { origin, storageTypes: "all" });
    return Object.keys(await readFiles(blank)).length === 0;
  });
  await boat.say(group, "Meanwhile");
  const ana = await scene.openTab();
  await ana.page.setViewportSize(PHONE);
  await ana.press("Restore a backup");
  await restore(ana, "a shopping list", "high water");
  await ana.sees("This file is no backup");
  await restore(ana, backup, "low water");
  await ana.sees("That passphrase does not work");
  await inspect(ana, "restore");
  assert.notEqual((await phone.api("GET", "/me")).id, phone.id);
  await restore(ana, backup, "high water");

  await ana.openGroup("River");
  assert.equal((await phone.api("GET", "/me")).id, phone.id);
  await phone.api("POST", `/groups/${group}/accept`);
  await ana.reads("Before");
  await ana.reads("Meanwhile");
  await ana.say("I am back");
  await eventually("it is read", async () => (await textsAt(boat)).includes("I am back"));
  await ana.page.reload();
  await ana.reads("I am back");
  assert.deepEqual((await phone.api("GET", "/disk")).set_aside ?? [], []);

  // A computer opens the same file.
  const [file, words] = ["backup", "words"].map((it) => join(box.data, "..", it));
  writeFileSync(file, backup);
  writeFileSync(words, "high water");
  const shown = box.cli("identity", "--identity", file, "--passphrase-file", words, "show");
  assert.ok(shown.includes(phone.id), shown);
});

test("in the Android app it is the same, and no other node gives its identity to a client", async (t) => {
  const { nodes, open } = await beside(t, 3);
  const [base, old, fresh] = nodes;
  await assert.rejects(old.api("POST", "/me/backup", { passphrase: "x" }), /no_backups_here/);
  /** As the app's service does. */
  async function startAgain(node) {
    await eventually("it has ended", async () => !existsSync(join(node.data, "api.json")));
    await node.launch(new URL(node.url).host, "--backups-in-app");
  }
  async function inApp(node) {
    node.cli("stop");
    await startAgain(node);
    const app = await open(node, { viewport: PHONE });
    app.page.context().setDefaultTimeout(LONG_PATIENCE_MS);
    await app.page.addInitScript(() => {
      const granted = { notifications: true, battery: true, volume: true, wifi: true };
      window.tidewaterAndroid = {
        status: () => JSON.stringify({ granted }),
        beginFile: (name) => name,
        appendToFile: (file, piece) => (window.saved = atob(piece)),
        endFile() {},
      };
    });
    await app.page.reload();
    return app;
  }
  const [before, after] = [await inApp(old), await inApp(fresh)];
  const group = await base.found("River", [old]);
  await base.say(group, "Before");
  const { id } = await old.api("GET", "/me");
  await backUp(before);
  await before.press("Save the backup");
  await before.sees("Your backup is made");
  const file = await before.page.evaluate("saved");
  await assert.rejects(fresh.api("POST", "/me/backup", { passphrase: "x" }), /bad_passphrase/);
  const another = await fresh.api("POST", "/me/backup", { passphrase: "low water" });
  await assert.rejects(
    old.api("POST", "/me/restore", { file: another.file, passphrase: "low water" }),
    /identity_in_use/,
  );
  old.cli("stop");

  await after.press("Restore a backup");
  // On a busy device the node ends before its answer is out.
  await after.page.route("**/me/restore", (route) =>
    route
      .fetch()
      .finally(() => route.abort())
      .catch(() => {}),
  );
  await restore(after, file, "high water");
  await startAgain(fresh);
  await after.openGroup("River");
  assert.equal((await fresh.api("GET", "/me")).id, id);
  await fresh.api("POST", `/groups/${group}/accept`);
  await after.reads("Before");
  await after.say("I am back");
  await eventually("it is read", async () => (await textsAt(base)).includes("I am back"));
});
