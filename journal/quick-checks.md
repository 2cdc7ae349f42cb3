# Quick checks

How do all the tests fit in a quarter of an hour?

## The problem

`.ci/run` took 41 minutes on 32 cores at eba72e7f. Nine parts ran one after another. Within the Rust part so did 28 test programs, each
waiting for its slowest test, and within some tests so did the seeds.

All figures here are from a machine of 32 cores that was shared with other work, at a load of 30 to 200. So they are processor seconds where
that makes sense, and one run each unless two are given. The 41 minutes were not taken apart, so the gains are reckoned from these, not timed one by one.

| work | processor seconds |
|---|---|
| A build from nothing, with the tests' programs | 2,170. Its longest chain is OpenSSL (58 s), SQLCipher (75 s), the program (54 s) and the drill's tests (44 s) |
| The simulated tests, less ten seeds of `harsh.toml` | about 5,000 |
| Those ten seeds | 60 to 100 each on one thread, and 1,770 together on 32 |
| The longest single thread, `a_group_costs_little_more_after_thirty_thousand_updates` | 515 |
| The browsers | 490, and 470 s by the clock with two files at a time |
| Real nodes in Rust; the outside check; the API's fuzzing | 164; 64; 111. By the clock on three cores 343, 175 and 114 s |
| Clippy; the smoke of `next-mesh` | 40 once the libraries are checked; 570 |

## What each change gains

| change | gain by itself |
|---|---|
| One pool for all programs, with `cargo nextest` | The programs' slowest tests add up to about 1,500 processor seconds. Now only the slowest of all is waited for |
| The longest first | That one takes over 400 s, and no longer starts wherever its name puts it |
| A case for each kept scenario, and for each slow seed | The 59 regressions took 184 s in a row, two seeds of `harsh.toml` 240, and three of `short-air.toml` 162. The longest case of those is now one seed. Loops of light seeds were left as they are |
| A known issue's seeds side by side, in `jams.rs` | It bounds the wait when only a late seed shows the bug. It costs up to three more seeds when the first does |
| Four threads for each simulation | With a thread for every core, idle ones spin: the 1,770 above, against about 800. On three busy cores 4 threads cost 9% more than one |
| `opt-level = 3` for the core, with assertions on | `one-pair.toml` 7.9 and 8.0 s → 6.1 and 6.4. Two thousand updates 28.8 and 31.5 → 22.3 and 25.6. A model check 7.6 → 6.8. The core is not on the build's longest chain. It is only for runs of the whole pool, since it would slow each rebuild |
| Lint, sabotage and `next-mesh` take turns at the one target folder, while the tests run from a list that needs no lock | No second build of the libraries, which took 1,550 s once when sabotage's copy missed the tree's Cargo settings. `next-mesh` shares them through Cargo's build folder, and keeps its drill apart |
| The programs are built once, and passed on in `TIDEWATER_BIN` | Three parts each asked Cargo for the programs without the tests' features, which could build them again, and would now swap them under running tests |
| A sixth of the cores for real nodes, and a quarter for the browsers | Those parts, 18 minutes in a row on three cores, run beside the pool, and nothing can starve them |

With fewer than 16 cores, the parts run one after another, each on all of them.

## The check of under a minute

`scripts/test.sh quick` runs the formatter, the check of the documents and 698 tests: the unit tests less the model checks and jams, the verdict's,
and fifteen modules of `promises` and `attacks`. The tests take 47 processor seconds. It is a list of modules, so a new test in one of them is in it.
To stop each test after two seconds and call it passed would need no list, but would report tests that had not run.

## Wrong guesses

- **That a higher `opt-level` would gain nothing.** The release build of eba72e7f played `one-pair.toml` no faster than this tree's debug build, in 10.3 s against 8.8. But the seed
  takes another course there. The same source at both levels showed the fifth above. The drill's own level was not tried: the profile showed the core and the curve.
- **That lint and sabotage need target folders of their own.** Only a build holds the lock, and the tests need none.

## What is left

The slowest test is now the floor: the build, and then its 400 s. The test of an upgrade builds the last release in a folder of its own, unoptimised and beside the main build, so OpenSSL is built a second time, though nothing waits for it.

## A host that takes the cores

A whole run of 0dc169d8 passed in 1,377 s. The next, of the same code in a fresh clone, took 2,665 s and failed 15 tests: one on real nodes, six in browsers and eight cases.
All read a clock, and by their places in their lanes they ran in the same ten minutes. No simulated test failed. Seven of the cases had not got through their set-up.
The machine was a virtual one, and `/proc/stat` counted 16% of its busy time as stolen since its start, with 36% in some ten seconds. There is no record of the minutes in question.

**The wrong guess was that cores of their own keep such tests from starving.** That holds against other processes, but not against the host. It also held twelve cases to three cores, when each core was slow.
Now those tests run first, on all cores and with most of them idle, beside only the longest simulations. The rest of the pool and the builds follow. The harnesses also wait longer.
