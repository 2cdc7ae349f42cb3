// What the app says as people leave, and as its node goes away. All share one scene.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

test("as people leave", async (t) => {
  const { mesh, nodes, open, openAt } = await cast(t, "Base", "Ben", "Vendor");
  const [me, ben, vendor] = nodes;
  const group = await ben.found("River", [me]);
  const base = await openAt(me, "River", { viewport: PHONE, serviceWorkers: "block" });
  const toList = () => base.press("Back to the conversation", "All groups");

  await t.test("a new name says who gave it", async () => {
    await ben.api("PUT", `/groups/${group}/name`, { name: "River road" });
    await base.sees("Ben renamed the group");
  });

  await t.test("whoever is no admin is not offered a removal from no group", async () => {
    await ben.api("PUT", `/groups/${group}/admins`, { admins: [ben.id] });
    await base.sees("Only admins add and remove now");
    await base.press("Members and settings");
    await base.openPerson("Started the group");
    await base.press("This device is lost");
    assert.ok(await base.button("Remove from 0 groups").isDisabled());
    await base.confirm("Cancel");
  });

  await t.test("the only admin is warned before leaving", async () => {
    const other = await openAt(ben, "River road", { viewport: PHONE });
    await other.press("Members and settings", "Leave group");
    await other.sees("You are the only admin");
    await other.page.close();
  });

  await t.test(
    "a private conversation that the other has left is closed, and opens again",
    async () => {
      await base.press("Write to Ben");
      const { id } = await me.api("POST", `/people/${ben.id}/direct`);
      await ben.joined(id);
      await ben.api("POST", `/groups/${id}/leave`);
      await base.sees("Ben is no longer in this conversation");
      assert.equal(await base.page.locator(".composer textarea").count(), 0);
      await inspect(base, "partner-gone");
      await base.press("Invite again");
      await base.say("Are you there?");
      await base.reads("Are you there?", "Reached Ben");
      assert.equal((await me.api("GET", "/groups")).length, 2);
      await base.press("All groups");
    },
  );

  await t.test(
    "a stranger can be blocked in a group that was left, which leaves no word behind",
    async () => {
      const id = await vendor.found("Offers", [me]);
      await base.openGroup("Offers");
      await base.sees("2 of 2");
      await vendor.say(id, "Cheap pumps");
      await base.page.locator("body > [role=status]", { hasText: "Cheap pumps" }).waitFor();
      await base.press("Members and settings", "Leave group");
      await base.confirm("Leave");
      await base.openPerson("Started the group");
      await base.press("Block their invitations");
      await base.confirm("Block");
      await base.press("Delete group");
      await base.confirm("Delete");
      await until("no word is left", async () => !(await base.page.content()).includes("pumps"));
      const elsewhere = await open(me, { viewport: PHONE });
      await elsewhere.press("My card", "Blocked: 1 person");
      await elsewhere.lists("Blocked", ["Vendor"]);
      await elsewhere.page.close();
    },
  );

  await t.test(
    "while the node is stopped, all that waits and all that was there is in view",
    async () => {
      await ben.api("PUT", `/groups/${group}/admins`, { admins: [] });
      await ben.say(group, "Before the stop");
      await base.openGroup("River road");
      await base.reads("Before the stop");
      await base.sees("Any member can add and remove now.");
      // The page asks for the conversation and for the group apart, and may have only the first.
      await base.press("Members and settings");
      await base.button("Rename").waitFor();
      await base.press("Back to the conversation");
      await mesh.kill(me);
      await base.sees("Tidewater has stopped on this device");
      for (let n = 1; n <= 7; n++) await base.say(`Report ${n}`);
      await base.press("All groups");
      await base.sees("7 not sent");
      await base.openGroup("River road");
      await base.reads("Before the stop");
      const list = base.page.locator(".outbox .waiting");
      assert.ok(await list.evaluate((it) => it.scrollHeight <= it.clientHeight), "some are hidden");
      await inspect(base, "waiting-outbox");

      await base.press("Members and settings", "Rename", "Rename");
      await base.sees("not answering");
      await mesh.restart(me);
      await base.sees("Tidewater is back");
      await base.confirm("Cancel");
      await toList();
    },
  );
});
