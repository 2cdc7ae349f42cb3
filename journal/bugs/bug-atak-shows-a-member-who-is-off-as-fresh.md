# ATAK shows a member who is off as fresh

**Open.** F2. Wrong answer. Found by an outside test of typed input, files and formats.

## How it shows

Go by the age in the app.

## Likely cause

The feed does not let a position go stale by its age.

## Test

The case `atak/atak_off_member_stays_fresh`.
