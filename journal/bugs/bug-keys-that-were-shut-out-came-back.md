# Keys that were shut out came back, and the token went astray

**Fixed.** O5, G5, C18, C19. Leak. Found by outside tests of the operator's tools, the desk and the clients.

A restored folder fed ATAK and opened its desk with keys that a renewal had retired. A running feed outlived `--renew`. `map here` sent the token to whoever had a stopped node's port.

**Cause.** Only the token and the phones' pairings knew which file they were in, and long-running commands read their keys once.

**Fix.** `atak.json` and `gate` now name their own file, and a node that finds its disk to be a copy or an image distrusts both. A feed compares its keys at each look. The client checks before each request that its node still has that port.

**Cost.** After a move to another disk, ATAK needs a new package and the desk a command. Erasing the desk's key instead would have sent every phone back for a new certificate.

**Tests.** `backups::a_renewal_ends_the_feeds_old_keys_in_one_that_runs_and_in_a_copy`, `a_copy_of_a_desk_is_only_a_gate_until_its_key_is_vouched_for`, `a_client_sends_nothing_to_the_port_of_a_node_that_has_stopped`.
