# Messages do not wait for commits

**Overturned by [flat commits](flat-commits.md).** A commit now is its key.

## The problem

A commit takes half a second or more to reach 500 members, and a message 80 ms. Two waits follow. A message
under the new epoch overtakes the commit that gives its key. And a removal shuts every send gate until
the commit that carries it out has come. In catch-up.toml there is a removal every two seconds.

## Options

1. *Go on sealing under the old epoch for a while.* No use for removals, which are the ones that matter.
2. *Take a removal only together with its commit.* The gate hardly shuts, but the removal is known later
   than it could be, and sixty rivals would each have to spread a body to spread an update.
3. *Ask for the key when a message needs it.* One more round trip, and one more chance of a loss.
4. **Send the key along**, through the door: with a message whose epoch is under a second old, and with
   the notice of an epoch that removes someone. A node may seal under an epoch that it has the key and the
   signed header of, before it has entered it.

The fourth was built, with the third behind it. The others were only weighed.

## What it costs

Read keys then cross links more often than the design foresaw. A thief with the identity key could ask for
them anyway. A thief who only listens, with stolen link keys, can read them until those sessions are
replaced, so a refresh has every session renewed on its next use. `docs/threat-model.md` says so.

## What it does not cure

A starter who is behind can't commit at once, and its removal shuts the gates meanwhile. With an update
every 600 ms on a young tree of 450, `shown_ms` p99 was 320 to 620 ms in the simulator, against 180 without.

## Two smaller choices

Rosters list people and not seats: someone who is removed and invited again has the same identity key, so
a new leaf would protect nothing. And old MLS states are only ever in memory, so that erasing them is
dropping them. After a restart a node rejoins where it might have replayed.
