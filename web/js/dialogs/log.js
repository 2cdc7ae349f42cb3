// @ts-check
// The station's log for a period: as a page to print, as a spreadsheet, and as a list to mark entries in.

import { api, request } from "../node/api.js";
import { saveFile, showPage } from "../node/commands.js";
import { useAnswer, useCommand } from "../node/hooks.js";
import { acceptedGroups, openDialog } from "../state.js";
import { store } from "../storage.js";
import { language, t } from "../strings/index.js";
import { html, useRef, useState } from "../ui.js";
import { Dialog, Problem } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { partnerIn, titleOf } from "../words/people.js";
import { isolated, sentAt } from "../words/text.js";

/**
 * @typedef {object} Line One entry, as `/v1/log` gives it.
 * @property {string} id
 * @property {string} group_name
 * @property {string} from
 * @property {string} text
 * @property {string[]} notes
 * @property {number | null} sent_at_unix_s
 * @property {number | null} arrived_at_unix_s
 * @property {boolean} is_marked
 */

/** So many more entries are listed with each tap. */
const LINES_AT_A_TIME = 50;
/** So many groups' IDs fit in a request. */
const MOST_NAMED = 1500;

/**
 * What was last typed. It is kept in memory alone, since a browser's storage is not encrypted.
 * @type {Record<string, string>}
 */
let typed = { form: "309", zone: Intl.DateTimeFormat().resolvedOptions().timeZone };

/** Where it is stored, by their IDs, which groups were ticked. */
const TICKED = "log-groups";

/** @returns {Record<string, boolean>} */
const ticked = () => JSON.parse(localStorage.getItem(TICKED) ?? "{}");

/**
 * Whoever has left out a private conversation would not have a new one printed unasked.
 * @param {any} group
 */
function isTicked(group, known = ticked()) {
  /** @param {any} it */
  const isKeptPrivate = (it) => partnerIn(it) && known[it.id] === false;
  return known[group.id] ?? !(partnerIn(group) && acceptedGroups().some(isKeptPrivate));
}

export const openLog = () => openDialog(() => html`<${LogDialog} />`);

/** @param {HTMLFormElement} form */
function remember(form) {
  const fields = new FormData(form);
  const groups = fields.getAll("groups");
  const filled = [...fields].filter(([, value]) => value).map(([name, it]) => [name, String(it)]);
  typed = Object.fromEntries(filled);
  const choices = acceptedGroups().map(({ id }) => [id, groups.includes(id)]);
  store(TICKED, JSON.stringify(Object.fromEntries(choices)));
  return groups;
}

/** @param {HTMLFormElement} form */
function queryOf(form) {
  const groups = new Set(remember(form));
  if (groups.size === 0) throw new Error(t.log.noGroup);
  // A browser gives half a date as none.
  if ([...form.querySelectorAll("input")].some((it) => it.validity.badInput))
    throw new Error(t.log.halfATime);
  const query = Object.entries({ ...typed, language }).filter(([name]) => name !== "groups");
  /** @type {string[]} */
  const others = acceptedGroups().flatMap((/** @type {{ id: string }} */ { id }) =>
    groups.has(id) ? [] : [id],
  );
  // Naming them is safer, since a group may come meanwhile, but thousands fit in no URL.
  if (groups.size <= MOST_NAMED) query.push(["groups", [...groups].join()]);
  else if (others.length > 0) query.push(["without", others.join()]);
  return Object.fromEntries(query);
}

/**
 * @param {HTMLFormElement} form
 * @param {string} format
 * @returns {Promise<Blob>}
 */
async function fetchLog(form, format) {
  const query = new URLSearchParams({ ...queryOf(form), format });
  return (await request("GET", `/log?${query}`)).blob();
}

/** @param {HTMLFormElement} form */
const openPage = (form) => showPage(() => fetchLog(form, "html"), `ICS-${typed.form}.html`);

/** @param {HTMLFormElement} form */
async function saveSheet(form) {
  saveFile(await fetchLog(form, "csv"), `ICS-${typed.form}.csv`);
}

/** @param {{ name: string, type?: string }} props */
const Field = ({ name, type = "text" }) => html`
  <label class="field">
    ${t.log.fields[name]}
    <input name=${name} type=${type} dir="auto" maxlength="200" defaultValue=${typed[name]} />
  </label>
`;

function LogDialog() {
  const { run, busy, error } = useCommand();
  const form = useRef();
  const [lines, setLines] = useState(null);
  /** @param {HTMLFormElement} form */
  async function list(form) {
    setLines(null);
    setLines((await api.get("/log", { ...queryOf(form), form: "309" })).lines);
  }
  /** @type {(label: string, work: (form: HTMLFormElement) => Promise<void>, kind?: string) => unknown} */
  const button = (label, work, kind) => html`
    <button
      type="button"
      class=${kind}
      disabled=${busy}
      onClick=${() => run(() => work(form.current))}
    >
      ${label}
    </button>
  `;
  /** @param {[string, string]} choice */
  const kind = ([value, label]) => html`
    <label class="row">
      <input
        type="radio"
        name="form"
        value=${value.slice(-3)}
        defaultChecked=${value.endsWith(typed.form)}
      />${label}
    </label>
  `;
  /** @param {{ id: string }} group */
  const choice = (group) => html`
    <label class="row" key=${group.id}>
      <input
        type="checkbox"
        name="groups"
        value=${group.id}
        defaultChecked=${isTicked(group)}
      />${titleOf(group)}
    </label>
  `;
  return html`
    <${Dialog} title=${t.log.title}>
      <form
        class="stack"
        ref=${form}
        onChange=${() => remember(form.current)}
        onSubmit=${(/** @type {Event} */ it) => it.preventDefault()}
      >
        <div role="radiogroup" aria-label=${t.log.form}>
          ${Object.entries(t.log.forms).map(kind)}
        </div>
        <${Field} name="incident" />
        <${Field} name="from" type="datetime-local" />
        <${Field} name="to" type="datetime-local" />
        <p class="hint">${t.log.periodHint}</p>
        <details>
          <summary class="row"><${Icon} name="down" />${t.groups}</summary>
          ${acceptedGroups().map(choice)}
        </details>
        <details>
          <summary class="row"><${Icon} name="down" />${t.log.more}</summary>
          <div class="stack">
            ${["zone", "net", "operator", "prepared_by", "position", "agency"].map((name) => html`<${Field} name=${name} />`)}
          </div>
        </details>
        ${button(t.log.choose, list)} ${lines && html`<${Lines} lines=${lines} />`}
        <p class="hint">${t.exportNote}</p>
        <${Problem} error=${error} />
        <div class="buttons">
          ${button(t.log.saveSheet, saveSheet)} ${button(t.log.openPage, openPage, "primary")}
        </div>
      </form>
    <//>
  `;
}

/**
 * The latest first.
 * @param {{ lines: Line[] }} props
 */
function Lines({ lines }) {
  const [count, setCount] = useState(LINES_AT_A_TIME);
  /** @param {Line} line */
  function row({
    id,
    is_marked,
    group_name,
    from,
    text,
    notes,
    sent_at_unix_s,
    arrived_at_unix_s,
  }) {
    const time = sent_at_unix_s ?? arrived_at_unix_s;
    const about = [time !== null && sentAt(time), isolated(group_name), from && isolated(from)];
    return html`
      <${Mark} key=${id} id=${id} isMarked=${is_marked}>
        <span class="lines"
          ><b dir="auto">${text || notes.join("; ")}</b
          ><small>${about.filter(Boolean).join(" · ")}</small></span
        >
      <//>
    `;
  }
  return html`
    <div role="group" aria-label=${t.log.choose}>
      ${lines.length === 0 ? html`<p>${t.log.nothing}</p>` : lines.slice(-count).reverse().map(row)}
    </div>
    ${lines.length > count && html`<button type="button" onClick=${() => setCount(count + LINES_AT_A_TIME)}>${t.log.earlier}</button>`}
  `;
}

/**
 * It shows what the node has, and so goes back if a change was not taken.
 * @param {{ id: string, isMarked: boolean, children: unknown }} props
 */
function Mark({ id, isMarked, children }) {
  const { run, error } = useCommand();
  const [isOn, setOn] = useState(isMarked);
  async function toggle() {
    const path = `/log/marks/${id}`;
    setOn(!isOn);
    if (!(await run(() => (isOn ? api.delete(path) : api.put(path))))) setOn(isOn);
  }
  return html`
    <label class="row"
      ><input type="checkbox" checked=${isOn} onChange=${toggle} />${children}</label
    >
    <${Problem} error=${error} />
  `;
}

/**
 * For the dialog about one message.
 * @param {{ id: string }} props
 */
export function MessageMark({ id }) {
  const known = useAnswer(`/log/marks/${id}`, 0);
  return known && html`<${Mark} id=${id} isMarked=${known.is_marked}>${t.log.mark}<//>`;
}
