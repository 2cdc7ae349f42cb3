// @ts-check
// Dialogs about one message. Each follows it by its ID, and so shows a correction, and ends with an expiry.

import { api } from "../node/api.js";
import { closeDialog, groupById, openDialog, state } from "../state.js";
import { html, useEffect, useRef, useState } from "../ui.js";
import { messageOf } from "../words/entries.js";

/** @typedef {{ group: string, what: unknown }} Entry */

/**
 * Opens `Sheet`, and gives it the entry as that is at each moment.
 * @type {(entry: Entry, Sheet: Function) => void}
 */
export const openOn = (entry, Sheet) =>
  openDialog(() => groupById(entry.group) && html`<${Followed} first=${entry} Sheet=${Sheet} />`);

/** @param {{ first: Entry, Sheet: Function }} props */
function Followed({ first, Sheet }) {
  const [[entry, setEntry], turns] = [useState(first), useRef({ asked: 0, shown: 0 }).current];
  const { id } = messageOf(first);
  useEffect(() => {
    const [self, turn] = [state.dialog, ++turns.asked];
    /** @param {{ entries: Entry[] }} page */
    function show({ entries }) {
      if (turn < turns.shown || state.dialog !== self) return;
      turns.shown = turn;
      const latest = entries.find((it) => messageOf(it)?.id === id);
      if (latest) setEntry(latest);
      else closeDialog();
    }
    // If the node is away, it is asked again when that is back.
    api.get(`/app/conversations/${first.group}/entries`, { message: id }).then(show, Boolean);
  }, [state.erasures, state.revision]);
  return html`<${Sheet} entry=${entry} />`;
}
