# A brief's text is lost when its sheet closes

**Open.** A23. Wrong answer. Found by an outside test of the app.

## How it shows

"Take down" also asks no question.

## Likely cause

Not traced.

## Test

None.
