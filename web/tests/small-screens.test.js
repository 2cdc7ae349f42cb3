// Stray taps, and what could be hard to read.

import assert from "node:assert/strict";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { beside } from "./harness/scene.js";
import { pinBrief } from "./harness/story.js";

async function river(t, options) {
  const { nodes, open } = await beside(t, 2);
  const [base, boat] = nodes;
  const group = await base.found("River", [boat]);
  const app = await open(base, options);
  await app.openGroup("River");
  return { base, boat, group, app };
}

test("a half-written brief outlasts a tap outside its sheet", async (t) => {
  const { app } = await river(t);
  await app.press("Members and settings", "Brief", "Write a brief");
  const field = app.page.getByLabel("What everyone needs to know");
  await field.fill("Radio on channel 4");
  await app.page.mouse.click(1, 1);
  await app.page.evaluate(() => new Promise(requestAnimationFrame));
  if (!(await app.dialog.count())) await app.press("Brief", "Write a brief");
  const text = await field.inputValue();
  assert.equal(text, "Radio on channel 4");
});

test("a brief is not taken down without a question", async (t) => {
  const { base, group, app } = await river(t);
  await pinBrief(base, group, "Radio on channel 4");
  await app.page.locator(".my-order").getByRole("button").click();
  await app.press("Take down");
  const asks = () => app.button("Cancel").count();
  await until("it asks or is done", async () => (await asks()) || !(await app.dialog.count()));
  const hasAsked = await asks();
  assert.ok(hasAsked, "one tap took it down");
});

test("the map's zoom buttons can be read in dark mode", async (t) => {
  const { app } = await river(t, { colorScheme: "dark" });
  await app.press("Map");
  const colours = await app.button("Zoom in").evaluate((button) => {
    const pen = document.createElement("canvas").getContext("2d");
    const map = getComputedStyle(button.closest(".chart").firstElementChild);
    const { backgroundColor, color } = getComputedStyle(button);
    return [map.backgroundColor, backgroundColor, color].map((fillStyle) => {
      Object.assign(pen, { fillStyle }).fillRect(0, 0, 1, 1);
      return [...pen.getImageData(0, 0, 1, 1).data];
    });
  });
  // As WCAG has it, which asks 3:1 of a control.
  const linear = (part) => (part <= 0.04045 ? part / 12.92 : ((part + 0.055) / 1.055) ** 2.4);
  const light = (colour) =>
    [0.2126, 0.7152, 0.0722].reduce((sum, share, n) => sum + share * linear(colour[n] / 255), 0.05);
  const both = colours.slice(1).map(light);
  const contrast = Math.max(...both) / Math.min(...both);
  assert.ok(contrast >= 3, `the contrast is ${contrast}`);
});

test("a brief, two orders and an urgent bar leave room for messages", async (t) => {
  const { base, boat, group, app } = await river(t, { viewport: { width: 320, height: 568 } });
  await pinBrief(base, group, "Radio on channel 4");
  for (const text of ["Go to gate 4", "Bring a ladder"])
    await base.say(group, text, { acknowledge: "everyone" });
  await boat.say(group, "The dam has broken, get everyone off the low road now", { urgent: true });
  await app.pinned.waitFor();
  await until("all bars are up", async () => (await app.page.locator(".my-order").count()) === 3);
  const { height } = await app.page.locator(".timeline").boundingBox();
  assert.ok(height >= 568 / 4, `${height} px are left`);
});

test("a long screenshot stays wide enough to read", async (t) => {
  const { app } = await river(t);
  const width = await app.page.evaluate(async () => {
    const canvas = new OffscreenCanvas(1080, 9000);
    canvas.getContext("2d").fillText("Give 5 mg", 20, 20);
    const file = new File([await canvas.convertToBlob()], "list.png", { type: "image/png" });
    const photo = await (await import("/js/files/prepare.js")).shrunk(file);
    const sent = photo ? new Blob([Uint8Array.fromBase64(photo.bytes)]) : file;
    return (await createImageBitmap(sent)).width;
  });
  assert.ok(width >= 360, `it is ${width} px wide`);
});
