# A relief gets no brief from a member who has left

**Open.** A10. Loss. Found by an outside test of the app.

A group's only member pins a brief, adds a relief who is off, and leaves. The relief has nothing pinned, and the handover is marked as perhaps sent after the leave.

The cause has not been looked into. No fix has been tried.

**Test.** "known issue A10" in `web/tests/known-delivery.test.js`. The mark has no test.
