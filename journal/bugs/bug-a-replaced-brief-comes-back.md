# A replaced brief comes back

**Open.** S4, C9. Wrong answer. Found by an outside test of the core under stress.

## How it shows

Someone who was out for over 16 changes shows the old one beside the new, and passes it to joiners. Have them pin the right one.

## Likely cause

A pin names only 16 earlier ones, and one from an earlier seat stays current.

## Test

The case `seats/old_brief_comes_back`.
