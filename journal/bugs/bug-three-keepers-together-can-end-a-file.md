# Three keepers together can end a file

**Open.** K7. Loss. A limit of trust, found by reading.

Others evict a file on three keepers' word. If those three then drop it, or lose their disks before any is replaced, it is gone.

## Why no rule mends it

Three who mean to drop a file can keep it honestly until the others have erased theirs. Up to then they do all that honest keepers do, and so pass any proof of holding.
A rule that lets a full node evict beside three honest keepers therefore does so beside these. A greater number only takes more of them, and other ranks only another file.
What is left is never to evict, and then a full node takes no new file, and none can be saved.

A node evicts only near its cap, so where disks have room the sender's copy stays too.

## Test

`keeping::known_issue_a_file_outlasts_three_keepers_who_drop_it_once_the_others_have_evicted_it`.
