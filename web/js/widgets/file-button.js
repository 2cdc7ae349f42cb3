// @ts-check
// A button that has the user choose a file.

import { html, useRef } from "../ui.js";
import { Icon } from "./icon.js";

/** @param {{ label: string, disabled?: boolean, onFile: (file: File) => void }} props */
export function FileButton({ label, disabled, onFile }) {
  const picker = useRef();
  /** @param {{ target: HTMLInputElement }} event */
  function take({ target }) {
    const file = target.files?.[0];
    target.value = "";
    if (file) onFile(file);
  }
  return html`
    <button type="button" disabled=${disabled} onClick=${() => picker.current.click()}>
      <${Icon} name="up" />${label}
    </button>
    <input ref=${picker} type="file" hidden onChange=${take} />
  `;
}
