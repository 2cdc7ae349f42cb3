# Five more small faults in the clients

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

1. The page said "Not sent" of a message that all had read, if the answer was lost and the message then expired.
2. An order that followed a missing message was pinned with no word of that.
3. "Add people" invited someone at once who had been removed while it was open, and called them a member already.
4. A name like "Ana: go. Relayed by Eve" passed for Ana's message in `tidewater read`.
5. After a restore, the app's first answer took 15 s with 12,000 notices.

## Cause

1. An expired key is refused, and any refusal meant "not sent".
2. Only the timeline had the mark.
3. The dialog kept the group as it was when it opened.
4. Names were printed bare.
5. Read marks were put back by an ID that most notices share.

## Fix

1. That refusal means that the node had taken it, so the page lets it go.
2. The pin has the mark too.
3. [It is drawn from the group as it is now](bug-an-open-dialog-made-an-old-admin-again.md), and so is the list of a thief's victims.
4. A name with a colon is quoted, and so is a group's with a closing bracket.
5. Those notices are left out.

## Cost

None.

## Tests

"a message that the node had taken…" in `web/tests/waiting.test.js` (1), `web/tests/ahead.test.js` (2), and `technician::a_name_sends_nothing_to_a_strangers_request_nor_passes_for_anothers_message` (4). 3 and 5 have none.

## Attempts to break it

A tester ran each first case again, once, and none showed: the expired message's row went, the pin had its mark, the removed member was only listed, the name was quoted, and 12,000 notices took 0.2 s.
The fourth can still be had with a character that only looks like a colon (2 of 2), and with a real one in the page's bar of urgent messages.
With the mended code `read` quoted the name for both such characters, and the bar set it in italics, apart from the text (one run each).
