// The whole page: which screen is shown, and what lies on top of it.

import { Conversation } from "../conversation/conversation.js";
import { change, go, groupById, state } from "../state.js";
import { classes, html } from "../ui.js";
import { Icon, IconButton } from "../widgets/icon.js";
import { gist } from "../words/entries.js";
import { nameOf } from "../words/people.js";
import { isolated } from "../words/text.js";
import { GroupList } from "./group-list.js";
import { Locked, NoGroupOpen, Welcome } from "./welcome.js";

export function App() {
  showTitle();
  return html`
    <div role="alert">
      ${state.link === "down" && html`<p class="strip">Tidewater has stopped on this device. Reconnecting…</p>`}
      ${state.alerts.length > 0 && html`<${UrgentAlert} />`}
    </div>
    <${Screen} />
    ${state.dialog && html`<${state.dialog} />`}
    <p class="unseen" role="status">${state.announcement}</p>
  `;
}

function Screen() {
  if (state.link === "locked") return html`<${Locked} />`;
  if (!state.me) return null;
  if (!state.me.name) return html`<${Welcome} />`;
  const group = groupById(state.route.group);
  return html`
    <div
      class=${classes({ shell: true, "in-group": group, "in-panel": group && state.route.panel })}
    >
      <${GroupList} />
      ${group ? html`<${Conversation} key=${group.id} group=${group} />` : html`<${NoGroupOpen} />`}
    </div>
  `;
}

/** The oldest urgent message that the user has not answered for. It stays until they do. */
function UrgentAlert() {
  const [{ group: id, message }, ...rest] = state.alerts;
  const group = groupById(id);
  const dismiss = () => change({ alerts: rest });
  function open() {
    dismiss();
    go({ group: id, message: message.id });
  }
  return html`
    <div class="urgent-alert">
      <button class="row" onClick=${open}>
        <${Icon} name="warning" />
        <span class="lines">
          <b
            >Urgent in
            ${isolated(group?.name ?? "a new group")}${rest.length > 0 && `, and ${rest.length} more`}</b
          >
          <span>${nameOf(group, message.sender)}: ${gist(message.content)}</span>
        </span>
      </button>
      <${IconButton} icon="close" label="Dismiss" onClick=${dismiss} />
    </div>
  `;
}

function showTitle() {
  const unread = Object.values(state.conversations).reduce((sum, each) => sum + each.unread, 0);
  const title = `${state.alerts.length > 0 ? "URGENT · " : ""}${unread ? `(${unread}) ` : ""}Tidewater`;
  // Not an effect: those wait for a frame, and a hidden tab, where the title matters, draws none.
  if (document.title !== title) document.title = title;
}
