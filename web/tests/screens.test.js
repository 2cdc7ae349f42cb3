import assert from "node:assert/strict";
import { test } from "node:test";
import { LANGUAGES } from "../js/strings/index.js";
import { inspect } from "./harness/inspect.js";
import { DESKTOP, PHONE } from "./harness/responder.js";
import { cast } from "./harness/scene.js";

const wordsOf = (text) => text.toLowerCase().match(/\p{L}{2,}/gu) ?? [];
const vocabulary = (code) =>
  wordsOf(
    JSON.stringify(LANGUAGES[code], (_, value) =>
      value instanceof Function ? literal(value) : value,
    ),
  );
/** The words of a function's sentences, and not of its code. */
const literal = (string) => string(2, 2, 2);

/** English words on a screen that is not in English, other than those that people wrote. */
async function strays({ page }, code, written) {
  const shown = await page.evaluate(() => [
    document.body.innerText,
    ...[...document.querySelectorAll("[aria-label], [placeholder]")].map(
      (each) => `${each.ariaLabel ?? ""} ${each.placeholder ?? ""}`,
    ),
  ]);
  const [english, allowed] = [vocabulary("en"), [...vocabulary(code), ...wordsOf(written.join())]];
  const plain = shown.join(" ").replace(/\b[0-9a-f]*\d[0-9a-f]*\b/g, "");
  return wordsOf(plain).filter((word) => english.includes(word) && !allowed.includes(word));
}

const ABOVE_KEYBOARD_PX = 360;
const ROUNDS = [
  [PHONE, "en"],
  [DESKTOP, "en"],
  [PHONE, "es"],
];

for (const [viewport, code] of ROUNDS) {
  const s = LANGUAGES[code];
  test(`every screen fits and is accessible at ${viewport.width} px, in ${s.languageName}`, async (t) => {
    const longName = "Engineering".repeat(7);
    const others = ["Base", "فريق الإنقاذ", "避難所 3", longName, "Ваse"];
    const { mesh, nodes, open } = await cast(t, null, ...others);
    const medic = await open(nodes[0], { viewport, locale: code });
    const written = ["Medic 2", "North sector", LANGUAGES.en.languageName];
    const wrote = (text) => written.push(text) && text;
    async function visit(name, presses, landmark) {
      await medic.press(...presses);
      await medic.sees(landmark);
      await inspect(medic, `${code}-${name}`);
      assert.deepEqual(await strays(medic, code, written), [], name);
    }

    async function withKeyboard(name) {
      await medic.page.setViewportSize({ ...viewport, height: ABOVE_KEYBOARD_PX });
      await inspect(medic, `${code}-${name}`);
      const { y, height } = await medic.page.getByRole("textbox").boundingBox();
      assert.ok(y + height <= ABOVE_KEYBOARD_PX, `${name}: the text is hidden`);
      await medic.page.setViewportSize(viewport);
    }

    await visit("welcome", [], s.welcome);
    await medic.type(s.yourName, "Medic 2");
    await visit("no-groups", [s.start], s.noGroups);
    await visit("card", [s.showMyCard], s.copyLink);
    await visit("alarms", [s.alarms], s.lockedPhone);
    await visit("new-group", [s.close, s.startGroup], s.groupName);
    await medic.press(s.cancel);

    await nodes[1].found(longName, [nodes[0], nodes[4]]);
    const group = await nodes[1].found("North sector", [nodes[0], nodes[2], nodes[3]]);
    await nodes[5].invite("North sector ", [nodes[0]]);
    const { id } = await nodes[1].say(group, wrote("Route 7 bridge closed. Take ferry."));
    await medic.sees("Route 7");
    await nodes[2].say(group, "نحتاج إلى مياه في المدرسة", { reply_to: id });
    const position = { lat_e7: 112440000, lon_e7: 1250035000 };
    await nodes[3].say(group, "担架が必要です", { urgent: true, position });
    const mentions = [(await nodes[0].api("GET", "/me")).id];
    const order = { mentions, acknowledge: "mentioned" };
    await nodes[1].say(group, wrote("@Medic 2 evacuate school NOW"), order);
    await medic.button(`4 ${s.unread(1, 1)}`).waitFor();
    await visit("groups", [], s.urgentIn("North sector"));
    await visit("pinned", [s.morePinned(1)], s.waitingForYou);
    await medic.press(s.urgentIn("North sector"));
    await visit("order", [], s.orderIn("North sector"));
    await withKeyboard("keyboard");
    await medic.message("担架").locator(".text").click();
    await visit("their-message", [], s.notation.grid);
    await medic.press(s.close, s.acknowledge);
    await medic.sees(s.youAcknowledged);

    await medic.say(wrote("Moving"));
    await medic.reads("Moving", s.saved.split(".")[0]);
    await mesh.split(nodes[3]);
    await medic.page.locator(".tools").getByRole("button", { name: s.order }).click();
    await visit("mention", [s.mention], s.everyoneMustAcknowledge);
    await withKeyboard("keyboard-mention");
    await medic.press("Base");
    await visit("order-composer", [], s.askEveryone);
    await medic.say(wrote("Report headcounts"));
    await visit("roll-call", [s.tally(0, 3)], s.reached(2, 3));
    await medic.press(s.close);
    await mesh.split(nodes[0]);
    await medic.say(wrote("Which door?"));
    await visit("conversation", [], s.unconfirmed);
    await medic.message("Moving").locator(".text").click();
    await visit("message", [], s.roll.reached);
    await visit("position", [s.reply, s.urgent, s.sharePosition], s.useGps);
    await medic.type(s.positionField, "11.25, 125.01");
    await visit("composer", [s.attach], s.yourPosition);

    await medic.page.getByRole("main").getByRole("button", { name: s.search }).click();
    await medic.type(s.wordsToFind, "ferry");
    await visit("search", [], s.found(1));
    await visit("members", [s.backToConversation, s.membersAndSettings], s.addedBy("Base"));
    await visit("export", [s.exportTitle], s.exportNote);
    await visit("invite", [s.cancel, s.addPeople], s.fromYourGroups);
    await medic.press(s.cancel);
    await medic.openPerson("避難所 3");
    await visit("person", [], s.safetyNumber);
    await visit("lost", [s.deviceIsLost], s.lostNote);
    await medic.confirm(s.lostVerb(1));
    await medic.press(s.backToConversation);
    await medic.page.getByRole("heading").getByRole("button").click();
    await visit("reach", [], `${s.presence.out} · `);
    await visit("network", [s.technical.title], s.technical.winner);
    await medic.press(s.backToConversation);
    if (viewport === PHONE) await medic.press(s.allGroups);
    await visit("request", [s.requestFrom("Ваse")], s.lookalikeInviter);
    await visit("block", [s.block], s.blockNote);
    await medic.press(s.cancel);
    await mesh.kill(nodes[0]);
    await visit("stopped", [], s.stopped);
  });
}
