import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

test("only admins are offered adding and removing, and everyone is shown who they are", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2", "Radio");
  await nodes[0].found("North sector", nodes.slice(1));
  const phone = (node, locale = "en-GB") =>
    openAt(node, "North sector", { viewport: PHONE, locale });
  const [base, medic, radio] = await Promise.all(nodes.map((node) => phone(node)));
  const offered = (who, name) => who.page.getByRole("button", { name, exact: true }).count();

  await base.press("Members and settings", "Let only admins add and remove");
  await inspect(base, "admins-only");
  await base.confirm("Make me an admin");
  await medic.sees("Only admins add and remove now: Base.");
  await medic.press("Members and settings");
  await medic.sees("In this group only admins add and remove.");
  assert.equal(await offered(medic, "Add people"), 0);
  await inspect(medic, "admins-member");
  await medic.openPerson("Radio");
  await medic.dialog.waitFor();
  assert.equal(await offered(medic, "Remove from this group"), 0);
  await inspect(medic, "admins-member-person");
  await medic.page.keyboard.press("Escape");

  await base.openPerson("Medic 2");
  await base.sees("Remove from this group");
  await inspect(base, "admins-person");
  await base.press("Make admin");
  await base.confirm("Make admin");
  await radio.sees("Only admins add and remove now: Base and Medic 2.");
  await medic.sees("Add people");

  await mesh.split(nodes[2]);
  await radio.press("Members and settings", "Report that the admins are gone");
  await inspect(radio, "admins-claim");
  await radio.confirm("Tell the group");
  await radio.press("Back to the conversation");
  await radio.sees("You will become an admin unless one is heard from within an hour.");
  await inspect(radio, "admins-claimed");
  const spanish = await phone(nodes[2], "es-ES");
  await spanish.sees("Pasarás a administrar");
  await inspect(spanish, "admins-claimed-es");
  await mesh.heal();
  await base.press("Back to the conversation");
  await base.sees("Radio said that the admins are gone.");
  await spanish.press("Miembros y ajustes");
  await inspect(spanish, "admins-member-es");

  await base.press("Members and settings", "Let anyone add and remove");
  await base.confirm("Let anyone");
  await radio.sees("Any member can add and remove now.");
});

test("a dialog that has been open for long makes no admin again of someone who was unmade", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Ana", "Carl", "Dora");
  const [base, ana, carl, dora] = nodes;
  const group = await base.found("River", [ana]);
  for (const node of [carl, dora]) {
    await base.api("POST", `/groups/${group}/members`, { cards: [await node.card()] });
    await node.joined(group);
  }
  const adminsAt = async (node) => (await node.api("GET", `/groups/${group}`)).authority.admins;
  async function choose(...admins) {
    await base.api("PUT", `/groups/${group}/admins`, { admins: admins.map(({ id }) => id) });
    await until("Ana has heard", async () => (await adminsAt(ana)).length === admins.length);
  }
  await choose(base, ana, carl);
  const page = await openAt(ana, "River");
  await page.press("Members and settings");
  await page.openPerson("Dora");
  await page.press("Make admin");
  await choose(base, ana);
  await page.confirm("Make admin");
  await until("Dora is an admin", async () => (await adminsAt(base)).includes(dora.id));
  assert.deepEqual(await adminsAt(base), [base.id, ana.id, dora.id]);
});
