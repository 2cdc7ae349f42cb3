import assert from "node:assert/strict";
import axe from "axe-core";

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
    // What a dialog covers is inert, and is checked when it is not.
    const { violations } = await page.evaluate(
      (options) => axe.run(document.querySelector("dialog[open]") ?? document, options),
      {
        runOnly,
        preload: false,
      },
    );
    const barriers = violations.flatMap(({ id, nodes }) =>
      nodes.map((node) => `${id}: ${node.html}`),
    );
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
