// Open bugs of the log's dialog.

import assert from "node:assert/strict";
import { knownIssue } from "./harness/known.js";
import { beside } from "./harness/scene.js";

knownIssue("A14: the log's dialog remembers which groups were left out", async (t) => {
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
  return () => assert.ok(!isTicked, "Supply is ticked again");
});
