// Steps that set a scene through the API.

import { until } from "./mesh.js";
import { textsAt } from "./own.js";

export const gets = (node, text) =>
  until(`"${text}" has come`, async () => (await textsAt(node)).includes(text));

/** Sends the "correction" or the "withdrawal" of a message. */
export async function revise(node, group, { id }, kind, text = "") {
  const drafts = await node.api("GET", `/groups/${group}/messages/${id}/correction`);
  return node.api("POST", `/groups/${group}/messages`, { ...drafts[kind], text });
}

export const pinBrief = (node, group, text) =>
  node.say(group, text, { extensions: [{ pin: { replaces: [] } }] });

export async function shareHours(node, group, joiner) {
  const path = `/groups/${group}/handovers`;
  const { handover } = await node.api("POST", `${path}/plan`, { to: [joiner.id], hours: 12 });
  await node.api("POST", path, handover);
}
