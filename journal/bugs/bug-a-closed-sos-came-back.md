# A closing held in other groups only while its own was there

**Fixed.** I1143. Wrong answer. Found by an outside test.

## How it showed

A member of two groups had a call's closing in one. His node passed the open call to a joiner of the other, and rang him again once he had deleted the first. A caller who had deleted it raised her closed call in new groups.

## Cause

A closing across groups was only a filter on what was shown, worked out from the groups that were there.

## Fix

At a sweep, the closings of each of the user's own groups that has news are noted outside it. Such a call is neither shown nor passed on. A closing that is marked later is taken back.

To have each reader close it in their other groups would name them as the closer, and could not be taken back.

## Cost

A hash of five bytes for each closed call outlasts its group. A group with news is scanned once more. Members who are only in the other group still ring until one of them closes it, or the caller is back.

## Tests

`sos_aftermath::a_call_that_a_reader_has_as_closed_in_another_group` and `a_caller_who_has_deleted_the_closing_does_not_raise_the_call_again`, and the case `sos/closed_call_is_passed_to_joiners`.
