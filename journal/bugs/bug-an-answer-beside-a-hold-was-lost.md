# An answer that crossed a hold was lost

**Fixed.** I1074. Wrong answer. Found by an outside test.

One member answered that Xan stays, while another's message had him held. The question closed for all, Xan stayed out, and some senders never handed him what he had missed. A no to the other side did the same.

**Cause.** Only the answerer taps, and only for a hold that it has. And a hold was noted only for a question that was still open.

**Fix.** A hold that has missed the answer is noted too, and a member who may invite taps its people in its turn, unless another question about them is open.

**Cost.** One more update.

**Tests.** `shared_questions::an_answer_beside_a_hold_brings_them_back_with_all_that_was_said`, and the case `seats/answer_beside_a_hold_is_lost`. Both failed before.
