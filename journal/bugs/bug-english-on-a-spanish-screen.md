# A browser test now and then found English on a Spanish screen

**Fixed.** Wrong answer, of a test. Found by the review of cd740aa.

## How it showed

`screens.test.js` once found an "at", and two more runs did not.

## Cause

It was no race. Names that look alike get a tag of four random characters, such as `#7AT9`, and the test took its letters for a word. Of the 160,000 tags, 825 spell an English word that Spanish lacks.
The Spanish tour shows more than one tag. The failed run's screen was not kept, so this is the only cause found, and not one that was seen.

## Fix

The test leaves out tags, as it does IDs.

## Cost

None.

## Tests

"a name's tag is not taken for English, and a word beside it is", in `screens.test.js`.

## Attempts to break it

None yet.
