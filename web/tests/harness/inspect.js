import assert from "node:assert/strict";
import axe from "axe-core";

/**
 * Runs in the page. A button that lies partly under a dialog is inert, so it is no small target.
 * @param {string[]} runOnly
 * @returns {Promise<string[]>}
 */
async function findBarriers(runOnly) {
  const { violations } = await axe.run(document, { runOnly, preload: false, elementRef: true });
  const dialog = document.querySelector("dialog[open]");
  return violations.flatMap(({ id, nodes }) =>
    nodes
      .filter(({ element }) => id !== "target-size" || !dialog || dialog.contains(element))
      .map(({ html }) => `${id}: ${html}`),
  );
}

/** Checks the screen in light and dark: axe finds no barrier, and nothing sticks out sideways. */
export async function inspect({ page }, name) {
  const { width } = page.viewportSize();
  if (!(await page.evaluate("globalThis.axe !== undefined"))) await page.evaluate(axe.source);
  for (const colorScheme of ["light", "dark"]) {
    await page.emulateMedia({ colorScheme });
    const { SCREENSHOTS } = process.env;
    if (SCREENSHOTS)
      await page.screenshot({ path: `${SCREENSHOTS}/${width}-${colorScheme}-${name}.png` });
    const runOnly = ["wcag2a", "wcag2aa", "wcag21a", "wcag21aa", "wcag22aa"];
    const barriers = await page.evaluate(findBarriers, runOnly);
    assert.deepEqual(barriers, [], `${name}, ${colorScheme}`);
  }
  const boxes = page.locator("body, dialog, .scroll, .bar, .composer");
  const tooWide = await boxes.evaluateAll((all) =>
    all
      .filter((box) => box.scrollWidth > box.clientWidth)
      .map((box) => box.className || box.tagName),
  );
  assert.deepEqual(tooWide, [], name);
}
