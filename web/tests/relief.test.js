// What a relief makes of the hours that were handed over, and of a brief.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "./harness/inspect.js";
import { LONG_PATIENCE_MS, until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { beside } from "./harness/scene.js";
import { gets, revise, shareHours } from "./harness/story.js";

const onPhone = { viewport: PHONE, serviceWorkers: "block" };

/** Base does something in "River", and then adds a relief and hands that over. */
async function relieved(t, before) {
  const { nodes, open } = await beside(t, 2);
  const [base, relief] = nodes;
  const group = await base.found("River", []);
  const made = await before(base, group);
  await base.api("POST", `/groups/${group}/members`, { cards: [await relief.card()] });
  await relief.joined(group);
  await relief.api("POST", `/groups/${group}/accept`);
  await base.say(group, "Welcome");
  await gets(relief, "Welcome");
  await shareHours(base, group, await relief.api("GET", "/me"));
  const app = await open(relief, onPhone);
  await app.openGroup("River");
  await app.press("Read them");
  await app.dialog.locator(".message").first().waitFor();
  await app.confirm("Close");
  return { base, group, app, made };
}

test("P4: a search gives all that was handed over, by Show older", async (t) => {
  const { app } = await relieved(t, async (base, group) => {
    for (let n = 1; n <= 120; n++) await base.say(group, `Pallet ${n} is in`);
  });
  await app.press("Search");
  await app.type("Words or a name", "pallet");
  for (const count of [50, 100]) {
    await app.sees(`The latest ${count} messages`);
    await app.press("Show older");
  }
  await app.page.getByText("120 messages", { exact: true }).waitFor();
  assert.match(await app.page.locator(".panel li").last().innerText(), /Pallet 1 is in/);
});

test("P12: the bar says which handed-over order is called off", async (t) => {
  const { base, group, app, made } = await relieved(t, (base, group) =>
    base.say(group, "Go to gate 4", { urgent: true, acknowledge: "everyone" }),
  );
  await revise(base, group, made, "withdrawal");
  await app.pinned.filter({ hasText: "Order cancelled" }).waitFor();
  await app.pinned.locator("s", { hasText: "Go to gate 4" }).waitFor();
  await inspect(app, "handed-order-cancelled");
});

test("P6: whoever pins a brief is told that it will be erased, and everyone that it has been", async (t) => {
  const { nodes, open } = await beside(t, 1);
  const group = await nodes[0].found("River", []);
  await nodes[0].api("PUT", `/groups/${group}/keep`, { keep_s: 60 });
  const app = await open(nodes[0], onPhone);
  await app.openGroup("River");
  await app.press("Members and settings", "Brief", "Write a brief");
  await app.sees("a brief is erased after 1 minute");
  await app.type("What everyone needs to know", "Radio on channel 4");
  await app.confirm("Pin");
  await app.press("Back to the conversation");
  await app.page.locator(".my-order", { hasText: "Radio on channel 4" }).waitFor();
  // The node erases it about two minutes after it was written.
  const pins = async () => (await nodes[0].api("GET", `/groups/${group}/brief`)).pins;
  await until("it is erased", async () => (await pins()).length === 0, LONG_PATIENCE_MS);
  await app.page.reload();
  await app.sees("The brief has been erased");
  await inspect(app, "brief-erased");
  await app.press("Understood");
  await app.stopsSeeing("The brief has been erased");
});

test("a handover that has failed shows why, and its retry invites nobody twice", async (t) => {
  const { nodes, open } = await beside(t, 2);
  const group = await nodes[0].found("River", []);
  await nodes[0].say(group, "From before");
  const app = await open(nodes[0], { ...onPhone, viewport: { width: 360, height: 560 } });
  await app.openGroup("River");
  await app.press("Add people");
  await app.type("Paste their cards", await nodes[1].card());
  await app.page.getByLabel("Share earlier messages").selectOption("4");
  await app.sees("Messages to share: 1");
  await app.page.route("**/handovers", (route) => route.abort(), { times: 1 });
  await app.press("Add 1 person");
  const problem = app.dialog.locator(".problem");
  await problem.waitFor();
  const [error, buttons] = await app.dialog
    .locator(".problem, form > .buttons")
    .evaluateAll((all) => all.map((it) => it.getBoundingClientRect().toJSON()));
  assert.ok(error.bottom <= buttons.top + 1, `it ends at ${error.bottom}, under ${buttons.top}`);
  await app.confirm("Add 1 person");
  await app.sees("Shared 1 message");
  const updates = await nodes[0].api("GET", `/groups/${group}/updates`);
  assert.equal(updates.filter(({ kind }) => kind.join).length, 1);
});
