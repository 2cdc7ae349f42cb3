// Chromium, made to lack what the oldest iPhone lacks, and to keep WebKit's rule for sound.

import assert from "node:assert/strict";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { scriptFeatures } from "./harness/oldest.js";
import { PHONE } from "./harness/responder.js";
import { beside } from "./harness/scene.js";

function takeAway(features) {
  for (const { owner, name, isStatic } of features) {
    const holder = owner === "globalThis" ? globalThis : globalThis[owner];
    if (holder) Reflect.deleteProperty(holder, name);
    if (holder?.prototype && !isStatic) Reflect.deleteProperty(holder.prototype, name);
  }
}

/** Sound starts only in a tap, and until then a wish to start it is never answered. */
function keepWebKitsRule() {
  const phone = (globalThis.phone = { isInTap: false, alarms: [], notes: [] });
  const onTap = () => ((phone.isInTap = true), setTimeout(() => (phone.isInTap = false)));
  addEventListener("click", onTap, true);
  navigator.audioSession = { type: "auto" };
  globalThis.AudioContext = class {
    state = phone.isInTap ? "running" : "suspended";
    currentTime = 0;
    constructor() {
      phone.audio = this;
    }
    resume() {
      return new Promise((resolve) => phone.isInTap && resolve((this.state = "running")));
    }
  };
  globalThis.GainNode = class {
    connect = () => phone.alarms.push(`${phone.audio.state} ${navigator.audioSession.type}`);
  };
  globalThis.OscillatorNode = class {
    connect() {}
    start() {}
    stop() {}
  };
  ServiceWorkerRegistration.prototype.showNotification = async (_, { body }) =>
    phone.notes.push(body);
  globalThis.Notification = Object.assign(
    function (_, { body }) {
      phone.notes.push(body);
    },
    { permission: "granted" },
  );
}

test("the oldest iPhone chats and searches, rings long after a tap, and notifies if it can't", async (t) => {
  const { nodes, open } = await beside(t, 2);
  const group = await nodes[0].found("River", [nodes[1]]);
  const ana = await open(nodes[1], { viewport: PHONE });
  await ana.sees("River");
  // The test's own tools need the first of these, and Chromium holds the page to Trusted Types.
  const isOurs = ({ owner, name }) =>
    !/Element|^(CSS|Document|Node|Iterator|Symbol)|trusted/i.test(owner + name);
  const lacked = scriptFeatures(["safari_ios"]).filter((it) => it.isMissing && isOurs(it));
  await ana.page.addInitScript(takeAway, lacked);
  await ana.page.addInitScript(keepWebKitsRule);
  await ana.page.reload();
  await ana.openGroup("River");
  await ana.say("@Boat 1 sandbags");
  await ana.reads("sandbags", "Reached Boat 1");
  await ana.say("Ferry");
  await ana.reads("Ferry");
  await ana.page.getByRole("main").getByRole("button", { name: "Search" }).click();
  await ana.type("Words or a name", "sandbag");
  await ana.sees("1 message");

  const heard = () => ana.page.evaluate("({ alarms: phone.alarms, notes: phone.notes })");
  await nodes[0].say(group, "Evacuate", { urgent: true });
  await until("it rings", async () => (await heard()).alarms.length > 0);
  assert.deepEqual(await heard(), { alarms: ["running playback"], notes: [] });

  await ana.page.evaluate("phone.audio.state = 'interrupted'");
  await nodes[0].say(group, "Now", { urgent: true });
  await until("it notifies", async () => (await heard()).notes.length > 0);
  await ana.press("Seen");
  await until("it rings again", async () => {
    await nodes[0].say(group, "At once", { urgent: true });
    return (await heard()).alarms.length > 1;
  });
});
