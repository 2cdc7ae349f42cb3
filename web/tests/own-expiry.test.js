// Expiry on a phone, which learns of its time off only at its box.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { blankPage } from "./harness/inside.js";
import { until } from "./harness/mesh.js";
import { camp, textsAt } from "./harness/own.js";

test("time for which a phone was off does not age what is written afterwards", async (t) => {
  const scene = await camp(t);
  const { phone, box, boat, group, context, link, leave, comeBack, openTab } = scene;
  await box.api("PUT", `/groups/${group}/keep`, { keep_s: 60 });
  await scene.ana.sees("New messages are erased after");
  await sleep(3000);
  await blankPage(context, new URL(link).origin);
  await scene.ana.page.close();
  await leave();
  await sleep(150_000);

  const [ana, text] = [await openTab(), "Two trapped at the mill"];
  await ana.openGroup("River");
  await ana.sees("No camp's box is in reach");
  await ana.say(text);
  await ana.press("Go on without them");
  await ana.reads(text, "Sent");
  await comeBack();
  await until("it has come", async () => (await textsAt(boat)).includes(text));
  assert.deepEqual(await textsAt(phone), [text]);
});
