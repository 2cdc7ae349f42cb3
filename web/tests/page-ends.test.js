// Pages that are closed, killed, unpaired or reloaded.

import assert from "node:assert/strict";
import { Phone, team } from "./harness/camp.js";
import { test } from "node:test";
import { until } from "./harness/mesh.js";
import { camp } from "./harness/own.js";
import { ANY_PORT, offerPairing, phone } from "./harness/pocket.js";
import { beside } from "./harness/scene.js";
import { gets } from "./harness/story.js";

const TEXT = "Two trapped at the mill";
const composer = ({ page }) => page.locator(".composer").getByRole("textbox");

/** Until the node's draft is what the composer has. */
const draftIsSaved = ({ ana, phone }) =>
  until("the draft is saved", async () => {
    const [{ draft }] = await phone.api("GET", "/app/conversations");
    return (draft?.content.text ?? "") === (await composer(ana).inputValue());
  });

/** From now on, calls to a path with this end never get from the page to its node. */
const hold = ({ page }, end) =>
  page.evaluate((end) => {
    const { postMessage } = Worker.prototype;
    Worker.prototype.postMessage = function (call) {
      if (call.path?.endsWith(end)) globalThis.isHeld = true;
      else postMessage.call(this, call);
    };
  }, end);

/** Opens the app again, and gives its draft and, once all that waited has gone, its words. */
async function reopen({ openTab }) {
  const ana = await openTab();
  await ana.openGroup("River");
  const revision = async () => (await import("/js/state.js")).state.revision;
  await until("the page has its drafts", () => ana.page.evaluate(revision));
  await ana.messages.locator(".notice").first().waitFor();
  const draft = await composer(ana).inputValue();
  await ana.say("Back again");
  await ana.reads("Back again");
  return { draft, words: await ana.page.locator("body").innerText() };
}

test("a large file's message leaves a trace if its page is closed at once", async (t) => {
  const scene = await camp(t);
  const { ana } = scene;
  const file = { name: "plan.pdf", mimeType: "application/pdf", buffer: Buffer.alloc(3_800_000) };
  await ana.page.locator(".composer input[type=file]").setInputFiles(file);
  await ana.sees("plan.pdf");
  await composer(ana).fill(TEXT);
  await draftIsSaved(scene);
  await hold(ana, "/files");
  await composer(ana).press("Enter");
  await until("it is on its way", () => ana.page.evaluate("globalThis.isHeld"));
  await ana.page.close();
  const { words } = await reopen(scene);
  assert.match(words, /Two trapped[^]*Not sent. The page was closed/);
});

test("what was sent just before its page was killed is no draft too", async (t) => {
  const scene = await camp(t);
  const { ana, boat } = scene;
  await composer(ana).fill(TEXT);
  await draftIsSaved(scene);
  await hold(ana, "/draft");
  await composer(ana).press("Enter");
  await gets(boat, TEXT);
  // A page that is killed stores nothing more.
  await ana.page.evaluate(() => void (Storage.prototype.setItem = () => {}));
  await ana.page.close();
  const { draft } = await reopen(scene);
  assert.equal(draft, "");
});

test("the only paired phone clears its screen when it is unpaired", async (t) => {
  const [pocket] = (await beside(t, 1)).nodes;
  const { id } = await pocket.api("POST", "/groups", { name: "River" });
  await pocket.say(id, TEXT);
  const offer = await offerPairing(pocket, "Ana", ...ANY_PORT);
  const open = await phone(t, offer.certificate, { serviceWorkers: "block" });
  const ana = await open(offer.link);
  await ana.press("Pair this phone", "Close");
  await offer.paired();
  await ana.openGroup("River");
  await ana.reads(TEXT);
  // Each new call now passes through this process, so none is made while the command runs.
  await ana.page.route("**/v1/**", (route) => route.continue());
  pocket.cli("unpair", "Ana");
  assert.doesNotMatch(pocket.cli("phones"), /Ana/);
  let tries = 0;
  ana.page.on("requestfailed", (request) => (tries += request.url().endsWith("/v1/me")));
  const isShown = () => ana.message(TEXT).count();
  await until("it has tried twice", async () => tries >= 2 || !(await isShown()));
  const words = await ana.page.locator("body").innerText();
  assert.doesNotMatch(words, /Two trapped/);
});

test("a reload at enrolment does not skip the characters to compare", async (t) => {
  const [desk] = (await beside(t, 1)).nodes;
  await desk.api("POST", "/groups", { name: "River" });
  const camps = await team(t, desk);
  const { link } = await desk.api("POST", "/desk/enrolments", { name: "Ana", groups: ["River"] });
  const ana = await new Phone(t, await camps.certificate()).switchOn(link);
  await ana.sees("Are you Ana");
  await ana.press("Enrol this phone");
  await ana.sees("The box must show the same");
  await ana.page.reload();
  await ana.sees("River");
  const words = await ana.page.locator("body").innerText();
  assert.match(words, /The box must show the same|Enrol this phone/);
});

test("a text that never got from a killed page to its node stays a draft, and is called unsent", async (t) => {
  const scene = await camp(t);
  const { ana } = scene;
  await composer(ana).fill(TEXT);
  await draftIsSaved(scene);
  await hold(ana, "/messages");
  // It is killed before it has stored any text.
  await ana.page.evaluate((text) => {
    const { setItem } = Storage.prototype;
    Storage.prototype.setItem = function (name, value) {
      if (!value.includes(text) && !name.includes("draft")) setItem.call(this, name, value);
    };
  }, TEXT);
  await composer(ana).press("Enter");
  await until("it is on its way", () => ana.page.evaluate("globalThis.isHeld"));
  await ana.sees("Only on this page");
  await ana.page.close();
  const again = await scene.openTab();
  await again.openGroup("River");
  await again.sees("The page was closed before it was stored");
  await until("it is a draft", async () => (await composer(again).inputValue()) === TEXT);
});
