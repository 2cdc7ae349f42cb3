# What the rule for copies missed or broke

**Fixed.** D2 and D4 to D7. Found by an outside test of [that fix](bug-deletions-left-fewer-than-three-copies.md), on real processes. D1 and D3 are [of a corrected caption](bug-a-corrected-caption-lost-its-file.md).

| | how it showed | cause | fix | case in `copies/` |
|---|---|---|---|---|
| D2, loss | C is removed, and the other two holders leave and delete. C is added again and loses its disk, and the saved message is gone | Someone who is out and has a thing counts as no reader of it | They count until they too have deleted the group. [See below](#d2) | `removed_reader_has_only_copy` |
| D7, loss | Reliefs erased a photo when one handover expired, though a lasting one quoted it too | It was catalogued only under the first | It is under each | `short_handover_takes_lasting_photo` |
| D4, stuck | After a deletion, a user could send no file anywhere | The hidden copies filled their sender's share | They count only against the whole cap | `deleted_group_holds_the_cap` |
| D5, wrong answer | `roll-call` waited 30 s, and said "No answer from" members who had answered | It did not know `without_file` | It lists those apart | `roll_call_calls_readers_silent` |
| D6, wrong answer | A correction's roll call says reached of those who lack the original's file | It goes by the correction, which has none | It goes by the message that has the file, as the file routes do | `corrections_roll_call_ignores_file` |

## D2

`Stake::Holds` is someone who is out and has the thing. They are a reader, and no keeper, since they may be deleting it at this moment. For a file they say `Held`, where they said `Done`.
For messages, a node whose hidden copy waits for nothing else asks up to eight of them with `Deleted`, each time that it looks at the group. The question also tells of its own deletion.
To tell only once, at the deletion, was not enough: the other may be cut off until this node has erased the group.

**Cost.** Where fewer than three readers stay and one former reader never deletes the group, or never answers, the others' hidden copies stay until they expire. Each then asks once in ten minutes. The wire has a new frame and a new answer.

**Tests.** `leavers::a_deleted_group_is_kept_for_a_removed_reader_too…`, `shifts::leavers_keep_a_file_for_a_removed_reader…`, and `shift_swarm`, whose judge had the same mistake. D6 has `shifts::a_correction_has_reached_only_those_who_have_its_file`. All failed before.
