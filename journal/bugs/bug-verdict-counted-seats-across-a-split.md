# The verdict held one side of a split to the seats of the other

**Fixed.** Wrong answer, of the checker. Found by a developer, in a regression scenario.

## How it showed

Seed 104 of `formers-owe-each-other.toml`, and 2 of 400 shorter splits like it, broke `untrue_word`: a removal was called already done, "but the member still had a seat".

## Cause

Each word was true. The removal waited to be signed, and another member of the same side removed that person meanwhile. But the other side had given them a seat of a higher generation, and the verdict took that for a later one:

- in seed 104, because a member of the other side of the schism knew of it, and was in reach;
- once because the starter had gone by that side's ledger for 30 ms while it was out;
- and once the starter's own user had invited the person again, in the moment of the word.

One seed of the swarm in 9,000, on a build with changes to the network, was blamed because an applied removal "ended an old seat". The newer seat had fallen since the call, and the one that was listed had the same generation, by the starter's own later invitation.

## Fix

Those three seats are not held against a removal that was forestalled. In the first case both sides must report the schism, the starter's epoch must lack the person, and the witness must have been in no epoch of the starter's branch that lists them since it knew of that seat.
An applied removal is excused only if its starter has reported that fall, then the removal, and then its own invitation.

## Cost

None.

## Tests

The verdict's `old_seats::a_seat_that_only_the_other_side_of_a_schism_has_given_is_not_one_that_a_starter_could_know_of` and the three after it. Each also has the nearest history that is a lie. The first three histories now pass. The last was not kept.

## Attempts to break it

A second reader found that the verdict did not ask for that order: a fall that was reported after the removal excused it too. Now it must come first, as it does in a node's log
(`old_seats::a_fall_that_comes_after_the_removal_of_an_old_seat_does_not_excuse_it`). The fall is still the starter's own word, like all that the verdict knows of a ledger.
