// The dialogs that ask for a name.

import { api } from "../node/api.js";
import { change, go, openDialog, state } from "../state.js";
import { html } from "../ui.js";
import { CommandDialog, NameField } from "../widgets/dialog.js";

function askForName({ title, verb, command, ...field }) {
  openDialog(
    () => html`
      <${CommandDialog} title=${title} verb=${verb} command=${({ name }) => command(name.trim())}>
        <${NameField} ...${field} />
      <//>
    `,
  );
}

export async function setMyName(name) {
  await api.put("/me", { name: name.trim() });
  change({ me: await api.get("/me") });
}

export const openMyName = () =>
  askForName({
    title: "Change my name",
    label: "Your name or call sign",
    value: state.me.name,
    verb: "Change",
    command: setMyName,
  });

export const openNewGroup = () =>
  askForName({
    title: "New group",
    label: "Group name",
    placeholder: "North sector",
    verb: "Create",
    command: async (name) => go({ group: (await api.post("/groups", { name })).id }),
  });

export const openRename = (group) =>
  askForName({
    title: "Rename for everyone",
    label: "Group name",
    value: group.name,
    verb: "Rename",
    command: (name) => api.put(`/groups/${group.id}/name`, { name }),
  });
