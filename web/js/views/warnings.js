// @ts-check
// Faults that only a person can mend, which are on every screen for as long as they last.

import { state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { labelOf } from "../words/people.js";
import { span } from "../words/text.js";

/**
 * @typedef {{ id: string, name: string }} Named
 * @typedef {object} Faults The answer of `/v1/warnings`.
 * @property {{ who: Named, is_newer: boolean }[]} other_versions
 * @property {number | null} clock_ahead_s
 * @property {boolean} is_on_two_devices
 * @property {Named[]} on_two_devices
 * @property {string[]} [stopped_groups]
 * @property {boolean} [has_too_many_groups]
 */

/** Any more would fill a phone's screen while a large team upgrades. */
const MOST_NAMED = 3;

/** @param {Named[]} people */
const namesOf = (people) =>
  people.slice(0, MOST_NAMED).map(labelOf).join(", ") +
  (people.length > MOST_NAMED ? ` +${people.length - MOST_NAMED}` : "");

/** @param {number} seconds */
export function roughly(seconds) {
  const unit = [24 * 3600, 3600].find((size) => seconds >= 2 * size) ?? 60;
  return span(Math.round(seconds / unit) * unit);
}

export function Warnings() {
  const { warnings } = /** @type {{ warnings: Faults | null }} */ (state);
  if (!warnings) return null;
  /** @param {boolean} isNewer */
  const running = (isNewer) =>
    warnings.other_versions.filter((each) => each.is_newer === isNewer).map(({ who }) => who);
  const [older, newer, twice] = [running(false), running(true), warnings.on_two_devices];
  const ahead = warnings.clock_ahead_s;
  const faults = t.faults;
  return [
    warnings.stopped_groups && faults.stoppedGroup,
    warnings.has_too_many_groups && faults.tooManyGroups,
    warnings.is_on_two_devices && faults.twoDevices,
    twice.length > 0 && faults.theirTwoDevices(namesOf(twice)),
    newer.length > 0 && faults.newer(namesOf(newer)),
    older.length > 0 && faults.older(namesOf(older)),
    ahead && (ahead > 0 ? faults.clockAhead : faults.clockBehind)(roughly(Math.abs(ahead))),
  ]
    .filter(Boolean)
    .map((text) => html`<p class="strip">${text}</p>`);
}
