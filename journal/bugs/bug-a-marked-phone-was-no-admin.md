# Without a charter, a marked phone became no admin

**Fixed.** Wrong answer. I968. Found by an outside test of the operator's tools.

## How it showed

The roster marked only phones as admins. The group stayed open, and `provision` advised writing the mark that was there.

## Cause

A new group's first admins were its marked folders, or else its officers, and a desk gives no office in an open group.

## Fix

With neither, its founder is one.

## Cost

The founder stays an admin until it is unmade.

## Test

The case `tools/marked_phone_is_no_admin_without_a_charter`.
