# A closed page loses a large file's message

**Open.** A5. Loss. Found by an outside test of the app.

On a phone's own node, a 3.8 MB file is sent with a caption and the page is closed within 2 s. No message, draft or notice is left. Of ten photos, some go the same way.

The cause, from reading: The composer is emptied first, and the outbox stores nothing of a message whose file is over `MOST_STORED_FILE_BYTES`. No fix has been tried.

**Test.** "known issue A5" in `web/tests/known-phone.test.js`. It holds the call to the node.
