// From a team's own spreadsheet to two camps that talk, with one command on each box and one poster for all.

import assert from "node:assert/strict";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import {
  VOLUNTEERS,
  WORDS,
  carryOff,
  crowdAt,
  depot,
  nameOrganisation,
  pick,
  untidyWorkbook,
} from "./harness/boxes.js";
import { LONG_PATIENCE_MS, until } from "./harness/mesh.js";
import { askToJoin } from "./harness/poster.js";

/** Ten in each camp: four leads, both twins, and three names in other scripts are among them. */
const COMING = [0, 1, 2, 3, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 30, 31, 32, 199].map(
  (n) => VOLUNTEERS[n],
);

const spaced = (code) => code.replace(/.../, "$& ");
const patiently = (what, check) => until(what, check, LONG_PATIENCE_MS);

/** A call to the node inside a phone's page, as any script there could make it. It gives the answer, or the refusal's code. */
const ask = ({ page }, method, path, body) =>
  page.evaluate(
    async ([method, path, body]) =>
      (await import("/js/node/api.js")).api[method](path, body).catch(({ code }) => code),
    [method, path, body],
  );

/** Each group as its name, its members and its admins. A member whom its epoch does not list yet would miss a message. */
function describe(groups) {
  const line = ({ name, members, authority, epoch }) => {
    const star = ({ id, name }) => name + (authority.admins.includes(id) ? "*" : "");
    const mark = (it) => star(it) + (epoch?.roster.includes(it.id) ? "" : " (no key)");
    return `${name}: ${members.map(mark).sort().join(", ")}`;
  };
  return groups.map(line).sort();
}

/** The same by the spreadsheet, for the groups with these names. */
function expected(names) {
  const star = ({ name, isLead }) => name + (isLead ? "*" : "");
  const line = (name) => {
    const people = COMING.filter(({ groups }) => groups.includes(name)).map(star);
    return `${name}: ${[...people, "North box*", "South box*"].sort().join(", ")}`;
  };
  return names.map(line).sort();
}

async function agrees(who, read, names) {
  let latest;
  const isRight = async () => {
    const groups = await read();
    latest = Array.isArray(groups) ? describe(groups) : groups;
    return isDeepStrictEqual(latest, expected(names));
  };
  await patiently(`${who} has its groups`, isRight).catch(() => {});
  assert.deepEqual(latest, expected(names), who);
}

test("an untidy spreadsheet of 200 becomes two camps, whose leads keep command", async (t) => {
  const { newBox, operate, folder } = await depot(t);
  const [north, south] = [await newBox(), await newBox()];
  const [marta, luis] = [await operate(north), await operate(south)];
  await pick(marta.button("Choose the spreadsheet"), untidyWorkbook(folder));
  await marta.press("Next");
  await marta.sees("People: 200.");
  await marta.press("Next");
  await nameOrganisation(marta);
  await marta.press("Make the organisation");
  await carryOff(marta, "The organisation's key", folder);
  const file = await carryOff(marta, "The file for South box", folder);
  await marta.press("Finish");
  await pick(luis.button("Choose this box's file"), file);
  await luis.type("Passphrase", WORDS);
  await luis.press("Finish");
  for (const officer of [marta, luis]) await officer.sees("People on the list: 200");

  // The first box's poster hangs in both camps.
  const { link } = (await north.api("GET", "/desk/poster")).poster;
  const camps = {
    North: { officer: marta, scan: await crowdAt(t, north) },
    South: { officer: luis, scan: await crowdAt(t, south) },
  };
  const stranger = await camps.North.scan(link);
  await askToJoin(stranger, COMING[0].typed);

  const phones = new Map();
  async function welcome([camp, { officer, scan }]) {
    for (const person of COMING.filter((it) => it.camp === camp)) {
      const phone = await scan(link);
      const code = await askToJoin(phone, person.typed.toLowerCase());
      await officer.press(spaced(code), `Approve as ${person.name}`);
      await phone.sees(`You have joined as ${person.name}`);
      await phone.confirm("Start");
      phones.set(person, phone);
    }
  }
  await Promise.all(Object.entries(camps).map(welcome));

  const all = [...new Set(VOLUNTEERS.flatMap(({ groups }) => groups))];
  for (const [name, box] of Object.entries({ north, south }))
    await agrees(name, () => box.api("GET", "/groups"), all);
  for (const [{ name, groups }, phone] of phones)
    await agrees(name, () => ask(phone, "get", "/groups"), groups);

  for (const [{ sign }, phone] of phones) {
    await phone.openGroup("Everyone");
    await phone.say(`${sign} is here`);
  }
  const calls = COMING.map(({ sign }) => `${sign} is here`);
  for (const [{ name }, phone] of phones) {
    const hasAll = async () => {
      const shown = await phone.transcript();
      return calls.every((it) => shown.includes(it));
    };
    await patiently(`${name} has read everyone`, hasAll);
  }

  // A lead of the north pins the brief, and a volunteer of the south tries to take command.
  const [lead, volunteer] = [COMING[0], COMING[5]].map((it) => phones.get(it));
  await lead.press("Members and settings", "Brief", "Write a brief");
  await lead.type("What everyone needs to know", "Radio on channel 4");
  await lead.confirm("Pin");
  await volunteer.press("Brief Radio on channel 4");
  await volunteer.sees("Only this group's admins change the brief.");
  await volunteer.page.keyboard.press("Escape");
  await volunteer.press("Members and settings");
  await volunteer.page.locator(".people").getByRole("searchbox").fill(COMING[0].name);
  await volunteer.openPerson(COMING[0].name);
  await volunteer.dialog.waitFor();
  assert.equal(await volunteer.button("Remove from this group").count(), 0);
  const everyone = (await north.api("GET", "/groups")).find(({ name }) => name === "Everyone");
  const path = `/groups/${everyone.id}`;
  const idOf = (person) => everyone.members.find(({ name }) => name === person.name).id;
  const { replaces } = await ask(volunteer, "get", `${path}/brief`);
  const pin = { text: "Channel 6", extensions: [{ pin: { replaces } }] };
  assert.equal(await ask(volunteer, "post", `${path}/messages`, pin), "not_an_admin");
  assert.equal(
    await ask(volunteer, "delete", `${path}/members/${idOf(COMING[0])}`),
    "not_an_admin",
  );
  await agrees("south", () => south.api("GET", "/groups"), all);
  assert.match(JSON.stringify(await south.api("GET", `${path}/brief`)), /Radio on channel 4/);

  // The lead can do what the volunteer could not.
  await ask(lead, "delete", `${path}/members/${idOf(COMING[5])}`);
  await patiently("the volunteer is out", async () => {
    const { members } = await south.api("GET", path);
    return members.every(({ id }) => id !== idOf(COMING[5]));
  });

  // All this while, the stranger has waited under a lead's name.
  assert.deepEqual(await ask(stranger, "get", "/groups"), []);
  assert.equal((await ask(stranger, "get", "/organisation")).organisation, null);
  const heard = (await stranger.page.innerText("body")) + stranger.heard.join();
  assert.match(heard, /short_code/);
  const secrets = [...all, ...VOLUNTEERS.slice(1).map(({ name }) => name), "is here"];
  assert.deepEqual(
    secrets.filter((it) => heard.includes(it)),
    [],
  );
});
