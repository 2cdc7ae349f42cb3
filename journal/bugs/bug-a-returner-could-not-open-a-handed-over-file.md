# A returner who had deleted the group could not open a handed-over file

**Fixed.** Q12. Loss. Found by an outside test of the core.

The quote was shown, and its file was unknown.

**Cause.** The disk still had the file for others, hidden, so the quote added nothing to its entry.

**Fix.** A deleted file's entry notes the quote too, which ends its hiding.

**Test.** The case `copies/handed_over_file_hidden_from_a_returner`.
