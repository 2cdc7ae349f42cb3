// Dialogs, on the browser's own element: it traps the focus, closes on Escape and gives the focus back.

import { useCommand } from "../node/hooks.js";
import { SosBar } from "../sos/bar.js";
import { HoldNote, SosButton } from "../sos/button.js";
import { change, closeDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useLayoutEffect, useRef } from "../ui.js";
import { PinnedBar } from "../views/pinned.js";
import { IconButton } from "./icon.js";

/** A dialog covers the page, so it has the pinned messages, but for those that it `shows` itself. */
export function Dialog({ title, shows, showsSos, children }) {
  const dialog = useRef();
  useLayoutEffect(() => {
    const element = dialog.current;
    element.showModal();
    change({ isCovered: true });
    return () => {
      element.close();
      change({ isCovered: false });
    };
  }, []);
  // Only the backdrop is the element itself: its contents fill it.
  const onMouseDown = (event) => event.target === dialog.current && closeDialog();
  return html`
    <dialog
      ref=${dialog}
      aria-labelledby="dialog-title"
      onCancel=${closeDialog}
      onMouseDown=${onMouseDown}
    >
      <div class="stack">
        <div class="dialog-head">
          <h2 id="dialog-title">${title}</h2>
          <${IconButton} icon="close" label=${t.close} onClick=${closeDialog} />
          <${SosButton} />
          <div role="alert"><${SosBar} except=${showsSos} /><${PinnedBar} except=${shows} /></div>
        </div>
        ${children}
      </div>
      <${HoldNote} />
    </dialog>
  `;
}

/** In a long dialog it could be out of sight. */
const reveal = (element) =>
  element?.closest("dialog") && element.scrollIntoView({ block: "nearest" });

export const Problem = ({ error }) =>
  error && html`<p class="problem" role="alert" ref=${reveal}>${error}</p>`;

/** A dialog that ends in one command. It stays open, with the reason, if the command fails. It calls `onEnd` once that is done, or cancelled. */
export function CommandDialog({
  title,
  verb,
  danger,
  disabled,
  command,
  onEnd,
  children,
  ...rest
}) {
  const { run, busy, error } = useCommand();
  async function submit(event) {
    event.preventDefault();
    const self = state.dialog;
    const fields = Object.fromEntries(new FormData(event.target));
    if (!(await run(() => command(fields)))) return;
    onEnd?.();
    if (state.dialog === self) closeDialog();
  }
  return html`
    <${Dialog} title=${title} ...${rest}>
      <form class="stack" onSubmit=${submit}>
        ${children}
        <${Problem} error=${error} />
        <div class="buttons">
          <button type="button" onClick=${() => (onEnd?.(), closeDialog())}>${t.cancel}</button>
          <button class=${danger ? "danger" : "primary"} disabled=${busy || disabled}>
            ${verb}
          </button>
        </div>
      </form>
    <//>
  `;
}

export const NameField = ({ label, value, placeholder }) => html`
  <label class="field">
    ${label}
    <input
      name="name"
      dir="auto"
      defaultValue=${value}
      placeholder=${placeholder}
      maxlength="160"
      autocomplete="off"
      required
      autofocus
    />
  </label>
`;
