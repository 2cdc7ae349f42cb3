// The app's icons, as strokes on a 24 by 24 grid.

import { html } from "../ui.js";

const ring = (x, y, r) => `M${x - r} ${y}a${r} ${r} 0 1 0 ${2 * r} 0a${r} ${r} 0 1 0 ${-2 * r} 0`;

const STROKES = {
  add: "M12 5v14M5 12h14",
  arrow: "M5 12h14M13 6l6 6-6 6",
  at: `${ring(12, 12, 3.5)}M15.5 8.5V13a2.7 2.7 0 0 0 5.5 0v-1a9 9 0 1 0-3.6 7.2`,
  back: "M15 5l-7 7 7 7",
  bin: "M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13",
  branches: `${ring(7, 5, 2)}${ring(7, 19, 2)}${ring(17, 7, 2)}M7 7v10M17 9c0 5-10 2-10 7`,
  card: "M4 4h6v6H4zM14 4h6v6h-6zM4 14h6v6H4zM14 14h2v2h-2zM18 18h2v2h-2zM20 14v.1M14 20v.1",
  chat: "M4 5h16v11H10l-4 4v-4H4z",
  check: "M5 13l4 4L19 7",
  checks: "M2 13l4 4L16 7M12 16l1 1L23 7",
  clip: "M20 11.5l-8 8a5 5 0 0 1-7-7L13.5 4a3.4 3.4 0 0 1 4.8 4.8l-8.4 8.4a1.7 1.7 0 0 1-2.4-2.4L15 7.3",
  clock: `${ring(12, 12, 9)}M12 7v5l3 2`,
  close: "M6 6l12 12M18 6L6 18",
  copy: "M9 9h11v11H9zM5 15H4V4h11v1",
  disk: "M5 4h11l4 4v12H5zM8 4v5h7V4M8 20v-6h9v6",
  dots: `${ring(5, 12, 1)}${ring(12, 12, 1)}${ring(19, 12, 1)}`,
  down: "M12 5v14M6 13l6 6 6-6",
  download: "M12 4v11M7 10l5 5 5-5M5 20h14",
  help: `${ring(12, 12, 9)}M9.5 9.5a2.5 2.5 0 1 1 3.5 2.3c-.7.4-1 .9-1 1.7M12 17v.1`,
  key: `${ring(8, 15, 4)}M11 12l9-9M16 7l3 3`,
  leave: "M10 4H5v16h5M10 12h10M16 8l4 4-4 4",
  log: "M5 3h14v18H5zM9 8h6M9 12h6M9 16h4",
  map: "M3 6l6-2 6 2 6-2v14l-6 2-6-2-6 2zM9 4v14M15 6v14",
  mail: "M3 5h18v14H3zM3 6l9 7 9-7",
  mic: "M9 6a3 3 0 0 1 6 0v5a3 3 0 0 1-6 0zM5.5 11a6.5 6.5 0 0 0 13 0M12 17.5V21",
  order: "M6 21V4M6 4h13l-3 4.5 3 4.5H6",
  pause: "M9 6v12M15 6v12",
  brief: "M9 3h6M10 3v6l-4 5h12l-4-5V3M12 14v7",
  pencil: "M4 20l1-5L16 4l4 4L9 19zM13 7l4 4",
  people: `${ring(9, 8, 3.5)}M2.5 20c0-7 13-7 13 0M16 4.5a3.5 3.5 0 0 1 0 7M18 15c2 .7 3.5 2.3 3.5 5`,
  picture: `M3 5h18v14H3zM3 17l6-5 4 3 3-2 5 4${ring(16, 9, 1)}`,
  pin: `M12 21c-4-4-7-7-7-11a7 7 0 0 1 14 0c0 4-3 7-7 11z${ring(12, 10, 2.5)}`,
  play: "M8 5l11 7-11 7z",
  pulse: "M2 12h5l3-7 4 14 3-7h5",
  reply: "M9 6l-5 5 5 5M4 11h9a7 7 0 0 1 7 7",
  search: `${ring(11, 11, 6.5)}M16 16l5 5`,
  shield: "M12 3l8 3v6c0 4.5-3.2 7.5-8 9-4.8-1.5-8-4.5-8-9V6zM8.5 12l2.5 2.5 4.5-5",
  up: "M12 19V5M6 11l6-6 6 6",
  warning: "M12 4l9.5 16h-19zM12 10v4M12 17v.1",
};

export const Icon = ({ name }) =>
  html`<svg class="icon" viewBox="0 0 24 24" aria-hidden="true"><path d=${STROKES[name]} /></svg>`;

export const IconButton = ({ icon, label, ...rest }) =>
  html`<button type="button" class="round" aria-label=${label} title=${label} ...${rest}>
    <${Icon} name=${icon} />
  </button>`;
