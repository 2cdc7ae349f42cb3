# What the second fixes missed

**Fixed.** H1 to H5. Found by an outside test of the fixes to positions, copies, rosters and short wakes, on real processes. Each showed twice, and its control passed. The table is as they were found.

| | how it shows | likely cause | in 0.2.0 | case |
|---|---|---|---|---|
| H1 | A typed position does not reach a group with which you then begin to share. The app says that it does. Type it again. | `startSharing` does not give the typed position again | no | `map/typed_then_second_group` |
| H2 | A deleted group's files fill your share again after a new invitation. You can then send no file. Raise `--files-mb`. | The return of the group takes it out of the vault's deleted ones | no | `copies/invited_again_holds_the_cap` |
| H3 | `group admit` can refuse a group that release 0.2.0 founded. That is if its founder has a new name, or half of its people are not in yet. Write in the ID that it prints. | `is_of` goes by present names, and by a majority | no | `tools/admit_after_upgrade_renamed` |
| H4 | After short wakes, a device can write before it has read its box. Someone whose removal lies there then reads that. Wait some seconds before you write. | Not traced. The wait for the box is then a second, and its dialling may have backed off | yes, or worse | `mail/short_wakes_cut_the_wait_for_the_box` |
| H5 | Adding someone who is in the group already lifts the bar on their device. `group admit` then seats one that a colleague has reported lost. Leave a lost device's card out of your lists. | `group add` calls `trust_again` for each card | yes, or worse | `readers/idle_add_lifts_the_bar` |

[H1](bug-a-typed-position-is-overridden.md), [H2](bug-a-new-invitation-filled-the-share-again.md), [H3](bug-admit-went-by-a-groups-name.md) and [H4](bug-a-waking-node-skipped-the-box.md) have been fixed since.

Two smaller things have no case: `roll-call --wait` ends once all have the message, while some still fetch its file; and by reading, 0.2.0 can't read the cards in a backup of this release.

## H5, fixed

`Node::add` overrules removals for cause only for those who had no seat in that group. The test is `admitting::adding_someone_who_is_in_already_does_not_overrule_their_removal_for_cause_elsewhere`.
