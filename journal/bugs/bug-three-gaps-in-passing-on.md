# Three gaps in what is passed on

**Open.** I870 and I875. The third, I874, [is fixed](bug-a-guest-who-was-let-in-again-was-told-no-ends.md). Found on real processes by [the repeat of the checked record](../checked-record.md#the-repeat), and by trying the fixes of I870 and I760. None has had an attempt.

| | how it showed | test |
|---|---|---|
| I870, what is left | What comes with a join is only in memory, and is shown only once its giver is out. If the old shift is off within 0.6 s, the new one has no brief or SOS until it removes the old (5 of 5), and none at all if it restarts first (4 of 4) | `passed_briefs::known_issue_a_new_shift_keeps_what_came_with_its_join_across_a_restart` |
| I875 | An SOS that is closed during a join rings at the joiner for about five seconds. If the inviter leaves within 0.5 s and the caller is off, it stays open until the caller is back (6 of 6). It may have come with the fix of I870 | `passed_briefs::known_issue_a_call_that_is_closed_during_a_join_stays_closed` |
