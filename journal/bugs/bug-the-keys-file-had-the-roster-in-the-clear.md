# The key's file had the roster in the clear

**Fixed.** Leak. I955. Found by an outside test of the operator's tools.

## How it showed

The page said that the passphrase locks the files. `unzip` gave every name, call sign, group and lead.

## Cause

Only the key in the zip was locked.

## Fix

The lists are one file, sealed under the organisation's key. The first `charter` or `provision --charter` puts them in its place and says so, after which the folder is like any other charter's. Earlier zips work as before.

## Cost

`phones.csv` can't be read until such a command has run. The unzipped folder is then not locked, as no charter's lists are.

## Test

`setup::the_keys_file_shows_no_name_and_no_desks_key_without_the_passphrase`.

## What the fix broke

I975, found by an outside test of the fix. `provision --preview` reads the register without the key, and so called a folder that had just been unzipped damaged. It now unseals the lists first.
Test: the case `tools/preview_fails_on_the_keys_file`.
