# A replacement never got a message that was written on a thief's fallen branch

**Partly fixed.** K3. Loss.

## How it showed

In one random theft the replacement lacked one saved message, also five minutes later.

## Cause

The door opens to an heir if the epoch lists whoever confirmed it, or the holder has had the epoch's ledger. The thief had removed that member, on a branch that only the sender followed before it fell.
The other readers got the message later, and refused the key. The heir compared only with its neighbours, and the sender was none.

## Fix

An heir who is given a message without its key greets the sender, once in a run. The door is as it was.
A first try only put the sender among those to be greeted. That mended the group of ten, and failed for three senders of four in one of forty. It now tells the sender at once too.

## What is left

If that sender has gone, nobody gives the key. The heir used to ask again and again meanwhile, 816 times in two minutes. A message without a key counted as turned away for now, and each new list of shelves reset the back-off.
Such a pull now ends, and only a later hello begins another: 10 times (`replacements::a_replacement_who_is_refused_a_key_does_not_ask_again_and_again`).

The door can't be widened for that. A holder sees an epoch whose ledger it never had, which lists a revoked key and not the confirmer. So does a member who has been led onto a removed officer's branch,
and is still sent the real group's messages. There the confirmer is the removed member, and the heir its puppet.

So [the holder's user is asked](bug-former-members-give-an-heir-no-history.md), and the message comes at a tap.

## Tests

`replacements::a_holder_of_a_thiefs_branch_is_asked_about_a_replacement_if_nobody_else_gives_it_the_key`, `replacements::a_replacement_gets_a_message_of_a_thiefs_branch_that_only_its_sender_has_followed`, `replacements::known_issue_a_replacement_gets_a_message_of_a_thiefs_branch_whose_sender_has_gone`
