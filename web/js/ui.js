// The one door to the view library. A template's `${values}` only ever become text or attribute
// values, so nothing that a peer sends can become markup.

import htm from "../vendor/htm/htm.js";
import { h } from "../vendor/preact/preact.js";

export { Component, createRef, render } from "../vendor/preact/preact.js";
export { useEffect, useId, useLayoutEffect, useRef, useState } from "../vendor/preact/hooks.js";

const build = htm.bind(h);
const folded = new WeakMap();

/** A line break in a template is a space, as in HTML. Left to itself, htm would drop it. */
export function html(strings, ...values) {
  if (!folded.has(strings)) {
    const source = strings.join("\0").trim();
    folded.set(strings, source.replace(/\s*\n\s*/g, " ").split("\0"));
  }
  return build(folded.get(strings), ...values);
}

/**
 * Whether a key belongs to an input method, where Enter picks a word and Escape drops it. Safari ends
 * the composition first, and then only the code tells.
 */
export const isComposing = (event) => event.isComposing || event.keyCode === 229;

/** A class attribute from `{ name: whether }`. */
export const classes = (names) =>
  Object.keys(names)
    .filter((name) => names[name])
    .join(" ");
