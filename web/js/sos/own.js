// @ts-check
// The user's own call for help: getting it to the node, and having this device's positions follow it.

import { api, sleep } from "../node/api.js";
import { refreshAll } from "../node/follow.js";
import { change, state } from "../state.js";
import { store } from "../storage.js";
import { fromDegrees } from "../words/position.js";

const RETRY_MS = 1000;
const LOOK_EVERY_MS = 15_000;
/** The retry key of this tab's call, while the node has yet to take it. It outlasts a reload. */
const WANTED = "sos wanted";
/** The ID of the SOS that was raised in this browser. Another may be in an office, and think that it knows where it is. */
const FOLLOWED = "sos followed";

/** `error` says why the node has not taken it, and `hasNoFix` that the browser's last try gave no location. */
export const calling = {
  isWanted: false,
  error: /** @type {string | null} */ (null),
  hasNoFix: false,
};

/** @param {Partial<typeof calling>} news */
function note(news) {
  if (!Object.assign(calling, news).isWanted) sessionStorage.removeItem(WANTED);
  change({});
}

/** Calls for help, and goes on trying for as long as the node may yet take it. It waits for no position. */
export async function raiseSos() {
  if (calling.isWanted) return;
  const retry_key =
    sessionStorage.getItem(WANTED) ?? crypto.getRandomValues(new Uint32Array(4)).join("-");
  store(WANTED, retry_key, sessionStorage);
  note({ isWanted: true, error: null });
  while (calling.isWanted) {
    try {
      store(FOLLOWED, (await api.post("/sos", { retry_key })).id);
      locate();
      await refreshAll();
      note({ isWanted: false, error: null });
    } catch (failure) {
      const { message, passing } = Object(failure);
      if (calling.isWanted) note({ isWanted: Boolean(passing), error: message });
      if (passing) await sleep(RETRY_MS);
    }
  }
}

export const giveUpCalling = () => note({ isWanted: false, error: null });

/**
 * What the user types stands, so the browser's fixes no longer follow.
 * @type {(id: string, position: object) => Promise<void>}
 */
export async function locateSosByHand(id, position) {
  localStorage.removeItem(FOLLOWED);
  await api.put(`/sos/${id}/location`, { position });
  note({ hasNoFix: false });
}

function locate() {
  navigator.geolocation.getCurrentPosition(
    ({ coords }) => {
      if (!localStorage.getItem(FOLLOWED)) return;
      const position = fromDegrees(coords.latitude, coords.longitude);
      note({ hasNoFix: false });
      // The next look tries again.
      api.put("/location", { position, accuracy_m: Math.ceil(coords.accuracy) }).catch(() => {});
    },
    () => note({ hasNoFix: true }),
    { enableHighAccuracy: true, timeout: LOOK_EVERY_MS },
  );
}

export function keepCalling() {
  if (sessionStorage.getItem(WANTED)) raiseSos();
  const isFollowed = (/** @type {{ id: string }} */ it) => it.id === localStorage.getItem(FOLLOWED);
  setInterval(() => state.sos.some(isFollowed) && locate(), LOOK_EVERY_MS);
}
