# A handover can't be passed on

**Open.** A3. Loss. Found by an outside test of the app.

## How it shows

Someone who was handed hours can't hand them on, and is told that the joiner lacks nothing. Have an older member do it.

## Likely cause

Not traced.

## Test

None.
