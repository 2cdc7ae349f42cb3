# An order that is acknowledged by mail is called unconfirmed

**Fixed.** A21. Wrong answer. Found by an outside test of the app.

Its sheet has "Acknowledged" beside "No device has confirmed it yet".

**Cause.** The note went by receipts alone, and mail can bring an answer with none.

**Fix.** An answer counts as a sign that the order has arrived, in its mark and its sheet.

**Test.** In `web/tests/mail.test.js`.
