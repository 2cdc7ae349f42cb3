# A browser test failed now and then, because the fault that it set never happened

**Fixed.** Other. Found by the project's tests.

## How it showed

`a message that is refused because its writer was removed is still shown` waited in vain for a message to be stalled. On a busy machine that was 5 runs of 84.

## Cause

The test has the browser refuse one request. In those runs the browser's driver saw none of the page's requests, and the message went out. It does not happen without the page's service worker, which takes the page over at about that moment.

## Fix

The tests that tamper with requests run without that worker, as most of them did already. Their steps and limits are the same.

## Cost

None. Other tests have the worker.

## Tests

That test's first steps then passed in 120 runs of 120, on a machine at least as busy.

## Attempts to break it

A second reader read the worker and the tests, and found them as strict. The worker answers only for the app's own files, and never for the API. The page needs it only to notify and to look for an upgrade,
and waits for neither. None of these tests may notify, and `phone.test.js` has that, and a node that is out of reach, with the worker. Why the driver missed the requests was not traced.
