// The app keeps to what the oldest browsers that it names have. `iphone.test.js` runs it without the rest.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";
import { parse } from "acorn";
import { Features, transform } from "lightningcss";
import { OLDEST, isMissingInStyles, scriptFeatures } from "./harness/oldest.js";

const read = (path) => readFileSync(new URL(`../${path}`, import.meta.url), "utf8");
const filesIn = (folder, ending) =>
  readdirSync(new URL(`../${folder}`, import.meta.url), { recursive: true })
    .filter((name) => name.endsWith(ending))
    .map((name) => `${folder}/${name}`);
const SCRIPTS = ["worker.js", ...filesIn("js", ".js"), ...filesIn("vendor", ".js")];

/** The app looks for each of these before it uses it. */
const LOOKED_FOR = [
  ..."createPolicy createScriptURL Notification requestPermission showNotification".split(" "),
  ..."wakeLock audioSession userActivation vibrate estimate".split(" "),
];
/** The QR reader looks for these too, or has its own by the name. */
const IN_READER = ["yield", "resize", "scan", "OffscreenCanvas", "toBase64"];
/** The map's libraries look for the first two, and have their own by the other names. */
const IN_MAP =
  "DecompressionStream captureStackTrace s vi equals isValid run expand draw layout div".split(" ");
/** Where these are missing, nothing is lost but looks. */
const ORNAMENTS = ["resize", "scrollbar-width", "overflow-anchor", "cursor"];

test("the manual and the page name the same oldest browsers as these tests", () => {
  const { safari_ios, chrome_android, firefox_android } = OLDEST;
  const named = `iOS ${safari_ios}, Chrome ${chrome_android}, Firefox ${firefox_android}`;
  for (const path of ["index.html", "../docs/app.md"]) assert.ok(read(path).includes(named), path);
});

/** The names of the methods that a script calls, and of the classes that it makes. */
function namesCalled(path) {
  const names = [];
  const isWords = ({ object }) => object.name === "t" || (object.object && isWords(object));
  const isOwn = (name) => read(path).includes(`import { ${name} }`);
  const tree = parse(read(path), { ecmaVersion: 2022, sourceType: "module" });
  JSON.stringify(tree, (_, node) => {
    assert.notEqual(node?.type, "StaticBlock", path);
    if (node?.callee?.property && !isWords(node.callee)) names.push(node.callee.property.name);
    if (node?.type === "NewExpression" && !isOwn(node.callee.name)) names.push(node.callee.name);
    if (node?.object?.name === "navigator") names.push(node.property.name);
    return typeof node === "bigint" ? null : node;
  });
  return names;
}

test("no script has syntax, or calls anything, that the oldest browsers lack", () => {
  const features = scriptFeatures();
  const missing = new Set(features.map(({ name }) => name));
  for (const { name, isMissing } of features) if (!isMissing) missing.delete(name);
  const faults = SCRIPTS.flatMap((path) => {
    assert.doesNotMatch(read(path), /\(\?<[=!]/, `${path} has a lookbehind`);
    const allowed = path.startsWith("vendor/qr")
      ? IN_READER
      : /leaflet|pmtiles/.test(path)
        ? IN_MAP
        : LOOKED_FOR;
    const lacked = namesCalled(path).filter((it) => missing.has(it) && !allowed.includes(it));
    return lacked.map((name) => `${path}: ${name}`);
  });
  assert.deepEqual(faults, []);
});

test("no style sheet has anything that the oldest browsers lack", () => {
  const version = (it) => (Math.trunc(it) << 16) | (Math.round((it % 1) * 10) << 8);
  const [ios_saf, chrome, firefox] = Object.values(OLDEST).map(version);
  // It rewrites these even in a sheet that needs none of it.
  const exclude = Features.VendorPrefixes | Features.MediaQueries | Features.LightDark;
  for (const path of filesIn("css", ".css")) {
    const written = (targets) =>
      String(transform({ code: Buffer.from(read(path)), targets, exclude }).code);
    assert.equal(written({ ios_saf, chrome, firefox }), written(), path);
    assert.doesNotMatch(read(path), /@media .*[<>]|light-dark\(/, path);
    const found = {
      properties: /^\s+([a-z][a-z-]*):\s/gm,
      types: /([a-z-]+)\(/g,
      selectors: /:([a-z][a-z-]*)/g,
      "at-rules": /@([a-z-]+)/g,
    };
    const lacked = Object.entries(found).flatMap(([kind, pattern]) =>
      [...read(path).matchAll(pattern)]
        .map(([, name]) => name)
        .filter((name) => isMissingInStyles(kind, name) && !ORNAMENTS.includes(name)),
    );
    assert.deepEqual(lacked, [], path);
  }
});
