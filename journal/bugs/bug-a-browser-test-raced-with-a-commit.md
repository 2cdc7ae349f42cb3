# A browser test failed now and then, because it raced with a commit

**Fixed.** Wrong answer, of a test. Found by a run of the tests.

## How it showed

After a heal, `split.test.js` waited in vain for "Your removal of Ferry was applied again".

## Cause

The test took it that the losing side always enters the winner's epoch, which undoes its removal for a moment. The nodes' logs showed two other ways, and both are right. In 1 run of 24 the loser heard of the winner's ledger first,
committed, and won the tie. With that ruled out, in 5 runs of 90 on a busy machine it went straight to the next epoch, in which the winner had carried the removal out. Either way the removal was never undone.

## Fix

[The test](../changed-tests.md#a-browser-test-that-raced-with-a-commit) rules out the tie, and holds the page to what the node's log says.

## Cost

None.

## Tests

That test, and "a removal that was undone and is carried out once more says so".

## Attempts to break it

A second reader found two races and a looseness in the first replacement, by reading. They are mended, and the test then passed 40 runs of 40 on a busy machine.
