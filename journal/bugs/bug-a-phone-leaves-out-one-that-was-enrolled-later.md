# Nobody is told that an unknown joiner was left out

**Fixed.** A8. Loss. Found by an outside test of the app.

A phone that has not heard of a later enrolment writes. The joiner never gets that, and only the message's sheet says "Joined too late to read it".

**Cause.** A message is for its epoch's roster, and the writer's had no such member. Only readers who knew of the join were shown that.

**Fix.** The writer's message says "Not sent to" whoever another member's join brought while it was not yet saved. A handover then gives it to them.

**Cost.** Joins have no time. So a message that is never saved, as in a group of two, also names later joiners, and one that was saved within a split names none: the other side's readers see the count.

**Test.** In `web/tests/delivery.test.js`.
