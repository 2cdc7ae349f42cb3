# The node in a browser

## The problem

Forty responders needed forty Linux computers, since [a phone was only a screen](phone.md). A trial had shown that the core, the router and the index
run in a worker as WebAssembly. It erased nothing, had no files, ended at any failed write, and held up the node for as long as it indexed.

| way | why not, or why |
|---|---|
| A box runs each guest's node | One stolen box is every guest, and one disk would count as three towards *saved* |
| An Android package | It could ring when locked. It leaves out iPhones, and we had no way to test it |
| **The whole node in the phone's browser** | The keys stay on the phone, and it moves between camps. A box only lends it a port |

## Written once

| part | shared | the browser's own |
|---|---|---|
| API | Every route, as one `Router` | A `Host`, and a `fetch` that posts to the worker |
| Index | All of it, with the rules for damage, copies and a full disk | Its file, and that it works in slices of 512 events between the node's turns |
| Store | The packed tables, and so erasure and the digest | One transaction for each sync, in place of the journal and its thread |
| Driver | The handle, the rule for when to sync, the forecast of space | The loop. With one thread and files that block, there is no sync under way to keep track of |

The trial's table of keys and values was not kept: SQLite leaves old copies of a row that it moves. A browser opens a file only asynchronously, and the
core reads without waiting, so attached files are chunks in the same database. SQLCipher was left out, since its key would lie beside it. The price is that
no page is authenticated: the digest is checked only after a failure.

## Time

A browser's steady clock may stand still while the phone sleeps, and the node is off for most of the day. Expiry counts running time.

| option | what goes wrong |
|---|---|
| The steady clock alone | A phone that is awake a tenth of the time keeps a week's messages for ten |
| The wall clock | Setting it forward erases messages for good |
| **Missed time counts as far as the wall clock and a gate's steady clock agree** | Time is lost when the phone wakes at another gate, or its gate has restarted. That only keeps messages longer |

The last reading is stored in each sync's transaction, moved on by the time run since. So a closed tab's time counts too, and no time counts twice.

## Tabs

A second tab could pass its calls to the first. But a phone freezes the tab that is out of sight, and the node with it. So one tab has the node, and another takes it at a tap.
That is a restart, which is why it is not done unasked.

## Figures

`web/tests/own-node.bench.js`, once, in Chromium on three server cores of a busy machine, with a real desk and two native members (debug builds) on loopback.
Milliseconds, as median / worst, of 5 starts and 50 messages. The rows differ by the machine's load, not by their size. A phone will be some times slower.

| messages | start to the list of groups | send to its screen | its own send, to its disk | to another member | storage, MB |
|---|---|---|---|---|---|
| 0 | 993 / 1,170 | 29 / 103 | 11 / 18 | 17 / 27 | 27 |
| 10,000 | 706 / 824 | 30 / 110 | 10 / 22 | 15 / 29 | 30 |
| 100,000 | 387 / 445 | 20 / 107 | 7 / 14 | 10 / 24 | 60 |
| the same, with 500 members of whom 3 run | 758 / 807 | 36 / 145 | 12 / 23 | 18 / 34 | 61 |

Sending, taking in and indexing 10,000 messages took 9 s, and 90,000 took 59 s. 497 joins took 0.4 s.

So the worst gap was the start, which a phone pays whenever its system has ended the tab. Of some 780 ms, the page's modules took 300, and only then came
loading the program (140), taking the files (75), opening the node (130) and the first answers (70). Three rounds of five starts each, alternately:

| change | median | worst | program, gzipped |
|---|---|---|---|
| Before, as in the table above | 854 | 1,001 | 12.5 MB, 3.6 |
| **The worker is started by a small script of its own, ahead of the app** | 724 | 900 | the same |
| That, with fat LTO and one codegen unit. Not kept | 762 | 877 | 11.2 MB, 3.7 |

A third of the code is copies of the standard library's sorts and B-trees, one for each type. That is where a smaller program would come from.

## Wrong guesses

- **That the reserve would keep the quota from running out.** Chromium went on saying that 10 GB were left while writes failed. So the failed write is the usual sign there, and the reserve helps only where a browser tells the truth.
- **That a sync which works shows that there is room.** A start's small sync fitted into the log's old pages, the next large one failed, and the node started and stopped every four seconds. It now has to write 8 MB first.
- **That a failed commit is gone.** One came back after a reload. That is allowed of any disk, and the app's retry key covers it.
- **That the tests of restored disks would just run.** A browser can't tell files that were put back. They pass once a member has met a later run, as for any image. The one in which nobody has is skipped.

## 32 bits

Every `as usize` in the core and the API was listed, and those on a peer's numbers read. Two sums could wrap: the count of a set of ranges, and a summary's offset plus its length. Both saturate now.
Tests were then run once on i686, with overflow checks, on a library built from Debian's source. The vectors, all 367 attacks and 251 of the core's 254 unit tests passed.
The other three overflow in their own sums of bytes on the air, and were left so. The model checks and one of the nine tests of the fuzz corpus were cut off for time. None of this is in CI, where the count's own test can't fail.

## The toolchain

`scripts/build-phone.sh` takes Rust's library for browsers from rustup. Failing that it builds it from Debian's source package, or takes conda-forge's.
The crate is empty for any other target, so a native build needs none of this. It has a target folder of its own, and is built beside the rest.

| route, from nothing, with wasm-bindgen | seconds, on 8 shared cores | processor seconds |
|---|---|---|
| rustup | 86 | 510 |
| conda-forge | 81 | 500 |
| Debian 12 | 153 | 600 |

Each route's program passed the test of a reload. The app's tests on such nodes took at least 1,290 processor seconds, and 17 minutes on three cores. Firefox was a sixth of that, and found nothing that Chromium did not, so it is now left out of that run.
In a whole run of the checks on 32 cores, the phone's build took 143 s beside a native one of 325, and those tests 470 s on eight cores, after the app's other tests. That made it over 20 minutes,
so they are in the default run of `scripts/test.sh` and not in CI. CI keeps the tests of the desk and of what a browser does to its node.

## Never tried

A real phone, Safari, a real eviction, a cut in the power, and a group of hundreds who all run. In the tests a sleep is a stopped process, and days are added to the clocks.
