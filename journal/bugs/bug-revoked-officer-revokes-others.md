# The thief of a revoked officer can revoke others, until the organisation's key rules

**No fix is possible.** Security. Found by the review of cd740aa.

## How it showed

It signs a revocation after its own, and every node takes it.

## Cause

Nothing dates a notice, and one from before the theft may be slow.

## What was tried

A revocation could fall with its signer. The thief then revokes its revoker, and the two are alike: either both officers' revocations count, or the thief takes back the honest one's. "It counts only if it was held a minute before its signer's revocation" was built. It stops the attack, but nodes that hear the two in another order then differ for good.

## Cost

None.

## Tests

`lost::known_issue_the_thief_of_a_revoked_officer_revokes_nobody`.

## Attempts to break it

A second reader went through the argument, as above, and could not break it.

## A countersignature or a tap

K40, on paper only. A revoked officer's revocations could wait for a second officer. But the thief revokes the honest officer too, and then its own revocation waits, with every one that either had rightly signed: stolen devices read again.
To keep them shut out until someone taps shuts the thief's victims out just the same. So either way it takes a word that the thief can't give, and that is the ruling.
