// The page that sets up a new box. `two-camps.test.js` goes on from there.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  VOLUNTEERS,
  WORDS,
  carryOff,
  depot,
  nameOrganisation,
  pick,
  untidyWorkbook,
} from "./harness/boxes.js";
import { inspect } from "./harness/inspect.js";
import { LONG_PATIENCE_MS, until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";

/** One of the program's own samples. */
const sample = (name) =>
  new URL(`../../crates/tidewater/tests/rosters/${name}`, import.meta.url).pathname;

const csv = (text, encoding) => ({
  name: "people.csv",
  mimeType: "text/csv",
  buffer: Buffer.from(text, encoding),
});

/** Each row of a section of the preview, as its name and its groups. */
const listed = ({ page }, title) =>
  page
    .getByRole("region", { name: title, exact: true })
    .locator("tr")
    .evaluateAll((rows) =>
      rows.map(({ cells }) =>
        `${cells[1].querySelector("b")?.textContent}: ${cells[2].textContent.trim()}`.replace(
          /[\u2068\u2069]/g,
          "",
        ),
      ),
    );

test("an untidy workbook is guessed rightly, and makes two boxes", async (t) => {
  const { newBox, operate, folder } = await depot(t);
  const [north, south] = [await newBox(), await newBox()];
  const marta = await operate(north);
  await marta.sees("The first box");
  await inspect(marta, "setup-start");
  await pick(marta.button("Choose the spreadsheet"), untidyWorkbook(folder));
  await marta.sees("Which column is which");
  await inspect(marta, "setup-columns");
  await marta.press("Next");
  await marta.sees("People: 200. Leads: 10. Groups: 9.");
  const shown = [await listed(marta, "People"), await listed(marta, "Names on several rows")];
  const expected = VOLUNTEERS.map(({ name, groups }) => `${name}: ${groups.join(", ")}`);
  assert.deepEqual(new Set(shown.flat()), new Set(expected));
  assert.equal((await listed(marta, "Left out")).length, 4);
  await inspect(marta, "setup-people");
  await marta.press("Next");
  await nameOrganisation(marta);
  await inspect(marta, "setup-organisation");
  await marta.press("Make the organisation");
  await carryOff(marta, "The organisation's key", folder);
  await pick(marta.button("Check the saved file"), csv("another file"));
  await marta.sees("That is none of these files");
  assert.ok(await marta.button("Finish").isDisabled());
  const file = await carryOff(marta, "The file for South box", folder);
  await inspect(marta, "setup-keys");
  await marta.press("Finish");
  await marta.page.getByRole("navigation", { includeHidden: true }).getByText("Kitchen").waitFor();

  const luis = await operate(south);
  await pick(luis.button("Choose this box's file"), file);
  await luis.type("Passphrase", "wet socks");
  await luis.press("Finish");
  await luis.sees("That is not the passphrase");
  await inspect(luis, "setup-join");
  await luis.type("Passphrase", WORDS);
  await luis.press("Finish");
  await luis.page.getByRole("navigation", { includeHidden: true }).getByText("Kitchen").waitFor();
});

test("a wrong guess and a row in doubt are put right on a small screen, in Spanish", async (t) => {
  const { newBox, operate, folder } = await depot(t);
  const box = await newBox();
  const eva = await operate(box, { locale: "es", viewport: PHONE });
  const sheet =
    "Nombre;Grupo de llegada;Tarea;Móvil\nJosé;AB;Botes;1\nJosé;B;Cocina;2\nÑusta;A;Botes;3";
  await pick(eva.button("Elegir la hoja de cálculo"), csv(sheet, "latin1"));
  await eva.page.getByLabel("¿Qué letras usa?").selectOption("Europa occidental");
  await eva.page.getByLabel("Grupo de llegada").selectOption("No se usa");
  await eva.page.getByLabel("Tarea").selectOption("Equipo");
  await inspect(eva, "setup-columns-es");
  await eva.press("Siguiente");
  await eva.sees("Filas que hay que cambiar u omitir antes: 1");
  assert.ok(await eva.button("Siguiente").isDisabled());
  await eva.press("Cambiar la fila 3");
  await eva.page.locator("input[name=name]").fill("José <b>Luis</b>");
  await eva.page.getByLabel("Líder", { exact: true }).check();
  await inspect(eva, "setup-people-es");
  await eva.press("Usar esto");
  await eva.sees("Personas: 3. Líderes: 1. Grupos: 4.");
  assert.deepEqual(await listed(eva, "Personas"), [
    "José: Botes, Todos",
    "José <b>Luis</b>: Cocina, Líderes, Todos",
    "Ñusta: Botes, Todos",
  ]);
  await eva.press("Siguiente");
  await eva.type("Su nombre", "Socorro");
  await eva.type("Frase de contraseña", WORDS);
  await eva.type("Otra vez la misma", "another phrase");
  await eva.press("Crear la organización");
  await eva.sees("Las dos frases no coinciden");
  await eva.type("Otra vez la misma", WORDS);
  await eva.press("Crear la organización");
  await eva.sees("La clave de la organización");
  const save = eva.page.getByRole("button", { name: "Guardar", exact: true });
  const [download] = await Promise.all([eva.page.waitForEvent("download"), save.click()]);
  await download.saveAs(`${folder}/key.zip`);
  await pick(eva.button("Comprobar el archivo guardado"), `${folder}/key.zip`);
  await eva.press("Terminar");
  const groups = await until(
    "it runs",
    () => box.api("GET", "/groups").catch(() => null),
    LONG_PATIENCE_MS,
  );
  assert.deepEqual(groups.map(({ name }) => name).sort(), ["Botes", "Cocina", "Líderes", "Todos"]);
});

test("one person on two rows, and two teams in one cell, lose no team", async (t) => {
  const { newBox, operate } = await depot(t);
  const marta = await operate(await newBox());
  const rows = [
    "No.,Name,Team,Based at,In charge?,Shift",
    "1,Priya Rao,Kitchen,North,yes,day",
    "2,Priya Rao,Water,North,,day",
    "3,Leo Paz,Kitchen,North,,day",
    "4,Leo Paz,Medical,North,,night",
    "5,Eva Sol,Medical / Water,North,,day",
  ];
  await pick(marta.button("Choose the spreadsheet"), csv(rows.join("\n")));
  const camp = marta.page.getByLabel("Based at");
  assert.equal(await camp.inputValue(), "camp");
  await camp.selectOption("Not used");
  await marta.sees("No column is read as Camp");
  await marta.press("Next");
  await marta.sees("Rows to change or leave out first: 1");
  await marta.press("Change row 5");
  await marta.sees("they lose what only it gives them: Medical");
  await marta.press("Cancel", "It is one person");
  await marta.stopsSeeing("Rows to change or leave out first");
  assert.deepEqual(await listed(marta, "People"), [
    "Priya Rao: Everyone, Kitchen, Leads, Water",
    "Leo Paz: Everyone, Kitchen, Medical",
    "Eva Sol: Everyone, Medical, Water",
  ]);
  await marta.press("Next");
  await marta.sees("Your organisation");
});

/** An operator at the second step, with this file. */
async function checking(t, file) {
  const { newBox, operate } = await depot(t);
  const marta = await operate(await newBox());
  await pick(marta.button("Choose the spreadsheet"), file);
  await marta.sees("Which column is which");
  await marta.press("Next");
  await marta.sees("Check people and groups");
  return marta;
}

const answer = ({ page }, question, word) => page.getByLabel(question).selectOption(word);

test("the call signs 0, 1 and 007 are kept, and a merged name is read once", async (t) => {
  const marta = await checking(t, sample("signs.xlsx"));
  assert.deepEqual(await listed(marta, "People"), [
    "Ana Ruiz: Boats, Camp 1, Everyone",
    "Ben Okafor: Boats, Camp 1, Everyone",
    "Ali Ali: Camp 1, Everyone, Medical",
    "Di Lo: Camp 1, Everyone, Medical",
  ]);
  const signs = await marta.page.locator(".rows td > small").allTextContents();
  assert.deepEqual(
    signs.map((it) => it.replace(/[\u2068\u2069]/g, "")),
    ["1", "007", "0", "K-012"],
  );
});

test("merged cells that were saved as CSV, and two spellings, are asked about", async (t) => {
  const rows = [
    "Name;;Team;Camp",
    "First;Last;;",
    "Ana;Ruiz;Médicos;North",
    "Ben;Oku;;",
    "Ana;Paz;Medicos;South",
    "Di;Lo;〃;",
  ];
  const marta = await checking(t, csv(rows.join("\r\n")));
  await marta.sees("Questions to answer first: 3");
  assert.ok(await marta.button("Next").isDisabled());
  await inspect(marta, "setup-questions");
  await answer(marta, /Under .*Team/, "Yes");
  await answer(marta, /Under .*Camp/, "Yes");
  await answer(marta, /the same team or camp/, "Yes");
  await marta.stopsSeeing("Questions to answer first");
  assert.deepEqual(await listed(marta, "People"), [
    "Ana Ruiz: Everyone, Médicos, North",
    "Ben Oku: Everyone, Médicos, North",
    "Ana Paz: Everyone, Médicos, South",
    "Di Lo: Everyone, Médicos, South",
  ]);
});

test("someone in two camps is one person in both, and makes no third", async (t) => {
  const rows = [
    "Name;Camp",
    "Ana;North, South",
    "Ben;North/South",
    "Cy Lee;North",
    "Cy Lee;South",
    "Di;North",
  ];
  const marta = await checking(t, csv(rows.join("\n")));
  await marta.sees("Questions to answer first: 1");
  await answer(marta, /Cy Lee.* is listed in several camps/, "Yes");
  await marta.stopsSeeing("Questions to answer first");
  await marta.press("Change row 6");
  await marta.page.locator("input[name=camp]").fill("North, South");
  await marta.press("Use this");
  const both = ["Ana", "Ben", "Cy Lee", "Di"].map((it) => `${it}: Everyone, North, South`);
  await until("all are in both", async () => `${await listed(marta, "People")}` === `${both}`);
  await marta.press("Next");
  const camps = marta.page.getByLabel("This box is for").locator("option");
  await marta.sees("Your organisation");
  assert.deepEqual(await camps.allTextContents(), ["North", "South"]);
});

test("no guess makes an illness a group or a chef a lead, and titles may be teams", async (t) => {
  const rows = [
    "Name,Medical conditions,Role",
    "BOATS,,",
    "Ana,HIV,Chef",
    "Ben,HIV,Admin assistant",
    "MEDICAL,,",
    "Cy,Asthma,Police officer",
    "Di,Asthma,Team leader",
  ];
  const marta = await checking(t, csv(rows.join("\n")));
  await marta.sees("People: 4. Leads: 1. Groups: 2.");
  await answer(marta, /Do these titles name the team/, "Yes");
  await marta.stopsSeeing("Questions to answer first");
  assert.deepEqual(await listed(marta, "People"), [
    "Ana: BOATS, Everyone",
    "Ben: BOATS, Everyone",
    "Cy: Everyone, MEDICAL",
    "Di: Everyone, Leads, MEDICAL",
  ]);
});

test("changing one twin's teams leaves the other's name alone", async (t) => {
  const marta = await checking(t, csv("Name,Radio,Team\nHana,1,Boats\nHana,2,Boats"));
  await marta.press("Change row 2");
  await marta.page.locator("input[name=teams]").fill("Vans");
  await marta.press("Use this");
  await marta.sees("Groups: 3.");
  const twins = await listed(marta, "Names on several rows");
  assert.deepEqual(twins, ["Hana (1): Everyone, Vans", "Hana (2): Boats, Everyone"]);
});

test("a stray far cell is named", async (t) => {
  const { newBox, operate } = await depot(t);
  const marta = await operate(await newBox());
  await pick(marta.button("Choose the spreadsheet"), sample("far.ods"));
  await marta.sees("Cell J1048576 of sheet 1 lies far from the list");
});

test("the page does nothing for someone who lacks the link", async (t) => {
  const { newBox, operate } = await depot(t);
  const stranger = await operate({ link: (await newBox()).link.split("#")[0] });
  await stranger.sees("Open the link that Tidewater printed");
});
