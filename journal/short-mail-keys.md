# Mail keys where messages expire

Two promises meet here. A message that has not expired must be readable when its stick arrives. One that has must not open from a copy of that stick and a disk that is stolen later.

A mail key was erased `keep_s` after it was drawn. But a writer's newest key of a reader is as old as the last trip, so [with trips of over half that time nothing arrived](bugs/bug-couriers-delivered-nothing-with-expiry.md).
A reader who hears nothing can't tell a stick that was written a day ago from one that is written now. So one key can't keep both promises: the key has to depend on when the mail is written.

| option | why not |
|---|---|
| One key, for 28 days | Every copy opens for 28 days, even one from the first minute of a split |
| Twice `keep_s` | It moves the edge. A weekly courier still delivers nothing, nor does a slow stick what is kept for good |
| Keep a key until all are known to have a newer one | In a split that is the first option, and most members never write mail |
| A key for each quarter of `keep_s` | 224 keys, or 7 KB in each leaf, for 12 hours |
| Forward-secure encryption with one public key | It needs pairings: a new primitive, for each of 500 slots |
| A hash ratchet that the group shares | A joiner by mail has no shared secret, and one member who is off keeps it for all |
| **A lasting key, and three that live 1, 4 and 16 times `keep_s`** | Chosen |

The others were reasoned about, and not built.

The writer seals each epoch to the first key that has over seven eighths of that epoch's `keep_s` left, and else to the lasting one. What is kept for good always goes to that, in bundles of its own.
Each key is replaced when an eighth of its own life has passed, so a revision mostly draws one, and a disk has about nine of each kind. A refresh draws all four.

A key's age is told by wall clocks, since nothing else crosses with a stick. They only choose, and erase nothing. A clock that is ahead picks a key that lasts longer. So does one that is behind the drawing.
A writer whose clock is behind by just about the key's age would pick an erased one on every trip, so it adds what the reader's last letter has shown of that.

## What it costs

| the reader's keys were drawn | a copy opens with its stolen disk until |
|---|---|
| under an eighth of `keep_s` ago | `keep_s` after that drawing, as before |
| up to about three times `keep_s` ago | 4 times `keep_s` after it |
| up to about fifteen times ago | 16 times |
| longer ago, or before the reader knew of the expiry | 28 days |

- In the last three rows the mail was mostly unreadable before. But a reader who learns of an expiry no longer cuts the life of its keys, and a group that replaces keys slowly, with under 32 s of `keep_s` for each member, is often in the second row.
- A leaf of such a group has 121 more bytes, beside about 170. Other groups pay nothing.
- A stick that takes over seven eighths of `keep_s` may find the first key gone. To ask for all of it would put nearly all mail in the second row.
- A clock that is behind by less than the last trip took is not noticed, and takes that much from the seven eighths.
