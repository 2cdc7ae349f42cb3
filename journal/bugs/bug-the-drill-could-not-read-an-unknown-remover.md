# The drill could not read an unknown remover

**Fixed.** I142. Wrong answer, of the checker.

A `seat` event has all zeros for `by` if its node knows the removal only from a summary. The drill took that for a stranger, and stopped.

It now writes `UNKNOWN_REMOVER`, which is no node and so bears out nobody's update. The test is `only_a_removal_can_be_by_someone_unknown`, in `director/translate.rs`.
