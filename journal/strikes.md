# Strikes: can an ordinary removal be safe, and long splits still heal?

After an ordinary removal any member's word counted for what the removed person had signed, since the other side of an honest split looks the same.
So that person could put everyone out through a newcomer whom they had met first ([K37](bugs/bug-someone-who-was-removed-without-cause-can-put-members-out.md)).

Each design was run by `--example splits -- 1000 300`: 300 splits of four hours, among ten people.

| design | two until a yes | taps in a split | ended as two | other faults |
|---|---|---|---|---|
| Any member's word counts | 21 | 4.3 | 0 | |
| 1. A node drops such removals when it is invited, and its word counts only after that | 211 | 216 | 0 | 27 never came to rest |
| 2. Only the word of a member who was there counts, while there is one. Chosen | 59 | 5.5 | 0 | none |
| The same, with `Allege` and a stricter verdict | 60 | 5.6 | 0 | one untrue word, [since mended](bugs/bug-an-outweighed-invitation-stayed-applied.md#if-the-inviter-is-out-too) |

**Design 1** passed every scripted test of honest splits. But in a long split nearly everyone is invited on both sides, so honest removals were dropped,
and pairs of nodes went over to each other's ledgers for ever. [Its code](strikes-dropped-on-entry.patch) is kept, with a trial switch.

**Design 2** drops nothing. What is not taken is put to a user, so the end is always the union. A later joiner who has taken such a removal rightly must be able to pass it on, and nothing in an offer
tells that from hearsay. So it signs `Vouch`. A `Merge` would not do, since a thief can have its newcomer sign one by fraying the ledger.

It has two exceptions. With no member left from before the removal, both sides of most long splits would need a yes. And two founders who remove each other and invite the same guests sign
just what a thief signs against its remover; the tests of `camps` and `reunions` demand that they become one group unasked.

## The judge of the splits

With no change at all, 87 of the 300 failed, as `other_members` and 58 of them as `written_to_unasked`. Seed 1009 was read: since [an outweighed invitation is put to its author](bugs/bug-an-outweighed-invitation-stayed-applied.md),
the drill's user says yes, and the judge knew only invitations from before the heal. It now also counts a tap by someone who had invited that person, or any tap if the split has left nobody.

That example also allows only 15% of splits to need a yes, and 59 of 300 is more, so it exits with a failure. The limit was left as it is. To count no witness but the remover as none gave 53, and was not worth the wider exception.
