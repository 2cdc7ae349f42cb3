// @ts-check
// A row that switches something on and off.

import { html } from "../ui.js";

/** @param {{ label: string, note: string, isOn: boolean, onClick: () => unknown }} props */
export const Switch = ({ label, note, isOn, onClick }) => html`
  <button type="button" class="row" role="switch" aria-checked=${isOn} onClick=${onClick}>
    <span class="lines"><span>${label}</span><small class="wraps">${note}</small></span>
    <span class="switch" />
  </button>
`;
