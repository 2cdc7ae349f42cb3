// My groups, with what is unread in each; and below them, without a sound, strangers' requests.

import { isHeldUp } from "../conversation/banners.js";
import { listedPartOf, partsOf } from "../conversation/doubles.js";
import { MenuRow } from "../dialogs/menu.js";
import { openMyCard } from "../dialogs/my-card.js";
import { openNewGroup } from "../dialogs/names.js";
import { OrdersRow } from "../dialogs/orders.js";
import { draftOf } from "../node/drafts.js";
import { NOT_THEIRS, stalledIn } from "../node/outbox.js";
import { SosButton } from "../sos/button.js";
import { acceptedGroups, go, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Avatar } from "../widgets/avatar.js";
import { Badge } from "../widgets/badge.js";
import { IconButton } from "../widgets/icon.js";
import { gist, messageOf, preview } from "../words/entries.js";
import { deliveryMark, hasSeat } from "../words/network.js";
import { faceOf, nameOf, partnerIn, titleOf } from "../words/people.js";
import { isolated } from "../words/text.js";
import { inviterOf } from "./request.js";
import { FirstSteps } from "./welcome.js";

const conversationOf = (group) => state.conversations[group.id] ?? {};

/** Unread urgent messages first, then by what this device got last: no one's clock has a say. */
function byAttention(a, b) {
  const [first, second] = [conversationOf(a), conversationOf(b)];
  const urgency = (second.urgent > 0) - (first.urgent > 0);
  return urgency || (second.last?.arrival ?? 0) - (first.last?.arrival ?? 0);
}

export function GroupList() {
  const requests = state.groups.filter((group) => group.is_request);
  const rows = (groups) => html`
    <ul>
      ${groups.map((group) => html`<${GroupRow} key=${group.id} group=${group} />`)}
    </ul>
  `;
  return html`
    <nav class="groups" aria-label=${t.groups}>
      <div class="bar">
        <${Avatar} ...${state.me} />
        <h1>${isolated(state.me.name)}</h1>
        <${IconButton}
          icon="search"
          label=${t.searchAll}
          onClick=${() => go({ panel: "search" })}
        />
        <${IconButton} icon="card" label=${t.myCard} onClick=${openMyCard} />
        <${IconButton} icon="add" label=${t.newGroup} onClick=${openNewGroup} />
        <${SosButton} />
      </div>
      ${
        state.groups.length === 0
          ? html`<div class="splash"><${FirstSteps} /></div>
              <${MenuRow} />`
          : html`<div class="scroll">
              ${rows(
                acceptedGroups()
                  .filter((it) => listedPartOf(it).id === it.id)
                  .sort(byAttention),
              )}
              ${acceptedGroups().some(hasSeat) && html`<${OrdersRow} />`}
              <${MenuRow} />
              ${
                requests.length > 0 &&
                html`<h2 class="section">${t.requests}</h2>
                  ${rows(requests)}`
              }
            </div>`
      }
    </nav>
  `;
}

function secondLine(group) {
  if (group.is_request) return t.requestFrom(nameOf(group, inviterOf(group)));
  const unsent = stalledIn(group.id).filter(({ error }) => error?.code !== NOT_THEIRS);
  if (unsent.length > 0) return `${t.unsentCount(unsent.length)}: ${gist(unsent.at(-1).content)}`;
  const waiting =
    group.replacements.length + group.waiting_list.length + group.waiting_singly.length;
  if (group.other_side) return t.otherSide.preview;
  if (group.changed_by_lost) return t.changed.preview;
  if (group.may_bring_back || waiting > 0) return t.someoneWaits;
  if (!hasSeat(group)) return t.notAMember;
  const { last, unread } = conversationOf(group);
  if (last?.delivery?.state.waiting) {
    const why = isHeldUp(group) ? t.waitsForTap : deliveryMark(group, last.delivery).short;
    return `${why} · ${gist(messageOf(last).content)}`;
  }
  const { content } = draftOf(group.id);
  const isLeftOff = content.text.trim() && !unread && group.id !== state.route.group;
  return isLeftOff ? t.draft(gist(content)) : last && preview(group, last);
}

function GroupRow({ group }) {
  return html`
    <li>
      <button
        class="row"
        aria-current=${partsOf(group).some(({ id }) => id === state.route.group)}
        onClick=${() => go({ group: group.id })}
      >
        <${Avatar} ...${faceOf(group)} isGroup=${!partnerIn(group)} />
        <span class="lines"><b>${titleOf(group)}</b><small>${secondLine(group)}</small></span>
        ${!group.is_request && html`<${Badge} ...${conversationOf(group)} />`}
      </button>
    </li>
  `;
}
