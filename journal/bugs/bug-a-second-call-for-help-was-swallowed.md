# A second call for help was swallowed, and six more faults of SOS and alarms

**Fixed.** I680 to I686. Loss and wrong answers. Found by [a trial](../trying-alarms.md), before any release had them. [The design's page](../sos.md#a-second-call) has the options.

| ID | cause | fix | test |
|---|---|---|---|
| I680 | A call was taken for a retry of the open one, whose closing then ended it | Each call has a new ID, and closes the earlier ones | `sos::a_second_call_…`, twice, and `each_call_rings_anew_…` on real nodes |
| I681 | The groups were chosen once | The node calls each seat that the user gets later | `sos::it_goes_to_a_group_that_…`, twice |
| I682 | Only its messages said that there was a call | The node keeps the last call's name, and rings its caller when no group has it | `sos::a_call_that_nobody_has_heard_…`, and `sos.test.js` |
| I683 | The bar had one place | The user's own call has another | `sos.test.js` |
| I684 | A receipt says that a disk has it | A request gives none for an SOS | `sos::it_has_not_reached_someone_…` |
| I685 | A timeline with no height let its buttons float out of it | It clips them | `sos.test.js` |
| I686 | What may have been dealt with before a lost disk was pinned apart, and only the pins rang | It rings unless the read marks cover it | `alarms::what_is_urgent_and_was_sent_while_…` |

## Cost

After a lost disk, old urgent messages that were never read in the app ring once more, until one tap or `tidewater alarms --silence`. So can read ones, until the read marks are back.
A replacement device still rings for none of its history, and has the strip.
