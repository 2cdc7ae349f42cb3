# Seven more small untruths in the clients

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

1. A replacement's app said "You acknowledged" on its lost device's own orders.
2. An order to two showed as "1 of 1 acknowledged" once one of them, who never got it, was removed or reported lost.
3. An expired text stayed on an open page, in a reply's quote and among search results. The quote could then be written to the browser's storage.
4. `tidewater read --follow` went on giving a sender's old name.
5. `tidewater read` gave a mention of someone long gone as an ID.
6. `PUT /v1/groups/{group}/keep` with `[null]` turned expiry off.
7. A grid reference on the 180th meridian could not be typed back in.

## Cause

1. The page inferred that from a missing pin, and knew of no forebears.
2. A roll call went through present members only.
3. Each held its own copy of the message.
4. Names were fetched once.
5. They were fetched only for senders.
6. Serde takes an array for a struct.
7. The middle of its square lay beyond 180°.

## Fix

1. An entry says whether it is `answered`. The page's marks and alarms go by forebears too.
2. Whoever an order names stays in `awaited` or `acknowledged`, unless they are replaced, and the app lists them. An order to everyone still goes by the present members.
3. A quote is never stored. When messages expire, the quote is dropped, the search is made again, and an expired message's dialog closes.
4. They are fetched again for any event that is newer than they are.
5. One function gives every name.
6. Every body has to be an object.
7. It is taken round to the other side.

## Cost

An order that names someone who has gone is never done. `read --follow` makes a few requests for each new line, and a search starts over whenever messages expire.

## Tests

The last in `web/tests/organisation.test.js` (1, 2), `roll_calls::those_whom_an_order_names_stay_in_its_roll_call_when_they_are_removed` (2), the first in `web/tests/keeping.test.js` and the sixth in `web/tests/waiting.test.js` (3),
`app::a_reader_who_follows_is_given_the_names_of_now` (4), `web/tests/turnover.test.js` (5), `app::expiry_is_not_turned_off_by_a_body_that_names_no_time` (6), and "so is one on the 180th meridian" in `web/tests/words.test.js` (7).

## Attempts to break it

On real processes a tester removed and revoked people whom an order named, who stayed awaited after a kill and a wipe of its sender, and `read --follow` gave each of three new names (2 runs). All 3,544 grid references, most of them at the 180th meridian, could be typed back in.
Five wrong shapes for `keep` were refused, though an array is still taken for a `position`. The first, third and fifth were not tried.
