import assert from "node:assert/strict";
import { test } from "node:test";
import { beside } from "./harness/scene.js";

test("a member who tells people different things is named everywhere, and can be removed", async (t) => {
  const { nodes, open, run } = await beside(t, 2);
  run("two-faced", ...(await Promise.all(nodes.map((node) => node.card()))));
  const [told, other] = await Promise.all(nodes.map((node) => open(node)));
  for (const responder of [told, other]) {
    await responder.accept("River");
    await responder.sees("Scout has told members different things in one message");
    const notice = responder.messages.getByText(/some were shown/);
    assert.deepEqual((await notice.textContent()).match(/Go \w+/g).sort(), [
      "Go north",
      "Go south",
    ]);
  }
  await told.reads("Between us", "Not sent to 1 member");
  assert.equal(await told.messages.getByText("Not sent to").count(), 1);

  const [{ two_faced, members }] = await nodes[1].api("GET", "/groups");
  assert.deepEqual(two_faced, [members.find(({ name }) => name === "Scout").id]);
  assert.match(nodes[1].cli("read"), /Scout: \(TOLD MEMBERS DIFFERENT THINGS\)/);
  assert.match(
    nodes[1].cli("doctor"),
    /PROBLEM +in River, Scout has told members different things/,
  );
  assert.match(nodes[0].cli("read"), /\(not sent to 1 of the members\) Between us/);

  await other.page.getByRole("status").getByRole("button", { name: "Remove" }).click();
  await told.stopsSeeing("Trust nothing from it");
});
