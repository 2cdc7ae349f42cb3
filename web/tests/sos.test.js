// A call for help: raised, answered and closed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Ear } from "./harness/ear.js";
import { INSIDE } from "./harness/inside.js";
import { inspect } from "./harness/inspect.js";
import { LONG_PATIENCE_MS, until } from "./harness/mesh.js";
import { PHONE, phrase } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

const onPhone = { viewport: PHONE };
const callOn = ({ page }) => page.getByRole("alert").locator(".sos-call");
const says = (responder, words) => callOn(responder).getByText(phrase(words)).waitFor();
const buttonOn = ({ page }) => page.getByRole("button", { name: "SOS", exact: true }).last();

/** Presses SOS, and lets go. If it `isLong`, the timer of two seconds that the press has set runs out before that. */
async function press(responder, isLong, look = inspect) {
  const { page } = responder;
  await page.evaluate(() => {
    const start = setTimeout;
    function catchTimer() {
      globalThis.setTimeout = (work, ms) => {
        globalThis.setTimeout = start;
        globalThis.hold = { work, ms };
        return start(() => {}, 0);
      };
    }
    addEventListener("pointerdown", catchTimer, { capture: true, once: true });
  });
  await buttonOn(responder).hover();
  await page.mouse.down();
  await responder.sees("Keep holding");
  assert.equal(await page.evaluate("hold.ms"), 2000);
  if (isLong) await look(responder, "sos-hold").then(() => page.evaluate("hold.work()"));
  await page.mouse.up();
}

test("it is sent by one hold with no position, rings above an order, and is answered, mapped and closed", async (t) => {
  const { nodes, open, openAt } = await cast(t, "Base", "Boat 1", "Medic 2");
  const [base, boat, medic] = nodes;
  const group = await base.found("North sector", [boat, medic]);
  const caller = await openAt(boat, "North sector", onPhone);
  const lead = await open(medic, onPhone);
  await lead.press("My card", "Close");
  const ear = await Ear.on(lead);
  // It has no fix until the test gives it one.
  await caller.page.evaluate(() => {
    navigator.geolocation.getCurrentPosition = (found) => (globalThis.found = found);
  });

  await press(caller, false);
  await caller.sees("Call for help?");
  await inspect(caller, "sos-question");
  assert.deepEqual(await boat.api("GET", "/sos"), []);
  await caller.press("Cancel", "Members and settings", "Brief");
  await caller.dialog.getByRole("heading", { name: "Brief" }).waitFor();
  await press(caller, true);
  await says(caller, "No answer yet");
  await caller.dialog.getByRole("button", { name: "Close", exact: true }).click();
  await caller.press("Back to the conversation");
  await says(lead, "SOS from Boat 1");
  await says(lead, "No position yet");
  await ear.hears(["alarm"]);
  await ear.waitsAndHears(["alarm"]);

  await caller.page.evaluate(
    "found({ coords: { latitude: 11.244, longitude: 125, accuracy: 12 } })",
  );
  await says(lead, "±12 m");
  await base.say(group, "All to the school", { acknowledge: "everyone", urgent: true });
  await lead.pinned.waitFor();
  const [call, order] = await Promise.all([callOn(lead).boundingBox(), lead.pinned.boundingBox()]);
  assert.ok(call.y < order.y);
  assert.match(await lead.page.title(), /^SOS/);
  await inspect(lead, "sos-above-order");
  await lead.press("Acknowledge");
  await lead.pinned.waitFor({ state: "detached" });
  await until("the SOS rings on", async () => (await ear.waits()).length > 0);

  await caller.press("Acknowledge");
  await lead.press("I am responding");
  await ear.waits();
  await ear.waitsAndHears([]);
  await says(caller, "Responding: Medic 2");
  await inspect(caller, "sos-own");
  await lead.press("SOS from Boat 1");
  await inspect(lead, "sos-details");
  await lead.press("Show on");
  await lead.page.locator('.spot[data-kind="sos"]', { hasText: phrase("SOS Boat 1") }).waitFor();
  await inspect(lead, "sos-map");

  await lead.press("Close SOS");
  await inspect(lead, "sos-closing");
  await lead.confirm("Close SOS");
  await callOn(caller).waitFor({ state: "detached" });
  await lead.page.locator('.spot[data-kind="sos"]').waitFor({ state: "detached" });
  await caller.sees("SOS closed");
  await inspect(caller, "sos-timeline");
});

test("across a split it has reached nobody, then the camp, then a joiner, and ends for all", async (t) => {
  const { mesh, nodes, open, openAt } = await cast(t, "Base", "Boat 1", "Medic 2", "Relief");
  const [base, boat, medic, relief] = nodes;
  const group = await base.found("North sector", [boat, medic]);
  const caller = await openAt(boat, "North sector", onPhone);
  const lead = await openAt(base, "North sector", onPhone);

  await mesh.split(boat);
  await buttonOn(caller).press("Enter");
  await caller.confirm("Send SOS");
  await says(caller, "It has reached nobody yet");
  await says(caller, "This device can't find you");
  await inspect(caller, "sos-unheard");
  await caller.press("Your SOS", "Type");
  await caller.dialog.getByRole("textbox").fill("11.244, 125.0035");
  await caller.dialog.getByRole("textbox").press("Enter");
  await says(caller, "11.244");
  await mesh.heal();
  await says(lead, "11.244");
  await lead.press("I am responding");
  await says(caller, "Responding: Base");

  // The caller and Base are cut off, and close it while the others take on someone new.
  await until("the medic has all", async () => (await medic.api("GET", "/sos"))[0]?.responders[0]);
  await mesh.split(boat, base);
  await caller.press("I am safe");
  await caller.confirm("Close SOS");
  await callOn(lead).waitFor({ state: "detached" });
  await medic.api("POST", `/groups/${group}/members`, { cards: [await relief.card()] });
  await relief.joined(group);
  await relief.api("POST", `/groups/${group}/accept`);
  const joiner = await open(relief, onPhone);
  await says(joiner, "Responding: Base");
  await says(joiner, "11.244");
  await joiner.page.reload();
  await joiner.press("SOS from Boat 1");
  await joiner.sees("You have it from Medic 2");
  await mesh.heal();
  await joiner.sees("It has been closed");
});

test("a joiner reads the call, and is told while their response has not left", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Boat 1", "Relief");
  const [base, boat, relief] = nodes;
  const group = await base.found("North sector", [boat]);
  await boat.api("POST", "/sos", {});
  await until("Base has it", async () => (await base.api("GET", "/sos")).length > 0);
  await base.api("POST", `/groups/${group}/members`, { cards: [await relief.card()] });
  await relief.joined(group);
  await relief.api("POST", `/groups/${group}/accept`);
  const joiner = await openAt(relief, "North sector", onPhone);
  await joiner.messages.getByText(phrase("SOS: I need help")).first().waitFor();

  await mesh.split(relief);
  await mesh.kill(relief);
  await mesh.restart(relief);
  await joiner.press("I am responding");
  await says(joiner, "Your response has not left this device");
  await mesh.heal();
  await says(joiner, "Responding");
});

test("a page whose node is away says that it is not sent, and sends it when that is back", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Boat 1");
  const [base, boat] = nodes;
  await base.found("North sector", [boat]);
  const caller = await openAt(boat, "North sector", { viewport: { width: 320, height: 568 } });
  await mesh.kill(boat);
  await press(caller, true);
  await says(caller, "Your SOS is not sent");
  await inspect(caller, "sos-not-sent");
  await mesh.restart(boat);
  await says(caller, "It has reached Base");
  assert.equal((await base.api("GET", "/sos")).length, 1);
});

test("the user's own is shown beside one that rings, and sideways nothing covers the button", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Ana", "Luis");
  const [base, ana, luis] = nodes;
  const group = await base.found("All", [ana, luis]);
  const caller = await openAt(luis, "All", onPhone);
  for (let count = 0; count < 12; count++) await base.say(group, `Chat ${count}`);
  await caller.reads("Chat 11");
  await caller.messages.evaluate((it) => (it.scrollTop = 0));
  const { id } = await ana.api("POST", "/sos", {});
  await until("Base has it", async () => (await base.api("GET", "/sos")).length > 0);
  await base.api("POST", `/sos/${id}/respond`);
  await says(caller, "Responding: Base");
  await base.say(group, "All to the school", { acknowledge: "everyone", urgent: true });
  await caller.pinned.waitFor();

  await mesh.split(luis);
  const isOnTop = () =>
    buttonOn(caller).evaluate((button) => {
      const { x, y, width, height } = button.getBoundingClientRect();
      return [0.2, 0.5, 0.8].every((part) =>
        button.contains(document.elementFromPoint(x + width / 2, y + height * part)),
      );
    });
  await caller.page.setViewportSize({ width: 640, height: 320 });
  await caller.page.locator(".float.end").waitFor({ state: "attached" });
  assert.ok(await isOnTop());
  // Axe takes a button that is clipped away for one that covers its neighbours.
  await press(caller, true, async () => {});
  await says(caller, "It has reached nobody yet");
  assert.ok(await isOnTop());
  await caller.page.setViewportSize(PHONE);
  await says(caller, "SOS from Ana");
  await inspect(caller, "sos-own-and-anothers");
});

test("a call that crosses its caller's removal stays on their screen, and can be sent again", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Boat 1");
  const [base, boat] = nodes;
  const group = await base.found("North sector", [boat]);
  const caller = await openAt(boat, "North sector", onPhone);
  await mesh.split(boat);
  await base.api("DELETE", `/groups/${group}/members/${boat.id}`);
  await press(caller, true);
  await says(caller, "It has reached nobody yet");
  await mesh.heal();
  await until(
    "it has lapsed",
    () => caller.text("may be going unheard").isVisible(),
    LONG_PATIENCE_MS,
  );
  await inspect(caller, "sos-lapsed");
  await base.found("Rescue", [boat]);
  await caller.press("Send again");
  await says(caller, "It has reached Base");
});

test("a page that opens with its node away has the button too, and sends the call once", async (t) => {
  if (INSIDE) return t.skip("a node inside the page is never away");
  const { nodes, open } = await cast(t, "Base", "Boat 1");
  const [base, boat] = nodes;
  await base.found("North sector", [boat]);
  const caller = await open(boat, onPhone);
  await caller.page.route("**/v1/**", (route) => route.abort());
  await caller.page.reload();
  await press(caller, true);
  await says(caller, "Your SOS is not sent");
  await inspect(caller, "sos-unreached");
  // The node takes it, and its answer is lost.
  const ids = [];
  await caller.page.route("**/v1/sos", async (route) => {
    if (route.request().method() === "POST") ids.push((await (await route.fetch()).json()).id);
    await route.abort();
  });
  await until("it has tried twice", () => ids.length > 1, LONG_PATIENCE_MS);
  await caller.page.unrouteAll({ behavior: "wait" });
  await says(caller, "It has reached Base");
  assert.deepEqual(
    [...new Set(ids)],
    (await base.api("GET", "/sos")).map(({ id }) => id),
  );
});

test("a call that the node takes before the page knows its user does not stop the page", async (t) => {
  if (INSIDE) return t.skip("a node inside the page is never away");
  const { nodes, open } = await cast(t, "Base", "Boat 1");
  await nodes[0].found("North sector", [nodes[1]]);
  const caller = await open(nodes[1], onPhone);
  await caller.page.route("**/v1/**", (route) => route.abort());
  await caller.page.reload();
  await press(caller, true);
  await says(caller, "Your SOS is not sent");
  let answerWhoItIs;
  const mayAnswer = new Promise((resolve) => (answerWhoItIs = resolve));
  await caller.page.route("**/v1/**", async (route) => {
    if (route.request().url().endsWith("/me")) await mayAnswer;
    await route.continue();
  });
  await until("it has come", async () => (await nodes[0].api("GET", "/sos")).length > 0);
  await until("the page has its answer", () =>
    caller.page.evaluate(() => !sessionStorage.getItem("sos wanted")),
  );
  answerWhoItIs();
  await says(caller, "It has reached Base");
});
