// What my organisation says of a person. A name can't imitate this, since it is a picture and a colour.

import { state } from "../state.js";
import { t } from "../strings/index.js";
import { html } from "../ui.js";
import { roleOf } from "../words/people.js";
import { Icon } from "./icon.js";

/** To go before a name, where nothing in the name can push it out of sight. */
export function Seal({ person }) {
  if (person?.is_lost) return html`<span class="tag lost">${t.lostDevice}</span>`;
  if (!person?.verified) return null;
  return html`<span class="seal" role="img" aria-label=${t.verified}
    ><${Icon} name="shield"
  /></span>`;
}

/** In words. Where there is no organisation, nobody is expected to be verified. */
export function credentials(person) {
  if (person.is_lost || !state.organisation) return "";
  return person.verified ? roleOf(person) : t.notVerified;
}
