# A retry that was called unsent kept its later place

**Fixed.** I942. Wrong answer. Found by [a checked record](../checked-record.md).

After a lost disk a client repeated a send, and its sender was removed before the history was back. The draft was called unsent, and then sent, when its first sealing came. But its own app listed it after later messages.

**Cause.** A `dated` event gives a retry the clocks of its first sealing. That went by the draft's number, which an unsent one no longer has.

**Fix.** The event also comes if an unsent draft was given to the client with other clocks.

**Test.** The case `restores/unsent_retry_keeps_its_later_place`, which failed before.
