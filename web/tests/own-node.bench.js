// Measures a node inside the page, at a real desk. It is no test: it asserts no speed.
//
//     cargo build --release && scripts/build-phone.sh
//     TIDEWATER_BIN=target/release CHROMIUM=$(which chromium) node web/tests/own-node.bench.js [MESSAGES...]

import { setTimeout as sleep } from "node:timers/promises";
import { camp } from "./harness/own.js";

const SIZES = process.argv.length > 2 ? process.argv.slice(2).map(Number) : [0, 10_000, 100_000];
const [SAMPLES, CALLS_AT_ONCE, LARGE_GROUP] = [50, 32, 500];

const spread = (times) =>
  [0.5, 1]
    .map((share) => Math.round(times.sort((a, b) => a - b)[Math.floor(share * (times.length - 1))]))
    .join(" / ");

/** Resolves to the time at which the page has these words. Runs in the page. */
const whenShown = (words) =>
  new Promise((resolve) => {
    const look = () =>
      document.body.textContent.includes(words) && (watcher.disconnect(), resolve(Date.now()));
    const watcher = new MutationObserver(look);
    watcher.observe(document.body, { subtree: true, childList: true, characterData: true });
    look();
  });

const endings = [];
try {
  const { ana, phone, box, boat, group, absent } = await camp({
    after: (it) => endings.unshift(it),
  });
  const { page } = ana;
  let serial = 0;

  async function measure(label) {
    const [starts, toScreen, toDisk, toOther] = [[], [], [], []];
    for (let n = 0; n < 5; n++) {
      const began = Date.now();
      await page.reload();
      starts.push((await page.evaluate(whenShown, "River")) - began);
      await sleep(500);
    }
    await sleep(5000);
    const headers = { authorization: `Bearer ${boat.token}` };
    const after = await boat.api("GET", "/app/cursor");
    const stream = await fetch(`${boat.url}/v1/events/stream?after=${after}`, { headers });
    const events = stream.body.pipeThrough(new TextDecoderStream()).getReader();
    // The first waits for the node to hear the members after its start.
    for (let n = -1; n < SAMPLES; n++) {
      const [question, answer] = [`Question ${++serial}?`, `Answer ${serial}.`];
      const shown = page.evaluate(whenShown, question);
      await sleep(250);
      const asked = Date.now();
      await boat.say(group, question);
      toScreen[n] = (await shown) - asked;
      await sleep(250);
      const sent = page.evaluate(
        async ([group, text]) => {
          const [{ api }, began] = [await import("/js/node/api.js"), Date.now()];
          await api.post(`/groups/${group}/messages`, { text });
          return [began, Date.now()];
        },
        [group, answer],
      );
      while (!(await events.read()).value.includes(answer));
      const [heard, [began, confirmed]] = [Date.now(), await sent];
      [toDisk[n], toOther[n]] = [confirmed - began, heard - began];
    }
    await events.cancel();
    const { usage } = await page.evaluate(() => navigator.storage.estimate());
    console.log(
      `| ${[label, ...[starts, toScreen, toDisk, toOther].map(spread), Math.round(usage / 1e6)].join(" | ")} |`,
    );
  }

  console.log("| messages | start | to its screen | to its own disk | to another member | MB |");
  // The list of groups shows each last message, whatever is unread.
  await ana.press("All groups");
  let sent = 0;
  for (const size of SIZES) {
    const [began, more] = [Date.now(), size - sent];
    async function keepSending(_, caller) {
      while (sent < size)
        await [box, boat][caller % 2].say(group, `Report ${sent++}: the north road is clear`);
    }
    await Promise.all(Array.from({ length: CALLS_AT_ONCE }, keepSending));
    for (const node of [box, boat]) {
      await node.say(group, `All ${size} of ${node.index}`);
      await page.evaluate(whenShown, `All ${size} of ${node.index}`);
    }
    if (more > 0) console.log(`${more} more came in ${(Date.now() - began) / 1000} s`);
    await measure(size);
  }
  const cards = absent(Array.from({ length: LARGE_GROUP - 3 }, (_, n) => `Member ${n}`));
  const began = Date.now();
  await box.api("POST", `/groups/${group}/members`, { cards });
  while ((await phone.api("GET", `/groups/${group}`)).members.length < LARGE_GROUP) await sleep(50);
  console.log(`${cards.length} joins came in ${(Date.now() - began) / 1000} s`);
  await measure(`${sent}, and ${LARGE_GROUP} members, of whom 3 run`);
} finally {
  for (const end of endings) await end();
}
