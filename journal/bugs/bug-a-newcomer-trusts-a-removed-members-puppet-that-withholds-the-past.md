# A newcomer trusts a removed member's puppet that withholds the past

**Open.** K34. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

Look over the members before you write.

## Likely cause

A node believes whoever gives it its first ledger, until it hears a member who knows more.

## Why no wait ends it

The newcomer could clear nobody until the whole past has come. That would pass the test, and not stop the puppet, which need only leave out its inviter's removal. Its past is then whole, and the very one that an honest group has in which nobody was removed.
`summaries::a_puppet_that_withholds_only_the_removal_is_cleared_with_the_whole_past_until_a_member_is_heard` runs that. To wait for a member who knows more is to wait for everyone, since any one may be the only one, and then no newcomer could write in a split.

## Test

`summaries::known_issue_a_puppet_that_calls_itself_founded_and_withholds_the_past_is_doubted`.
