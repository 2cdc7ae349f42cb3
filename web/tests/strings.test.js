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

test("the protocol's words stay in the technical view", () => {
  const jargon =
    /held by|ask this device|\b(branch|epoch|commit|fork|ledger|seat|node|overturn|settle)/i;
  const plain = leaves(LANGUAGES.en).filter(([path]) => !path.startsWith("technical."));
  assert.deepEqual(
    plain.filter(([, value]) => jargon.test(String(value))),
    [],
  );
});
