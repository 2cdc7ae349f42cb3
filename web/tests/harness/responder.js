// A person at the app. They find things as people and screen readers do: by words and roles.

import { LANGUAGES } from "../../js/strings/index.js";
import { INSIDE } from "./inside.js";
import { PATIENCE_MS, until } from "./mesh.js";

export const PHONE = { width: 360, height: 720 };
export const DESKTOP = { width: 1280, height: 800 };

/** What is reached through the menu below the groups. */
const IN_MENU = Object.values(LANGUAGES).flatMap(({ help, log, health, mail }) =>
  [help, log, health, mail].map(({ title }) => title),
);

/** Matches these words, whatever invisible marks of direction lie among them. */
export function phrase(text) {
  const escaped = text.replace(/[\\^$.*+?()[\]{}|/]/g, "\\$&");
  return new RegExp(escaped.replace(/\\\.|'/g, "\u2069?$&").replaceAll(" ", "[\\s\u2068\u2069]+"));
}

/** Adds what each open page says to the report of a test that has failed. */
export async function tellScreens(t, contexts) {
  for (const page of contexts.flatMap((context) => context.pages())) {
    const said = await page.innerText("body", { timeout: 5000 }).catch(String);
    console.log(`After "${t.name}", a page says: ${said.replace(/\s+/g, " ").slice(0, 1500)}`);
  }
}

/** Runs in a page, and holds back one answer in three, as a busy machine does. */
function delayAnswers(longestMs) {
  const fetchAtOnce = globalThis.fetch;
  globalThis.fetch = async (...request) => {
    const answer = await fetchAtOnce(...request);
    if (Math.random() < 1 / 3)
      await new Promise((resolve) => setTimeout(resolve, Math.random() * longestMs));
    return answer;
  };
}

export class Responder {
  static async open(browser, link, faults, options) {
    const context = await browser.newContext({ viewport: DESKTOP, locale: "en-GB", ...options });
    return Responder.openIn(context, link, faults);
  }

  /** Everything that the page must never do is noted in `faults`. */
  static async openIn(context, link, faults, hasGate = INSIDE) {
    context.setDefaultTimeout(PATIENCE_MS);
    const page = await context.newPage();
    if (process.env.DELAY_MS) await page.addInitScript(delayAnswers, Number(process.env.DELAY_MS));
    // Firefox reports a gate that is out of reach as an error of the page.
    page.on("pageerror", ({ stack, message }) => {
      if (!(hasGate && / connection to .*wss?:/.test(stack))) faults.push(stack || message);
    });
    page.on("dialog", (dialog) => faults.push(`a script opened: ${dialog.message()}`));
    page.on(
      "console",
      (line) => /Security Policy|Trusted/.test(line.text()) && faults.push(line.text()),
    );
    page.on("request", (request) => {
      if (
        !/^(blob:)?https?:\/\/(127\.0\.0\.1|\w+\.localhost|tidewater-\w+-(app|gate)\.local):/.test(
          request.url(),
        )
      )
        faults.push(`fetched ${request.url()}`);
    });
    await page.goto(link);
    return new Responder(page);
  }

  /** `page` may be a frame. */
  constructor(page) {
    this.page = page;
    this.messages = page.locator(".timeline").getByRole("region");
    this.pinned = page.getByRole("alert").locator(".pinned");
    this.dialog = page.getByRole("dialog");
  }

  /** A dialog's own button if there is one, since a dialog comes last. */
  button = (name) => this.page.getByRole("button", { name: phrase(name) }).last();
  type = (label, text) => this.page.getByLabel(label).last().fill(text);
  text = (words) => this.page.getByText(phrase(words)).filter({ visible: true }).first();
  sees = (words) => this.text(words).waitFor();
  stopsSeeing = (words) => this.text(words).waitFor({ state: "detached" });

  async press(...names) {
    for (const name of names) {
      if (IN_MENU.includes(name)) await this.page.locator(".groups .menu").click();
      await this.button(name).click();
    }
  }

  /** Presses a dialog's last button, and waits for its command to go through. */
  async confirm(name) {
    await this.dialog.getByRole("button", { name: phrase(name) }).click();
    await this.dialog.waitFor({ state: "detached" });
  }

  openGroup = (name) =>
    this.page
      .getByRole("navigation")
      .getByRole("button", { name: phrase(name) })
      .click();

  async accept(name) {
    await this.openGroup(name);
    await this.press("Accept");
  }

  /** The section of a list of people that has this title. */
  section = (name) => this.page.getByRole("group", { name, exact: true });

  /** Waits until a section lists just these people. */
  lists(title, names) {
    const listed = () => this.section(title).locator("li b").allTextContents();
    const plain = (name) => name.replace(/[\u2068\u2069]/g, "");
    return until(
      `"${title}" lists ${names}`,
      async () => String((await listed()).map(plain)) === String(names),
    );
  }

  async say(text) {
    const box = this.page.locator(".composer").getByRole("textbox");
    await box.fill(text);
    await box.press("Enter");
  }

  /** The message whose own text has these words. */
  message(text) {
    const has = this.page.locator(".text", { hasText: phrase(text) });
    return this.messages.locator(".message").filter({ has });
  }

  /** Waits for a message, and for `mark` to be on it. */
  reads = (text, mark = "") =>
    this.message(text)
      .filter({ hasText: phrase(mark) })
      .waitFor();
  transcript = () => this.messages.locator(".text").allTextContents();

  openPerson = (name) => this.page.locator(".people .row", { hasText: phrase(name) }).click();

  async remove(name) {
    await this.press("Members and settings");
    await this.openPerson(name);
    await this.press("Remove from this group");
    await this.confirm("Remove");
    await this.press("Back to the conversation");
  }

  async download(...presses) {
    const [download] = await Promise.all([
      this.page.waitForEvent("download"),
      this.press(...presses),
    ]);
    return download.path();
  }
}
