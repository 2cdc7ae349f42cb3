// Open bugs in sharing a group's last hours.

import assert from "node:assert/strict";
import { knownIssue } from "./harness/known.js";
import { until } from "./harness/mesh.js";
import { beside } from "./harness/scene.js";
import { gets, revise, shareHours } from "./harness/story.js";

const FIRST = "Is the north bridge safe?";

/** Base and Radio are in "River", which has one message. The relief is yet to come. */
async function river(t) {
  const { nodes, open, absent } = await beside(t, 3);
  for (const node of nodes) node.id = (await node.api("GET", "/me")).id;
  const [base, radio, relief] = nodes;
  const group = await base.found("River", [radio]);
  const first = await base.say(group, FIRST);
  await gets(radio, FIRST);
  async function addRelief() {
    await base.api("POST", `/groups/${group}/members`, { cards: [await relief.card()] });
    await relief.joined(group);
    await shareHours(base, group, relief);
  }
  async function readShared() {
    const app = await open(relief);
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
  return { base, radio, relief, group, first, open, absent, addRelief, readShared, pickHours };
}

knownIssue("A2: a joiner can read what was sent after the hours were picked", async (t) => {
  const { base, radio, relief, group, open, readShared, pickHours } = await river(t);
  const app = await open(base);
  await app.openGroup("River");
  await pickHours(app, [await relief.card()]);
  await radio.say(group, "The dam has broken", { urgent: true });
  await app.pinned.waitFor();
  await app.confirm("Add 1");
  const words = await (await readShared()).page.locator("body").innerText();
  return () => assert.match(words, /The dam has broken/);
});

knownIssue("A3: a joiner is not told that the next one lacks nothing", async (t) => {
  const { addRelief, readShared, pickHours, absent } = await river(t);
  await addRelief();
  const app = await readShared();
  await app.confirm("Close");
  await pickHours(app, absent(["Night shift"]));
  const words = await app.dialog.innerText();
  return () => assert.doesNotMatch(words, /They lack no message/);
});

knownIssue("A4: whoever is added beside someone distrusted gets the hours", async (t) => {
  const { base, radio, relief, group, open, pickHours } = await river(t);
  const isMember = async (node) =>
    (await base.api("GET", `/groups/${group}`)).members.some(({ id }) => id === node.id);
  await base.api("DELETE", `/groups/${group}/members/${radio.id}?for_cause=true`);
  const app = await open(base);
  await app.openGroup("River");
  await app.sees("No one else is here yet");
  await pickHours(app, [await radio.card(), await relief.card()]);
  await app.press("Add 2");
  const isOver = async () => !(await app.page.locator("dialog:not(:has(.problem))").count());
  await until("it has gone through or failed", isOver);
  const isAdded = await isMember(relief);
  const events = await base.api("GET", "/events");
  const isShared = events.some(({ what }) => what.accepted?.extensions?.some((it) => it.handover));
  return () => assert.ok(isShared || !isAdded, "the relief was added without the hours");
});

knownIssue("A11: a shared reply says what it answers", async (t) => {
  const { base, radio, group, first, addRelief, readShared } = await river(t);
  await base.say(group, "Is the south bridge safe?");
  await radio.say(group, "Yes, safe for trucks", { reply_to: first.id });
  await gets(base, "Yes, safe for trucks");
  await addRelief();
  const { dialog } = await readShared();
  const words = await dialog.locator(".message", { hasText: "safe for trucks" }).innerText();
  return () => assert.match(words, /north bridge/);
});

knownIssue("A12: a joiner sees which shared order is cancelled", async (t) => {
  const { base, group, addRelief, readShared } = await river(t);
  const order = await base.say(group, "Go to gate 4", { acknowledge: "everyone" });
  await addRelief();
  const app = await readShared();
  await app.sees("Go to gate 4");
  await app.confirm("Close");
  await revise(base, group, order, "withdrawal", "Stay where you are");
  await base.say(group, "That is all");
  await app.reads("That is all");
  const words = await app.message("Stay where you are").innerText();
  return () => assert.match(words, /gate 4/);
});

knownIssue("A12: a search finds a shared message", async (t) => {
  const { addRelief, readShared } = await river(t);
  await addRelief();
  const app = await readShared();
  await app.confirm("Close");
  await app.press("Search");
  await app.type("Words or a name", "north bridge");
  const count = app.page.getByRole("status").filter({ hasText: /^\s*\d+ messages?\s*$/ });
  const words = await count.innerText();
  return () => assert.notEqual(words, "0 messages");
});
