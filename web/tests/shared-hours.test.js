// Sharing a group's last hours leaves nothing out, or says what it does.

import assert from "node:assert/strict";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { beside, cast } from "./harness/scene.js";
import { gets, revise, shareHours } from "./harness/story.js";

const FIRST = "Is the north bridge safe?";

/** Base and Radio are in "River", which has one message. The relief is yet to come. */
async function river(t) {
  const { nodes, open, absent } = await beside(t, 4);
  for (const node of nodes) node.id = (await node.api("GET", "/me")).id;
  const [base, radio, relief, night] = nodes;
  const group = await base.found("River", [radio]);
  const first = await base.say(group, FIRST);
  await gets(radio, FIRST);
  async function addRelief() {
    await base.api("POST", `/groups/${group}/members`, { cards: [await relief.card()] });
    await relief.joined(group);
    await shareHours(base, group, relief);
  }
  async function readShared(node = relief) {
    const app = await open(node);
    await app.accept("River");
    await app.press("Read them");
    await app.dialog.getByText(FIRST).first().waitFor();
    return app;
  }
  /** Opens "Add people" with these cards and 12 hours, and waits for the node's word on that. */
  async function pickHours(app, cards) {
    await app.press("Members and settings", "Add people");
    await app.dialog.getByRole("textbox").first().fill(cards.join(" "));
    await app.button(`Add ${cards.length}`).waitFor();
    await app.page.getByLabel("Share earlier messages").selectOption("12");
    await app.dialog.locator("form > b, .problem").first().waitFor();
  }
  return {
    night,
    base,
    radio,
    relief,
    group,
    first,
    open,
    absent,
    addRelief,
    readShared,
    pickHours,
  };
}

test("a joiner can read what was sent after the hours were picked", async (t) => {
  const { base, radio, relief, group, first, open, readShared, pickHours } = await river(t);
  const app = await open(base);
  await app.openGroup("River");
  await pickHours(app, [await relief.card()]);
  await radio.say(group, "The dam has broken", { urgent: true });
  await revise(base, group, first, "correction", "Is the north bridge safe? For trucks");
  await app.pinned.waitFor();
  await app.confirm("Add 1");
  const words = await (await readShared()).page.locator("body").innerText();
  assert.match(words, /For trucks[^]*The dam has broken|The dam has broken[^]*For trucks/);
});

test("a joiner is not told that the next one lacks nothing", async (t) => {
  const { addRelief, readShared, pickHours, absent } = await river(t);
  await addRelief();
  const app = await readShared();
  await app.confirm("Close");
  await pickHours(app, absent(["Night shift"]));
  const words = await app.dialog.innerText();
  assert.doesNotMatch(words, /They lack no message/);
});

test("whoever is added beside someone distrusted gets the hours", async (t) => {
  const { base, radio, relief, group, open, pickHours } = await river(t);
  const isMember = async (node) =>
    (await base.api("GET", `/groups/${group}`)).members.some(({ id }) => id === node.id);
  await base.api("DELETE", `/groups/${group}/members/${radio.id}?for_cause=true`);
  const app = await open(base);
  await app.openGroup("River");
  await app.sees("No one else is here yet");
  await pickHours(app, [await radio.card(), await relief.card()]);
  await app.sees("Nothing is shared with Boat 2");
  await app.confirm("Add 2");
  assert.ok(await isMember(relief));
  const events = await base.api("GET", "/events");
  const extensions = events.flatMap(({ what }) => what.accepted?.extensions ?? []);
  assert.deepEqual(
    extensions.flatMap((it) => it.handover?.to ?? []),
    [relief.id],
  );
});

test("a shared reply says what it answers", async (t) => {
  const { base, radio, group, first, addRelief, readShared } = await river(t);
  await base.say(group, "Is the south bridge safe?");
  await radio.say(group, "Yes, safe for trucks", { reply_to: first.id });
  await gets(base, "Yes, safe for trucks");
  await addRelief();
  const { dialog } = await readShared();
  const words = await dialog.locator(".message", { hasText: "safe for trucks" }).innerText();
  assert.match(words, /north bridge/);
});

test("a joiner sees which shared order is cancelled", async (t) => {
  const { base, group, addRelief, readShared } = await river(t);
  const order = await base.say(group, "Go to gate 4", { acknowledge: "everyone" });
  await addRelief();
  const app = await readShared();
  await app.sees("Go to gate 4");
  await app.confirm("Close");
  await revise(base, group, order, "withdrawal", "Stay where you are");
  await base.say(group, "That is all");
  await app.reads("That is all");
  await app.reads("Stay where you are", "gate 4");
});

test("a search finds a shared message", async (t) => {
  const { addRelief, readShared } = await river(t);
  await addRelief();
  const app = await readShared();
  await app.confirm("Close");
  await app.press("Search");
  await app.type("Words or a name", "north bridge");
  const count = app.page.getByRole("status").filter({ hasText: /^\s*\d+ messages?\s*$/ });
  const words = await count.innerText();
  assert.notEqual(words, "0 messages");
});

test("shared hours are passed on with their files, and without what was withdrawn since", async (t) => {
  const { base, radio, relief, night, group, addRelief, readShared } = await river(t);
  const file = await base.api("POST", `/groups/${group}/files`, {
    name: "plan.txt",
    bytes: btoa("ramp"),
  });
  const order = await base.say(group, "Go to gate 4");
  await addRelief();
  await readShared();
  await revise(base, group, order, "withdrawal", "Stay where you are");
  await gets(relief, "Stay where you are");
  for (const node of [base, radio]) node.cli("stop");
  await relief.api("POST", `/groups/${group}/members`, { cards: [await night.card()] });
  await night.joined(group);
  await shareHours(relief, group, night);
  const { dialog } = await readShared(night);
  assert.doesNotMatch(await dialog.innerText(), /gate 4/);
  const fetched = () => night.api("POST", `/groups/${group}/messages/${file.id}/file`);
  await until("the file has come", async () => (await fetched()).state === "whole");
});

test("an export and the command line have a shared answer", async (t) => {
  const { base, radio, relief, group, addRelief, readShared } = await river(t);
  const order = await base.say(group, "Go to gate 4", { acknowledge: "everyone" });
  await gets(radio, "Go to gate 4");
  await radio.api("POST", `/groups/${group}/messages/${order.id}/unable`, { text: "No fuel" });
  await gets(base, "No fuel");
  await addRelief();
  await readShared();
  const headers = { authorization: `Bearer ${relief.token}` };
  const file = await fetch(`${relief.url}/v1/app/conversations/${group}/export`, { headers });
  assert.match(await file.text(), /north bridge[^]*unable[^]*No fuel/i);
  const [{ handover }] = await relief.api("GET", "/app/search/shared?text=fuel");
  assert.match(relief.cli("shared", "River", handover), /UNABLE.*No fuel/);
});

test("whoever has shared hours is told of what comes later from across a split, and shares that", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Radio", "Relief");
  const [base, radio, relief] = nodes;
  const group = await base.found("River", [radio]);
  await radio.say(group, FIRST);
  await gets(base, FIRST);
  await mesh.split(radio);
  await radio.say(group, "The dam has broken");
  await base.api("POST", `/groups/${group}/members`, { cards: [await relief.card()] });
  await relief.joined(group);
  await relief.api("POST", `/groups/${group}/accept`);
  await shareHours(base, group, relief);
  const app = await openAt(base, "River");
  await app.reads("Shared 1 message");
  await mesh.heal();
  await app.press("Share those too");
  await app.confirm("Share");
  await app.stopsSeeing("Share those too");
  const reader = await openAt(relief, "River");
  for (const [at, text] of [FIRST, "The dam has broken"].entries()) {
    const handover = reader.message("Shared 1 message").nth(at);
    await handover.getByRole("button", { name: "Read them" }).click();
    await reader.dialog.getByText(text).waitFor();
    await reader.page.keyboard.press("Escape");
  }
});
