# A kit that was lost could not be made again

**Fixed.** I235. Hang. A lead of an outside test of the operator's tools.

Once a finished kit was deleted, `provision` said that nobody was new, even after `charter revoke`, and its groups counted as founded.
No tool can tell such a kit from one that was handed out, and a revoked person must not get a new folder unasked. So the charter keeps its register from before the last kit, and the field guide has its user revoke the keys and go back to that.

**Cost.** It is done by hand, and only for the last kit. The lost keys are then in `revoked`, and no longer in the register.

Test: `register::a_kit_that_is_lost_before_it_is_handed_out_is_made_again_and_its_keys_stay_revoked`.
