# Requests, and names that look alike

## The problem

Anyone with a node's card can put it in a group. An outside check called itself "Base" and its group "Everyone", and rang the
urgent alarm on a stranger's screen, where nothing told it from the real ones. There was no way to refuse the group, or to be rid of it.

## What waits for the user

We could have had the node stay out of a group until its user accepts. We did not build that: a seat stands whether or not its holder
has looked at their screen, so the promises are owed to them, and a phone in a pocket would hold up *saved* for everyone else. So the node takes
part at once, within the bounds that untouched groups had already, and accepting changes only what is shown and lifts those bounds.
The price is that a stranger learns that the node is up, and that every client has to look at `is_request`.

If every invitation were a request, a new team's first urgent message would be silent. So one from a *colleague*, who stands in a
group that the user has accepted, is none. A request makes no colleagues, or two strangers' groups would vouch for each other.
Provisioned groups are accepted in advance.

A declined group is hidden at once, left, and erased when another member holds the leave, or after ten minutes. A member who missed the
leave can bring it back, so the node remembers which seat it gave up, and leaves again unseen. Only a later seat is a new invitation.

The page asks the node about the group before each alarm. Its own list would not do, since a group's first message can come before the list has it.

## Telling names apart

The app used to add four digits of the ID to names that were equal byte for byte, within one group. A trailing space got round that,
and so did a second group; and four digits take 65,000 keys to grind.

Names are now compared by the skeleton of Unicode's UTS #39, from the `unicode-security` crate, across all groups. The skeleton alone was not enough:
it keeps case and spaces, and turns "I" into "l" but leaves "i". So it is taken twice with the case folded, and only letters and digits are kept.
That also marks "Boat 1-2" and "Boat 12", which costs little.

| the mark | |
|---|---|
| more digits of the ID | The same on every device. But people compare a few characters at most, and those can be ground. Not built. |
| four characters, salted by the node | Can't be ground, and two are equal once in 160,000 times. It means nothing on another device. **Chosen.** |

An impostor could write a tag into its own name, so anything that passes for one is left out of the comparison. A stranger is marked alone,
or anyone could disfigure a colleague's name at will. Nothing helps against "Base HQ", which only the request's silence and the safety number cover.

## Nothing in a request to the API is ignored

`{"urgnt": true}` was accepted, and sent an ordinary message. Every body now refuses unknown fields, and a test walks the OpenAPI document to see that
none is forgotten. It caught one on its first run, in a route that had been added meanwhile. A misspelt parameter, and a body sent to
a route that takes none, are the same fault, so one layer refuses those by the same document.

## The tests can fail

With each fix taken out again, its tests failed: two for unknown fields, four for the comparison of names, and one in the browser for the alarm.
