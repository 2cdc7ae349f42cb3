# A camp's only box came back without its gate

**Fixed.** Loss. I953. Found by an outside test of the operator's tools.

## How it showed

A box that was restored from its identity had its groups, and could never again answer to the names under which each phone keeps its data.

## Cause

The team's key was only in the file `gate`, and in other boxes' files.

## Fix

`identity backup` carries that file, which is sealed under the identity, and `restore` puts it back. It then counts as a copy. A desk from a copy used to stop serving the app too, which cut off any phone that had to fetch it again. It now serves the app, and only enrols nobody and hands out no authority until its key is vouched for.
The organisation's file has the team's key too, for a camp that made no backup.

## Cost

A box's backup is some 3 KB longer. One from before a renewal has the old names. A stale desk can give its older app to a phone that still trusts the retired authority, as that authority's thief could anyway. Backups of earlier releases lack the file.

## Test

The case `restores/only_box_is_restored_without_its_gate`.
