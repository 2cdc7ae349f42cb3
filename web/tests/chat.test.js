import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { PHONE } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

test("an evening's chat", async (t) => {
  const { nodes, open, openAt } = await cast(t, "Base", "Medic 2", "Boat 1");
  const group = await nodes[0].found("North sector", nodes.slice(1));
  const base = await openAt(nodes[0], "North sector");
  const geolocation = { latitude: 11.25, longitude: 125 };
  const medic = await open(nodes[1], {
    viewport: PHONE,
    geolocation,
    permissions: ["geolocation"],
  });

  await t.test("unread messages are counted until they are seen, also after a reload", async () => {
    await base.say("The bridge is closed");
    await base.say("Use the ferry");
    await medic.button("2 unread").waitFor();
    await medic.openGroup("North sector");
    await until("they are read", async () => (await medic.page.title()) === "Tidewater");
    await medic.page.reload();
    await medic.reads("Use the ferry");
    assert.equal(await medic.page.title(), "Tidewater");
  });

  await t.test("a reply can be made with the keyboard alone", async () => {
    await medic.messages.focus();
    for (const key of ["ArrowUp", "ArrowUp", "Enter"]) await medic.page.keyboard.press(key);
    await medic.sees("From Base");
    await medic.page.keyboard.press("Enter");
    await medic.sees("Replying to Base");
    await medic.page.keyboard.type("Which one?\n");
    await base.reads("Which one?", "The bridge is closed");
  });

  await t.test("a saved message says whom it has reached", async () => {
    await base.reads("Use the ferry", "Saved");
    await base.message("Use the ferry").locator(".text").click();
    await base.dialog.filter({ hasText: "Medic 2" }).filter({ hasText: "Boat 1" }).waitFor();
    await base.confirm("Close");
  });

  await t.test("an urgent message alerts, and its position gives the way there", async () => {
    await medic.press("Urgent", "Share my position", "Use my GPS");
    await medic.sees("Good to about");
    await medic.confirm("Attach");
    await medic.say("Need a stretcher");
    await base.page.getByRole("alert").getByText("Need a stretcher").click();
    await base.reads("Need a stretcher", "11.25000° N, 125.00000° E");
    await base.press("How far is it?");
    await base.type("Coordinates or grid reference", "11.24, 125");
    await base.confirm("Set");
    await base.reads("Need a stretcher", "1.1 km N (000°)");
    await base.press("of where you were", "USNG/MGRS");
    await base.confirm("Set");
    await base.reads("Need a stretcher", "51P YN 18342 44365");
  });

  await t.test("a text that is too long is held back, and kept", async () => {
    await base.say("水".repeat(5500));
    await base.sees("116 bytes too long");
    assert.equal((await base.page.getByRole("textbox").inputValue()).length, 5500);
  });

  await t.test("a new name reaches everyone", async () => {
    await base.press("Members and settings", "Rename");
    await base.type("Group name", "Ferry landing");
    await base.confirm("Rename");
    await medic.page.getByRole("heading", { name: "Ferry landing" }).waitFor();
  });

  await t.test("a long conversation can be scrolled, searched and exported", async () => {
    await medic.press("All groups");
    const reports = Array.from({ length: 400 }, (_, n) => `Report ${n}.`);
    for (const report of reports) await nodes[2].say(group, report);
    await medic.press("400 unread");

    // It opens at the first unread one, and holds only a part at a time.
    const met = new Set();
    await until("every report has been scrolled past", async () => {
      const texts = await medic.transcript();
      assert.ok(texts.length < 200);
      for (const text of texts) met.add(text);
      await medic.messages.evaluate((box) => box.scrollBy(0, 3 * box.clientHeight));
      return (await medic.page.title()) === "Tidewater";
    });
    assert.deepEqual([...met].slice(-400), reports);

    await medic.press("Search");
    await medic.type("Words or a name", "BRIDG");
    await medic.press("The bridge is closed");
    await medic.reads("The bridge is closed");
    await medic.press("Latest");
    await medic.reads("Report 399.");

    const file = await medic.download("Members and settings", "Export conversation", "Export");
    assert.deepEqual((await readFile(file, "utf8")).match(/Report \d+\./g), reports);
    await medic.press("Export conversation");
    await medic.page.getByLabel("CSV").check();
    const rows = (await readFile(await medic.download("Export"), "utf8")).split("\r\n");
    assert.equal(rows[0], "\ufefftime,from,to,text,position,notes");
    assert.match(rows.at(-2), /^"\d{4}-.*Z","Boat 1","Ferry landing","Report 399\.","",""$/);
  });
});

test("markup in names and text stays text", async (t) => {
  const markup = `<img src=x onerror=alert(1)>`;
  const text = `</p><script>alert(2)</script> &lt; \${1} <a href="javascript:alert(3)">x</a>\nنص 水 🚑`;
  const { nodes, openAt } = await cast(t, markup, "Medic 2");
  const group = await nodes[0].found(`<h1>${markup}`, [nodes[1]]);
  const medic = await openAt(nodes[1], `<h1>${markup}`);
  const { id } = await nodes[0].say(group, text, { urgent: true });
  await nodes[0].say(group, markup, { reply_to: id });
  await medic.reads(markup, "<script>alert(2)</script>");
  assert.deepEqual(await medic.transcript(), [text, markup]);

  const intruders = medic.page.locator("body :is(img, script, a, h1 h1)");
  await medic.press("Search");
  await medic.type("Words or a name", "<script>");
  await medic.page.locator("mark", { hasText: "<script>" }).waitFor();
  assert.equal(await intruders.count(), 0);
  await medic.press("Members and settings", "Started the group", "This device is lost");
  await medic.sees(`Is ${markup}'s device lost?`);
  assert.equal(await intruders.count(), 0);
});

test("the browser itself would refuse to turn a string into markup", async (t) => {
  const { nodes, open } = await cast(t, "Base");
  const { page } = await open(nodes[0]);
  page.removeAllListeners("console");
  await assert.rejects(
    page.evaluate(() => document.body.insertAdjacentHTML("beforeend", "<b>")),
    /TrustedHTML/,
  );
});

test("a member's new name is shown though their group is not open", async (t) => {
  const { nodes, openAt } = await cast(t, "Base", "Boat 1", "Radio");
  const river = await nodes[0].found("River", [nodes[1]]);
  await nodes[0].found("Staff", [nodes[2]]);
  const base = await openAt(nodes[0], "Staff");
  await nodes[1].say(river, "We are sinking", { urgent: true });
  const bar = async () => (await base.pinned.innerText()).replace(/[\u2068\u2069]/g, "");
  await until("it is pinned", async () => (await bar()).includes("Boat 1"));
  await nodes[1].api("PUT", "/me", { name: "Boat 2" });
  await until("it has the new name", async () => (await bar()).includes("Boat 2"));
});
