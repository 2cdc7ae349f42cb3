// Tests of bugs that are still open. Each demands the right result, and is expected to fail.

import assert from "node:assert/strict";
import { test } from "node:test";

/**
 * `story` sets the scene, where any failure fails the test. It returns its one demand: a function
 * that asserts and waits for nothing. The test goes red once that demand is met.
 */
export function knownIssue(name, story) {
  test(`known issue ${name}`, async (t) => {
    const demand = await story(t);
    try {
      demand();
    } catch (error) {
      if (error instanceof assert.AssertionError) return t.diagnostic(error.message.split("\n")[0]);
      throw error;
    }
    assert.fail("The bug is gone: make this a plain test, and take it out of the known issues.");
  });
}
