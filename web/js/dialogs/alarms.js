// When an urgent message will be heard and when it won't, and the two settings that bear on it.

import { canStayAwake, stayAwake } from "../device.js";
import { openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { Dialog } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";

export const openAlarms = () => openDialog(Alarms);

const Alarms = () => html`
  <${Dialog} title=${t.alarms}>
    <p><b>${t.lockedPhone}</b></p>
    <p>${t.lockedPhoneNote}</p>
    <div>
      ${canStayAwake && html`<${StayAwake} />`}
      <${Notifications} />
    </div>
    <p class="hint">${t.installNote}</p>
  <//>
`;

// Off by default, since a lit screen drains the battery. It gains an alarm that is sure to ring,
// where a sleeping page may not. Neither was measured, nor tried on a real phone. Turn it on while
// on watch. See `journal/phone.md`.
const StayAwake = () => html`
  <button
    class="row"
    role="switch"
    aria-checked=${state.staysAwake}
    onClick=${() => stayAwake(!state.staysAwake)}
  >
    <span class="lines"
      ><span>${t.stayAwake}</span><small class="wraps">${t.stayAwakeNote}</small></span
    >
    <span class="switch" />
  </button>
`;

// Off until the user allows it, as browsers demand. It gains word of an urgent message while the
// page is out of sight but awake, which was not measured. Turn it on wherever the app is not always
// in front. See `journal/phone.md`.
function Notifications() {
  const [permission, setPermission] = useState(globalThis.Notification?.permission ?? "denied");
  if (permission !== "default") return html`<p class="hint">${t.notifications[permission]}</p>`;
  return html`
    <button class="row" onClick=${() => Notification.requestPermission().then(setPermission)}>
      <${Icon} name="warning" />${t.allowNotifications}
    </button>
  `;
}
