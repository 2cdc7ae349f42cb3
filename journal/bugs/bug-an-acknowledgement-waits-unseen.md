# A waiting acknowledgement is not said to wait

**Fixed.** A7. Wrong answer. Found by an outside test of the app.

A phone is opened with no member in reach, and an order is acknowledged. It says "You acknowledged", and nothing goes until "Go on without them" is tapped.

**Cause.** The mark showed the tap, and not whether it had gone.

**Fix.** An entry has `answer_waits` while the order's sender has not noted the answer. The message says so, and its sheet has the way to go on.

**Cost.** An answer that went only by mail is not known to have arrived, and says so until the two are in reach.

**Test.** In `web/tests/delivery.test.js`.
