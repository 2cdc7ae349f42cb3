import assert from "node:assert/strict";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

/** Has the page count the times that it sounds the alarm. */
async function listen({ page }) {
  await page.evaluate(() => {
    globalThis.rings = 0;
    navigator.vibrate = () => globalThis.rings++;
  });
  return () => page.evaluate(() => globalThis.rings);
}

const hasShown = (node, text) =>
  until(`a node has "${text}"`, async () =>
    (await node.api("GET", "/events")).some(({ what }) => what.shown?.content.text === text),
  );

test("a stranger who passes for Base rings nothing, is told apart, and can be blocked", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Medic 2", "Ваse ");
  const [base, me, impostor] = nodes;
  const real = await base.found("Everyone", [me]);
  const medic = await openAt(me, "Everyone", { viewport: PHONE });
  const rings = await listen(medic);

  const fake = await impostor.invite("Everyone", [me]);
  await impostor.say(fake, "All to the pier", { urgent: true, acknowledge: "everyone" });
  await hasShown(me, "All to the pier");
  await base.say(real, "Radio check");
  await medic.reads("Radio check");
  await until("nothing is unread", async () => (await medic.page.title()) === "Tidewater");
  await medic.press("All groups", "Invitation from");
  await medic.sees("This is not the person you know by that name");
  await medic.page.getByRole("heading", { name: /Everyone.\s#\w{4}/ }).waitFor();
  assert.doesNotMatch(await medic.page.content(), /pier/);
  assert.equal(await rings(), 0);

  await medic.press("Block");
  await medic.confirm("Block");
  await medic.stopsSeeing("Requests from");
  await base.say(real, "This one is real", { urgent: true });
  await until("it rings", rings);
  await medic.press("My card", "Blocked: 1 person", "Unblock");
  await medic.sees("Nobody is blocked");
});

test("a request can be declined, or accepted with all that was sent meanwhile", async (t) => {
  const { nodes, open } = await cast(t, "Medic 2", "Vendor", "Ferry");
  await nodes[1].invite("Offers", [nodes[0]]);
  await nodes[2].say(await nodes[2].invite("Crossing", [nodes[0]]), "We leave at six");
  const medic = await open(nodes[0], { viewport: PHONE });
  await medic.press("Offers", "Decline");
  await medic.stopsSeeing("Offers");
  await medic.accept("Crossing");
  await medic.reads("We leave at six");
});

test("two members whose names look alike are told apart wherever they appear", async (t) => {
  const { nodes, openAt } = await cast(t, "Medic 2", "Base", "Bаse");
  const group = await nodes[0].found("North sector", nodes.slice(1));
  const medic = await openAt(nodes[0], "North sector");
  const tags = [];
  for (const [node, text] of [
    [nodes[1], "Go north"],
    [nodes[2], "Go south"],
  ]) {
    await node.say(group, text);
    tags.push(/#\w{4}$/.exec(await medic.message(text).locator(".sender").textContent())[0]);
  }
  assert.notEqual(tags[0], tags[1]);
  await medic.press("Members and settings");
  await medic.openPerson(tags[1]);
  await medic.sees("Someone else has a name like this");
});

test("a long list of blocked people can be filtered", async (t) => {
  const { nodes, open } = await cast(t, "Medic 2");
  const ids = [..."abcdef"].map((digit) => digit.repeat(nodes[0].id.length));
  for (const id of ids) await nodes[0].api("PUT", `/blocked/${id}`);
  const medic = await open(nodes[0], { viewport: PHONE });
  await medic.press("Show my card", "Blocked: 6 people");
  await medic.type("Find a person", "CCC");
  await medic.lists("Blocked", ["cccccccc"]);
  await medic.press("Unblock");
  await medic.sees("Nobody has that name");
  assert.deepEqual((await nodes[0].api("GET", "/blocked")).sort(), ids.toSpliced(2, 1));
});
