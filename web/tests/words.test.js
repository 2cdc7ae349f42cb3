import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { NOTATIONS, coordinates, fromDegrees, parsePosition, wayTo } from "../js/words/position.js";
import { beingTyped, readMentions } from "../js/words/mentions.js";
import { headcount } from "../js/words/reach.js";
import { folded, isolated, sentAt, whereIn } from "../js/words/text.js";

test("the way between two places is the great circle's", () => {
  // Along the equator a degree is 111.2 km; over the pole, the way starts due north.
  assert.equal(wayTo(fromDegrees(0, 179.5), fromDegrees(0, -179.5)), "111.2 km E (090°)");
  assert.equal(wayTo(fromDegrees(89, 0), fromDegrees(89, 180)), "222.4 km N (000°)");
  assert.equal(wayTo(fromDegrees(60, 10), fromDegrees(59.999, 9.998)), "157 m SW (225°)");
  assert.equal(wayTo(fromDegrees(5, 5), fromDegrees(5, 5)), "Within 10 m");
});

test("coordinates are read as they are shown, and nonsense is not", () => {
  const position = fromDegrees(-33.45, -70.66667);
  assert.deepEqual(parsePosition(coordinates(position)), position);
  assert.deepEqual(parsePosition("-33.45 -70.66667"), position);
  for (const text of ["", "91, 0", "0, 181", "11,24", "11,24,5", "north"])
    assert.equal(parsePosition(text), null, text);
});

test("a name can't close its fence and reverse the sentence around it", () => {
  assert.equal(isolated("Base\u2069\u202e\n"), "\u2068Base\u2069");
});

test("a sender's clock may be absurd", () => {
  assert.equal(sentAt(2 ** 63), "unknown time");
});

test("a position is written in minutes and on the grid, and read back from either", () => {
  // The Washington Monument is the USNG standard's own example, at 18S UJ 2348 0648.
  const monument = fromDegrees(38.88947, -77.03524);
  assert.match(coordinates(monument, "grid"), /^18S UJ 234\d\d 064\d\d$/);
  assert.equal(coordinates(monument, "minutes"), "38° 53.368′ N, 77° 02.114′ W");
  assert.equal(coordinates(fromDegrees(9.9999999, 0), "minutes"), "10° 00.000′ N, 0° 00.000′ E");
  for (let lat = -88.3; lat < 90; lat += 3.7) {
    for (let lon = -179.9; lon < 180; lon += 4.3) {
      const place = fromDegrees(lat, lon);
      for (const text of Object.values(NOTATIONS).map((write) => write(place)))
        assert.equal(parsePosition(text) && wayTo(place, parsePosition(text)), "Within 10 m", text);
    }
  }
});

test("so is one on the 180th meridian", () => {
  for (const place of [fromDegrees(-0.1514367, 180), fromDegrees(52.4906737, -180)]) {
    const read = parsePosition(coordinates(place, "grid"));
    assert.equal(read && wayTo(place, read), "Within 10 m");
  }
});

test("a position is read as people type it, and never guessed at", () => {
  const monument = fromDegrees(38.88947, -77.03524);
  const typed = ["18suj23480648", "N38 53.368 W077 02.114", `38°53'22"N 77°2'7"O`];
  for (const text of [...typed, "38 53.368, -77 2.114", "38.88947,-77.03524"])
    assert.equal(parsePosition(text) && wayTo(monument, parsePosition(text)), "Within 10 m", text);
  const grids = ["18S UJ 234 0648", "18S UJ 2348064", "18S UJ", "18T UJ 2348 0648", "18S AJ 23 06"];
  for (const text of [
    ...grids,
    "38 61 N 77 2 W",
    "-38 N, 77 W",
    "38 53 77 2",
    "11,24",
    "38.5 3 N 7 W",
  ])
    assert.equal(parsePosition(text), null, text);
});

test("a match is found in the text itself, whatever its accents", () => {
  const text = "El camio\u0301n de José";
  const found = (word) => text.slice(...whereIn(text, word));
  assert.deepEqual(["CAMIÓN", "jose"].map(found), ["camio\u0301n", "José"]);
});

test("an @ mentions the longest name that fits, and a doubtful one only if it was picked", () => {
  const names = ["Boat", "Boat 1", "Boat 12", "José", "Base", "Base "];
  const people = names.map((name, id) => ({ id, name }));
  const find = (text, picked = []) => readMentions(text, people, picked, (id) => id >= 4).ids;
  assert.deepEqual(find("@boat 1, @jose: go. me@Boat @Base @Boats"), [1, 3]);
  assert.deepEqual(find("@Base go", [4, 2]), [4]);
});

test("only those who were lately heard count as in reach, and the count says how old it is", () => {
  const some = (n, in_reach, last_heard_ms_ago) => Array(n).fill({ in_reach, last_heard_ms_ago });
  const line = (...kinds) => headcount(kinds.flat());
  assert.equal(line(some(2, true, 900), some(2, false, 9000)), "3 of 5 members in reach");
  assert.equal(line(some(1, true, 900), some(1, true, 40_000)), "3 of 3 in reach 40 s ago");
  // Half of 300 were killed three minutes ago, and the node has bad news of only a few.
  const crowd = [some(149, true, 60_000), some(100, true, 180_000), some(27, true, null)];
  assert.equal(line(...crowd, some(23, false, 180_000)), "150 of 300 heard in last 2 min");
});

const crew = ["Ben", "Cruz", "Boat  1", "田中", "O’Neil", "Base", "Base"].map((name, id) => ({
  id,
  name,
}));
const mentioned = (text) => readMentions(text, crew, [], () => false);

test("a mention counts whatever stands around it", () => {
  for (const between of [",", "/", "", ", ", ";", "+", "&", "\n", "-", ".", "、", " and "])
    assert.deepEqual(mentioned(`@Ben${between}@Cruz return`), { ids: [0, 1], strays: [] }, between);
  for (const text of [
    "(@Ben)",
    '"@Ben"',
    "¿@Ben?",
    "to:@Ben",
    "＠Ben",
    "请@Ben回来",
    "@Ben’s boat",
    "👉@ben",
  ])
    assert.deepEqual(mentioned(text), { ids: [0], strays: [] }, text);
  assert.deepEqual(mentioned("@田中さん @boat\u00a01 @o'neil").ids, [3, 2, 4]);
  assert.equal(beingTyped("@Ben,@Cr"), "Cr");
});

test("an @ that mentions nobody is reported, unless it is an address or stands alone", () => {
  const strays = (text) => mentioned(text).strays;
  assert.deepEqual(strays("@Ben, @Crus, @Benn and @Base go"), ["@Crus", "@Benn", "@Base"]);
  assert.deepEqual(strays("@ Ben go@Cruz"), ["@ Ben", "@Cruz"]);
  assert.deepEqual(mentioned("write to ana@ben.org, 3 @ 10 l, @"), { ids: [], strays: [] });
});

test("a position may have decimal commas, signs and brackets", () => {
  const commas = [
    "29,76 -95,36",
    "29,76; -95,36",
    "29,76, -95,36",
    "29,76,-95,36",
    "29,76 N 95,36 O",
  ];
  const signs = [
    "+29.76, -95.36",
    "(29.76, −95.36)",
    "[+29,76 –95,36]",
    "29° 45,6′ N, 95° 21,6′ W",
  ];
  for (const text of [...commas, ...signs])
    assert.deepEqual(parsePosition(text), fromDegrees(29.76, -95.36), text);
  assert.deepEqual(parsePosition("11,24 +125,00"), fromDegrees(11.24, 125));
});

test("the page overlooks in a search what the node does", () => {
  for (const [written, typed, isSame] of JSON.parse(
    readFileSync(new URL("folding.json", import.meta.url)),
  ))
    assert.equal(folded(written) === folded(typed), isSame, `${written} and ${typed}`);
});

test("degrees are read as the command line reads them, and half a position is none", () => {
  const table = JSON.parse(readFileSync(new URL("positions.json", import.meta.url)));
  for (const [typed, place] of table)
    assert.deepEqual(parsePosition(typed), place && { lat_e7: place[0], lon_e7: place[1] }, typed);
});

test("only a sound is a voice note", async () => {
  const { secondsOf } = await import("../js/files/words.js");
  assert.equal(secondsOf({ name: "voice-30s.webm" }), 30);
  assert.equal(secondsOf({ name: "voice-30s.pdf" }), 0);
});
