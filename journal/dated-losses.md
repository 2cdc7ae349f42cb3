# Dated losses: how does a member who was not there learn what a thief did?

## The problem

[Each member kept a diary](organisation.md) of what every update had done, and when it took it, and reckoned from that alone. A record said only *that* its author had been a witness.
Seven known issues came of this. A wiped member was offered no victims, and a later one wrote to the thief's guests. The diary had no earlier admins. An undoing did not say why it was made, so a ruling had to guess.
And wherever two diaries differed, the earlier date put a guest out, and nobody was told that the other disagreed.

## The options

| | |
|---|---|
| **Sign the record on the heads of the time of the loss,** and let the ledger's own rules put out what it has not seen. | This was the plan, and [the model of membership](membership.md) has it. See below. |
| **Sign it on today's heads, and let it carry the old ones.** Reckon from the ledger's updates. | Chosen. |
| Keep the diaries, and have each record list the victims. | On paper only. It mends the wiped member's offer, and none of the rest. |

The first was tried as a switch in the second, which records before it does anything else, and on the date's heads. 9 of the 104 stories of losses, rulings and replacements then failed. They were not traced, and the attacks were not run.
By reading, it fails where the model had nothing:

- A removal for cause overturns for good. So the earliest date that anyone signs wins, and no witness can correct it.
- A thief who removes the members and invites them again has made every seat its own. The record then empties the group, and may have no seat of that time left to be signed under.
- Names and settings follow from the set of updates, and summaries hash them. So they would not lapse, and would need undoing as before.
- It breaks every waist of up to 14 days, for all members at once.

## What is built

The diary keeps only when each update came. `deeds` reads the ledger from the summary before the loss. `reckoning` times each of the key's updates, by the diary and the records' dates, and `blame` goes through them.
The same pass, given the kindest and the harshest timing, gives the guests to offer back and those to ask about. A puppet's removal carries its revocation, and a record lists the choices that its author has undone.
That replaced `mistakes.rs`, the `Asking` record, and the sets of who was left seated or outlasted a record.

| change | what it ends by itself |
|---|---|
| The date in the record, and reckoning from the ledger | A wiped or later member is offered the victims and the replacement. One who was away is not offered the rightly removed. |
| Undated guests are suspects | A later member writes nothing to a puppet. |
| Undoings say why | After a ruling the right guests are offered, and any member gives back names, times and admins. |
| The earlier admins are read from the ledger | They are put back, and those whom the thief had removed once they return. |
| Guests on whom dates differ wait singly | A wrong clock, or a returner, costs one tap in place of a card and an invitation. |

## What it costs

**The core did not get smaller,** which was the aim. The reckoning and its acting went from 1,259 lines to about 1,600, and old diaries take 110 more. The estimate of 700 fewer had assumed that clocks need no rules.
But only a member's own clock turns an officer's time into heads, so running time, witnesses and suspects all stay.

A late notice looks like an officer's slow clock. So a real puppet can now be on the waiting list, unticked and with a warning, where before it was on none.
After a loss a later member's messages wait until a witness has recorded it, or its user has answered.

A reckoning reads the ledger's rows since the loss, which are far larger than a diary's. At first every update caused one. In a test build, with three members and a guest who comes and goes, all nodes together then spent
11 ms on each of the first 500 updates after a loss, and 53 ms on each of the fourth 500. Now only an update that touches the loss or a setting does, and one a day, and it stays between 3 and 4 ms.
By that slope one reckoning of a busy group's four weeks takes over 0.1 s. That was not run.

## What failed

| found by | what | cure |
|---|---|---|
| the model, and 11 of 120 random thefts | A thief can have a node that is out drop updates. A diary remembered them, and the ledger does not. Someone who had left was offered their seat, and members waited on a question about the thief's removal. | Dropped joins and removals are in the story. |
| a test with a summary every third update | A wiped member began between the puppet's join and its removal, and was offered the puppet until its past had come. | Only a witness, or one who saw them come, is offered such a guest. |
| reading | If a record's date made others act, one liar could have later members remove all of a lost founder's guests, or put back a short expiry. | Another's date only clears, or leads to a question or an offer. |

## Checks

The model's four searches visit 428,000 states, and hold. So did 300 random thefts (`THEFTS=150`), half of them across summaries and with a thief who chooses admins.
`old_losses` opens five disks that format 11 wrote in mid-loss, and compares them with what that release showed.
