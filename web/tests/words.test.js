import assert from "node:assert/strict";
import { test } from "node:test";
import { coordinates, fromDegrees, parsePosition, wayTo } from "../js/words/position.js";
import { isolated, sentAt } from "../js/words/text.js";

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
  for (const text of ["", "91, 0", "0, 181", "11,24 125,00", "north"])
    assert.equal(parsePosition(text), null, text);
});

test("a name can't close its fence and reverse the sentence around it", () => {
  assert.equal(isolated("Base\u2069\u202e\n"), "\u2068Base\u2069");
});

test("a sender's clock may be absurd", () => {
  assert.equal(sentAt(2 ** 63), "unknown time");
});
