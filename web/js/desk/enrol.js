// @ts-check
// Enrolment as the phone sees it: a desk's code gives it a name, a certificate and groups. Only its card leaves it.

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
/** A desk that is out of range does not refuse, it only never answers. */
const PATIENCE_MS = 20_000;
/** Only Safari has this, and it is false outside the home screen, whose app has storage of its own. */
const mustInstall = Reflect.get(navigator, "standalone") === false;

/** @param {string} link */
const codeIn = (link) => link.startsWith(`${origin}/#enrol=`) && link.split("=")[1];

/** The code that this phone has been given, and has yet to finish with. */
export const deskCode = () => hasOwnNode && (codeIn(location.href) || localStorage.getItem(KEPT));

/** @param {string | null} code */
function keep(code) {
  if (code) store(KEPT, code);
  else localStorage.removeItem(KEPT);
  history.replaceState(history.state, "", location.pathname);
  change({});
}

/** @param {{ code: string, card?: string, is_admitted?: boolean }} application */
async function askDesk(application) {
  const [method, headers] = ["POST", { "content-type": "application/json" }];
  const asked = fetch("/enrol", { method, headers, body: JSON.stringify(application) });
  const answer = await Promise.race([asked.then((it) => it.json()), sleep(PATIENCE_MS)]).catch(
    () => null,
  );
  if (!answer || answer.error) throw new Error(answer ? wordsFor(answer) : t.desk.outOfReach);
  return answer;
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

  async function enrol() {
    keep(code);
    // Whoever left the desk before the app's files were kept could never open it again.
    const isKept = await Promise.race([navigator.serviceWorker?.ready, sleep(PATIENCE_MS)]);
    if (!isKept) throw new Error(t.desk.notKept);
    const { admission } = await askDesk({ code, card: (await api.get("/me")).card });
    const me = await api.post("/me/admission", admission);
    const { groups } = await askDesk({ code, card: me.card, is_admitted: true });
    change({ me });
    store(DONE, JSON.stringify(groups));
    keep(null);
    showDone(groups);
  }
  const button = html`<button
    class="primary"
    disabled=${busy}
    onClick=${offer ? () => run(enrol) : look}
  >
    ${offer || busy ? t.desk.enrolMe : t.desk.tryAgain}
  </button>`;
  return html`
    <main class="splash">
      <${Logo} />
      <h1>${offer ? t.desk.areYou(isolated(offer.name)) : t.desk.title}</h1>
      ${offer?.organisation && html`<p>${t.desk.joins(isolated(offer.organisation))}</p>`}
      ${offer && html`<${Placings} groups=${offer.groups} />`}
      <${Problem} error=${error} />
      ${mustInstall ? html`<p><b>${t.desk.installFirst}</b></p>` : button}
      <button disabled=${busy} onClick=${() => keep(null)}>${t.cancel}</button>
    </main>
  `;
}

/** @param {{ groups: import("./placings.js").Placing[] }} props */
const Done = ({ groups }) => html`
  <${Dialog} title=${t.desk.done}>
    <p>${t.desk.compare} <code>${Object(state.me).id.slice(0, 8)}</code></p>
    <${Placings} groups=${groups} />
    <p class="hint">${t.desk.doesNotRing}</p>
    <button class="primary" onClick=${closeDialog}>${t.start}</button>
  <//>
`;

/** @type {Function | null} */
let doneDialog = null;

/** @param {import("./placings.js").Placing[]} groups */
const showDone = (groups) => openDialog((doneDialog = () => html`<${Done} groups=${groups} />`));

onChange(() => {
  const groups = hasOwnNode && state.me && localStorage.getItem(DONE);
  if (groups && !doneDialog) showDone(JSON.parse(groups));
  else if (groups && state.dialog !== doneDialog) localStorage.removeItem(DONE);
});
