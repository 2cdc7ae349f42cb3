# The 65th handover of a file is never saved

**Fixed.** I581. Hang. Found by [a check from outside](../outside-check.md#files-as-promises-and-load-on-040). Release 0.3.0 does not have it.

## How it showed

Three members keep everything for good. One hands the same hours, with one photo, to a relief again and again. The first 64 handovers are saved at once.
The 65th stays `sent`, though all four have it and the photo. It still does after two hours of running time, and 15 s after a restart of all. Nothing is lost, and the relief has the photo.

That was 4 of 4 runs. With a text in place of the photo the 66th is saved, as it is with the photo on 0.3.0 (2 of 2).

## Cause

By reading: a handover is saved once two others have [promised](../keeping.md#bounds) each quoted file for that very handover. `Entry::promise` takes 64 for a file, and a promise for good never ends.
A full holder answers `Unknown`, even if the file's own message or an earlier promise already binds it for longer. The asker goes on to another member, and here there is none with room.

So it needs fewer than two others with room. Where each handover is for a new joiner, those have room, and by reading it is only late: 10 s for each pair of full readers who are asked first. That was not run.

## Fix

A file has [as many promises as there are handovers](../keeping.md#bounds).

## Tests

`shifts::each_of_seventy_handovers_of_one_photo_is_saved`, and the case `heirs/sixty_fifth_handover_is_never_saved`.
