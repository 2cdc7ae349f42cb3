// What could be covered, pushed off a small screen, cut short or left out of date.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { beside, cast } from "./harness/scene.js";
import { gets, pinBrief, revise } from "./harness/story.js";

async function river(t, options) {
  const { nodes, open } = await beside(t, 2);
  const [base, boat] = nodes;
  const group = await base.found("River", [boat]);
  const app = await open(boat, { viewport: PHONE, serviceWorkers: "block", ...options });
  await app.openGroup("River");
  return { base, boat, group, app };
}

/** Whether the middle of each corner of an element is on the page, with nothing over it. */
const isClear = (locator) =>
  locator.evaluate((element) => {
    const { left, top, right, bottom } = element.getBoundingClientRect();
    const inset = Math.min(12, (bottom - top) / 3);
    return [left + inset, right - inset].every((x) =>
      [top + inset, bottom - inset].every((y) => element.contains(document.elementFromPoint(x, y))),
    );
  });

test("P5: the button for a mention does not cover the last message", async (t) => {
  const { base, boat, group, app } = await river(t);
  await app.press("All groups");
  await base.say(group, "Call me", { mentions: [(await boat.api("GET", "/me")).id] });
  for (let n = 0; n < 60; n++) await base.say(group, `Pallet ${n} is in`);
  await gets(boat, "Pallet 59 is in");
  await app.page.evaluate(async (group) => {
    const { entries } = await (
      await import("/js/node/api.js")
    ).api.get(`/app/conversations/${group}/entries`);
    (await import("/js/state.js")).go({ group, message: entries.at(-1).what.shown.id });
  }, group);
  await app.button("1 for you").waitFor();
  await base.say(group, "STOP");
  await app.reads("STOP");
  await until("it is clear", () => isClear(app.message("STOP").locator(".text")));
  await inspect(app, "for-you");
});

test("a phone on its side, with its keyboard up and an urgent message pinned, shows the text box", async (t) => {
  const { base, group, app } = await river(t);
  await pinBrief(base, group, "Radio on channel 4");
  await base.say(group, "Levee breach. Leave the east bank.", { urgent: true });
  await app.pinned.waitFor();
  await app.page.setViewportSize({ width: 640, height: 160 });
  const box = app.page.locator(".composer").getByRole("textbox");
  await box.fill("On our way");
  assert.ok(await isClear(box), "the text box is off the page");
  assert.ok(await isClear(app.pinned), "the urgent message is covered");
  await inspect(app, "on-its-side");
});

test("many strips and a long banner leave room for a message, and for the banner's answer", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2");
  const group = await nodes[0].found("North sector", [nodes[1]]);
  await nodes[0].say(group, "Hold your position");
  await gets(nodes[1], "Hold your position");
  await mesh.kill(nodes[0]);
  await mesh.kill(nodes[1]);
  await mesh.restart(nodes[1]);
  const app = await openAt(nodes[1], "North sector", { viewport: { width: 320, height: 568 } });
  await app.button("Go on without them").waitFor();
  // The page is told of faults that would take days, or other programs, to bring about.
  await app.page.evaluate(async () => {
    const { change, state } = await import("/js/state.js");
    const faults = { other_versions: [], on_two_devices: [], is_on_two_devices: true };
    const warnings = { ...faults, clock_ahead_s: 7200 };
    const disk = { is_filling: true, full_in_hours: 5 };
    for (const [name, value] of Object.entries({ warnings, disk }))
      Object.defineProperty(state, name, { get: () => value, set() {} });
    change({});
  });
  const strips = app.page.locator(".strip").filter({ visible: true });
  await app.button("All warnings").waitFor();
  assert.match((await strips.allInnerTexts()).join("|"), /^[^|]*another device too[^|]*$/);
  assert.ok(await isClear(app.button("Go on without them")), "the answer is out of sight");
  const { height } = await app.page.locator(".timeline").boundingBox();
  assert.ok(height >= 60, `${height} px are left for messages`);
  await inspect(app, "strips");
  await app.press("All warnings");
  await app.sees("storage will be full");
  assert.equal(await strips.count(), 3);
  await inspect(app, "all-strips");
});

test("a file fits in its message beside the map", async (t) => {
  const { base, group, app } = await river(t, { viewport: { width: 1100, height: 800 } });
  const file = { name: "plan.txt", bytes: "AAAA", message: { text: "The plan" } };
  await base.api("POST", `/groups/${group}/files`, file);
  await app.reads("The plan");
  await app.press("Map");
  await app.page.locator(".chart").waitFor();
  const bubble = app.message("The plan").locator(".bubble");
  assert.ok(await bubble.evaluate((it) => it.scrollWidth <= it.clientWidth), "it is cut off");
});

test("a voice note ends when the microphone is taken away, says so, and has its true length", async (t) => {
  const { app } = await river(t, { permissions: ["microphone"] });
  await app.page.evaluate(() => {
    const ask = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
    navigator.mediaDevices.getUserMedia = async (it) => (window.microphone = await ask(it));
  });
  await app.button("Hold to talk").press("Enter");
  await app.page.getByRole("timer").filter({ hasNotText: "0:00" }).waitFor();
  const seconds = await app.page.evaluate(() => {
    for (const track of window.microphone.getTracks()) {
      track.stop();
      track.dispatchEvent(new Event("ended"));
    }
    const shown = document.querySelector("[role=timer]").textContent.split(":");
    // The page notices only an hour later.
    const now = performance.now.bind(performance);
    performance.now = () => now() + 3600_000;
    return 60 * shown[0] + Number(shown[1]);
  });
  await app.sees("The microphone was taken away");
  const [, minutes, rest] = /(\d+):(\d\d)/.exec(await app.text("Voice note").innerText());
  assert.ok(60 * minutes + Number(rest) < seconds + 1800, `it is titled ${minutes}:${rest}`);
  assert.equal(await app.messages.locator(".file").count(), 0);
  await inspect(app, "note-cut-short");
});

test("a file that the node has yet to take is shown at once, and one too large says the true limit", async (t) => {
  const { app } = await river(t);
  const attach = (size) =>
    app.page
      .locator(".composer input[type=file]")
      .setInputFiles({ name: "plan.bin", mimeType: "text/plain", buffer: Buffer.alloc(size) });
  await attach(10 * 1024 * 1024 + 1);
  await app.sees("at 10.5 MB. The most is 10.4 MB");
  await attach(1000);
  await app.page.locator(".file-waiting").waitFor();
  await app.page.route("**/files", () => {});
  const said = await app.page.evaluate(async () => {
    document.querySelector(".composer").requestSubmit();
    for (let turn = 0; turn < 100; turn++) await null;
    return document.querySelector(".outbox").textContent;
  });
  assert.match(said, /Sending/);
});

test("a reply that is being written says that what it answers was corrected", async (t) => {
  const { base, group, app } = await river(t);
  const message = await base.say(group, "Give 50 mg");
  await app.message("Give 50 mg").locator(".text").click();
  await app.confirm("Reply");
  await revise(base, group, message, "correction", "Give 5 mg");
  await app.page.locator(".composer .attached", { hasText: "Corrected since" }).waitFor();
});

test("an open search finds what comes meanwhile", async (t) => {
  const { base, group, app } = await river(t);
  await base.say(group, "Pallet 1 is in");
  await app.press("Search");
  await app.type("Words or a name", "pallet");
  await app.sees("1 message");
  await base.say(group, "Pallet 2 is in");
  await app.sees("2 messages");
});
