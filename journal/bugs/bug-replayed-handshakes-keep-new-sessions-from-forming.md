# Replayed handshakes keep new sessions from forming

**Partly fixed.** K80. Hang. Found by a reading of the documents, the tests and the journal.

## How it showed

One opening, replayed from many addresses, took all 1,000 answers of each second.

## Cause

One bound covered all handshakes.

## Fix

An opening that has come another way already gets at most half of them, and is the first to be forgotten.

Anyone with a card can make different ones. So when the 1,000 are spent, 100 more are kept for the first four in a second from each host, or through each neighbour.

At first a busy host was held to half of the 1,000. That turned away honest crowds behind one address, and `greed::callers_without_number_leave_a_bounded_table_and_chat_goes_on` failed.

## Forged addresses

An opening hides its author until the costly step, so before that step its address is all that tells it from an honest one, and a forger has thousands. Now an opening for which nothing is left gets a *cookie*, a keyed hash of its host, as in WireGuard.
Later copies show it, and have 100 answers a second of their own. Nothing is kept for a cookie, and none is sent while answers are left. The caller repeats by its usual timer, so a forged cookie draws nothing from it.

A cookie has to go to every opening, or the flood uses those up too. So the 500 hints a second would not do, and cookies have their own bound of 10,000.

## What is left

A flooder who hears at over 25 addresses, as anyone on the same radio link can, gets their cookies too. Keys cost nothing, so its openings are then the very input of so many honest newcomers, and a finite node must turn some away.
Beyond 10,000 a second, each copy of an honest opening has only its share of the cookies.

False signatures in a session are checked without limit, which costs time in proportion to the bytes sent. No limit was tried: a true signature by a new key costs as much to check, so it would have to be a limit on all that a peer sends.

## Cost

A flood can draw 1,200 answers a second, and not 1,000, and 10,000 cookies of 12 bytes, each a tenth of its opening. Two new kinds of datagram.

## Tests

In `limits`: `replayed_openings_keep_no_new_session_from_forming`, `thousands_of_different_openings_keep_no_new_session_from_forming`, `openings_from_thousands_of_forged_addresses_keep_no_new_session_from_forming`, which was expected to fail,
and `a_flooders_own_cookie_is_of_no_use_for_the_addresses_that_it_forges`. What is left: `known_issue_a_flooder_who_hears_at_many_addresses_keeps_no_new_session_from_forming`.
