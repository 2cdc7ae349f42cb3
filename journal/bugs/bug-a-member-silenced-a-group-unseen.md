# One member could hold up everyone's messages again and again, and nobody could tell who

**Fixed.** Security. Found by a second reader of a fix.

## How it showed

Someone had been removed and invited again. A member with a tampered device signed another removal of their first seat. Every member was [asked about that person](bug-a-removal-missed-a-later-seat.md), and sent nothing until they had answered.
It could do so again after each answer. No seat changed, so no event named it, and all that users could do was to remove the wrong person.

## Cause

A removal of a seat that had ended already was not reported while its person stood.

## Fix

The event `removal_missed` names its author, and the app and `read` show it. Once that member is removed, nobody takes such a removal from it.

The wait itself stays. The same bytes may be an honest removal from across a split, and to write on would give away the secret. A member who may remove people can do worse in any case.

## Cost

A new event.

## Tests

`ledger::a_member_who_holds_up_everyone_with_stale_removals_is_named_and_can_be_removed` of the attacks, which failed before.

## Attempts to break it

A tester had two real nodes each make such a removal across a split. Every other member was told of both by name, also one who had been off, and a restart neither repeated that nor let a message through.
