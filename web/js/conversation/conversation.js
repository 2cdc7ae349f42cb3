// One group's screen: its heading, what the network is doing, the timeline and the composer.

import { go, state } from "../state.js";
import { html, useLayoutEffect, useRef, useState } from "../ui.js";
import { MembersPanel } from "../views/members.js";
import { NetworkPanel } from "../views/network.js";
import { SearchPanel } from "../views/search.js";
import { Avatar } from "../widgets/avatar.js";
import { IconButton } from "../widgets/icon.js";
import { hasSeat, reach } from "../words/network.js";
import { isolated } from "../words/text.js";
import { Banners } from "./banners.js";
import { Composer } from "./composer.js";
import { Timeline } from "./timeline.js";

const PANELS = { members: MembersPanel, network: NetworkPanel, search: SearchPanel };

export function Conversation({ group }) {
  const main = useRef();
  const timeline = useRef();
  const [replyTo, setReplyTo] = useState(null);
  const { route } = state;
  const conversation = state.conversations[group.id];
  const SidePanel = PANELS[route.panel];
  const toggle = (panel) => () =>
    go({ group: group.id, panel: route.panel === panel ? null : panel });

  function pick(message) {
    const coveredByPanel = main.current.offsetParent === null;
    go({ group: group.id, panel: coveredByPanel ? null : route.panel, message });
  }
  useLayoutEffect(() => {
    if (route.message) timeline.current?.showMessage(route.message);
  }, [route]);

  return html`
    <main class="conversation" ref=${main}>
      <div class="bar">
        <${IconButton} class="round back" icon="back" label="All groups" onClick=${() => go({})} />
        <${Avatar} id=${group.id} name=${group.name} />
        <div class="lines">
          <h1>${isolated(group.name)}</h1>
          <button class="link reach" title="Network and keys" onClick=${toggle("network")}>
            ${state.link === "up" ? reach(group) : "Not connected"}
          </button>
        </div>
        <${IconButton}
          icon="search"
          label="Search"
          aria-expanded=${route.panel === "search"}
          onClick=${toggle("search")}
        />
        <${IconButton}
          icon="people"
          label="Members and settings"
          aria-expanded=${route.panel === "members"}
          onClick=${toggle("members")}
        />
      </div>
      <${Banners} group=${group} />
      ${
        conversation
          ? html`<${Timeline}
              ref=${timeline}
              group=${group}
              conversation=${conversation}
              revision=${state.revision}
              onReply=${setReplyTo}
            />`
          : html`<div class="splash"><p>Sorting the messages…</p></div>`
      }
      ${
        hasSeat(group)
          ? html`<${Composer}
              group=${group}
              replyTo=${replyTo}
              onReply=${setReplyTo}
              onSend=${() => timeline.current?.showEnd()}
            />`
          : html`<p class="composer hint closed">
              You are not a member any more. To come back, ask a member to add you again.
            </p>`
      }
    </main>
    ${SidePanel && html`<${SidePanel} group=${group} onPick=${pick} />`}
  `;
}
