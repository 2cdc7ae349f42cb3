# A waiting acknowledgement is not said to wait

**Open.** A7. Wrong answer. Found by an outside test of the app.

A phone is opened with no member in reach, and an order is acknowledged. It says "You acknowledged", and nothing goes until "Go on without them" is tapped.

The cause has not been looked into. No fix has been tried.

**Test.** "known issue A7" in `web/tests/known-delivery.test.js`.
