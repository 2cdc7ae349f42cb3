# Orders

## The problem

During a split, "Medic 2: evacuate NOW" got two ticks and "Confirmed by Radio and Logistics" within a second. Medic 2 did not have it.
*Saved* was true, and was read as delivered. And one tap on "141 new" marked an urgent message read that had never been on the screen.

## One exchange for both questions

A sender has two questions: whose device has it, and who has read it. A node could already ask a reader for a receipt, so both use that.
A *roll call* asks 25 members a second, only while the message is open on its sender's screen. An acknowledgement is a receipt of another kind,
which the reader keeps on disk and repeats, ever more slowly, until the sender has noted it. Ordinary messages grew by two bytes.

What the whole group sent beyond idling, simulated with 5% loss, one seed, on the links of 94afb9c:

| | 120 members | 500 members |
|---|---|---|
| one ordinary message | 20 KB | 110 KB |
| a roll call | 36 KB, 5 s | 173 KB, 20 s |
| everyone acknowledges in the same instant | 83 KB, 1 s | 768 KB, 2 s |
| the same if each answer were a message to all (arithmetic; not built) | 2.4 MB | 55 MB |

On the links that replaced those, a roll call of 500 and everyone's acknowledgement took 400 KB together.
Receipts from everyone for every message were not built either: that is a roll call each time, more than doubling what chat costs.

The price is that only the sender knows who has acknowledged, and that an answer waits while the sender is out of reach. A sender who loses its disk
loses the answers that it had noted, and those readers count as awaited again.

With 300 real nodes on one machine and the page in Chromium, a roll call took 12.4 to 12.6 s. Half were then cut off for some 40 s, and all acknowledged.
The far half's answers were on the sender's screen 2.8 and 3.4 s after the heal on the old links, and 5.8 s on the new. After a long split it can
take two minutes, unless the sender opens the order or the reader's node hears of the sender.

## On the screen

- Ticks appear only when every other member's device has signed. Otherwise the mark is "Saved. Who has it?", and a tap answers that.
- We first wrote "Has it, but has not acknowledged". In the run with 300, that stood over 150 people who had. It now says "no acknowledgement yet".
- Having been in view does not unpin an urgent message, since a phone can lie on a table. The pins are in the index, and not in the page, so a reload keeps them.
- The next pinned message slides under the same thumb, so its button is dead for 0.6 s. A text that may not fit the bar has to be opened first.
- A jump to the end still marks the chatter read, but nothing that is urgent or meant for the user.

## In reach

With half of 300 killed, the line still said 277 after three minutes. The page now counts only those who were heard within two minutes, and says how old
the oldest of that evidence is. That makes it honest and not quick: 35 s after cutting off half of 300 it said "286 of 300 in reach 45 s ago" on the old links.
On the new ones it said 186 after 10 s and 150 after 15 s, and once 149, wrongly.

## What else the work found

- Firefox hands a page no response until some of its body has come. So with a quiet event stream the app was blank for 15 s, until the first keep-alive.
  The tests passed all the same, and only their 46 s against Chromium's 5 gave it away. The stream now opens with a comment.
- Playwright drives Debian's Firefox up to version 1.64, and not from 1.65 on, so it is pinned.
- The two more bytes made a test of thin links fail, which turned out to fail on 13 of 32 seeds and sizes, with them or without. A radio's own queue
  was taken for distance when its rate was measured. Taking the peer's least round trip for the distance left 11 failing; never subtracting the expected queue left none.
- The `mgrs` library reads a reference with a wrong letter as a place hundreds of kilometres away, so the page checks that the result is in the band and zone named.
  Its reference for one test position is the same, to the metre, as that of GEOTRANS.
