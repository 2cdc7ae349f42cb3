// The screens before there is anything to read.

import { android } from "../android/bridge.js";
import { ScanAtDesk } from "../desk/enrol.js";
import { RestoreButton } from "../dialogs/backup.js";
import { openMyCard } from "../dialogs/my-card.js";
import { openNewGroup, setMyName } from "../dialogs/names.js";
import { hasOwnNode, onPhone } from "../node/api.js";
import { unsavedTexts } from "../node/drafts.js";
import { parcels } from "../node/held.js";
import { useCommand } from "../node/hooks.js";
import { hasTicket } from "../node/pass.js";
import { SosButton } from "../sos/button.js";
import { state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { NameField, Problem } from "../widgets/dialog.js";

export const Logo = () => html`<img src="icon.svg" alt="" width="72" height="72" />`;

export function Welcome() {
  const { run, busy, error } = useCommand();
  function submit(event) {
    event.preventDefault();
    run(() => setMyName(new FormData(event.target).get("name")));
  }
  return html`
    <main class="splash">
      <${Logo} />
      <h1>${t.welcome}</h1>
      ${(hasOwnNode || android) && html`<${ScanAtDesk} />`}
      <p>${t.welcomeNote}</p>
      <form class="stack" onSubmit=${submit}>
        <${NameField} label=${t.yourName} placeholder=${t.nameExample} />
        <${Problem} error=${error} />
        <button class="primary" disabled=${busy}>${t.start}</button>
      </form>
      <${RestoreButton} />
    </main>
  `;
}

/** A new link may be of another origin. What waits here gets there through the node, unless that has a new token. */
export function Locked() {
  const waiting = [...state.outbox.map(({ content }) => content.text), ...unsavedTexts()];
  const { count, areRefused } = parcels();
  const goesAlong = count > 0 && !areRefused;
  const texts = hasTicket && !goesAlong ? waiting.filter(Boolean) : [];
  return html`
    <main class="splash">
      <${Logo} />
      <h1>${t.needsLink}</h1>
      <p>${t.needsLinkNote}</p>
      ${goesAlong && html`<b>${t.parcelsWait(count)}</b>`}
      ${areRefused && texts.length === 0 && html`<p class="problem">${t.parcelsLost(count)}</p>`}
      ${texts.length > 0 && html`<p class="problem">${t.leftBehind}</p>`}
      ${texts.map((text) => html`<p class="wraps" dir="auto">${text}</p>`)}
    </main>
  `;
}

/** The app has opened from the browser's copy, and its node has not answered. */
export const Unreached = () => html`
  <main class="splash" aria-live="polite">
    <${Logo} />
    <h1>${state.link === "down" ? t.notConnected : t.connecting}</h1>
    ${
      state.link === "down" &&
      html`
        <p>${onPhone ? t.outOfReach : t.stopped}</p>
        ${onPhone && html`<p>${t.outOfReachNote}</p>`}
        <${SosButton} />
        ${state.outbox.length > 0 && html`<b>${t.unsentHere(state.outbox.length)}</b>`}
      `
    }
  </main>
`;

/** Whoever holds it may be a thief, so it shows nothing of the groups. Its data stays, in case the report is overturned. */
export const Lost = () => html`
  <main class="splash" role="alert">
    <${Logo} />
    <h1>${t.shutOutTitle}</h1>
    <p>${t.thisDeviceIsLost}</p>
    <p>${t.shutOutNote}</p>
  </main>
`;

const isReplacement = () =>
  state.organisation?.lost.some(({ replacements }) => replacements.includes(state.me.id));

export const FirstSteps = () => html`
  <h2>${isReplacement() ? t.awaitsConfirmation : t.noGroups}</h2>
  <p>${isReplacement() ? t.awaitsConfirmationNote : t.noGroupsNote}</p>
  <div class="stack">
    <button class="primary" onClick=${openMyCard}>${t.showMyCard}</button>
    <button onClick=${openNewGroup}>${t.startGroup}</button>
    ${android && !isReplacement() && html`<${ScanAtDesk} />`}
    <${RestoreButton} />
  </div>
`;

export const NoGroupOpen = () => html`
  <main class="splash">
    <${Logo} />
    <p>${state.groups.length > 0 ? t.chooseGroup : t.conversationsHere}</p>
  </main>
`;
