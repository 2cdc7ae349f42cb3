// @ts-check
// Where a node inside the page finds a gate. A desk serves another file in place of this one.

/** @type {string | null} */
export const gate = null;

export const serviceWorker = "/worker.js";
