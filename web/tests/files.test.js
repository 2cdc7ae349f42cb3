// Photos, voice notes and other files.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { pictureIn, soundIn } from "../js/files/kinds.js";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { cast, testInEachBrowser } from "./harness/scene.js";

const GROUP = "North sector";
const phone = { viewport: PHONE };

const pick = ({ page }, ...files) =>
  page.locator(".composer input[type=file]").setInputFiles(files);
const pdf = (name, buffer) => ({ name, mimeType: "application/pdf", buffer });
const upload = (node, group, name, bytes, preview = Buffer.of()) =>
  node.api("POST", `/groups/${group}/files`, {
    name,
    bytes: bytes.toString("base64"),
    preview: preview.toString("base64"),
  });

/** The bytes of the last file that a node has been shown. */
async function lastFile(node, group) {
  const events = await node.api("GET", "/events?after=0");
  const { id } = events.findLast(({ what }) => what.shown?.extensions).what.shown;
  const headers = { authorization: `Bearer ${node.token}` };
  const answer = await fetch(`${node.url}/v1/groups/${group}/messages/${id}/file/bytes`, {
    headers,
  });
  return Buffer.from(await answer.arrayBuffer());
}

/** A picture that is as hard to compress as rubble. */
async function rubble({ page }, width, height, type = "image/jpeg", quality = 0.95) {
  const draw = ([width, height, type, quality]) => {
    const canvas = Object.assign(document.createElement("canvas"), { width, height });
    const pen = canvas.getContext("2d");
    for (let n = 1; n < 40_000; n++) {
      const side = width / Math.sqrt(n);
      pen.fillStyle = `hsl(${20 + (n % 40)}, 25%, ${20 + ((n * 37) % 60)}%)`;
      pen.fillRect(Math.random() * width - side / 2, Math.random() * height - side / 2, side, side);
    }
    return canvas.toDataURL(type, quality).split(",")[1];
  };
  return Buffer.from(await page.evaluate(draw, [width, height, type, quality]), "base64");
}

/** As a phone that was held upright writes it: on its side, with a tag that says so, and more. */
async function fromCamera(responder) {
  const jpeg = await rubble(responder, 4000, 3000);
  const turned = Buffer.from("4d4d002a00000008000101120003000000010006000000000000", "hex");
  const exif = Buffer.concat([Buffer.from("Exif\0\0"), turned, Buffer.from("GPS 29.76N 95.36W")]);
  const segment = Buffer.concat([Buffer.of(0xff, 0xe1, 0, exif.length + 2), exif]);
  const buffer = Buffer.concat([jpeg.subarray(0, 2), segment, jpeg.subarray(2)]);
  return { name: "IMG_20270108_0612.jpg", mimeType: "image/jpeg", buffer };
}

const sizesShown = ({ page }) =>
  page
    .locator(".timeline .photo img")
    .evaluateAll((all) => all.map((it) => `${it.naturalWidth}x${it.naturalHeight}`));

testInEachBrowser(
  "a photo is shrunk, upright and stripped, and crosses a split and a restart",
  async (t) => {
    const { mesh, nodes, openAt } = await cast(t, "Boat 1", "Base", "Radio", "Medic 2");
    const group = await nodes[0].found(GROUP, nodes.slice(1));
    const [boat, medic] = [
      await openAt(nodes[0], GROUP, phone),
      await openAt(nodes[3], GROUP, phone),
    ];
    await mesh.split(nodes[3]);
    await pick(boat, await fromCamera(boat));
    await boat.sees("made smaller");
    await boat.say("The north ramp");
    await boat.reads("The north ramp", "Saved");

    await mesh.kill(nodes[0]);
    for (const node of [nodes[1], nodes[3]]) await mesh.kill(node).then(() => mesh.restart(node));
    await mesh.heal();
    await medic.reads("The north ramp");
    await until("it is shown in full", async () =>
      /^(960x1280|768x1024)$/.test(await sizesShown(medic)),
    );
    const bytes = await lastFile(nodes[3], group);
    assert.ok(bytes.length <= 256 * 1024 && !bytes.includes("GPS") && !bytes.includes("Exif"));
    assert.doesNotMatch(JSON.stringify(await nodes[3].api("GET", "/events?after=0")), /IMG_2027/);
  },
);

test("a large file waits for a tap, says when nobody has it, and comes after a restart and a heal", async (t) => {
  const { mesh, nodes, openAt } = await cast(
    t,
    "Base",
    "Boat 1",
    "Radio",
    "Medic 2",
    "Ferry",
    "Water 1",
    "Search 4",
  );
  const group = await nodes[0].found(GROUP, nodes.slice(1));
  const base = await openAt(nodes[0], GROUP, phone);
  const plan = randomBytes(1_500_000);
  await pick(
    base,
    pdf("video.mp4", Buffer.alloc(10 * 1024 * 1024 + 1)),
    pdf("Plan día 2.pdf", plan),
    await fromCamera(base),
  );
  await base.sees("video.mp4 is too large");
  await inspect(base, "files-attached");
  await base.say("Today's plan");
  await base.reads("Today's plan", "Saved");
  await until("the photo is shown", async () => (await sizesShown(base)).length === 1);
  await inspect(base, "files-sent");

  const { id } = (await nodes[0].api("GET", "/events?after=0")).find(({ what }) => what.accepted)
    .what.accepted;
  const stateAt = (node) =>
    until("it has the message", () =>
      node.api("GET", `/groups/${group}/messages/${id}/file`).catch(() => null),
    );
  const far =
    nodes[(await Promise.all(nodes.map(stateAt))).findIndex((it) => it.state === "absent")];
  const reader = await openAt(far, GROUP, phone);
  await reader.button("Get").waitFor();
  await inspect(reader, "files-received");
  await mesh.split(far);
  await reader.press("Get");
  await reader.sees("Nobody in reach has it");
  await inspect(reader, "files-sought");
  await mesh.kill(nodes[0]);
  await mesh.kill(far).then(() => mesh.restart(far));
  await mesh.heal();
  const download = reader.page.waitForEvent("download");
  await reader.message("Today's plan").getByRole("button", { name: "Download" }).click();
  assert.ok(readFileSync(await (await download).path()).equals(plan));
  await reader.page.locator(".photo img").click();
  await reader.dialog.getByRole("button", { name: "Download" }).waitFor();
  await inspect(reader, "files-opened");
  await reader.press("Close");
  const found = await far.api("GET", "/app/search?text=dia+2.PDF");
  assert.equal(found.entries.length, 1);

  await mesh.restart(nodes[0]);
  await base.page.locator(".photo img").click();
  await base.press("Withdraw");
  await base.confirm("Withdraw");
  await reader.reads("Photo", "Withdrawn");
  assert.deepEqual(await sizesShown(reader), []);
});

test("a voice note is sent by letting go, dropped by sliding away, and plays at the reader", async (t) => {
  const { nodes, openAt } = await cast(t, "Boat 1", "Base", "Radio");
  await nodes[0].found(GROUP, nodes.slice(1));
  const boat = await openAt(nodes[0], GROUP, { ...phone, permissions: ["microphone"] });
  const base = await openAt(nodes[1], GROUP, phone);
  await boat.page.evaluate(() => {
    const open = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
    globalThis.streams = [];
    navigator.mediaDevices.getUserMedia = (it) =>
      open(it).then((stream) => (globalThis.streams.push(stream), stream));
  });
  async function hold() {
    await boat.button("Hold to talk").hover();
    await boat.page.mouse.down();
    await boat.page
      .getByRole("timer")
      .filter({ hasNotText: /0:0[01]/ })
      .waitFor();
  }
  await hold();
  await inspect(boat, "files-recording");
  await boat.page.mouse.move(50, 300);
  await boat.page.mouse.up();
  await hold();
  await boat.page.mouse.up();
  await base.press("Play");
  await until("it has played", () =>
    base.page.locator("audio").evaluate((it) => it.currentTime > 1),
  );
  await inspect(base, "files-voice");

  await boat.press("Urgent");
  await boat.button("Hold to talk").press("Enter");
  await boat.page.getByRole("timer").filter({ hasNotText: "0:00" }).waitFor();
  await boat.button("Finish the voice note").press("Enter");
  await base.pinned.filter({ hasText: "Voice note, 0:" }).waitFor();
  await until(
    "both are shown",
    async () => (await base.messages.locator(".message").count()) === 2,
  );
  assert.deepEqual(await boat.page.evaluate(() => globalThis.streams.map((it) => it.active)), [
    false,
    false,
    false,
  ]);

  await base.press("Hold to talk");
  await base.sees("The microphone can't be used");
});

test("an SVG or a page that is called a PNG gets no URL at which it could run", async (t) => {
  const { nodes, open } = await cast(t, "Base", "Thief");
  const group = await nodes[0].found(GROUP, [nodes[1]]);
  const base = await open(nodes[0], { viewport: { width: 900, height: 1600 } });
  await base.page.evaluate(() => {
    const make = URL.createObjectURL;
    globalThis.made = [];
    URL.createObjectURL = (blob) =>
      globalThis.made[globalThis.made.push([make(blob), blob.type]) - 1][0];
  });
  const script = "<script>localStorage.ran = 1</script>";
  const svg = Buffer.from(`<svg xmlns="http://www.w3.org/2000/svg">${script}</svg>`);
  const png = await rubble(base, 12, 9, "image/png");
  const huge = Buffer.from(png).fill(Buffer.of(0, 0, 0x7f, 0xff), 16, 24);
  await upload(nodes[1], group, "map.png", svg, svg);
  await upload(nodes[1], group, "voice-3s.ogg", Buffer.from(script));
  await upload(nodes[1], group, "huge.png", huge, huge);
  await upload(nodes[1], group, "both.png", Buffer.concat([png, Buffer.from(script)]));
  await base.openGroup(GROUP);
  const downloads = base.messages.getByRole("button", { name: "Download" });
  await until(
    "all are here",
    async () => (await downloads.count()) === 3 && String(await sizesShown(base)) === "12x9",
  );
  for (const button of await downloads.all())
    await Promise.all([base.page.waitForEvent("download"), button.click()]);

  const made = await base.page.evaluate(() => globalThis.made);
  assert.deepEqual(
    made.map(([, type]) => type),
    ["image/png", ...Array(3).fill("application/octet-stream")],
  );
  for (const [url] of made) {
    const tab = await base.page.context().newPage();
    await tab
      .goto(url)
      .catch((error) => assert.match(error.message, /Download is starting|ERR_ABORTED/));
    assert.equal(await tab.locator("script").count(), 0);
  }
  assert.equal(await base.page.evaluate(() => localStorage.ran), undefined);
});

test("files that are sent while the node is down go once it is back, and only once", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Boat 1");
  await nodes[0].found(GROUP, [nodes[1]]);
  const [base, boat] = [await openAt(nodes[0], GROUP), await openAt(nodes[1], GROUP)];
  await mesh.kill(nodes[0]);
  await pick(base, pdf("small.pdf", randomBytes(9000)), pdf("large.pdf", randomBytes(6_000_000)));
  await base.sees("large.pdf");
  await base.press("Send");
  await base.say("And a text");
  await base.sees("lost if you reload or close it");
  await mesh.restart(nodes[0]);
  await boat.reads("And a text");
  const names = await boat.messages.locator(".file b").allTextContents();
  assert.deepEqual(
    names.map((it) => it.slice(1, -1)),
    ["small.pdf", "large.pdf"],
  );
});

test("a picture's type and size are read from its bytes, and no part of them throws", async (t) => {
  const { nodes, open } = await cast(t, "Base");
  const base = await open(nodes[0]);
  for (const [type, quality] of [
    ["image/jpeg"],
    ["image/png"],
    ["image/webp"],
    ["image/webp", 1],
  ]) {
    const bytes = await rubble(base, 300, 17, type, quality);
    // A plain WebP has no chunk before its picture.
    const at = bytes.toString("latin1").search(/VP8[ L]/);
    const plain =
      type === "image/webp" ? Buffer.concat([bytes.subarray(0, 12), bytes.subarray(at)]) : bytes;
    for (const it of [bytes, plain])
      assert.deepEqual(pictureIn(it), { type, width: 300, height: 17 });
    assert.equal(soundIn(bytes), undefined);
    for (let length = 0; length < 24; length++)
      assert.equal(pictureIn(bytes.subarray(0, length)), null);
  }
});
