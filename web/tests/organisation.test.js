import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { cast, charter } from "./harness/scene.js";

const onPhone = { viewport: PHONE };

/** The last of `names` is an officer. Nodes beyond those belong to no organisation. */
async function relief(t, names, others = []) {
  const all = await cast(t, ...names, ...others);
  const enrol = charter(t, "Tidewater Relief");
  for (const [index, name] of names.entries()) {
    const flags = index === names.length - 1 ? ["--officer"] : [];
    await enrol(all.nodes[index], name, "--role", "North sector lead", ...flags);
  }
  return all;
}

test("the real Base has a seal that an impostor can't get, and needs no accepting", async (t) => {
  const { nodes, openAt } = await relief(t, ["Base", "Medic 2"], ["Base ✓"]);
  const group = await nodes[0].invite("North sector", nodes.slice(1));
  await nodes[0].say(group, "Hold your position");
  await nodes[2].say(group, "Everyone to the pier");
  const medic = await openAt(nodes[1], "North sector", onPhone);
  const seals = async (text) => {
    await medic.reads(text);
    return medic.message(text).getByRole("img", { name: "Verified" }).count();
  };
  assert.deepEqual(
    [await seals("Hold your position"), await seals("Everyone to the pier")],
    [1, 0],
  );
  await inspect(medic, "verified");

  await medic.press("Members and settings");
  await medic.sees("Not verified");
  await inspect(medic, "verified-members");
  await medic.openPerson("Started the group");
  await medic.sees("Verified by Tidewater Relief");
  await inspect(medic, "verified-person");
});

test("an officer shuts a device out of a group that it is not in, and a member confirms its replacement", async (t) => {
  const { mesh, nodes, open, openAt } = await relief(
    t,
    ["Base", "Ana", "Luis", "Chief"],
    ["Spare"],
  );
  const group = await nodes[0].found("North sector", nodes.slice(1, 3));
  await nodes[0].say(group, "From before");
  const [chief, luis] = [
    await open(nodes[3], onPhone),
    await openAt(nodes[2], "North sector", onPhone),
  ];
  await luis.reads("From before");
  const thief = await openAt(nodes[1], "North sector", onPhone);
  await thief.reads("From before");

  await chief.press("My card", "Tidewater Relief");
  await inspect(chief, "organisation");
  await chief.press("Report a lost device");
  await chief.sees("Ana");
  await inspect(chief, "whose-device");
  await chief.openPerson("Ana");
  await inspect(chief, "revoke");
  await chief.confirm("Shut it out");
  await luis.sees("The device of Ana is lost, says Chief.");
  assert.equal(await luis.text("removed Ana").count(), 0, "nobody is named as having chosen it");
  await thief.sees("This device has been reported lost");
  await inspect(thief, "revoked");
  const isBare = async () =>
    assert.doesNotMatch(
      await thief.page.locator("html").textContent(),
      /From before|North sector|Urgent/,
    );
  await isBare();
  await thief.page.reload();
  await thief.sees("This device has been reported lost");
  await isBare();
  await mesh.kill(nodes[1]);

  await chief.press("My card", "Tidewater Relief", "Reported by Chief");
  await inspect(chief, "lost-device");
  await chief.press("Enrol a replacement device");
  await chief.type("The card of their device", await nodes[3].card());
  await chief.press("Enrol");
  await chief.sees("not the lost one, and not your own");
  await chief.type("The card of their device", await nodes[4].card());
  await inspect(chief, "enrol");
  await chief.press("Enrol");
  await chief.sees("now has to confirm the new device");
  await inspect(chief, "enrolment");

  const ana = await open(nodes[4], onPhone);
  await ana.press("My card", "Join an organisation");
  await ana.type("The officer's code", "tidewater-enrolment:AAAA");
  await ana.press("Join");
  await ana.sees("This code is damaged or forged");
  await inspect(ana, "join");
  const picture = await chief.download("Save code");
  await ana.dialog.locator("input[type=file]").setInputFiles(picture);
  const field = ana.page.getByLabel("The officer's code");
  await until("the code is read", async () => (await field.inputValue()).length > 100);
  await ana.confirm("Join");
  await ana.sees("Each group comes once one of its members has confirmed that");

  await luis.sees("Ana has a new device, says Chief.");
  await inspect(luis, "replacement");
  await luis.press("Confirm");
  await ana.openGroup("North sector");
  await ana.reads("From before");
  const base = await openAt(nodes[0], "North sector", onPhone);
  await base.sees("confirmed a new device for Ana");
  await base.sees("Luis added Ana.");
  await inspect(base, "replaced");
});

test("a thief removes everyone, and a victim whom an officer allows brings back those it chooses", async (t) => {
  const { nodes, open, openAt } = await relief(t, ["Base", "Ana", "Luis", "Radio", "Chief"]);
  const group = await nodes[0].found("North sector", nodes.slice(1, 4));
  for (const { id } of nodes.slice(1, 4))
    await nodes[0].api("DELETE", `/groups/${group}/members/${id}`);
  const ana = await openAt(nodes[1], "North sector", { ...onPhone, locale: "es-MX" });
  const isOut = async (node) => (await node.api("GET", `/groups/${group}`)).former.length === 3;
  for (const node of nodes.slice(1, 4)) await until("a victim has heard", () => isOut(node));
  await nodes[4].api("POST", "/organisation/revocations", { person: nodes[0].id, age_s: 600 });
  await ana.sees("pide permiso a un responsable");
  await inspect(ana, "wronged");

  const chief = await open(nodes[4], onPhone);
  await chief.press(
    "My card",
    "Tidewater Relief",
    "Reported by Chief",
    "Let someone restore their groups",
  );
  await chief.openPerson("Ana");
  await chief.confirm("Allow");
  await ana.sees("Readmitir a 3 personas");
  await inspect(ana, "bring-back");
  await ana.press("Elegir");
  await ana.dialog.getByRole("checkbox", { name: "Radio" }).uncheck();
  await inspect(ana, "returns");
  await ana.confirm("Readmitir a 2 personas");

  await nodes[2].joined(group);
  await ana.say("Seguimos");
  const luis = await openAt(nodes[2], "North sector", onPhone);
  await luis.reads("Seguimos");
  await luis.sees("Ana came back, with leave from Chief.");
  assert.equal(await luis.text("Ana started the group.").count(), 0);
  await inspect(luis, "brought-back");
  await luis.press("Members and settings");
  await luis.sees("Came back with an officer's leave");
  assert.equal((await nodes[3].api("GET", `/groups/${group}`)).standing, "out");
});

/** Base founds a group with Ana, and then invites Luis and Radio. */
async function withGuests(t) {
  const scene = await relief(t, ["Base", "Ana", "Luis", "Radio", "Medic", "Chief"]);
  const [base, ana, ...rest] = scene.nodes;
  const group = await base.found("North sector", [ana]);
  const before = Date.now();
  const cards = [await rest[0].card(), await rest[1].card()];
  await base.api("POST", `/groups/${group}/members`, { cards });
  await until(
    "Ana has them",
    async () => (await ana.api("GET", `/groups/${group}`)).members.length === 4,
  );
  return { ...scene, group, before, after: Date.now() };
}

test("guests whom a late notice may have put out wrongly are named, and one answer lets some back in", async (t) => {
  const { mesh, nodes, openAt, group, before, after } = await withGuests(t);
  const ana = await openAt(nodes[1], "North sector", onPhone);
  await mesh.split(nodes[5]);
  const age_s = Math.ceil((Date.now() - before) / 1000) + 2;
  await nodes[5].api("POST", "/organisation/revocations", { person: nodes[0].id, age_s });
  // Counted back from when the notice comes, the loss is then after the invitations.
  await sleep(after - before + 8000);
  await mesh.heal();
  await ana.sees("whether its owner or a thief invited its guests");
  await ana.press("Choose");
  await ana.dialog.getByRole("checkbox", { name: "Luis" }).check();
  await inspect(ana, "lost-devices-guests");
  await ana.confirm("Let in");
  await ana.sees("You added Luis.");
  await ana.stopsSeeing("Waiting to be let in");
  assert.equal((await nodes[3].api("GET", `/groups/${group}`)).standing, "out");
});

test("a member who came after a lost device's guests is asked about them all at once", async (t) => {
  const { mesh, nodes, openAt, group } = await withGuests(t);
  await nodes[1].api("POST", `/groups/${group}/members`, { cards: [await nodes[4].card()] });
  await nodes[4].joined(group);
  const medic = await openAt(nodes[4], "North sector", onPhone);
  await mesh.split(nodes[4], nodes[5]);
  await nodes[5].api("POST", "/organisation/revocations", { person: nodes[0].id, age_s: 600 });
  await medic.sees("came in by a device that is lost");
  await medic.press("Choose");
  await medic.dialog.getByRole("checkbox", { name: "Luis" }).check();
  await inspect(medic, "suspects");
  await medic.confirm("Let 1 stay, remove 1");
  await medic.sees("You removed Radio.");
  await medic.stopsSeeing("came in by a device that is lost");
});

test("a replacement is said to have acknowledged only what it has, and a lost device stays in the count", async (t) => {
  const { mesh, nodes, openAt } = await relief(t, ["Base", "Ana", "Chief"], ["Spare"]);
  const [base, ana, chief, spare] = nodes;
  const group = await base.found("North sector", [ana, chief]);
  const desk = await openAt(base, "North sector");
  await ana.say(group, "Count the sandbags", { acknowledge: "everyone" });
  await desk.reads("Count the sandbags");
  await mesh.kill(ana);
  await base.say(group, "Evacuate", { acknowledge: "mentioned", mentions: [ana.id] });
  await chief.api("POST", "/organisation/revocations", { person: ana.id, age_s: 0 });
  await desk.sees("The device of Ana is lost");
  await desk.message("Evacuate").locator(".text").click();
  await desk.section("No longer a member, and has not acknowledged").getByText("Ana").waitFor();

  const applicant = { card: await spare.card(), name: "Ana", replaces: ana.id };
  const { enrolment } = await chief.api("POST", "/organisation/certificates", applicant);
  await spare.api("PUT", "/organisation", { enrolment });
  const isOffered = async () => (await base.api("GET", `/groups/${group}`)).replacements.length;
  await until("the replacement is offered", isOffered);
  await base.api("PUT", `/groups/${group}/replacements/${spare.id}`);
  await spare.joined(group);
  await spare.api("POST", `/groups/${group}/accept`);
  const heir = await openAt(spare, "North sector");
  await heir.reads("Count the sandbags");
  assert.doesNotMatch(await heir.message("Count the sandbags").innerText(), /You acknowledged/);
  await heir.message("Evacuate").getByRole("button", { name: "Acknowledge" }).click();
  await heir.reads("Evacuate", "You acknowledged");
});

test("a replacement keeps its role, is told of its gap, and has no old alarm pinned", async (t) => {
  const { mesh, nodes, open, openAt } = await relief(t, ["Base", "Ana", "Chief"], ["Spare"]);
  const [base, ana, chief, spare] = nodes;
  const group = await base.found("North sector", [ana, chief]);
  const desk = await openAt(base, "North sector", onPhone);
  await base.say(group, "EVACUATE", { urgent: true });
  await base.say(group, "Go north", { acknowledge: "everyone" });
  await mesh.kill(ana);
  await chief.api("POST", "/organisation/revocations", { person: ana.id, age_s: 0 });
  await desk.sees("The device of Ana is lost");
  await base.say(group, "Go south", { acknowledge: "everyone" });
  const applicant = { card: await spare.card(), name: "Ana", replaces: ana.id };
  await spare.api(
    "PUT",
    "/organisation",
    await chief.api("POST", "/organisation/certificates", applicant),
  );
  const { organisation } = await spare.api("GET", "/organisation");
  assert.equal(organisation.verified.role, "North sector lead");
  const heir = await open(spare, onPhone);
  await heir.press("My card", "Close");
  await heir.page.evaluate(() => void (navigator.vibrate = () => (globalThis.hasRung = true)));

  await desk.press("Not them", "Undo", "Not them");
  await desk.sees("You have declined the new device of Ana");
  await desk.press("Close", "Members and settings");
  await desk.openPerson("Removed or left");
  await desk.press("Think again about their new device", "Confirm");
  await desk.sees("so repeat any orders");

  await heir.openGroup("North sector");
  await heir.reads("Go north");
  await heir.page.locator(".banner", { hasText: "Ask whether there are newer orders" }).waitFor();
  await heir.sees("before this device was restored or replaced: 2");
  assert.equal(await heir.pinned.count(), 0);
  assert.equal(await heir.page.evaluate("globalThis.hasRung"), undefined);
  await inspect(heir, "replacement-gap");
  await heir.press("Understood", "Look them over");
  await heir.dialog.getByText("EVACUATE").waitFor();
  await inspect(heir, "earlier");
  await heir.confirm("Understood");
  await heir.stopsSeeing("restored or replaced");
  assert.equal(await heir.page.locator(".banner").count(), 0);
  await base.say(group, "Go west", { acknowledge: "everyone" });
  await heir.pinned.getByText("Go west").waitFor();
});

test("an admin is asked about the expiry that a lost device ended, and puts it back", async (t) => {
  const { nodes, openAt } = await relief(t, ["Base", "Ana", "Chief"]);
  const [base, ana, chief] = nodes;
  const group = await ana.found("North sector", [base]);
  const keepAt = async (node) => (await node.api("GET", `/groups/${group}`)).keep_s;
  await ana.api("PUT", `/groups/${group}/admins`, { admins: [ana.id, base.id] });
  await ana.api("PUT", `/groups/${group}/keep`, { keep_s: 86400 });
  await until("Base has heard", async () => (await keepAt(base)) === 86400);
  await base.api("PUT", `/groups/${group}/keep`, { keep_s: null });
  await until("Ana has heard", async () => (await keepAt(ana)) === null);
  await chief.api("POST", "/organisation/revocations", { person: base.id, age_s: 600 });

  const page = await openAt(ana, "North sector", onPhone);
  await page.sees("Before, messages were erased after");
  await inspect(page, "changed-by-lost");
  assert.equal(await keepAt(ana), null);
  await page.press("Put back");
  await until("it is back", async () => (await keepAt(ana)) === 86400);
});
