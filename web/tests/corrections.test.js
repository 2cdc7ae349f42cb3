import assert from "node:assert/strict";
import { test } from "node:test";
import { PHONE } from "./harness/responder.js";
import { cast, testInEachBrowser } from "./harness/scene.js";

const phone = { viewport: PHONE };

testInEachBrowser("an order is corrected in a split, declined, and called off", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Radio", "Medic 2");
  await nodes[0].found("North sector", nodes.slice(1));
  const base = await openAt(nodes[0], "North sector", phone);
  const medic = await openAt(nodes[2], "North sector", phone);
  await base.press("Order");
  await base.say("@Medic 2 go to gate 4");
  await medic.pinned.getByRole("button", { name: "Acknowledge" }).click();
  await base.reads("gate 4", "1 of 1 acknowledged");

  await mesh.split(nodes[2]);
  await base.message("gate 4").locator(".text").click();
  await base.press("Correct");
  await base.type("What it should say", "@Medic 2 go to gate 9");
  await base.confirm("Send correction");
  await base.reads("gate 4", "Corrected since");
  await base.reads("gate 9", "0 of 1 acknowledged");
  await mesh.kill(nodes[2]);
  await mesh.restart(nodes[2]);
  await mesh.heal();
  await medic.reads("gate 4", "Corrected since");
  await medic.pinned.getByText(/Correction.*gate 9/).waitFor();

  await medic.press("Unable");
  await medic.type("Reason", "The road is flooded");
  await medic.confirm("Answer: unable");
  await medic.pinned.waitFor({ state: "detached" });
  await medic.reads("gate 9", "You answered: unable");
  await base.reads("The road is flooded", "Unable");
  await base.press("0 of 1 acknowledged, 1 unable");
  await base.lists("Unable", ["Medic 2"]);

  await base.press("Call off the order");
  await base.type("Reason", "Stay where you are");
  await base.confirm("Call off the order");
  await medic.reads("gate 9", "Cancelled");
  await medic.pinned.getByText(/Order cancelled.*Stay where you are/).waitFor();
  assert.equal(await medic.messages.getByRole("button", { name: "Acknowledge" }).count(), 1);
  await medic.pinned.getByRole("button", { name: "Acknowledge" }).click();
  await base.reads("Stay where you are", "1 of 1 acknowledged");
});

test("a position is corrected for a joiner too, whose author is told so, and a search marks the wrong one", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Radio", "Medic 2");
  const group = await nodes[0].found("North sector", [nodes[1]]);
  const position = { lat_e7: 297_600_000, lon_e7: -953_700_000 };
  await nodes[0].say(group, "Casualty here", { position, urgent: true });
  const radio = await openAt(nodes[1], "North sector", phone);
  await radio.reads("Casualty here");
  await nodes[0].api("POST", `/groups/${group}/members`, { cards: [await nodes[2].card()] });
  const base = await openAt(nodes[0], "North sector", phone);
  await base.message("Casualty here").locator(".text").click();
  await base.press("Correct");
  await base.sees("The original was not sent to Medic 2");
  await base.type("Its position", "somewhere");
  await base.sees("That is no position");
  await base.type("Its position", "29.5, -95.25");
  await base.confirm("Send correction");

  await radio.pinned.getByText(/29\.5/).waitFor();
  const [{ pinned }] = await nodes[1].api("GET", "/app/conversations");
  assert.deepEqual(
    pinned.map(({ what }) => what.shown.content.position),
    [{ lat_e7: 295_000_000, lon_e7: -952_500_000 }],
  );
  await radio.press("Search");
  await radio.type("Words or a name", "casualty");
  await radio.sees("Corrected since. Casualty");
});
