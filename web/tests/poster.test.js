// One poster for all volunteers: their phones' screens, and the officer's.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Phone, team } from "./harness/camp.js";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { askByPoster, askToJoin, joinByPoster } from "./harness/poster.js";
import { PHONE } from "./harness/responder.js";
import { beside, charter } from "./harness/scene.js";

const spaced = (code) => code.replace(/.../, "$& ");

/** A box that is the admin of Boats and of Everyone, with its roster, and the officer's screen. */
async function camp(t) {
  const { nodes, open } = await beside(t, 1);
  const [box] = nodes;
  await charter(t, "Relief <North>")(box, "North box", "--officer");
  const [admins, ids] = [[(await box.api("GET", "/me")).id], {}];
  for (const name of ["Boats", "Everyone"]) {
    ids[name] = (await box.api("POST", "/groups", { name })).id;
    await box.api("PUT", `/groups/${ids[name]}/admins`, { admins });
  }
  const camps = await team(t, box);
  const certificate = await camps.certificate();
  const officer = await open(box, { viewport: PHONE });
  await officer.press("My card", "People with only a phone", "The poster for volunteers");
  await officer.sees("Nobody gets in until you approve them");
  const rows = [
    "name,role,group,group_id,is_admin",
    `Ana Núñez,boat lead,Boats,${ids.Boats},true`,
    `Ana Núñez,boat lead,Everyone,${ids.Everyone},false`,
    `Benedict Ode,cook,Everyone,${ids.Everyone},false`,
  ];
  const file = { name: "phones.csv", mimeType: "text/csv", buffer: Buffer.from(rows.join("\n")) };
  await officer.dialog.locator("input[type=file]").setInputFiles(file);
  await officer.sees("People on the list: 2");
  return { box, officer, newPhone: () => new Phone(t, certificate) };
}

/** The links of the poster that the officer prints, as a camera reads them. */
async function print(officer) {
  const [tab] = await Promise.all([
    officer.page.waitForEvent("popup"),
    officer.press("Print the poster"),
  ]);
  await tab.setViewportSize({ width: 794, height: 1123 });
  await tab.getByRole("heading", { name: "Join Relief <North>" }).waitFor();
  const { SCREENSHOTS } = process.env;
  if (SCREENSHOTS) await tab.screenshot({ path: `${SCREENSHOTS}/poster.png` });
  const links = [];
  for (const code of await tab.locator("svg").all()) {
    assert.equal(Math.round((await code.boundingBox()).width), 265, "its style is let through");
    const read = async (bytes) =>
      (await import("/js/widgets/scanner.js")).readCode(new Blob([Uint8Array.from(bytes)]));
    links.push(await officer.page.evaluate(read, [...(await code.screenshot())]));
  }
  await tab.close();
  return links;
}

test("a volunteer is approved by her digits, and a stranger who types her name gets nothing", async (t) => {
  const { box, officer, newPhone } = await camp(t);
  await officer.sees("Nobody is waiting");
  await inspect(officer, "poster-empty");
  const [first, link] = await print(officer);
  assert.equal(first, (await box.api("GET", "/gate")).desk.trust_link);

  const stranger = await askByPoster(newPhone(), box, "Ana Núñez");
  const phone = newPhone();
  const ana = await phone.switchOn(link);
  await ana.sees("This phone joins Relief <North> for good");
  await inspect(ana, "poster-name");
  const code = await askToJoin(ana, "nunes ana");
  assert.notEqual(code, stranger.code);
  await ana.page.reload();
  await ana.sees(spaced(code));
  await inspect(ana, "poster-digits");

  await officer.lists("Waiting", ["Ana Núñez", "nunes ana"]);
  await inspect(officer, "poster-waiting");
  await officer.press(spaced(code));
  await officer.sees("Only the digits tell them apart");
  await officer.dialog.locator(".primary:enabled").waitFor();
  await inspect(officer, "poster-approval");
  await officer.press("Approve as Ana Núñez");
  await ana.sees("You have joined as Ana Núñez");
  await ana.sees("Groups: Boats");
  await inspect(ana, "poster-joined");
  await ana.confirm("Start");
  await ana.openGroup("Boats");
  await ana.say("Reporting in");
  const heard = async () =>
    JSON.stringify(await box.api("GET", "/events")).includes("Reporting in");
  await until("the box has heard her", heard);

  await officer.lists("Waiting", ["Ana Núñez"]);
  await officer.press(spaced(stranger.code), "Turn away");
  await stranger.app.sees("The officer has turned this request away");
  assert.doesNotMatch(await stranger.app.page.innerText("body"), /Boats|Everyone|Benedict/);
  const seats = (await box.api("GET", "/groups")).map(
    ({ name, members, authority }) => `${name}: ${members.length}, ${authority.admins.length}`,
  );
  assert.deepEqual(seats.sort(), ["Boats: 2, 2", "Everyone: 2, 1"]);

  // Someone whose name is like no row is picked from the whole list.
  await officer.press(spaced(await askToJoin(stranger.app, "Chef")));
  await officer.sees("Like no name on the list");
  await officer.press("Someone else", "Benedict Ode", "Approve as Benedict Ode");
  await stranger.app.sees("You have joined as Benedict Ode");

  await phone.switchOff();
  await (await phone.switchOn(link)).openGroup("Everyone");
});

test("someone whose phone is lost asks by the poster, and is offered its replacement", async (t) => {
  const { box, officer, newPhone } = await camp(t);
  const ana = await joinByPoster(newPhone(), box, "Ana");
  await ana.openGroup("Everyone");
  const lost = newPhone();
  await (await joinByPoster(lost, box, "Ben Ode")).openGroup("Everyone");
  await lost.app.say("From before");
  await ana.reads("From before");
  await lost.switchOff();
  const { app: ben, code } = await askByPoster(newPhone(), box, "Ben Ode");

  await officer.press(spaced(code), "Approve as Benedict Ode", "Report that device lost");
  await officer.dialog.locator("button.danger").click();
  await officer.press("It replaces the lost device");
  await officer.sees("Their groups are asked to confirm the new phone");
  await ben.sees("so ask them to open the app: Everyone");
  assert.doesNotMatch(await ben.page.innerText("body"), /need do nothing/);
  await ben.confirm("Start");
  await ana.sees("Benedict Ode has a new device");
  await ana.press("Confirm");
  await ben.openGroup("Everyone");
  await ben.reads("From before");
});

test("someone who is on no list is seen to wait, and gets the group of everyone", async (t) => {
  const { box, officer, newPhone } = await camp(t);
  await officer.sees("Add people to the list");
  await officer.text("phones.csv").waitFor({ state: "hidden" });
  await officer.press("Close");
  const { app: zed, code } = await askByPoster(newPhone(), box, "Zed Quill");
  await officer.sees("Waiting to join: 1");
  await inspect(officer, "poster-strip");
  await officer.press("See who", spaced(code), "Someone else", "Enter someone by hand");
  assert.equal(await officer.dialog.getByLabel("Their name").inputValue(), "Zed Quill");
  const tick = (name) => officer.dialog.getByRole("checkbox", { name });
  assert.deepEqual(
    [await tick("Everyone").isChecked(), await tick("Boats").isChecked()],
    [true, false],
  );
  await tick("Everyone").uncheck();
  await officer.sees("No group is ticked");
  await tick("Everyone").check();
  await officer.stopsSeeing("No group is ticked");
  await officer.press("Enrol");
  await zed.sees("You have joined as Zed Quill");
  await zed.confirm("Start");
  await zed.openGroup("Everyone");
});

test("a phone that nobody has approved is shown no volunteer nearby, unless one asks to be found", async (t) => {
  const { box, newPhone } = await camp(t);
  const [ana, ben] = [
    await joinByPoster(newPhone(), box, "Ana"),
    await joinByPoster(newPhone(), box, "Ben Ode"),
  ];
  const call = (app, ...words) =>
    app.page.evaluate(
      async ([verb, ...rest]) => (await import("/js/node/api.js")).api[verb](...rest),
      words,
    );
  assert.equal((await call(ana, "get", "/discovery")).enabled, false);
  await call(ben, "put", "/discovery", { enabled: true });
  const { app: stranger } = await askByPoster(newPhone(), box, "Marta");
  const nearby = async () => (await call(stranger, "get", "/nearby")).map(({ name }) => name);
  await until("Ben is found", async () => (await nearby()).includes("Benedict Ode"));
  assert.deepEqual(await nearby(), ["Benedict Ode", "North box"]);
});

test("someone who was entered by hand is suggested for a name like theirs", async (t) => {
  const { box, officer, newPhone } = await camp(t);
  const first = await askByPoster(newPhone(), box, "Kofi Mensah");
  await box.api("POST", `/desk/requests/${first.code}`, {
    name: "Kofi Mensah",
    groups: ["Everyone"],
  });
  await first.app.confirm("Start");
  const { code } = await askByPoster(newPhone(), box, "Kofi Mensa");
  await officer.press(spaced(code), "Approve as Kofi Mensah");
  await officer.sees("A device has this name already");
});

test("the officer is told that one row has two phones, and reports the lost one", async (t) => {
  const { box, officer, newPhone } = await camp(t);
  await officer.press("Close");
  await joinByPoster(newPhone(), box, "Ben Ode");
  const [{ id: lost }] = await box.api("GET", "/desk/enrolments");
  // As another box would, which has not heard of the first.
  const { app, code } = await askByPoster(newPhone(), box, "Ben Ode");
  const [{ matches }] = await box.api("GET", "/desk/requests");
  await box.api("POST", `/desk/requests/${code}`, { ...matches[0], again: true });
  await app.confirm("Start");

  await officer.sees("Benedict Ode has more than one device");
  await officer.press("See which");
  await inspect(officer, "shared-name");
  await officer.press(`Report ${lost.slice(0, 8)} lost`);
  await officer.dialog.locator("button.danger").click();
  const shared = () => box.api("GET", "/desk/shared-names");
  await until("one device is left", async () => (await shared()).length === 0);
  assert.equal((await box.api("GET", "/organisation")).organisation.lost[0].person, lost);
  await officer.stopsSeeing("has more than one device");
});

test("a browser that can't keep the app names the certificate, and goes on once it can", async (t) => {
  const { box, newPhone } = await camp(t);
  const app = await newPhone().switchOn((await box.api("GET", "/desk/poster")).poster.link);
  await app.type("Your first and last name", "Ana");
  // A browser whose warning was skipped lets the page have no service worker.
  await app.page.evaluate(() => delete Navigator.prototype.serviceWorker);
  await app.press("Ask to join");
  await app.sees("Install and trust the certificate");
  await app.page.reload();
  await app.page.locator(".digits").waitFor();
});
