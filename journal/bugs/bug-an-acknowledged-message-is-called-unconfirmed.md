# An order that is acknowledged by mail is called unconfirmed

**Fixed.** A21. Wrong answer. Found by an outside test of the app.

Its sheet has "Acknowledged" beside "No device has confirmed it yet".

**Cause.** The note went by receipts alone, and mail can bring an answer with none.

**Fix.** An answer counts as a sign that the order has arrived, in its mark and its sheet.

**Test.** In `web/tests/mail.test.js`. An earlier one was left out as unsteady: with nodes in a browser the mail was "Loaded" and the order was not pinned. That did not repeat in six runs of this one, and its reason is not known.
