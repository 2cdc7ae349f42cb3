// @ts-check
// The boxes and couriers that this device uses.

import { api } from "../node/api.js";
import { useCommand } from "../node/hooks.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { Problem } from "../widgets/dialog.js";
import { Scanner } from "../widgets/scanner.js";
import { ago, isolated } from "../words/text.js";

/**
 * @typedef {object} Carrier
 * @property {string} id
 * @property {string} name
 * @property {boolean} is_named
 * @property {string} state
 * @property {number | null} visited_s_ago
 */

/** @param {{ carriers: Carrier[] }} props */
export function Carriers({ carriers }) {
  const { run, busy, error } = useCommand();
  /** @param {string} card */
  const name = (card) => run(() => api.post("/mail/carriers", { card }));

  /** @param {{ target: HTMLInputElement }} event */
  async function takeText({ target }) {
    if (target.value.trim() && (await name(target.value))) target.value = "";
  }

  /** @param {Carrier} carrier */
  const row = ({ id, name, is_named, state, visited_s_ago }) => html`
    <li class="beside apart" key=${id}>
      <span class="lines">
        <b>${isolated(name)}</b>
        <small class="wraps">
          ${t.mail.states[state]}
          ${visited_s_ago !== null && t.mail.lastExchange(ago(1000 * visited_s_ago))}
        </small>
      </span>
      ${
        is_named &&
        html`<button
          disabled=${busy}
          onClick=${() => run(() => api.delete(`/mail/carriers/${id}`))}
        >
          ${t.mail.forget}
        </button>`
      }
    </li>
  `;
  return html`
    <h3>${t.mail.byCarrier}</h3>
    <p class="hint">${t.mail.carriersNote}</p>
    ${
      carriers.length > 0 &&
      html`<ul>
          ${carriers.map(row)}
        </ul>
        <button disabled=${busy} onClick=${() => run(() => api.post("/mail/visits"))}>
          ${t.mail.exchange}
        </button>`
    }
    <label class="field">
      ${t.mail.pasteCard}
      <input placeholder="tidewater:…" autocomplete="off" onInput=${takeText} />
    </label>
    <${Scanner} onCode=${name} />
    <${Problem} error=${error} />
  `;
}
