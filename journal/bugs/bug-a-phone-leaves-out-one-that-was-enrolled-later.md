# Nobody is told that an unknown joiner was left out

**Open.** A8. Loss. Found by an outside test of the app.

A phone that has not heard of a later enrolment writes. The joiner never gets that, and only the message's sheet says "Joined too late to read it".

The cause has not been looked into. No fix has been tried.

**Test.** "known issue A8" in `web/tests/known-delivery.test.js`. A split stands in for the closed phone.
