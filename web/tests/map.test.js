import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { beside, cast, testInEachBrowser } from "./harness/scene.js";

const LABEL = `Bridge <img src=x onerror=alert(1)> & "ford"`;

test("a shared location and a marker cross a split, outlast a restart, and come off the map", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Radio", "Medic 2");
  await nodes[0].found("North sector", nodes.slice(1));
  const base = await openAt(nodes[0], "North sector");
  const geolocation = { latitude: 29.76, longitude: -95.37, accuracy: 12 };
  const medic = await openAt(nodes[2], "North sector", {
    viewport: PHONE,
    geolocation,
    permissions: ["geolocation"],
  });
  await mesh.split(nodes[0]);
  await medic.press("Map", "Share where I am");
  await medic.confirm("Share");
  await medic.lists("Members", ["You"]);
  await medic.sees("This device has no offline map");
  await medic.press("Mark the middle");
  await medic.type("Label", LABEL);
  await medic.page.getByLabel("What is there").selectOption("hazard");
  await inspect(medic, "marker");
  await medic.confirm("Put on the map");
  await medic.lists("Markers", [LABEL]);
  await inspect(medic, "map");

  await mesh.heal();
  await base.press("Map");
  await base.lists("Members", ["Medic 2"]);
  await base.page.locator(".spot[data-kind=hazard]", { hasText: LABEL }).waitFor();
  await mesh.kill(nodes[0]);
  await mesh.restart(nodes[0]);
  await base.page.reload();
  await base.sees("±12 m");
  await inspect(base, "map");
  for (const format of ["GPX", "KML"]) {
    const names = readFileSync(await base.download(format), "utf8").match(/<name>.*?<\/name>/g);
    assert.deepEqual([names.length, names[0]], [2, "<name>Medic 2</name>"]);
  }

  await base.press("Take off the map");
  await base.confirm("Take off the map");
  await medic.lists("Markers", []);
  await medic.press("Stop sharing");
  await base.lists("Members", []);
  await base.page.locator(".spot").first().waitFor({ state: "detached" });
});

testInEachBrowser("offline maps of vectors and of pictures are drawn", async (t) => {
  const { nodes, open } = await beside(t, 1);
  await nodes[0].api("POST", "/groups", { name: "River" });
  nodes[0].cli("map", "mark", "River", "29.76,-95.37", "Ramp");
  const boat = await open(nodes[0]);
  await boat.openGroup("River");
  /** The colours in the middle of the tiles. */
  const colours = () =>
    boat.page.locator(".leaflet-tile-loaded").evaluateAll((tiles) =>
      tiles.map((tile) => {
        const pen = document.createElement("canvas").getContext("2d");
        pen.drawImage(tile, -128, -128);
        return String(pen.getImageData(0, 0, 1, 1).data);
      }),
    );
  for (const [name, colour] of [
    ["water", "128,222,234,255"],
    ["green", "0,128,0,255"],
  ]) {
    nodes[0].cli("map", "load", new URL(`maps/${name}.pmtiles`, import.meta.url).pathname);
    await boat.page.getByRole("button", { name: "Map", exact: true }).click();
    await until(`the map is ${name}`, async () => (await colours()).includes(colour));
    await boat.sees("© Made up for a test");
    await boat.press("Back to the conversation");
  }
});

test("a message's position has a pin on the map", async (t) => {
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
  assert.equal(pins, 2, "only the marker has a pin");
});

test("the map's ages go on while the node does not answer", async (t) => {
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
  assert.notEqual(after, before, `it still says ${after}`);
});

test("a typed position is shown as it is read, before it is sent", async (t) => {
  const { nodes, open } = await beside(t, 1);
  await nodes[0].found("River", []);
  const app = await open(nodes[0]);
  await app.openGroup("River");
  await app.press("Map", "Mark the middle");
  await app.type("Coordinates or grid reference", "29 45.6, 95 22.2");
  await app.sees("Read as 29.76000° N, 95.37000° E");
});

test("the browser's fixes give way to a receiver's, and nobody is said to see what nobody gets", async (t) => {
  const { nodes, open } = await beside(t, 1);
  await nodes[0].found("River", []);
  const geolocation = { latitude: 10, longitude: 10, accuracy: 25_000 };
  const app = await open(nodes[0], { geolocation, permissions: ["geolocation"] });
  await app.openGroup("River");
  await app.press("Map", "Share where I am");
  await app.confirm("Share");
  const latitude = async () =>
    (await nodes[0].api("GET", "/location"))[0].location?.position.lat_e7;
  await until("the node has the browser's", async () => (await latitude()) === 10e7);
  await app.page.getByText("nobody is getting your position").first().waitFor();
  nodes[0].cli("map", "here", "29.76,-95.37");
  await until("the app has given way", () =>
    app.page.getByRole("button", { name: "Use my GPS" }).isVisible(),
  );
  assert.equal(await latitude(), 297600000);
});
