# The app's wrong answers at 0.3.0

**Fixed.** Found through the screens, in Chromium at a phone's size, on real nodes. Each test is in `web/tests`, and those of P1 to P15 begin with that number. Nothing here ran on a real phone.

| | how it showed | cause | fix | test |
|---|---|---|---|---|
| P1 | A lead never got a missing member's last position | Fixes were only pushed, by their author | [Holders hand them on](../map.md#the-last-fix-of-someone-who-is-missing) | `positions.test.js`, `map::a_missing_members_last_location_reaches_those_who_were_cut_off_with_its_true_age` |
| P2 | A corrected position waited with no sign, and a restart dropped it | It was only in memory, and the map has what was sent | It has a row, and the user's own line says "not sent yet" | `positions.test.js` |
| P3 | Distances were from a position that had been corrected | Only the dialog for positions set it | A correction moves it, and a withdrawal forgets it | `positions.test.js` |
| P4 | A search gave 50 of 120 handed-over messages | A fixed bound, with no way on | `most_shared`, which "Show older" raises | `relief.test.js` |
| P5 | "1 for you" covered the last message | At the end, no room was left for that button | The list ends above it | `in-the-way.test.js` |
| P6 | A brief vanished | It expires as its message does | It still does, since a time to keep is a promise. The editor says so, and a bar says when it has gone | `relief.test.js` |
| P7 | A phone's acknowledgement never left | It became a message only after 20 s of its sender's silence, and then waited for a tap that only the conversation asked for | A lonely sleeper makes the message at once. `answer_waits` puts a strip on every screen | `answers.test.js`, `orders::a_phones_acknowledgement_is_left_at_the_box_before_the_phone_is_put_away` |
| P8 | "Not yet confirmed", beside "Reached 1 of 1" | The mark went by receipts that could still help save, which mail lacks and 20 s or a restart ends | It goes by the roll call, which keeps a holder that it has shown | `answers.test.js` |
| P9 | Two groups after a lost answer | No retry key | Each dialog's commands have one | `doubles.test.js` |
| P10 | Two private conversations of one name | Each founded a group | One row, and one to write in. The timelines are not merged: clocks of two groups give no order | `doubles.test.js` |
| P11 | An export said "withdraws 5977b3cb" | The log's notes, in a file with no IDs | They quote the message. A column of IDs would have changed the CSV | `answers.test.js` |
| P12 | A relief's bar said only "Order cancelled" | It looked only in the conversation | It looks in handovers too | `relief.test.js` |
| P13 | Awaited colleagues were bare IDs | Names came only from that group | `unheard_names`, for the app, `group show` and `doctor` | `answers.test.js` |
| P14 | "Has it", of someone who had deleted it | Their receipt covers what had its turn, shown or not | A receipt of the kind `Deleted` | `answers.test.js` |
| P15 | An invitation appeared after an unblock | A blocked peer's group was never fetched, so never left | Up to 64 for each person are noted, and declined when they come | `doubles.test.js` |
| | A position of three hours ago passed for new | Attaching dated it anew, and a position has no time | It keeps its age, and an old one says that in the text. An extension would have needed each reader, log and export to show it | `positions.test.js` |
| | A first marker landed in the Sahara | That is the middle of an empty map | The middle counts once something has chosen it. Else the device's own place is offered, or none | `positions.test.js` |
| | An acknowledgement vanished from the ICS 309 | One that is not counted was not listed, and a removal for cause overwrote its row | It is a note, with its time | `answers.test.js` |
| | A voice note outlasted its microphone | Nothing listened for the track's end | It ends there, and waits in the composer | `in-the-way.test.js` |
| | Spots at one place hid each other | | Labels are stacked, with casualties and hazards first | `positions.test.js` |
| | A casualty was only "Marker" | | It has its kind | `positions.test.js` |
| | The text box, a banner's answer, an error or a photo was out of sight | Parts that could not shrink | | `in-the-way.test.js`, `relief.test.js` |
| | A reply's quote and an open search went stale. A file had no name in the ICS 214's list, and no sign in its first second | | | `in-the-way.test.js`, `answers.test.js` |
| | "Too large for the mail" outlasted a link | It was cleared only by the next mail | It ends once every member has been heard | `mailed::mail_says_at_both_ends_that_a_large_file_stays_behind_and_that_has_reached_nobody` |
| | Nothing said that a box has a message, so people closed the app too soon | | A mark, from what the last visit has left there | `answers.test.js` |
| | A replacement said "No groups yet", and a revoked phone "5 of 5 in reach" | | | `organisation.test.js` |

## Left as they were

- The forecast of a full disk goes by all that fills the disk, so other programs' work can set it off.
- An invitation that never reached the node during a block is a request afterwards. The node can't tell it from a new one.
