import assert from "node:assert/strict";
import { test } from "node:test";
import { cast } from "./harness/scene.js";

test("a removed member is told so, keeps the old messages and gets no new ones", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Medic 2", "Radio");
  await nodes[0].found("North sector", nodes.slice(1));
  const [base, medic, radio] = await Promise.all(nodes.map((node) => openAt(node, "North sector")));
  await base.say("For all three");
  await radio.reads("For all three");

  await base.remove("Radio");
  await base.say("For two");
  await medic.reads("For two");
  await medic.sees("Base removed Radio.");
  await radio.sees("You are not a member any more");
  assert.equal(await radio.page.getByRole("textbox").count(), 0);

  // Once they are back, a later message shows that nothing older is still on its way.
  await base.press("Members and settings", "Removed or left", "Invite again");
  await base.confirm("Invite");
  await base.say("For three again");
  await radio.reads("For three again");
  assert.deepEqual(await radio.transcript(), ["For all three", "For three again"]);

  await medic.press("Members and settings", "Leave group");
  await medic.confirm("Leave");
  await base.sees("Medic 2 left.");
  await medic.press("Delete group");
  await medic.confirm("Delete");
  await medic.sees("No groups yet");
});

test("a lost device is removed from every group, and what it sent since is set apart", async (t) => {
  const { mesh, nodes, open, openAt } = await cast(t, "Base", "Medic 2", "Radio");
  const north = await nodes[0].found("North sector", nodes.slice(1));
  await nodes[1].found("Medical", [nodes[0], nodes[2]]);
  const base = await openAt(nodes[0], "North sector");

  await mesh.split(nodes[0]);
  await base.press("Members and settings");
  await base.openPerson("Radio");
  await base.press("This device is lost");
  await base.confirm("Remove from 2 groups");
  const medic = await openAt(nodes[1], "North sector");
  await nodes[2].say(north, "Everyone to the pier", { urgent: true });
  await medic.reads("Everyone to the pier");

  await mesh.heal();
  await base.sees("Perhaps sent after Radio was removed");
  assert.equal(await base.text("Everyone to the pier").count(), 0, "neither shown nor an alarm");
  await medic.openGroup("Medical");
  await medic.sees("Base removed Radio.");
  const thief = await open(nodes[2]);
  await thief.page.getByRole("button", { name: "You are not a member" }).nth(1).waitFor();
});
