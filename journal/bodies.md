# New kinds of body

**The problem.** Files, corrections, pins and handover all need a message to say more than its `Content`. But `Body` is what is encrypted and hashed into the ID, and `Body`, `Content` and
`Message` lie in stored rows, in an encoding without tags. One more field makes every stored message unreadable. Worse, the nonce is constant, so a draft of the last release that was sealed again as
other bytes under the same number could use a key twice.

| option | why not, or why |
|---|---|
| A field in `Content` | As above. |
| A version byte before the body | Every stored plaintext would need the old reading too, and a retry across the upgrade would get another ID. |
| JSON or a prefix inside `text` | Any user could type one, and the text's limit would be shared. |
| **A list of `(kind, bytes)` after the body, absent if empty** | A plain message costs no byte and keeps its ID. The vectors `message` and `full_message` did not change. |

**Where the list lives.** `Body::extensions` is skipped by serde, so the type's encoding is still the frozen one, and its `==` covers the list, which is how twins are told. The three places that hold a body
add it: the plaintext, a new variant of the outbox's `Stage`, and a new variant of `Logged`. The digest of a retried request gets it in the same way as the plaintext, so the stored digests still fit.

Clients wanted it on `Message`, and not on `Event`, since the app quotes messages without their events. `Message` is stored, so that field writes a unit, which is no bytes, unless the format is JSON.
The risk is a later row that holds a whole `Message` and loses the list in silence. The only such row today has the raw parts beside it.

**Raw on disk, typed at the edge.** Nothing stores what a part was taken to mean. Each reading of an event opens the sealed message and reads its parts anew, so a release that learns a kind needs no migration.
Only the app's index has to be built again, if it acts on the kind.

**Repeats.** To take the first of two parts of one kind would let two implementations differ. Both are unknown instead.

**An empty list** after the body does not open. Otherwise two plaintexts would have one ID.

**The limit** of 12,288 bytes is on the encoded list. With the longest text and 100 mentions the ciphertext is about 31,950 bytes, under the 32,768 that readers take; a test sends just that.

**A first wrong guess.** The test that no request takes an unknown field failed: the schema of an enum's variant is an open object, though serde refuses a second key. The document now closes it.
