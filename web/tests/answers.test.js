// What the two ends of an order or a message are told of its fate.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { beside, cast, charter } from "./harness/scene.js";
import { gets, revise } from "./harness/story.js";

const onPhone = { viewport: PHONE };
const ORDER = { acknowledge: "everyone" };

const load = async ({ dialog }, path) =>
  dialog
    .locator("input[type=file]")
    .setInputFiles({ name: "a.mail", mimeType: "text/plain", buffer: readFileSync(path) });

test("the ICS 309 keeps an acknowledgement from a device that is reported lost, as doubted", async (t) => {
  const { nodes, open } = await beside(t, 2);
  const [base, boat] = nodes;
  const enrol = charter(t, "Tidewater Relief");
  await enrol(base, "Base", "--officer");
  await enrol(boat, "Boat 2");
  const group = await base.found("River", [boat]);
  const { id } = await base.say(group, "Return to ramp 2", ORDER);
  await gets(boat, "Return to ramp 2");
  await boat.api("POST", `/groups/${group}/messages/${id}/acknowledge`);
  const app = await open(base, onPhone);
  await app.openGroup("River");
  await app.reads("Return to ramp 2", "1 of 1 acknowledged");
  const person = (await boat.api("GET", "/me")).id;
  await base.api("POST", "/organisation/revocations", { person, age_s: 3600 });
  await app.reads("Return to ramp 2", "0 of 1 acknowledged");
  const sheet = await app.download("All groups", "Log of the shift", "Save as CSV");
  const row = readFileSync(sheet, "utf8").match(/.*Return to ramp 2.*/)[0];
  assert.match(row, /DOUBTED acknowledgement by Boat 2 \(.*\d\d:\d\d/);
  assert.doesNotMatch(row, /no answer yet/);
});

test("P7: an answer that waits for a tap asks for it on every screen", async (t) => {
  const { mesh, nodes, open } = await cast(t, "Base", "Medic 2");
  const [base, medic] = nodes;
  const group = await base.found("North sector", [medic]);
  await base.say(group, "Leave the valley", ORDER);
  await gets(medic, "Leave the valley");
  await mesh.kill(base);
  await mesh.kill(medic);
  await mesh.restart(medic);
  const app = await open(medic, onPhone);
  await app.pinned.getByRole("button", { name: "Acknowledge" }).click();
  await app.sees("has not left this device");
  await inspect(app, "answer-held");
  await app.press("Open it to go on", "Go on without them");
  await app.stopsSeeing("has not left this device");
});

test("P8: the mark of a message that has crossed by mail agrees with its roll call", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2");
  const group = await nodes[0].found("North sector", [nodes[1]]);
  await mesh.split(nodes[1]);
  const base = await openAt(nodes[0], "North sector");
  const medic = await openAt(nodes[1], "North sector");
  await nodes[0].say(group, "The road is open");
  await base.reads("The road is open", "Sent, not yet confirmed");
  await medic.press("Mail");
  await load(medic, await base.download("Mail", "Write a file"));
  await medic.sees("Loaded");
  await load(base, await medic.download("Write a file"));
  await base.reads("The road is open", "Reached Medic 2");
});

test("P8: a message that has reached one member says so after a restart too", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Quin", "Radio");
  await nodes[0].found("North sector", nodes.slice(1));
  await mesh.kill(nodes[2]);
  const before = await openAt(nodes[0], "North sector");
  await before.say("The road is open");
  await before.reads("The road is open", "Reached Quin so far");
  // This waits for the disk, which then has all that came before.
  await nodes[0].api("POST", "/groups", { name: "Other" });
  await before.page.close();
  await mesh.kill(nodes[1]);
  await mesh.kill(nodes[0]);
  await mesh.restart(nodes[0]);
  const after = await openAt(nodes[0], "North sector");
  await after.reads("The road is open", "Reached Quin so far");
});

test("a message says when a box has it, and not before", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2", "Box");
  const [base, medic, box] = nodes;
  await base.found("North sector", [medic]);
  await box.api("PUT", "/mail/bag", { enabled: true });
  await mesh.split(medic);
  const app = await openAt(base, "North sector", onPhone);
  await app.say("The road is open");
  await app.reads("The road is open", "Sent, not yet confirmed");
  assert.equal(await app.text("A box or courier has it").count(), 0);
  await base.api("POST", "/mail/carriers", { card: await box.card() });
  await base.api("POST", "/mail/visits");
  await app.reads("The road is open", "A box or courier has it");
  await inspect(app, "with-a-box");
  await mesh.kill(box);
  await app.say("The bridge is not");
  await app.reads("The bridge is not", "Sent, not yet confirmed");
  assert.doesNotMatch(await app.message("The bridge is not").innerText(), /has it/);
});

test("P11: an export says which order is called off or declined", async (t) => {
  const { nodes, open } = await beside(t, 2);
  const [base, boat] = nodes;
  const group = await base.found("River", [boat]);
  const gate = await base.say(group, "Go to gate 4", ORDER);
  const ladder = await base.say(group, "Bring a ladder", ORDER);
  await gets(boat, "Bring a ladder");
  await boat.api("POST", `/groups/${group}/messages/${ladder.id}/unable`, { text: "We have none" });
  await revise(base, group, gate, "withdrawal");
  const app = await open(base);
  await app.openGroup("River");
  await app.reads("We have none");
  await app.press("Members and settings");
  for (const format of ["Text, for people", "CSV, for a spreadsheet"]) {
    await app.press("Export conversation");
    await app.page.getByLabel(format).check();
    const file = readFileSync(await app.download("Export"), "utf8");
    assert.match(file, /withdraws “Go to gate 4” of \d{4}-/);
    assert.match(file, /reply to “Bring a ladder” of \d{4}-/);
    assert.doesNotMatch(file, new RegExp(`\\(see [0-9a-f]{8}|${gate.id.slice(0, 8)}`));
    await app.dialog.waitFor({ state: "detached" });
  }
});

test("P14: a roll call says that someone who has deleted the group and is back can't see an order", async (t) => {
  const { nodes, open } = await beside(t, 2);
  const [base, boat] = nodes;
  const group = await base.found("River", [boat]);
  await base.say(group, "Go to gate 4", ORDER);
  await gets(boat, "Go to gate 4");
  await boat.api("POST", `/groups/${group}/leave`);
  const size = async (node) => (await node.api("GET", `/groups/${group}`)).members.length;
  await until("it has left", async () => (await size(base)) === 1 && (await size(boat)) === 1);
  await boat.api("DELETE", `/groups/${group}`);
  await base.api("POST", `/groups/${group}/members`, { cards: [await boat.card()] });
  await boat.joined(group);
  await boat.api("POST", `/groups/${group}/accept`);
  const app = await open(base, onPhone);
  await app.openGroup("River");
  await app.message("Go to gate 4").locator(".text").click();
  await app.lists("Deleted it with the group, and can't see it", ["Boat 2"]);
  assert.equal(await app.text("Has it, no acknowledgement yet").count(), 0);
  await inspect(app, "roll-call-deleted");
});

test("P13: a restored device names the colleagues from other groups whom it awaits", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Ana", "Luis");
  const enrol = charter(t, "Tidewater Relief");
  for (const [index, name] of ["Base", "Ana", "Luis"].entries()) await enrol(nodes[index], name);
  await nodes[0].found("North sector", [nodes[1]]);
  await nodes[0].found("South sector", [nodes[2]]);
  await mesh.backUp(nodes[0]);
  await mesh.kill(nodes[2]);
  await mesh.restore(nodes[0]);
  await mesh.restart(nodes[0]);
  await until("it is back", async () => {
    await mesh.relink(nodes[0]).catch(() => {});
    return nodes[0].api("GET", "/groups").catch(() => null);
  });
  const app = await openAt(nodes[0], "North sector", onPhone);
  await app.sees("your messages wait for an answer from Luis.");
});

test("the list for the ICS 214 names a file that has no caption", async (t) => {
  const { nodes, open } = await beside(t, 1);
  const group = await nodes[0].found("River", []);
  const file = { name: "plan.txt", bytes: "AAAA", message: { text: "" } };
  await nodes[0].api("POST", `/groups/${group}/files`, file);
  const app = await open(nodes[0], onPhone);
  await app.press("Log of the shift", "Mark entries for the ICS 214");
  await app.sees("with the file plan.txt");
});
