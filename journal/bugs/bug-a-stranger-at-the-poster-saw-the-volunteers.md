# A stranger at the poster saw the volunteers

**Fixed.** Leak. I959. Found by outside tests of the app and the operator's tools.

## How it showed

A phone that had been turned away listed the full name of each approved volunteer at that box, and could invite them.

## Cause

Discovery was on for every browser phone, and a gate tells its guests of each other.

## Fix

It is off in an organisation until the user turns it on, also on phones that are enrolled already. To have the gate tell only colleagues was not enough: it also sends beacons for its guests, which any device on the Wi-Fi hears.

## Cost

Such a phone lists nobody as nearby either. It still hears of the addresses of those who are findable, and the box still learns its own. A device with its own program, the Android app too, is findable as before.

## Test

`web/tests/poster.test.js`: a phone that nobody has approved is shown no volunteer nearby.
