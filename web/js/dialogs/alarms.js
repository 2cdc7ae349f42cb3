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

function Notifications() {
  const [permission, setPermission] = useState(globalThis.Notification?.permission ?? "denied");
  if (permission !== "default") return html`<p class="hint">${t.notifications[permission]}</p>`;
  return html`
    <button class="row" onClick=${() => Notification.requestPermission().then(setPermission)}>
      <${Icon} name="warning" />${t.allowNotifications}
    </button>
  `;
}
