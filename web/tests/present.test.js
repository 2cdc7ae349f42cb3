// The brief and the map stay true when people go, and when markers are taken off.

import assert from "node:assert/strict";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { beside, cast } from "./harness/scene.js";
import { gets, pinBrief, revise, shareHours } from "./harness/story.js";

test("A10: a relief gets the brief of an only member who has left", async (t) => {
  const { mesh, nodes, open } = await cast(t, "Base", "Relief");
  const [base, relief] = nodes;
  const { id: group } = await base.api("POST", "/groups", { name: "River" });
  await base.say(group, "Cross at the bridge");
  await pinBrief(base, group, "Radio on channel 4");
  const cards = [await relief.card()];
  await mesh.split(relief);
  await base.api("POST", `/groups/${group}/members`, { cards });
  await shareHours(base, group, relief);
  await base.api("POST", `/groups/${group}/leave`);
  await mesh.heal();
  const app = await open(relief);
  await app.accept("River");
  await app.messages.locator(".message").first().waitFor();
  const { pins } = await relief.api("GET", `/groups/${group}/brief`);
  assert.equal(pins[0]?.text, "Radio on channel 4");
});

for (const [what, kind] of [
  ["the withdrawal of its removal", "withdrawal"],
  ["its correction", "correction"],
]) {
  test(`A17: a marker that was taken off is back by ${what}, or that is refused`, async (t) => {
    const [base, boat] = (await beside(t, 2)).nodes;
    const group = await base.found("River", [boat]);
    const count = async () => (await base.api("GET", `/groups/${group}/map`)).markers.length;
    const marker = await base.say(group, "Live wire", {
      position: { lat_e7: 297_600_000, lon_e7: -953_700_000 },
      extensions: [{ marker: { symbol: "hazard" } }],
    });
    await until("it is on the map", count);
    const extensions = [{ unmark: { of: marker.id } }];
    const removal = await base.say(group, "", { reply_to: marker.id, extensions });
    await until("it is off the map", async () => !(await count()));
    const target = kind === "withdrawal" ? removal : marker;
    const isTaken = await revise(base, group, target, kind, "Still live").catch(() => false);
    await base.say(group, "That is all");
    await gets(boat, "That is all");
    const markers = await count();
    assert.equal(markers, isTaken ? 1 : 0);
  });
}
