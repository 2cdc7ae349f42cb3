// Nothing is marked read that the user has neither had in view nor jumped past.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

const conversation = async (node) => (await node.api("GET", "/app/conversations"))[0];
const unreadFalls = (node, most) =>
  until(`${most} are unread`, async () => (await conversation(node)).unread <= most);

test("what lands above the user's own lines after a heal is late", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Boat 1", "Radio");
  const group = await nodes[0].found("River", nodes.slice(1));
  const base = await openAt(nodes[0], "River", { viewport: PHONE });
  await mesh.split(nodes[1]);
  await nodes[1].say(group, "We are taking water");
  for (let n = 0; n < 15; n++) await base.say(`Report ${n}`);
  await base.reads("Report 14");
  await mesh.heal();
  await base.sees("1 arrived late");
});

test("so is what crossed a single message that fills the screen", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Boat 1", "Radio");
  const group = await nodes[0].found("River", nodes.slice(1));
  const base = await openAt(nodes[0], "River", { viewport: PHONE });
  // Of two with one clock, the lower ID's is above.
  const [upper, lower] = nodes.slice(1).sort((a, b) => (a.id < b.id ? -1 : 1));
  await mesh.split(upper);
  await upper.say(group, "We are trapped");
  await lower.say(group, `Levels${"\n1.2".repeat(80)}`);
  await base.reads("Levels");
  await unreadFalls(nodes[0], 0);
  await base.messages.evaluate((box) => (box.scrollTop = box.scrollHeight));
  await mesh.heal();
  await base.sees("1 arrived late");
  await lower.say(group, "Radio check");
  await base.reads("Radio check");
  await unreadFalls(nodes[0], 1);
  assert.equal((await conversation(nodes[0])).late, 1);
  await base.press("1 arrived late");
  await unreadFalls(nodes[0], 0);
});

for (const act of ["writes", "opens the group"])
  test(`what arrives stays unread if the user ${act} while the node is out of reach`, async (t) => {
    const { nodes, open } = await cast(t, "Base", "Boat 1");
    const group = await nodes[0].found("River", [nodes[1]]);
    const base = await open(nodes[0], { viewport: PHONE, serviceWorkers: "block" });
    await base.openGroup("River");
    await nodes[1].say(group, "Hello");
    await base.reads("Hello");
    await unreadFalls(nodes[0], 0);
    // The page must have heard that too.
    await until("the title has no count", async () => !/\d/.test(await base.page.title()));
    if (act !== "writes") await base.press("All groups");

    await base.page.route("**/v1/**", (route) => route.abort());
    await (act === "writes" ? base.say("On my way") : base.openGroup("River"));
    // More than a page holds.
    for (let n = 0; n < 100; n++) await nodes[1].say(group, `News ${n}.`);
    await until("the node has them", async () => (await conversation(nodes[0])).unread === 100);
    await base.page.unrouteAll();
    await unreadFalls(nodes[0], 99);
    assert.ok((await conversation(nodes[0])).unread > 80, "they are marked read, unseen");
    await base.reads("News 0.");
  });

test("what arrives behind a dialog stays unread until that is closed", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Boat 1");
  const group = await nodes[0].found("River", [nodes[1]]);
  const base = await openAt(nodes[0], "River", { viewport: PHONE });
  await base.say("Report your position");
  await base.message("Report your position").locator(".text").click();
  await base.dialog.waitFor();
  await nodes[1].say(group, "We need a medic", { mentions: [nodes[0].id] });
  await base.text("We need a medic").waitFor();
  await sleep(3000);
  const { unread, for_me } = await conversation(nodes[0]);
  assert.deepEqual([unread, for_me], [1, 1]);
  await base.press("Close");
  await unreadFalls(nodes[0], 0);
});
