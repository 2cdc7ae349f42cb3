// @ts-check

/**
 * Writes to the browser's storage, and says whether there was room.
 * @param {string} name
 * @param {string} text
 */
export function store(name, text, storage = localStorage) {
  try {
    storage.setItem(name, text);
    return true;
  } catch {
    return false;
  }
}
