import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { PHONE, Responder } from "./harness/responder.js";
import { cast, scene, testInEachBrowser } from "./harness/scene.js";

const plain = (text) => text.replace(/[\u2068\u2069]/g, "");

/** Opens the page to print, and gives its tab and the cells of its rows. */
async function pageToPrint(responder, label, page = responder.page) {
  const [tab] = await Promise.all([page.context().waitForEvent("page"), responder.press(label)]);
  await tab.locator("footer").waitFor();
  const cells = (rows) => rows.map((row) => [...row.cells].map((cell) => cell.innerText));
  const rows = await tab.locator("tbody tr").evaluateAll(cells);
  return { tab, rows: rows.map((row) => row.map(plain)) };
}

testInEachBrowser("a shift with a split and a restart is logged, marked and printed", async (t) => {
  const { mesh, nodes, open, openAt } = await cast(t, "Base", "Boat 1", "سارة");
  const [base, boat, sara] = nodes;
  const river = await base.found("River", [boat, sara]);
  const supply = await base.found("Supply", [boat]);
  const desk = await openAt(base, "River", { timezoneId: "Asia/Manila" });
  const order = { acknowledge: "everyone", mentions: [boat.id] };
  const { id } = await base.say(river, "Leave the levee", order);
  await base.say(supply, "Fuel at the school");
  const acknowledge = (node) =>
    until("it has the order", () =>
      node.api("POST", `/groups/${river}/messages/${id}/acknowledge`).catch(() => false),
    );
  await acknowledge(sara);
  await desk.reads("Leave the levee", "1 of 2");
  await until("the boat has the order", async () =>
    JSON.stringify(await boat.api("GET", "/events")).includes(id),
  );

  await mesh.split(boat);
  await acknowledge(boat);
  const markup = "=1+1 <img src=x onerror=alert(1)><script>document.title='run'</script>";
  await boat.say(river, markup, { position: { lat_e7: -339249000, lon_e7: 184241000 } });
  await boat.api("PUT", "/me", { name: "Ferry" });
  const extensions = [{ unknown: { kind: 900, bytes: "AQ==" } }];
  await sara.say(river, "2 boats go to ramp 5", { extensions, mentions: [base.id] });
  await desk.reads("2 boats go to ramp 5", "this version of Tidewater can't show");
  await desk.message("2 boats").locator(".text").click();
  await desk.page.getByLabel("In my activity log").check();
  const marked = async () => (await base.api("GET", "/log?form=214")).lines.map((it) => it.text);
  await until("it is marked", async () => (await marked()).length === 1);
  await desk.press("Close");
  await mesh.kill(base);
  await mesh.restart(base);
  await mesh.heal();
  await desk.reads("onerror");
  await desk.reads("Leave the levee", "2 of 2");
  await desk.sees("Ferry");

  await desk.press("Log of the shift");
  await desk.type("Incident", "Typhoon <b>Ada</b>");
  const { tab, rows } = await pageToPrint(desk, "Page to print");
  const row = (text) => rows.find((cells) => cells[7].includes(text));
  const heading = await tab.locator("dl").first().innerText();
  assert.match(
    heading,
    /Typhoon <b>Ada<\/b>[^]*Asia\/Manila \(UTC\+08:00\)[^]*River, Supply[^]*Base/,
  );
  assert.deepEqual(row("levee").slice(3, 7), ["River", "Base", "Everyone", id.slice(0, 8)]);
  assert.match(row("levee")[7], /Acknowledged: سارة \(20.*\); Boat 1 \(now Ferry\) \(20.*\)$/);
  assert.equal(row("onerror")[4], "Boat 1 (now Ferry)");
  assert.match(row("onerror")[7], /^=1\+1 <img .*<\/script>\s+-33\.92490, 18\.42410/);
  assert.match(row("2 boats")[7], /this version can't show/);
  assert.ok(row("Fuel") && row("Base added سارة"));
  assert.equal(await tab.title(), "Communications Log (ICS 309)");
  assert.equal(await tab.locator("img, script, b").count(), 0);
  const rule = (cell) => getComputedStyle(cell).borderTopStyle;
  assert.equal(await tab.locator("td").first().evaluate(rule), "solid", "its style is allowed");
  await tab.close();

  await desk.press("Mark entries");
  await desk.page.getByLabel("Leave the levee").check();
  await until("both are marked", async () => (await marked()).length === 2);
  await desk.page.getByLabel("Those that I have marked").check();
  const activities = await pageToPrint(desk, "Page to print");
  assert.equal(await activities.tab.title(), "Activity Log (ICS 214)");
  const firstLines = activities.rows.map((cells) => cells[7].split("\n")[0]);
  assert.deepEqual(firstLines, ["Leave the levee", "2 boats go to ramp 5"]);
  await activities.tab.close();

  await desk.page.getByLabel("All messages").check();
  await desk.dialog.getByText("Groups", { exact: true }).click();
  await desk.dialog.getByLabel("Supply").first().uncheck();
  // Firefox's driver is told of no download.
  if (t.browser === "Chromium") {
    const sheet = await readFile(await desk.download("Save as CSV"), "utf8");
    assert.match(sheet, /"'=1\+1 .*","-33\.92490","18\.42410"/);
    assert.doesNotMatch(sheet, /Fuel/);
  }
  await desk.page.getByLabel("From", { exact: true }).fill("2200-01-01T06:00");
  await desk.press("Save as CSV");
  await desk.sees("has to end after it begins");

  const phone = await open(sara, { viewport: PHONE, locale: "es-CO" });
  await phone.press("Registro del turno");
  const spanish = await pageToPrint(phone, "Para imprimir");
  assert.equal(await spanish.tab.title(), "Registro de comunicaciones (ICS 309)");
  assert.match(spanish.rows.find((cells) => cells[7].includes("levee"))[7], /orden para todos/);
});

test("the demo's story can be printed from its apps", async (t) => {
  const { mesh, open } = await scene(t, []);
  const { page } = await open(mesh);
  const base = new Responder(page.frameLocator("iframe").first());
  await base.press("All groups", "Log of the shift");
  const { rows } = await pageToPrint(base, "Page to print", page);
  assert.ok(rows.some((cells) => cells[4] === "Logistics" && cells[7].includes("Route 7")));
});
