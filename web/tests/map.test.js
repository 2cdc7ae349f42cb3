import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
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
