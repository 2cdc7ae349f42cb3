// @ts-check
// The poster as the officer sees it: printing it, and the list of those who have asked.

import { api, hasOwnNode, onPhone, request } from "../node/api.js";
import { showPage } from "../node/commands.js";
import { useAnswer, useCommand, useLooks, useSettled } from "../node/hooks.js";
import { isOfficer, onChange, openDialog, state } from "../state.js";
import { language, t } from "../strings/index.js";
import { html } from "../ui.js";
import { Dialog, Problem } from "../widgets/dialog.js";
import { FileButton } from "../widgets/file-button.js";
import { Icon } from "../widgets/icon.js";
import { PeopleList } from "../widgets/people-list.js";
import { Switch } from "../widgets/switch.js";
import { isolated, number } from "../words/text.js";
import { ShortCode, spaced } from "./placings.js";
import { ByHand, RosterRow, asPerson, askingAboutNamesakes, listed } from "./recruit.js";
import { SharedNameStrip } from "./shared-names.js";

/**
 * @typedef {import("./recruit.js").Recruit} Recruit
 * @typedef {{ code: string, name: string, matches: Recruit[] }} Applicant
 */

/** @param {string} [news] What the last answer has done. */
export const openPoster = (news) => openDialog(() => html`<${Poster} news=${news} />`);

/** @param {Recruit[]} people */
const putUp = (people = []) => api.put("/desk/poster", { people });

// The page that sets up a box ends here.
onChange(() => {
  if (location.hash !== "#poster" || !state.me || hasOwnNode || onPhone) return;
  history.replaceState(history.state, "", location.pathname);
  const open = () => openPoster();
  putUp().then(open, open);
});

/** Says above an officer's every screen that some wait. Only while the desk is open does it keep asking. */
export const WaitingStrip = () =>
  isOfficer() &&
  !hasOwnNode &&
  !onPhone &&
  state.link === "up" &&
  !state.dialog &&
  html`<${AtOpenDesk} />`;

const AtOpenDesk = () =>
  useAnswer("/gate", state.revision)?.desk && html`<${WaitingCount} /><${SharedNameStrip} />`;

function WaitingCount() {
  const count = useAnswer("/desk/requests", useLooks())?.length;
  return (
    count > 0 &&
    html`<button class="strip" onClick=${() => openPoster()}>
      ${t.poster.someWait(number(count))} <u>${t.poster.seeWho}</u>
    </button>`
  );
}

/** @param {{ news?: string }} props */
function Poster({ news }) {
  const { run, busy, error } = useCommand();
  const poster = useAnswer("/desk/poster", state.revision)?.poster;
  const page = async () => (await request("GET", `/desk/poster/page?language=${language}`)).blob();
  /** @param {File} file */
  const load = (file) => run(async () => putUp((await api.post("/desk/roster", file)).people));
  const loader = html`<${FileButton} label=${t.desk.loadRoster} disabled=${busy} onFile=${load} />`;
  const closed = poster?.closed_groups.map(isolated).join(", ");
  return html`
    <${Dialog} title=${t.poster.title}>
      ${news && html`<p role="status">${news}</p>`} ${poster && html`<${Waiting} />`}
      ${closed && html`<p class="problem">${t.poster.closedGroups(closed)}</p>`}
      ${
        poster &&
        html`<button disabled=${busy} onClick=${() => run(() => showPage(page, "poster.html"))}>
          <${Icon} name="download" />${t.poster.print}
        </button>`
      }
      <${Switch}
        label=${t.poster.takeRequests}
        note=${poster ? t.poster.onRoster(number(poster.people.length)) : t.poster.note}
        isOn=${Boolean(poster)}
        onClick=${() => run(() => (poster ? api.delete("/desk/poster") : putUp()))}
      />
      ${
        // A box that was set up from a spreadsheet has its list, and no kit.
        poster?.people.length > 0
          ? html`<details>
              <summary class="row"><${Icon} name="down" />${t.poster.addMore}</summary>
              <div class="stack">
                <p class="hint">${t.poster.addMoreNote}</p>
                ${loader}
              </div>
            </details>`
          : loader
      }
      <${Problem} error=${error} />
    <//>
  `;
}

function Waiting() {
  const { run, busy, error } = useCommand();
  /** @type {Applicant[] | undefined} */
  const all = useAnswer("/desk/requests", useLooks());
  if (!all?.length) return all && html`<p class="hint">${t.poster.nobodyWaits}</p>`;
  /** @param {Applicant} applicant */
  const likeliest = ({ matches, name }) => matches[0]?.name ?? name;
  /** @param {{ applicant: Applicant }} person */
  function row({ applicant }) {
    const { code, name, matches } = applicant;
    const hasRival = all?.some((it) => it !== applicant && likeliest(it) === likeliest(applicant));
    const open = () => openDialog(() => html`<${Approval} ...${applicant} hasRival=${hasRival} />`);
    return html`
      <button class="row" onClick=${open}>
        <code class="digits">${spaced(code)}</code>
        <span class="lines">
          <b>${isolated(name)}</b>
          <small
            >${matches[0] ? t.poster.mayBe(isolated(matches[0].name)) : t.poster.notListed}</small
          >
        </span>
      </button>
    `;
  }
  // The filter finds a request by its digits too.
  const people = all.map((applicant, at) => {
    const { code, name } = applicant;
    return { id: code.padEnd(8, "0"), name: `${name} ${code}`, applicant, at };
  });
  /** @param {{ at: number }} a @param {{ at: number }} b */
  const order = (a, b) => a.at - b.at;
  return html`
    <${PeopleList} sections=${[{ title: t.poster.waiting, people, row, order }]} />
    ${all.length > 1 && html`<button disabled=${busy} onClick=${() => run(() => api.delete("/desk/requests"))}>${t.poster.turnAllAway}</button>`}
    <${Problem} error=${error} />
  `;
}

/** @param {Applicant & { hasRival: boolean }} props */
function Approval({ code, name, matches, hasRival }) {
  const { run, busy, error } = useCommand();
  // Its buttons appear under the thumb that has opened it.
  const isReady = useSettled(code) && !busy;
  /** @param {Recruit} recruit */
  async function approveAs(recruit) {
    await api.post(`/desk/requests/${code}`, recruit);
    openPoster((recruit.replaces ? t.poster.replaced : t.poster.approved)(isolated(recruit.name)));
  }
  const approve = askingAboutNamesakes(approveAs, true);
  /** @param {Recruit} recruit */
  const choice = (recruit) => html`
    <button class="primary" disabled=${!isReady} onClick=${() => run(() => approve(recruit))}>
      ${t.poster.approveAs(isolated(recruit.name))}
    </button>
    <p class="hint">${[recruit.role, listed(recruit)].filter(Boolean).join(" · ")}</p>
  `;
  /** @param {Recruit} recruit */
  const choose = (recruit) =>
    openDialog(() => html`<${Approval} ...${{ code, name, hasRival }} matches=${[recruit]} />`);
  const turnAway = () => api.delete(`/desk/requests/${code}`).then(() => openPoster());
  return html`
    <${Dialog} title=${isolated(name)}>
      <p>${t.poster.compare}</p>
      <${ShortCode} code=${code} />
      ${hasRival && html`<p class="problem">${t.poster.hasRival}</p>`}
      ${matches.length > 0 ? matches.map(choice) : html`<p>${t.poster.notListed}</p>`}
      <${Problem} error=${error} />
      <button
        onClick=${() => openDialog(() => html`<${Roster} typed=${name} onPick=${choose} approve=${approve} />`)}
      >
        ${t.poster.someoneElse}
      </button>
      <div class="buttons even">
        <button onClick=${() => openPoster()}>${t.poster.back}</button>
        <button class="danger" disabled=${!isReady} onClick=${() => run(turnAway)}>
          ${t.poster.turnAway}
        </button>
      </div>
    <//>
  `;
}

/** @param {{ typed: string, onPick: (recruit: Recruit) => void, approve: (recruit: Recruit) => Promise<void> }} props */
function Roster({ typed, onPick, approve }) {
  const poster = useAnswer("/desk/poster", 0)?.poster;
  /** @type {Recruit[]} */
  const roster = poster ? [...poster.people, ...poster.others] : [];
  const people = roster.map(asPerson);
  /** @param {typeof people[0]} person */
  const row = (person) =>
    html`<${RosterRow} person=${person} onClick=${() => onPick(person.recruit)} />`;
  return html`
    <${Dialog} title=${t.poster.someoneElse}>
      <button
        onClick=${() => openDialog(() => html`<${ByHand} enrol=${approve} typed=${typed} />`)}
      >
        ${t.desk.byHand}
      </button>
      <${PeopleList} sections=${[{ title: t.poster.roster, people, row }]} />
    <//>
  `;
}
