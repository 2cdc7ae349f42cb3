// @ts-check
// The offline map of a page with its own node: a PMTiles file that its user has chosen, kept in the browser.

/** @type {(mode: IDBTransactionMode, ask: (files: IDBObjectStore) => IDBRequest) => Promise<any>} */
const inDatabase = (mode, ask) =>
  new Promise((resolve, reject) => {
    const opening = indexedDB.open("map");
    opening.onupgradeneeded = () => opening.result.createObjectStore("files");
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const transaction = opening.result.transaction("files", mode);
      const asked = ask(transaction.objectStore("files"));
      transaction.oncomplete = () => resolve(asked.result);
      transaction.onabort = () => reject(transaction.error);
      opening.result.close();
    };
  });

/** @type {() => Promise<Blob>} */
export const keptMap = async () =>
  (await inDatabase("readonly", (files) => files.get("map"))) ?? Promise.reject({ code: "no_map" });

/** @param {Blob} file */
export const keepMap = (file) => inDatabase("readwrite", (files) => files.put(file, "map"));
