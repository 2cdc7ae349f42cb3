import assert from "node:assert/strict";
import { test } from "node:test";
import { INSIDE } from "./harness/inside.js";
import { PHONE } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

test("three strangers name themselves, swap cards and chat", async (t) => {
  const { nodes, open } = await cast(t, null, null, null);

  const stranger = await open({ link: nodes[0].url });
  // A node inside the page has no token.
  await stranger.sees(INSIDE ? "Your name or call sign" : "This page needs its link");

  const [base, medic, boat] = [
    await open(nodes[0]),
    await open(nodes[1], { viewport: PHONE }),
    await open(nodes[2]),
  ];
  for (const [responder, name] of [
    [base, "Base"],
    [medic, "Medic 2"],
    [boat, "Boat 1"],
  ]) {
    await responder.type("Your name or call sign", name);
    await responder.press("Start");
    await responder.sees("No groups yet");
  }
  assert.doesNotMatch(base.page.url(), /token/);

  await base.press("Start a group");
  await base.type("Group name", "North sector");
  await base.confirm("Create");

  // By link, inside other text. Half a card is refused first.
  await medic.press("Show my card");
  await medic.dialog.getByRole("button", { name: "Copy link", disabled: false }).waitFor();
  const card = await medic.page.getByLabel("Your contact card as a link").inputValue();
  await medic.confirm("Close");
  await base.press("Add people");
  await base.type("Paste their cards", card.slice(0, card.length / 2));
  await base.sees("This is not a valid contact card");
  await base.type("Paste their cards", `here is mine: ${card} thanks`);
  await base.confirm("Add 1 person");
  await medic.accept("North sector");
  await base.say("Radio check");
  await medic.reads("Radio check");
  // Two members can't make a message saved, so the mark says who has it.
  await base.reads("Radio check", "Reached Medic 2");

  // By a picture of the code.
  const picture = await boat.download("Show my card", "Save code");
  await boat.confirm("Close");
  await base.press("Members and settings", "Add people");
  await base.dialog.locator("input[type=file]").setInputFiles(picture);
  await base.confirm("Add 1 person");
  await boat.accept("North sector");
  await medic.sees("Base added Boat 1.");
  await medic.say("Loud and clear");
  await medic.reads("Loud and clear", "Saved");
  await boat.reads("Loud and clear");
  assert.deepEqual(await boat.transcript(), ["Loud and clear"], "a joiner reads nothing older");

  await base.openPerson("Medic 2");
  await medic.press("Members and settings", "Started the group");
  const numbers = [];
  for (const responder of [base, medic]) {
    numbers.push(await responder.dialog.locator(".safety-number:has(code)").textContent());
  }
  assert.equal(numbers[0].replace(/\s/g, "").length, 60);
  assert.equal(numbers[0], numbers[1]);
});

test("a quiet event stream begins at once, since Firefox draws nothing until it has", async (t) => {
  const [{ url, token }] = (await cast(t, "Base")).nodes;
  const headers = { authorization: `Bearer ${token}` };
  const reader = (await fetch(`${url}/v1/events/stream`, { headers })).body.getReader();
  assert.equal(new TextDecoder().decode((await reader.read()).value), ": open\n\n");
  await reader.cancel();
});
