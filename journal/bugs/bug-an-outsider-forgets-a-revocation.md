# An outsider writes to a revoked device in a group that it joins later

**Open.** Z6. Leak. Found by an outside test of the fixes for lost devices and admins.

## How it showed

It had seen the revocation in another group, and was not asked.

## Cause

`foreign_losses` is used once, and forgotten.

## Fix

None was tried. It could be kept, and asked about in `reported::ask`.

## Tests

The case `losses/outsider_later_group`, which is open.
