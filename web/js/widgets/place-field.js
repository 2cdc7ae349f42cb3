// @ts-check
// A field for a typed position. It says how that is read, so that a slip is seen before it is sent.

import { state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { NOTATIONS, parsePosition, wayTo } from "../words/position.js";

/** @param {{ label: string, text: string, setText: (text: string) => void }} props Any others are the input's. */
export function PlaceField({ label, text, setText, ...others }) {
  const position = parsePosition(text);
  const way = position && state.here && wayTo(state.here.position, position);
  /** @param {{ target: HTMLInputElement }} event */
  const onInput = ({ target }) => setText(target.value);
  return html`
    <label class="field">
      ${label}<input autocomplete="off" value=${text} onInput=${onInput} ...${others} />
    </label>
    <p class="hint" aria-live="polite">
      ${position && t.readAs(NOTATIONS.degrees(position))} ${way && t.fromLastPosition(way)}
    </p>
  `;
}
