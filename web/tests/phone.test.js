import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import encodeQR from "qr";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { ANY_PORT, offerPairing, phone, wifi } from "./harness/pocket.js";
import { beside, testInEachBrowser } from "./harness/scene.js";

/** A paired phone whose app has been kept by the browser, in a group with `base`. */
async function pairedPhone(t, options) {
  const [pocket, base] = (await beside(t, 2)).nodes;
  const group = await base.found("North sector", [pocket]);
  const offer = await offerPairing(pocket, "Ana", ...ANY_PORT);
  const air = await wifi(t, offer.link);
  const open = await phone(t, offer.certificate, options);
  const ana = await open(air.link);
  await ana.press("Pair this phone");
  await ana.sees("A locked phone may not ring");
  // The group is drawn behind the dialog once the page follows its node's events.
  await ana.sees("North sector");
  const isKept = () => ana.page.evaluate("navigator.serviceWorker.controller !== null");
  await until("the worker has taken over", isKept);
  return { base, group, air, ana, openApp: () => open(new URL(air.link).origin) };
}

/** Firefox can't be told to be dark, so screens are inspected in Chromium. */
const inspectIn = (t, responder, name) => t.browser === "Chromium" && inspect(responder, name);

testInEachBrowser("out of range, the app says so, still opens, and loses nothing", async (t) => {
  const { base, group, air, ana, openApp } = await pairedPhone(t);
  await ana.press("Close");
  await ana.openGroup("North sector");
  air.leave();
  await ana.say("Written out of range");
  await ana.sees("Your Tidewater device is out of reach");
  await ana.sees("Only on this page");
  await ana.say("And then this");
  await ana.page.getByRole("textbox").fill("Half a thou");
  await inspectIn(t, ana, "out-of-reach");
  await ana.page.goto("about:blank");
  await base.say(group, "Evacuate", { urgent: true });

  const again = await openApp();
  await again.sees("Your Tidewater device is out of reach");
  await again.sees("have not been sent yet: 2");
  await inspectIn(t, again, "opened-out-of-reach");
  air.comeBack();
  await again.pinned.getByText("Evacuate").waitFor();
  await again.openGroup("North sector");
  assert.equal(await again.page.getByRole("textbox").inputValue(), "Half a thou");
  await again.reads("And then this", "Reached Boat 2");
  const mine = (await again.transcript()).filter((text) => text !== "Evacuate");
  assert.deepEqual(mine, ["Written out of range", "And then this"]);

  const stored = () => again.page.evaluate(() => Object.keys(localStorage).join());
  await until("the browser keeps only its token", async () => (await stored()) === "token");
  const cached = await again.page.evaluate(async () => {
    const requests = await (await caches.open((await caches.keys())[0])).keys();
    return requests.map(({ url }) => url).join();
  });
  assert.doesNotMatch(cached, /\/v1\//);
});

test("the app can be installed, keeps the screen on, and notifies as Android demands", async (t) => {
  const { base, group, ana } = await pairedPhone(t, {
    permissions: ["notifications", "screen-wake-lock"],
  });
  const devtools = await ana.page.context().newCDPSession(ana.page);
  assert.deepEqual(await devtools.send("Page.getInstallabilityErrors"), {
    installabilityErrors: [],
  });
  await ana.page.getByRole("switch", { name: "Keep the screen on" }).click();
  await ana.page.getByRole("switch", { checked: true }).waitFor();
  await inspect(ana, "paired");
  await ana.press("Close");

  await ana.page.evaluate(() => {
    Object.defineProperty(document, "hidden", { value: true });
    const construct = () => {
      throw new TypeError("Illegal constructor");
    };
    globalThis.Notification = new Proxy(Notification, { construct });
    // Chromium forgets a notification if it is asked for its list while that one is on its way.
    const { showNotification } = ServiceWorkerRegistration.prototype;
    ServiceWorkerRegistration.prototype.showNotification = function (...args) {
      return showNotification.apply(this, args).then(() => (globalThis.isShown = true));
    };
  });
  await base.say(group, "Routine");
  await base.say(group, "Evacuate", { urgent: true });
  const [worker] = ana.page.context().serviceWorkers();
  await until("it is shown", () => ana.page.evaluate("globalThis.isShown"));
  const bodies = await worker.evaluate(async () =>
    (await registration.getNotifications()).map(({ body }) => body),
  );
  assert.match(bodies.join(), /^\W?Boat 2\W+Evacuate\W?$/);

  // Only a real tap may bring a window forward, so that last step fails here.
  await worker.evaluate(async () => {
    const [notification] = await registration.getNotifications();
    const tap = new NotificationEvent("notificationclick", { notification });
    dispatchEvent(Object.assign(tap, { waitUntil: (work) => work.catch(() => {}) }));
  });
  await ana.reads("Evacuate");
});

/** A file that Chromium plays as its camera, and the way to hold a code in front of it. */
function camera(t) {
  const [SIDE, MODULE] = [720, 6];
  const folder = mkdtempSync(join(tmpdir(), "tidewater-camera-"));
  t.after(() => rmSync(folder, { recursive: true }));
  const file = join(folder, "camera.y4m");
  function show(text) {
    const modules = encodeQR(text, "raw", { ecc: "low", border: 16 });
    const isDark = (x, y) => modules[Math.floor(y / MODULE)]?.[Math.floor(x / MODULE)];
    const light = (_, at) => (isDark(at % SIDE, at / SIDE) ? 50 : 200);
    const planes = [Buffer.alloc(SIDE ** 2).map(light), Buffer.alloc(SIDE ** 2 / 2, 128)];
    const head = Buffer.from(`YUV4MPEG2 W${SIDE} H${SIDE} F10:1 C420\nFRAME\n`);
    writeFileSync(file, Buffer.concat([head, ...planes]));
  }
  show("nothing yet");
  const args = ["--use-fake-device-for-media-stream", `--use-file-for-fake-video-capture=${file}`];
  return { show, options: { args, permissions: ["camera"] } };
}

test("the live camera pairs a phone and reads a card, and is then switched off", async (t) => {
  const [pocket, newcomer] = (await beside(t, 2)).nodes;
  const group = (await pocket.api("POST", "/groups", { name: "North sector" })).id;
  const offer = await offerPairing(pocket, "Ana", ...ANY_PORT);
  const { show, options } = camera(t);
  const open = await phone(t, offer.certificate, options);
  await inspect(await open(offer.trustLink), "trust");
  await inspect(await open(offer.link).then((it) => it.sees("Pair this").then(() => it)), "pair");

  const ana = await open(new URL(offer.link).origin);
  await ana.page.evaluate(() => {
    const [devices, real] = [navigator.mediaDevices, navigator.mediaDevices.getUserMedia];
    globalThis.cameras = [];
    devices.getUserMedia = (wish) => real.call(devices, wish).then((it) => (cameras.push(it), it));
  });
  await ana.press("Scan a code");
  await ana.sees("That is not the second code");
  await inspect(ana, "not-paired");
  // A request from before the pairing is refused only after it, as on a slow link.
  await ana.page.evaluate(
    () =>
      new Promise((held) => {
        const real = fetch;
        const paired = new Promise((resolve) => (globalThis.release = resolve));
        globalThis.fetch = async (...request) => {
          const response = await real(...request);
          if (response.status === 401) await Promise.all([held(), paired]);
          return response;
        };
      }),
  );
  show(offer.link);
  await ana.press("Scan a code");
  await ana.sees("A locked phone may not ring");
  await ana.page.evaluate("release()");
  await ana.sees("North sector");
  await ana.sees("A locked phone may not ring");
  await ana.press("Close");

  show(await newcomer.card());
  await ana.openGroup("North sector");
  await ana.press("Members and settings", "Add people", "Scan a code");
  await ana.lists("From cards", ["Boat 2"]);

  // This one is closed while it is still looking.
  show(" ".repeat(1500));
  await ana.press("Scan a code");
  await until("it shows a picture", () =>
    ana.page.locator("video").evaluate((it) => it.videoWidth),
  );
  await inspect(ana, "scan");
  await ana.confirm("Add 1");
  await newcomer.joined(group);
  const areOff = () =>
    ana.page.evaluate("cameras.length === 4 && cameras.every((it) => !it.active)");
  await until("every camera is off", areOff);
});
