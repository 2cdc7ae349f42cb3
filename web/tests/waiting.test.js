// What is written while the node is away outlasts other tabs, other devices and a lost disk.

import assert from "node:assert/strict";
import { readFileSync, rmSync } from "node:fs";
import { test } from "node:test";
import { INSIDE } from "./harness/inside.js";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { Responder } from "./harness/responder.js";
import { beside, cast } from "./harness/scene.js";

const ONE_TAB = "a node inside the page runs in one tab at a time";

const box = ({ page }) => page.locator(".composer textarea");
const boxHas = (responder, text) =>
  until(`the box has "${text}"`, async () => (await box(responder).inputValue()) === text);
const nodeHas = (node, text) =>
  until(`the node has the draft "${text}"`, async () => {
    const [{ draft }] = await node.api("GET", "/app/conversations");
    return (draft?.content.text ?? "") === text;
  });
const storage = ({ page }) => page.evaluate(() => JSON.stringify(localStorage));
const stores = (responder, text) =>
  until(`"${text}" is stored`, async () => (await storage(responder)).includes(text));

async function atRiver(t) {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Boat 1");
  const group = await nodes[0].found("River", [nodes[1]]);
  const open = (node = nodes[0]) => openAt(node, "River", { serviceWorkers: "block" });
  const base = await open();
  await base.sees("2 of 2");
  async function newTab() {
    const faults = [];
    t.after(() => assert.deepEqual(faults, []));
    const tab = await Responder.openIn(base.page.context(), nodes[0].link, faults);
    await tab.openGroup("River");
    return tab;
  }
  return { mesh, nodes, group, base, open, newTab };
}

const walkAway = ({ page }) => page.route("**/v1/**", (route) => route.abort());

test("a tab sends what another has left behind, before what is written later", async (t) => {
  if (INSIDE) return t.skip(ONE_TAB);
  const { mesh, nodes, base, open, newTab } = await atRiver(t);
  const other = await newTab();
  await mesh.kill(nodes[0]);
  await base.say("Cross the bridge");
  await stores(base, "Cross the bridge");
  await base.page.close();
  await other.sees("Only on this page");
  await other.say("Wait for the boat");
  await mesh.restart(nodes[0]);
  const boat = await open(nodes[1]);
  await boat.reads("Wait for the boat");
  assert.deepEqual(await boat.transcript(), ["Cross the bridge", "Wait for the boat"]);
});

test("what is taken back in one tab is not sent by another", async (t) => {
  if (INSIDE) return t.skip(ONE_TAB);
  const { group, base, newTab } = await atRiver(t);
  const other = await newTab();
  const busy = { status: 429, json: { error: "busy", message: "wait" } };
  const context = base.page.context();
  await context.route(`**/groups/${group}/messages`, (route) => route.fulfill(busy));
  await base.say("Cross the bridge");
  await other.sees("Too much of what you sent is still on its way");
  await base.press("Edit");
  await other.stopsSeeing("Too much of what you sent is still on its way");
  await context.unrouteAll();
  await other.say("Wait for the boat");
  await other.reads("Wait for the boat");
  assert.deepEqual(await other.transcript(), ["Wait for the boat"]);
});

test("a tab that is closed leaves another's draft alone", async (t) => {
  if (INSIDE) return t.skip(ONE_TAB);
  const { mesh, nodes, base, newTab } = await atRiver(t);
  const other = await newTab();
  await mesh.kill(nodes[0]);
  await box(base).fill("A long report");
  await stores(other, "A long report");
  await base.page.close();
  await other.page.goto("about:blank");
  await mesh.restart(nodes[0]);
  const answers = () => nodes[0].api("GET", "/me").catch(() => null);
  await until("the node is back", answers);
  await boxHas(await newTab(), "A long report");
});

test("a draft from another device is shown on a page that has been written on", async (t) => {
  const { nodes, base, open } = await atRiver(t);
  await box(base).fill("Hello");
  await nodeHas(nodes[0], "Hello");
  await box(base).press("Enter");
  await nodeHas(nodes[0], "");
  await box(await open()).fill("A long report");
  await boxHas(base, "A long report");
});

test("a draft that has waited does not replace one that was written elsewhere meanwhile", async (t) => {
  const { nodes, base, open } = await atRiver(t);
  await walkAway(base);
  await box(base).fill("Two injured");
  await stores(base, "Two injured");
  await box(await open()).fill("A long report");
  await nodeHas(nodes[0], "A long report");
  await base.page.unrouteAll();
  await nodeHas(nodes[0], "A long report\nTwo injured");
});

test("the browser does not store the message that a draft answers", async (t) => {
  const { nodes, group, base } = await atRiver(t);
  await nodes[1].say(group, "The patient is called Ana");
  await base.message("The patient is called Ana").locator(".text").click();
  await base.press("Reply");
  await base.sees("Replying to");
  await walkAway(base);
  await box(base).fill("On my way");
  await stores(base, "On my way");
  assert.doesNotMatch(await storage(base), /patient/);
});

test("a message and a draft wait in sight for a group that the node has lost", async (t) => {
  const { nodes, open } = await beside(t, 3);
  const group = await nodes[1].found("River", [nodes[0], nodes[2]]);
  const base = await open(nodes[0]);
  await base.openGroup("River");
  await base.say("First");
  await base.reads("First", "Saved");
  const [own, ...others] = nodes.map(({ data }) => JSON.parse(readFileSync(`${data}/api.json`)));
  others.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  process.kill(own.pid, "SIGKILL");
  await base.sees("Not connected");
  await base.say("Send the ambulance");
  await box(base).fill("A long report");
  await stores(base, "A long report");
  rmSync(`${nodes[0].data}/store`, { recursive: true });
  const ports = ["--listen", own.listen, "--api", new URL(own.url).host];
  nodes[0].spawn("node", ...ports, "--no-discovery", "--log", "error");
  await base.sees("This device has lost its group");
  await inspect(base, "group-lost");

  others.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
  await nodes[0].joined(group);
  await nodes[0].api("PUT", "/me", { name: "Boat 1" });
  await base.sees("Send the ambulance");
  await base.press("Accept");
  await base.reads("Send the ambulance", "Saved");
  await boxHas(base, "A long report");
});

test("a message that the node had taken, and that has expired since, is not called unsent", async (t) => {
  const { group, base } = await atRiver(t);
  const refusal = { status: 400, json: { error: "bad_retry_key", message: "use a new one" } };
  await base.page.route(`**/groups/${group}/messages`, (route) => route.fulfill(refusal));
  const refused = base.page.waitForResponse(`**/groups/${group}/messages`);
  await base.say("Open the sluice");
  await refused;
  await base.page.unrouteAll();
  await base.say("Close it");
  await base.reads("Close it", "Reached Boat 1");
  assert.equal(await base.text("Open the sluice").count(), 0);
});

test("what was written for one node is not given to another at the same address", async (t) => {
  const { nodes, base } = await atRiver(t);
  await walkAway(base);
  await base.say("I am hurt");
  await box(base).fill("A private draft");
  for (const text of ["I am hurt", "A private draft"]) await stores(base, text);
  const other = await nodes[1].api("GET", "/me");
  await base.page.route("**/v1/me", (route) => route.fulfill({ json: other }));
  await base.page.unroute("**/v1/**");
  await base.page.reload();
  await base.sees("It was written while this page was connected to another device");
  await boxHas(base, "");
  await nodeHas(nodes[0], "");
  assert.ok(!JSON.stringify(await nodes[0].api("GET", "/events")).includes("I am hurt"));
  assert.equal(await base.text("Not sent").count(), 0, "the page can't know that");

  await base.page.unrouteAll();
  await base.page.reload();
  await base.reads("I am hurt", "Reached Boat 1");
  await boxHas(base, "A private draft");
});

test("a message waits for a phone to be paired again", async (t) => {
  const { group, base } = await atRiver(t);
  const refusal = { status: 401, json: { error: "bad_token", message: "no" } };
  await base.page.route(`**/groups/${group}/messages`, (route) => route.fulfill(refusal));
  const refused = base.page.waitForResponse(`**/groups/${group}/messages`);
  await base.say("Send the ambulance");
  await refused;
  await base.page.unrouteAll();
  await base.reads("Send the ambulance", "Reached Boat 1");
});

test("seven tabs hold few streams, and each is shown what comes, also when those are closed", async (t) => {
  if (INSIDE) return t.skip(ONE_TAB);
  const { nodes, group, base, newTab } = await atRiver(t);
  const [tabs, streaming] = [[base], new Set([base.page])];
  base.page.context().on("request", (request) => {
    if (request.url().includes("/events/stream")) streaming.add(request.frame().page());
  });
  while (tabs.length < 7) tabs.push(await newTab());
  assert.equal(streaming.size, 3, "a browser has only six connections to a host");
  await nodes[1].say(group, "The river is rising");
  for (const tab of tabs) await tab.sees("The river is rising");

  for (const tab of tabs.splice(1, 2)) await tab.page.close();
  await until("two others have taken over", () => streaming.size === 5);
  await nodes[1].say(group, "It has reached the bridge");
  for (const tab of tabs) await tab.sees("It has reached the bridge");
});
