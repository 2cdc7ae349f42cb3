# Only admins change a group's name and brief

A kit's groups [have admins](groups-by-id.md#admins), who alone added, removed and set the time to keep. Any member could still rename the group and replace its brief.
The rule has to hold at every reader, come out the same in any order and across splits, and leave what is stored its meaning. Only the chosen design was built: the rest is from reading.

## The name

A `Rename` can't simply be restricted: stored ledgers have renames by plain members in groups with admins, and a joiner would refuse those.
But admins have two rules. One asks for the right in the update's own past, and the other refuses an author's own word for what it has no right to now. The second alone is enough, and changes no stored update.
Two members together can then rename, as they can do anything else. A plain member no longer puts back the name that a thief has changed: an admin's node does.

## The brief

A pin is a message, any holder passes a copy of it to joiners, and a pin ends others for good as soon as it is read.

| a pin counts if | why not |
|---|---|
| its sender's node lets it be sent | It stops a volunteer with the app, and is no rule: readers take any pin |
| its sender is an admin when it is read | That depends on whether the pin or the choice of admins came first. A departed admin's brief would fall, and so would old briefs |
| its sender has ever been an admin in that seat | Summaries would have to carry all former admins, copies would need their authors' signatures, and old briefs would fall |
| its sender was an admin in the ledger that its epoch names | A reader may lack that ledger, or have only its summary. A member can seal under an older epoch |
| its epoch's header lists its sender as an admin | Any member writes headers, and readers take messages of epochs that lost |
| **the ledger has the hash of its words** | Chosen |

The brief is then a setting, so the admins' rules, summaries and the undoing of a theft need little. What a reader shows is a function of its ledger and the messages that it holds, in whatever order they came. Any member's copy is checked against the hash, which also ends false copies.

| question | answer |
|---|---|
| When is the hash signed? | When the pin is sealed. If it were signed when the pin is accepted, a draft that waits, is handed back, or turns out to be a retry would take the brief down for all |
| Two camps each pin one | A `Brief` holds until one that has seen it, so both are shown, as before. A summary has their union under one kind, and so keeps its form |
| Old briefs | They go by the old rule until an admin pins. That admin first signs the hashes of what it showed. No node does that unasked: one that lacks the latest pin would take it down |
| A hash lets a text be guessed | The node adds a random ID to the pin's `replaces`, which copies repeat already. A new extension would have needed a new kind of copy too |
| A thief's pin | A revocation puts the earlier `Brief` back. After a report or a removal for cause an admin's node does, in its turn, once all that the ledger names is marked (I691). A message that is marked, by someone who is distrusted, is not shown |

**A wrong guess.** `Brief` at first had a value for "as before the ledger named any", to undo a thief's first one. But the record of a loss has seen the thief's pin, so the old rule shows that one. The first `Brief` now stays, and later ones go back to it.

**Another (I690).** Whoever chose the first admins named the brief at once. But a chooser who was cut off, off or just wiped lacks the latest pin, and took it down for all.

| mend | why not |
|---|---|
| Admins name their own earlier pins afterwards | A member's saved brief is still lost |
| Admins name any pin that was made beside the choice | A tampered node can claim that of any pin, so it holds no more than the chosen one, with more code |
| An admin names the brief once every member has shown the same ledger and messages | Sound, but it needs a round with all members, which nothing makes today. Not built |
| **A choice of admins names nothing** | Chosen. It keeps the data, and the rule holds at readers only from an admin's first pin |

That round would not help against a tampered member either, who need only keep silent. But a kit's founder knows that nobody can have pinned, so it names an empty brief with its first admins.

**A third.** The earlier brief was named as the first pin was sealed. A pin that expires sooner follows a copy that ends the old one, and a commit can lie between the two, so the earlier brief was named as empty. Seven of `office_swarm`'s 60 seeds lost it so. It is now named with that copy.

## What is left

- A group that was made by hand, or by an earlier kit, has only each node's refusal until an admin pins. That first pin also ends any that was made beside it by someone who had not heard of the admins.
- Between the hash and the message, which go out together, a reader shows no brief. So it does once a thief's pin is marked until an admin is in reach, or for good if the earlier `Brief` is behind a summary.
- The brief from before the first admins has no salt. Someone who joins after it was replaced, and is shown its ID, can try guesses at its text.
- A tampered node's pin is still a message, which the conversation shows with its label. It is not in the brief, and can't be forwarded or handed over.
