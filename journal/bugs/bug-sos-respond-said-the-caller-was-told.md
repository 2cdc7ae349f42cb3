# `sos respond` said that the caller was told while the response waited

**Fixed.** I1140. Wrong answer. Found by an outside test.

## How it showed

After a lost disk a response waited for a tap. The responder read "The caller is told", and the caller that nobody was responding.

## Cause

Only the caller's own call said whether it was held.

## Fix

`/v1/sos` has `response_waits`, which `sos` and the app show. `sos respond` and `sos close` say why a group waits, as `send` does.

## Test

The case `sos/respond_says_the_caller_is_told`, and "a joiner reads the call…" in `sos.test.js`.
