import assert from "node:assert/strict";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { cast } from "./harness/scene.js";

test("a message and a draft that the browser has no room for wait in the page, and reach the node", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Boat");
  await nodes[0].found("River", [nodes[1]]);
  const base = await openAt(nodes[0], "River");
  await base.page.evaluate(() => {
    for (let [size, n] = [1 << 22, 0]; size > 0; n++) {
      try {
        localStorage.setItem(n, "x".repeat(size));
      } catch {
        size >>= 1;
      }
    }
  });
  await mesh.kill(nodes[0]);
  const texts = ["Two trapped at the mill", "Bring a ladder"];
  for (const text of texts) await base.say(text).then(() => base.sees(text));
  await base.page.getByRole("textbox").fill("Half a repo");
  await mesh.restart(nodes[0]);

  await base.reads(texts[1]);
  const shown = async () =>
    (await nodes[1].api("GET", "/events")).flatMap(({ what }) => what.shown?.content.text ?? []);
  await until("both have come", async () => (await shown()).length === 2);
  assert.deepEqual(await shown(), texts);
  await until("the node has the draft", async () => {
    const [river] = await nodes[0].api("GET", "/app/conversations");
    return river.draft?.content.text === "Half a repo";
  });
});
