# The log gives private messages as to everyone

**Fixed.** A13. Wrong answer. Found by an outside test of the app.

The ICS 309 had "To: Everyone" for a private message, since a line took its recipient only from mentions and replies. In a private conversation it now names the other person, and calls no order one for everyone.

Test: the case `log/log_lacks_private_recipient`.
