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

## Cost

Phones must be paired anew if the folder is given another identity.

## Tests

The case `readers/locked_disk_has_the_pairing_key`, and `the_key_is_sealed_on_the_disk_and_so_is_an_earlier_releases_from_the_first_start`. None shows what is left.
