# The bytes of a message

**The problem.** [A run of a million messages](growth.md#history) showed that each took 815 bytes of disk, for a text of 127 on average. That figure left out the app's
index, which kept the text again. The aim was under 400.

## Where they went, and what changed

The changes were measured together, so we can't say how much each one saved.

| before | now | commit |
|---|---|---|
| Each row of the store had its whole key, and room of its own for its value. | Neighbouring rows are packed into one page, and only the part of a key that differs from the one before is written. | `e1cbda5` |
| A text was in the archive, sealed, and again in the event log. | It is in the archive alone. An event names its shelf by a small number and its sender by position, and is made whole as it is read. | `9dd9ae8` |
| The archive kept a message as it had come. | It leaves out the epoch, the sender and the number, which are the name of the row. | `9dd9ae8` |
| The cipher's tag of 16 bytes was kept. | The key gives it again. Only a message that won't open keeps its tag. | `6fe48df` |
| The app's index held each event as JSON, and an index of trigrams for search. | An entry holds the cursor of its event, and IDs that are cut short. A search reads the messages, the latest first. | `698d29f` |

Keeping a text once has a second use: whatever erases a message erases it everywhere, which [expiry](expiry.md) needs.

## Figures

Three real nodes at `2afd357`, by `bench/growth/measure.py disk-real`. Each row is one run, and counts the whole data folder, with the index built and every message unread.

| messages | its own, % | bytes each | without the index | building the index, s | a search that finds nothing, s |
|--:|--:|--:|--:|--:|--:|
| 100,000 | 33 | 383 | 283 | 5.1 | 2.1 |
| 300,000 | 33 | 392 | 285 | 21.9 | 6.3 |
| 100,000 | 0 | 382 | 263 | 2.9 | 2.0 |
| 300,000 | 0 | 370 | 258 | 35.5 | 14 |

So the store went from 815 bytes to between 258 and 285, and the whole is between 370 and 392. In a group of twenty at the stated rate of updates the store takes 284, and
`a_message_of_127_bytes_takes_under_300_in_the_store` holds that under 300. No test holds the index to a size.

## What it cost, and what is not known

- **A search takes time in proportion to the history.** An index of words would take more room than the messages do, and would outlive those that are erased. One call
  reads only so far back, and the app asks again, so recent results come first.
- **An event is decrypted whenever it is read,** and a change to one row rewrites its page.
- **Nothing is known beyond 300,000 messages.** A run of a million gave no figure, since one of its requests timed out on a busy machine.
- The margin is thin: 392 against 400.
