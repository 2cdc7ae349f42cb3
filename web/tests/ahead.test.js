import assert from "node:assert/strict";
import { test } from "node:test";
import { Ear } from "./harness/ear.js";
import { until } from "./harness/mesh.js";
import { cast } from "./harness/scene.js";

test("a message behind a missing one is shown under a mark, until that one takes its place", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2", "Boat 1");
  const [base, medic, boat] = nodes;
  const group = await base.found("North sector", [medic]);
  const reader = await openAt(medic, "North sector");

  // The boat joins after the first message, so it can carry only the second.
  await mesh.split(medic);
  await base.say(group, "The bridge is out");
  await base.api("POST", `/groups/${group}/members`, { cards: [await boat.card()] });
  await boat.joined(group);
  await base.say(group, "So take the ford", { urgent: true });
  const hasIt = ({ what }) => what.shown?.content.urgent;
  await until("the boat has it", async () => (await boat.api("GET", "/events")).some(hasIt));
  await mesh.split(base);

  await reader.reads("So take the ford", "Urgent");
  await reader.sees("An earlier message from Base is missing");
  await reader.page
    .locator(".urgent-alert")
    .getByText(/So take the ford/)
    .waitFor();
  assert.match(await reader.pinned.innerText(), /An earlier message is missing/);

  await mesh.heal();
  await reader.reads("The bridge is out");
  await reader.stopsSeeing("An earlier message from Base is missing");
  assert.deepEqual(await reader.transcript(), ["The bridge is out", "So take the ford"]);
  assert.equal(await reader.text("and 1 more").count(), 0, "it rings only once");
});

test("an urgent message at the end of a long backlog is one alarm, and stays pinned after a reload", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2", "Boat 1");
  const [base, medic, boat] = nodes;
  const group = await base.found("North sector", [medic, boat]);
  const reader = await openAt(medic, "North sector");
  const ear = await Ear.on(reader);

  await mesh.split(medic);
  for (let count = 0; count < 600; count++) await base.say(group, `${count} `.repeat(200));
  await base.say(group, "Evacuate now", { urgent: true });
  await mesh.heal();
  await reader.pinned.getByText(/Evacuate now/).waitFor();
  await until("all has come", async () => (await medic.api("GET", `/groups/${group}`)).to_go === 0);
  await reader.stopsSeeing("An earlier message from Base is missing");
  await ear.hears(["alarm"]);

  await reader.page.reload();
  // The timeline stops at the first unread message, which may be 600 before it.
  await reader.pinned.getByText(/Evacuate now/).click();
  await reader.reads("Evacuate now", "Urgent");
});
