# Flat commits

MLS's ratchet tree was replaced by a signed header and a fresh key. The last commit with MLS is `6cef714`.
[The protocol](../docs/protocol.md#5-epochs) has the rules.
