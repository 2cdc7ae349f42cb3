// @ts-check
// How old the position is that the user has given as their own.

import { state } from "../state.js";
import { t } from "../strings/index.js";
import { ago } from "./text.js";

/** A boat goes a kilometre in this time. */
const FRESH_MS = 5 * 60_000;

/** @typedef {{ lat_e7: number, lon_e7: number }} Position */

/** @type {(one?: Position | null, other?: Position | null) => boolean} */
export const isSamePlace = (one, other) =>
  Boolean(one && other && one.lat_e7 === other.lat_e7 && one.lon_e7 === other.lon_e7);

/** @type {(here: { at: number } | null) => boolean} */
export const isFresh = (here) => Boolean(here && Math.abs(Date.now() - here.at) < FRESH_MS);

/**
 * What a reader has to be told of an attached position, unless it is where the user is now. A draft
 * from another page has no known age.
 * @type {(position: Position | null) => string | null}
 */
export function ageNote(position) {
  const here = isSamePlace(state.here?.position, position) ? state.here : null;
  if (!position || isFresh(here)) return null;
  return here?.at < Date.now() ? t.positionFrom(ago(Date.now() - here.at)) : t.positionFromEarlier;
}
