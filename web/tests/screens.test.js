import assert from "node:assert/strict";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { LANGUAGES } from "../js/strings/index.js";
import { inspect } from "./harness/inspect.js";
import { until } from "./harness/mesh.js";
import { ANY_PORT, offerPairing } from "./harness/pocket.js";
import { DESKTOP, PHONE } from "./harness/responder.js";
import { beside, cast } from "./harness/scene.js";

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
  // IDs and the tags of names are random, and may spell a word.
  const plain = shown.join(" ").replace(/\b[0-9a-f]*\d[0-9a-f]*\b|\u00a0#[0-9A-Z]{4}/g, "");
  return wordsOf(plain).filter((word) => english.includes(word) && !allowed.includes(word));
}

/** Returns the way to press some buttons, and to check the screen that they lead to. */
const tour = (responder, code, written) => async (name, presses, landmark) => {
  await responder.press(...presses);
  await responder.sees(landmark);
  await inspect(responder, `${code}-${name}`);
  assert.deepEqual(await strays(responder, code, written), [], name);
};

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
    const visit = tour(medic, code, written);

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
    await visit("log", [s.log.title, s.log.choose], s.log.periodHint);
    await medic.press(s.close);
    await visit("request", [s.requestFrom("Ваse")], s.lookalikeInviter);
    await visit("block", [s.block], s.blockNote);
    await medic.press(s.cancel);
    await mesh.kill(nodes[0]);
    await visit("stopped", [], s.stopped);
  });

  test(`so does all that parts people, at ${viewport.width} px, in ${s.languageName}`, async (t) => {
    const names = ["Medic 2", "Base", "Radio", "Engineering".repeat(7)];
    const { mesh, nodes, open } = await cast(t, ...names);
    const [me, base, radio, stranger] = nodes;
    const north = await base.found("North sector", [me, radio]);
    const ferry = await base.found("Ferry", [me]);
    await stranger.invite("Offers", [me]);
    for (const digit of "12345") await me.api("PUT", `/blocked/${digit.repeat(me.id.length)}`);
    const medic = await open(me, { viewport, locale: code });
    const visit = tour(medic, code, [...names, "North sector", LANGUAGES.en.languageName]);
    const back = () =>
      medic.press(s.backToConversation, ...(viewport === PHONE ? [s.allGroups] : []));

    await medic.press("Offers", s.block);
    await medic.confirm(s.block);
    await visit("blocked", [s.myCard, s.blocked(6)], s.unblock);
    await medic.press(s.close);

    await medic.openGroup("North sector");
    await visit("rename", [s.membersAndSettings, s.rename], s.renameTitle);
    await medic.press(s.cancel);
    await mesh.split(me);
    await medic.openPerson("Radio");
    await visit("remove", [s.removeFromGroup], s.removeNote);
    await medic.confirm(s.remove);
    await visit("invite-again", [s.seat.removed, s.inviteAgain], s.inviteAgainNote);
    await medic.press(s.cancel);
    await back();

    // In the group of two, each removes the other for cause. In the larger one, the user's removal falls.
    await me.api("DELETE", `/groups/${ferry}/members/${base.id}?for_cause=true`);
    for (const group of [ferry, north])
      await base.api("DELETE", `/groups/${group}/members/${me.id}?for_cause=true`);
    const northAt = (node) => node.api("GET", `/groups/${north}`);
    await until("Radio has the removal", async () => (await northAt(radio)).former.length > 0);
    await mesh.heal();
    await medic.openGroup("Ferry");
    await visit("schism", [], s.schism);
    if (viewport === PHONE) await medic.press(s.allGroups);
    await medic.openGroup("North sector");
    await visit("removed", [], s.notAMemberNote);
    await base.api("POST", `/groups/${north}/members`, { cards: [await me.card()] });
    await visit("remove-again", [], s.removeAgain);

    await visit("leave", [s.letStay, s.membersAndSettings, s.leaveGroup], s.leaveNote);
    await medic.confirm(s.leave);
    await visit("delete", [s.deleteGroup], s.deleteNote);
  });
}

test("a name's tag is not taken for English, and a word beside it is", async (t) => {
  const { nodes, open } = await beside(t, 2);
  const group = await nodes[0].found("River at", [nodes[1]]);
  const medic = await open(nodes[1], { locale: "es", serviceWorkers: "block" });
  const json = { people: {}, groups: { [group]: "7THE" } };
  await medic.page.route("**/v1/lookalikes", (route) => route.fulfill({ json }));
  await nodes[0].api("PUT", `/groups/${group}/name`, { name: "Ferry at" });
  await medic.sees("#7THE");
  const found = await strays(medic, "es", ["Boat", "Ferry"]);
  assert.deepEqual([...new Set(found)], ["at"]);
});

test("the pages that come before the app fit a phone, in its language", async (t) => {
  const { nodes, open } = await beside(t, 1);
  const { trustLink } = await offerPairing(nodes[0], "Ana", ...ANY_PORT);
  const share = nodes[0].spawn("share", "--json", "--address", "127.0.0.1");
  const [offer] = await once(createInterface(share.stdout), "line");
  for (const [name, link] of Object.entries({ trust: trustLink, share: JSON.parse(offer).link })) {
    const titles = new Set();
    for (const code of Object.keys(LANGUAGES)) {
      const newcomer = await open({ link }, { viewport: PHONE, locale: code });
      assert.equal(await newcomer.page.locator("html").getAttribute("lang"), code);
      titles.add(await newcomer.page.locator("h1").textContent());
      await inspect(newcomer, `${code}-${name}`);
    }
    assert.equal(titles.size, Object.keys(LANGUAGES).length);
  }
});
