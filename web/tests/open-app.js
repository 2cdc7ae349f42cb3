// @ts-check
// Keeps the app open in Chromium at the group "River", on each of the links that it is given, for `bench/cost.py`.
//
// It takes one command a line, and answers each with a line: `hide`, or `show TEXT`, which waits for that message.

import { createInterface } from "node:readline";
import { chromium } from "playwright-core";
import { Ear } from "./harness/ear.js";
import { PHONE, Responder } from "./harness/responder.js";

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
});
const readers = [];
for (const link of process.argv.slice(2)) {
  const reader = await Responder.open(browser, link, [], { viewport: PHONE });
  await reader.openGroup("River");
  readers.push(reader);
}
console.log("open");
for await (const line of createInterface(process.stdin)) {
  for (const reader of readers) {
    await new Ear(reader.page).hide(line === "hide");
    if (line !== "hide")
      await reader.page.getByText(line.slice("show ".length)).last().waitFor({ state: "attached" });
  }
  console.log("done");
}
await browser.close();
