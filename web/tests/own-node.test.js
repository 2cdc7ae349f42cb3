// What a browser can do to a node that is inside it.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { blankPage, readFiles, writeFiles } from "./harness/inside.js";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { camp, textsAt } from "./harness/own.js";
import { Responder } from "./harness/responder.js";
import { scene as demo, testInEachBrowser } from "./harness/scene.js";

const AWAY = "No camp's box is in reach";
const gets = (node, text) =>
  until(`“${text}” has come`, async () => (await textsAt(node)).includes(text));
const workerOf = ({ page }) => page.workers().find((it) => it.url().endsWith("own/worker.js"));

testInEachBrowser("a reload with no box in reach loses no message, file or draft", async (t) => {
  const { ana, phone, boat, group, leave, comeBack } = await camp(t);
  const bytes = randomBytes(200_000);
  await leave();
  await ana.sees(AWAY);
  await phone.api("POST", `/groups/${group}/files`, {
    name: "list.bin",
    bytes: bytes.toString("base64"),
  });
  await phone.api("PUT", `/app/conversations/${group}/draft`, { text: "Half a repo" });
  await phone.say(group, "The bridge is out");
  await ana.page.reload();

  await ana.reads("The bridge is out");
  await ana.sees(AWAY);
  await until(
    "the draft is back",
    async () => (await ana.page.getByRole("textbox").inputValue()) === "Half a repo",
  );
  assert.equal((await phone.api("GET", "/me")).id, phone.id);
  await comeBack();
  await ana.reads("The bridge is out", "Saved");
  await ana.stopsSeeing(AWAY);
  const { id } = (await boat.api("GET", "/events")).find(({ what }) => what.shown).what.shown;
  const path = `/groups/${group}/messages/${id}/file`;
  await boat.api("POST", path);
  const file = await until("the file has come", async () => {
    const headers = { authorization: `Bearer ${boat.token}` };
    const answer = await fetch(`${boat.url}/v1${path}/bytes`, { headers });
    return answer.ok && answer.arrayBuffer();
  });
  assert.ok(bytes.equals(Buffer.from(file)));
  assert.ok(!(await phone.api("GET", `/groups/${group}`)).is_in_doubt);
});

test("a tab that is killed while it writes loses nothing that it had confirmed", async (t) => {
  const { phone, boat, group, openTab, signalTabs, leave, comeBack } = await camp(t);
  const confirmed = [];
  // Nobody else has them, so they can only come from its own files.
  await leave();
  for (const round of [1, 2, 3]) {
    async function keepWriting(writer) {
      for (let n = 0; ; n++) {
        const text = `Report ${round}.${writer}.${n}`;
        await phone.say(group, text);
        confirmed.push(text);
      }
    }
    const writers = Promise.allSettled([1, 2, 3].map(keepWriting));
    await until("some are confirmed", () => confirmed.includes(`Report ${round}.1.5`));
    await signalTabs("SIGKILL");
    await writers;
    await (await openTab()).openGroup("River");
    const kept = await textsAt(phone);
    assert.deepEqual(
      confirmed.filter((it) => !kept.includes(it)),
      [],
    );
  }
  await comeBack();
  await phone.say(group, "That is all");
  await gets(boat, "That is all");
  assert.deepEqual(await textsAt(boat), await textsAt(phone));
  assert.ok(!(await phone.api("GET", `/groups/${group}`)).is_in_doubt);
});

testInEachBrowser(
  "a second tab waits, takes over at a tap, and hands back when it is closed",
  async (t) => {
    const { ana: first, boat, openTab, leave, comeBack } = await camp(t);
    const second = await openTab();
    await second.sees("open in another tab");
    await first.page.bringToFront();
    await first.say("One");
    await gets(boat, "One");
    await leave();
    await first.say("Two");
    await first.reads("Two");

    await second.page.bringToFront();
    await second.press("Use it here");
    await second.openGroup("River");
    await first.sees("open in another tab");
    await second.say("Three");
    await second.reads("Three");
    await second.page.close();
    await first.reads("Three");
    await comeBack();
    await gets(boat, "Three");
    assert.deepEqual(await textsAt(boat), ["One", "Two", "Three"]);
    assert.deepEqual((await boat.api("GET", "/warnings")).on_two_devices, []);
  },
);

test("a page that is slow to get the lock waits for its node, and blames no other tab", async (t) => {
  const { ana, context, link, openTab } = await camp(t);
  const blank = await blankPage(context, new URL(link).origin);
  await ana.page.close();
  await blank.evaluate(() => navigator.locks.request("own node", () => {}));
  await context.addInitScript(() => {
    const request = navigator.locks.request.bind(navigator.locks);
    const pause = () => new Promise((resolve) => setTimeout(resolve, 3000));
    navigator.locks.request = (...call) =>
      request(...call.slice(0, -1), (lock) => pause().then(() => call.at(-1)(lock)));
  });
  const { page } = await openTab();
  const me = await page.evaluate(async () => (await import("/js/node/api.js")).api.get("/me"));
  assert.equal(me.name, "Ana");
});

test("after a sleep that outlasts its line and a change of keys, it catches up and sends with no tap", async (t) => {
  const { ana, phone, box, boat, group, signalTabs } = await camp(t);
  await phone.say(group, "Going to sleep");
  const worker = workerOf(ana);
  await signalTabs("SIGSTOP");
  try {
    await boat.say(group, "Before the new keys");
    await box.api("POST", `/groups/${group}/refresh`);
    await sleep(20_000);
    await boat.say(group, "After the new keys");
  } finally {
    await signalTabs("SIGCONT");
  }
  await ana.reads("After the new keys");
  await ana.say("Awake");
  await ana.reads("Awake", "Saved");
  const all = ["After the new keys", "Awake", "Before the new keys", "Going to sleep"];
  for (const node of [phone, boat]) assert.deepEqual((await textsAt(node)).sort(), all);
  assert.equal(workerOf(ana), worker, "the node was opened again");
});

test("days of sleep count towards expiry only if the wall clock and the gate's both show them", async (t) => {
  const { ana, phone, box, boat, group, leave, comeBack } = await camp(t);
  box.cli("group", "keep", "River", "1d");
  await ana.sees("New messages are erased after");
  // A file that is written meanwhile can't be read.
  const files = () => until("all are read", () => readFiles(ana.page).catch(() => null));
  const isInAFile = async () =>
    Object.values(await files()).some((it) => Buffer.from(it, "base64").includes("called Rosa"));
  await ana.say("The patient is called Rosa");
  await until("a file has the words", isInAFile);
  await ana.reads("The patient is called Rosa", "Saved");
  // The steady clock is left alone, as on a phone that sleeps.
  const riggedClocks = () =>
    workerOf(ana).evaluate(() => {
      const [now, { get }] = [
        Date.now,
        Object.getOwnPropertyDescriptor(MessageEvent.prototype, "data"),
      ];
      globalThis.days = { wall: 0, gate: 0 };
      Date.now = () => now() + globalThis.days.wall * 86_400_000;
      const later = (_, s) => `"steady_s":${Number(s) + globalThis.days.gate * 86_400}`;
      Object.defineProperty(MessageEvent.prototype, "data", {
        get() {
          return get.call(this)?.replace?.(/"steady_s":(\d+)/, later) ?? get.call(this);
        },
      });
    });
  await riggedClocks();
  async function wakeAt(days, meanwhile) {
    await leave();
    await ana.sees(AWAY);
    await meanwhile?.();
    await workerOf(ana).evaluate((days) => (globalThis.days = days), days);
    await comeBack();
    await ana.stopsSeeing(AWAY);
  }
  for (const days of [
    { wall: 3, gate: 0 },
    { wall: 0, gate: 0 },
    { wall: 0, gate: 3 },
  ]) {
    await wakeAt(days);
    await boat.say(group, JSON.stringify(days));
    await gets(phone, JSON.stringify(days));
    assert.ok((await textsAt(phone)).includes("The patient is called Rosa"));
  }
  await wakeAt({ wall: 3, gate: 6 }, async () => {
    await ana.page.reload();
    await ana.reads("The patient is called Rosa");
    await riggedClocks();
  });
  await ana.stopsSeeing("The patient is called Rosa");
  await until("no file has the words", async () => !(await isInAFile()));
});

test("on a full quota it shows what it has, even after a reload, and goes on once there is room", async (t) => {
  const { ana, phone, boat, group, context, link, leave, comeBack } = await camp(t);
  await leave();
  const [session, { origin }] = [await context.newCDPSession(ana.page), new URL(link)];
  // Chromium goes on telling the page that 10 GB are left, so the first sign is a write that fails.
  await session.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 });
  const confirmed = [];
  const next = () => `${"The road is clear. ".repeat(700)}Report${confirmed.length}.`;
  async function sendNext() {
    await phone.say(group, next(), { retry_key: `report-${confirmed.length}` });
    confirmed.push(next());
  }
  async function fill() {
    while (confirmed.length < 400) await sendNext();
  }
  for (const step of [() => {}, () => ana.page.reload()]) {
    await step();
    await assert.rejects(fill, /storage is failing/);
    await ana.sees("This device's storage is full");
    // As on any disk that fails, the one that was under way may have been kept too.
    assert.deepEqual(
      (await textsAt(phone)).filter((it) => it !== next()),
      confirmed,
    );
    const { entries } = await phone.api(
      "GET",
      `/app/search?text=${confirmed.at(-1).split(" ").at(-1)}`,
    );
    assert.equal(entries.length, 1);
  }
  await comeBack();
  await boat.say(group, "Anyone there?");
  await session.send("Storage.overrideQuotaForOrigin", { origin });
  await ana.stopsSeeing("This device's storage is full");
  await gets(phone, "Anyone there?");
  await sendNext();
  await ana.say("Here again");
  await gets(boat, "Here again");
  assert.deepEqual(await textsAt(boat), ["Anyone there?", ...confirmed, "Here again"]);
});

test("a damaged store is set aside, and the same person gets their group back", async (t) => {
  const { ana, phone, boat, group, context, link, openTab } = await camp(t);
  await boat.say(group, "The bridge is out");
  await ana.reads("The bridge is out");
  const blank = await blankPage(context, new URL(link).origin);
  await ana.page.close();
  const spoil = ([path, text]) => {
    const bytes = Buffer.from(text, "base64");
    // Each file of the pool begins with a page that has its name.
    return [
      path,
      (bytes.indexOf("rows.db") === 0 ? bytes.fill(7, 4096) : bytes).toString("base64"),
    ];
  };
  await writeFiles(blank, Object.fromEntries(Object.entries(await readFiles(blank)).map(spoil)));
  await (await openTab()).sees("This device's data was damaged");
  assert.equal((await phone.api("GET", "/me")).id, phone.id);
  await phone.joined(group);
  await phone.api("POST", `/groups/${group}/accept`);
  await gets(phone, "The bridge is out");
});

test("it can be installed, and warns until the browser promises to keep its storage", async (t) => {
  const { ana, context, link } = await camp(t);
  await ana.press("The browser may erase");
  await ana.sees("it counts as a lost device");
  await inspect(ana, "eviction");
  const session = await context.newCDPSession(ana.page);
  assert.deepEqual((await session.send("Page.getInstallabilityErrors")).installabilityErrors, []);
  await session.send("Browser.grantPermissions", {
    origin: new URL(link).origin,
    permissions: ["durableStorage"],
  });
  await ana.page.evaluate(() => dispatchEvent(new Event("appinstalled")));
  await ana.stopsSeeing("The browser may erase");
});

test("an offline map is loaded from a file and kept, and one that is cut short is refused", async (t) => {
  const { ana } = await camp(t);
  const map = await readFile(new URL("maps/green.pmtiles", import.meta.url));
  const load = (buffer) =>
    ana.page
      .locator(".chart ~ * input[type=file]")
      .setInputFiles({ name: "camp.pmtiles", mimeType: "application/octet-stream", buffer });
  await ana.page.getByRole("button", { name: "Map", exact: true }).click();
  await ana.sees("This device has no offline map");
  await load(map);
  await ana.sees("© Made up for a test");
  await load(map.subarray(0, -1));
  await ana.sees("That is not a whole PMTiles file");
  await ana.page.reload();
  await ana.page.locator(".leaflet-tile-loaded").first().waitFor();
});

test("the demo has a member who is only a browser", async (t) => {
  const { mesh, open } = await demo(t, []);
  const { page } = await open(mesh);
  const [tab] = await Promise.all([
    page.waitForEvent("popup"),
    page.getByRole("link", { name: "Join with only a browser" }).click(),
  ]);
  const [ana, east] = [tab, page.locator("iframe").last().contentFrame()].map(
    (it) => new Responder(it),
  );
  await ana.type("Your name or call sign", "Ana");
  await ana.press("Start");
  await ana.accept("North sector");
  await ana.say("I have only a phone");
  await east.reads("I have only a phone", "Ana");
  await east.say("That is enough");
  await ana.reads("That is enough");
});
