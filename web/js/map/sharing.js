// @ts-check
// Giving the node this device's location, while its user shares that with some group.

import { api } from "../node/api.js";
import { change, onChange, state } from "../state.js";
import { fromDegrees } from "../words/position.js";
import { store } from "../storage.js";

const LOOK_EVERY_MS = 15_000;
/** Set in the browser in which the user said yes. Another may be in an office, and think that it knows where it is. */
const IS_THE_ONE = "locates";

/** @typedef {{ group: string, left_s: number }} Share */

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
  look();
}

/** @type {(group: { id: string }, hours: number) => Promise<void>} */
export async function startSharing({ id }, hours) {
  note({ shares: await api.put(`/groups/${id}/location`, { hours }) });
  if (localStorage.getItem(IS_THE_ONE) !== "typed" || sharing.shares.length === 1)
    locateByBrowser();
}

/** @param {{ id: string }} group */
export const stopSharing = async ({ id }) =>
  note({ shares: await api.delete(`/groups/${id}/location`) });

async function look() {
  if (state.link !== "up") return;
  const shares = await api.get("/location").catch(() => null);
  if (!shares) return;
  if (shares.length + sharing.shares.length > 0) note({ shares });
  if (shares.length === 0) localStorage.removeItem(IS_THE_ONE);
  if (!isLocating()) return;
  navigator.geolocation.getCurrentPosition(
    ({ coords }) => {
      if (!isLocating()) return;
      note({ hasFailed: false });
      // The next look tries again.
      locate(fromDegrees(coords.latitude, coords.longitude), Math.ceil(coords.accuracy)).catch(
        () => {},
      );
    },
    () => note({ hasFailed: true }),
    { enableHighAccuracy: true, timeout: LOOK_EVERY_MS },
  );
}

export function keepLocating() {
  let link = "";
  onChange(() => link !== (link = state.link) && look());
  setInterval(look, LOOK_EVERY_MS);
}
