# A map of over 10 MB was not exported

**Fixed.** Wrong answer. I966. Found by an outside test of the clients.

## How it showed

`map show --format gpx` failed, though the API gave the file.

## Cause

`Client::text` had the HTTP library's default limit.

## Fix

It reads as downloads do.

## Cost

None.

## Test

The case `limits/map_export_fails_over_10_mb`.
