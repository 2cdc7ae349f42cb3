// What could be there twice, or come back: groups, private conversations and invitations.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { beside, cast } from "./harness/scene.js";
import { gets } from "./harness/story.js";

test("P9: a second tap after a lost answer makes no second group", async (t) => {
  const { nodes, open } = await beside(t, 1);
  const app = await open(nodes[0], { viewport: PHONE, serviceWorkers: "block" });
  let isLost = false;
  await app.page.route(/\/v1\/groups(\?|$)/, async (route) => {
    if (route.request().method() !== "POST" || isLost) return route.continue();
    isLost = true;
    await route.fetch();
    await route.abort();
  });
  await app.press("Start a group");
  await app.type("Group name", "River");
  await app.press("Create");
  await app.dialog.locator(".problem").waitFor();
  await app.confirm("Create");
  assert.equal((await nodes[0].api("GET", "/groups")).length, 1);
});

test("P10: two who each write privately while out of reach have one conversation", async (t) => {
  const { mesh, nodes, open } = await cast(t, "Base", "Medic 2");
  await nodes[0].found("North sector", [nodes[1]]);
  await mesh.split(nodes[1]);
  const begun = [];
  for (const [from, to] of [nodes, nodes.toReversed()]) {
    const { id } = await from.api("POST", `/people/${to.id}/direct`);
    await from.say(id, `Begun by ${from.index}`);
    begun.push({ id, text: `Begun by ${from.index}` });
  }
  await mesh.heal();
  await gets(nodes[0], "Begun by 1");
  await gets(nodes[1], "Begun by 0");
  const [kept, other] = begun.sort((a, b) => (a.id < b.id ? -1 : 1));
  // Its reader has yet to see the message of the group that is not written in.
  const reader = nodes[other.text === "Begun by 0" ? 1 : 0];
  const app = await open(reader, { viewport: PHONE });
  const name = reader === nodes[0] ? "Medic 2" : "Base";
  await app.sees(other.text);
  const rows = app.page.getByRole("navigation").locator("li b", { hasText: name });
  assert.equal(await rows.count(), 1);
  await rows.click();
  await app.reads(other.text);
  await inspect(app, "private-other-part");
  await app.press("Go on with the conversation");
  await app.reads(kept.text);
  await inspect(app, "private-two-parts");
  await app.press("Read those");
  await app.reads(other.text);
});

test("P15: an invitation from someone who was blocked stays declined, and their next is heard", async (t) => {
  const { nodes, open } = await beside(t, 2);
  const [me, vendor] = nodes;
  const { id: pest } = await vendor.api("GET", "/me");
  await me.api("PUT", `/blocked/${pest}`);
  const { id } = await vendor.api("POST", "/groups", { name: "Offers" });
  const invite = async () =>
    vendor.api("POST", `/groups/${id}/members`, { cards: [await me.card()] });
  await invite();
  const members = async () => (await vendor.api("GET", `/groups/${id}`)).members;
  const isHeard = (it) => it.id !== pest && it.last_heard_ms_ago !== null;
  await until("the invitation has been delivered", async () => (await members()).some(isHeard));
  await until("it has been turned away", async () => (await members()).every((it) => it.in_reach));
  const app = await open(me, { viewport: PHONE });
  await app.press("My card", "Blocked: 1 person", "Unblock");
  await app.confirm("Close");
  await until("it is declined", async () => {
    await vendor.say(id, "Are you there?");
    assert.deepEqual(await me.api("GET", "/groups"), []);
    return (await members()).length === 1;
  });
  await invite();
  await app.sees("Invitation from");
});
