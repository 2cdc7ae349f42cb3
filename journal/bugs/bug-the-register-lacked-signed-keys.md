# The register lacked keys that were signed

**Fixed.** O15, O16, O17, F14. Wrong answer. Found by an outside test of the operator's tools.

An interrupted `provision` left working officers' keys that the register lacked, and two commands at once lost entries. Certifying an officer again took the office, or hid it from the register. A kit's CSV files had live formulas.

**Fix.** `Charter::open` locks the folder. A kit is built under another name, with its secrets only in memory. Then the register is saved, the identities are written, and the kit is renamed. Until that rename a note in the charter has the earlier register, and the next command erases the draft and goes back to it. Saving the register first, with no such note, would have left names that could never get a folder.
No officer's certificate takes another's office, and `charter certify` asks for `--officer`. `tables.rs` guards every cell, and undoes that on reading.

**What is left.** A folder that is there already may be a mount point, so it is filled entry by entry. A kill then leaves the rest in its `finished`, all of them in the register.

**Tests.** Those in `register`.

## What the fix broke

Found by an outside test that compared the tools with those of 0.2.0. An interrupted kit that was deleted left everyone in the register, with no keys: a missing draft passed for one that was put in place.
The note now says when the draft is whole. One that is gone before that is undone. It may have been moved, so its entries are kept in `abandoned.csv`, and the command says so.
Looking for the kit at its target would have undone a finished one that had been handed out. A kit that is killed in its last renames, and then deleted, still counts as made.

**Test.** The case `tools/interrupted_kit_deleted`.
