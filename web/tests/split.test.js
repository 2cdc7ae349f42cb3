import assert from "node:assert/strict";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { Responder } from "./harness/responder.js";
import { cast, scene } from "./harness/scene.js";

test("after a split and a heal, both sides have the same conversation and members", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Boat 1", "Radio", "Medic 2", "Ferry");
  const group = await nodes[0].found("North sector", nodes.slice(1));
  const [west, east] = [
    await openAt(nodes[0], "North sector"),
    await openAt(nodes[3], "North sector"),
  ];
  await west.say("Before");
  await east.reads("Before");
  await west.sees("5 of 5 members in reach");

  await mesh.split(nodes[3], nodes[4]);
  await east.say("From the east");
  await east.reads("From the east", "Reached Ferry so far");
  await east.remove("Ferry");
  for (let n = 0; n < 30; n++) await nodes[1].say(group, `From the west, ${n}.`);
  await west.press("3 of 5 members in reach");
  await west.lists("Out of reach", ["Ferry", "Medic 2"]);
  await west.sees("No answer. Heard");
  await west.remove("Radio");
  await west.press("in reach", "Technical details", "Refresh keys");
  await west.confirm("Refresh");
  // The east may commit once more, if it hears of Radio's removal before it hears of the west's
  // epoch. So the west's branch is sure to win only if it is higher by two.
  const epoch = async (node) => (await node.api("GET", `/groups/${group}`)).epoch;
  const height = async (node) => (await epoch(node)).id.height;
  const leadsBy = async (epochs) => (await height(nodes[1])) >= (await height(nodes[3])) + epochs;
  const lists = async (node, count) => (await epoch(node)).roster.length === count;
  await until(
    "each side has removed one",
    async () => (await lists(nodes[3], 4)) && lists(nodes[1], 4),
  );
  await until("the west is higher", () => leadsBy(1));
  await nodes[1].api("POST", `/groups/${group}/refresh`);
  await until("the west is higher by two", () => leadsBy(2));
  await west.say("West, over");
  await until("the west has read it all", async () => (await west.page.title()) === "Tidewater");
  assert.equal(await west.message("From the east").count(), 0);

  const winning = await epoch(nodes[1]);
  await mesh.heal();
  await west.sees("Medic 2 removed Ferry.");
  // The east enters the west's epoch, which undoes its removal, unless it hears first of the epoch
  // after that, in which the west has carried the removal out. Its page has to say which it was.
  const log = await until("the east has logged an epoch without Ferry or Radio", async () => {
    const { id, roster } = await epoch(nodes[1]);
    const log = (await nodes[3].api("GET", "/events?limit=1000")).map(({ what }) => what);
    const hasIt = roster.length === 3 && log.some((it) => it.epoch?.id.hash === id.hash);
    return hasIt && log.findLast((it) => it.update).update.state === "applied" && log;
  });
  const wasUndone = log.some((it) => it.epoch?.id.hash === winning.id.hash);
  const words = log.flatMap((it) => it.update?.state ?? []).join(" ");
  assert.equal(words.includes("applied pending"), wasUndone, words);
  if (wasUndone) await east.sees("Your removal of Ferry was applied again");
  await east.reads("From the east", "Saved");
  await east.reads("West, over");
  const notices = east.page
    .locator(".timeline")
    .getByText(/Your removal of .?Ferry.? was applied again/);
  assert.equal(await notices.count(), wasUndone ? 1 : 0);
  await west.press("1 arrived late");
  await west.reads("From the east", "Arrived late");
  await west.stopsSeeing("1 arrived late");
  assert.deepEqual(await east.transcript(), await west.transcript());

  await east.press("3 of 3 members in reach", "Technical details");
  await east.sees("Lost");
  const winner = ({ page }) =>
    page.getByRole("listitem").filter({ hasText: "Winner" }).locator("code").textContent();
  await until("both show one winner", async () => (await winner(west)) === (await winner(east)));
});

test("a removal that was undone and is carried out once more says so", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Ferry");
  const group = await nodes[0].found("North sector", [nodes[1]]);
  const base = await openAt(nodes[0], "North sector");
  // No heal is sure to undo one. So the page is given the notice that its node makes of that.
  const update = { kind: { remove: nodes[1].id }, state: "applied", settled: true };
  const sentence = await base.page.evaluate(
    async ([group, update]) =>
      (await import("/js/words/entries.js")).notice(group, { what: { update } }),
    [await nodes[0].api("GET", `/groups/${group}`), update],
  );
  assert.match(sentence, /^Your removal of .?Ferry.? was applied again\.$/);
});

test("an invitation is not called done if its guest had left beyond a split", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Boat 1", "Radio");
  const group = await nodes[0].found("North sector", nodes.slice(1));
  const base = await openAt(nodes[0], "North sector");
  await mesh.split(nodes[0]);
  await nodes[2].api("POST", `/groups/${group}/leave`);
  await nodes[0].api("POST", `/groups/${group}/members`, { cards: [await nodes[2].card()] });
  await mesh.heal();
  await base.sees("Your invitation of Radio does not hold, because they have left");
});

test("someone whose invitation is overturned can be invited again in one step", async (t) => {
  const { mesh, nodes, open, openAt } = await cast(t, "Base", "Boat 1", "Radio", "Drone 1");
  const group = await nodes[0].found("North sector", [nodes[1], nodes[2]]);
  const base = await openAt(nodes[0], "North sector");
  await mesh.split(nodes[0]);
  await base.remove("Radio");
  await base.sees("Your removal of Radio has reached no other member yet");
  await nodes[2].api("POST", `/groups/${group}/members`, { cards: [await nodes[3].card()] });
  await nodes[3].joined(group);

  await mesh.heal();
  await (
    await openAt(nodes[2], "North sector")
  ).sees("Your invitation of Drone 1 was refused, because");
  await base.sees("Waiting to be let in: Drone 1.");
  await base.press("Let in");
  await base.sees("You added Drone 1.");
  await base.say("Welcome back");
  const drone = await open(nodes[3]);
  await drone.accept("North sector");
  await drone.reads("Welcome back");
});

test("when a removed inviter's device is lost, their guests are offered no more", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Boat 1", "Radio", "Drone 1");
  const group = await nodes[0].found("North sector", [nodes[1], nodes[2]]);
  const base = await openAt(nodes[0], "North sector");
  await mesh.split(nodes[0]);
  await base.remove("Radio");
  await nodes[2].api("POST", `/groups/${group}/members`, { cards: [await nodes[3].card()] });
  await nodes[3].joined(group);
  await mesh.heal();
  await base.sees("Waiting to be let in: Drone 1.");

  await base.press("Members and settings");
  await base.openPerson("Radio");
  await base.press("This device is lost");
  await base.confirm("Remove from 1 group");
  await base.press("Back to the conversation");
  await base.stopsSeeing("Waiting to be let in");
});

/** Radio removes Boat 1 and invites Drone 1, while Base removes Radio. No member has heard Radio. */
async function unvouched(t) {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Boat 1", "Radio", "Drone 1");
  const group = await nodes[0].found("North sector", [nodes[1], nodes[2]]);
  const base = await openAt(nodes[0], "North sector");
  await mesh.split(nodes[2], nodes[3]);
  await base.remove("Radio");
  await nodes[2].api("DELETE", `/groups/${group}/members/${nodes[1].id}`);
  await nodes[2].api("POST", `/groups/${group}/members`, { cards: [await nodes[3].card()] });
  await nodes[3].joined(group);
  await mesh.heal();
  await base.sees("Radio went on changing this group after being removed");
  return base;
}

test("what the other side of a split has done is named, and taken at one answer", async (t) => {
  const base = await unvouched(t);
  await base.press("See the changes");
  await base.sees("They removed Boat 1.");
  await base.sees("They added Drone 1.");
  await base.confirm("Take the changes");
  await base.sees("Radio removed Boat 1.");
  await base.sees("Waiting to be let in: Drone 1.");
});

test("what the other side of a split has done can be refused for good", async (t) => {
  const base = await unvouched(t);
  await base.press("Refuse them");
  await base.confirm("Refuse for good");
  await base.stopsSeeing("went on changing this group");
  await base.sees("2 of 2");
});

test("where a split has removed every inviter, one answer releases what was written", async (t) => {
  const { mesh, nodes, open } = await cast(t, "Base", "Boat 1", "Radio", "Drone 1");
  const group = await nodes[0].found("North sector", [nodes[1]]);
  const cards = [await nodes[2].card(), await nodes[3].card()];
  await mesh.split(nodes[1], nodes[3]);
  for (const side of [0, 1]) {
    await nodes[side].api("DELETE", `/groups/${group}/members/${nodes[1 - side].id}`);
    // A node that has only just joined signs a removal some seconds later.
    const isAlone = async () =>
      (await nodes[side].api("GET", `/groups/${group}`)).members.length === 1;
    await until("the removal is signed", isAlone);
    await nodes[side].api("POST", `/groups/${group}/members`, { cards });
    await nodes[2 + side].joined(group);
  }
  const [radio, drone] = [await open(nodes[2]), await open(nodes[3])];
  for (const guest of [radio, drone]) await guest.accept("North sector");
  await mesh.heal();
  await radio.sees("Do you know Drone 1");
  await radio.say("Who is left?");
  await radio.sees("needs your answer");
  await radio.press("Let in");
  // It arrives, and is set apart until its reader has answered too: nobody's answer counts for another.
  await drone.messages.locator(".message.doubtful").waitFor();
  await drone.press("Let in");
  await drone.reads("Who is left?");
});

test("the demo's three buttons make two branches, and then one", async (t) => {
  const { mesh, open } = await scene(t, []);
  const newcomer = await open(mesh);
  const [west, east] = [0, 1].map(
    (side) => new Responder(newcomer.page.locator("iframe").nth(side).contentFrame()),
  );
  await newcomer.sees("All 10 members share one key");
  await newcomer.press("Split the mesh", "Change members");
  await newcomer.sees("2 keys are in use");
  await east.say("Anyone there?");
  await newcomer.press("Heal the mesh");
  await newcomer.sees("All 9 members share one key");
  await west.reads("Anyone there?");
});
