# The app made no log in 1,600 groups

**Fixed.** Wrong answer. I964. Found by an outside test of the clients.

## How it showed

The dialog said "URI Too Long".

## Cause

It named each ticked group in the URL.

## Fix

Beyond 1,500 it names those that are left out, by the query's `without`.

## Cost

A group that arrives while that dialog is open is then included. Over 1,500 both ticked and unticked still fail.

## Test

The case `limits/log_dialog_fails_in_many_groups`.
