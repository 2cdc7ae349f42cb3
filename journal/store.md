# The store: a journal of our own in front of SQLCipher

## The problem

A node syncs before it shows a message, so a sync is inside the wait that matters most. In the main
scenario 1,000 nodes share one disk and sync about 9,000 times a second between them. A node may use
10 ms of CPU a second for everything, which leaves a sync under 200 µs.

## What was measured

`examples/sync_load` in `tidewater-store`: 1,000 processes, each syncing 9 times a second at random
times, three rows (700 bytes) a sync. One virtual disk, ext4 without a journal, 32 cores that other
work was using too, which is why runs differ so much. CPU is the whole process's, per sync.

Small stores (`--history 300`), 8 s, one run each. The raw rows only write bytes: they are floors.

| design | CPU µs | p50 ms | p99 ms |
|---|---|---|---|
| no I/O: only sleeping and waking | 25 | | |
| raw: overwrite, `fdatasync` | 85 | 0.24 | 0.62 |
| raw: the same with `O_DIRECT` | 85 | 0.25 | 0.59 |
| raw: append, `fdatasync` | 108 | 0.32 | 0.93 |
| SQLCipher, a WAL commit for each sync | 385 | 0.83 | 2.3 |
| the same with 1 KB pages | 311 | 0.57 | 1.8 |

Then the finished store against plain SQLCipher, run alternately. "Busy" is `--history 6000
--state-every 30`: a 250 KB key state written and an old one erased every 30 s, so that folds and
checkpoints happen during the run.

| load | store: CPU µs | p99 ms | max ms | SQLCipher: CPU µs | p99 ms | max ms |
|---|---|---|---|---|---|---|
| busy, 20 s, run 1 | 260 | 6.4 | 22 | 846 | 141 | 5,759 |
| run 2 | 204 | 3.9 | 15 | 350 | 4.4 | 95 |
| run 3 | 193 | 9.0 | 50 | 628 | 34 | 1,415 |
| busy, 40 processes, 240 s, side by side | 161 | 1.7 | 17 | 332 | 3.0 | 40 |
| small stores, 8 s | 149 | 4.9 | 31 | see above | | |
| small stores, 14 syncs a second | 110 | 2.5 | 17 | 346 | 123 | 397 |
| small stores, 500 write a key state together | 124 | 3.0 | 24 | 327 | 3.0 | 16 |

The 8 s runs end before most folds are due, so they flatter the store. The 240 s run is the only one
that covers many whole cycles. With the first table layout (see below) the busy load gave 206 µs and
3.6 ms, against 409 µs and 7.0 ms.

## What was chosen, and why

One sealed journal record for each sync, with the changes kept in memory and folded into SQLCipher in
batches on another thread. It takes about half the CPU, and the node's own thread
only touches memory to write. Above all it has headroom: plain SQLCipher is fine on a quiet
machine, but near the disk's limit, and it went over in three of the runs above. The price is
recovery code of our own, which is why the tests below exist.

The aim of "well under 200 µs" is met only in part: 161 in the long run, 193 to 260 in the busy runs
of 1,000 processes. A profile without key states had 69% of samples in the kernel on the syncing
thread, mostly switching tasks and notifying the virtual disk, and 5% in folds. What is left to gain
is in syncing less often.

- `O_DIRECT` gained nothing, so the journal uses ordinary writes.
- Overwriting beats appending, but a pre-written file would take room in each of 12,000 folders and
  need wiping after an erasure. A journal grows by 32 KB of zeros at a time, and is removed once folded.
- Folds are put off by a random 10 to 40 s, so that a group's members don't all fold at once.

## Growth

`examples/growth`, with a message and an event of 300 bytes each, written as fast as they go. The
files are in the system's cache. An empty store takes 36 KB.

| messages | written a second | open ms | get µs | scan of 50, µs | peak RSS MB | disk MB |
|---|---|---|---|---|---|---|
| 10,000 | 68,500 | 1.2 | 27 | 93 | 16.7 | 7.6 |
| 100,000 | 56,600 | 1.1 | 37 | 129 | 16.6 | 76 |
| 1,000,000 | 52,300 | 1.3 | 54 | 154 | 16.8 | 755 |

An earlier run gave 45,700 to 55,500 a second and 1.6 to 2.1 ms. Opening after a crash also folds the
journals, which are bounded (two of about 4 MB). At 9 syncs a second the whole benchmark process
peaked at 12 MB, of which 4 MB was heap and stacks.

## Wrong guesses, and what the tests found

The fault tests run the real store under a preloaded C shim that logs every write, sync and change of
name, SQLite's too, and can fail any call. A model then builds what a power cut after each call could
leave, sector by sector, and the store must open it with every reported sync and no part of another.
The erasure tests decrypt every page and record without SQLite.

1. **`secure_delete` is not enough.** With values in the same rows as their keys, the erasure test
   found a removed secret: SQLite leaves old bytes behind when it rearranges a page. Asking the core
   to mark secrets when it writes them would have worked until someone forgot, and `VACUUM` grows with
   the data. So no value is ever in a row that moves (`tables.rs`). 100 more random seeds found nothing.
2. **`synchronous = NORMAL` followed by a checkpoint is not the same as `FULL`.** If the log's sync
   fails, closing still copies that log into the database, and a power cut then corrupts it.
3. **A failed sync during `PRAGMA journal_mode = WAL` went unnoticed**, because the error comes after
   the statement's answer. The database stayed in rollback mode, and a power cut undid a fold.
4. **The data folder's own name wasn't made durable** if the folder already existed. Opening now syncs
   the whole way to it.
5. SQLite reports a read-only disk as "disk I/O error", and a failure of the last fold, on closing, was
   only logged. Now the cause is named, and `Store::close` returns it.
6. The folder's lock outlived the store while a child process was between fork and exec.
7. Every scan was compiled anew, though its statement was cached: SQLite plans again for each pair of bounds, unless told not to. We
   saw the parser's functions in a profile of steady chat, where all of SQLite was 5% of a node's time. The gain was not measured apart.
8. We expected 500 nodes writing a key state together to stall everyone. It didn't (the table's last
   row), though the benchmark spreads them over about 0.3 s.

Of 11 faults put into the store on purpose (a missing sync, a forgotten failure, a log not truncated,
no padding, and so on) the tests caught 10. They miss the sync of a new, empty journal file, because
the model takes a folder's sync to cover that.

## Where it stops

- Each journal record is [written twice, in different pages, and counted](bugs/bug-flipped-bit-dropped-a-confirmed-message.md). The loss of both copies of the last one
  and of its count looks like a torn write. The node then starts a little behind. Damage elsewhere sets the
  store aside, at opening or when a read meets it. Nothing checks pages that are never read.
- A disk that lies about syncs, or spoils neighbouring bytes when it loses power, is not covered.
- Erasure covers values, in files. It doesn't cover keys, blocks that the file system or the flash has
  let go of, backups, or a store that was set aside. A killed node finishes its erasures at its next start.
- The store wipes its own keys and buffers, and SQLCipher its keys, but not its page cache.
  `cipher_memory_security` would, for the whole process; it took a get from 28-39 µs to 139-166 µs.
- A store can't be opened, even to read, while its disk is full or read-only.
- A backup is good if the node is stopped, killed or frozen. A copy of a running node's folder [may be set aside](bugs/bug-copy-of-a-running-folder-passed-for-sound.md).
