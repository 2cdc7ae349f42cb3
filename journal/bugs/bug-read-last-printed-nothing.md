# `read --last 1` printed nothing

**Fixed.** C21. Wrong answer. Found by an outside test of the clients.

## How it showed

It did so after the brief had been passed to a joiner.

## Cause

The search counted messages that nodes send by themselves.

## Fix

It skips those.

## Test

`second_thoughts::the_last_message_is_printed_though_the_brief_has_been_passed_on_since`
