# A whole side of a split signed a `Vouch` at once

**Fixed.** I1070. Lateness. Found by timing simulated heals.

One side of a split removed someone, and the other removed the remover. At the heal a hundred members took that strike on a peer's word, each signed a `Vouch`, and dozens of ledgers went round. Two of nine seeds of `harsh.toml` took 27 and 36 s to agree.

**Fix.** In a group of over 36 a witness signs in its turn, as for a `Cut`, and not at all once a cleared member has. Its own word passes the strike on meanwhile. Anyone else still signs at once. Whose word counts has not changed, so no removal is weaker.

A review asked how a `Vouch` that waits could be lost:

| by | |
|---|---|
| A restart | It was, in the first version. The debt is now on the disk |
| The witness's own next update | That ended the debt in the first version. But nodes that took two removals of one seat in different orders have different witnesses, so now only a `Vouch` ends it |
| Congestion | The turn is waited for anew, and keeps to the ration for chores |
| A fold | Takes a summary and 24 updates after the strike, whose authors had it on a signature or as witnesses, or have vouched |
| The witness's leave or removal | A leave follows the strike, and vouches for it. A removed witness's `Vouch` never counted |
| Mail | Carries the witness's word, as an offer does |

**Cost.** One row for each group in which it has happened.

**Tests.** `jams::a_side_that_takes_a_strike_at_a_heal_agrees_in_ten_seconds`, in which four of six seeds were late, and the ledger's `vouching`.
