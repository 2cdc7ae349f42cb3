# A restored sender made a cycle, and its messages never entered an inbox again

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

Two drafts were in a backup, and only the second got out. An hour after the restore a reader held all three messages, its inbox was empty, and all were *ahead*.

## Cause

The second came back and joined the chain. The first was then sealed to follow it, though it follows the first.

## Fix

A message that comes back early joins the chain only just before a draft that was accepted after it is sealed.

## Cost

None.

## Tests

`order::a_leftover_is_not_sealed_to_follow_its_own_successor` showed it, and passes now.

## Attempts to break it

A second reader ran 120 seeds with two to six leftovers of two runs, some urgent, on a thin link, and up to four restores or power cuts while they got out. Every inbox was whole and in order.
