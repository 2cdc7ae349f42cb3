# A stranger took 2.5 GB of a node's memory with 2 MB, at every start

**Fixed.** Hang. Found by the review of cd740aa.

## How it showed

A summary had a ring of 4,000 replacements, by an organisation that the stranger had made up. With 7,000 the process was killed.

## Cause

Each of n heirs was given n forebears, in memory and on disk.

## Fix

An heir has at most 16.

## Cost

Someone who has lost more than 16 devices lacks the history of the earliest.

## Tests

`strangers::a_chain_of_replacements_takes_memory_in_proportion_to_its_length`. Against a real process the ring of 4,000 now takes 55 MB at most and 5 MB of disk, and that of 7,000 takes 79 MB.

## Attempts to break it

A second reader offered a chain of 7,000 as updates, with no summary. The peak was 59 MB. But it took 16 s on a busy machine, which led to [signatures that were not rationed](bug-signatures-were-not-rationed.md).
