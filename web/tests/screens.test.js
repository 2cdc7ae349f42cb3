import assert from "node:assert/strict";
import { test } from "node:test";
import axe from "axe-core";
import { DESKTOP, PHONE } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

/** Checks the screen in light and dark: axe finds no barrier, and nothing sticks out sideways. */
async function inspect({ page }, name) {
  const { width } = page.viewportSize();
  if (!(await page.evaluate("globalThis.axe !== undefined"))) await page.evaluate(axe.source);
  for (const colorScheme of ["light", "dark"]) {
    await page.emulateMedia({ colorScheme });
    const { SCREENSHOTS } = process.env;
    if (SCREENSHOTS)
      await page.screenshot({ path: `${SCREENSHOTS}/${width}-${colorScheme}-${name}.png` });
    const runOnly = ["wcag2a", "wcag2aa", "wcag21a", "wcag21aa", "wcag22aa"];
    const { violations } = await page.evaluate((options) => axe.run(options), {
      runOnly,
      preload: false,
    });
    const barriers = violations.flatMap(({ id, nodes }) =>
      nodes.map((node) => `${id}: ${node.html}`),
    );
    assert.deepEqual(barriers, [], `${name}, ${colorScheme}`);
  }
  const boxes = page.locator("body, dialog, .scroll, .bar, .composer");
  const tooWide = await boxes.evaluateAll((all) =>
    all
      .filter((box) => box.scrollWidth > box.clientWidth)
      .map((box) => box.className || box.tagName),
  );
  assert.deepEqual(tooWide, [], name);
}

for (const viewport of [PHONE, DESKTOP]) {
  test(`every screen fits and is accessible at ${viewport.width} px`, async (t) => {
    const longName = "Engineering".repeat(7);
    const { mesh, nodes, open } = await cast(t, null, "Base", "فريق الإنقاذ", "避難所 3", longName);
    const medic = await open(nodes[0], { viewport });
    async function visit(name, presses, landmark) {
      await medic.press(...presses);
      await medic.sees(landmark);
      await inspect(medic, name);
    }

    await visit("welcome", [], "Welcome to Tidewater");
    await medic.type("Your name or call sign", "Medic 2");
    await visit("no-groups", ["Start"], "No groups yet");
    await visit("card", ["Show my card"], "Copy link");
    await visit("new-group", ["Close", "Start a group"], "Group name");
    await medic.press("Cancel");

    await nodes[1].found(longName, [nodes[0], nodes[4]]);
    const group = await nodes[1].found("North sector", [nodes[0], nodes[2], nodes[3]]);
    const { id } = await nodes[1].say(group, "The bridge on Route 7 is closed. Use the ferry.");
    await medic.sees("The bridge");
    await nodes[2].say(group, "نحتاج إلى مياه في المدرسة", { reply_to: id });
    const position = { lat_e7: 112440000, lon_e7: 1250035000 };
    await nodes[3].say(group, "担架が必要です", { urgent: true, position });
    await medic.button("3 unread").waitFor();
    await visit("groups", [], "Urgent in North sector");

    await medic.press("Urgent in North sector");
    await medic.say("On our way");
    await medic.reads("On our way", "Saved");
    await mesh.split(nodes[0]);
    await medic.say("Which door?");
    await visit("conversation", [], "Sent, not yet confirmed");
    await medic.message("On our way").locator(".text").click();
    await visit("message", [], "Confirmed by");
    await visit("position", ["Reply", "Urgent", "Share my position"], "Ask this device");
    await medic.type("Latitude and longitude", "11.25, 125.01");
    await visit("composer", ["Attach"], "Your position");

    await medic.press("Search");
    await medic.type("Words to find", "ferry");
    await visit("search", [], "1 message");
    await visit("members", ["Back to the conversation", "Members and settings"], "Added by Base");
    await visit("export", ["Export conversation"], "The file is not encrypted");
    await visit("invite", ["Cancel", "Add people"], "From your groups");
    await visit("person", ["Cancel", "避難所 3"], "Safety number");
    await visit("lost", ["This device is lost"], "device lost?");
    await medic.confirm("Remove from 1 group");
    await visit("network", ["Network and keys"], "Winner");
    await mesh.kill(nodes[0]);
    await visit("stopped", ["Back to the conversation"], "Reconnecting");
  });
}
