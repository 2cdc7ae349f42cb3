# After a summary, no answer brought a held member back

**Fixed.** I1075. Wrong answer. Found by an outside test.

Xan was held for a question, and 600 updates followed. A no to the other side was then accepted, and he stayed out.

**Cause.** A summary does not say that a seat was only held, so after a fold nobody counted as waiting for the answer.

**Fix.** Each node keeps those seats on its disk. To sign no summary during a hold was not built: talk goes on, so a hold may last for days. Someone who joins after that summary was never asked, and taps him from the waiting list.

**Cost.** One row for each group with a hold.

**Tests.** `shared_questions::an_answer_brings_them_back_also_once_a_summary_hides_the_hold`, and the case `seats/refusal_after_a_summary_leaves_the_held_out`. Both failed before.
