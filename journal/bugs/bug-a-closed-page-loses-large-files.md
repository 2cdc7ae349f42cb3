# A closed page loses a large file's message

**Fixed.** A5. Loss. Found by an outside test of the app.

On a phone's own node, a 3.8 MB file is sent with a caption and the page is closed within 2 s. No message, draft or notice is left. Of ten photos, some go the same way.

**Cause.** The composer was emptied first, and nothing was stored of a message whose file did not fit the browser's storage.

**Fix.** At Send each message gets a stub in that storage, with no text or name. The next page asks the node whether its key was used, and otherwise shows it as not sent. The node's draft stays until the message is stored.

At a link for one run, what waits is now stored too, sealed under the token. A reloaded page leaves it with the node, for the page of the new link (`port.test.js`).

Not chosen: storing every message and file in the browser at Send. That storage is not encrypted, and keeps traces of what is removed.

**Cost.** A large file has to be attached again. What waited at an earlier link goes on only if that tab is reloaded or reopened.

**Test.** In `web/tests/page-ends.test.js`.
