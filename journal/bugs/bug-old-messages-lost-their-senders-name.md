# Old messages lost their sender's name

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

Someone wrote a message and left, and 400 others came and went. On a node that had been there all along, the CSV export then had an empty sender, Search did not find the name, and `tidewater read` gave an ID.

## Cause

All took names from a group's `members` and `former`, which has only the latest to have left. The others were on the disk, and nothing read them.

## Fix

`GET /v1/groups/{group}/long-gone` gives them. The page and the command line ask when they lack a name, and the export and Search always do. An export gives the start of the ID where there is no name.

## Cost

A search for words, and an export, read one row for everyone who has left.

## Tests

`web/tests/turnover.test.js`.

## Attempts to break it

A tester had 600 people leave, on real processes, and read on nodes that had been away, wiped or restored. It held, but for mentions at the command line.
A tester found that [a wiped member had no such names](bug-a-wiped-member-marked-an-old-leaver.md), which is fixed.
