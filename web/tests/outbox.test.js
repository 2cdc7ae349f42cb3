// What the user has sent is in sight until the node has it, and holds up no other group.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { beside } from "./harness/scene.js";

async function atRiver(t) {
  const { nodes, open } = await beside(t, 2);
  const river = await nodes[0].found("River", [nodes[1]]);
  const base = await open(nodes[0], { serviceWorkers: "block" });
  await base.openGroup("River");
  await base.sees("2 of 2");
  return { nodes, river, base };
}

const isStored = ({ page }, text) =>
  page.evaluate((text) => JSON.stringify(localStorage).includes(text), text);

test("the page notices a paused node, and shows and keeps what is sent meanwhile", async (t) => {
  const { nodes, base } = await atRiver(t);
  const { pid } = JSON.parse(readFileSync(`${nodes[0].data}/api.json`));
  process.kill(pid, "SIGSTOP");
  await base.say("Send the ambulance");
  await base.sees("Only on this page");
  assert.ok(await isStored(base, "Send the ambulance"));
  await base.sees("Not connected");

  process.kill(pid, "SIGCONT");
  await base.reads("Send the ambulance", "Reached Boat 2");
  await until("the browser has let go of it", async () => !(await isStored(base, "ambulance")));
  assert.deepEqual(await base.transcript(), ["Send the ambulance"]);
});

test("it also notices one that answers nothing, although its heartbeat goes on", async (t) => {
  const { base } = await atRiver(t);
  await base.page.route("**/v1/**", () => {});
  await base.sees("Not connected");
});

test("only the first request for a message is called a first try", async (t) => {
  const { river, base } = await atRiver(t);
  const tries = [];
  await base.page.route(`**/groups/${river}/messages`, (route) =>
    tries.push(route.request().postDataJSON()) > 1 ? route.continue() : route.abort(),
  );
  await base.say("Anyone there?");
  await base.reads("Anyone there?", "Reached Boat 2");
  assert.deepEqual([tries[0].first_try, tries[1].first_try], [true, false]);
  assert.equal(tries[0].retry_key, tries[1].retry_key);
});

test("a group that is busy holds up no other, and what it turns away can be taken back", async (t) => {
  const { nodes, river, base } = await atRiver(t);
  await nodes[0].found("Clinic", [nodes[1]]);
  // What the node answers once thousands of a group's messages are not yet saved.
  const busy = { status: 429, json: { error: "busy", message: "wait" } };
  await base.page.route(`**/groups/${river}/messages`, (route) => route.fulfill(busy));
  await base.say("Anyone there?");
  await base.sees("Too much of what you sent is still on its way");
  await base.openGroup("Clinic");
  await base.page.getByRole("heading", { name: /Clinic/ }).waitFor();
  await base.say("Send the ambulance");
  await base.reads("Send the ambulance", "Reached Boat 2");

  await base.openGroup("River");
  await base.press("Edit");
  await base.stopsSeeing("Too much of what you sent is still on its way");
  assert.equal(await base.page.locator(".composer textarea").inputValue(), "Anyone there?");
  await base.page.unrouteAll();
  await base.say("Something else");
  await base.reads("Something else", "Reached Boat 2");
  assert.deepEqual(await base.transcript(), ["Something else"]);
});
