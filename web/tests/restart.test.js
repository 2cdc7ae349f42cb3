import assert from "node:assert/strict";
import { test } from "node:test";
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
  await base.reads("Sent while down", "Held by Boat 1");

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
  const base = await openAt(nodes[0], "North sector");
  const loseAnswer = (route) => route.fetch().then(() => route.abort());
  await base.page.route("**/messages", loseAnswer, { times: 1 });
  await base.say("Once");
  await base.say("Then this");
  await base.reads("Then this", "Held by Medic 2");
  assert.deepEqual(await base.transcript(), ["Once", "Then this"]);
});
