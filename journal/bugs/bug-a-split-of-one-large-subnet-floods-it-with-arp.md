# A split of one large subnet floods it with ARP

**Open.** K98. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

Halves of 200 try about 3,600 addresses a second in vain. Give each site a subnet of its own.

## Likely cause

Only the sweeps are bounded for a whole side.

## Test

`slowness::known_issue_the_halves_of_a_subnet_try_under_a_thousand_addresses_a_second_in_vain` is expected to fail. They try 3,477. No promise gives a limit, so the test takes about what would fill the air.
