# An order that is acknowledged by mail is called unconfirmed

**Open.** A21. Wrong answer. Found by an outside test of the app.

Its sheet has "Acknowledged" beside "No device has confirmed it yet".

The cause has not been looked into. No fix has been tried.

**Test.** None. One showed it with native nodes, and was left out as unsteady: with nodes in a browser the mail was "Loaded" and the order was not pinned. The reason is not known.
