# A box whose store was set aside opened its gate, and carried no mail

**Fixed.** U5. Stuck. Found by an outside test of clients and connectors.

## How it showed

Phones went on using the gate, and their messages waited until someone ran `mail carry on`.

## Cause

The gate's state is beside the store, and that the node carries mail is in it.

## Fix

At first a gate that started beside a store that was set aside carried mail. That forgot an `off`, and did nothing for a box with no gate.
The setting is now kept beside the store too, as the file `carries-mail`. Each start brings the two into step, which also covers a box of an earlier release.

## Cost

One more file in a box's folder.

## Tests

`gate::a_gate_whose_store_is_set_aside_carries_mail_and_one_that_was_told_not_to_does_not`, `gate::a_box_with_no_gate_carries_mail_after_its_store_is_set_aside`, and the case `mail/damaged_box_stops_carrying`.
