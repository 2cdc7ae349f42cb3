// Gets the reader's attention: a word to screen readers for any message, and an alarm for an
// urgent one.

import { change, groupById, state } from "./state.js";
import { gist, messageOf } from "./words/entries.js";
import { isMe, nameOf } from "./words/people.js";

const MOST_ALERTS = 20;
const BEEPS = 3;
const BEEP_EVERY_S = 0.22;

/** These messages come a second time, in their turn, and are no news then. */
const offeredAhead = new Set();

/** Looks at one event of the node's log. */
export function watchForAlerts({ group: groupId, what }) {
  const message = messageOf({ what });
  if (!message || isMe(message.sender) || offeredAhead.delete(message.id)) return;
  if (what.ahead) offeredAhead.add(message.id);
  const group = groupById(groupId);
  // A thief with a removed member's device must not be able to ring anyone.
  if (message.after_removal) return;
  const line = `${nameOf(group, message.sender)}: ${gist(message.content)}`;
  if (message.content.urgent) {
    change({ alerts: [...state.alerts, { group: groupId, message }].slice(-MOST_ALERTS) });
    soundAlarm();
    if (document.hidden && globalThis.Notification?.permission === "granted") {
      new Notification("Urgent message", { body: line, tag: groupId, requireInteraction: true });
    }
  } else if (groupId === state.route.group) {
    change({ announcement: line });
  }
}

let audio;
let quietAt = 0;

function soundAlarm() {
  // Browsers allow neither sound nor vibration on a page that has never been touched.
  if (navigator.userActivation?.hasBeenActive === false) return;
  audio ??= new AudioContext();
  const now = audio.currentTime;
  if (now < quietAt) return;
  quietAt = now + 2 * BEEPS * BEEP_EVERY_S;
  navigator.vibrate?.([200, 100, 200, 100, 200]);
  const volume = new GainNode(audio, { gain: 0.3 });
  volume.connect(audio.destination);
  for (let beep = 0; beep < BEEPS; beep++) {
    const tone = new OscillatorNode(audio, { frequency: 880 });
    tone.connect(volume);
    tone.start(now + beep * BEEP_EVERY_S);
    tone.stop(now + (beep + 0.6) * BEEP_EVERY_S);
  }
}
