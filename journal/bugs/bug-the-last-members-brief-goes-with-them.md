# The last member's brief goes with them

**Open.** A10. Loss. Found by an outside test of the app.

## How it shows

If a group's only member adds a relief who is off, and leaves, the relief gets no brief. Stay until they have it.

## Likely cause

Not traced.

## Test

None.
