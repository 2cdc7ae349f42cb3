# Ends and quotes are judged once

**Open.** I876, and I1210 to I1217. Wrong answers. Those up to I1214 were found by an outside test, which also showed I1215, and the last two by [the wide runs](../wide-runs.md). None has had an attempt.

Pins are held against the ledger at each look. A quoted marker or order, and whatever ends one, is judged as it comes, and each way of passing something on has a test of its own. The causes are from reading, and fit the stories of the seeds.

| | how it shows | cause |
|---|---|---|
| I876 | A relief who opens a handover after its sharer or a marker's author was reported lacks that marker, though it counts | `handovers::take` asks `is_believed` at the opening, and not the cut |
| I1210 | A thief's order that was handed over stays confirmed. Their marker and pin are handed on, and the marker is then confirmed again | Only `markers::page` asks `sources::has_fallen`, and only if the handover lists the author |
| I1211 | A thief's unmark that was handed over hides that marker for good | `markers::note_quoted` writes it down with no source |
| I1212 | A new shift keeps a replaced brief, as confirmed | `pins::lacks` refuses a former member's pin while any pin `is_given` |
| I1213 | A forward that waits goes out after its original is known to be withdrawn | `post::release_or_hold` does not ask `forwards::source` |
| I1214 | A handover that is opened while its reader is out gives no markers after their return | `Given::poll` notes it as opened all the same |
| I1215 | What has ended comes back once its end has expired: by a handover, a correction, or a restored disk that copies it | An end leaves nothing at a node that no longer has its subject |
| I1216 | A returner hands on a marker that is off its own map, where a thief's unmark came before a true one | `Node::quotable` lacks the second mark's test, which `markers::page` has |
| I1217 | A thief's victim who is back lacks the brief that the thief's pin replaced | That pin expired before it was marked, and what it left has no source |

The mend is one design: store each quote and each end with where it came from, leave a stub with its source when an end expires, and have one function judge them at every look and every passing on.
