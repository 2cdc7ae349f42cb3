import assert from "node:assert/strict";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { beside } from "./harness/scene.js";

test("a message keeps its sender's name after hundreds of others have come and gone", async (t) => {
  const { nodes, open, absent } = await beside(t, 2);
  const [base, early] = nodes;
  for (const node of nodes) node.id = (await node.api("GET", "/me")).id;
  await early.api("PUT", "/me", { name: "Early Bird" });
  const group = await base.found("River", [early]);
  await base.say(group, "Report", { mentions: [early.id] });
  await early.say(group, "The bridge is out");
  const found = async (text) => (await base.api("GET", `/app/search?text=${text}`)).entries.length;
  await until("it has come", () => found("bridge"));
  await base.api("DELETE", `/groups/${group}/members/${early.id}`);
  early.cli("stop");

  const view = () => base.api("GET", `/groups/${group}`);
  const isListed = async () => (await view()).former.some(({ id }) => id === early.id);
  const cards = absent(Array.from({ length: 600 }, (_, n) => `Guest ${n}`));
  while (await isListed()) {
    await base.api("POST", `/groups/${group}/members`, { cards: cards.splice(0, 20) });
    const guests = (await view()).members.filter(({ id }) => id !== base.id);
    await Promise.all(guests.map(({ id }) => base.api("DELETE", `/groups/${group}/members/${id}`)));
  }

  const headers = { authorization: `Bearer ${base.token}` };
  const csv = await fetch(`${base.url}/v1/app/conversations/${group}/export?format=csv`, {
    headers,
  });
  assert.match(await csv.text(), /"Early Bird","River","The bridge is out"/);
  assert.equal(await found("early"), 1);
  assert.match(base.cli("read"), /Early Bird: The bridge is out/);
  assert.match(base.cli("read"), /@Early Bird: Report/);
  const reader = await open(base);
  await reader.openGroup("River");
  await reader.reads("The bridge is out", "Early Bird");
});
