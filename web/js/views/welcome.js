// The screens before there is anything to read.

import { openMyCard } from "../dialogs/my-card.js";
import { openNewGroup, setMyName } from "../dialogs/names.js";
import { useCommand } from "../node/hooks.js";
import { state } from "../state.js";
import { html } from "../ui.js";
import { NameField, Problem } from "../widgets/dialog.js";

const Logo = () => html`<img src="icon.svg" alt="" width="72" height="72" />`;

export function Welcome() {
  const { run, busy, error } = useCommand();
  function submit(event) {
    event.preventDefault();
    run(() => setMyName(new FormData(event.target).get("name")));
  }
  return html`
    <main class="splash">
      <${Logo} />
      <h1>Welcome to Tidewater</h1>
      <p>Encrypted group chat that needs no internet, no server and no account.</p>
      <form class="stack" onSubmit=${submit}>
        <${NameField} label="Your name or call sign" placeholder="Medic 2" />
        <${Problem} error=${error} />
        <button class="primary" disabled=${busy}>Start</button>
      </form>
    </main>
  `;
}

export const Locked = () => html`
  <main class="splash">
    <${Logo} />
    <h1>This page needs its link</h1>
    <p>
      Open the link that Tidewater printed when it started. It ends in <code>#token=…</code>, which
      keeps other programs away from your messages.
    </p>
  </main>
`;

export const FirstSteps = () => html`
  <h2>No groups yet</h2>
  <p>To join a group, show your card to one of its members. Or start your own.</p>
  <div class="stack">
    <button class="primary" onClick=${openMyCard}>Show my card</button>
    <button onClick=${openNewGroup}>Start a group</button>
  </div>
`;

export const NoGroupOpen = () => html`
  <main class="splash">
    <${Logo} />
    <p>
      ${state.groups.length > 0 ? "Choose a group to read it." : "Your conversations will be here."}
    </p>
  </main>
`;
