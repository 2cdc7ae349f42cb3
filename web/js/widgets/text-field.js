// @ts-check
// What the dialogs that send a message share.

import { html, useState } from "../ui.js";

/** A second tap after a lost answer must not send it twice. */
export const useRetryKey = () =>
  useState(() => crypto.getRandomValues(new Uint32Array(4)).join("-"))[0];

/** @param {{ label: string, rows?: string, text: string, setText: (text: string) => void }} props */
export function TextField({ label, rows = "3", text, setText }) {
  /** @param {{ target: HTMLTextAreaElement }} event */
  const onInput = ({ target }) => setText(target.value);
  return html`<label class="field">
    ${label}<textarea rows=${rows} dir="auto" value=${text} onInput=${onInput} autofocus />
  </label>`;
}
