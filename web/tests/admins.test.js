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
  await medic.sees("In this group only admins add and remove,");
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

test("a volunteer can't remove a lead, rename the group or change the brief", async (t) => {
  const { nodes, openAt } = await cast(t, "Lead", "Volunteer", "Radio");
  const [lead, volunteer] = nodes;
  const group = await lead.found("North sector", nodes.slice(1));
  await lead.api("PUT", `/groups/${group}/admins`, { admins: [lead.id] });
  const [leads, theirs] = await Promise.all(
    [lead, volunteer].map((node) => openAt(node, "North sector", { viewport: PHONE })),
  );
  const offered = (who, name) => who.page.getByRole("button", { name, exact: true }).count();

  await leads.press("Members and settings", "Brief", "Write a brief");
  await leads.type("What everyone needs to know", "Radio on channel 4");
  await leads.confirm("Pin");
  await theirs.press("Brief Radio on channel 4");
  await theirs.sees("Only this group's admins change the brief.");
  assert.equal((await offered(theirs, "Change")) + (await offered(theirs, "Take down")), 0);
  await inspect(theirs, "admins-member-brief");
  await theirs.page.keyboard.press("Escape");
  await theirs.press("Members and settings");
  await theirs.sees("and change its name and brief.");
  assert.equal(await offered(theirs, "Rename"), 0);
  await theirs.openPerson("Started the group");
  await theirs.dialog.waitFor();
  assert.equal(await offered(theirs, "Remove from this group"), 0);

  const { replaces } = await volunteer.api("GET", `/groups/${group}/brief`);
  for (const [method, path, body] of [
    ["DELETE", `/members/${lead.id}`],
    ["PUT", "/name", { name: "Mine" }],
    ["POST", "/messages", { text: "Channel 6", extensions: [{ pin: { replaces } }] }],
  ])
    await assert.rejects(
      volunteer.api(method, `/groups/${group}${path}`, body),
      /only this group's admins/,
    );

  await lead.api("PUT", `/groups/${group}/name`, { name: "South sector" });
  const radio = await openAt(nodes[2], "South sector", { viewport: PHONE });
  await radio.button("Brief Radio on channel 4").waitFor();
});
