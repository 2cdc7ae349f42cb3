// Who adds and removes in a group: anyone, or only its admins.

import { api, once } from "../node/api.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { isAdmin, isMe, nameOf } from "../words/people.js";
import { state } from "../state.js";
import { confirm } from "./group.js";

const choose = (group, admins) => () => once("PUT", `/groups/${group.id}/admins`, { admins });

/** The list is made from the node's at the last moment, since a dialog may have been open for long. */
const amend = (group, change) => async () => {
  const { admins } = (await api.get(`/groups/${group.id}`)).authority;
  if (!admins.some(isMe)) throw new Error(t.admins.noLonger);
  return choose(group, change(admins))();
};

function open(words, command) {
  confirm({ title: words.title, verb: words.verb, command }, html`<p>${words.note}</p>`);
}

/** What the user can do about it, as `[label, open]`, if anything. */
export function adminsAction(group) {
  const { admins, chooser, claimant } = group.authority;
  const action = (words, command) => [words.title, () => open(words, command)];
  if (isMe(chooser)) return action(t.admins.only, choose(group, [state.me.id]));
  if (admins.some(isMe)) return action(t.admins.anyone, choose(group, []));
  if ((admins.length > 0 || group.admins_lost) && !isMe(claimant))
    return action(t.admins.claim, () => once("POST", `/groups/${group.id}/admins/claim`));
}

/** An admin can make another, and unmake one who has not been in the group for as long. */
export function AdminButton({ group, id }) {
  const { admins } = group.authority;
  const mine = admins.findIndex(isMe);
  if (mine < 0 || admins.slice(0, mine).includes(id)) return null;
  const others = (all) => all.filter((each) => each !== id);
  const [words, change] = isAdmin(group, id)
    ? [t.admins.unmake, others]
    : [t.admins.make, (all) => [...others(all), id]];
  const title = words.title(nameOf(group, id));
  const onClick = () => open({ ...words, title }, amend(group, change));
  return html`<button onClick=${onClick}>${words.verb}</button>`;
}
