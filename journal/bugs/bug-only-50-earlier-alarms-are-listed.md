# Only 50 earlier alarms are listed

**Open.** P4. Wrong answer. Found by an outside test of the phones and the app.

## How it shows

After a lost disk, one tap dismisses the rest too. They stay unread in their groups.

## Likely cause

`EarlierList` ignores that there are more.

## Test

None.
