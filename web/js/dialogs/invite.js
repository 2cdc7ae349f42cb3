// Gathers people from pasted cards, scanned codes, the local network and my other groups,
// and adds them all at once.

import { api, once } from "../node/api.js";
import { useAnswer } from "../node/hooks.js";
import { acceptedGroups, latest, openDialog, state } from "../state.js";
import { t } from "../strings/index.js";
import { html, useEffect, useRef, useState } from "../ui.js";
import { Avatar } from "../widgets/avatar.js";
import { Seal } from "../widgets/credentials.js";
import { CommandDialog, Problem } from "../widgets/dialog.js";
import { Icon } from "../widgets/icon.js";
import { PeopleList } from "../widgets/people-list.js";
import { Scanner, readCode } from "../widgets/scanner.js";
import { labelOf } from "../words/people.js";
import { isolated } from "../words/text.js";
import { useSharing } from "./handover.js";
import { DiscoverySwitch } from "./my-card.js";

const CARDS = /tidewater:[\w-]+/g;

export const openInvite = (group) => openDialog(() => html`<${Invite} group=${latest(group)} />`);

function Invite({ group }) {
  const picker = useRef();
  /** People by ID. One whose card the node already has comes without it. */
  const [given, setGiven] = useState(new Map());
  const [chosen, setChosen] = useState(new Map());
  const [error, setError] = useState(null);
  // It may say that the node does not answer.
  useEffect(() => void (state.link === "up" && setError(null)), [state.link]);
  const nearby = useAnswer("/nearby", state.revision) ?? [];
  const members = new Set(group.members.map(({ id }) => id));
  const sharing = useSharing(group, [...chosen.keys()], (people) =>
    people
      .flatMap((id) => chosen.get(id) ?? [])
      .map((it) => labelOf(it))
      .join(", "),
  );

  async function take(sources) {
    setError(null);
    for (const source of sources) {
      try {
        const card = source instanceof Blob ? await readCode(source) : source;
        if (!card) throw new Error(t.noCode);
        const person = { ...(await api.post("/cards/read", { card })), card };
        if (members.has(person.id)) {
          // A member's card says where they are now.
          const { moved } = await api.post(`/groups/${group.id}/members`, { cards: [card] });
          throw new Error((moved.length ? t.memberMoved : t.memberAlready)(isolated(person.name)));
        }
        setGiven((people) => new Map(people).set(person.id, person));
        setChosen((people) => new Map(people).set(person.id, person));
      } catch (failure) {
        setError(failure.message);
      }
    }
  }
  function takeText({ target }) {
    const cards = target.value.match(CARDS);
    if (!cards) return setError(target.value && t.notACard);
    target.value = "";
    take(cards);
  }
  function takePictures({ target }) {
    take([...target.files]);
    target.value = "";
  }
  function toggle(person) {
    const people = new Map(chosen);
    if (!people.delete(person.id)) people.set(person.id, person);
    setChosen(people);
  }
  async function add() {
    const cardOf = async ({ id, card }) => card ?? (await api.get(`/people/${id}`)).card;
    const cards = await Promise.all([...chosen.values()].map(cardOf));
    await once("POST", `/groups/${group.id}/members`, { cards });
    await sharing.share();
  }

  // The page's own tags cover only those who are in a group.
  const tags = useAnswer("/lookalikes", nearby.map(({ id, name }) => id + name).join())?.people;
  const row = (person) => html`
    <label class="row">
      <${Avatar} ...${person} />
      <span class="lines">
        <b><${Seal} person=${person} />${labelOf(person, tags?.[person.id])}</b>
        <small><code>${person.id.slice(0, 8)}</code></small>
      </span>
      <input type="checkbox" checked=${chosen.has(person.id)} onChange=${() => toggle(person)} />
    </label>
  `;
  const listed = new Set(members);
  const sections = [
    [t.fromCards, [...given.values()]],
    [t.fromYourGroups, acceptedGroups().flatMap((other) => other.members)],
    [t.nearby, nearby],
  ].map(([title, all]) => ({
    title,
    people: all.filter(({ id }) => !listed.has(id) && listed.add(id)),
    row,
  }));
  const verb = chosen.size > 0 ? t.addCount(chosen.size) : t.add;
  return html`
    <${CommandDialog}
      title=${t.addPeople}
      verb=${verb}
      disabled=${chosen.size === 0 || !sharing.isReady}
      command=${add}
    >
      <label class="field">
        ${t.pasteCards}
        <textarea
          rows="2"
          placeholder="tidewater:…"
          autofocus
          onInput=${takeText}
          onPaste=${(event) => take([...event.clipboardData.files])}
        />
      </label>
      <${Scanner} onCode=${(card) => take([card])} />
      <button type="button" onClick=${() => picker.current.click()}>
        <${Icon} name="picture" />${t.usePicture}
      </button>
      <input ref=${picker} type="file" accept="image/*" multiple hidden onChange=${takePictures} />
      <${Problem} error=${error} />
      <${PeopleList} sections=${sections} />
      ${chosen.size > 0 && sharing.choice}
      <div><${DiscoverySwitch} /></div>
      <p class="hint">${t.addNote}</p>
    <//>
  `;
}
