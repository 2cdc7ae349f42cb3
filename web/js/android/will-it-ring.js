// @ts-check
// "Will it ring?": what the Android app needs of its phone, and a trial of the alarm while that is locked.

import { openDialog } from "../state.js";
import { t } from "../strings/index.js";
import { html, useEffect, useState } from "../ui.js";
import { Dialog } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { android } from "./bridge.js";

/** Without these an alarm may go unheard. */
const VITAL = ["notifications", "battery", "volume", "wifi"];
const USEFUL = ["position", "camera", "microphone"];
/** Android does not say when a setting changes. */
const LOOK_EVERY_MS = 1000;

/** @returns {import("./bridge.js").Status} */
function useStatus() {
  const [status, setStatus] = useState(() => android.status());
  useEffect(() => {
    const timer = setInterval(() => document.hidden || setStatus(android.status()), LOOK_EVERY_MS);
    return () => clearInterval(timer);
  }, []);
  return JSON.parse(status);
}

export const openWillItRing = () => openDialog(WillItRing);

function WillItRing() {
  const { granted, trial } = useStatus();
  // The trial's notification may be one of the things that are not allowed.
  useEffect(() => () => android.endTrial(), []);
  /** @param {string} need */
  const row = (need) => html`
    <button class="row" disabled=${granted[need]} onClick=${() => android.ask(need)}>
      <${Icon} name=${granted[need] ? "check" : "warning"} />
      <span class="lines">
        <span>${t.android.needs[need]}</span>
        <small class="wraps">${granted[need] ? t.android.isSet : t.android.mend[need]}</small>
      </span>
    </button>
  `;
  return html`
    <${Dialog} title=${t.android.willItRing}>
      <div>${VITAL.map(row)}</div>
      <button class="primary" disabled=${trial === "waiting"} onClick=${() => android.tryAlarm()}>
        ${t.android.tryAlarm}
      </button>
      <p role="status">${trial && t.android.trial[trial]}</p>
      <div>${USEFUL.map(row)}</div>
      <p class="hint">${t.android.experimental}</p>
    <//>
  `;
}

/** Stays on every screen for as long as the phone may not ring. */
export function RingWarning() {
  const { granted } = useStatus();
  if (VITAL.every((need) => granted[need])) return null;
  return html`<button class="strip" onClick=${openWillItRing}>${t.android.mayNotRing}</button>`;
}

/** For the user's own card. */
export const AndroidRows = () => html`
  <button class="row" onClick=${openWillItRing}>
    <${Icon} name="warning" />${t.android.willItRing}
  </button>
  <button class="row" onClick=${() => android.shareApp()}>
    <${Icon} name="arrow" />${t.android.shareApp}
  </button>
`;
