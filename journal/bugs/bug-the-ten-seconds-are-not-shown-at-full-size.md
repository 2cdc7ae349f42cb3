# The ten seconds are not shown at full size

**Open.** K90. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

In [one of two runs](../where-the-time-goes.md) of `city.toml` on 12,000 real processes, one guest got its keys 11.4 s after its start. Earlier code was late in one group too, and in thousands where the machines lacked cores. Neither of those was traced.

| seconds, on seed 29110001 | node 1321, in group 2721 |
|---|---|
| 34.7 | It is invited across the split |
| 51.0, 51.5 | The heal brings it a member's hello. Then its whole cell loses power |
| 64.1 | The cell's 80 nodes start together. From 67 to 76 s nearly all of this one's frames are braked, to 15 to 60 a second |
| 68.8 | A member greets it again |
| 70.1 | It has the ledger. For 5 s it sends that group nothing, while about 140 other frames leave, mostly within its cell |
| 75.2 | Its hellos leave, and the first answer comes in 0.1 s |
| 75.5 | It has the epoch |

## Likely cause

`scenarios/cities/guests-in-a-cell-that-starts.toml` shows the same course in the simulator, with `--trace 6 --wire --seconds 20..30`. With the ledger, the guest queues four hellos. None leaves for 5.7 s, although it has a session with one receiver within 0.3 s.
It asks for the epoch only when another member happens to greet it, and that request leaves at once. So there are two causes:

- The hello that brought the ledger is not enough to ask for the epoch. The guest needs a second.
- Its own hellos wait behind the brake on the way abroad, which its cell's start has put on. Requests for keys pass that.

No fix was tried. One would be to ask the ledger's giver for the epoch at once.

## Test

None. On seeds 1 to 11 of that scenario the slowest of 110 guests took 9.2 s, so none breaks the promise. A seed takes two minutes.
