# A closed page loses large files

**Open.** A5. Loss. Found by an outside test of the app.

## How it shows

On a phone's own node, a file over 1.2 MB or some of a batch of photos are lost with no word if the page is closed within 2 s of Send. Wait until they are shown.

## Likely cause

`web/js/node/outbox.js` stores only small files, and the composer is emptied first.

## Test

None.
