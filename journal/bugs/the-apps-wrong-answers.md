# The app's wrong answers

**Fixed.** Found in Chromium at the size of a phone, on real nodes, and by reading the code against what browsers do. Nothing here ran on a real phone or in Safari.

| how it showed | cause | fix | test |
|---|---|---|---|
| "@Ben,@Cruz" asked only Ben, and a mistyped name asked everyone | A mention had to follow a blank, and one that failed left no trace | One scanner gives each `@` with whom it names. The composer shows all who are asked, and the rest as a warning | `words.test.js`, `writing.test.js` |
| A replacement pinned an old order and lacked the new one. A restored device pinned an old "EVACUATE" | History and news are the same events | See below | `organisation.test.js`, `lost-disk.test.js` |
| A deleted group's messages came back | Two causes. While it stayed on the disk for others, they were hidden only until it was listed again. Once it was erased, members handed them back | The cursor of the deletion holds for good, and the index forgets up to it. The inbox gives no event for what it had shown before | `app::what_was_deleted_…`, `requests::messages_that_were_erased_…` |
| A stranger could add back whoever had left, and ring | The first seat's acceptance covered the next | A seat after one's own leave is judged as a new group. One after a removal is not, or a rightful return would be silent | `requests::a_new_seat_…` |
| A mention was read when its top edge showed | Any pixel of a row counted | All of its text has to be clear of the floating buttons, or fill half the box | `writing.test.js` |
| A dialog covered an urgent message | A modal dialog is above all else, and makes the rest inert | The dialog holds the pinned bar | the same |
| No badge on a phone; Enter in an input method; right-to-left mentions; `@` before text; search after Back | | | the same |
| A private chat took messages after the other had left, and writing again made a second | The node looked only for one with both seated | It invites them again, and refuses messages meanwhile | `orders::a_private_conversation_that_…`, `leaving.test.js` |
| Five of six messages "arrived late" | A new index went through the code for a copy, which compared with the read mark at the end of the log | It compares with the copy's own mark. A step that cleared such flags in older files was built and taken out: an upgrade is to change no mark, and a true one can't always be told from a false one | `keeper::nothing_is_late_…` |
| A third of a busy history was late | Whatever landed above the user's own line was, though they had read nothing | Not if an unread message stands above it. Of 75,001, 25,958 became 2,734, which did cross the user's lines | `index::tests::what_lands_among_unread_…` |
| `Mary's` and `STRASSE` found nothing, nor did a position | | One list of cases holds the node's folding and the page's together | `folding.json` |
| An iPhone never rang | The sound was started by the alarm, and WebKit starts it only in a tap | Every tap starts it. If it is not running, there is a notification | `iphone.test.js` |
| Older phones failed | Lookbehind and `light-dark()` were the two that were reported. A check against MDN's data found nested styles, ranges in media queries, `toSorted`, `toWellFormed`, `OffscreenCanvas` and `URLSearchParams.size`. Without the last, no query was sent at all before iOS 17 | All replaced | `oldest.test.js` |
| The smaller ones, in the changelog | | | `leaving.test.js`, `strangers::someone_who_is_blocked_…`, `position::…` |

## Old alarms

A device that has lost its disk can't know which alarms its user had seen. One that was sent while it was broken looks just like one that was dismissed.

| option | why not |
|---|---|
| Pin all, with their times | An old "EVACUATE" still reads as an order for now. The times were added all the same |
| Pin none | It hides one that nobody has seen |
| Old is whatever came while the node was in doubt | Doubt lasts for as long as one member is off, so new alarms would be lost in it |
| Old is whatever is dated before the loss | A sender whose clock is days slow would be silenced for days |
| For a replacement, old is any epoch below the one that it joined at | Wrong if it was confirmed while out of reach, and the group went on |

Chosen: they go under one strip, which stays until they have been looked over. For a replacement the rule is exact: the epoch does not list this key.
After a lost disk it is "dated before the loss was found, and arrived within an hour of that". Those still ring if the page is open, since one may be new.

The order that was sent between the report and the confirmation is sealed to neither key. To hand it over would take a new way through the door, so the device is told of the gap, and the members to repeat their orders.

## What it costs

`29,76` is no longer a position at the command line, and a script that gives whole degrees needs a space. A tap on an iPhone may pause other apps' sound, since only that kind passes the silent switch.
Messages that come back after a deletion are on the disk again, sealed, though never shown: anti-entropy would else offer them for ever.

## A long history

100,000 messages of nine words by four members, through the API, in the `dev` profile on three cores of a busy server. Old and new ran in turn, three times.

| | before | with the sieve |
|---|---|---|
| a search for the oldest | 2.10 to 2.35 s | 0.06 to 0.10 s |
| the same, first after a start | 2.18 to 2.28 s | 2.18 to 2.34 s |
| the first page, with no index | 5.3, 5.9, 6.1 s | 5.9, 6.8, 5.5 s |

The sieve is 256 bits for each message, one for each run of three bytes, and is only in memory. On the disk it would make the first search quick too. But the index is brought up to date only when the app asks,
so an expired message's bits would stay for as long as nobody opened it, and a short text can be guessed from them.

**The first page is no faster.** About 2.2 s of it is reading the messages, as a cold search shows, and the profile is flat: nothing has 5%. So no tuning reaches half a second.
It takes building the index as messages come, at some 60 µs each on every node, also those whose app is never opened; or a first page from the log's end while the rest is built. Neither was tried.
