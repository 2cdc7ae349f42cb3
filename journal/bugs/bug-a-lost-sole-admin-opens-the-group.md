# Losing the only admin's device opens the group

**Open.** G4. Leak. Found by an outside test of lost devices.

Once the only admin's device is revoked, any member can add, and her replacement is no admin. `Rule::new` in `ledger/admins.rs` counts only admins who have seats.

No fix was built. From reading:

| option | |
|---|---|
| The ledger keeps the group closed, and counts an heir as its forebear | Somebody must still confirm the heir and bring back the thief's victims, and `permitted` would have to know the revocations of every past. |
| Each node refuses its own user's `add` while every chosen admin is revoked, and the chooser's node names the heir | It changes no rule of the ledger. It does not stop a tampered member, and needs a way out when the chooser is gone. The likelier one. |

**Case.** `readers/sole_admin_lost_opens_group`.
