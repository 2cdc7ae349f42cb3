# A private message was `sent` to nobody

**Fixed.** I1045. Wrong answer. Found by an outside test.

**How it showed.** A private message waited after a restart, while the node learned that the other person had left. It was then sealed for its author alone, and called `sent`.

**Cause.** Only the API asked whether the conversation was deserted, when it took the message.

**Fix.** A message that has waited is `unsent` if its private conversation is deserted by the time that it could be sealed.

**Cost.** None.

**Test.** `unsent::a_private_message_is_handed_back_if_its_reader_turns_out_to_have_left`.
