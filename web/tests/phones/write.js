// Has a release's own programs write a phone's storage. See README.md.

import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { brotliCompressSync } from "node:zlib";
import { blankPage, readFiles } from "../harness/inside.js";
import { until } from "../harness/mesh.js";
import { camp } from "../harness/own.js";

test("a phone's storage is written", async (t) => {
  const { ana, phone, boat, group, context, link, leave } = await camp(t);
  const river = `/groups/${group}`;
  await boat.say(group, "Staging is at the school", { extensions: [{ pin: { replaces: [] } }] });
  const order = await boat.say(group, "The bridge is out", { acknowledge: "everyone" });
  await ana.reads("The bridge is out");
  await phone.api("POST", `${river}/messages/${order.id}/acknowledge`);
  const bytes = btoa(JSON.stringify({ gauge: "3.2 m" }));
  const file = await phone.api("POST", `${river}/files`, { name: "gauge.json", bytes });
  const sent = `${river}/messages/${file.id}`;
  await until("it is saved", async () => (await phone.api("GET", sent)).state === "saved");
  await leave();
  await ana.page.reload();
  await phone.say(group, "Waiting for a box");
  await ana.reads("Waiting for a box", "Waiting");
  await phone.api("PUT", `/app/conversations/${group}/draft`, { text: "Half a repo" });

  const answers = {};
  for (const path of ["/events", `${river}/brief`, `${sent}/file/bytes`])
    answers[path] = await phone.api("GET", path);
  const blank = await blankPage(context, new URL(link).origin);
  await ana.page.close();
  const frozen = { files: await readFiles(blank), group, id: phone.id, answers };
  const out = new URL(`${process.env.RELEASE}.json.br`, import.meta.url);
  writeFileSync(out, brotliCompressSync(JSON.stringify(frozen)), { flag: "wx" });
});
