// A phone's storage, as an earlier release left it. See phones/README.md.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { brotliDecompressSync } from "node:zlib";
import { blankPage, writeFiles } from "./harness/inside.js";
import { until } from "./harness/mesh.js";
import { camp, textsAt } from "./harness/own.js";

/** As much of `now` as `then` has. The API may have gained fields. */
function cutTo(then, now) {
  if (!then || !now || typeof then !== "object") return now;
  if (Array.isArray(then)) return then.map((it, at) => cutTo(it, now[at]));
  return Object.fromEntries(Object.keys(then).map((key) => [key, cutTo(then[key], now[key])]));
}

for (const release of ["0.2.0", "0.3.0", "0.4.0"])
  test(`a phone of release ${release} keeps its history, file and draft, and sends what was waiting`, (t) =>
    upgradeFrom(release, t));

async function upgradeFrom(release, t) {
  const frozen = readFileSync(new URL(`phones/${release}.json.br`, import.meta.url));
  const { files, group, id, answers } = JSON.parse(brotliDecompressSync(frozen));
  const { ana, phone, boat, context, link, openTab } = await camp(t);
  const blank = await blankPage(context, new URL(link).origin);
  await ana.page.close();
  await until("its own files are gone", () =>
    blank.evaluate(async () => {
      const root = await navigator.storage.getDirectory();
      return root.removeEntry("node", { recursive: true }).then(
        () => true,
        () => false,
      );
    }),
  );
  await writeFiles(blank, files);

  const app = await openTab();
  assert.equal((await phone.api("GET", "/me")).id, id);
  for (const [path, then] of Object.entries(answers))
    assert.deepEqual(cutTo(then, await phone.api("GET", path)), then, path);
  await app.openGroup("River");
  await app.reads("The bridge is out");
  await until(
    "the draft is back",
    async () => (await app.page.getByRole("textbox").inputValue()) === "Half a repo",
  );

  // Those who were with it are gone.
  await until("it has gone on without them", async () => {
    await phone.api("DELETE", "/unheard");
    return !(await phone.api("GET", `/groups/${group}`)).waiting;
  });
  await app.reads("Waiting for a box", "Sent");
  await phone.api("POST", `/groups/${group}/members`, { cards: [await boat.card()] });
  await boat.joined(group);
  await boat.api("POST", `/groups/${group}/accept`);
  await phone.say(group, "Upgraded");
  await until("it is read", async () => (await textsAt(boat)).includes("Upgraded"));
}
