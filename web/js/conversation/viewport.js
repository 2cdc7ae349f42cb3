// The geometry of the timeline's scrolling box. Its rows carry their place in `data-place`.

/** Fractional pixels and a trembling thumb still count as being at the end. */
const END_SLACK_PX = 24;
/** Away from the end, buttons float over this much of the box's foot. */
const FLOAT_PX = 56;
/** More is fetched when the end of what the page holds is within this many screens. */
const NEAR_SCREENS = 2;

export class Viewport {
  constructor(box) {
    this.box = box;
  }

  get isShown() {
    return this.box.clientHeight > 0;
  }

  get top() {
    return this.box.scrollTop;
  }

  get below() {
    return this.box.scrollHeight - this.box.clientHeight - this.box.scrollTop;
  }

  get atEnd() {
    return this.below < END_SLACK_PX;
  }

  get nearEnd() {
    return this.below < NEAR_SCREENS * this.box.clientHeight;
  }

  get nearStart() {
    return this.box.scrollTop < NEAR_SCREENS * this.box.clientHeight;
  }

  get middle() {
    const rows = this.rowsInView();
    return rows[rows.length >> 1];
  }

  rowsInView() {
    const { scrollTop, clientHeight } = this.box;
    return [...this.box.querySelectorAll("[data-place]")].filter(
      (row) =>
        row.offsetTop + row.offsetHeight > scrollTop && row.offsetTop < scrollTop + clientHeight,
    );
  }

  /** Whether a row's text can be read: all of it is in view, or it fills half of the box. */
  isLegible(row) {
    const text = (
      row.querySelector(".text") ??
      row.querySelector(".place") ??
      row
    ).getBoundingClientRect();
    const box = this.box.getBoundingClientRect();
    const bottom = box.bottom - (this.atEnd ? 0 : FLOAT_PX);
    const shown = Math.min(text.bottom, bottom) - Math.max(text.top, box.top);
    return shown + 1 >= Math.min(text.height, (bottom - box.top) / 2);
  }

  legiblePlaces() {
    const rows = this.rowsInView().filter((row) => this.isLegible(row));
    return new Set(rows.map((row) => row.dataset.place));
  }

  row(place) {
    return this.box.querySelector(`[data-place="${place}"]`);
  }

  isAbove(place) {
    const row = this.row(place);
    return Boolean(row) && row.offsetTop + 1 < this.box.scrollTop && !this.isLegible(row);
  }

  /** Notes what is in view, and returns a function that puts it back after the rows have changed. */
  hold() {
    const anchor = this.middle;
    const before = anchor?.offsetTop - this.box.scrollTop;
    return () => {
      const moved = anchor?.isConnected ? anchor.offsetTop - this.box.scrollTop - before : 0;
      if (moved) this.box.scrollTop += moved;
    };
  }

  /** Scrolls to the end, or until the row at `stopAt` is at the top. */
  toEnd(stopAt) {
    const stop = this.row(stopAt)?.offsetTop ?? this.box.scrollHeight;
    this.box.scrollTop = Math.max(this.box.scrollTop, stop);
  }

  /** The same from anywhere, and so perhaps upwards. */
  toTop(place) {
    this.box.scrollTop = this.row(place)?.offsetTop ?? this.box.scrollHeight;
  }

  toRow(place) {
    this.box.scrollTop = this.row(place)?.offsetTop - this.box.clientHeight / 4;
  }

  /** The timeline is one stop for Tab, and the arrow keys move from message to message. */
  moveFocus(event) {
    const step = { ArrowUp: -1, ArrowDown: 1 }[event.key];
    if (!step) return;
    event.preventDefault();
    const stops = [...this.box.querySelectorAll(".bubble")];
    const at = stops.indexOf(document.activeElement);
    const inView = this.rowsInView().flatMap((row) => row.querySelector(".bubble") ?? []);
    const next = at < 0 ? inView.at(-1) : stops[at + step];
    next?.focus({ preventScroll: true });
    next?.scrollIntoView({ block: "nearest" });
  }
}
