# A page that is killed at Send

**Open.** A6. Loss. Found by an outside test of the app.

## How it shows

If a phone's page is killed within 0.3 s of Send, the text can be both sent and a draft, or neither. Look when you open it again.

## Likely cause

Not traced.

## Test

None.
