// A window onto a conversation of any length.
//
// The page holds only the entries around one place. Scrolling, jumping and news are all the same
// step: ask for the entries around a place, draw them, and keep what was in view where it was. So
// a message that arrives late simply appears where it belongs.

import { api, coalesced } from "../node/api.js";
import { refresh } from "../node/follow.js";
import { groupById, onChange, state } from "../state.js";
import { t } from "../strings/index.js";
import { Component, createRef, html } from "../ui.js";
import { Icon } from "../widgets/icon.js";
import { messageOf } from "../words/entries.js";
import { Entry } from "./entry.js";
import { Viewport } from "./viewport.js";

/** How long an entry is in view before it counts as read. */
const READ_AFTER_MS = 250;

/** The end as it was at this arrival. The user can't have meant to skip what has come since. */
const endAsOf = (since) => ({ since });

const isNewSince = (since) => (entry) => entry.unread && !entry.late && entry.arrival > since;
const firstNew = (page, since) => page.entries.find(isNewSince(since))?.place;

/** By group: the page that was last drawn, to show while the node is away. It is only in memory. */
const lastPages = new Map();
let erasures = 0;
onChange(() => {
  for (const id of lastPages.keys())
    if (erasures !== state.erasures || !groupById(id)) lastPages.delete(id);
  erasures = state.erasures;
});

export class Timeline extends Component {
  state = { page: null, found: null };
  scroller = createRef();
  /** Where the user asked to go: `{ since }`, `{ place }` or `{ message }`. */
  destination = null;
  /** The destination of the page that is about to be drawn. */
  arriving = null;
  /** Whether the user is at the end, and so is carried along by new entries. */
  following = false;
  /** How far down the box was scrolled at the last look. */
  lookedAt = 0;
  /** Places that have been in view, for as long as the page still calls them unread. */
  seen = new Set();
  /** Places of unread entries that landed above what was in view. The node is to call them late. */
  missed = new Set();
  /** The latest arrival that has been looked at for those. */
  checkedAsOf = null;

  constructor({ group }) {
    super();
    this.path = `/app/conversations/${group.id}`;
    this.destination = endAsOf(0);
    if (state.route.message) this.destination = { message: state.route.message };
  }

  showEnd = () => this.travel(endAsOf(this.state.page?.as_of ?? 0));
  showMessage = (message) => this.travel({ message });

  travel(destination) {
    this.destination = destination;
    this.load();
  }

  load = coalesced(async () => {
    const { destination } = this;
    if (!destination && !this.viewport.isShown) return;
    const { place, message, since } = destination ?? { place: this.viewport.middle?.dataset.place };
    const page = await api
      .get(`${this.path}/entries`, { around: place, message, new_since: since?.toString() })
      .catch(() => null);
    if (!page || destination !== this.destination) return;
    lastPages.set(this.props.group.id, page);
    if (this.checkedAsOf === null) {
      this.firstUnread = message ? this.props.conversation.first_unread : firstNew(page, 0);
      this.checkedAsOf = page.as_of;
    }
    this.destination = null;
    this.arriving = destination;
    this.setState(destination ? { page, found: message } : { page });
  }, 30);

  componentDidMount() {
    this.viewport = new Viewport(this.scroller.current);
    // A keyboard or a banner takes room from the box, and a longer mark makes a row taller.
    this.resizes = new ResizeObserver(() => this.following && this.follow());
    this.resizes.observe(this.scroller.current);
    this.resizes.observe(this.scroller.current.firstElementChild, { box: "border-box" });
    this.load();
    this.showLastPage();
  }

  /** Until a page has come, nothing that is drawn counts as seen. */
  showLastPage() {
    const page = lastPages.get(this.props.group.id);
    if (page && state.link === "down" && !this.state.page)
      this.setState({ page }, () => this.viewport.toEnd());
  }

  componentWillUnmount() {
    this.resizes.disconnect();
    clearTimeout(this.readTimer);
  }

  getSnapshotBeforeUpdate(_, { page }) {
    return page !== this.state.page && this.viewport.hold();
  }

  componentDidUpdate(previous, _, restore) {
    if (previous.revision !== this.props.revision) this.load();
    if (this.checkedAsOf === null) return this.showLastPage();
    if (!restore && previous.isCovered && !this.props.isCovered) this.look();
    if (!restore) return;
    restore();
    if (this.arriving) this.arrive(this.arriving);
    else if (this.following) this.follow();
    this.arriving = null;
    this.noteMissed();
    this.look();
  }

  arrive({ since, place, message }) {
    const { page } = this.state;
    if (since !== undefined) return this.viewport.toTop(firstNew(page, since));
    const target = place ?? page.entries.find((entry) => messageOf(entry)?.id === message)?.place;
    if (target) this.viewport.toRow(target);
    else this.viewport.toEnd();
  }

  /** To see what is below an entry makes it read, unless it is late. So these must be. */
  noteMissed() {
    if (!this.viewport.isShown) return;
    const { entries, as_of } = this.state.page;
    for (const { place } of entries.filter(isNewSince(this.checkedAsOf))) {
      if (this.viewport.isAbove(place)) this.missed.add(place);
    }
    this.checkedAsOf = as_of;
  }

  /** Moves towards the end, but never past something new that the user has not had in view. */
  follow() {
    // What is urgent or for the user stays unread behind a jump, and has its own way back.
    const isNew = ({ unread, late, place }) =>
      unread && !late && !this.seen.has(place) && !this.viewport.isAbove(place);
    this.viewport.toEnd(this.state.page.entries.find(isNew)?.place);
  }

  /** Only a move upwards leaves the end. Rows can grow between a scroll and the event that tells of it. */
  scrolled = () => {
    if (this.following && this.viewport.top >= this.lookedAt) this.follow();
    this.look();
  };

  /** Takes note of what is in view now. */
  look = () => {
    const { viewport } = this;
    const { page } = this.state;
    if (!page || this.checkedAsOf === null || !viewport.isShown) return;
    if ((page.more_before && viewport.nearStart) || (page.more_after && viewport.nearEnd))
      this.load();
    const following = viewport.atEnd && !page.more_after;
    if (following !== this.following) this.forceUpdate();
    this.following = following;
    this.lookedAt = viewport.top;
    // On a phone, a dialog can cover all of it.
    if (document.hidden || this.props.isCovered) return;
    const inView = viewport.legiblePlaces();
    const unread = page.entries.filter((entry) => entry.unread).map((entry) => entry.place);
    this.seen = new Set(unread.filter((place) => inView.has(place) || this.seen.has(place)));
    if (this.seen.size + this.missed.size > 0)
      this.readTimer ??= setTimeout(this.markRead, READ_AFTER_MS);
  };

  markRead = async () => {
    const marks = { seen: [...this.seen], missed: [...this.missed], as_of: this.checkedAsOf };
    try {
      await api.post(`${this.path}/read`, marks);
      marks.missed.forEach((place) => this.missed.delete(place));
      await refresh();
    } catch {
      // They stay where they are, and go with the next look.
    }
    this.readTimer = null;
  };

  render({ group, conversation }, { page, found }) {
    const { late, first_late, unread, for_me, first_for_me } = conversation;
    const continues = (each, previous) =>
      previous &&
      each.place !== this.firstUnread &&
      messageOf(each) &&
      messageOf(each).sender === messageOf(previous)?.sender;
    // One mark does for a row of messages from one sender.
    const followsGap = (each, previous) =>
      Boolean(each.what.ahead) && each.what.ahead.sender !== previous?.what.ahead?.sender;
    const entry = (each, index) => html`
      <${Entry}
        key=${each.place}
        group=${group}
        entry=${each}
        continues=${continues(each, page.entries[index - 1])}
        followsGap=${followsGap(each, page.entries[index - 1])}
        startsUnread=${each.place === this.firstUnread}
        found=${found && messageOf(each)?.id === found}
        onShow=${this.showMessage}
      />
    `;
    return html`
      <div class="timeline">
        <div
          class="scroll"
          ref=${this.scroller}
          tabindex="0"
          role="region"
          aria-label=${t.messagesRegion}
          onScroll=${this.scrolled}
          onKeyDown=${(event) => this.viewport.moveFocus(event)}
        >
          <ol>
            ${page?.entries.map(entry)}
          </ol>
        </div>
        ${!page && state.link === "down" && html`<p class="hint away">${t.messagesAway}</p>`}
        ${
          late > 0 &&
          html`<button class="float late" onClick=${() => this.travel({ place: first_late })}>
            <${Icon} name="up" />${t.lateCount(late)}
          </button>`
        }
        ${
          for_me > 0 &&
          html`<button class="float for-me" onClick=${() => this.travel({ place: first_for_me })}>
            <${Icon} name="at" />${t.forYouCount(for_me)}
          </button>`
        }
        ${
          this.checkedAsOf !== null &&
          !this.following &&
          html`<button class="float end" onClick=${this.showEnd}>
            <${Icon} name="down" />${unread > late ? t.newCount(unread - late) : t.latest}
          </button>`
        }
      </div>
    `;
  }
}
