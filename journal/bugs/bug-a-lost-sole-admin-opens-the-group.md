# Losing the only admin's device opens the group

**Fixed.** G4. Leak. Found by an outside test of lost devices.

## How it showed

Once the only admin's device was revoked, any member could add, and her replacement was no admin.

## Cause

`Rule::new` in `ledger/admins.rs` counts only admins who have seats.

## Fix

| option | |
|---|---|
| The ledger keeps the group closed, and counts an heir as its forebear | Not built. Somebody must still confirm the heir and bring back the thief's victims, and `permitted` would have to know the revocations of every past. |
| Each node refuses its own user while every chosen admin is revoked, and the chooser's node names the heir | Built, in `group/seats/vacancy.rs`. |

The chooser may be gone, so a claim now counts there too. A thief's choice of admins is put back even if none of the earlier ones is left, or there were none:
else it could leave a closed group open, or an open one closed.

## Cost

Nobody is added until the replacement is confirmed, the longest-standing member chooses, or a claim has lasted its hour. Any member can still remove for cause, and a tampered one can add.
Where another admin is left, that one decides whether the replacement becomes one.

## Tests

`vacancies::`, and the case `readers/sole_admin_lost_opens_group`.

J9. Fixed. An outside test of this fix found that any member could still set the time to keep. That is refused too.
