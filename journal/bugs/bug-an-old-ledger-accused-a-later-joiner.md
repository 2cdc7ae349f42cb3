# An old ledger accused a later joiner

**How it showed.** On real processes, a wiped member got its ledger from someone who had joined after 1,000 updates. Before the past had come, a member who had been off all that time was switched on. The wiped member was asked about a
removal of the joiner that nobody had made, its own messages waited, and the joiner's urgent orders were marked `after_removal` and did not ring. The next member to lose a disk caught the question from its `dropped`.

**Cause.** A ledger that is apart, and lacks the giver, was taken to deny the giver a seat. One that is merely old lacks every later joiner. There were three cases.

| case | what went wrong | fix |
|---|---|---|
| The sleeper had been removed | `giver::question` asked on the word of any awaited peer without a seat. The protocol allows it only for those left behind by going over | It asks only on theirs |
| The sleeper was still a member | The node went over to the old ledger, as it must, since a liar's summary looks the same. Everyone who had been removed and invited again since then became a question for good | Such questions are kept with the heads that they rest on, and end when the node holds those. They are not passed on meanwhile |
| Any question that was withdrawn | The marks that it had caused stayed, since only a change of the ledger had them judged again | The end of a question does too |

**Not chosen.** Putting off going over while the past still comes. A liar can invent stretches without end, and it does nothing if the giver has gone out of reach.

**Tests.** `promises::givers`, one for each row. All three failed before.
