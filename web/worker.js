// The service worker. It keeps the app's own files, so that the app opens when its node is out of
// reach. It never sees or keeps an answer of the API.
//
// The node puts `const BUILD = { version, files }` in front of this. So a node with other files
// serves another worker, and that is how the browser learns of them.

const keepFiles = async () => (await caches.open(BUILD.version)).addAll(BUILD.files);

addEventListener("install", (event) => event.waitUntil(keepFiles().then(() => skipWaiting())));

addEventListener("activate", (event) => event.waitUntil(takeOver()));

async function takeOver() {
  for (const version of await caches.keys()) {
    if (version !== BUILD.version) await caches.delete(version);
  }
  await clients.claim();
}

// The copy comes first: a node that is out of range does not refuse, it only never answers.
addEventListener("fetch", (event) => {
  const { pathname } = new URL(event.request.url);
  if (!BUILD.files.includes(pathname)) return;
  const kept = caches.match(pathname, { cacheName: BUILD.version });
  event.respondWith(kept.then((file) => file ?? fetch(event.request)));
});

addEventListener("notificationclick", (event) => {
  event.notification.close();
  event.waitUntil(openGroup(event.notification.tag));
});

async function openGroup(group) {
  const [page] = await clients.matchAll({ type: "window" });
  if (!page) return clients.openWindow(`/#group=${group}`);
  page.postMessage({ group });
  await page.focus();
}
