// @ts-check
// The poster as the phone sees it: type a name, show the officer six digits, and wait.

import { sleep } from "../node/api.js";
import { useCommand } from "../node/hooks.js";
import { state } from "../state.js";
import { store } from "../storage.js";
import { t } from "../strings/index.js";
import { html, useEffect, useState } from "../ui.js";
import { Logo } from "../views/welcome.js";
import { NameField, Problem } from "../widgets/dialog.js";
import { isolated } from "../words/text.js";
import { apply, askDesk, keep, mustInstall } from "./enrol.js";
import { ShortCode } from "./placings.js";

/** The secret by which the desk knows this phone's request. With the same one, a reload shows the same digits. */
const TICKET = "request-ticket";
/** The typed name, while the request is open. */
const NAME = "request-name";
const PAUSE_MS = 2000;
/** After these, asking again takes a tap. After any other the desk may only be slow, or out of range. */
const NEED_A_NEW_TICKET = ["turned_away", "ticket_taken", "desk_code_taken"];
const REFUSALS = [...NEED_A_NEW_TICKET, "too_many_requests", "no_poster", "bad_name"];

/** @param {{ code: string }} props */
export function AskToJoin({ code }) {
  const { run, error: unanswered } = useCommand();
  const [organisation, setOrganisation] = useState(undefined);
  const [name, setName] = useState(localStorage.getItem(NAME));
  const [{ digits, error, typed }, setAnswer] = useState({});
  const look = () => run(async () => setOrganisation((await askDesk({ code })).organisation));
  useEffect(() => void look(), []);

  useEffect(() => {
    let isOver = !name;
    const ticket = localStorage.getItem(TICKET) ?? crypto.randomUUID();
    store(TICKET, ticket);
    async function wait() {
      for (; !isOver; await sleep(PAUSE_MS)) {
        try {
          const digits = await apply({ code, ticket, name });
          if (!digits) return [NAME, TICKET].forEach((it) => localStorage.removeItem(it));
          if (!isOver) setAnswer({ digits });
        } catch (failure) {
          const { code: why, message } = Object(failure);
          if (isOver) return;
          setAnswer((/** @type {object} */ last) => ({ ...last, error: message, typed: name }));
          if (NEED_A_NEW_TICKET.includes(why)) localStorage.removeItem(TICKET);
          if (REFUSALS.includes(why)) return withdraw();
        }
      }
    }
    wait();
    return () => (isOver = true);
  }, [name]);

  function withdraw() {
    localStorage.removeItem(NAME);
    setName(null);
  }
  /** @param {SubmitEvent & { target: HTMLFormElement }} event */
  function submit(event) {
    event.preventDefault();
    const typed = String(new FormData(event.target).get("name")).trim();
    store(NAME, typed);
    setAnswer({});
    setName(typed);
  }
  const waiting = html`
    <div role="status">
      ${digits ? html`<${ShortCode} code=${digits} />` : html`<p>${t.connecting}</p>`}
    </div>
    <b dir="auto">${name}</b>
    <p>${t.poster.keepOpen}</p>
    <${Problem} error=${error} />
    <button onClick=${withdraw}>${t.poster.changeName}</button>
  `;
  const form = html`
    ${organisation && html`<p>${t.desk.joins(isolated(organisation))}</p>`}
    <form class="stack" onSubmit=${submit}>
      <${NameField} label=${t.poster.fullName} value=${typed ?? Object(state.me).name} />
      <${Problem} error=${error} />
      <button class="primary">${t.poster.ask}</button>
    </form>
  `;
  const before = mustInstall
    ? html`<p><b>${t.desk.installFirst}</b></p>`
    : unanswered &&
      html`<${Problem} error=${unanswered} />
        <button class="primary" onClick=${look}>${t.desk.tryAgain}</button>`;
  const isReady = organisation !== undefined && !mustInstall;
  return html`
    <main class="splash">
      <${Logo} />
      <h1>${name ? t.poster.showOfficer : t.welcome}</h1>
      ${name ? waiting : isReady ? form : before}
      ${!name && html`<button onClick=${() => keep(null)}>${t.cancel}</button>`}
    </main>
  `;
}
