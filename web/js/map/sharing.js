// @ts-check
// Giving the node this device's location, while its user shares that with some group.

import { api } from "../node/api.js";
import { change, onChange, state } from "../state.js";
import { fromDegrees } from "../words/position.js";
import { store } from "../storage.js";

const LOOK_EVERY_MS = 15_000;
/** Set in the browser in which the user said yes. Another may be in an office, and think that it knows where it is. */
const IS_THE_ONE = "locates";

/** @typedef {{ group: string, left_s: number, location?: { position: object, accuracy_m?: number } }} Share */

/** `hasFailed` says that the browser's last try gave no location. */
export const sharing = { shares: /** @type {Share[]} */ ([]), hasFailed: false };

/** @param {Partial<typeof sharing>} news */
const note = (news) => (Object.assign(sharing, news), change({}));

/** @type {(group: { id: string }) => Share | undefined} */
export const shareIn = ({ id }) => sharing.shares.find((it) => it.group === id);

/** @type {(position: object, accuracy_m?: number) => Promise<void>} */
const locate = async (position, accuracy_m) =>
  note({ shares: await api.put("/location", { position, accuracy_m }) });

/** Whether the browser's own fixes are given to the node. */
export const isLocating = () => localStorage.getItem(IS_THE_ONE) === "yes";

/** The position that stands, if it was typed or came from a receiver. A browser's has an accuracy. */
export const givenByHand = () =>
  sharing.shares.map((it) => it.location).find((it) => it && typeof it.accuracy_m !== "number")
    ?.position;

/** Whether the user has asked for the browser's fixes, and the node has yet to get one. */
let isAskedFor = false;

/**
 * What the user types stands, until they ask for the browser's fixes again.
 * @param {object} position
 */
export function locateByHand(position) {
  store(IS_THE_ONE, "typed");
  return locate(position);
}

export function locateByBrowser() {
  store(IS_THE_ONE, "yes");
  isAskedFor = true;
  look();
}

/** @type {(group: { id: string }, hours: number, typed: object | null) => Promise<void>} */
export async function startSharing({ id }, hours, typed) {
  note({ shares: await api.put(`/groups/${id}/location`, { hours }) });
  if (typed) await locateByHand(typed);
  else locateByBrowser();
}

/** @param {{ id: string }} group */
export const stopSharing = async ({ id }) =>
  note({ shares: await api.delete(`/groups/${id}/location`) });

/** Asks the node what is shared, and resolves to whether that is to be this browser's fix. */
async function isWanted() {
  const shares = state.link === "up" && (await api.get("/location").catch(() => null));
  if (!shares) return false;
  if (shares.length + sharing.shares.length > 0) note({ shares });
  if (shares.length === 0) localStorage.removeItem(IS_THE_ONE);
  if (isLocating() && givenByHand() && !isAskedFor) store(IS_THE_ONE, "typed");
  return isLocating();
}

async function look() {
  if (!(await isWanted())) return;
  navigator.geolocation.getCurrentPosition(
    async ({ coords }) => {
      if (!(await isWanted())) return;
      note({ hasFailed: false });
      locate(fromDegrees(coords.latitude, coords.longitude), Math.ceil(coords.accuracy)).then(
        () => (isAskedFor = false),
        () => {}, // The next look tries again.
      );
    },
    () => note({ hasFailed: true }),
    { enableHighAccuracy: true, timeout: LOOK_EVERY_MS },
  );
}

export function keepLocating() {
  let link = "";
  onChange(() => link !== (link = state.link) && look());
  // Out of sight, only a browser that has fixes to give need wake its node.
  setInterval(() => (!document.hidden || isLocating()) && look(), LOOK_EVERY_MS);
}
