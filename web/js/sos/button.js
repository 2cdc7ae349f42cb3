// @ts-check
// The button that calls for help. Every screen and dialog has it.

import { acceptedGroups, change, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { CommandDialog } from "../widgets/dialog.js";
import { hasSeat } from "../words/network.js";
import { raiseSos } from "./own.js";

/** The line that fills meanwhile is in `css/sos.css`. */
const HOLD_MS = 2000;

/** @type {ReturnType<typeof setTimeout> | undefined} */
let hold;
/** Whether the present press has sent it, so that its end is no tap. */
let hasSent = false;

/** @param {PointerEvent} event */
function press(event) {
  if (event.button !== 0) return;
  // A shaking hand may slide off it, and so may the button from under the hand.
  Object(event.currentTarget).setPointerCapture(event.pointerId);
  clearTimeout(hold);
  hasSent = false;
  hold = setTimeout(send, HOLD_MS);
  change({});
}

function send() {
  hasSent = true;
  letGo();
  navigator.vibrate?.([400]);
  raiseSos();
}

function letGo() {
  clearTimeout(hold);
  hold = undefined;
  change({});
}

/**
 * A key or a screen reader can't hold it, and a tap may be a first try. Those are asked.
 * @param {MouseEvent} event
 */
const tap = (event) => (!hasSent || event.detail === 0) && openDialog(Question);

const Question = () =>
  html`<${CommandDialog}
    title=${t.sos.ask}
    verb=${t.sos.send}
    danger
    command=${() => void raiseSos()}
  >
    <p>${t.sos.askNote}</p>
    <p class="hint">${t.sos.holdNote}</p>
  <//>`;

/** A page that has opened with its node away knows of no group, and keeps the call until that is back. */
export const SosButton = () =>
  ((!state.me && state.link === "down") || acceptedGroups().some(hasSeat)) &&
  html`<button
    type="button"
    class="sos-button"
    title=${t.sos.hold}
    onPointerDown=${press}
    onContextMenu=${(/** @type {Event} */ event) => event.preventDefault()}
    onClick=${tap}
  >
    <span>SOS</span>
  </button>`;

/** A thumb covers the button, so the middle of the screen says what is going on. */
export const HoldNote = () =>
  hold !== undefined && html`<p class="sos-hold" role="status">${t.sos.keepHolding}</p>`;

// On the window, since the screen may change under a press and take the button with it.
for (const end of ["pointerup", "pointercancel", "blur"])
  addEventListener(end, () => hold !== undefined && letGo());
