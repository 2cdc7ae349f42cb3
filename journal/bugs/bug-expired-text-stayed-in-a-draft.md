# An expired message's text stayed on the disk, in its draft

**Fixed.** Security. Found by the review of cd740aa.

## How it showed

The page saves a draft as one types. After the message had expired, a thief with the folder and the identity still read it from `conversations.db-wal`.

## Cause

Old versions stay in SQLite's log, and in the unused parts of pages whose rows have moved.

## Fix

The log is emptied after each draft, and after a group is deleted. A draft lies behind a page of padding, in pages that never move and are zeroed.

## Cost

A checkpoint twice a second while someone types, and 4 KB for each draft.

## Tests

`locks::a_message_that_was_typed_in_the_app_leaves_no_text_in_its_index` is the case that showed it, and passes now.
`tests::no_scrap_of_a_draft_is_left_in_the_files_once_it_is_empty_or_its_group_deleted` searches every byte, and fails without the padding.

## Attempts to break it

A second reader found a scrap that the first fix left in a rearranged page, and that it missed a deleted group's draft. Both are closed.
