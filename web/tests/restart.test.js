import assert from "node:assert/strict";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { cast } from "./harness/scene.js";

test("the page outlives its node, and nothing written meanwhile is lost", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2", "Boat 1");
  await nodes[0].found("North sector", nodes.slice(1));
  const [base, medic] = [
    await openAt(nodes[0], "North sector"),
    await openAt(nodes[1], "North sector"),
  ];
  await medic.say("Before");
  await medic.reads("Before", "Saved");

  await mesh.kill(nodes[1]);
  await medic.sees("Tidewater has stopped on this device");
  await medic.say("Written while down");
  await medic.sees("Only on this page");
  await base.say("Sent while down");
  await base.reads("Sent while down", "Reached Boat 1 so far");

  await mesh.restart(nodes[1]);
  await medic.stopsSeeing("Tidewater has stopped on this device");
  await medic.reads("Sent while down");
  await medic.reads("Written while down", "Saved");
  await base.reads("Written while down");
  await base.reads("Sent while down", "Saved");
  assert.deepEqual((await medic.transcript()).sort(), [
    "Before",
    "Sent while down",
    "Written while down",
  ]);
  assert.deepEqual(await base.transcript(), await medic.transcript());
});

test("a message whose answer was lost is not sent twice", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Medic 2");
  await nodes[0].found("North sector", [nodes[1]]);
  const base = await openAt(nodes[0], "North sector", { serviceWorkers: "block" });
  const loseAnswer = (route) => route.fetch().then(() => route.abort());
  await base.page.route("**/messages", loseAnswer, { times: 1 });
  await base.say("Once");
  await base.say("Then this");
  await base.reads("Then this", "Reached Medic 2");
  assert.deepEqual(await base.transcript(), ["Once", "Then this"]);
});

test("a draft outlives the page and the node, and is not left in the browser's storage", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2");
  const group = await nodes[0].found("North sector", [nodes[1]]);
  await nodes[1].say(group, "Which way?");
  const base = await openAt(nodes[0], "North sector");
  await base.message("Which way?").locator(".text").click();
  await base.confirm("Reply");
  await base.sees("Replying to Medic 2");
  // The list shows what is unread in place of a draft.
  const conversation = async () => (await nodes[0].api("GET", "/app/conversations"))[0];
  await until("the question is read", async () => (await conversation()).unread === 0);
  await mesh.kill(nodes[0]);
  await base.press("Urgent");
  await base.type("Urgent message", "Go by the");
  const isStored = () => base.page.evaluate(() => JSON.stringify(localStorage).includes("Go by"));
  await until("the browser has it meanwhile", isStored);
  await mesh.restart(nodes[0]);
  await until("the node has it instead", async () => !(await isStored()));
  await base.page.close();

  const again = await openAt(nodes[0], "Draft: Go by the");
  await again.sees("Replying to Medic 2");
  assert.equal(await again.page.getByLabel("Urgent message").inputValue(), "Go by the");
  await again.say("Go by the ford");
  await until("it is no draft any more", async () => (await conversation()).draft === null);
});
