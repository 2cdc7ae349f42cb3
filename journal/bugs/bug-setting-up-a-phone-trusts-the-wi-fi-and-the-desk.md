# Setting up a phone trusts the Wi-Fi and the desk

**Partly fixed.** K46. Security. Found by a reading of the documents, the tests and the journal.

## How it showed

A swapped authority can read the phone's traffic, any desk can take its keys, and `share` gives unsigned programs in the clear. And whoever copied the disk of a locked node had the key by which its phones know it.

## Cause

The first contact is over plain HTTP, and the desk serves the code that holds the keys. `phones.json` was written without the identity.

## Fix

The key in `phones.json` is sealed under the identity. An earlier release's is sealed at the first start, and its phones stay paired. A copy of the disk from before that still has the key.

## What is left

This is by reasoning. A phone that has only its browser, and no internet, holds nothing of the team's with which to check the first thing that it is given. A signature would be checked by code that came the same way, and the browser has no link that pins a certificate. So only its owner can check, by the fingerprint.
Likewise a browser gives an origin's storage to whatever code that origin serves, so a desk can take the keys. Only a native app would end either.

The same holds for `share`. Take two histories: in one a colleague offers a program, and in the other a stranger answers at that address with a program of their own. The newcomer's device has no key of the team's, so both are just as well formed.
Only the sharer's screen tells them apart, and of that a browser uses nothing but the address. TLS with an unknown certificate would only have the user tap through a warning, which the stranger's draws too.

The code on the screen could hold the certificate itself, as a `data:` link. That is the one way round the argument, and it was not built: it rests on what phones' cameras will open, and no real phone was at hand.

## Cost

Phones must be paired anew if the folder is given another identity.

## Tests

The case `readers/locked_disk_has_the_pairing_key`, and `the_key_is_sealed_on_the_disk_and_so_is_an_earlier_releases_from_the_first_start`.

What is left is in `first_contact`, on real processes: `known_issue_a_phone_takes_no_authority_that_was_changed_on_the_way`, `known_issue_a_newcomer_takes_no_program_that_was_changed_on_the_way` and
`known_issue_a_phone_takes_no_other_program_from_whoever_has_a_desks_key`. Their client stands in for a browser: it follows the link, and checks what TLS checks.
