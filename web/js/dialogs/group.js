// The dialogs that confirm something about a whole group.

import { api } from "../node/api.js";
import { exportConversation } from "../node/commands.js";
import { openDialog } from "../state.js";
import { html } from "../ui.js";
import { CommandDialog } from "../widgets/dialog.js";
import { isolated } from "../words/text.js";

export const openLeave = (group) =>
  openDialog(
    () => html`
      <${CommandDialog}
        title="Leave ${isolated(group.name)}?"
        verb="Leave"
        danger
        command=${() => api.post(`/groups/${group.id}/leave`)}
      >
        <p>
          You keep the messages so far and get no new ones. To come back, a member has to add you
          again.
        </p>
      <//>
    `,
  );

export const openRefresh = (group) =>
  openDialog(
    () => html`
      <${CommandDialog}
        title="Refresh keys?"
        verb="Refresh"
        command=${() => api.post(`/groups/${group.id}/refresh`)}
      >
        <p>
          This replaces your key for this group, and no one has to do anything. Keys also refresh by
          themselves, as a rule once a day.
        </p>
        <p class="hint">
          It does not lock out a lost device. For that, open its owner in the list of members.
        </p>
      <//>
    `,
  );

export const openExport = (group) =>
  openDialog(
    () => html`
      <${CommandDialog}
        title="Export conversation"
        verb="Export"
        command=${({ format }) => exportConversation(group, format)}
      >
        <p>The file is not encrypted. Anyone who gets it can read every message.</p>
        <div role="radiogroup" aria-label="Format">
          <label class="row"
            ><input type="radio" name="format" value="text" defaultChecked />Text, for people</label
          >
          <label class="row"
            ><input type="radio" name="format" value="json" />JSON lines, for programs</label
          >
        </div>
      <//>
    `,
  );
