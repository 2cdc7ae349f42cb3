# A wait for a core is no queue

**The problem.** On busy cores, eight files of 240 KB took 0.2 s on loopback, or else 7 to over 25 s. A phone pauses its programs all the time, so that is no matter for tests alone.

**How we knew.** In a slow run the way's own pace stood at 50 to 200 Mbit/s, with no brake, toll or loss. Only the pace of files was slow. It heeds a queue of 3 ms, and then goes as low as 40 kB/s.

## Three causes

1. **Half of a peer's wait passed for a queue.** An ack says how long it was held. So that a liar can't make a way seem short, at most half of a trip was taken off. An ack that was held for over 30 ms was not timed at all.
   So any wait of 6 to 30 ms, which is just what a busy scheduler gives, was a queue of 3 to 15. Now the bound for a file's pace is the least trip that the way has had. At first that held for all of a way's estimates, which gave seed 148 of the swarm another course, with a message unshown. An ack that was held for too long to say how long no longer steers a file.
2. **A node that was late could not quicken again.** A stream quickens only while its pace is what holds it up. That was judged by whether a datagram had left within 2 ms of its time, and been acknowledged within 2 ms of its trip.
   A node whose timers ring 3 ms late never passed. It now leaves out its own lateness, and the time at both ends.
3. **Some stalls show in no stamp.** One between a look at the clock and a send makes one ack late. A slow stream halved its pace for each, and so stayed at its floor. A node that logs to a pipe is often stopped just there.
   For 10 s after either end is known to have waited for its processor, it now takes eight late acks in a row. So text beside a file on such a device is given way to a little later, which was not measured.

None changes anything where nobody waits for a core.

## What each gains

Simulated: 2 MB across 100 Mbit/s with 2 ms each way. An end runs for up to so many ms, and then stalls for up to so many. A cell is the slowest of four seeds, in seconds, and runs were stopped at 60.

| stalls | run; stall | before | the first alone | the first two |
|---|---|--:|--:|--:|
| sender | 1; 8 | 29.3 | 29.3 | 0.5 |
| sender | 2; 20 | 60 | 60 | 0.9 |
| receiver | 2; 20 | 55.4 | 0.7 | 0.6 |
| both | 1; 8 | 54.1 | 1.8 | 0.7 |
| both | 2; 20 | 60 | 11.4 | 1.5 |
| both | 20; 30 | 60 | 1.9 | 1.0 |
| both | 30; 400 | 60 | 60 | **45.3** |

Three real nodes on loopback, in the test profile, on a busy machine, with those eight files. Each node was stopped for 5 to 40 ms, after running for up to 60. Three runs each, one kind after another:

| before | the first alone | the first two |
|---|---|---|
| 1.0 s, and twice over 8 | 1.0 to 1.3 | 0.9 to 1.3 |

With stalls just before 15% of sends, the third takes the slowest seed from at least 55 s to 3.9. With it the test of the largest file took 30 to 38 s in all of 12 runs. That machine was less than half as busy as it was below, so it is no fair comparison.

## Tried, and dropped

- **The third cause was at first dismissed.** A rule of two in a row changed no cell of the table, and nothing on real nodes under pulses. But with the first two mends, the test of the largest file still sank to the floor in 3 of 10 runs on a very busy machine, and took 89 to 129 s where it takes 30.
  Stalls just before 4% of sends showed that in the simulator: 39 s, and 8.6 with two in a row. A pulse from outside seldom lands there.
- **The wrong guess was that this is K104,** or a window or a backoff that never recovers. K104 is jitter on the way itself, and is still open.

## What is left

Where both ends are off nine tenths of the time, in long stretches, a file moves by one window for each time that they take turns. An ack that is not timed does not widen that.
