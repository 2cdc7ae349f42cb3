import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { PHONE, phrase } from "./harness/responder.js";
import { cast, testInEachBrowser } from "./harness/scene.js";

const phone = { viewport: PHONE };
const unreadAt = async (node) => (await node.api("GET", "/app/conversations"))[0].unread;

testInEachBrowser("an order is acknowledged across a split", async (t) => {
  const { mesh, nodes, open, openAt } = await cast(t, "Base", "Radio", "Logistics", "Medic 2");
  const group = await nodes[0].found("North sector", nodes.slice(1));
  const base = await openAt(nodes[0], "North sector", phone);
  const medic = await open(nodes[3], phone);

  // Saved on one side of a split does not pass for delivered.
  await mesh.split(nodes[3]);
  await base.say("@Medic 2 evacuate NOW");
  await base.reads("evacuate NOW", "Saved. Who has it?");
  await base.message("evacuate NOW").locator(".text").click();
  await base.sees("Reached 2 of 3");
  await base.lists("May not have it", ["Medic 2"]);
  await base.confirm("Close");

  await base.press("Order");
  await base.sees("Everyone is asked to acknowledge");
  await base.say("Leave the valley");
  await base.reads("Leave the valley", "0 of 3 acknowledged");
  const [{ orders }] = await nodes[0].api("GET", "/app/conversations");
  const order = `/groups/${group}/messages/${orders[0].what.accepted.id}`;
  const isPinned = async (node) => (await node.api("GET", "/app/conversations"))[0].pinned_count;
  await until("the radio has it", () => isPinned(nodes[1]));
  await nodes[1].api("POST", `${order}/acknowledge`);
  await base.press("1 of 3 acknowledged");
  await base.lists("Acknowledged", ["Radio"]);
  await base.lists("Has it, no acknowledgement yet", ["Logistics"]);
  await base.lists("May not have it", ["Medic 2"]);

  // It stays pinned through reading it and a reload.
  await mesh.heal();
  await base.lists("Has it, no acknowledgement yet", ["Logistics", "Medic 2"]);
  await base.confirm("Close");
  await medic.pinned.getByText("Leave the valley").click();
  await medic.reads("evacuate NOW", "To you");
  await medic.page.reload();
  await medic.pinned.getByText("Leave the valley").waitFor();

  // The tap is made during another split, and arrives unasked after it.
  await mesh.split(nodes[3]);
  await medic.pinned.getByRole("button", { name: "Acknowledge" }).click();
  await medic.pinned.waitFor({ state: "detached" });
  await medic.reads("Leave the valley", "You acknowledged");
  await nodes[2].api("POST", `${order}/acknowledge`);
  await base.reads("Leave the valley", "2 of 3 acknowledged");
  await mesh.heal();
  await base.reads("Leave the valley", "3 of 3 acknowledged");
  assert.equal((await base.transcript()).length, 2, "acknowledgements stay out of the timeline");
});

test("a jump past 141 messages leaves an urgent one and a mention unread and in view", async (t) => {
  const { nodes, open } = await cast(t, "Base", "Medic 2");
  const group = await nodes[0].found("North sector", [nodes[1]]);
  const { id: me } = await nodes[1].api("GET", "/me");
  const special = { 60: { urgent: true }, 90: { mentions: [me] } };
  for (let n = 0; n < 141; n++) await nodes[0].say(group, `Report ${n}.`, special[n]);
  const medic = await open(nodes[1], phone);
  await medic.press("141 unread");
  await medic.page.getByRole("button", { name: /^\d+ new/ }).click();
  await until(
    "the chatter is read",
    async () => !/\(([3-9]|\d\d+)\)/.test(await medic.page.title()),
  );
  assert.equal(await medic.page.title(), "URGENT · (2) Tidewater");

  // The conversation still follows what comes next.
  await nodes[0].say(group, "A long one.\n".repeat(12));
  await medic.reads("A long one.");
  await until("that is read", async () => (await unreadAt(nodes[1])) === 2);
  await until("the title says so", async () => (await medic.page.title()).includes("(2)"));
  await medic.press("1 for you");
  await until("the mention is read", async () => (await medic.page.title()).includes("(1)"));
  await medic.page.reload();
  await medic.pinned.getByText("Report 60.").waitFor();
  await medic.press("Seen");
  await until("all is dealt with", async () => (await medic.page.title()) === "Tidewater");
});

test("a conversation that grows just as it is scrolled to its end still follows", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Medic 2");
  const group = await nodes[0].found("North sector", [nodes[1]]);
  for (let n = 0; n < 20; n++) await nodes[1].say(group, `Report ${n}.`);
  const medic = await openAt(nodes[1], "North sector", phone);
  await medic.reads("Report 19.");
  // A browser tells of a scroll at its next frame, before it tells of new sizes.
  const below = await medic.messages.evaluate(async (box) => {
    box.firstElementChild.style.paddingBottom = "100px";
    box.dispatchEvent(new Event("scroll"));
    for (let frame = 0; frame < 2; frame++) await new Promise(requestAnimationFrame);
    return box.scrollHeight - box.clientHeight - box.scrollTop;
  });
  assert.ok(below < 2, `${below} px are out of view`);
  await nodes[0].say(group, "And one more.");
  await medic.reads("And one more.");
  await until("that is read", async () => (await unreadAt(nodes[1])) === 0);
});

test("a double tap does not acknowledge the next order too", async (t) => {
  const { nodes, open } = await cast(t, "Base", "Medic 2");
  const group = await nodes[0].found("North sector", [nodes[1]]);
  for (const text of ["First", "Second"])
    await nodes[0].say(group, text, { acknowledge: "everyone" });
  const medic = await open(nodes[1], phone);
  await medic.sees("and 1 more");
  const answerAtOnce = medic.page.evaluate(
    () =>
      new Promise((resolve) => {
        const look = () => {
          const bar = document.querySelector(".pinned");
          if (bar.textContent.includes("First")) resolve(!bar.querySelector(".answer").disabled);
        };
        new MutationObserver(look).observe(document.body, { subtree: true, childList: true });
      }),
  );
  await medic.press("Acknowledge");
  assert.equal(await answerAtOnce, false);
});

test("a member is written to in one tap, and found in any group by name or without accents", async (t) => {
  const { nodes, open, openAt } = await cast(t, "Base", "José", "Radio");
  const group = await nodes[0].found("North sector", nodes.slice(1));
  const base = await openAt(nodes[0], "North sector", phone);
  const jose = await open(nodes[1], phone);
  await base.press("Members and settings", "Write to José");
  await base.page.getByRole("heading", { name: phrase("Private") }).waitFor();
  await base.say("¿Dónde está el camión?");
  await jose.openGroup("camión");
  await jose.say("En la estación");
  await base.reads("En la estación");
  assert.equal((await nodes[2].api("GET", "/groups")).length, 1);

  await nodes[1].say(group, "Bridge is clear");
  await base.press("All groups");
  await base.sees("Bridge is clear");
  await base.press("Search all groups");
  await base.type("Words or a name", "jose");
  await base.sees("2 messages");
  await base.type("Words or a name", "CAMION");
  await base.page.locator("mark", { hasText: "camión" }).click();
  await base.reads("En la estación");
});

test("an admin finds another's order among the open ones, sees its answers, and calls it off", async (t) => {
  const { mesh, nodes, open, openAt } = await cast(t, "Chief", "Day lead", "Ana", "Luis");
  const group = await nodes[0].found("North sector", nodes.slice(1));
  const admins = [(await nodes[0].api("GET", "/me")).id];
  await nodes[0].api("PUT", `/groups/${group}/admins`, { admins });
  const order = { text: "Leave the valley", acknowledge: "everyone" };
  await nodes[1].api("POST", `/groups/${group}/messages`, order);
  const ana = await open(nodes[2], phone);
  await ana.press("Open orders");
  await ana.sees("Waits for your answer");
  await ana.dialog.getByRole("button", { name: "Acknowledge" }).click();
  await ana.sees("No order waits");
  await ana.confirm("Close");
  await mesh.split(nodes[1]);

  const chief = await open(nodes[0], phone);
  await chief.press("Open orders");
  await chief.sees("1 of 3 acknowledged");
  await inspect(chief, "open-orders");
  await chief.press("1 of 3 acknowledged");
  await chief.lists("Acknowledged", ["Ana"]);
  await inspect(chief, "overseen-order");
  await chief.press("Call off the order");
  await chief.type("Reason (optional)", "The water is down");
  await inspect(chief, "call-off");
  await chief.confirm("Call it off");

  const luis = await openAt(nodes[3], "North sector", phone);
  await luis.reads("Leave the valley", "Cancelled");
  await luis.pinned.getByText("The water is down").waitFor();
  await inspect(luis, "called-off");
  await chief.press("Open orders");
  await chief.sees("Cancels an order");
  assert.equal(await chief.dialog.getByText("Leave the valley").count(), 0);
  await chief.confirm("Close");
  await chief.openGroup("North sector");
  await chief.message("Leave the valley").locator(".text").click();
  await chief.lists("Acknowledged", ["Ana"]);
});
