// New machines that run `tidewater box`, an operator at their pages, phones by the dozen, and the spreadsheet that a team brings.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";
import { LONG_PATIENCE_MS, Node } from "./mesh.js";
import { trust } from "./pocket.js";
import { PHONE, Responder, phrase, tellScreens } from "./responder.js";
import { browse } from "./scene.js";

export const WORDS = "dry socks at dawn";

/** `newBox()` types the one command on a new machine, and `operate(box)` opens its link. All ends with `t`. */
export async function depot(t) {
  const folder = mkdtempSync(join(tmpdir(), "tidewater-"));
  const boxes = [];
  t.after(async () => {
    await Promise.all(boxes.map((box) => box.kill()));
    rmSync(folder, { recursive: true });
  });
  const open = await browse(t);
  async function newBox() {
    const box = new Box(join(folder, `box-${boxes.length}`));
    boxes.push(box);
    return box.start();
  }
  async function operate(box, options) {
    const operator = await open(box, options);
    operator.page.context().setDefaultTimeout(LONG_PATIENCE_MS);
    return operator;
  }
  return { newBox, operate, folder };
}

class Box {
  constructor(data) {
    this.data = data;
  }

  /** Its flags only keep it to this machine, on ports of the system's choosing. */
  async start() {
    const ports = ["--listen", this.listen ?? "127.0.0.1:0", "--api", "127.0.0.1:0"];
    const flags = [...ports, "--address", "127.0.0.1:0", "--no-discovery", "--log", "error"];
    const program = join(process.env.TIDEWATER_BIN, "tidewater");
    this.child = spawn(program, ["box", "--data", this.data, ...flags], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.exited = once(this.child, "exit");
    const { value: link } = await createInterface(this.child.stdout)[Symbol.asyncIterator]().next();
    assert.ok(link, "the box ended without printing a link");
    const endpoint = JSON.parse(readFileSync(join(this.data, "api.json")));
    return Object.assign(this, { link, listen: endpoint.listen, api: new Node(endpoint).api });
  }

  kill = () => (this.child.kill("SIGKILL"), this.exited);
}

/** Answers the dialog that a button opens with this file. */
export async function pick(button, file) {
  const [chooser] = await Promise.all([button.page().waitForEvent("filechooser"), button.click()]);
  await chooser.setFiles(file);
}

/** From the third step: fills in its form. */
export async function nameOrganisation(operator) {
  await operator.type("Its name", "Tidewater Relief");
  await operator.type("Passphrase", WORDS);
  await operator.type("The same again", WORDS);
}

/** Saves a file of the last step on the `stick`, has the page check it there, and gives its path. */
export async function carryOff({ page }, title, stick) {
  const card = page.getByRole("region", { name: phrase(title) });
  const save = card.getByRole("button", { name: "Save", exact: true });
  const [download] = await Promise.all([page.waitForEvent("download"), save.click()]);
  const path = join(stick, download.suggestedFilename());
  await download.saveAs(path);
  await download.delete();
  await pick(card.getByRole("button", { name: "Check the saved file" }), path);
  await card.getByText("Saved and whole").waitFor();
  return path;
}

/**
 * A camp's Wi-Fi, and one browser that has installed the certificate. It gives the way to scan a link with a
 * new phone, which has a storage and a node of its own. A phone keeps each answer of the desk in `heard`.
 */
export async function crowdAt(t, box) {
  const { gate, desk } = await box.api("GET", "/gate");
  const [port, sockets, faults] = [Number(gate.address.split(":")[1]), [], []];
  const wifi = createServer((phone) => {
    // A gate takes only a few phones from one address.
    const localAddress = `127.0.1.${1 + ((sockets.length / 2) % 250)}`;
    const line = connect({ port, host: "127.0.0.1", localAddress });
    sockets.push(phone, line);
    phone.on("error", () => line.destroy()).pipe(line);
    line.on("error", () => phone.destroy()).pipe(phone);
  }).listen(0, "127.0.0.1");
  await once(wifi, "listening");
  const home = mkdtempSync(join(tmpdir(), "tidewater-phones-"));
  trust(home, Buffer.from(desk.certificate, "base64"));
  const names = `MAP *.local 127.0.0.1:${wifi.address().port},MAP * ~NOTFOUND`;
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM,
    args: ["--no-proxy-server", `--host-resolver-rules=${names}`],
    env: { ...process.env, HOME: home },
  });
  // One hook for all, since none runs after one that has failed.
  if (!t.crowds)
    t.after(async () =>
      assert.deepEqual((await Promise.all(t.crowds.map((end) => end()))).flat(), []),
    );
  (t.crowds ??= []).push(async () => {
    if (!t.passed) await tellScreens(t, browser.contexts());
    await browser.close();
    wifi.close();
    sockets.forEach((socket) => socket.destroy());
    rmSync(home, { recursive: true, maxRetries: 5 });
    return faults;
  });
  return async (link) => {
    const [context, heard] = [await browser.newContext({ viewport: PHONE, locale: "en-GB" }), []];
    context.setDefaultNavigationTimeout(LONG_PATIENCE_MS);
    context.on("response", async (answer) => {
      if (answer.url().endsWith("/enrol")) heard.push(await answer.text().catch(() => ""));
    });
    const phone = await Responder.openIn(context, link, faults, true);
    context.setDefaultTimeout(LONG_PATIENCE_MS);
    // A phone gives the desk 20 s, and then asks for a tap.
    const [form, again] = [phone.button("Ask to join"), phone.button("Try again")];
    for (await form.or(again).waitFor(); !(await form.isVisible()); await form.or(again).waitFor())
      await again.dispatchEvent("click", {}, { timeout: 1000 }).catch(() => {});
    return Object.assign(phone, { heard });
  };
}

const FIRST =
  "Ana Ben Chidi Dara Emre Fatou Goran Hana Inés Jamal Kiri Luis Mei Noor Omar Priya Rosa Sam Tomás Yara";
const LAST = "Ruiz Okafor Nguyen O'Brien Müller Haddad Silva Kowalski Tanaka Mensah";
const ELSEWHERE = { 30: ["Олена", "Шевченко"], 31: ["ليلى", "حداد"], 32: ["秀英", "王"] };
const TEAMS = ["Boats", "Medical", "Kitchen", "Logistics", "Shelter"];

/** 200 people, as their organisation should come to know them. The first ten lead, and the last is the twin of another. */
export const VOLUNTEERS = Array.from({ length: 200 }, (_, n) => {
  const like = n === 199 ? 12 : n;
  const [first, last] = ELSEWHERE[n] ?? [
    FIRST.split(" ")[like % 20],
    LAST.split(" ")[(like + Math.floor(like / 20)) % 10],
  ];
  const [sign, camp, isLead] = [`K${n + 1}`, n % 2 ? "South" : "North", n < 10];
  const teams = [TEAMS[n % 5], ...(n % 7 === 6 ? [TEAMS[(n + 1) % 5]] : [])];
  const typed = `${first} ${last}`;
  const groups = ["Everyone", camp, ...teams, ...(isLead ? ["Leads"] : [])].sort();
  const name = like === 12 ? `${typed} (${sign})` : typed;
  return { first, last, sign, camp, teams, isLead, typed, name, groups };
});

/** The same people as a coordinator has typed them, in a workbook of two sheets. */
export function untidyWorkbook(folder) {
  const headings = [
    "No.",
    "First name ",
    "SURNAME",
    "Radio",
    "Assigned to",
    "Base camp",
    "TL?",
    "Mobile",
  ];
  const rows = [["River flood: volunteers"], ["Updated Tuesday", "", "ask Marta"], [], headings];
  VOLUNTEERS.forEach(({ first, last, sign, camp, teams, isLead }, n) => {
    if (n === 100) rows.push([], ["", "Arrived on the second day"], headings);
    const sloppy = (text) => (n > 9 && n % 3 === 0 ? ` ${text.toUpperCase()}  ` : text);
    const lead = isLead ? ["Y", "x", "yes", "✓"][n % 4] : ["", "no", "-"][n % 3];
    const places = [sloppy(teams.join(n % 2 ? ", " : ";")), sloppy(camp)];
    const row = [n + 1, n % 4 ? first : `  ${first} `, last, sign, ...places, lead, `555 01${n}`];
    rows.push(row, ...(n % 45 === 44 ? [[]] : []));
    if (n === 50) rows.push(row);
  });
  rows.push(["", "", "", "", "Boats", "North", "", "vacant"], ["", "Total", "", "", 200]);
  return workbook(folder, { Notes: [["Bring boots"], ["Parking", "at the school"]], People: rows });
}

function workbook(folder, sheets) {
  const schemas = "http://schemas.openxmlformats.org";
  const main = `xmlns="${schemas}/spreadsheetml/2006/main"`;
  const related = `${schemas}/officeDocument/2006/relationships`;
  const links = (all) =>
    `<Relationships xmlns="${schemas}/package/2006/relationships">${all.join("")}</Relationships>`;
  const link = (id, kind, to) =>
    `<Relationship Id="${id}" Type="${related}/${kind}" Target="${to}"/>`;
  const cell = (number) => (value, at) =>
    `<c r="${"ABCDEFGH"[at]}${number}" t="inlineStr"><is><t xml:space="preserve">${value}</t></is></c>`;
  const row = (cells, at) => `<row r="${at + 1}">${cells.map(cell(at + 1)).join("")}</row>`;
  const names = Object.keys(sheets);
  const listed = names.map((name, n) => `<sheet name="${name}" sheetId="${n + 1}" r:id="s${n}"/>`);
  const parts = {
    "[Content_Types].xml": `<Types xmlns="${schemas}/package/2006/content-types"/>`,
    "_rels/.rels": links([link("w", "officeDocument", "xl/workbook.xml")]),
    "xl/workbook.xml": `<workbook ${main} xmlns:r="${related}"><sheets>${listed.join("")}</sheets></workbook>`,
    "xl/_rels/workbook.xml.rels": links(
      names.map((_, n) => link(`s${n}`, "worksheet", `worksheets/${n}.xml`)),
    ),
  };
  for (const [n, rows] of Object.values(sheets).entries())
    parts[`xl/worksheets/${n}.xml`] =
      `<worksheet ${main}><sheetData>${rows.map(row).join("")}</sheetData></worksheet>`;
  const [cwd, path] = [join(folder, "workbook"), join(folder, "volunteers.xlsx")];
  for (const [name, xml] of Object.entries(parts)) {
    mkdirSync(dirname(join(cwd, name)), { recursive: true });
    writeFileSync(join(cwd, name), xml);
  }
  execFileSync("python3", ["-m", "zipfile", "-c", path, "[Content_Types].xml", "_rels", "xl"], {
    cwd,
  });
  return path;
}
