// What the app says when devices are off, apart or restored.

import assert from "node:assert/strict";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { cast } from "./harness/scene.js";
import { gets, revise } from "./harness/story.js";

/** Ana has an order from Base, and has started again with nobody in reach. */
async function alone(t, options) {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Ana");
  const [base, ana] = nodes;
  const group = await base.found("River", [ana]);
  await base.say(group, "Leave the valley", { acknowledge: "everyone" });
  await gets(ana, "Leave the valley");
  for (const node of nodes) await mesh.kill(node);
  await mesh.restart(ana);
  await answers(ana);
  const app = await openAt(ana, "River", options);
  await app.button("Go on without them").waitFor();
  return app;
}

const answers = (node) => until("it answers", () => node.api("GET", "/me").catch(() => null));

test("an acknowledgement that can't go is said to wait", async (t) => {
  const app = await alone(t);
  await app.pinned.getByRole("button", { name: "Acknowledge" }).click();
  const order = app.message("Leave the valley");
  await order.getByRole("button", { name: "Acknowledge" }).waitFor({ state: "detached" });
  const words = await order.innerText();
  assert.match(words, /wait|not sent|not yet/i);
});

test("the banner of a lone start has at least half a phone's width", async (t) => {
  const app = await alone(t, { viewport: { width: 412, height: 732 } });
  const { width } = await app.text("No member has answered").boundingBox();
  assert.ok(width >= 412 / 2, `its text is ${width} px wide`);
});

test("a member whom the writer had not heard of gets it, or someone is told", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Desk", "Ana", "Ben");
  const [desk, ana, ben] = nodes;
  const group = await desk.found("River", [ana]);
  await ana.say(group, "Reporting in");
  await gets(desk, "Reporting in");
  await mesh.split(ana);
  await desk.api("POST", `/groups/${group}/members`, { cards: [await ben.card()] });
  await ben.joined(group);
  await ben.api("POST", `/groups/${group}/accept`);
  const writer = await openAt(ana, "River");
  await writer.say("The ford is out");
  await writer.reads("The ford is out", "Sent, not yet confirmed");
  await mesh.heal();
  await gets(desk, "The ford is out");
  await ben.say(group, "Ben here");
  await writer.reads("Ben here");
  await writer.say("That is all");
  const reader = await openAt(ben, "River");
  await reader.reads("That is all");
  const words = (await writer.messages.innerText()) + (await reader.messages.innerText());
  const hasIt = await reader.message("The ford is out").count();
  assert.ok(hasIt || /not sent|too late|missing|can't read/i.test(words), words);
});

test("what is written while the node is off has the time of writing", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Boat");
  const [base, boat] = nodes;
  await base.found("River", [boat]);
  const app = await openAt(base, "River");
  await mesh.kill(base);
  await app.say("Water at the door");
  await app.sees("Not sent");
  const later = Math.ceil(Date.now() / 1000) + 3;
  await until("some seconds have passed", () => Date.now() / 1000 > later + 1);
  await mesh.restart(base);
  await gets(boat, "Water at the door");
  const { shown } = (await boat.api("GET", "/events")).find(({ what }) => what.shown).what;
  assert.ok(shown.sent_at_unix_s < later, "it has the time of the start");
});

test("an unsent message does not tell a member that she is none", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Ana");
  const [base, ana] = nodes;
  const group = await base.found("River", [ana]);
  const app = await openAt(ana, "River", { serviceWorkers: "block" });
  let release;
  const isOut = new Promise((resolve) => (release = resolve));
  await app.page.context().route("**/messages", (route) => isOut.then(() => route.continue()));
  await app.say("The ford is out");
  await base.api("DELETE", `/groups/${group}/members/${ana.id}`);
  await app.sees("You are not a member any more");
  release();
  await app.sees("Not sent. You are not a member");
  await base.api("POST", `/groups/${group}/members`, { cards: [await ana.card()] });
  await ana.joined(group);
  await ana.api("POST", `/groups/${group}/accept`);
  await app.say("Back again");
  await app.reads("Back again");
  const words = String(await app.page.locator(".outbox").allInnerTexts());
  assert.doesNotMatch(words, /You are not a member/);
});

test("after a lost disk, one tap dismisses only the alarms that were listed", async (t) => {
  const ALARMS = 55;
  const { mesh, nodes, open } = await cast(t, "Base", "Ana");
  const [base, ana] = nodes;
  const group = await base.found("River", [ana]);
  await mesh.backUp(ana);
  for (let n = 1; n <= ALARMS; n++) await base.say(group, `Alarm ${n}`, { urgent: true });
  await answers(ana);
  await gets(ana, `Alarm ${ALARMS}`);
  // Only what is from an earlier second counts as from before the loss.
  const next = Date.now() + 1000;
  await until("the second is over", () => Date.now() > next);
  await mesh.restore(ana);
  await mesh.restart(ana);
  const earlier = async () => (await ana.api("GET", "/app/conversations"))[0].earlier_count;
  const areBack = async () => (await mesh.relink(ana), (await earlier()) === ALARMS);
  await until("all are back", () => areBack().catch(() => false));
  const app = await open(ana);
  await app.press("Look them over");
  await app.dialog.locator("li").first().waitFor();
  const listed = await app.dialog.locator("li").count();
  await app.press("Understood");
  const dismissed = await until("some are dismissed", async () => ALARMS - (await earlier()));
  assert.ok(dismissed <= listed, `${listed} were listed, and ${dismissed} dismissed`);
});

test("an answer is said to wait only until its sender has it", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Ana");
  const group = await nodes[0].found("River", [nodes[1]]);
  await nodes[0].say(group, "Leave the valley", { acknowledge: "everyone" });
  const app = await openAt(nodes[1], "River");
  await app.pinned.waitFor();
  await mesh.split(nodes[1]);
  await app.pinned.getByRole("button", { name: "Acknowledge" }).click();
  await app.sees("not yet known to have reached Base");
  await mesh.heal();
  await app.stopsSeeing("not yet known to have reached Base");
});

test("the sender's bar and the list of groups say which order is cancelled", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Ana");
  const group = await nodes[0].found("River", [nodes[1]]);
  const order = await nodes[0].say(group, "Leave the valley", { acknowledge: "everyone" });
  await revise(nodes[0], group, order, "withdrawal");
  const { page } = await openAt(nodes[0], "River");
  for (const place of [page.locator(".my-order"), page.getByRole("navigation")])
    await place.getByText(/cancelled.*Leave the valley/i).waitFor();
});
