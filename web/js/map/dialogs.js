// @ts-check
// Putting a marker on the map, taking one off, and choosing for how long to share one's location.

import { FIX_TIMEOUT_MS } from "../dialogs/position.js";
import { api } from "../node/api.js";
import { openDialog } from "../state.js";
import { t } from "../strings/index.js";
import { html, useEffect, useState } from "../ui.js";
import { CommandDialog, NameField } from "../widgets/dialog.js";
import { PlaceField } from "../widgets/place-field.js";
import { useRetryKey } from "../widgets/text-field.js";
import { placeName } from "../words/entries.js";
import { fromDegrees, parsePosition } from "../words/position.js";
import { span, wellFormed } from "../words/text.js";
import { givenByHand, startSharing } from "./sharing.js";

const HOURS = { all: [1, 4, 8, 12, 24], usual: 8 };

/** @typedef {{ id: string }} Group */

/**
 * With no position, as from a map that shows no place yet, it offers the device's own.
 * @type {(group: Group, position: object | null) => void}
 */
export const openMarker = (group, position) =>
  openDialog(() => {
    const retry_key = useRetryKey();
    const [place, setPlace] = useState(position ? placeName(position) : "");
    const [status, setStatus] = useState(position ? "" : t.locating);
    /** @param {GeolocationPosition} fix */
    function offer({ coords }) {
      const found = placeName(fromDegrees(coords.latitude, coords.longitude));
      setPlace((/** @type {string} */ typed) => typed || found);
      setStatus(t.map.ownPlace(found, Math.ceil(coords.accuracy)));
    }
    useEffect(() => {
      const options = { enableHighAccuracy: true, timeout: FIX_TIMEOUT_MS };
      if (!position)
        navigator.geolocation.getCurrentPosition(offer, () => setStatus(t.noFix), options);
    }, []);
    /** @param {Record<string, string>} fields */
    function command({ name, symbol }) {
      const [text, position] = [wellFormed(name.trim()), parsePosition(place)];
      if (!position) throw new Error(t.noSuchPosition);
      return api.post(`/groups/${group.id}/messages`, {
        text,
        position,
        extensions: [{ marker: { symbol } }],
        retry_key,
      });
    }
    return html`<${CommandDialog} title=${t.map.marker} verb=${t.map.put} command=${command}>
      <${NameField} label=${t.map.label} />
      <label class="field">
        ${t.map.symbol}
        <select name="symbol">
          ${Object.entries(t.map.symbols).map(([value, name]) => html`<option value=${value}>${name}</option>`)}
        </select>
      </label>
      <${PlaceField} label=${t.positionField} text=${place} setText=${setPlace} required />
      ${status && html`<p class="hint" role="status">${status}</p>`}
    <//>`;
  });

/** @type {(group: Group, marker: { id: string, original: string, text: string }) => void} */
export const openUnmark = (group, { id, original, text }) =>
  openDialog(() => {
    const draft = {
      text: "",
      reply_to: id,
      extensions: [{ unmark: { of: original } }],
      retry_key: useRetryKey(),
    };
    const command = () => api.post(`/groups/${group.id}/messages`, draft);
    return html`<${CommandDialog}
      title=${t.map.takeOff}
      verb=${t.map.takeOff}
      danger
      command=${command}
    >
      <p class="quoted-in-full" dir="auto">${text}</p>
    <//>`;
  });

/** @param {Group} group */
export const openShift = (group) => openDialog(() => html`<${Shift} group=${group} />`);

/**
 * A position that was typed for other groups stands. This one is told it too, once the user has seen it again.
 * @param {{ group: Group }} props
 */
function Shift({ group }) {
  const [typed] = useState(givenByHand());
  const [text, setText] = useState(typed ? placeName(typed) : "");
  /** @param {{ hours: string }} fields */
  function command({ hours }) {
    const position = typed && text === placeName(typed) ? typed : parsePosition(text);
    if (text.trim() && !position) throw new Error(t.noSuchPosition);
    return startSharing(group, Number(hours), position);
  }
  /** @param {number} hours */
  const option = (hours) =>
    html`<option value=${hours} defaultSelected=${hours === HOURS.usual}>
      ${span(hours * 3600)}
    </option>`;
  return html`<${CommandDialog} title=${t.map.share} verb=${t.handover.verb} command=${command}>
    <label class="field"
      >${t.map.howLong}<select name="hours">
        ${HOURS.all.map(option)}
      </select></label
    >
    ${typed && html`<${PlaceField} label=${t.positionField} ...${{ text, setText }} />`}
    <p class="hint">${t.map.shareNote}</p>
  <//>`;
}
