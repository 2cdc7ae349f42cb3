# After a ruling, an officer's thief could still put out members, by dating an upheld loss earlier

**Fixed.** Security. Found by a tester of the operator's tools.

## How it showed

The key ruled on a stolen officer, and upheld its revocation of Ana. The thief then revoked Ana again, as lost for 14 days. A guest whom she had rightly invited was removed, and was not offered back. That was 3 runs of 3.

## Cause

A ruling upheld people, and so whatever the officer's key signed on them later. Of several revocations the earliest date counts.

## Fix

A ruling names each revocation that it upholds, by a hash of 32 bytes. `--uphold` takes the notice itself, which the new `org revocations` prints, so a slip in copying is refused.
Neither the earliest nor the latest of a person's revocations would do: nothing dates a notice, and a later date would let another thief's guests stay.

The tester's script, with the notice in place of the name, now keeps the guest.

## Cost

The operator has to carry each rightful revocation to the key. No stored type has changed: the hashes are in the list that had the people.
A ruling that was signed earlier keeps its meaning, and so this hole, until the key rules again and names the revocations.

## Tests

`rulings::after_a_ruling_the_thief_cannot_date_an_upheld_loss_earlier` and `a_ruling_that_names_a_revocation_narrows_an_old_one_that_names_its_person`.

## Attempts to break it

On real processes a tester had the thief date the upheld loss earlier, before and after the ruling, in 5 runs. Where all members had the ruling first the guest stayed, also after a kill and a wipe.
In the 3 runs in which some had the thief's notice first, the guest was put out, was offered back once they had the ruling, and then stayed.
