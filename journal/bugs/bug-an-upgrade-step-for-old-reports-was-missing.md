# No step told of the question about a report of 0.1.0

**Fixed.** I346. Hang. Found by an outside test of the operator's tools.

Someone who is no admin had reported a device lost under 0.1.0, and it had kept its seat. After the upgrade their messages there waited for an answer, of which the changelog said nothing.

That release kept no note that the user knew of the seat, so it looks like one that the report missed. Not to ask would write to such a device. The question stays, and the changelog has the step.

Test: the case `upgrades/old_report_is_asked_about` follows that step. It passes on the earlier program too, which is unchanged.
