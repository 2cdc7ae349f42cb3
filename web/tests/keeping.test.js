import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { beside } from "./harness/scene.js";

test("everyone is shown how long a group keeps its messages, and they then go from the screen", async (t) => {
  const { nodes, open } = await beside(t, 3);
  const group = await nodes[0].found("River", nodes.slice(1));
  await nodes[2].say(group, "The bridge is out");
  const english = await open(nodes[0], { viewport: PHONE });
  const spanish = await open(nodes[1], { viewport: PHONE, locale: "es-ES" });
  for (const responder of [english, spanish]) await responder.openGroup("River");

  await english.press("Members and settings", "How long messages are kept");
  await english.page.getByLabel("7 days").check();
  await inspect(english, "keep-dialog");
  await english.confirm("Set for everyone");
  await english.press("Back to the conversation");
  await english.sees("New messages are erased after 7 days");
  await english.sees("You changed how long messages are kept");
  await spanish.sees("Boat 1 cambió cuánto se guardan los mensajes");
  await spanish.sees("Los mensajes nuevos se borran tras 7 días");
  await inspect(english, "keeping");
  await inspect(spanish, "keeping-es");
  await spanish.press("Miembros y ajustes", "Cuánto se guardan los mensajes");
  await inspect(spanish, "keep-dialog-es");
  assert.match(nodes[1].cli("read"), /Boat 1: \(NEW MESSAGES ARE ERASED AFTER 7 DAYS\)/);

  assert.match(nodes[2].cli("group", "keep", "River", "1m"), /messages are erased after 1 minute/);
  await nodes[2].say(group, "The patient is called Ana");
  await english.reads("The patient is called Ana");
  // A reply, a search and a dialog each show it too.
  const desk = await open(nodes[2]);
  await desk.openGroup("River");
  const openIt = () => desk.message("The patient is called Ana").locator(".text").click();
  await openIt();
  await desk.press("Reply", "Search");
  await desk.page.getByRole("searchbox").fill("patient");
  await desk.page.locator(".excerpt").waitFor();
  await openIt();
  await desk.dialog.waitFor();
  // It is due two minutes after it was written.
  await english.text("The patient is called Ana").waitFor({ state: "detached", timeout: 240_000 });
  assert.deepEqual(await english.transcript(), ["The bridge is out"]);
  await until("it is gone everywhere", () => nodes.every((it) => !/Ana/.test(it.cli("read"))));
  assert.deepEqual((await nodes[0].api("GET", "/app/search?text=Ana")).entries, []);
  await desk.stopsSeeing("called Ana");
});

test("a disk that is filling is announced on every screen, with what to do", async (t) => {
  const { nodes, open } = await beside(t, 2);
  await nodes[0].found("River", nodes.slice(1));
  const json = { spare_bytes: 4e9, full_in_hours: 130, is_filling: true };
  for (const [locale, warning, advice] of [
    ["en-GB", "will be full in about 5 days", "Delete other files"],
    ["es-ES", "se llenará en aproximadamente 5 días", "Borra otros archivos"],
  ]) {
    const responder = await open(nodes[0], { viewport: PHONE, locale, serviceWorkers: "block" });
    await responder.page.route("**/v1/disk", (route) => route.fulfill({ json }));
    await responder.page.reload();
    await responder.sees(warning);
    await responder.openGroup("River");
    await inspect(responder, `filling-${locale}`);
    await responder.press(warning);
    await responder.sees(advice);
    await inspect(responder, `filling-advice-${locale}`);
  }
});
