import { test } from "node:test";
import { until } from "./harness/mesh.js";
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
