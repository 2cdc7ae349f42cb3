# A box whose store was set aside opened its gate, and carried no mail

**Partly fixed.** U5. Stuck. Found by an outside test of clients and connectors.

## How it showed

Phones went on using the gate, and their messages waited until someone ran `mail carry on`.

## Cause

The gate's state is beside the store, and that the node carries mail is in it.

## Fix

A gate that starts beside a store that was set aside carries mail, unless the new store has the user's `mail carry off`.

## Cost

An `off` from before the damage is forgotten. A box with no gate still needs `mail carry on`, as its visitors are told.

## Tests

`gate::a_gate_whose_store_is_set_aside_carries_mail_and_one_that_was_told_not_to_does_not`, and the case `mail/damaged_box_stops_carrying`.

## What is left

A box with no gate still stops carrying. No fix has been tried: it needs that setting kept beside the store. The test is `gate::known_issue_a_box_with_no_gate_carries_mail_after_its_store_is_set_aside`.
