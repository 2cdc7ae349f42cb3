// @ts-check
// One question about several people: who comes in of those who wait, and who stays of those who were removed.

import { answerQuestions, letIn, remove } from "../node/commands.js";
import { openDialog } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { mayManage } from "../words/people.js";
import { Choice } from "./returns.js";

/** @typedef {{ id: string, waiting_list: string[], waiting_singly: string[], lost_devices_guests: string[], authority: { admins: string[] } }} Group */

/**
 * The list stays as it was shown, so nobody who comes later is let in unseen.
 * @param {Group} group
 */
export function openWaiting(group) {
  const people = [...group.waiting_list, ...group.waiting_singly];
  /** @param {string[]} chosen */
  async function command(chosen) {
    if (chosen.length > 0) await letIn(group, chosen);
    if (!mayManage(group)) return;
    for (const id of people.filter((each) => !chosen.includes(each))) await remove(group, id);
  }
  const notes = [mayManage(group) ? t.chooseWaitingNote : t.chooseWaitingNoAdmin];
  if (group.waiting_singly.length > 0) notes.push(t.chooseSinglyNote);
  if (group.lost_devices_guests.length > 0) notes.push(t.askOwner);
  const words = { title: t.chooseWaiting, note: notes.join(" "), heading: t.waitingList };
  openDialog(
    () =>
      html`<${Choice}
        ...${{ group, people, command, ...words }}
        verb=${t.letIn}
        first=${group.waiting_list}
      />`,
  );
}

/**
 * @param {Group} group
 * @param {string[]} people
 * @param {boolean} areSuspects
 */
export function openQuestions(group, people, areSuspects = false) {
  /** @param {string[]} chosen */
  async function command(chosen) {
    const others = mayManage(group) ? people.filter((each) => !chosen.includes(each)) : [];
    await answerQuestions(group, chosen, others);
  }
  const task = areSuspects ? t.chooseSuspectsNote : t.chooseStayingNote;
  const notes = [mayManage(group) ? task : t.chooseStayingNoAdmin];
  if (areSuspects) notes.push(t.askOwner);
  const heading = areSuspects ? t.lostGuests : t.stillIn;
  const words = { title: t.chooseStaying, note: notes.join(" "), heading };
  /** @param {number} count */
  const verb = (count) => t.keepChosen(count, mayManage(group) ? people.length - count : 0);
  openDialog(
    () => html`<${Choice} ...${{ group, people, command, verb, ...words }} first=${[]} />`,
  );
}
