# One row for each answer to an order

## The problem

Outside tests found eight ways in which an order's sender had the wrong answer, or none. An acknowledgement was a receipt, which had no date.
"Unable" was a message, which whoever was out or long off never read. The app went by events, the roll call by rows, and each fault parted them.

## The design

An answer is a `Word`: whether the person can, and their clocks. `answers::is_later` says which of two stands. The giver owes the latest to the sender
until that replies with the same or a later one. A node that knows of a lost disk asks each partner to say all again, in both directions.
Clocks may be wrong after a restore, so the giver also keeps its last tap with the life that it was made in. If something from before the loss
beats a tap from after it, the tap is dated again.

## Options

| option | why not |
|---|---|
| Leave a first acknowledgement undated | One from an image that is found late would lose to a forgotten "unable". |
| Each partner notices the other's new card tag, and says all again | The first plan. A new tag alone makes no update, so nobody sees it. |
| Go on repeating answers at each `Query` | Steady chat sends those when a receipt is lost. A roll call now asks for its own order alone. |
| The giver signs its word, so that the sender can't hand back a false one | Not built. It would guard only the giver's own app, after a lost disk. |
| The index keeps no note of answers | Its test of a cleared mark failed. It keeps one that only stops a second pin. |

## Costs

By count, and not measured: an answer takes about 25 bytes each way where a range of counts took a few, and "unable" has that exchange beside its message.
Each tap is sent, a repeated one too. There is a row for each partner and two more for each answer. After a lost disk each partner is asked once, five a second,
and one who is away is asked every two minutes. A group with no orders has no new row, timer or frame.

## What is left

An acknowledgement is on two disks. A sender that loses its own does not get back those of people who have left since.
An "unable" whose message the sender can't read has no event, so a client sees it at its next look at the roll call.
