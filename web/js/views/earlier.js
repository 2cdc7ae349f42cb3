// @ts-check
// Urgent messages and orders from before this device lost its data, or replaced another. The user may
// have dealt with them or never have seen them, so they are set apart, and wait for one tap together.
// After a lost disk, those that nothing shows to be read ring until then.

import { silence } from "../alerts.js";
import { api } from "../node/api.js";
import { acceptedGroups, closeDialog, go, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useEffect, useState } from "../ui.js";
import { CommandDialog } from "../widgets/dialog.js";
import { messageOf } from "../words/entries.js";
import { Result } from "./search.js";

/** @typedef {{ group: string, arrival: number, what: object }} Entry */

/** @returns {{ group: string, earlier_count: number }[]} */
const withEarlier = () =>
  acceptedGroups()
    .map(({ id }) => state.conversations[id])
    .filter((it) => Object(it).earlier_count > 0);

const countEarlier = () => withEarlier().reduce((sum, it) => sum + it.earlier_count, 0);

export function EarlierStrip() {
  if (countEarlier() === 0) return null;
  return html`<button class="strip" onClick=${() => openDialog(EarlierList)}>
    ${t.earlierCount(countEarlier())} <u>${t.lookOver}</u>
  </button>`;
}

async function allEarlier() {
  /** @type {Entry[]} */
  const all = [];
  for (
    let found = { entries: [], more: true, before: null };
    found.more;
    all.push(...found.entries)
  )
    found = await api.get("/app/search", { only: "earlier", before: found.before });
  return all;
}

function EarlierList() {
  const [entries, setEntries] = useState([]);
  useEffect(() => {
    let isCurrent = true;
    // If the node is down, the shell says so.
    allEarlier().then((all) => isCurrent && setEntries(all), Boolean);
    return () => (isCurrent = false);
  }, [countEarlier(), state.erasures, state.link]);
  useEffect(() => entries.forEach((/** @type {Entry} */ it) => silence(messageOf(it).id)));
  // One may have come since the list was drawn.
  async function dismiss() {
    for (const entry of entries)
      await api.delete(`/app/conversations/${entry.group}/pins/${messageOf(entry).id}`);
  }
  /** @param {Entry} entry */
  function row(entry) {
    function pick() {
      closeDialog();
      go({ group: entry.group, message: messageOf(entry).id });
    }
    return html`<${Result} key=${entry.arrival} entry=${entry} text="" everywhere pick=${pick} />`;
  }
  return html`
    <${CommandDialog} title=${t.earlierTitle} verb=${t.understood} command=${dismiss}>
      <p>${t.earlierNote}</p>
      <ul>
        ${entries.map(row)}
      </ul>
    <//>
  `;
}
