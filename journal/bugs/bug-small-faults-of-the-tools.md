# Small faults of the tools

**Fixed.** Wrong answer. Outside tests of the operator's tools had these as leads, or saw them once.

| how it showed | fix | test |
|---|---|---|
| A kill at the very end left a kit in two halves, if its folder had been there | The same command completes it | `a_provision_into_a_folder_that_is_there_is_whole_once_it_has_been_run_again` |
| A damaged register blocked `charter revoke` | It goes on with `--unknown` | `a_damaged_register_holds_up_no_revocation` |
| `identity lock` left the plain secret in a killed write's temporary file. As root it left a file that the service could not read | It erases that, and a replaced file keeps its owner | `locking_erases_what_a_killed_write_has_left_and_keeps_the_files_owner` |
| `group add` counted a card twice | It counts people | `a_card_that_is_given_twice_counts_once` |
| A `--data` that begins with `file:` was taken for a URI | The path is given with `./` | None |
| `fetch --out` did not sync | It does | None |

[The table of leads](../leads-of-the-tools.md) has the rest.
