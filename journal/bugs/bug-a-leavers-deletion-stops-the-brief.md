# After a leaver had deleted the group, joiners got no brief

**Fixed.** I12. Wrong answer. Found by an outside test of orders, briefs and the map.

## How it showed

Someone left just as a brief was pinned, and deleted the group. A joiner got no brief for as long as that node ran.

## Cause

Nothing was passed on while anything was to be fetched from anyone. By reading, members went on asking the leaver, who had erased the group and gave no answer.

## Fix

`Erased` drops the leads to its sender, and only those to members hold up the brief.

## Cost

A joiner can be sent a brief whose replacement only a former member has yet.

## Tests

The case `seats/deletion_stops_the_brief`.
