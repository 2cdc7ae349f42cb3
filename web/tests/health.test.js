import assert from "node:assert/strict";
import { test } from "node:test";
import { LANGUAGES } from "../js/strings/index.js";
import { INSIDE } from "./harness/inside.js";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { beside, cast, scene, testInEachBrowser } from "./harness/scene.js";

const SITE = "ferry <img src=x onerror=alert(1)>";
const fenced = (name) => `\u2068${name}\u2069`;

testInEachBrowser(
  "a site that is cut off needs attention, also after a restart, until the heal",
  async (t) => {
    const { mesh, nodes, open } = await cast(t, "Base", "Radio", "Boat 1", "Boat 2", "Relief");
    const group = await nodes[0].found("North sector", nodes.slice(1, 4));
    for (const [at, site] of ["school", "school", SITE, SITE].entries())
      await nodes[at].api("PUT", "/me/place", { site });
    const cards = [await nodes[4].card()];
    await mesh.kill(nodes[4]);
    await nodes[0].api("POST", `/groups/${group}/members`, { cards });
    const base = await open(nodes[0], { viewport: PHONE });
    await base.press("Health of the mesh");
    await base.lists(fenced("school"), ["Base (you)", "Radio"]);
    await base.lists(fenced(SITE), ["Boat 1", "Boat 2"]);
    await base.lists("Need attention", ["Relief"]);
    await base.sees("4 of 5 in reach");
    assert.match(
      await base.section(fenced(SITE)).locator("li").first().innerText(),
      /Heard .* direct, \d+\sms\s+Clock agrees · [\d,]+\s[MG]B free · v\W?[\d.]+\W? · /,
    );

    if (INSIDE) return t.skip("a silent phone is taken to be asleep, and needs no attention");
    await mesh.split(nodes[2], nodes[3]);
    await base.lists("Need attention", ["Boat 1", "Boat 2", "Relief"]);
    await nodes[0].say(group, "Is the ferry's mast down?");
    await mesh.kill(nodes[0]);
    await base.stopsSeeing("of 5 in reach");
    await mesh.restart(nodes[0]);
    await base.lists("Need attention", ["Boat 1", "Boat 2", "Relief"]);
    await base.sees("2 of 5 in reach");
    if (t.browser === "Chromium") await inspect(base, "health");
    await base.press("2 No answer");
    await base.lists(fenced(SITE), ["Boat 1", "Boat 2"]);
    await base.lists(fenced("school"), []);

    await mesh.heal();
    await mesh.restart(nodes[4]);
    await until("it runs", () => nodes[4].card().catch(() => false));
    await nodes[4].joined(group);
    await nodes[4].api("POST", `/groups/${group}/accept`);
    await base.sees("Nobody needs attention.");
    // A site that was given by the API lasts until the next start.
    await base.lists("No site known", ["Base (you)", "Relief"]);
  },
);

test("among 500, those who have never started are counted in each language, and by the command", async (t) => {
  const { nodes, absent, open } = await beside(t, 2);
  const group = await nodes[0].found("Everyone", [nodes[1]]);
  const cards = absent(Array.from({ length: 498 }, (_, n) => `Crew ${n + 1}`));
  await nodes[0].api("POST", `/groups/${group}/members`, { cards });
  for (const [locale, s] of Object.entries(LANGUAGES)) {
    const lead = await open(nodes[0], { viewport: PHONE, locale });
    await lead.openGroup("Everyone");
    await lead.press("Everyone");
    await lead.button(s.health.title).click();
    await lead.sees(s.health.inReach(2, 500));
    await lead.press(s.health.concerns.never_seen);
    await lead.sees(s.health.advice.never_seen);
    await inspect(lead, `${locale}-health-500`);
    await lead.press(s.health.concerns.never_seen);
    await lead.type(s.filterPeople, "boat 2");
    await lead.lists(s.health.noSite, ["Boat 2"]);
  }
  const text = nodes[0].cli("health", "Everyone", "--wait", "0");
  assert.match(text, /Boat 2 {2}heard \d+ s ago; direct, \d+ ms; said \d+ s ago: clock agrees, /);
  assert.match(text, /\n2 of 500 in reach as of \d+ s ago; never seen: \d+/);
  const json = JSON.parse(nodes[0].cli("health", "--attention", "--wait", "0", "--json"));
  assert.deepEqual([...new Set(json.members.map(({ name }) => name.slice(0, 4)))], ["Crew"]);
});

test("the demo has two sites, of which a split leaves one silent, and a handover", async (t) => {
  const { mesh, nodes, open } = await scene(t, []);
  const medic = await open(nodes[6]);
  await medic.openGroup("All hands");
  await medic.sees("Shared 2 messages");
  await medic.press("Health of the mesh");
  await medic.sees("12 of 12 in reach");
  await medic.sees("Nobody needs attention.");
  await mesh.control("POST", "split");
  await medic.button("6 No answer").waitFor();
  await inspect(medic, "health-demo");
  await medic.press("6 No answer");
  await medic.lists(fenced("west"), ["Base", "Boat 1", "Drone 1", "Logistics", "Medic 1", "Radio"]);
});
