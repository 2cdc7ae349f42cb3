# Firefox reported a fault when another tab took the node over

**Fixed.** Found by the browser test "a second tab waits, takes over at a tap…", once, on a busy machine.

## Likely cause

The node stopped between an answer's head and its body. Firefox reports a body that fails while it is read, though the page catches that.

## Fix

`fetchOwn` gives a JSON answer only once it is whole. No test forces that moment.
