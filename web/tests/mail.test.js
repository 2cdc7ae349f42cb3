import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { LANGUAGES } from "../js/strings/index.js";
import { inspect } from "./harness/inspect.js";
import { BEFORE_A_POLL_MS, until } from "./harness/mesh.js";
import { PHONE, Responder } from "./harness/responder.js";
import { cast, scene } from "./harness/scene.js";

const phone = { viewport: PHONE };

const load = ({ dialog }, buffer) =>
  dialog
    .locator("input[type=file]")
    .setInputFiles({ name: "stick.mail", mimeType: "application/octet-stream", buffer });

test("an order and its acknowledgement cross by a file", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2");
  await nodes[0].found("North sector", [nodes[1]]);
  const base = await openAt(nodes[0], "North sector");
  const medic = await openAt(nodes[1], "North sector");
  await medic.say("On my way");
  await base.reads("On my way");
  await mesh.split(nodes[1]);

  await base.press("Order");
  await base.say("Leave the valley");
  await base.sees("0 of 1 acknowledged");
  const out = readFileSync(await base.download("Mail", "Write a file"));

  await medic.press("Mail");
  await load(medic, Buffer.from("item,needed\nblankets,200\n"));
  await medic.sees("This is not a file of mail");
  await load(medic, out.subarray(0, 100));
  await medic.sees("Some of this file is damaged");
  await load(medic, out);
  await medic.sees("Loaded, with 1 new message");
  await load(medic, out);
  await medic.sees("There is nothing new in this file");
  await medic.pinned.getByRole("button", { name: "Acknowledge" }).click();
  await medic.pinned.waitFor({ state: "detached" });

  await load(base, readFileSync(await medic.download("Write a file")));
  await base.sees("Loaded");
  await base.confirm("Close");
  await base.sees("1 of 1 acknowledged");
  assert.equal((await base.transcript()).length, 2);
});

test("an order and its acknowledgement cross by a courier who is not in the group", async (t) => {
  const { mesh, nodes, open, openAt } = await cast(t, "Base", "Medic 2", "Driver");
  const [west, east, driver] = nodes;
  await west.found("North sector", [east]);
  await west.found("All hands", [east, driver]);
  const base = await openAt(west, "North sector");
  const medic = await openAt(east, "North sector");
  const courier = await open(driver, phone);
  await medic.say("On my way");
  await base.reads("On my way");
  const bytes = async () => (await driver.api("GET", "/mail")).bag?.bytes;

  await mesh.split(east);
  await courier.press("Mail");
  await courier.page.getByRole("switch", { name: "Carry mail" }).click();
  await base.press("Order");
  await base.say(`Leave the valley ${"now ".repeat(3000)}`);
  await until("the courier has the order", async () => (await bytes()) > 12_000);
  await courier.sees("Last used");

  await mesh.split(west);
  await medic.message("Leave the valley").getByRole("button", { name: "Acknowledge" }).click();
  await medic.press("Mail");
  await medic.sees("In reach.");
  const sealed = async () => {
    const events = await east.api("GET", "/events");
    return new Set(events.map(({ what }) => what.delivery?.id).filter(Boolean)).size;
  };
  await until("the acknowledgement is a message", async () => (await sealed()) === 2);
  await east.api("POST", "/mail/visits");
  const state = async () => (await east.api("GET", "/mail")).carriers[0].state;
  await until("the courier has that", async () => (await state()) === "visited");

  // It is back within the minute between two visits, which no real courier is.
  await mesh.split(east);
  await base.press("Mail");
  await base.dialog.getByRole("button", { name: "Exchange now" }).click();
  await base.confirm("Close");
  await base.text("1 of 1 acknowledged").waitFor({ timeout: BEFORE_A_POLL_MS });
  assert.equal((await driver.api("GET", "/groups")).length, 1);
});

for (const [code, s] of Object.entries(LANGUAGES)) {
  test(`a box is named by its card, on a screen that fits, in ${s.languageName}`, async (t) => {
    const { nodes, open } = await cast(t, "Medic 2", "Engineering".repeat(7));
    const medic = await open(nodes[0], { ...phone, locale: code });
    await medic.press(s.mail.title);
    await medic.type(s.mail.pasteCard, await nodes[0].card());
    await medic.sees(s.errors.own_carrier);
    await medic.type(s.mail.pasteCard, await nodes[1].card());
    await medic.sees(s.mail.states.closed);
    await nodes[1].api("PUT", "/mail/bag", { enabled: true });
    await medic.press(s.mail.exchange);
    await medic.sees(s.mail.states.visited);
    await inspect(medic, `${code}-mail`);
    await medic.press(s.mail.forget);
    await medic.stopsSeeing(s.mail.states.visited);
  });
}

test("the demo's mail brings both sides to one key while they are split", async (t) => {
  const { mesh, open } = await scene(t, []);
  const newcomer = await open(mesh);
  const [west, east] = [0, 1].map(
    (side) => new Responder(newcomer.page.locator("iframe").nth(side).contentFrame()),
  );
  await newcomer.press("Split the mesh", "Change members");
  await newcomer.sees("2 keys are in use");
  await east.say("Anyone there?");
  await east.reads("Anyone there?", "Saved");
  await newcomer.press("Or carry the mail");
  await newcomer.sees("All 9 members share one key");
  await west.reads("Anyone there?");
});

test("an order that is acknowledged by mail is not called unconfirmed", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2");
  const group = await nodes[0].found("North sector", [nodes[1]]);
  await mesh.split(nodes[1]);
  const base = await openAt(nodes[0], "North sector");
  const medic = await openAt(nodes[1], "North sector");
  await nodes[0].say(group, "Leave the valley", { acknowledge: "everyone" });
  await base.reads("Leave the valley", "Sent, not yet confirmed");
  await medic.press("Mail");
  await load(medic, readFileSync(await base.download("Mail", "Write a file")));
  await medic.pinned.getByRole("button", { name: "Acknowledge" }).click();
  await medic.pinned.waitFor({ state: "detached" });
  await load(base, readFileSync(await medic.download("Write a file")));
  await base.sees("Loaded");
  await base.confirm("Close");
  await base.reads("Leave the valley", "1 of 1 acknowledged");
  await base.message("Leave the valley").locator(".text").click();
  await base.lists("Acknowledged", ["Medic 2"]);
  assert.doesNotMatch(await base.dialog.innerText(), /No device has confirmed/);
});
