// What is written, and how it is read, on a phone. All share one scene.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { phrase } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

const TEAM = "فريق الإنقاذ";

/** Whether these words stand from left to right in this order. */
const runRightwards = (box, words) =>
  box.evaluate((box, words) => {
    const texts = document.createTreeWalker(box, NodeFilter.SHOW_TEXT);
    while (texts.nextNode() && !texts.currentNode.data.includes(words.join(" ")));
    const text = texts.currentNode;
    const lefts = words.map((word) => {
      const [range, at] = [new Range(), text.data.indexOf(word, text.data.indexOf(words[0]))];
      range.setStart(text, at);
      range.setEnd(text, at + 1);
      return range.getBoundingClientRect().left;
    });
    return lefts.every((left, n) => n === 0 || left > lefts[n - 1]);
  }, words);

test("on a phone", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Ben", "Cruz", TEAM);
  const [me, ben, cruz] = nodes;
  const group = await me.found("River", nodes.slice(1));
  const base = await openAt(me, "River", { viewport: { width: 390, height: 720 } });
  const box = base.page.locator(".composer textarea");
  const conversation = async (id) =>
    (await me.api("GET", "/app/conversations")).find((it) => it.group === id);

  await t.test(
    "an order says whom it asks, warns of a mistyped name, and asks them all",
    async () => {
      await base.press("Order");
      await box.fill("@Ben,@Crus return to base");
      await base.sees("@Crus mentions nobody");
      await inspect(base, "mistyped");
      await box.fill("@Ben,@Cruz return to base");
      await base.sees("Asks Ben and Cruz to acknowledge");
      await box.press("Enter");
      await base.reads("return to base", "0 of 2 acknowledged");
      await base.press("Unpin this order");
    },
  );

  await t.test("an @ before a text offers names, and the name goes in its place", async () => {
    await box.fill("come back");
    await box.press("Home");
    await box.pressSequentially("@Cr");
    await base.page.locator(".suggestions").getByText("Cruz").click();
    await box.pressSequentially("do ");
    assert.equal(await box.inputValue(), "@Cruz do come back");
  });

  await t.test(
    "an Enter that ends a composition, as Safari reports it, sends nothing",
    async () => {
      await box.fill("担架");
      await box.dispatchEvent("compositionend");
      await box.dispatchEvent("keydown", { key: "Enter", keyCode: 229 });
      assert.equal(await box.inputValue(), "担架");
      await box.fill("");
    },
  );

  await t.test(
    "a name from the right leaves an English order as it is, over a dialog too",
    async () => {
      await base.press("All groups", "My card");
      await ben.say(group, `@${TEAM} 2 boats go`, { urgent: true });
      await base.pinned.getByText("2 boats").waitFor();
      assert.ok(await runRightwards(base.pinned, ["2", "boats", "go"]));
      await inspect(base, "pinned-over-dialog");
      await base.pinned.getByRole("button", { name: "Seen" }).click();
      await base.pinned.waitFor({ state: "detached" });
      await base.confirm("Close");
      assert.ok(await runRightwards(base.page.getByRole("navigation"), ["2", "boats", "go"]));
      await base.openGroup("River");
      assert.ok(
        await runRightwards(base.message("2 boats").locator(".text"), ["2", "boats", "go"]),
      );
    },
  );

  await t.test("a mention elsewhere puts a badge on the way back", async () => {
    const other = await cruz.found("Clinic", [me]);
    await cruz.say(other, "@Base look", { mentions: [me.id] });
    await base.page.locator(".back .badge", { hasText: "1 for you" }).waitFor();
    await inspect(base, "badge");
    await base.press("Members and settings");
    await base.page.locator(".panel .badge").click();
    await base.openGroup("Clinic");
    await until("it is read", async () => (await conversation(other)).unread === 0);
  });

  await t.test("a mention of which only the top edge was in view stays unread", async () => {
    await base.press("All groups");
    const id = await ben.found("Bridge", [me]);
    for (let n = 1; n <= 25; n++)
      await ben.say(id, `Line ${n}.`, { mentions: n === 14 ? [me.id] : [] });
    await base.button("25 unread").waitFor();
    // It opens too short for that line, and is then made just tall enough for its top edge.
    await base.page.setViewportSize({ width: 390, height: 560 });
    await base.openGroup("Bridge");
    const top = (await base.message("Line 14.").boundingBox()).y;
    const { y, height } = await base.messages.boundingBox();
    await base.page.setViewportSize({ width: 390, height: Math.round(560 + top - y - height + 6) });
    await base.messages.evaluate((it) => it.dispatchEvent(new Event("scroll")));
    await sleep(600);
    await base.page.setViewportSize({ width: 390, height: 560 });
    await base.page.getByRole("button", { name: /^\d+ new/ }).click();
    await until("the rest is read", async () => (await conversation(id)).unread <= 1);
    assert.equal((await conversation(id)).for_me, 1);
    await base.press("1 for you");
    await until("it is read", async () => (await conversation(id)).unread === 0);
  });

  await t.test(
    "a search finds a position in any notation, and is still there after Back",
    async () => {
      await cruz.say(group, "Pick us up", { position: { lat_e7: 388894700, lon_e7: -770352400 } });
      await base.press("All groups");
      await base.sees("Pick us up");
      await base.press("Search all groups");
      await base.type("Words or a name", "18S UJ 2348 0648");
      await base.page.locator(".panel").getByText(phrase("Pick us up")).click();
      await base.reads("Pick us up");
      await base.page.goBack();
      await base.sees("1 message");
      assert.equal(await base.page.getByLabel("Words or a name").inputValue(), "18S UJ 2348 0648");
    },
  );
});
