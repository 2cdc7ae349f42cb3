# Short wakes read a box slowly

**Open.** I140. Late. Found by a test of the fix of L1.

## How it showed

At 64 kbit/s, 33 wakes of 6 s did not fetch 300 KB. Each gained 4 KB, and messages wait for the reading.

## Cause

A trace shows that the box takes over 4 s to send 4 KB to a visitor who has just woken. That it still paces itself by what was lost during the sleep is a guess.

## Fix

Taking the answer that a sleep had cut off, and giving pieces a subject of their own, did not meet the test. The pacing has not been touched.

## Cost

None.

## Tests

`wakes::known_issue_short_wakes_read_a_box_at_a_fifth_of_the_links_rate`.
