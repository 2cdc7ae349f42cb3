# One marked message could fill a thin link for a minute

**Fixed.** I150. Late. Found by simulating drawn field 71000058.

## How it showed

In a group of 240, one marked message caused 2,000 requests of 2.2 kB, of which 3 had a useful answer.

## Cause

Each member asked eight others, wherever they were, and each request listed the whole shelf.

## Fix

A request names the messages, and its answer has only those that count. In a group of over 37 a node picks members of its own place, and the one who gave it the message. Whoever clears a mark tips its neighbours, so one member's word reaches all. Such a request now waits only in a jam: one slow answer after a heal had put it off for over a minute. That field was not run again.

## Cost

Members who say hello are still asked, wherever they are.

## Tests

`marks::one_members_word_reaches_all_of_sixty_and_a_mark_that_stays_costs_them_little`. It also showed that a message which had been cleared could be marked again when another member asked about it, which is mended.
