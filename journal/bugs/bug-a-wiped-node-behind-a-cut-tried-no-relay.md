# A wiped node behind a cut tried no relay for minutes

**Partly fixed.** K71. Hang. Found by drawn field networks.

## How it showed

On fields 8410015, 8510043, 8520026 and 8520038 a wiped or restored node took 119 to 410 s to send again.

## Cause

A node in doubt must hear everyone, and sought through relays only those who had used up their tries. At a loss of a quarter that takes 14 each, and it dialled three at a time among dozens behind a cut.

## Fix

`mesh/errands.rs`: after 4 s it seeks up to 24 whom it has not met, unless a queue stands, and asks first those whom it has found. The slowest return on those fields then took 18, 32, 60 and 29 s, simulated, in one run each.

It costs a few more probes through relays. [Many who are wiped together](bug-many-wiped-together-jam-their-network.md) still wait.
To have a relay keep a probe while it looks for the peer took the mean of four small runs from 21 to 18 s. That is only speed, and was left out.

## Test

`collapses::a_wiped_node_hears_a_site_behind_a_cut_and_sends_although_a_quarter_is_lost`.

`slowness::known_issue_a_wiped_node_behind_a_lossy_cut_has_its_message_saved_in_ten_seconds` is expected to fail. A message written 7 s after the start is saved 16 to 18 s later, on each of three seeds.
