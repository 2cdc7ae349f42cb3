// @ts-check
// What is wrong with this device, above every screen. Only the most urgent shows, until the user asks for all.

import { android } from "../android/bridge.js";
import { RingWarning } from "../android/will-it-ring.js";
import { HeldAnswers } from "../conversation/banners.js";
import { deskCode } from "../desk/enrol.js";
import { WaitingStrip } from "../desk/poster.js";
import { onPhone } from "../node/api.js";
import { EvictionWarning, GateWarning } from "../own/views.js";
import { state } from "../state.js";
import { t } from "../strings/index.js";
import { classes, html, useState } from "../ui.js";
import { IconButton } from "../widgets/icon.js";
import { DamageWarning, DiskWarning } from "./disk.js";
import { EarlierStrip } from "./earlier.js";
import { Warnings } from "./warnings.js";

/** The style hides all but the first. One that a tap ends comes before those that last, which would hide it for good. */
export function Strips() {
  const [isOpen, setOpen] = useState(false);
  return html`
    <div class=${classes({ strips: true, open: isOpen })}>
      <div tabindex="0">
        ${state.link === "down" && state.me && html`<p class="strip">${onPhone ? t.outOfReach : t.stopped}</p>`}
        ${Object(state.disk).is_read_only && html`<p class="strip">${t.faults.readOnly}</p>`}
        ${state.link === "up" && state.trouble && html`<p class="strip">${state.trouble}</p>`}
        <${DamageWarning} />
        <${EarlierStrip} />
        <${HeldAnswers} />
        <${WaitingStrip} />
        <${GateWarning} />
        ${android && html`<${RingWarning} />`}
        <${Warnings} />
        <${DiskWarning} />
        ${!deskCode() && html`<${EvictionWarning} />`}
      </div>
      <${IconButton}
        icon=${isOpen ? "up" : "dots"}
        label=${t.allWarnings}
        aria-expanded=${isOpen}
        onClick=${() => setOpen(!isOpen)}
      />
    </div>
  `;
}
