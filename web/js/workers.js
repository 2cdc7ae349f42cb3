// @ts-check
// The page's one way to name a script. It runs first, so that a node inside the page opens while the
// rest of the app loads.

import { gate, serviceWorker } from "./node/gate.js";
import { startOwnNode } from "./own/node.js";

const WORKERS = [serviceWorker, "/js/own/worker.js"];

const policy = /** @type {any} */ (globalThis).trustedTypes?.createPolicy("worker", {
  createScriptURL: (/** @type {string} */ path) => WORKERS.find((it) => it === path),
});

/** @type {(path: string) => string} */
export const trust = (path) => policy?.createScriptURL(path) ?? path;

if (gate) startOwnNode(trust);
