// @ts-check
// The first step: which column is which.

import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { isolated } from "../words/text.js";
import { Choice, Field, Step, Tick } from "./parts.js";

/**
 * @typedef {object} SheetProps
 * @property {import("./box.js").Reading} reading
 * @property {(changes: import("./box.js").Choices) => Promise<void>} choose
 * @property {boolean} busy
 * @property {string} [problem]
 * @property {() => void} onBack
 * @property {() => void} onNext
 */

/** The choices that are guessed anew with another row of headings, or another sheet. */
const FORGOTTEN = { columns: undefined, leads: undefined };

/** @type {(at: number) => string} */
const letterOf = (at) =>
  (at < 26 ? "" : letterOf(Math.floor(at / 26) - 1)) + String.fromCharCode(65 + (at % 26));

/** @param {SheetProps} props */
export function Columns({ reading, choose, busy, problem, ...ways }) {
  const { choices, sheets, columns, lead_words } = reading;
  const purposes = Object.entries(t.setup.purposes);
  const hasNames = choices.columns.some((it) => it === "name" || it === "last_name");

  /** @type {(column: typeof columns[0], at: number) => unknown} */
  function row({ heading, samples }, at) {
    const title = heading || t.setup.column(letterOf(at));
    /** @param {string} purpose */
    function take(purpose) {
      const next = choices.columns.map((it, other) => (other === at ? purpose || null : it));
      const decidesLeads = [purpose, choices.columns[at]].some((it) => /lead|role/.test(it ?? ""));
      choose({ columns: next, ...(decidesLeads && { leads: undefined }) });
    }
    return html`<tr key=${at}>
      <th scope="row"><bdi>${title}</bdi></th>
      <td><small>${samples.map(isolated).join(", ")}</small></td>
      <td>
        <${Choice}
          label=${title}
          value=${choices.columns[at] ?? ""}
          options=${[["", t.setup.unread], ...purposes]}
          onChange=${take}
        />
      </td>
    </tr>`;
  }
  /** @param {string} word */
  function leadWord(word) {
    const others = choices.leads.filter((it) => it !== word);
    /** @param {boolean} isOn */
    const take = (isOn) => choose({ leads: isOn ? [...others, word] : others });
    return html`<${Tick} label=${word} isOn=${choices.leads.includes(word)} onChange=${take} />`;
  }
  /** @param {string} at */
  const takeSheet = (at) =>
    choose({
      table: Number(at),
      heading_row: undefined,
      corrections: {},
      same_people: [],
      answers: {},
      ...FORGOTTEN,
    });
  /** @param {{ target: HTMLInputElement }} event */
  const takeRow = ({ target }) =>
    target.reportValidity() && choose({ heading_row: Number(target.value), ...FORGOTTEN });
  return html`
    <${Step}
      title=${t.setup.columns}
      number=${1}
      verb=${t.setup.next}
      disabled=${busy || !hasNames || Boolean(problem)}
      problem=${problem ?? (!hasNames && t.setup.needsNames)}
      ...${ways}
    >
      <p>${t.setup.columnsNote}</p>
      <table>
        <thead>
          <tr>
            <th>${t.setup.heading}</th>
            <th>${t.setup.samples}</th>
            <th>${t.setup.purpose}</th>
          </tr>
        </thead>
        <tbody>
          ${columns.map((it, at) => (it.heading || it.samples.length > 0) && row(it, at))}
        </tbody>
      </table>
      ${!choices.columns.includes("team") && html`<p class="hint">${t.setup.noTeams}</p>`}
      ${!choices.columns.includes("camp") && html`<p class="hint">${t.setup.noCamps}</p>`}
      ${!reading.lines.some((it) => it.facts.is_lead) && html`<p class="hint">${t.setup.noLeads}</p>`}
      ${
        lead_words.length > 0 &&
        html`<div role="group" aria-labelledby="leads">
          <h2 id="leads">${t.setup.whoLeads}</h2>
          <div class="ticks">${lead_words.map(leadWord)}</div>
          <p class="hint">${t.setup.leadsNote}</p>
        </div>`
      }
      <div class="cards">
        ${
          sheets.length > 1 &&
          html`<label class="field">
            ${t.setup.sheet}
            <${Choice}
              label=${t.setup.sheet}
              value=${String(choices.table)}
              options=${sheets.map((name, at) => [String(at), name])}
              onChange=${takeSheet}
            />
          </label>`
        }
        <${Field}
          label=${t.setup.headingRow}
          type="number"
          min="0"
          max="9999"
          required
          key=${choices.heading_row}
          defaultValue=${choices.heading_row}
          onChange=${takeRow}
        />
      </div>
    <//>
  `;
}
