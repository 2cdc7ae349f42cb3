# Tools gave seats to lost devices

**Fixed.** O3, C3, G1. Leak. Found by outside tests of the operator's tools, the clients and the desk.

`direct` invited a device that the same node had reported lost. `desk joins` listed one, and `group admit` seated it. A later kit listed a device that its own charter had revoked, and `charter certify` signed one.

**Cause.** Each route had its own idea of who is lost.

**Fix.** `seats::bar::check` stands before every invitation, tap, confirmation and certificate that a node signs. Tools go through `Node::may_seat`, which adds a removal for cause from any of the user's groups, since that is all that shows of another member's report. The charter keeps its notices, puts them in each new folder, and leaves revoked devices out of joins, colleagues and contacts.

**Cost.** `group add` used to take a report back without a word. That now takes `tidewater found`, or the app's "Invite again", which warns.

**Tests.** `seating::a_lost_device_gets_no_seat_by_any_route_until_it_is_found`, `seating::a_later_kit_knows_what_its_key_has_revoked`.

## What the fix broke

Found by an outside test that compared the tools with those of 0.2.0. A device that was found and added again stayed barred from `direct` and `group admit`, and so did a thief's victim who was brought back. A removal for cause counted until it was undone in every group, a private conversation too.
`found`, adding by hand and bringing back now overrule the removals so far, each by its group and seat. A later one bars the device again.

**Tests.** The cases `tools/found_device_gets_no_direct` and `tools/thiefs_victim_is_barred`.
