// Measures the app on a long conversation between real nodes. It is no test: it asserts no speed.
//
//     cargo build --release
//     TIDEWATER_BIN=target/release CHROMIUM=$(which chromium) node web/tests/long-conversation.bench.js

import { setTimeout as sleep } from "node:timers/promises";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

const MESSAGES = Number(process.argv[2] ?? 100_000);
const CALLS_AT_ONCE = 32;
const WORDS =
  "water fuel bridge road clinic boat roof team north south closed clear need two six at the is".split(
    " ",
  );

const word = () => WORDS[Math.floor(Math.random() * WORDS.length)];
const report = (n) => `Report ${n}: ${Array.from({ length: 3 + (n % 20) }, word).join(" ")}`;

async function timed(what, work) {
  const start = performance.now();
  await work();
  console.log(`${what}: ${Math.round(performance.now() - start)} ms`);
}

/** Scrolls by `pixels` in each of 600 frames, and gives how long the frames took. Runs in the page. */
async function scrollFrames(box, pixels) {
  const frames = [];
  for (let last = await new Promise(requestAnimationFrame); frames.length < 600;) {
    box.scrollBy(0, pixels);
    const now = await new Promise(requestAnimationFrame);
    frames.push(now - last);
    last = now;
  }
  frames.sort((a, b) => a - b);
  return [0.5, 0.99, 1].map((share) => frames[Math.round(share * 599)].toFixed(0)).join(" / ");
}

let clearUp;
try {
  const { nodes, open } = await cast(
    { after: (work) => (clearUp = work) },
    "Medic 2",
    "Base",
    "Boat 1",
  );
  const [reader, ...senders] = nodes;
  const group = await reader.found("North sector", senders);
  await timed(`sending ${MESSAGES} messages`, async () => {
    let sent = 0;
    async function keepSending(_, caller) {
      while (sent < MESSAGES) await senders[caller % 2].say(group, report(sent++));
    }
    await Promise.all(Array.from({ length: CALLS_AT_ONCE }, keepSending));
    // The events are counted directly, so that the index stays unbuilt.
    let cursor = 0;
    for (let shown = 0; shown < MESSAGES; await sleep(1)) {
      const events = await reader.api("GET", `/events?after=${cursor}`);
      shown += events.filter(({ what }) => what.shown).length;
      cursor = events.at(-1)?.cursor ?? cursor;
    }
  });

  const medic = await open(reader, { viewport: PHONE });
  const unread = `${MESSAGES.toLocaleString("en")} unread`;
  await timed("first opening, which builds the index", () => medic.button(unread).waitFor());
  await timed("reloading", () => medic.page.reload().then(() => medic.button(unread).waitFor()));
  await timed("opening at the first unread", () =>
    medic.press(unread).then(() => medic.reads("Report 0:")),
  );

  const devtools = await medic.page.context().newCDPSession(medic.page);
  for (const rate of [4, 1]) {
    await devtools.send("Emulation.setCPUThrottlingRate", { rate });
    const frames = await medic.messages.evaluate(scrollFrames, 100);
    console.log(`frames at 6,000 px/s, CPU slowed ${rate} times (p50 / p99 / max): ${frames} ms`);
  }
  console.log(`elements in the page: ${await medic.page.locator("*").count()}`);

  await timed("jumping to the end and marking all read", async () => {
    // A short conversation has been scrolled to its end already.
    if (MESSAGES > 1000) await medic.press(" new");
    await until("all is read", async () => (await medic.page.title()) === "Tidewater");
  });
  await timed("sending, until shown", () =>
    medic.say("Still here").then(() => medic.reads("Still here")),
  );
  for (const text of ["bridge", "clinic roof", "Report 777:", "zz"]) {
    await timed(`searching for "${text}"`, () => reader.api("GET", `/app/search?text=${text}`));
  }
  await sleep(2000);
  const shift = new Date().toISOString();
  for (let n = 0; n < Math.min(MESSAGES, 1000); n++) await senders[n % 2].say(group, report(n));
  await medic.press("All groups", "Log of the shift");
  // The field takes whole minutes, and this shift began seconds ago.
  const from = medic.page.getByLabel("From", { exact: true });
  await from.evaluate((it, value) => Object.assign(it, { type: "text", value }), shift);
  for (let run = 0; run < 3; run++) {
    await timed("a shift's log as CSV", () => medic.download("Save as CSV"));
    await timed("a shift's log as a page", async () => {
      const opened = medic.page.context().waitForEvent("page");
      await medic.press("Page to print");
      await (await opened).locator("footer").waitFor();
      await (await opened).close();
    });
  }
  await medic.press("Close", "North sector");
  await timed("exporting", () =>
    medic.download("Members and settings", "Export conversation", "Export"),
  );
} finally {
  await clearUp();
}
