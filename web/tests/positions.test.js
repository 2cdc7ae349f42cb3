// Where people are: the last word on it, its age, and what the map makes of it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "./harness/inspect.js";
import { LONG_PATIENCE_MS, until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { beside, cast } from "./harness/scene.js";

const PLACE = "Coordinates or grid reference";
const RAMP = { lat_e7: 297600000, lon_e7: -953700000 };
const withFix = {
  viewport: PHONE,
  serviceWorkers: "block",
  geolocation: { latitude: 29.76, longitude: -95.37, accuracy: 8 },
  permissions: ["geolocation"],
};

const located = async (node, group) => (await node.api("GET", `/groups/${group}/map`)).members;

const getsPosition = (node, group, lat_e7 = RAMP.lat_e7) =>
  until(
    "the position has come",
    async () => (await located(node, group))[0]?.location.position.lat_e7 === lat_e7,
    LONG_PATIENCE_MS,
  );

async function share(node, group, position) {
  await node.api("PUT", `/groups/${group}/location`, { hours: 8 });
  await node.api("PUT", "/location", { position });
}

/** The app of a phone with a fix, in "River" with one other. */
async function river(t) {
  const { nodes, open } = await beside(t, 2);
  const group = await nodes[0].found("River", [nodes[1]]);
  const app = await open(nodes[0], withFix);
  await app.openGroup("River");
  return { nodes, group, app, open };
}

test("P1: a lead who was cut off gets a missing member's last position from another", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Radio", "Medic 2");
  const [base, radio, medic] = nodes;
  const group = await base.found("North sector", [radio, medic]);
  await mesh.split(base);
  await share(medic, group, RAMP);
  await getsPosition(radio, group);
  await mesh.kill(medic);
  await mesh.heal();
  await getsPosition(base, group);
  const lead = await openAt(base, "North sector", { viewport: PHONE });
  await lead.press("Map");
  await lead.lists("Members", ["Medic 2"]);
  await lead.sees("29.76000° N, 95.37000° W");
});

test("P2: a typed position is said not to be sent yet, and goes after a restart", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2");
  const [base, medic] = nodes;
  const group = await base.found("North sector", [medic]);
  await share(medic, group, RAMP);
  await getsPosition(base, group);
  await mesh.split(medic);
  const app = await openAt(medic, "North sector", { viewport: PHONE });
  await app.press("Map", "Type my position");
  await app.type(PLACE, "29.77, -95.38");
  await app.confirm("Share");
  await app.sees("29.77000° N, 95.38000° W · not sent yet");
  await app.sees("The position that you typed has not been sent yet");
  await inspect(app, "position-not-sent");
  await mesh.kill(medic);
  await mesh.heal();
  await mesh.restart(medic);
  await getsPosition(base, group, 297700000);
  const lead = await openAt(base, "North sector");
  await lead.press("Map");
  await lead.sees("29.77000° N, 95.38000° W");
});

test("P3: distances are from a position as it was corrected", async (t) => {
  const { nodes, group, app } = await river(t);
  await app.press("Share my position");
  await app.type(PLACE, "29.76, 95.37");
  await app.confirm("Attach");
  await app.say("We are here");
  await app.message("We are here").locator(".text").click();
  await app.press("Correct");
  await app.type("Its position", "29.76, -95.37");
  await app.confirm("Send correction");
  await nodes[1].say(group, "Come here", { position: { ...RAMP, lat_e7: 297690000 } });
  await app.reads("Come here", "of where you were");
  assert.match(await app.message("Come here").innerText(), /1\.0 km N/);
  await app.press("Share my position");
  assert.equal(await app.page.getByLabel(PLACE).inputValue(), "29.76000° N, 95.37000° W");
});

test("a position that is hours old says so, in a draft, when it is offered again, and to its reader", async (t) => {
  const { nodes, app, open } = await river(t);
  const now = Date.now();
  await app.page.clock.setFixedTime(now);
  await app.press("Share my position", "Use my GPS");
  await app.sees("Good to about 8 m");
  await app.confirm("Attach");
  await app.say("Fresh");
  await app.press("Share my position");
  await app.confirm("Attach");
  await app.sees("Your position");
  await app.page.clock.setFixedTime(now + 3 * 3600_000);
  await app.say("From the draft");
  await app.press("Share my position");
  await app.confirm("Attach");
  await app.say("Offered again");
  const reader = await open(nodes[1], { viewport: PHONE });
  await reader.openGroup("River");
  await reader.reads("Offered again");
  const old = "\nPosition as of 3 h ago";
  const texts = ["Fresh", `From the draft${old}`, `Offered again${old}`];
  assert.deepEqual(await reader.transcript(), texts);
  await inspect(reader, "old-position");
});

test("the first marker of an empty map goes where the device is", async (t) => {
  const { nodes, group, app } = await river(t);
  await app.press("Map", "Mark the middle");
  await app.type("Label", "Three on the roof");
  await app.sees("Read as");
  await inspect(app, "first-marker");
  await app.confirm("Put on the map");
  await app.lists("Markers", ["Three on the roof"]);
  const { markers } = await nodes[0].api("GET", `/groups/${group}/map`);
  assert.deepEqual(markers[0].position, RAMP);
});

test("without a fix, no place is offered for the first marker", async (t) => {
  const { nodes, open } = await beside(t, 1);
  await nodes[0].found("River", []);
  const app = await open(nodes[0], { viewport: PHONE });
  await app.openGroup("River");
  await app.press("Map", "Mark the middle");
  assert.equal(await app.page.getByLabel(PLACE).inputValue(), "");
});

test("the labels of spots at one address can all be read, and those without room are counted", async (t) => {
  const { nodes, group, app } = await river(t);
  const mark = (text, symbol) =>
    nodes[0].say(group, text, { position: RAMP, extensions: [{ marker: { symbol } }] });
  await share(nodes[1], group, RAMP);
  await getsPosition(nodes[0], group);
  await mark("Gas leak", "hazard");
  for (const text of ["Water", "Fuel", "Blankets"]) await mark(text, "supply");
  await app.press("Map");
  await app.lists("Members", ["Boat 2"]);
  const labels = app.page.locator(".spot span").filter({ visible: true });
  await until("all are drawn", async () => (await labels.count()) === 5);
  const tops = await labels.evaluateAll((all) => all.map((it) => it.getBoundingClientRect().top));
  tops.sort((a, b) => a - b);
  assert.ok(
    tops.slice(1).every((top, n) => top - tops[n] >= 18),
    `they are at ${tops}`,
  );
  await inspect(app, "spots");

  for (let n = 0; n < 6; n++) await mark(`Box ${n}`, "supply");
  await app.page.locator('.spot span[data-more="+3 "]', { hasText: "Gas leak" }).waitFor();
});

test("one tap shows everything on the map", async (t) => {
  const { nodes, app } = await river(t);
  nodes[0].cli("map", "mark", "River", "29.76,-95.37", "Ramp");
  await app.press("Map");
  await app.page.locator(".spot", { hasText: "Ramp" }).waitFor();
  nodes[0].cli("map", "mark", "River", "30.26,-95.97", "Dam");
  await app.section("Markers").getByText("Dam").waitFor();
  await app.press("Show everything on the map");
  const chart = await app.page.locator(".chart").boundingBox();
  for (const spot of await app.page.locator(".spot").all()) {
    const { x, y } = await spot.boundingBox();
    assert.ok(x > chart.x && x < chart.x + chart.width, `it is at x ${x}`);
    assert.ok(y > chart.y && y < chart.y + chart.height, `it is at y ${y}`);
  }
});

test("the composer's dialog leads to the map, and a share that has ended can be withdrawn", async (t) => {
  const { nodes, group, app } = await river(t);
  await app.press("Share my position", "Be on the group's map instead");
  await app.confirm("Share");
  await getsPosition(nodes[1], group);
  // A real one lasts an hour at least, so the page is told that it has run out.
  await app.page.context().route("**/v1/location", (route) => route.fulfill({ json: [] }));
  await app.page.reload();
  await app.press("Map", "Take me off the map");
  await until("it is off the map", async () => (await located(nodes[1], group)).length === 0);
});

test("the conversation says what a marker stands for", async (t) => {
  const { nodes, app } = await river(t);
  nodes[1].cli("map", "mark", "River", "29.75,-95.36", "14 Elm Street", "--symbol", "casualty");
  await app.reads("14 Elm Street", "Marker: Casualty");
});
