# A lost phone was not recognised, and read on

**Fixed.** Leak. I958. Found by outside tests of the app and the operator's tools.

## How it showed

Its owner asked by the poster with another, was approved as a second person, and the lost phone kept its groups. That took any of three: the box that had enrolled it was shut out, it had been entered by hand and the name was typed a little differently, or the two boxes were apart.

## Cause

A namesake had to be verified, which a shut-out box's people no longer are. Suggestions came only from the spreadsheet. And nothing looked again once the boxes had met.

## Fix

One file, `gate/devices.rs`, says whose devices a desk knows of. A namesake is any standing member. The poster's `others` has whoever else is enrolled in the desk's groups. `GET /v1/desk/shared-names` has the names with several devices in use, which a strip and `desk requests` show. No rule can tell which is lost, or that they are not two people, so the officer is asked. *My card* shows the start of the ID to compare.

## Cost

An officer's page asks again whenever a group's size changes.

## Test

The case `losses/shut_out_box_hides_its_phones_names`, and two in `web/tests/poster.test.js`: someone who was entered by hand, and one row with two phones. That one stands `again` in for the second box.

## What the fix broke

I974, a leak, which an outside test of the fix found before any release. Those others were at first rows of the roster, with every group that they shared with the desk. So a second person of that name, approved with `--again`, was seated in the first one's private conversation. They now have no groups, and the command line asks for some as before.
Test: the case `tools/desk_seats_a_namesake_in_a_private_conversation`.
