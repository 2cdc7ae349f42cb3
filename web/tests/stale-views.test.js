// What stays on a screen once a message no longer holds.

import assert from "node:assert/strict";
import { test } from "node:test";
import { beside } from "./harness/scene.js";
import { gets, revise } from "./harness/story.js";

const ROUTED = { serviceWorkers: "block" };

/** Base has sent one message, which the boat reads in its app. */
async function sent(t, text, more) {
  const { nodes, open } = await beside(t, 2);
  const [base, boat] = nodes;
  const group = await base.found("River", [boat]);
  const message = await base.say(group, text, more);
  const app = await open(boat, ROUTED);
  await app.openGroup("River");
  await app.reads(text);
  async function change(kind, text) {
    await revise(base, group, message, kind, text);
    await app.reads(text);
    await base.say(group, "That is all");
    await app.reads("That is all");
  }
  return { base, app, open, change };
}

test("an open sheet says that its message was corrected", async (t) => {
  const { app, change } = await sent(t, "Give 50 mg");
  await app.message("Give 50 mg").locator(".text").click();
  await app.dialog.waitFor();
  await change("correction", "Give 5 mg");
  const words = String(await app.dialog.allInnerTexts());
  assert.ok(!/50 mg/.test(words) || /Correct/.test(words), words);
});

test("an open search says that a result was corrected", async (t) => {
  const { app, change } = await sent(t, "Give 50 mg");
  await app.press("Search");
  await app.type("Words or a name", "Give");
  const result = app.page.locator(".panel li", { hasText: "50 mg" });
  await result.waitFor();
  await change("correction", "Give 5 mg");
  const unmarked = await result.filter({ hasNotText: "Correct" }).allInnerTexts();
  assert.deepEqual(unmarked, []);
});

test("a badge does not count a withdrawn message as urgent", async (t) => {
  const { nodes, open } = await beside(t, 2);
  const [base, boat] = nodes;
  const group = await base.found("River", [boat]);
  await revise(base, group, await base.say(group, "Fire", { urgent: true }), "withdrawal");
  await base.say(group, "That is all");
  await gets(boat, "That is all");
  const app = await open(boat, ROUTED);
  await app.sees("That is all");
  const shown = (await boat.api("GET", "/events")).flatMap(({ what }) => what.shown ?? []);
  // The withdrawal may be urgent itself.
  const holding = shown.filter(({ content }) => content.urgent && content.text !== "Fire").length;
  const badge = await app.page.getByRole("navigation").locator(".badge").textContent();
  assert.ok(Number(/(\d+) urgent/.exec(badge)?.[1] ?? 0) <= holding, badge);
});

for (const name of ["Correct", "Forward"]) {
  test(`an expired text leaves the dialog "${name}"`, async (t) => {
    const { base, app: control, open } = await sent(t, "The patient is Rosa");
    await base.api("POST", "/groups", { name: "Medical" });
    const app = await open(base, ROUTED);
    await app.openGroup("River");
    for (const each of [app, control]) await each.message("Rosa").locator(".text").click();
    await app.press(name);
    await app.button("Cancel").waitFor();
    await control.dialog.waitFor();
    // A real expiry takes two minutes, so each page is told of one. The plain sheet shows that it works.
    for (const each of [app, control]) {
      await each.page.route("**/entries*", async (route) => {
        const response = await route.fetch().catch(() => null);
        const json = await response?.json().catch(() => null);
        await route.fulfill({ json: { ...json, entries: [] } });
      });
      await each.page.evaluate(async () => {
        const { change, state } = await import("/js/state.js");
        change({ erasures: state.erasures + 1 });
      });
      await each.message("Rosa").waitFor({ state: "detached" });
    }
    await control.dialog.waitFor({ state: "detached" });
    const words = await app.page
      .locator("dialog, dialog textarea")
      .evaluateAll((all) => all.map((it) => it.value ?? it.innerText).join());
    assert.doesNotMatch(words, /Rosa/);
  });
}

test("the open sheet of an order that is cancelled no longer offers to acknowledge it", async (t) => {
  const { app, change } = await sent(t, "Go to gate 4", { acknowledge: "everyone" });
  await app.message("Go to gate 4").locator(".text").click();
  const button = app.dialog.locator("button.wide", { hasText: "Acknowledge" });
  await button.waitFor();
  await change("withdrawal", "Stay where you are");
  await button.waitFor({ state: "detached" });
});
