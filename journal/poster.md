# One poster for all volunteers

## The problem

Each phone was enrolled singly: an officer found the person on a list, and showed two codes that nobody else could see. At a guessed four minutes each, 157 phones took ten hours, since the officer waited while each installed a certificate.
And the desk added only to its own groups, so volunteers read that "a member has to", and someone carried `joins.csv` to the other camp.

Now everyone does the slow part at once, from paper, and the officer's part is two taps. The options were weighed on paper. No real phone has been timed.

## Who is asking

| option | why not, or why |
|---|---|
| The phone shows the roster, and its owner picks a row | Anyone who sees the poster has the roster |
| The phone is told whether its name was found | The same, one name at a time. So the roster is not even read until an officer looks |
| The code is the start of the key, as for a single code | Whoever has seen six digits finds a key with the same in seconds, at home |
| The desk numbers the requests | A restart gives Ana's number to someone else, while her screen still shows it |
| **A keyed hash of the phone's key and a secret ticket** | Chosen. It outlasts a reload and a restart. Only the desk can work it out, each try takes one of eight places for ten minutes, and a second request with the same digits is refused |

The first plan had no ticket. But a card is public, so a stranger could have asked with Ana's, and collected her answer, which names her groups and six colleagues.
The ticket also became the secret of an ordinary offer. So after the approval a phone takes the same steps as with a single code, and the Android app needed no new line of Java.

A secret on the poster was left out. It hangs on a wall, and without one a poster never has to be printed again, and serves a browser at any desk of its team.
It has two codes, since a browser needs the certificate before it can open the app, and the Android app needs the desk's address and pin. The fingerprint is on the paper, which is the one thing that the Wi-Fi can't alter.

## What is kept

Requests and approvals are only in memory. A phone repeats its whole request every two seconds, so a restart costs at most a second approval, for which the phone's own key is no namesake.
The bounds are the gate's: 200 in all, and eight from one address. When it is full, the address with the most gives way. Someone with 200 addresses can still keep newcomers out, who are told so, and single codes then work as before.

## Who gives the seats

| option | why not, or why |
|---|---|
| The desk asks an admin's node, which adds on an officer's word | An officer could then read any group alone, and leads' phones are mostly asleep |
| Members' boxes fetch the desk's `joins.csv` | A second protocol between boxes, and no seat while the link is down |
| **Each box that shows a poster is an admin of every group on its roster** | Chosen. It needs nothing new, and works in a camp that is cut off |

The price is that such a box reads all those groups. It could already take any phone's keys, by serving another app.
A seat that it can't give yet, as while its own invitation is on the way, it gives once it can, by the rule of `group admit`: never one that has ended.

A replacement still takes a second person's tap. To seat it at once would let one officer take over anyone's place, and would bring its history after newer messages.

**Left.** A list of admins is chosen whole. If two boxes that are cut off from each other each approve a lead of one group, one list wins, and an admin has to choose the other lead again.
An officer can't approve from a paired phone, since no route of a desk is open to those.

## Names

Words are compared in any order, without case or accents, with one slip in three letters, and an initial or a short form counts for less. If no name fits, roles are tried, since those hold call signs.
It was tried on eleven spellings in a unit test, and on no real roster. A wrong first row costs a tap, since the officer chooses.
