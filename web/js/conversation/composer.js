// Where messages are written, and where they show until the node has taken them.

import { openSharePosition } from "../dialogs/position.js";
import { discard, refused, send } from "../node/outbox.js";
import { state } from "../state.js";
import { classes, html, useLayoutEffect, useRef, useState } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { Icon, IconButton } from "../widgets/icon.js";
import { gist } from "../words/entries.js";
import { whom } from "../words/people.js";
import { coordinates } from "../words/position.js";
import { number } from "../words/text.js";

const MAX_TEXT_BYTES = 16 * 1024;
const EMPTY = { text: "", urgent: false, position: null };
const touchScreen = matchMedia("(pointer: coarse)");

/** By group. They stay in memory: the browser's storage is not encrypted. */
const drafts = new Map();

export function Composer({ group, replyTo, onReply, onSend }) {
  const box = useRef();
  const [draft, setDraft] = useState(drafts.get(group.id) ?? EMPTY);
  drafts.set(group.id, draft);
  const edit = (fields) => setDraft((latest) => ({ ...latest, ...fields }));
  const text = draft.text.trim().toWellFormed();
  const excess = new TextEncoder().encode(text).length - MAX_TEXT_BYTES;
  const ready = (text || draft.position) && excess <= 0;

  useLayoutEffect(() => {
    // Merely opening a group should not bring up a keyboard that hides half of it.
    if (replyTo || (!touchScreen.matches && top === self)) box.current.focus();
  }, [replyTo]);
  useLayoutEffect(() => {
    box.current.style.height = "auto";
    if (draft.text) box.current.style.height = `${box.current.scrollHeight}px`;
  }, [draft.text]);

  function submit(event) {
    event.preventDefault();
    if (!ready) return;
    send(group.id, { ...draft, text, reply_to: replyTo?.id });
    setDraft(EMPTY);
    onReply(null);
    onSend();
    box.current.focus();
  }
  function onKeyDown(event) {
    if (event.key === "Escape") onReply(null);
    // While composing, Enter picks a character in scripts that are typed through an input method.
    if (event.key === "Enter" && !event.shiftKey && !event.isComposing && !touchScreen.matches)
      submit(event);
  }
  function takeBack(item) {
    discard(item);
    edit({ ...item.content, text: `${item.content.text}\n${draft.text}`.trim() });
  }

  const label = draft.urgent ? "Urgent message" : "Message";
  return html`
    <form class=${classes({ composer: true, urgent: draft.urgent })} onSubmit=${submit}>
      <${Outbox} group=${group} onTakeBack=${takeBack} />
      ${replyTo && html`<${Attached} icon="reply" title="Replying to ${whom(group, replyTo.sender)}" line=${gist(replyTo.content)} onRemove=${() => onReply(null)} />`}
      ${draft.position && html`<${Attached} icon="pin" title="Your position" line=${coordinates(draft.position)} onRemove=${() => edit({ position: null })} />`}
      <${Problem}
        error=${excess > 0 && `This is ${number(excess)} bytes too long. Send it in several parts.`}
      />
      <div class="controls">
        <${IconButton}
          icon="pin"
          label="Share my position"
          onClick=${() => openSharePosition((position) => edit({ position }))}
        />
        <${IconButton}
          icon="warning"
          label="Urgent"
          aria-pressed=${draft.urgent}
          onClick=${() => edit({ urgent: !draft.urgent })}
        />
        <textarea
          ref=${box}
          rows="1"
          dir="auto"
          aria-label=${label}
          placeholder=${label}
          value=${draft.text}
          onInput=${(event) => edit({ text: event.target.value })}
          onKeyDown=${onKeyDown}
        />
        <${IconButton}
          type="submit"
          class="round ${draft.urgent ? "danger" : "primary"}"
          icon="up"
          label="Send"
          disabled=${!ready}
        />
      </div>
    </form>
  `;
}

const Attached = ({ icon, title, line, onRemove }) => html`
  <div class="attached">
    <${Icon} name=${icon} />
    <span class="lines"><b>${title}</b><small>${line}</small></span>
    <${IconButton} icon="close" label="Leave this out" onClick=${onRemove} />
  </div>
`;

/** Shown only once the node has failed to take a message; as a rule it takes one at once. */
function Outbox({ group, onTakeBack }) {
  const stalled = state.outbox.some((item) => item.error);
  const why = ({ error }) =>
    error?.status ? error.message : "Only on this page. Keep it open, and it will be sent.";
  const row = (item) => html`
    <div key=${item.key} class="attached">
      <${Icon} name=${refused(item) ? "warning" : "clock"} />
      <span class="lines"
        ><b>${gist(item.content)}</b><small class="wraps">Not sent. ${why(item)}</small></span
      >
      ${refused(item) && html`<button type="button" onClick=${() => onTakeBack(item)}>Edit</button>`}
    </div>
  `;
  return html`<div class="outbox" role="status">
    ${stalled && state.outbox.filter((item) => item.group === group.id).map(row)}
  </div>`;
}
