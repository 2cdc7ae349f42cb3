# One joiner costs all their handover

**Open.** A4. Loss. Found by an outside test of the app.

## How it shows

If one of several joiners was once removed for cause, none gets the hours, and the error is out of sight. Add that person separately.

## Likely cause

Not traced.

## Test

None.
