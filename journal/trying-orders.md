# Trying orders, SOS and a change of shift

A model did this by scripts, through the command line and the API: a debug build, up to five real nodes on loopback, no browser. Most steps ran once. No node panicked.

## What held
- **Orders.** The sender sent three, handed over to a relief, left and stopped. The admin, the relief and a plain member were killed and restarted. `orders` and `roll-call` gave admin and relief the same answers, and `orders` showed a later "unable". Each called one order off, which lasted through another restart. The third left their lists once all had acknowledged. The plain member saw only what waited for them, and was refused `cancel` and `roll-call`. A cancelled order could not be acknowledged.
- **SOS.** Raise, respond and close worked. A second SOS raised at once after a close, by the caller or by another member, stayed open. Raising anew cleared the responders. In a split, one side closed the old SOS while the caller raised a new one, and the new one survived the heal. One raised alone said that it had reached nobody, and arrived after the heal. A later joiner got both, one while its caller was stopped, and could respond, restart and close.
- **The brief.** A new shift that removed both old members at once got it, with and without admins, while the old nodes kept running. It lasted through a restart, and a still later joiner got it.

## What was wrong
1. **The brief is missing if the old shift also switches off at once.** Old founds a group with Old2, runs `brief GROUP "bridge closed"`, and adds New and New2. As soon as New is in, it accepts and removes Old2 and Old. Then both old nodes stop.
   - Stopped cleanly 0.1 s or 0.6 s after New joined, New had no brief 5 s later. `brief` said "Nothing is pinned.", with no hint that one was due. Stopped after 2.1 s, New had it.
   - In both failures, New and New2 got it within about a second of the removed nodes starting again.
   - Killed at once and left off, neither newcomer had it 6 s later, nor did a later joiner. Longer waits were not tried.
2. **`orders` omits a call-off that waits for acknowledgement.** Run `send GROUP text --acknowledge everyone`, then `cancel GROUP ID why`, as the sender or an admin. A member's `alarms` lists the call-off as an ORDER, and `roll-call` on an admin's call-off says "Not yet acknowledged by 2". Yet `orders` says "No order is open." to sender, admin and member. That may be meant, but the list hides who may still be carrying the order out.
3. **An SOS's "reached" omits later joiners.** Run `sos raise`, and have another member add Dan. Dan's `sos` shows it, but 8 s later the caller's "reached" still lacks Dan. In another run the caller read "responding: Dan" above "reached: Cat, Bob".
4. **A misleading refusal.** A plain member's `roll-call GROUP ID` on another's order says "this node sent no such message in this group; check the message's ID". The ID is right. `cancel` says who may do it, and this should too.

All four are mended: see [I870](bugs/bug-the-brief-came-later-than-the-join.md), [open orders](oversight.md#open-and-boxes) and [I871](bugs/bug-an-sos-did-not-count-later-joiners.md). The refusal keeps its code, and says who may ask.
