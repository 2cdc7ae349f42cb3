# The app left a handover's markers off the map

**Fixed.** I30. Wrong answer. Found by an outside test of the clients.

## How it showed

A marker was followed by 200 messages, and all was handed over. The relief opened the handover in the app, and the map stayed empty.

## Cause

`quotes` took all markers only if `before` was left out, and the app always gives it.

## Fix

Any request for the last page takes them.

## Cost

The app checks the markers' signatures again whenever it refreshes that page.

## Tests

The case `map/app_misses_handed_markers`.
