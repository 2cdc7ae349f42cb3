import { test } from "node:test";
import { cast } from "./harness/scene.js";

test("a member's new card is taken as their new address, and the app says so", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Medic 2");
  const [address] = (await nodes[1].api("GET", "/me/address")).addresses;
  await nodes[1].api("PUT", "/me/address", { address: "127.0.0.1:9" });
  const { id } = await nodes[0].api("POST", "/groups", { name: "North sector" });
  await nodes[0].api("POST", `/groups/${id}/members`, { cards: [await nodes[1].card()] });
  const { card } = await nodes[1].api("PUT", "/me/address", { address });

  const base = await openAt(nodes[0], "North sector");
  await base.press("Members and settings", "Add people");
  await base.type("Paste their cards", card);
  await base.sees("will now be called at their new address");
  await nodes[1].joined(id);
  await base.type("Paste their cards", card);
  await base.sees("is a member already.");
});
