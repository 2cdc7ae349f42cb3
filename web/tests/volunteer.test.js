// What a volunteer's screen has: one menu, a page of help, pasted pictures, and voice notes in a row.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "./harness/inspect.js";
import { LONG_PATIENCE_MS, until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

async function river(t, options) {
  const { nodes, open } = await cast(t, "Base", "Ana");
  const group = await nodes[0].found("River", [nodes[1]]);
  const app = await open(nodes[1], { viewport: PHONE, ...options });
  app.page.context().setDefaultTimeout(LONG_PATIENCE_MS);
  return { base: nodes[0], group, app };
}

/** So many seconds of silence, as a WAV file. */
function silence(seconds) {
  const file = Buffer.alloc(44 + 8000 * seconds, 128);
  file.write("RIFF    WAVEfmt ");
  file.write("data", 36);
  const fields = { 4: file.length - 8, 16: 16, 20: 0x10001, 24: 8000, 28: 8000, 32: 0x80001 };
  for (const [at, value] of Object.entries({ ...fields, 40: file.length - 44 }))
    file.writeUInt32LE(value, Number(at));
  return file.toString("base64");
}

test("below the groups are the orders, and one row for the help and the tools", async (t) => {
  const { app } = await river(t);
  await app.button("Help and tools").waitFor();
  await app.button("Open orders").waitFor();
  assert.equal(await app.page.locator(".groups .scroll > button").count(), 2);
  await inspect(app, "list");
  await app.press("Help and tools");
  await app.dialog.getByRole("button", { name: "Mail" }).waitFor();
  assert.equal(await app.dialog.locator(".row").count(), 4);
  await inspect(app, "menu");
  await app.press("Close", "How it works");
  await app.sees("Hold SOS for 2 seconds");
  await inspect(app, "help");
});

test("a picture that is pasted is attached, and one that comes with its text is not", async (t) => {
  const { app } = await river(t, { permissions: ["clipboard-read", "clipboard-write"] });
  await app.openGroup("River");
  const box = app.page.locator(".composer").getByRole("textbox");
  async function paste(texts) {
    await box.focus();
    await app.page.evaluate(async (texts) => {
      const canvas = new OffscreenCanvas(40, 30);
      canvas.getContext("2d").fillRect(0, 0, 20, 20);
      const parts = Object.entries(texts).map(([type, it]) => [type, new Blob([it], { type })]);
      const all = { ...Object.fromEntries(parts), "image/png": await canvas.convertToBlob() };
      await navigator.clipboard.write([new ClipboardItem(all)]);
    }, texts);
    await box.press("Control+v");
  }
  await paste({ "text/plain": "12 tents", "text/html": "<td>12 tents</td>" });
  await until("it is typed", async () => (await box.inputValue()) === "12 tents", LONG_PATIENCE_MS);
  await paste({});
  await app.page.locator(".file-waiting img").waitFor();
  await box.press("Enter");
  await app.message("12 tents").locator(".photo img").waitFor();
  assert.equal(await app.messages.locator(".message").count(), 1);
});

test("a voice note can be wound, and those right after it play in turn", async (t) => {
  const { base, group, app } = await river(t);
  const note = (seconds) =>
    base.api("POST", `/groups/${group}/files`, { name: `${seconds}.wav`, bytes: silence(seconds) });
  for (const seconds of [20, 1, 2]) await note(seconds);
  await base.say(group, "Over");
  await note(3);
  await app.openGroup("River");
  const [sounds, sliders] = [app.page.locator("audio"), app.page.getByRole("slider")];
  await sliders.nth(3).waitFor();
  await until(
    "all are loaded",
    () => sounds.evaluateAll((all) => all.every((it) => it.readyState > 0)),
    LONG_PATIENCE_MS,
  );
  await app.page.evaluate(() => {
    globalThis.heard = [];
    for (const name of ["play", "ended"])
      addEventListener(
        name,
        ({ target }) => globalThis.heard.push(`${name} ${target.duration}`),
        true,
      );
  });
  const { width, height } = await sliders.first().boundingBox();
  const place = () => sounds.first().evaluate((it) => it.currentTime);
  for (const [share, isThere] of [
    [0.75, (it) => it > 12],
    [0.25, (it) => it < 8],
    [0.93, (it) => it > 17],
  ]) {
    await sliders.first().click({ position: { x: width * share, y: height / 2 } });
    await until("it is wound", async () => isThere(await place()), LONG_PATIENCE_MS);
  }
  assert.equal(await app.dialog.count(), 0);
  await inspect(app, "voice-notes");
  await app.page.getByRole("button", { name: "Play", exact: true }).first().click();
  await app.page.waitForFunction(() => globalThis.heard.includes("ended 2"));
  await app.page.evaluate(
    () => new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done))),
  );
  assert.deepEqual(
    await app.page.evaluate("heard"),
    [20, 1, 2].flatMap((it) => [`play ${it}`, `ended ${it}`]),
  );
});
