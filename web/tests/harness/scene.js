// What every browser test starts from, and what is checked after each.

import assert from "node:assert/strict";
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { chromium, firefox } from "playwright-core";
import { INSIDE, fill } from "./inside.js";
import { Mesh, Node, until } from "./mesh.js";
import { Responder, tellScreens } from "./responder.js";

// Playwright drives a stock Firefox by WebDriver BiDi. From 1.65 it needs a command that Debian's lacks.
const LAUNCH = {
  Chromium: () =>
    chromium.launch({
      executablePath: process.env.CHROMIUM,
      args: ["--use-fake-device-for-media-stream"],
    }),
  Firefox: () => firefox.launch({ channel: "moz-firefox", executablePath: process.env.FIREFOX }),
};

// With nodes inside, Firefox is left out, since it adds a fifth to the time. It has tests of its own
// there. Set BROWSERS=all after a change to the worker or its files. See `journal/browser-node.md`.
const BROWSERS = INSIDE && process.env.BROWSERS !== "all" ? ["Chromium"] : Object.keys(LAUNCH);

/** Declares a test once for each browser. Any other test runs in Chromium. */
export function testInEachBrowser(name, body) {
  for (const browser of BROWSERS)
    test(`${name}, in ${browser}`, (t) => body(Object.assign(t, { browser })));
}

/** Starts a browser that ends with `t`, and returns the way to open a node's app in it. */
export async function browse(t, prepare) {
  const browser = await LAUNCH[t.browser ?? "Chromium"]();
  const faults = [];
  t.after(async () => {
    if (!t.passed) await tellScreens(t, browser.contexts());
    await browser.close();
    assert.deepEqual(faults, []);
  });
  await prepare?.(browser);
  return ({ link }, options) => Responder.open(browser, link, faults, options);
}

/** A browser, and the mesh that `tidewater-drill demo` starts with `args`. Both end with `t`. */
export async function scene(t, args) {
  const mesh = await Mesh.start(...args);
  t.after(() => mesh.stop());
  const open = await browse(t, (browser) => args.includes("--browsers") && fill(t, mesh, browser));
  return { mesh, nodes: mesh.nodes, open };
}

/** A browser, and nodes with no relay before them, so that any program that `run` starts reaches them. */
export async function beside(t, count) {
  const folder = mkdtempSync(join(tmpdir(), "tidewater-"));
  const path = (program) => join(process.env.TIDEWATER_BIN, program);
  const children = [];
  function run(program, ...args) {
    start(program, args, "ignore");
  }
  function start(program, args, stdout) {
    const child = spawn(path(program), args, { stdio: ["ignore", stdout, "inherit"] });
    children.push({ child, exited: once(child, "exit") });
    return child;
  }
  t.after(async () => {
    children.forEach(({ child }) => child.kill("SIGKILL"));
    await Promise.all(children.map(({ exited }) => exited));
    rmSync(folder, { recursive: true });
  });
  const nodes = [];
  for (let index = 0; index < count; index++) {
    const data = join(folder, String(index));
    /** Starts its node, and gives what that publishes. */
    async function launch(api = "127.0.0.1:0", ...flags) {
      const ports = ["--listen", "127.0.0.1:0", "--api", api, ...flags];
      run("tidewater", "node", "--data", data, ...ports, "--no-discovery", "--log", "error");
      await until("a node has started", () => existsSync(join(data, "api.json")));
      return JSON.parse(readFileSync(join(data, "api.json")));
    }
    const node = Object.assign(new Node(await launch(), index), { data, launch });
    node.cli = (...args) => String(spawnSync(path("tidewater"), [...args, "--data", data]).stdout);
    node.spawn = (...args) => start("tidewater", [...args, "--data", data], "pipe");
    await node.api("PUT", "/me", { name: `Boat ${index + 1}` });
    nodes.push(node);
  }
  /** The cards of real identities whose nodes are never started. */
  function absent(names) {
    const rows = names.map((name, n) => `${name};127.1.${n >> 7}.${1 + (n & 127)}:9;`);
    writeFileSync(join(folder, "people.csv"), ["Name;Address;Groups", ...rows].join("\r\n"));
    const args = ["provision", join(folder, "people.csv"), "--out", join(folder, "kit"), "--json"];
    return JSON.parse(spawnSync(path("tidewater"), args).stdout).people.map(({ card }) => card);
  }
  return { nodes, run, absent, open: await browse(t) };
}

/** Makes an organisation, and returns the way to enrol a node in it. It ends with `t`. */
export function charter(t, name) {
  const folder = mkdtempSync(join(tmpdir(), "tidewater-"));
  t.after(() => rmSync(folder, { recursive: true }));
  writeFileSync(join(folder, "words"), "dry socks");
  const program = join(process.env.TIDEWATER_BIN, "tidewater");
  const start = ["charter", join(folder, "key"), "--passphrase-file", join(folder, "words")];
  const sign = (...args) => String(execFileSync(program, [...start, ...args])).trim();
  sign("create", name);
  return async (node, name, ...flags) => {
    const enrolment = sign("certify", await node.card(), "--name", name, ...flags);
    await node.api("PUT", "/organisation", { enrolment });
  };
}

/** A scene with one new node for each name. A node whose name is null is left without one. */
export async function cast(t, ...names) {
  const all = await scene(t, ["--bare", String(names.length), ...(INSIDE ? ["--browsers"] : [])]);
  for (const [index, name] of names.entries()) {
    if (name) await all.nodes[index].api("PUT", "/me", { name });
  }
  /** A node's app, open at a group. */
  all.openAt = async (node, group, options) => {
    const responder = await all.open(node, options);
    await responder.openGroup(group);
    return responder;
  };
  return all;
}
