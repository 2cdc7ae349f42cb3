# Corrections, and "unable"

A wrong grid reference could not be taken back, and an order could only be acknowledged. Both are now [extensions](bodies.md) of an ordinary message, so they are saved, ordered, marked and erased as any other.
The options below were reasoned about, and only the chosen ones were built.

| question | chosen | and not | because |
|---|---|---|---|
| Who works out which version holds | The core, in rows | The app's index; each client, from the events | The log and the command line would each need the rule again, or an index that takes seconds to build. Only the core can refuse to acknowledge a cancelled order, and remember that an original was corrected once the correction has expired |
| What those rows are | One for each version that is replaced, and one for each that is current | A list of each message's versions | A member who sends 100,000 corrections would make every page slow, and a cap on the list would have readers disagree. An uncorrected message costs one look when it is displayed, and nothing when it is delivered |
| How a client learns of it | By asking | A field of the message, filled in as its event is read | An event must read the same every time |
| Whether a correction must name the original | No, it always replaces it | Yes | A reader who has the original and the second correction, but not yet the first, would show two as current |
| When one's own counts | Once it is sealed | Once it is accepted | One that ends unsent would leave its author believing that an order was off. The price: two corrections that wait together are rivals, until a third replaces them |
| How a client makes one | The node gives drafts, and the client sends one | A route that corrects | The list has to follow from the request alone, or a retry has another ID. And "it rings and asks as its original did" is still written once |
| Acknowledged, and then unable | After a person's first answer by message, only their messages count | Whichever came last | A receipt has no time, and is repeated at every roll call, so it would undo the "unable" |

**Not built:** turning an acknowledgement into a message when the order's sender is found down. It only gains where the two are never in reach at once, which takes a carrier. Until there is one,
a split of 500 would cost 250 messages for each order.

**Expiry** must leave no ID on the disk, since guesses at a text can be tried against it. A joiner has a correction and never its original, so nothing would erase the row on that. When a correction
expires and such a row is still there, the log's outlines say whether the original is.
