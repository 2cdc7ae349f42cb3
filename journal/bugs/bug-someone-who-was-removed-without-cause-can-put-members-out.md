# Someone who was removed without cause can put members out

**Partly fixed.** K37. Security. Found by a reading of the documents, the tests and the journal.

## How it showed

They did so through any newcomer or former member whom they met first.

## Cause

A later joiner could vouch for what someone did after an ordinary removal.

## Fix

That takes a member who was there, or a user's yes. [The design](../strikes.md) has the attempt that failed, and the two exceptions that are left.

## Cost

More long splits need a yes, and a heal can have one more update. The misled newcomer keeps another ledger until a member has answered.

## Tests

`ledger::someone_removed_without_cause_…`, three of them. What is left: `ledger::known_issue_someone_removed_without_cause_does_not_put_out_a_remover_who_has_no_witness`.

## What the fix broke

J5. Leak. Fixed. Found by an outside test of it. An honest removal that only a later joiner holds now waits for a yes, and only those who met that joiner were asked. Nobody was if its person had removed its author.
Whoever is shown it now signs an `Allege`, and that exception is only for recalls. The test is `allegations::a_member_who_never_meets_the_other_side_is_asked_too`.
Someone who joins before anyone has answered, and meets no holder, is still not asked.
