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

## What is left

A flood from dozens of forged addresses. An opening hides its author until the costly step, so before that step its address is all that tells it from an honest one. A cookie would prove the address, for one more round trip, but on one radio link the flooder hears the cookie too. That is by reasoning; none was built.

## Cost

A flood can draw 1,100 answers a second, and not 1,000.

## Tests

`limits::replayed_openings_keep_no_new_session_from_forming`, `limits::thousands_of_different_openings_keep_no_new_session_from_forming`. What is left: `limits::known_issue_openings_from_thousands_of_forged_addresses_keep_no_new_session_from_forming`.
