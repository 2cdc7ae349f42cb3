# The node's own wrong answers

Found by reading the code against what kernels do, and in a shift's work on real nodes. The tests are in `crates/tidewater/tests/nodes`.

| bug | cause | fix | test |
|---|---|---|---|
| After a suspend, "saved" named a holder that had been wiped. Pairing codes and the list of people nearby outlived their time, and an epoch that others had erased could be sealed under | `CLOCK_MONOTONIC` stands still in suspend | The time since boot | `clocks::a_receipt_from_before_a_suspend_does_not_count_towards_saved`, and the two after it |
| A certificate from a fast clock was offered again | Only its end was checked | Its start is too, unless the clock is unset | `a_certificate_from_a_fast_clock_is_not_offered_once_that_is_set` |
| A piped core dump could hold keys, and so could swap without a memory cgroup | Such dumps ignore their limit | Every command makes itself undumpable. A node locks its memory if that has no limit | `locks::no_core_dump_is_made_of_a_node_wherever_it_would_go`. The lock has no test |
| Nothing warned of a wrong clock | No peer's clock was known | Six members are asked, while someone looks | `warnings.rs` |
| Nothing warned of one identity on two devices, and members were told that it floods | Each device took the other for its own lost life | The clashes are counted | `warnings.rs` |
| On a full disk nothing could be read, and the node did not start | Opening wrote a journal, SQLite's shared index and `api.json` | A view that writes nothing | `pressure::a_disk_that_another_program_fills_stays_readable_also_after_a_restart` |
| A name of 37 Thai characters was refused, one with a line break taken, and an empty message sent | The limit was in bytes, and the rest unchecked | `check_name` and `is_blank`, on input only, so that stored names stay valid | `bad_input.rs` |

**The suspend.** A diary took a jump of the wall clock against the monotonic one as the sign of sleep, and a node that has slept is no sure witness. With the new clock that sign would have gone in silence,
so the driver now reports sleep itself (`Node::on_woken`). Expiry counted a suspend, [until that proved unsafe](bug-a-suspend-could-erase-messages-early.md). The runtime's timers still stand still, so one that was set before a suspend is late by at most its own wait, or until the next input.

**The clock.** Messages' own times would need no new field, but a backlog is as old as a slow clock is wrong, and a device that only writes would never know. 
The first fix put the time into each reminder. That cost every start five bytes for each peer and group, had to be sent again when a clock was set, and gave a seeded test of the ten seconds a course on which it failed.
A frame of its own is sent only while `doctor`, `status` or the app asks. The first such call in 30 s waits 100 ms for the answers.

**Two devices.** In four runs of 30 s (a copied folder with and without talk, and a restored identity) each device found itself to be an image 18 to 28 times, about every 2 s. A restore does so once. Five in a row are the sign.
Members see a run come back after a later one. The fight over the leaf, which looks like a flood, goes on until one device is stopped.

**The full disk.** A ballast file that is deleted in need was the obvious way, but whatever filled the disk takes that room at once. So the store is read with SQLite's exclusive locking, which needs no shared index, and the journal is replayed into memory.
The app's index is copied into memory, and refuses drafts and read marks. Only `api.json` has its room kept, in a file that is overwritten in place. That does not help on a file system that copies on write.
