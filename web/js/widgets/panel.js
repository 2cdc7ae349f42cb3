// The frame of whatever opens beside a conversation, or over it on a small screen.

import { SosButton } from "../sos/button.js";
import { go, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, isComposing, useLayoutEffect, useRef } from "../ui.js";
import { UnreadElsewhere } from "./badge.js";
import { IconButton } from "./icon.js";

export const closePanel = () => go({ group: state.route.group });

export function Panel({ title, children }) {
  const panel = useRef();
  useLayoutEffect(() => {
    const opener = document.activeElement;
    (panel.current.querySelector("[autofocus]") ?? panel.current.querySelector("h2")).focus();
    // On a small screen the opener can't take the focus until it is shown again.
    return () =>
      requestAnimationFrame(() => document.activeElement === document.body && opener.focus());
  }, []);
  return html`
    <aside
      class="panel"
      ref=${panel}
      aria-label=${title}
      onKeyDown=${(event) => event.key === "Escape" && !isComposing(event) && closePanel()}
    >
      <div class="bar">
        <h2 tabindex="-1">${title}</h2>
        <${UnreadElsewhere} />
        <${SosButton} />
        <${IconButton}
          icon="close"
          label=${state.route.group ? t.backToConversation : t.close}
          onClick=${closePanel}
        />
      </div>
      <div class="scroll">${children}</div>
    </aside>
  `;
}
