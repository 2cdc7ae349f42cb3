// What rings, and what chimes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Ear } from "./harness/ear.js";
import { BEFORE_A_POLL_MS, until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

async function baseAndMedic(t) {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2");
  const [base, node] = nodes;
  const group = await base.found("North sector", [node]);
  const medic = await openAt(node, "North sector", { viewport: PHONE });
  await medic.press("All groups");
  const ringing = async () => (await node.api("GET", "/alarms")).ringing.map(({ text }) => text);
  const isQuiet = () => until("the node is quiet", async () => (await ringing()).length === 0);
  return { mesh, base, node, group, medic, isQuiet, ear: await Ear.on(medic) };
}

test("an urgent message rings every ten seconds until it is tapped, and so does an order", async (t) => {
  const { base, group, medic, isQuiet, ear } = await baseAndMedic(t);
  await base.say(group, "The dam is breaking", { urgent: true });
  await ear.hears(["alarm"]);
  for (let n = 0; n < 3; n++) await ear.waitsAndHears(["alarm"]);
  await medic.pinned.getByRole("button", { name: "Seen" }).click();
  await ear.waitsAndHears([]);
  await isQuiet();

  // A tap to read it stops the sound, and is no acknowledgement.
  await base.say(group, "Go to the school", { acknowledge: "everyone" });
  await ear.hears(["alarm"]);
  await ear.waitsAndHears(["alarm"]);
  await medic.pinned.getByText("Go to the school").click();
  await ear.waitsAndHears([]);
  await isQuiet();
  await medic.page.reload();
  await medic.pinned.getByRole("button", { name: "Acknowledge" }).waitFor();
});

test("an alarm goes on after a reload, and ends when another client has the tap", async (t) => {
  const { base, node, group, medic } = await baseAndMedic(t);
  const { id } = await base.say(group, "Evacuate", { acknowledge: "everyone" });
  await medic.pinned.waitFor();
  const ear = await Ear.afterReload(medic);
  await medic.press("My card", "Close");
  const rings = async () => (await ear.waits()).length > 0;
  await until("it rings", rings);
  await node.api("POST", `/groups/${group}/messages/${id}/acknowledge`);
  await until("it has stopped", async () => !(await rings()));
  await ear.waitsAndHears([]);
});

test("a private message and a mention chime once, and chat and one's own alarms are silent", async (t) => {
  const { base, node, group, medic, ear } = await baseAndMedic(t);
  await node.say(group, "Fire here", {
    urgent: true,
    acknowledge: "everyone",
    mentions: [node.id],
  });
  // The list shows the last message, and either of two that cross may be that.
  const hasIt = ({ what }) => what.shown?.content.urgent;
  await until("Base has it", async () => (await base.api("GET", "/events")).some(hasIt));
  await base.say(group, "Radio check");
  await medic.sees("Radio check");
  await base.say(group, "@Medic 2 call in", { mentions: [node.id] });
  await ear.hears(["chime"]);
  await ear.waitsAndHears([]);

  const { id: direct } = await base.api("POST", `/people/${node.id}/direct`);
  await node.joined(direct);
  await base.say(direct, "Are you well?");
  await medic.sees("Are you well?");
  await ear.hears(["chime"]);
  await base.say(group, "Over");
  await medic.sees("Over");
  await ear.waitsAndHears([]);
});

test("a hidden page waits for alarms alone, and has the rest as soon as it is shown", async (t) => {
  const { base, group, medic, ear } = await baseAndMedic(t);
  const isWaiting = (request) => request.url().includes("wait_s");
  const isOwn = await medic.page.evaluate(async () => (await import("/js/node/api.js")).hasOwnNode);
  // A node inside the page is called by no request that a test could see.
  const dozes = () => isOwn || medic.page.waitForRequest(isWaiting);
  await Promise.all([dozes(), ear.hide(true)]);
  let streams = 0;
  medic.page.on("request", (it) => (streams += it.url().includes("/events/stream")));

  await base.say(group, "Report 1");
  const dozesAgain = dozes();
  await base.say(group, "Evacuate", { urgent: true });
  await ear.hears(["alarm"], BEFORE_A_POLL_MS);
  const isInTitle = async () => /URGENT.*\(2\)/.test(await medic.page.title());
  await until("the title has it", isInTitle, BEFORE_A_POLL_MS);
  await dozesAgain;
  assert.equal(streams, 0);
  await base.say(group, "All are out");
  await ear.hide(false);
  await medic.text("All are out").waitFor({ timeout: BEFORE_A_POLL_MS });
});
