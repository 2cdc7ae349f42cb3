# An old desk took an upgraded phone back, and its app no longer opened

**Fixed.** U2. Stuck. Found by an outside test of clients and connectors.

## How it showed

After 6 s at a desk of 0.2.0 the app refused its own store, until it came to an upgraded desk.

## Cause

A browser installs whichever service worker differs from its own.

## Fix

A phone's worker has its disk format in its path. A desk serves those up to its own, so an earlier one answers 404 and the browser keeps what it has. A check inside the worker could not have stopped 0.2.0's.

## Cost

The page loads twice at an upgrade of the format.

## Tests

`gate::a_desk_has_no_worker_for_a_phone_of_a_later_disk_format`, and the case `upgrades/old_desk_downgrades_phone`.
