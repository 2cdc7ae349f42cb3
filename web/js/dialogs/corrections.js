// @ts-check
// Correcting or withdrawing one's own message, and answering an order with "unable".

import { api } from "../node/api.js";
import { useAnswer } from "../node/hooks.js";
import { closeDialog, go, groupById, rememberPosition, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useState } from "../ui.js";
import { CommandDialog } from "../widgets/dialog.js";
import { PlaceField } from "../widgets/place-field.js";
import { TextField, useRetryKey, useText } from "../widgets/text-field.js";
import { asksMe, gistOf, messageOf, placeName } from "../words/entries.js";
import { isSamePlace } from "../words/here.js";
import { readMentions } from "../words/mentions.js";
import { mayWrite, othersIn } from "../words/network.js";
import { isMe, listOf, tagOf } from "../words/people.js";
import { parsePosition } from "../words/position.js";
import { isolated, wellFormed } from "../words/text.js";
import {
  answerOf,
  callsOff,
  fateOf,
  handoverOf,
  isVoid,
  lead,
  pinOf,
  revisionOf,
  sosOf,
} from "../words/versions.js";
import { openOn } from "./on-message.js";

/** @typedef {import("../words/versions.js").Message} Message */
/**
 * @typedef {object} Entry
 * @property {string} group
 * @property {unknown} what
 * @property {import("../words/versions.js").Fate | null} fate
 * @property {Message | null} replaces
 * @property {{ state: unknown } | null} delivery
 * @property {boolean} unable
 */

/** @param {Entry} entry */
const pathOf = (entry) => `/groups/${entry.group}/messages/${messageOf(entry).id}`;

/**
 * A message's versions, and the ways to change or decline it.
 * @param {{ entry: Entry }} props
 */
export function Changes({ entry }) {
  const [group, message] = [groupById(entry.group), messageOf(entry)];
  const isSettled = revisionOf(message)?.is_withdrawn && entry.fate?.state !== "rivalled";
  const holds = mayWrite(group) && !isVoid(entry.fate);
  const isFixed =
    callsOff(message) ||
    answerOf(message) ||
    pinOf(message) ||
    handoverOf(message) ||
    sosOf(message);
  const isMine = isMe(message.sender) && !isFixed && entry.delivery?.state !== "unsent";
  const mayChange = holds && isMine && !isSettled;
  const mayDecline = holds && asksMe(group, message) && !entry.unable;
  const later = entry.fate?.current[0];
  /** @param {string} id */
  const show = (id) => () => (closeDialog(), go({ group: entry.group, message: id }));
  /** @param {Function} Sheet */
  const open = (Sheet) => () => openOn(entry, Sheet);
  if (!(entry.fate || entry.replaces || mayChange || mayDecline)) return null;
  return html`
    ${entry.fate && html`<p class="problem">${fateOf(message, entry.fate)}. ${t.fateNotes[entry.fate.state]}</p>`}
    <div class="buttons even">
      ${later && html`<button onClick=${show(later)}>${t.showCurrent}</button>`}
      ${entry.replaces && html`<button onClick=${show(entry.replaces.id)}>${t.showReplaced}</button>`}
      ${mayChange && html`<button onClick=${open(Correct)}>${t.correct}</button>`}
      ${mayChange && html`<button onClick=${open(Withdraw)}>${message.content.acknowledge ? t.cancelOrder : t.withdraw}</button>`}
      ${mayDecline && html`<button onClick=${open(Unable)}>${t.changes.unable}</button>`}
    </div>
  `;
}

/** @param {Entry} entry */
export const openUnable = (entry) => openOn(entry, Unable);

/** @param {{ entry: Entry }} props */
function Unable({ entry }) {
  const { text, setText, onEnd } = useText(entry.group, `unable ${messageOf(entry).id}`);
  const retry_key = useRetryKey();
  const command = () =>
    api.post(`${pathOf(entry)}/unable`, { text: wellFormed(text.trim()), retry_key });
  return html`<${CommandDialog}
    title=${t.changes.unable}
    verb=${t.sendUnable}
    onEnd=${onEnd}
    command=${command}
    disabled=${isVoid(entry.fate)}
  >
    <p class="quoted-in-full" dir="auto">
      ${lead(messageOf(entry), entry.fate)}${gistOf(messageOf(entry))}
    </p>
    <${TextField} label=${t.reasonIfAny} ...${{ text, setText }} />
    <p class="hint">${t.unableNote}</p>
  <//>`;
}

/**
 * The node's drafts for changing a message, and the way to send one.
 * @param {Entry} entry
 */
function useDrafts(entry) {
  const [drafts, retry_key] = [useAnswer(`${pathOf(entry)}/correction`, state.link), useRetryKey()];
  /** @param {{ position?: object | null }} draft */
  async function send(draft) {
    await api.post(`/groups/${entry.group}/messages`, { ...draft, retry_key });
    // Distances are from the position that the user last gave, which this may have put right or taken back.
    if (isSamePlace(state.here?.position, messageOf(entry).content.position))
      rememberPosition(draft.position ? { ...state.here, position: draft.position } : null);
  }
  const { current = [], new_readers = [] } = drafts ?? {};
  /** @param {Message} it */
  const version = (it) => html`<p class="quoted-in-full" dir="auto">${lead(it)}${gistOf(it)}</p>`;
  const notes = html`
    ${current.length > 1 && html`<b>${t.replacesAll}</b>${current.map(version)}`}
    ${new_readers.length > 0 && html`<b>${t.newReaders(listOf(groupById(entry.group), new_readers))}</b>`}
  `;
  return { drafts, send, notes };
}

/** @param {{ entry: Entry }} props */
function Withdraw({ entry }) {
  const { drafts, send, notes } = useDrafts(entry);
  const { text, setText, onEnd } = useText(entry.group, `withdraw ${messageOf(entry).id}`);
  const { content } = messageOf(entry);
  const title = content.acknowledge ? t.cancelOrder : t.withdraw;
  const command = () => send({ ...drafts.withdrawal, text: wellFormed(text.trim()) });
  return html`<${CommandDialog}
    ...${{ title, command, onEnd }}
    verb=${title}
    danger
    disabled=${!drafts}
  >
    <p class="quoted-in-full" dir="auto">${gistOf(messageOf(entry))}</p>
    <${TextField} label=${t.reasonIfAny} ...${{ text, setText }} />
    ${notes}
    <p class="hint">${t.originalStays} ${content.acknowledge && t.cancellationAsks}</p>
  <//>`;
}

/** @param {{ entry: Entry }} props */
function Correct({ entry }) {
  const { drafts, send, notes } = useDrafts(entry);
  const [group, { content }] = [groupById(entry.group), messageOf(entry)];
  const placeBefore = content.position ? placeName(content.position) : "";
  const { text, setText, onEnd } = useText(
    entry.group,
    `correct ${messageOf(entry).id}`,
    content.text,
  );
  const [place, setPlace] = useState(placeBefore);
  const position = place === placeBefore ? content.position : parsePosition(place);
  // Whoever the original was for has to hear of its correction, even if that no longer names them.
  const { ids, strays } = readMentions(text, othersIn(group), content.mentions, tagOf);
  const mentions = [...new Set([...content.mentions, ...ids])];
  const isChanged = text !== content.text || place !== placeBefore || drafts?.current.length > 1;
  const saysSomething = text.trim() || position || drafts?.correction.extensions.length > 1;
  const isLost = place.trim() && !position;
  const isReady = drafts && isChanged && saysSomething && !isLost;
  const command = () =>
    send({ ...drafts.correction, text: wellFormed(text.trim()), position, mentions });
  const names = listOf(group, mentions, Infinity);
  const asked =
    content.acknowledge === "everyone" ? t.everyoneMustAcknowledge : t.mustAcknowledge(names);
  return html`<${CommandDialog}
    title=${t.correct}
    verb=${t.sendCorrection}
    onEnd=${onEnd}
    command=${command}
    disabled=${!isReady}
  >
    <${TextField} label=${t.correctedText} ...${{ text, setText }} />
    ${placeBefore && html`<${PlaceField} label=${t.correctedPosition} text=${place} setText=${setPlace} aria-invalid=${Boolean(isLost)} />`}
    ${isLost && html`<p class="problem">${t.noSuchPosition}</p>`}
    ${strays.length > 0 && html`<b>${t.mentionsNobody(strays.map(isolated).join(", "))}</b>`}
    ${content.acknowledge && html`<b>${asked}</b>`} ${notes}
    <p class="hint">${t.originalStays}</p>
  <//>`;
}
