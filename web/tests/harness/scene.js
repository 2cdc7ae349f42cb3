// What every browser test starts from, and what is checked after each.

import assert from "node:assert/strict";
import { chromium } from "playwright-core";
import { Mesh } from "./mesh.js";
import { Responder } from "./responder.js";

/** A browser, and the mesh that `tidewater-drill demo` starts with `args`. Both end with `t`. */
export async function scene(t, args) {
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  const faults = [];
  let mesh;
  t.after(async () => {
    await Promise.all([browser.close(), mesh?.stop()]);
    assert.deepEqual(faults, []);
  });
  mesh = await Mesh.start(...args);
  const open = ({ link }, options) => Responder.open(browser, link, faults, options);
  return { mesh, nodes: mesh.nodes, open };
}

/** A scene with one new node for each name. A node whose name is null is left without one. */
export async function cast(t, ...names) {
  const all = await scene(t, ["--bare", String(names.length)]);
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
