# A mistyped ID was "Revoked"

**Fixed.** O4. Leak. Found by an outside test of the operator's tools.

`lost` and `charter revoke` took any 64 digits, and `lost` printed only the first eight. The real device stayed in.

**Fix.** An ID that the node or the register does not know is refused, unless `--unknown` says that it is meant. At the command line, one that shares a quarter of its bytes with a known one is always refused. `lost` prints the whole ID and the name.

**Cost.** An officer whose list of people has gone with a disk has to give the flag.

**Test.** `seating::an_id_that_nobody_knows_revokes_nothing_unless_it_is_meant_and_is_no_slip`.
