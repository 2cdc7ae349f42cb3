// Open bugs of the map, and of the log's dialog.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { knownIssue } from "./harness/known.js";
import { until } from "./harness/mesh.js";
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

knownIssue("A19: a message's position has a pin on the map", async (t) => {
  const { nodes, open } = await beside(t, 1);
  const group = await nodes[0].found("River", []);
  nodes[0].cli("map", "mark", "River", "29.76,-95.37", "Ramp");
  await nodes[0].say(group, "Come here", { position: { lat_e7: 297601000, lon_e7: -953701000 } });
  const app = await open(nodes[0]);
  await app.openGroup("River");
  await app.message("Come here").locator(".text").click();
  await app.confirm("Show on the map");
  await app.page.locator(".spot", { hasText: "Ramp" }).waitFor({ state: "attached" });
  const pins = await app.page.locator(".spot").count();
  return () => assert.equal(pins, 2, "only the marker has a pin");
});

knownIssue("A20: the map's ages go on while the node does not answer", async (t) => {
  const { nodes, open } = await beside(t, 2);
  const group = await nodes[0].found("River", [nodes[1]]);
  const app = await open(nodes[0], { serviceWorkers: "block" });
  await app.openGroup("River");
  await app.press("Map");
  nodes[0].cli("map", "share", "River");
  await until("it is on its own map", async () => {
    nodes[0].cli("map", "here", "29.76,-95.37");
    return (await nodes[0].api("GET", `/groups/${group}/map`)).members.length > 0;
  });
  await app.lists("Members", ["You"]);
  await app.page.route("**/map", (route) => route.abort());
  // By the third, no earlier answer is still on its way.
  for (let look = 0; look < 3; look++)
    await app.page.waitForEvent("requestfailed", (it) => it.url().endsWith("/map"));
  const row = app.page.getByRole("group", { name: "Members" }).locator("small");
  const before = await row.innerText();
  await sleep(7000);
  const after = await row.innerText();
  return () => assert.notEqual(after, before, `it still says ${after}`);
});
