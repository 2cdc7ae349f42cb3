# What the rule for copies missed or broke

**Partly fixed.** D2 and D4 to D7. Found by an outside test of [that fix](bug-deletions-left-fewer-than-three-copies.md), on real processes. D1 and D3 are [of a corrected caption](bug-a-corrected-caption-lost-its-file.md).

| | how it showed | cause | fix | case in `copies/` |
|---|---|---|---|---|
| D2, loss | C is removed, and the other two holders leave and delete. C is added again and loses its disk, and the saved message is gone | Someone who is out and has a thing counts as no reader of it | **Open.** To count them until they too delete would keep leavers' copies for good where one never does. That is the rule's intent, and needs word of a deletion between former members | `removed_reader_has_only_copy` |
| D7, loss | Reliefs erased a photo when one handover expired, though a lasting one quoted it too | It was catalogued only under the first | It is under each | `short_handover_takes_lasting_photo` |
| D4, stuck | After a deletion, a user could send no file anywhere | The hidden copies filled their sender's share | They count only against the whole cap | `deleted_group_holds_the_cap` |
| D5, wrong answer | `roll-call` waited 30 s, and said "No answer from" members who had answered | It did not know `without_file` | It lists those apart | `roll_call_calls_readers_silent` |
| D6, wrong answer | A correction's roll call says reached of those who lack the original's file | It goes by the correction, which has none | **Open** | `corrections_roll_call_ignores_file` |
