// My groups, with what is unread in each.

import { openMyCard } from "../dialogs/my-card.js";
import { openNewGroup } from "../dialogs/names.js";
import { go, state } from "../state.js";
import { html } from "../ui.js";
import { Avatar } from "../widgets/avatar.js";
import { Icon, IconButton } from "../widgets/icon.js";
import { preview } from "../words/entries.js";
import { hasSeat } from "../words/network.js";
import { isolated, number } from "../words/text.js";
import { FirstSteps } from "./welcome.js";

const conversationOf = (group) => state.conversations[group.id] ?? {};

/** Unread urgent messages first, then by what this device got last: no one's clock has a say. */
function byAttention(a, b) {
  const [first, second] = [conversationOf(a), conversationOf(b)];
  const urgency = (second.urgent > 0) - (first.urgent > 0);
  return urgency || (second.last?.arrival ?? 0) - (first.last?.arrival ?? 0);
}

export const GroupList = () => html`
  <nav class="groups" aria-label="Groups">
    <div class="bar">
      <${Avatar} ...${state.me} />
      <h1>${isolated(state.me.name)}</h1>
      <${IconButton} icon="card" label="My card" onClick=${openMyCard} />
      <${IconButton} icon="add" label="New group" onClick=${openNewGroup} />
    </div>
    ${
      state.groups.length === 0
        ? html`<div class="splash"><${FirstSteps} /></div>`
        : html`<ul class="scroll">
            ${state.groups.toSorted(byAttention).map((group) => html`<${GroupRow} key=${group.id} group=${group} />`)}
          </ul>`
    }
  </nav>
`;

function GroupRow({ group }) {
  const { unread, urgent, last } = conversationOf(group);
  const line = hasSeat(group) ? last && preview(group, last) : "You are not a member";
  return html`
    <li>
      <button
        class="row"
        aria-current=${group.id === state.route.group}
        onClick=${() => go({ group: group.id })}
      >
        <${Avatar} id=${group.id} name=${group.name} />
        <span class="lines"><b>${isolated(group.name)}</b><small>${line}</small></span>
        ${
          unread > 0 &&
          html`<span class="badge ${urgent ? "urgent" : ""}">
            ${urgent > 0 && html`<${Icon} name="warning" />`}${number(unread)}
            <span class="unseen"> unread${urgent > 0 && `, ${urgent} urgent`}</span>
          </span>`
        }
      </button>
    </li>
  `;
}
