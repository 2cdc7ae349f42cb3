// @ts-check
// Enrolment as the phone sees it: a desk's code gives it a name, a certificate and groups. Only its card leaves it.

import { android, callDesk } from "../android/bridge.js";
import { openWillItRing } from "../android/will-it-ring.js";
import { api, hasOwnNode, sleep, wordsFor } from "../node/api.js";
import { useCommand } from "../node/hooks.js";
import { change, closeDialog, onChange, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useEffect, useState } from "../ui.js";
import { Logo } from "../views/welcome.js";
import { Dialog, Problem } from "../widgets/dialog.js";
import { Scanner } from "../widgets/scanner.js";
import { isolated } from "../words/text.js";
import { Placings } from "./placings.js";
import { store } from "../storage.js";

/** Where a code is kept until its last step, so that a reload on the way goes on with it. */
const KEPT = "enrolment";
/** Likewise its outcome, until the user has closed the dialog with the characters to compare. */
const DONE = "enrolment-done";
/** The key with which this browser has enrolled. */
const ENROLLED = "enrolled";
/** A desk that is out of range does not refuse, it only never answers. */
const PATIENCE_MS = 20_000;
/** Only Safari has this, and it is false outside the home screen, whose app has storage of its own. */
export const mustInstall = Reflect.get(navigator, "standalone") === false;

const canEnrol = hasOwnNode || android;

/**
 * The Android app is not from any desk, so it needs the whole link.
 * @param {string} link
 */
const codeIn = (link) =>
  android
    ? /^https:.*#enrol=.*\./.test(link) && link
    : link.startsWith(`${origin}/#enrol=`) && link.split("=")[1];

/** @param {string} code */
export const isPoster = (code) => /(^|#enrol=)poster(\.|$)/.test(code);

/** The code that this phone has been given, and has yet to finish with. */
export function deskCode() {
  const given = canEnrol && codeIn(location.href);
  // People scan the poster again to open the app.
  const isDone = given && isPoster(given) && localStorage.getItem(ENROLLED) === Object(state.me).id;
  return canEnrol && ((!isDone && given) || localStorage.getItem(KEPT));
}

/** @param {string | null} code */
export function keep(code) {
  if (code) store(KEPT, code);
  else localStorage.removeItem(KEPT);
  history.replaceState(history.state, "", location.pathname);
  change({});
}

/** @typedef {{ code: string, ticket?: string, name?: string }} Application */

/** @param {Application & { card?: string, is_admitted?: boolean }} application */
export async function askDesk(application) {
  const [method, headers] = ["POST", { "content-type": "application/json" }];
  const asked = android
    ? callDesk(application.code, application)
    : fetch("/enrol", { method, headers, body: JSON.stringify(application) }).then((it) =>
        it.json(),
      );
  const answer = await Promise.race([asked, sleep(PATIENCE_MS)]).catch(() => null);
  if (!answer) throw new Error(t.desk.outOfReach);
  if (answer.error) throw Object.assign(new Error(wordsFor(answer)), { code: answer.error });
  return answer;
}

/**
 * Takes every step that it can. Each is safe to repeat.
 * @param {Application} application
 * @returns {Promise<string | undefined>} The digits to show, if an officer has yet to approve it.
 */
export async function apply(application) {
  if (localStorage.getItem(KEPT) !== application.code) keep(application.code);
  // Whoever left the desk before the app's files were kept could never open it again.
  const isKept =
    android || (await Promise.race([navigator.serviceWorker?.ready, sleep(PATIENCE_MS)]));
  if (!isKept) throw new Error(t.desk.notKept);
  const first = await askDesk({ ...application, card: (await api.get("/me")).card });
  if (first.short_code) return first.short_code;
  const me = await api.post("/me/admission", first.admission);
  const last = await askDesk({ ...application, card: me.card, is_admitted: true });
  // The desk has restarted in between.
  if (last.short_code) return last.short_code;
  const outcome = {
    groups: last.groups,
    isApproved: isPoster(application.code),
    isReplacement: last.is_replacement,
  };
  change({ me });
  store(DONE, JSON.stringify(outcome));
  store(ENROLLED, me.id);
  keep(null);
  showDone(outcome);
  return undefined;
}

/** For the first screen of a phone that no link has opened. */
export function ScanAtDesk() {
  const [error, setError] = useState(null);
  /** @param {string} link */
  function take(link) {
    const code = codeIn(link);
    if (code) keep(code);
    else setError(t.desk.notItsCode);
  }
  return html`
    <p>${t.desk.scanNote}</p>
    <${Scanner} onCode=${take} />
    <${Problem} error=${error} />
  `;
}

/**
 * It takes a tap, so that a preview of the link does not use the code up.
 * @param {{ code: string }} props
 */
export function Enrol({ code }) {
  const { run, busy, error } = useCommand();
  const [offer, setOffer] = useState(null);
  const look = () => run(async () => setOffer(await askDesk({ code })));
  useEffect(() => void look(), []);

  const button = html`<button
    class="primary"
    disabled=${busy}
    onClick=${offer ? () => run(() => apply({ code })) : look}
  >
    ${offer || busy ? t.desk.enrolMe : t.desk.tryAgain}
  </button>`;
  return html`
    <main class="splash">
      <${Logo} />
      <h1>${offer ? t.desk.areYou(isolated(offer.name)) : t.desk.title}</h1>
      ${offer?.organisation && html`<p>${t.desk.joins(isolated(offer.organisation))}</p>`}
      ${offer && html`<${Placings} groups=${offer.groups} isReplacement=${offer.is_replacement} isOwn />`}
      <${Problem} error=${error} />
      ${mustInstall ? html`<p><b>${t.desk.installFirst}</b></p>` : button}
      <button disabled=${busy} onClick=${() => keep(null)}>${t.cancel}</button>
    </main>
  `;
}

/** @typedef {{ groups: import("./placings.js").Placing[], isApproved?: boolean, isReplacement?: boolean }} Outcome */

/** @param {Outcome} props */
const Done = ({ groups, isApproved, isReplacement }) => html`
  <${Dialog} title=${t.desk.done}>
    ${
      isApproved
        ? html`<p>${t.poster.youAre(isolated(Object(state.me).name))}</p>`
        : html`<p>${t.desk.compare} <code>${Object(state.me).id.slice(0, 8)}</code></p>`
    }
    <${Placings} groups=${groups} isReplacement=${isReplacement} isOwn />
    ${!android && html`<p class="hint">${t.desk.doesNotRing}</p>`}
    <button class="primary" onClick=${android ? openWillItRing : closeDialog}>${t.start}</button>
  <//>
`;

/** @type {Function | null} */
let doneDialog = null;

/** @param {Outcome} outcome */
const showDone = (outcome) => openDialog((doneDialog = () => html`<${Done} ...${outcome} />`));

onChange(() => {
  const kept = canEnrol && state.me && localStorage.getItem(DONE);
  // Release 0.3.0 kept only the groups.
  if (kept && !doneDialog) showDone(JSON.parse(kept[0] === "[" ? `{"groups":${kept}}` : kept));
  else if (kept && state.dialog !== doneDialog) localStorage.removeItem(DONE);
});
