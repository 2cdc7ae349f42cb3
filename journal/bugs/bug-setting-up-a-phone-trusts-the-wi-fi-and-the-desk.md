# Setting up a phone trusts the Wi-Fi and the desk

**Open.** K46. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

A swapped authority can read the phone's traffic, any desk can take its keys, and `share` gives unsigned programs in the clear. The pairing key is on the disk unlocked. Compare the fingerprint.

## Likely cause

The first contact is over plain HTTP, and the desk serves the code that holds the keys.

## Test

None.
