// @ts-check
// What the steps of the set-up page share.

import { t } from "../strings/index.js";
import { html, useLayoutEffect, useRef } from "../ui.js";

const STEPS = 4;

/**
 * One screen. Its way on is a button that calls `onNext`, or without that submits the form `#step`.
 * @param {{ title: string, number?: number, verb?: string, disabled?: boolean, problem?: string,
 *   onBack?: () => void, onNext?: () => void, children: unknown }} props
 */
export function Step({ title, number, verb, disabled, problem, onBack, onNext, children }) {
  const heading = useRef();
  useLayoutEffect(() => (scrollTo(0, 0), heading.current.focus()), [title]);
  const form = onNext ? undefined : "step";
  return html`
    <main class="setup">
      <header>
        <img src="icon.svg" alt="" width="44" height="44" />
        <h1 ref=${heading} tabindex="-1">${title}</h1>
        ${number && html`<small>${t.setup.step(number, STEPS)}</small>`}
      </header>
      ${children}
      <footer>
        ${problem && html`<p class="problem" role="alert">${problem}</p>`}
        <div class="buttons">
          ${onBack && html`<button onClick=${onBack}>${t.setup.back}</button>`}
          ${verb && html`<button class="primary" form=${form} disabled=${disabled} onClick=${onNext}>${verb}</button>`}
        </div>
      </footer>
    </main>
  `;
}

/** @param {{ label: string, isOn: boolean, onChange: (isOn: boolean) => void }} props */
export function Tick({ label, isOn, onChange }) {
  return html`<label class="row">
    <input type="checkbox" checked=${isOn} onChange=${() => onChange(!isOn)} />
    <bdi>${label}</bdi>
  </label>`;
}

/** @param {{ label: string, value: string, options: string[][], onChange: (value: string) => void }} props */
export function Choice({ label, value, options, onChange }) {
  /** @param {{ target: HTMLSelectElement }} event */
  const take = ({ target }) => onChange(target.value);
  return html`<select aria-label=${label} value=${value} onChange=${take}>
    ${options.map(([value, text]) => html`<option value=${value}>${text}</option>`)}
  </select>`;
}

/** @param {{ label: string }} props */
export const Field = ({ label, ...rest }) =>
  html`<label class="field">${label}<input dir="auto" autocomplete="off" ...${rest} /></label>`;

/**
 * A form's handler, which is given its fields.
 * @type {(take: (fields: Record<string, string>) => void) => (event: SubmitEvent) => void}
 */
export const withFields = (take) => (event) => {
  event.preventDefault();
  take(Object(Object.fromEntries(new FormData(Object(event.target)))));
};
