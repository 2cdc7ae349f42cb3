# A returner's assents queued behind four copies of its ledger

**Fixed.** Late. Found by `advances::a_removal_that_is_made_while_a_returners_ledger_is_coming_holds_for_what_it_writes_next`.

## How it showed

A returner heard of a removal in 0.2 s, and its next message then waited for over ten.

## Cause

A long page outlasts the asker's patience, so it fetched the same pages from all four peers. They filled its radio, and each assent took 2 to 5 s.

## Fix

`asking::can_wait`: a node that is ahead of its ledger begins no further fetch while one is open, for up to 64 s. That test fails without it.

That rule spared a lead that had already given a page. `advances::a_returner_talks_with_the_members_of_today_before_its_ledger_has_come` showed the gap:
someone who had joined meanwhile gave a page before the advance, and went on beside a member, since those without a seat here are asked apart. A live message waited for over 3 s behind both pages.
Now the rule holds for every lead whose request is for a page (`Fetch::is_for_ledger`), begun or not. On seeds 1 to 5 the reply is shown 0.1 to 1.2 s after the returner's message has gone.

**What is left.** A page that was asked of such a newcomer before the advance still holds up its assent. On seeds 1 to 5 the returner's first message goes after 9.5, 7.3, 5.0, 7.1 and 9.2 s,
and on seed 6 it misses the test's 10 s. Not tried: asking a newcomer for no more than the sample page while an advance has been asked for.

## Cost

A source that never ends its ledger keeps a better one waiting for as long.
