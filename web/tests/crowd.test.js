import assert from "node:assert/strict";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { beside, testInEachBrowser } from "./harness/scene.js";

const [MEMBERS, MOST_ROWS] = [300, 12];
const RUNNING = Number(process.env.RUNNING ?? 12);

// Three hundred running nodes are too many for a laptop, so most members have theirs switched off.
// On a large machine, RUNNING=299 starts all but the one who is missed.
testInEachBrowser("one person is found, ordered and missed in a group of 300", async (t) => {
  const { nodes, open, absent } = await beside(t, RUNNING);
  const [me, ...boats] = nodes;
  const group = await me.found("Everyone", boats);
  const names = Array.from({ length: MEMBERS - RUNNING - 1 }, (_, n) => `Search ${n + 1}`);
  await me.api("POST", `/groups/${group}/members`, { cards: absent([...names, "Zoë Núñez"]) });
  const base = await open(me, { viewport: PHONE });
  await base.openGroup("Everyone");
  const rows = base.page.locator(".people li");

  await base.press("Members and settings");
  await base.sees(`Members · ${MEMBERS}`);
  assert.ok((await rows.count()) < 20);
  await base.type("Find a person", "nunez zoe");
  await base.lists("Members", ["Zoë Núñez"]);

  await base.press("Back to the conversation", "Order", "Mention someone");
  await base.page.keyboard.type("zoe");
  await base.press("Zoë Núñez", "Ask everyone");
  await base.page.getByRole("textbox").pressSequentially("leads. All to high ground");
  await base.press("Send");
  for (const boat of boats) {
    const pinned = async () => (await boat.api("GET", "/app/conversations"))[0].pinned[0];
    const { what } = await until("a boat has the order", pinned);
    await boat.api(
      "POST",
      `/groups/${group}/messages/${(what.shown ?? what.ahead).id}/acknowledge`,
    );
  }
  await base.press(`${RUNNING - 1} of ${MEMBERS - 1} acknowledged`);
  await base.sees(`May not have it · ${MEMBERS - RUNNING}`);
  assert.match(await rows.first().textContent(), /Zoë/, "whoever it names comes first");
  const tens = Math.floor(RUNNING / 10);
  await base.type("Find a person", `boat ${tens}`);
  const found = boats.map(({ index }) => `Boat ${index + 1}`).filter((name) => name.includes(tens));
  await base.lists("Acknowledged", found.slice(0, MOST_ROWS));
  await base.confirm("Close");
  assert.equal((await base.transcript()).length, 1);

  await base.page.getByRole("heading").getByRole("button").click();
  await base.sees(`In reach · ${RUNNING - 1}`);
  assert.match(
    await base.page.locator(".panel b").first().textContent(),
    RegExp(`^${RUNNING} of 300 `),
  );
  await base.type("Find a person", "zoe");
  await base.sees("Not heard since this device started");
});
