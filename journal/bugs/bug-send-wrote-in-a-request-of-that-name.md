# `tidewater send NAME` wrote in a stranger's request of that name

**Fixed.** Security. Found by a tester of the clients.

## How it showed

With no fault. A removed member founded a group under the old name. Once the real one was renamed, a message to that name went to the removed member, and accepted the request.

## Cause

Names were looked up among requests too.

## Fix

A name does not do for a request. The first fix let it if the user had no other group, which is just how a wiped device is.

## Cost

Such a request has to be accepted first, or named by its ID.

## Tests

`technician::a_name_sends_nothing_to_a_strangers_request_nor_passes_for_anothers_message`

## Attempts to break it

A tester ran the first case again, and once more after `group add` in that request. Both times the send was refused, and the request stayed one.
But after a lost disk every group is a request, and the removed member read the message: twice while the real group was not back, and once when it was back under a new name.
With the mended code both were refused, and the removed member read nothing (one run each).
