import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";
import { LANGUAGES } from "../js/strings/index.js";

/** Each string as `[path, value]`. */
const leaves = (strings, above = "") =>
  Object.entries(strings).flatMap(([key, value]) =>
    typeof value === "object" ? leaves(value, `${above}${key}.`) : [[above + key, value]],
  );

test("every language has every string, of the same kind", () => {
  const shape = (strings) => leaves(strings).map(([path, value]) => `${path}: ${typeof value}`);
  for (const strings of Object.values(LANGUAGES))
    assert.deepEqual(shape(strings), shape(LANGUAGES.en));
});

test("the app uses every string, and none that is missing", () => {
  const folder = new URL("../js/", import.meta.url);
  const files = readdirSync(folder, { recursive: true }).filter((name) => name.endsWith(".js"));
  const source = files.map((name) => readFileSync(new URL(name, folder), "utf8")).join();
  const used = new Set([...source.matchAll(/(?<![\w'])t\.(\w+)/g)].map(([, key]) => key));
  assert.deepEqual([...used, "languageName"].sort(), Object.keys(LANGUAGES.en).sort());
});

const HANDOUT = new URL("../../crates/tidewater/src/handout/", import.meta.url);
const pagesIn = (code) =>
  readdirSync(new URL(code, HANDOUT)).map((name) => [
    name,
    readFileSync(new URL(`${code}/${name}`, HANDOUT), "utf8"),
  ]);

test("every language has the pages that come before the app, with the same parts", () => {
  const shape = (code) => pagesIn(code).map(([name, page]) => [name, page.match(/<.*?>|{.*?}/g)]);
  for (const code of Object.keys(LANGUAGES)) assert.deepEqual(shape(code), shape("en"));
});

test("the protocol's words stay in the technical view", () => {
  const jargon =
    /held by|ask this device|\b(branch|epoch|commit|fork|ledger|seat|node|overturn|settle)/i;
  const plain = leaves(LANGUAGES.en).filter(([path]) => !path.startsWith("technical."));
  assert.deepEqual(
    [...plain, ...pagesIn("en")].filter(([, value]) => jargon.test(String(value))),
    [],
  );
});

test("no language says that a saved message can't be lost", () => {
  assert.doesNotMatch(JSON.stringify(LANGUAGES), /can't be lost|no se puede perder/);
  assert.match(JSON.stringify(LANGUAGES), /two others have stored it/);
});
