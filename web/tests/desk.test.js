// People who have only a phone: at the desk, and in the camps.

import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { test } from "node:test";
import { Phone, team } from "./harness/camp.js";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { beside, charter, testInEachBrowser } from "./harness/scene.js";

async function enrol(t, desk, camps, recruit) {
  const phone = new Phone(t, await camps.certificate());
  const app = await phone.switchOn((await desk.api("POST", "/desk/enrolments", recruit)).link);
  await app.sees(`Are you ${recruit.name}`);
  await app.press("Enrol this phone");
  await app.confirm("Start");
  await app.openGroup(recruit.groups[0]);
  return phone;
}

/** Until its gate has given it up, so that nothing is on its way to it. */
async function fallAsleep(phone, box) {
  phone.sleep();
  await until("the gate is empty", async () => (await box.api("GET", "/gate")).gate.guests === 0);
}

/** Until its last message is sealed, and a visit to the box has begun and ended since. */
async function leavesMail({ app }, box) {
  const get = (path) =>
    app.page.evaluate(async (path) => (await import("/js/node/api.js")).api.get(path), path);
  await app.messages.locator(".message").last().filter({ hasText: "Sent" }).waitFor();
  const [sealedAt, carrier] = [Date.now(), (await box.api("GET", "/me")).id];
  await until("the mail has been left", async () => {
    const visit = (await get("/mail")).carriers.find(({ id }) => id === carrier);
    const [{ bag }, ms] = [await box.api("GET", "/mail"), Date.now() - sealedAt];
    const isLeft = bag.bundles > 0 && 1000 * bag.used_s_ago < ms + 2000;
    return isLeft && ms > 3000 && visit?.state === "visited";
  });
}

testInEachBrowser(
  "two phones that are never awake together talk through a box that is no member",
  async (t) => {
    const {
      nodes: [desk, box],
    } = await beside(t, 2);
    const camps = await team(t, desk);
    await camps.box(box);
    const { link } = (await desk.api("GET", "/gate")).desk;
    await desk.api("POST", "/groups", { name: "Boats" });
    const boats = { groups: ["Boats"] };
    const phones = [];
    for (const name of ["Ana", "Ben"]) {
      const phone = await enrol(t, desk, camps, { name, ...boats });
      await phone.app.say(`${name} here`);
      const heard = async () =>
        JSON.stringify(await desk.api("GET", "/events")).includes(`${name} here`);
      await until("the desk has heard them", heard);
      await fallAsleep(phone, desk);
      phones.push(phone);
    }
    const [ana, ben] = phones;
    // What she sent before she knew of him would not be for him.
    ana.wake();
    await ana.app.reads("Ben here");
    await fallAsleep(ana, desk);
    await camps.walkTo(box);
    desk.cli("stop");

    ana.wake();
    await ana.app.say("The bridge is out");
    await ana.app.reads("The bridge is out");
    await leavesMail(ana, box);
    await fallAsleep(ana, box);

    ben.wake();
    await ben.app.reads("The bridge is out");
    await ben.app.say("We take the ford");
    await ben.app.reads("We take the ford");
    await leavesMail(ben, box);
    await fallAsleep(ben, box);

    ana.wake();
    await ana.app.reads("We take the ford");
    await ana.switchOff();
    await ana.switchOn(link);
    await ana.app.openGroup("Boats");
    await ana.app.say("Back after a flat battery");
    await ana.app.reads("Back after a flat battery", "Waiting");
    await ana.app.press("Go on without them");
    await ana.app.reads("Back after a flat battery");
    await leavesMail(ana, box);
    await fallAsleep(ana, box);

    ben.wake();
    await ben.app.reads("Back after a flat battery");
    assert.deepEqual(await box.api("GET", "/groups"), []);
  },
);

test("an officer's screen enrols a phone from the roster, verified and with only its own groups", async (t) => {
  const {
    nodes: [desk],
    open,
  } = await beside(t, 1);
  await charter(t, "Relief")(desk, "Chief", "--officer");
  const ids = { Medical: "ab".repeat(20) };
  for (const name of ["Boats", "Command"])
    ids[name] = (await desk.api("POST", "/groups", { name })).id;
  const camps = await team(t, desk);
  const chief = await open(desk, { viewport: PHONE });
  await chief.press("My card", "People with only a phone");
  await chief.sees("The certificate lasts until");
  await inspect(chief, "desk");
  await chief.press("Enrol a phone");
  await chief.sees("phones.csv");
  const load = (text) =>
    chief.dialog
      .locator("input[type=file]")
      .setInputFiles({ name: "people.csv", mimeType: "text/csv", buffer: Buffer.from(text) });
  await load("Name,Groups\nAna,Boats");
  await chief.sees("in a column Phone only");
  await load("Name,Phone only,Groups\nAna,yes,Boats");
  await chief.sees("was not made from that roster");
  await load(
    `name,role,group,group_id\nAna,medic,Boats,${ids.Boats}\nAna,medic,Medical,${ids.Medical}\nBen,,Command,${ids.Command}`,
  );
  await chief.lists("Yet to enrol", ["Ana", "Ben"]);
  await inspect(chief, "desk-roster");
  await chief.press("Ana");
  const certificate = await camps.certificate();
  await chief.sees(new X509Certificate(certificate).fingerprint256.replaceAll(":", " "));
  await chief.sees("a member has to: Medical");
  await inspect(chief, "desk-certificate");
  const [fingerprint, button] = await Promise.all(
    [
      chief.dialog.locator("p code"),
      chief.dialog.getByRole("button", { name: "It is the same" }),
    ].map((it) => it.boundingBox()),
  );
  const inView = Math.min(button.y, chief.page.viewportSize().height);
  assert.ok(fingerprint.y >= 0 && fingerprint.y + fingerprint.height <= inView);
  await chief.press("It is the same");
  await chief.sees("It works once");
  await chief.page.evaluate(() => {
    const now = Date.now;
    Date.now = () => now() + 601_000;
  });
  await chief.sees("The ten minutes are over");
  assert.equal(await chief.page.getByRole("img", { name: "The second code" }).count(), 0);
  await chief.press("Show a new code");
  const code = chief.page.getByRole("img", { name: "The second code" });
  const link = await until("the code can be read", () =>
    code.evaluate(async (canvas) => (await import("/js/widgets/scanner.js")).readCode(canvas)),
  );

  const ana = await new Phone(t, certificate).switchOn(link);
  await ana.sees("This phone joins Relief for good");
  await ana.sees("You need do nothing: Medical");
  await inspect(ana, "enrol");
  await ana.press("Enrol this phone");
  await ana.sees("The box must show the same");
  await chief.sees(await ana.dialog.locator("code").textContent());
  await inspect(ana, "enrolled");
  await ana.confirm("Start");
  await ana.openGroup("Boats");
  await ana.say("Reporting in");

  const groups = await desk.api("GET", "/groups");
  const seatIn = (group) =>
    groups.find(({ name }) => name === group).members.find(({ name }) => name === "Ana");
  assert.deepEqual([seatIn("Boats").verified.role, seatIn("Command")], ["medic", undefined]);
  await chief.press("Enrol the next");
  await chief.lists("Yet to enrol", ["Ben"]);
  await chief.press("Enter someone by hand");
  await chief.type("Their name", "ana");
  await chief.press("Enrol");
  await chief.sees("A device has this name already");
  await chief.press("Cancel");
  await chief.openGroup("Boats");
  await chief.reads("Reporting in");

  const onlooker = await new Phone(t, certificate).switchOn(link);
  await onlooker.press("Enrol this phone");
  await onlooker.sees("Another phone has used this code");
});

test("someone who is picked from the list again is offered the replacement of their device", async (t) => {
  const {
    nodes: [desk, old, spare],
    open,
  } = await beside(t, 3);
  const certify = charter(t, "Relief");
  await certify(desk, "Chief", "--officer");
  await certify(old, "Ana");
  const { id } = await desk.api("POST", "/groups", { name: "Boats" });
  await desk.api("POST", `/groups/${id}/members`, { cards: [await old.card()] });
  const { link } = (await desk.api("PUT", "/desk", { address: "127.0.0.1:0", plain: true })).desk;
  const chief = await open(desk);
  const buffer = Buffer.from(`name,role,group,group_id\nAna,,Boats,${id}`);
  async function pickAna() {
    await chief.press("My card", "People with only a phone", "Enrol a phone");
    await chief.sees("phones.csv");
    await chief.dialog
      .locator("input[type=file]")
      .setInputFiles({ name: "phones.csv", mimeType: "text/csv", buffer });
    await chief.lists("Yet to enrol", ["Ana"]);
    await chief.press("Ana");
  }
  await pickAna();
  await chief.press("Report that device lost");
  await chief.dialog.locator("button.danger").click();
  await chief.dialog.waitFor({ state: "hidden" });
  await pickAna();
  await chief.sees("As its replacement");
  await inspect(chief, "desk-replacement");
  await chief.press("It replaces the lost device");

  const shown = await until("the code is shown", () =>
    chief.dialog.getByLabel("The same as a link").inputValue(),
  );
  await spare.api("PUT", "/me", { name: "Ana" });
  const body = JSON.stringify({ code: shown.split("=")[1], card: await spare.card() });
  const headers = { "content-type": "application/json" };
  const answer = await fetch(new URL("/enrol", link), { method: "POST", headers, body });
  assert.ok(answer.ok);
  const [lost] = (await desk.api("GET", "/organisation")).organisation.lost;
  assert.deepEqual(lost.replacements, [(await spare.api("GET", "/me")).id]);
});

test("a box that is asked to be the desk says what to do, with no command to type", async (t) => {
  const {
    nodes: [desk, box],
    open,
  } = await beside(t, 2);
  await (await team(t, desk)).box(box);
  const keeper = await open(box);
  await keeper.press("My card", "People with only a phone");
  await keeper.dialog.getByRole("switch", { name: "Enrolment desk" }).click();
  await keeper.sees("Renew here only if every desk is lost");
});

test("a phone goes on through a renewal, and keeps all that it has once it trusts the new authority", async (t) => {
  const {
    nodes: [desk],
  } = await beside(t, 1);
  const { id } = await desk.api("POST", "/groups", { name: "Boats" });
  const camps = await team(t, desk);
  const ana = await enrol(t, desk, camps, { name: "Ana", groups: ["Boats"] });
  const {
    gate,
    desk: { link },
  } = await desk.api("POST", "/desk/renewal");
  await camps.walkTo(desk);
  await desk.say(id, "By the old name");
  await ana.app.reads("By the old name");

  await ana.switchOff();
  ana.trust(await camps.certificate());
  const { page } = await ana.switchOn(link);
  const dialled = () =>
    page.evaluate(async () => (await import("/js/node/gate.js")).gate).catch(() => "");
  await until("it has the new app", async () => (await dialled()).includes(gate.names[0]));
  await desk.say(id, "By the new name");
  await ana.app.openGroup("Boats");
  await ana.app.reads("By the new name");
  assert.deepEqual(await ana.app.transcript(), ["By the old name", "By the new name"]);
});
