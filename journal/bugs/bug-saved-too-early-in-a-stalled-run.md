# A stalled run was judged to say saved too early

**Open.** I250. Loss. Found by a run of `main.toml` on 1,000 processes.

## How it shows

On seed 1409002 the judge found `saved_too_early` for two of 6,049 messages. Everything was shown. [The record of that run](../cost-of-the-fixes.md#at-f60c31da) has the details.

## Likely cause

The drill's relay was up to 7 s late in that run alone, so the holders' events may have been written down late. That is a guess: the history was not kept. It counts as a breach until it is traced.

## Test

None. It has shown once.
