// The dialogs that ask for a name.

import { api, once } from "../node/api.js";
import { change, go, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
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
    title: t.changeMyName,
    label: t.yourName,
    value: state.me.name,
    verb: t.changeName,
    command: setMyName,
  });

export const openNewGroup = () =>
  askForName({
    title: t.newGroup,
    label: t.groupName,
    placeholder: t.groupExample,
    verb: t.create,
    command: async (name) => go({ group: (await once("POST", "/groups", { name })).id }),
  });

export const openRename = (group) =>
  askForName({
    title: t.renameTitle,
    label: t.groupName,
    value: group.name,
    verb: t.rename,
    command: (name) => once("PUT", `/groups/${group.id}/name`, { name }),
  });
