# Nobody was told of a store that was set aside

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

After one flipped bit in `rows.db`, a waiting message gave 404 and `status` said "groups 0". Only the log and `doctor` said why.

## Cause

The API had no word for it.

## Fix

`GET /v1/disk` lists each such store in `set_aside`, until its folder is deleted. `status` and `doctor` say what is lost and what to repeat. The app says so on every screen until the user has read the advice.

## Cost

None.

## Tests

`pressure::a_damaged_store_is_set_aside_and_refilled_by_peers` now asks the API, `status` and `doctor`, and `trouble.test.js` the page. Both fail on the old program.

## Attempts to break it

A second reader had five real stores set aside by wiping parts of their journals, and the API listed each. The page was not tried.
