// The log has only what was chosen in its dialog.

import assert from "node:assert/strict";
import { test } from "node:test";
import { beside } from "./harness/scene.js";

test("the log's dialog remembers which groups were left out", async (t) => {
  const { nodes, open } = await beside(t, 1);
  for (const name of ["River", "Supply"]) await nodes[0].found(name, []);
  const app = await open(nodes[0]);
  await app.openGroup("Supply");
  await app.openGroup("River");
  async function choice() {
    await app.press("Log of the shift");
    await app.dialog.locator("summary", { hasText: "Groups" }).click();
    return app.dialog.getByRole("checkbox", { name: "Supply" });
  }
  await (await choice()).uncheck();
  await app.download("Save as CSV");
  await app.confirm("Close");
  const isTicked = await (await choice()).isChecked();
  assert.ok(!isTicked, "Supply is ticked again");
});

test("a date with no time is refused", async (t) => {
  const { nodes, open } = await beside(t, 1);
  await nodes[0].found("River", []);
  const app = await open(nodes[0]);
  await app.openGroup("River");
  await app.press("Log of the shift");
  await app.dialog.locator("[name=from]").pressSequentially("01012027");
  await app.press("Save as CSV");
  await app.sees("Give both a date and a time");
});
