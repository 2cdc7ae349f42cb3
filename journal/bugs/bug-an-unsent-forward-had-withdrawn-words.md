# An unsent forward went out with words that had been withdrawn

**Fixed.** Q13. Wrong answer. Found by an outside test of the core.

A new forward was refused, and sending the unsent one anew was not.

**Cause.** A forward did not record its source.

**Fix.** One that has to wait does, and is checked again.

**Cost.** A row of two IDs for each, which stays until the group is erased.

**Test.** The case `copies/unsent_forward_shares_withdrawn_words`.
