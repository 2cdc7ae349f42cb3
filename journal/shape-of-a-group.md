# The shape of a group

**The problem.** `Group` had 21 fields and an `impl` in six files, so each of its methods could reach every field. To know
who changed the listening or the reports, one had to read all 1,400 lines. `on_push` had 142 lines, and `on_talk` and
`on_hello` about 90 each.

**Options.** Only the last was built.

| option | why or why not |
|---|---|
| Put the whole `impl` in one file | One struct would still know everything. |
| Give each handler just the parts that it needs, as arguments | A hello touches the keys, the mail, the routes, repair, the claims and the quota. Most functions would take eight arguments or more. |
| Have the parts return effects, for the group to carry out | It is the cleanest on paper. But it changes the order of sends and of random draws, so no history would stay the same, and the change could be judged only by statistics. |
| Two levels: state that is lent, and parts that own the rest | Chosen. |

`Common` is the group's state in the layers below (keys, mail, spread, repair, rebase) and its quota. It is lent to one part at a
time, as `Context` is lent to one group at a time. `Hellos`, `Pushes`, `Post`, `Reports` and `Seen` keep their own state in private
fields. `Group` has 8 fields and one file, and only routes. `Node` likewise gave its table of groups and its chores their own types.

**What it leaves.** Any part can still change anything in `Common`, and `Context` has public fields. The compiler does not
enforce who may use which of those.

**How we knew that nothing changed.** A seed gives the same history byte for byte. So each step was compared with the commit
before it, by the hashes of 35 histories: the 26 regression files, 8 swarm seeds that failed then, and 300 nodes with a split
group of 200. All were the same.

## Folders and features

`group/` had grown to 28 files side by side. They are now in `seats`, `exchange` and `recovery`, beside `mesh`, `files`, `mail` and `map`. Only paths changed.

| feature of the core | by leaving it off | |
|---|---|---|
| `schema` | The core needs 60 crates and not 69, by `cargo tree` | The program always turns it on |
| `forensics` | An installed program can't copy out frames or read keys for a caller, and counts no signatures. The time that this saves was not measured | Cargo joins features, so a program that is built together with the drill has it. Nothing in the program calls it |
