// @ts-check
// What a page sounds, with the clock that repeats its alarms in the test's hands.

import assert from "node:assert/strict";
import { until } from "./mesh.js";

/** Runs in the page. Only timers of the alarm's period are held, so the rest of the app goes on. */
function listen() {
  const [page, start, stop] = [Object(globalThis), setTimeout, clearTimeout];
  const [now, held] = [performance.now.bind(performance), new Map()];
  let skippedMs = 0;
  page.heard = [];
  page.navigator.vibrate = (/** @type {number[]} */ pattern) => {
    page.heard.push(pattern.length > 1 ? "alarm" : "chime");
    // The sound is over at once, so the next is never taken for part of it.
    skippedMs += 2000;
  };
  performance.now = () => now() + skippedMs;
  page.setTimeout = (/** @type {() => void} */ work, /** @type {number} */ ms) => {
    if (ms !== 10_000) return start(work, ms);
    const id = start(() => {});
    held.set(id, work);
    return id;
  };
  page.clearTimeout = (/** @type {number} */ id) => (held.delete(id), stop(id));
  page.passTenSeconds = () => {
    for (const [id, work] of [...held]) (held.delete(id), work());
  };
}

export class Ear {
  /** @param {{ page: any }} responder Browsers are silent until they have pressed something. */
  static async on({ page }) {
    await page.evaluate(listen);
    return new Ear(page);
  }

  /** @param {{ page: any }} responder */
  static async afterReload({ page }) {
    await page.addInitScript(listen);
    await page.reload();
    return new Ear(page);
  }

  /** @param {any} page */
  constructor(page) {
    this.page = page;
  }

  /** @param {string[]} sounds All since the last call. */
  async hears(sounds, patienceMs = undefined) {
    const count = () => this.page.evaluate("heard.length");
    const hasSounded = async () => (await count()) >= sounds.length;
    await until(`it has sounded ${sounds}`, hasSounded, patienceMs);
    assert.deepEqual(await this.page.evaluate("heard.splice(0)"), sounds);
  }

  /** @returns {Promise<string[]>} What the next ten seconds bring. */
  waits = () => this.page.evaluate("heard.length = 0, passTenSeconds(), heard.splice(0)");

  /** @param {string[]} sounds What the next ten seconds bring. */
  async waitsAndHears(sounds) {
    await this.page.evaluate("passTenSeconds()");
    await this.hears(sounds);
  }

  /** @param {boolean} value Whether the page is out of sight. */
  hide = (value) =>
    this.page.evaluate((/** @type {boolean} */ value) => {
      Object.defineProperty(document, "hidden", { value, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
    }, value);
}
