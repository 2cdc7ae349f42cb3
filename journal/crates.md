# Ten crates for the core

## The problem

At 6abe8525 the core was one crate of 78,600 lines. A script kept its layers apart, and nobody could read the key agreement without the disk and the network beside it.

## What was done

The lower half was well layered already, so it became nine crates, with each module under its old path. `group/` and `node/` stay in the core: 71 of their files are in one circle of imports.

| step | cost | proof |
|---|---|---|
| Move 243 files | About 300 items became public, and 272 of them needed a comment | 59 regressions and 20 seeds of the swarm gave the release's histories byte for byte (`scripts/histories.sh`), after this step and the next |
| Close `Ledger` | 15 public fields became methods. What a node believes beside the updates is set in `ledger/beliefs.rs` alone | The same |

Seconds of `cargo check` on two cores after an edit, measured on a trial of the same cut before `mesh` was added:

| an edit in | one crate | its own crate | up to the core |
|---|--:|--:|--:|
| `net` | 4.7 to 5.3 | 0.5 to 0.6 | 2.2 to 2.3 |
| the ledger | 5.7 | 0.8 | 3.8 to 4.0 |
| `group` | 6.8 | | 1.5 to 1.6 |

The programs and their tests are still built again after any edit, which is most of the wait.

## What went wrong

- `--log tidewater_core=debug` stopped matching the moved modules. The program now spreads such a filter over the crates.
- A change to the API's `note_durable` broke the phone's build, which a native `cargo check` does not see.
- Cargo gives libraries other features when no test is among the targets. `cargo build --bins` after `cargo test` built OpenSSL and SQLCipher again, which took seven minutes.
- Folders of 0.3.0 showed that `layout` did not list one type of row. The row was sound, and the list was not.

## Not done

The core's own crate has 34,000 lines, where the aim is 25,000: `group/{mesh,files,mail,map}` have yet to leave it. No name has been changed. A rename touches every open change, so it wants a tree on which nobody else works.
