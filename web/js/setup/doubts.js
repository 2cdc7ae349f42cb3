// @ts-check
// The questions about what a spreadsheet may mean in two ways.

import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { isolated } from "../words/text.js";
import { Choice } from "./parts.js";

/** How many rows or texts a question names. */
const MOST_NAMED = 8;

/** @param {(string | number)[]} all */
const someOf = (all) =>
  all.slice(0, MOST_NAMED).join(", ") + (all.length > MOST_NAMED ? ", …" : "");

/** @param {Pick<import("./columns.js").SheetProps, "reading" | "choose">} props */
export function Doubts({ reading: { choices, doubts }, choose }) {
  /** @param {import("./box.js").Doubt} doubt */
  function row({ id, matter, texts, rows, answer }) {
    const named = someOf(texts.map((it) => `“${isolated(it)}”`));
    const question = Object(t.setup.doubts)[matter](named);
    const given = choices.answers[id] ?? answer;
    const options = [
      ["true", t.setup.yes],
      ["false", t.setup.no],
    ];
    /** @param {string} it */
    const take = (it) => choose({ answers: { ...choices.answers, [id]: it === "true" } });
    return html`<tr key=${id}>
      <td>${question}<small>${t.setup.rows(someOf(rows))}</small></td>
      <td>
        <${Choice}
          label=${question}
          value=${String(given)}
          options=${given === null ? [["null", t.setup.answer], ...options] : options}
          onChange=${take}
        />
      </td>
    </tr>`;
  }
  return (
    doubts.length > 0 &&
    html`<section aria-label=${t.setup.questions}>
      <h2>${t.setup.questions}</h2>
      <table>
        <tbody>
          ${doubts.map(row)}
        </tbody>
      </table>
    </section>`
  );
}
