# A handover lacks what came after its hours were picked

**Open.** A2. Loss. Found by an outside test of the app.

What is sent between picking the hours and tapping Add is in neither the joiner's conversation nor the handover. Of a message that is corrected then, both versions are left out.

The cause, from reading: `useSharing` fixes the list when the hours are picked. No fix has been tried.

**Test.** "known issue A2" in `web/tests/known-handover.test.js`. The correction has no test.
