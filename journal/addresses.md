# Addresses: how people stay found

A card had one address, chosen at the start. On routed test networks a laptop with two links, a node that started before its Wi-Fi,
someone on Yggdrasil and someone behind NAT could not be invited, and a team that had all moved was shown 0 of 30 messages in three minutes.
Now a card has several addresses, every one is dialled, and the handshake chooses. The tests are in `crates/tidewater/tests/networks`.
