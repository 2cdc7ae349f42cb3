import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { INSIDE } from "./harness/inside.js";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

/** Base is put back from a backup while Boat 1 is off, and shares these groups with the other two. */
async function restored(t, ...names) {
  const all = await cast(t, "Base", "Medic 2", "Boat 1");
  const { mesh, nodes } = all;
  for (const name of names) await nodes[0].found(name, nodes.slice(1));
  await mesh.kill(nodes[2]);
  await mesh.backUp(nodes[0]);
  await mesh.restore(nodes[0]);
  await mesh.restart(nodes[0]);
  await until("every group names someone", async () => {
    await mesh.relink(nodes[0]).catch(() => {});
    const groups = await nodes[0].api("GET", "/groups").catch(() => []);
    return groups.filter(({ unheard }) => unheard.length === 1).length === names.length;
  });
  return all;
}

test("a device that starts with nobody in reach lists the members, and goes on at one tap", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2");
  await nodes[0].found("North sector", [nodes[1]]);
  const base = await openAt(nodes[0], "North sector");
  await mesh.kill(nodes[1]);
  await mesh.kill(nodes[0]);
  await mesh.restart(nodes[0]);
  await base.sees("No member has answered since this device started");
  await base.sees("What you send can be read by Medic 2");
  await base.say("Anyone there?");
  await base.reads("Anyone there?", "Waiting");
  await base.openGroup("Not sent: open to go on · Anyone there?");
  await base.press("Go on without them");
  await base.reads("Anyone there?", "Sent");
  await base.stopsSeeing("No member has answered");
});

test("a restored device says whom it waits for and what is risked, and goes on at one tap", async (t) => {
  const { nodes, openAt } = await restored(t, "North sector");
  const [base, medic] = [
    await openAt(nodes[0], "North sector"),
    await openAt(nodes[1], "North sector"),
  ];
  await base.say("We are back");
  await base.sees("your messages wait for an answer from Boat 1");
  await base.sees("someone who was removed could read what you send");
  await base.reads("We are back", "Waiting");
  await base.press("Go on without them");
  await medic.reads("We are back");
  await base.stopsSeeing("This device has lost data");
});

test("one tap goes on in all groups, in Spanish too", async (t) => {
  const { nodes, openAt } = await restored(t, "North sector", "South sector");
  const base = await openAt(nodes[0], "North sector", { locale: "es" });
  await base.sees("tus mensajes esperan una respuesta de Boat 1");
  await base.press("Seguir en todos los grupos");
  await base.stopsSeeing("Este equipo ha perdido datos");
  const isSettled = ({ is_in_doubt, waiting }) => !is_in_doubt && !waiting;
  await until("no group waits", async () =>
    (await nodes[0].api("GET", "/groups")).every(isSettled),
  );
});

test("the wait ends by itself once the missing member answers", async (t) => {
  const { mesh, nodes, openAt } = await restored(t, "North sector");
  const base = await openAt(nodes[0], "North sector");
  await base.say("We are back");
  await base.sees("Go on without them");
  await mesh.restart(nodes[2]);
  await base.reads("We are back", "Saved");
  await base.stopsSeeing("This device has lost data");
});

test("a restored device pins no old alarm, and a message that waits says for whom", async (t) => {
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2", "Boat 1");
  const group = await nodes[0].found("North sector", nodes.slice(1));
  await mesh.backUp(nodes[0]);
  await nodes[1].say(group, "EVACUATE", { urgent: true });
  // A message's time is in whole seconds.
  await sleep(1000);
  await mesh.kill(nodes[2]);
  await mesh.restore(nodes[0]);
  await mesh.restart(nodes[0]);
  await until("it is back", async () => {
    await mesh.relink(nodes[0]).catch(() => {});
    return (await nodes[0].api("GET", "/groups").catch(() => []))[0]?.unheard.length === 1;
  });
  const base = await openAt(nodes[0], "North sector", { viewport: PHONE });
  await base.reads("EVACUATE");
  await base.sees("before this device was restored or replaced: 1");
  assert.equal(await base.pinned.count(), 0);

  await base.say("We are back");
  await base.message("We are back").locator(".text").click();
  await base.dialog.getByText("Boat 1").waitFor();
  await inspect(base, "waiting-message");
  await base.dialog.getByRole("button", { name: "Go on without them" }).click();
  await base.sees("Reached 1 of 2");
  await nodes[1].say(group, "Flood", { urgent: true });
  await base.pinned.getByText("Flood").waitFor();
});

test("what waited in a backup goes back to the user, who sends or discards it at one tap", async (t) => {
  if (INSIDE) return t.skip("a browser can't tell a backup that no member has seen outdated");
  const { mesh, nodes, openAt } = await cast(t, "Base", "Medic 2");
  const group = await nodes[0].found("North sector", [nodes[1]]);
  const comes = (what, holds) =>
    until(what, async () => {
      await mesh.relink(nodes[0]).catch(() => {});
      return (await nodes[0].api("GET", "/groups").catch(() => [])).some(holds);
    });
  for (const node of nodes) await mesh.kill(node);
  await mesh.restart(nodes[0]);
  await comes("it is alone", ({ is_alone }) => is_alone);
  for (const text of ["Cross the bridge", "Bring fuel"]) await nodes[0].say(group, text);
  await mesh.backUp(nodes[0]);
  await mesh.restore(nodes[0]);
  for (const node of nodes) await mesh.restart(node);
  await comes("both are handed back", ({ unsent }) => unsent.length === 2);
  const base = await openAt(nodes[0], "North sector", { viewport: PHONE });
  await base.sees("This message of yours was not sent");
  await base.sees("(and 1 more)");
  await inspect(base, "unsent");
  await base.press("Discard it");
  await base.stopsSeeing("Cross the bridge");
  await base.stopsSeeing("(and 1 more)");
  await base.press("Send it now");
  const medic = await openAt(nodes[1], "North sector");
  await medic.reads("Bring fuel");
  await base.stopsSeeing("not sent");
  assert.equal(await base.message("Bring fuel").count(), 1);
  assert.equal(await medic.message("Cross the bridge").count(), 0);
});
