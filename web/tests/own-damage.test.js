// One bad page or bit in a phone's files, while the app is closed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { blankPage, readFiles, writeFiles } from "./harness/inside.js";
import { knownIssue } from "./harness/known.js";
import { until } from "./harness/mesh.js";
import { camp, textsAt } from "./harness/own.js";

/** Each file of the pool begins with a page that has its name. */
const HEAD = 4096;

async function reopenAfter(t, name, spoil, meanwhile) {
  const scene = await camp(t);
  const blank = await blankPage(scene.context, new URL(scene.link).origin);
  await scene.ana.page.bringToFront();
  await scene.ana.say("Before");
  await scene.ana.reads("Before", "Saved");
  await scene.ana.page.reload();
  // A start empties the store's log within seconds.
  await sleep(5000);
  await meanwhile?.(scene);
  await scene.ana.page.close();
  await sleep(1000);
  const [path, bytes] = Object.entries(await readFiles(blank))
    .map(([path, it]) => [path, Buffer.from(it, "base64")])
    .find(([, it]) => it.indexOf(`${name}\0`) === 0);
  spoil(bytes);
  await writeFiles(blank, { [path]: bytes.toString("base64") });
  (await scene.openTab()).page.removeAllListeners("pageerror");
  return scene;
}

async function writeAlone({ phone, group, leave, ana }) {
  await leave();
  await ana.sees("No camp's box is in reach");
  await phone.say(group, "Confirmed");
}

/** The log has only what has come since the user's last command. */
async function hearAndLeave(scene) {
  await scene.boat.say(scene.group, "News");
  await until("it has come", () => has(scene, "News"));
  await scene.leave();
  await scene.ana.sees("No camp's box is in reach");
}

const wipeAPage = (file) => file.subarray(2 * HEAD, 3 * HEAD).fill(0);
const has = async ({ phone }, text) => (await textsAt(phone).catch(() => [])).includes(text);
const isTold = async ({ ana }) => /damaged/.test(await ana.page.locator("body").innerText());

test("a bad page in the store's log is announced, and the node doubts itself", async (t) => {
  const scene = await reopenAfter(t, "rows.db-wal", wipeAPage, hearAndLeave);
  await until("it is told", () => isTold(scene));
  assert.ok((await scene.phone.api("GET", `/groups/${scene.group}`)).is_in_doubt);
});

test("a store with a changed bit in its schema is set aside", async (t) => {
  const scene = await reopenAfter(t, "rows.db", (it) => (it[it.indexOf("digest INT") + 1] ^= 1));
  await scene.boat.say(scene.group, "Anyone?");
  await until("it works", async () => (await isTold(scene)) || has(scene, "Anyone?"));
});

test("a store that is lost to a bad first page is announced", async (t) => {
  const scene = await reopenAfter(t, "rows.db", (it) => it.fill(0, 0, HEAD), writeAlone);
  await until("it is told", () => isTold(scene));
});

test("a changed bit in the log beside the identity does not destroy it", async (t) => {
  const scene = await reopenAfter(t, "own.db-wal", (it) => (it[HEAD + 2000] ^= 1));
  await until("it has its messages", () => has(scene, "Before"));
});

for (const [what, name, spoil] of [
  ["a changed bit in the identity", "own.db", (it) => (it[it.indexOf("secret") + 10] ^= 1)],
  ["a bad page under the identity", "own.db", (it) => it.fill(0, 2 * HEAD, 3 * HEAD)],
  ["a changed bit in the spare identity", "spare.db", (it) => (it[it.length - 20] ^= 1)],
]) {
  test(`${what} does not destroy it`, async (t) => {
    const scene = await reopenAfter(t, name, spoil);
    await until("it has its messages", () => has(scene, "Before"));
  });
}

for (const [what, spoil] of [
  ["a bad page in the store's log", wipeAPage],
  ["a wholly blank log", (it) => it.fill(0, HEAD)],
]) {
  test(`${what} costs no confirmed message`, async (t) => {
    const scene = await reopenAfter(t, "rows.db-wal", spoil, writeAlone);
    await until("it has started", () => has(scene, "Before"));
    assert.ok(await has(scene, "Confirmed"), "the message is gone");
  });
}

knownIssue("K9: a bad first page costs no message that only the phone has", async (t) => {
  const scene = await reopenAfter(t, "rows.db", (it) => it.fill(0, 0, HEAD), writeAlone);
  await scene.comeBack();
  await until("members have given back what they have", () => has(scene, "Before"));
  const isKept = await has(scene, "Confirmed");
  return () => assert.ok(isKept, "the message is gone");
});
