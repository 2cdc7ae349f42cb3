// @ts-check
// The calls for help that are open. They stay above every screen, and above all orders, until someone closes them.

import { isRinging, silence } from "../alerts.js";
import { WhyWaiting } from "../conversation/banners.js";
import { openTypedPosition } from "../dialogs/position.js";
import { api } from "../node/api.js";
import { useCommand, useSettled } from "../node/hooks.js";
import { closeDialog, go, groupById, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { CommandDialog, Dialog, Problem } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { placeName } from "../words/entries.js";
import { isMe, listOf, nameOf, personIn, titleOf } from "../words/people.js";
import { ago, sentAt } from "../words/text.js";
import { calling, giveUpCalling, locateSosByHand, raiseSos } from "./own.js";

/**
 * @typedef {object} Call
 * @property {string} id
 * @property {string} caller
 * @property {number} raised_at_unix_s
 * @property {string[]} groups
 * @property {{ location: { position: object, accuracy_m: number | null }, age_s: number } | null} located
 * @property {string[]} responders
 * @property {boolean} has_responded
 * @property {boolean} response_waits
 * @property {string | null} passed_on_by
 * @property {boolean} is_unconfirmed
 * @property {{ reached: string[], is_with_carrier: boolean, held: { group: string, reason: string }[] } | null} progress
 */

/** @returns {Call[]} Those that wait for a tap first, and then the latest. */
function openCalls() {
  const rank = (/** @type {Call} */ it) => Number(isRinging(it.id));
  return [...state.sos].sort((a, b) => rank(b) - rank(a));
}

/** The user's own that nobody has closed, and that no group has. @param {Call} call */
const hasLapsed = (call) => call.groups.length === 0;

/** @type {(call: Call) => (other: Call) => boolean} */
const isThe = (call) => (other) => other.id === call.id;

/** @type {(call: Call) => any[]} */
const groupsOf = (call) => call.groups.flatMap((id) => groupById(id) ?? []);

/** @type {(call: Call) => { group: string, reason: string }[]} */
const heldGroups = (call) =>
  groupsOf(call).flatMap((it) => (it.waiting ? { group: it.id, reason: it.waiting } : []));

/**
 * The names of all its groups, as if of one.
 * @type {(call: Call, people: string[]) => any}
 */
function directory(call, people) {
  const groups = groupsOf(call);
  const members = people.flatMap((id) => groups.map((it) => personIn(it, id)).find(Boolean) ?? []);
  return { id: call.groups[0], members, former: [] };
}

/** @type {(call: Call, id: string) => string} */
const name = (call, id) => nameOf(directory(call, [id]), id);
/** @type {(call: Call, people: string[], most?: number) => string} */
const names = (call, people, most) => listOf(directory(call, people), people, most);

/** @param {Call} call */
const headingOf = (call) => (call.progress ? t.sos.yours : t.sos.from(name(call, call.caller)));

/**
 * The last answer stays while the node gives none, and what it says goes on ageing.
 * @param {Call} call
 */
function whereabouts({ located, progress }) {
  if (!located) return progress && calling.hasNoFix ? t.sos.noFix : t.sos.noPosition;
  const { position, accuracy_m } = located.location;
  const age = ago(located.age_s * 1000 + Math.max(0, Date.now() - state.sosAskedAt));
  const quality = accuracy_m ? `±${accuracy_m} m · ${age}` : age;
  return `${placeName(position)} · ${quality.replaceAll(" ", "\u00a0")}`;
}

/**
 * Who is coming, or else how far the user's own call has got.
 * @type {(call: Call, most?: number) => string}
 */
function outlook(call, most) {
  const { responders, progress } = call;
  if (call.response_waits) return t.sos.responseHeld;
  if (call.is_unconfirmed) return t.sos.unconfirmed;
  if (responders.length > 0) return t.sos.responding(names(call, responders, most));
  if (!progress) return t.sos.nobodyResponds;
  if (progress.reached.length > 0) return t.sos.reached(names(call, progress.reached, most));
  if (progress.held.length === call.groups.length) return t.sos.held;
  return progress.is_with_carrier ? t.sos.withCarrier : t.sos.reachedNobody;
}

/**
 * The user's own call, and the first of the others: neither may pass for the other, or hide it.
 * Dialogs about calls for help show some themselves.
 * @param {{ except?: (call: Call) => boolean }} props
 */
export function SosBar({ except = () => false }) {
  const calls = openCalls().filter((it) => !except(it));
  const shown = [calls.find((it) => it.progress), calls.find((it) => !it.progress)].flatMap(
    (it) => it ?? [],
  );
  const order = shown.map(({ id }) => id).join();
  const more = (/** @type {Call} */ it) => (it === shown.at(-1) ? calls.length - shown.length : 0);
  const isUntaken = calling.isWanted || calling.error;
  return html`
    ${isUntaken && html`<${Untaken} />`}
    ${shown.map((it) => html`<${CallRow} key=${it.id} call=${it} more=${more(it)} order=${order} />`)}
  `;
}

const Untaken = () =>
  html`<div class="sos-call">
    <p class="lines">
      <b>${calling.error ? t.sos.notSent : t.sos.sending}</b>
      <span class="wraps"
        >${calling.error} ${calling.error && calling.isWanted && t.sos.trying}</span
      >
    </p>
    ${calling.error && html`<div class="buttons"><button class="answer" onClick=${giveUpCalling}>${calling.isWanted ? t.sos.stopTrying : t.understood}</button></div>`}
  </div>`;

/** @param {{ call: Call, more?: number, order?: string }} props */
function CallRow({ call, more = 0, order }) {
  const [{ run, busy, error }, isSettled] = [useCommand(), useSettled(order)];
  if (hasLapsed(call)) return html`<${Lapsed} call=${call} isSettled=${isSettled} />`;
  const mayRespond = !isMe(call.caller) && !call.has_responded;
  const answer = () => (mayRespond ? run(() => respond(call)) : openClosing(call));
  return html`
    <div class="sos-call">
      <button class="row" onClick=${() => openCall(call)}>
        <${Icon} name="warning" />
        <span class="lines">
          <b class="beside"
            ><span class="cut">${headingOf(call)}</span
            ><time>${sentAt(call.raised_at_unix_s)}</time></b
          >
          <span class="wraps">${outlook(call)}</span>
          <span class="wraps whereabouts" aria-live="off">${whereabouts(call)}</span>
        </span>
      </button>
      <div class="buttons">
        ${more > 0 && html`<button class="more" onClick=${() => openDialog(CallList)}>${t.sos.more(more)}</button>`}
        <button class="answer" disabled=${busy || !isSettled} onClick=${answer}>
          ${mayRespond ? t.sos.respond : isMe(call.caller) ? t.sos.safe : t.sos.close}
        </button>
      </div>
      <${Problem} error=${error} />
    </div>
  `;
}

/** @param {{ call: Call, isSettled: boolean }} props */
const Lapsed = ({ call, isSettled }) =>
  html`<div class="sos-call">
    <button class="row" onClick=${() => silence(call.id)}>
      <${Icon} name="warning" />
      <span class="lines"
        ><b class="wraps">${t.sos.lapsed}</b><span class="wraps">${t.sos.lapsedNote}</span></span
      >
    </button>
    <div class="buttons">
      <button class="more" onClick=${() => openClosing(call)}>${t.sos.safe}</button>
      <button class="answer" disabled=${!isSettled} onClick=${() => (silence(call.id), raiseSos())}>
        ${t.sos.again}
      </button>
    </div>
  </div>`;

/** @param {Call} call */
function respond({ id }) {
  silence(id);
  return api.post(`/sos/${id}/respond`);
}

function CallList() {
  const calls = /** @type {Call[]} */ (state.sos);
  const order = calls.map(({ id }) => id).join();
  return html`<${Dialog} title=${t.sos.all} showsSos=${() => true}>
    ${calls.map((call) => html`<${CallRow} key=${call.id} call=${call} order=${order} />`)}
    ${calls.length === 0 && html`<p class="hint">${t.sos.isClosed}</p>`}
  <//>`;
}

/** @param {Call} call */
function openCall(call) {
  silence(call.id);
  openDialog(() => html`<${CallDialog} opened=${call} />`);
}

/** @param {{ opened: Call }} props */
function CallDialog({ opened }) {
  const { run, busy, error } = useCommand();
  // A new call of theirs may have taken its place, and is then above this.
  const call = openCalls().find(({ id }) => id === opened.id);
  const isRenewed = openCalls().some(({ caller }) => caller === opened.caller);
  if (!call || hasLapsed(call))
    return html`<${Dialog} title=${headingOf(opened)}
      >${!isRenewed && html`<p>${t.sos.isClosed}</p>`}<//
    >`;
  const { located, progress, passed_on_by } = call;
  /** @param {object} [more] */
  const show = (more) => () => (closeDialog(), go({ group: call.groups[0], ...more }));
  /** @param {{ group: string, reason: string }} held */
  const waits = ({ group, reason }) =>
    groupById(group) &&
    html`<div>
      <b>${t.sos.heldIn(titleOf(groupById(group)))}</b>
      <${WhyWaiting} group=${groupById(group)} reason=${reason} />
    </div>`;
  return html`<${Dialog} title=${headingOf(call)} showsSos=${isThe(call)}>
    <b>${outlook(call, Infinity)}</b>
    <p>${whereabouts(call)}</p>
    <p class="hint">
      ${t.sos.sentTo(sentAt(call.raised_at_unix_s), groupsOf(call).map(titleOf).join(", "))}
      ${passed_on_by && ` ${t.sos.passedOn(name(call, passed_on_by))}`}
    </p>
    ${progress?.held.map(waits)} ${call.response_waits && heldGroups(call).map(waits)}
    <${Problem} error=${error} />
    <div class="buttons even">
      ${located && html`<button onClick=${show({ panel: "map", spot: located.location.position })}>${t.map.show}</button>`}
      ${progress && html`<button onClick=${() => openTypedPosition((/** @type {object} */ it) => locateSosByHand(call.id, it))}>${t.map.type}</button>`}
      <button onClick=${show()}>${t.sos.write}</button>
      <button onClick=${() => openClosing(call)}>
        ${isMe(call.caller) ? t.sos.safe : t.sos.close}
      </button>
      ${!isMe(call.caller) && !call.has_responded && html`<button class="danger wide" disabled=${busy} onClick=${() => run(() => respond(call))}>${t.sos.respond}</button>`}
    </div>
  <//>`;
}

/** @param {Call} call */
function openClosing(call) {
  // Someone else may have been quicker.
  const close = () =>
    api
      .delete(`/sos/${call.id}`)
      .catch((error) => error.code === "no_open_sos" || Promise.reject(error));
  openDialog(
    () =>
      html`<${CommandDialog}
        title=${t.sos.closeQuestion}
        verb=${t.sos.close}
        showsSos=${isThe(call)}
        danger
        command=${close}
      >
        <p>${isMe(call.caller) ? t.sos.closeOwnNote : t.sos.closeNote(name(call, call.caller))}</p>
      <//>`,
  );
}
