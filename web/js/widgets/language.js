// @ts-check

import { LANGUAGES, chooseLanguage, language, t } from "../strings/index.js";
import { html } from "../ui.js";

export function LanguageChoice() {
  /** @param {[string, { languageName: string }]} entry */
  const chip = ([code, { languageName }]) => html`
    <button
      class="chip"
      lang=${code}
      aria-pressed=${code === language}
      onClick=${() => chooseLanguage(code)}
    >
      ${languageName}
    </button>
  `;
  return html`
    <div role="group" aria-label=${t.language}>
      <h3 class="caption">${t.language}</h3>
      <div class="chips">${Object.entries(LANGUAGES).map(chip)}</div>
    </div>
  `;
}
