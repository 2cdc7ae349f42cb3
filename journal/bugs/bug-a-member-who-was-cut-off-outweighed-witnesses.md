# A member who was back between a loss and its report undid what the lost device had rightly done

**Partly fixed.** Loss. Found by a tester of the operator's tools.

## How it showed

With right clocks, and witnesses in reach. A member had been running, and cut off. It removed the guests whom the lost device had invited meanwhile. If the witnesses had restarted, it also turned expiry on again, so new messages were erased.
A member who had been off removed such a guest too, once its only witness was lost as well, or was off when the loss was reported again.

## Cause

A member that has run steadily trusts its own dates over a witness's, [since a witness's clock may be slow](bug-a-slow-clock-and-a-late-notice-left-a-puppet-in.md). But they are the dates of its fetching.

## Fix

It puts back no shorter time to keep messages once any witness has recorded the loss, and waits two seconds for that.

**What is left:** the guests. A thief who works through one member, while the other is cut off, looks the same to that other if the first one's clock is slow. Between the two the guest goes, since an invitation mends that and nothing mends a leak.
To ask the user instead was not tried.

## Cost

A thief's longer time stays if a witness takes it for the owner's, or has not seen it when it records the loss. Everyone is shown that time.

## Tests

`lost_devices::a_member_who_was_cut_off_puts_back_no_expiry_against_a_witness`. What is left: `lost_devices::known_issue_nor_does_it_put_out_a_guest`.

## Attempts to break it

A tester ran the first case ten times on real processes. Expiry stayed off in the eight in which a witness recorded the loss first, and was turned on again in the two in which the member who had been cut off did.
A thief's "for good" also stayed on the record of a witness across a split, who had never seen it (2 of 2); before this fix it was undone.
With the wait of two seconds, expiry stayed off in 10 runs of 10. The thief's time still stayed (2 of 2), as the cost above says.

## Since losses are dated in the ledger

The guest is still put out, and a witness is asked to let them back in: `lost_devices::a_guest_whom_a_returner_takes_for_a_puppet_is_back_at_a_tap_by_a_witness`. [The design](../dated-losses.md).
