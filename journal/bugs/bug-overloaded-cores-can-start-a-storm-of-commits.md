# Overloaded cores can start a storm of commits

**Open.** X3. Hang. Found by the check of the promises.

## How it shows

In one run of `storm`, 62 commits followed a heal, members agreed after 41 s, and 11 requests had no answer in 30 s.

## Likely cause

Not traced. By itself the same seed, 50917, held with 3 commits.

## Test

`slowness::known_issue_a_heal_takes_few_commits_on_overloaded_cores` is expected to fail. With 0.005 of a core each, 60 members make 31 and 37 commits after a heal, where the test allows ten. With fast processors the same runs are within that: `slowness::a_heal_takes_few_commits`.
