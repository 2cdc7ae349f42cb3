// The page inside the Android app. No Android runs here, so a stand-in has the place of its bridge.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { request } from "node:https";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import encodeQR from "qr";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { approve, askToJoin } from "./harness/poster.js";
import { PHONE } from "./harness/responder.js";
import { beside } from "./harness/scene.js";

/** As Desk.java does, but for checking the certificate, which android/tests has. */
async function askDesk(link, application) {
  const { hostname, host, port, hash } = new URL(link);
  const headers = { host, "content-type": "application/json" };
  const to = { host: "127.0.0.1", port, servername: hostname, rejectUnauthorized: false };
  const call = request({ ...to, method: "POST", path: "/enrol", headers, agent: false });
  call.end(JSON.stringify({ ...JSON.parse(application), code: hash.split("=")[1] }));
  return text((await once(call, "response"))[0]);
}

function standIn() {
  const needs = ["notifications", "battery", "volume", "wifi", "position", "camera", "microphone"];
  const granted = Object.fromEntries(needs.map((need) => [need, true]));
  const phone = (window.phone = { granted, calls: [], pieces: [], isInReach: true });
  window.tidewaterAndroid = {
    status: () => JSON.stringify({ granted, trial: phone.trial }),
    ask: (need) => (granted[need] = true),
    tryAlarm: () => (phone.trial = "waiting"),
    endTrial: () => phone.calls.push("endTrial"),
    shareApp: () => phone.calls.push("shareApp"),
    async askDesk(event, link, application) {
      const detail = phone.isInReach ? await window.askDesk(link, application) : "";
      dispatchEvent(new CustomEvent(event, { detail }));
    },
    beginFile: (name) => name,
    appendToFile(file, piece) {
      if (phone.isFull) throw new Error("Java exception was raised during method invocation");
      phone.pieces.push(piece);
    },
    endFile: (file, isWhole) => phone.calls.push(`endFile ${file} ${isWhole}`),
  };
}

async function inApp(open, node) {
  const app = await open(node, { viewport: PHONE });
  await app.page.exposeFunction("askDesk", askDesk);
  await app.page.addInitScript(standIn);
  await app.page.reload();
  app.set = (changes) => app.page.evaluate((it) => Object.assign(window.phone, it), changes);
  app.hasCalled = (call) => app.page.waitForFunction((it) => window.phone.calls.includes(it), call);
  return app;
}

/** Has the camera see a code of this text. */
const holdUp = (app, text) =>
  app.page.evaluate(
    (rows) => {
      const canvas = Object.assign(document.createElement("canvas"), { width: 720, height: 720 });
      const pen = canvas.getContext("2d");
      setInterval(() => {
        Object.assign(pen, { fillStyle: "white" }).fillRect(0, 0, 720, 720);
        pen.fillStyle = "black";
        for (const [y, row] of rows.entries())
          for (const [x, isDark] of row.entries())
            if (isDark) pen.fillRect(80 + 8 * x, 80 + 8 * y, 8, 8);
      }, 100);
      navigator.mediaDevices.getUserMedia = async () => canvas.captureStream();
    },
    encodeQR(text, "raw", { ecc: "low" }),
  );

test("the app scans a desk's code, and its own node gets a name and groups", async (t) => {
  const { nodes, open } = await beside(t, 2);
  const [desk, phone] = nodes;
  await desk.api("POST", "/groups", { name: "Boats" });
  await desk.api("PUT", "/desk", { address: "127.0.0.1:0" });
  const { link } = await desk.api("POST", "/desk/enrolments", {
    name: "Boat 2",
    groups: ["Boats"],
  });
  await until("the desk answers", () => askDesk(link, "{}").catch(() => false));
  const app = await inApp(open, phone);

  await holdUp(app, (await desk.api("GET", "/gate")).desk.trust_link);
  await app.press("Scan a code");
  await app.sees("That is not the second code");
  await app.set({ isInReach: false });
  await holdUp(app, link);
  await app.press("Scan a code");
  await app.sees("The box does not answer");
  await app.set({ isInReach: true });
  await app.press("Try again");
  await app.sees("Are you Boat 2");
  await app.press("Enrol this phone");
  await app.sees((await phone.api("GET", "/me")).id.slice(0, 8));
  await app.dialog.getByRole("button", { name: "Start" }).click();
  await app.sees("Will it ring?");
  await app.confirm("Close");
  await app.openGroup("Boats");
  await app.say("Enrolled");
  const isHeard = async () => JSON.stringify(await desk.api("GET", "/events")).includes("Enrolled");
  await until("the desk has heard it", isHeard);
});

test("the app asks by the same poster, and goes on once an officer has approved it", async (t) => {
  const { nodes, open } = await beside(t, 2);
  const [desk, phone] = nodes;
  await desk.api("POST", "/groups", { name: "Boats" });
  await desk.api("PUT", "/desk", { address: "127.0.0.1:0" });
  const people = [{ name: "Ana Ruiz", groups: ["Boats"] }];
  const { link } = (await desk.api("PUT", "/desk/poster", { people })).poster;
  await until("the desk answers", () => askDesk(link, "{}").catch(() => false));
  await phone.api("PUT", "/me", { name: "Anita" });
  const app = await inApp(open, phone);
  await holdUp(app, link);
  await app.press("Scan a code");
  await approve(desk, await askToJoin(app, "ana"));
  await app.sees("You have joined as Ana Ruiz");
  await app.dialog.getByRole("button", { name: "Start" }).click();
  await app.sees("Will it ring?");
  await app.confirm("Close");
  await app.openGroup("Boats");
});

test("a phone that may not ring says so until that is mended, and tries its alarm", async (t) => {
  const { nodes, open } = await beside(t, 1);
  const app = await inApp(open, nodes[0]);
  await app.sees("No groups yet");
  assert.equal(await app.text("may not ring").count(), 0);
  await app.page.evaluate(() => (window.phone.granted.battery = false));
  await app.press("This phone may not ring");
  await app.sees("the phone cuts Tidewater off");
  await inspect(app, "will-it-ring");
  await app.press("Running all the time");
  await app.stopsSeeing("may not ring");

  await app.press("Try the alarm");
  await app.sees("Lock the phone now");
  await app.set({ trial: "late" });
  await app.sees("It did not ring on time");
  await app.confirm("Close");
  await app.hasCalled("endTrial");
  await app.press("My card", "Give this app to another phone");
  await app.hasCalled("shareApp");
});

test("a file is saved through the app whole or not at all, and a tap opens its group", async (t) => {
  const { nodes, open } = await beside(t, 1);
  const { id } = await nodes[0].api("POST", "/groups", { name: "Boats" });
  const app = await inApp(open, nodes[0]);
  await app.sees("Boats");
  await app.page.evaluate((detail) => dispatchEvent(new CustomEvent("open-group", { detail })), id);
  await app.page.locator(".composer").waitFor();

  const bytes = randomBytes((1 << 20) + 7);
  const save = (name) =>
    app.page.evaluate(
      async ([name, base64]) => {
        const { saveFile } = await import("/js/node/commands.js");
        saveFile(new Blob([Uint8Array.from(atob(base64), (it) => it.charCodeAt(0))]), name);
      },
      [name, bytes.toString("base64")],
    );
  await save("a.mail");
  await app.hasCalled("endFile a.mail true");
  const pieces = await app.page.evaluate(() => window.phone.pieces);
  assert.ok(bytes.equals(Buffer.concat(pieces.map((it) => Buffer.from(it, "base64")))));
  await app.set({ isFull: true });
  await save("b.mail");
  await app.hasCalled("endFile b.mail false");
});
