// @ts-check
// What the dialogs that send a message share.

import { newRetryKey } from "../node/api.js";
import { groupById, onChange } from "../state.js";
import { html, useState } from "../ui.js";

/** A second tap after a lost answer must not send it twice. */
export const useRetryKey = () => useState(newRetryKey)[0];

/** @type {Map<string, { group: string, start: string, text: string }>} */
const unfinished = new Map();
onChange(() =>
  unfinished.forEach(({ group }, name) => groupById(group) || unfinished.delete(name)),
);

/**
 * A dialog's text. A stray tap, Back or an urgent message can close that, so it is kept for as long as
 * the page lives, until it is sent or cancelled. It is not kept in place of a `start` that has changed since.
 * @type {(group: string, subject: string, start?: string) => { text: string, setText: (text: string) => void, onEnd: () => void }}
 */
export function useText(group, subject, start = "") {
  const name = `${group} ${subject}`;
  const [text, show] = useState(() => {
    const kept = unfinished.get(name) ?? { start, text: start };
    return kept.start === start ? kept.text : `${start}\n\n${kept.text}`.trim();
  });
  /** @param {string} text */
  const setText = (text) => (unfinished.set(name, { group, start, text }), show(text));
  return { text, setText, onEnd: () => void unfinished.delete(name) };
}

/** @param {{ label: string, rows?: string, text: string, setText: (text: string) => void }} props */
export function TextField({ label, rows = "3", text, setText }) {
  /** @param {{ target: HTMLTextAreaElement }} event */
  const onInput = ({ target }) => setText(target.value);
  return html`<label class="field">
    ${label}<textarea rows=${rows} dir="auto" value=${text} onInput=${onInput} autofocus />
  </label>`;
}
