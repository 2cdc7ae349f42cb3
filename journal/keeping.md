# Keeping a file is a promise for a stated time

## The problem

A holder said `Filed`, and never for how long. The asker worked that out from the hours of the handovers that it knew, and from whom they were for.
Four fixes refined that guess, and [a saved file still ended on no disk](bugs/bug-a-lasting-file-was-evicted-to-an-expiring-handover.md). Nor could a holder who can't read a file [be replaced](bugs/bug-a-saved-handover-does-not-save-its-files.md).

## How the time is stated

| option | |
|---|---|
| Seconds that are left | Not built. Nodes count running time, so one that was off has more left, and would lengthen the others' at its next audit. Holders who are off by turns never get to the end. And a member could ask for any time |
| A date | Not built. No wall clock may cause an erasure |
| **A message: "for as long as you keep this one"** | Its epoch's signed header has the time, and each holder counts it for itself. Nobody can ask for longer than a message that the group was shown |

The message also says who may read the file, so a holder knows when it may let go. The price is that only those who have that message can promise: a later joiner keeps an earlier file only for a handover.

## The rule

Each message for which a node keeps a file is a *claim*. A copy goes when `copies::may_go` allows that for every claim. A holder counts for a claim if it has promised for that message, or for a handover that outlasts it and lists all who are owed the file.
`Claims::permit` asserts, by another way, that a copy which a member may read goes only on three promises that outlast each claim.

## What is still guessed

The plan was to delete the guess from a handover's hours altogether. It is gone wherever it let a copy go: `lasting`, the longest life, and the reliefs who counted as keepers. It stays where it keeps one.
A sharer who lacks a large file asks nobody to keep it, and mail carries no `Keep`. So a reader still promises unasked for an expiring handover of those hours, and a leaver still counts its recipients among those who may read.
Such a guess is never passed on by a holder who can't read the file, or a ciphertext would go from shift to shift for good.

## Bounds

A promise is for a handover that the holder has. A reader of the file's own message makes one only if the hours fit. For files that a node can't read, anyone but the sharer names no more than the handover has quotes, at most 16 are awaited for one sharer, and none may fill another's share.
A file had 64 promises at most, and its 65th handover was then never saved (I581). It now has one for each handover, and those are bounded by their senders' rations.

| other option | why not |
|---|---|
| Say `Filed` with no new promise if an old one lasts longer | A promise also says who may read. A holder who can't read the file would not know the new handover's readers, and might let go while they need it |
| A promise replaces those that it outlasts and whose readers it lists | That is exact, but each change of shift still adds one, so the bound would only come later |

Finding a file's handovers took the square of their number, and now takes one pass. A leaver still asks about each claim, so its work grows with the square.

## Evidence

The layered days of `shift_swarm` draw handovers of the same hours, with the files and without, under four times to keep, among leaves, evictions, restarts and wipes. Before the change one of seeds 0 to 15 broke the rule.
After it, none did of 176 layered days, 96 rough, 56 small and 56 plain. That the old code fails so seldom there makes the two scripted stories in `shifts` the sharper test.

## What was not done

A handover's key is not judged by itself, and [need not be](bugs/bug-a-replacement-cannot-open-a-handover.md#after-they-have-erased-the-group). Nor is an owed answer (I404). An answer can't outlast the texts while a group is erased only whole.

## Cost

`Keep` is about 30 bytes longer, and an audit of a handed file may have onlookers fetch it. A new promise takes a sync.
The source for files grew by about 280 lines, where it was meant to shrink: the guess that keeps a copy stayed, and asking for each claim, the stored questions and the assertion are new.
