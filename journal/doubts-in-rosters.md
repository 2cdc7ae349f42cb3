# Doubts in rosters

What does a roster's reader do when a sheet can be meant in two ways, and when are two names the same?

## The problem

The set-up page guessed, showed its guess among 200 rows, and took *Next* for consent. Outside tests got groups called HIV, a camp called "North South", and teams that had lost most of their people (I1230 to I1234).
There were also two tests of a name. `key` ignores capitals and spaces. `likeness` also ignores accents and punctuation, and takes "rn" for "m" and I for L or 1.

## Doubts

| option | outcome |
|---|---|
| Better guesses | Taken where there is one meaning: ditto marks, a name in a merged cell, two known camps. Blanks below a team have two, and the bytes are the same |
| A mistake on each row | The pencil would have to mend most rows of a merged sheet, one by one |
| **One question for each doubt, which holds back *Next*** | Built. Its ID has what is asked, so an answer does not pass to another question |

To ask about every blank would have put a question to each sheet in which one person has no team. So it asks only if some text mostly stands above a blank, and never on two rows running.
A first form took a column whose people all had blanks for one of ticks, and so missed teams that stand on rows of their own.
Another took any unheaded column beside "Name" for last names, and made "Ana diabetic". It now needs a name on every row.

## Names

| option | outcome |
|---|---|
| `likeness` everywhere | It joins Amal and Arnal, Hùng and Hưng, and Squad I and Squad L. Registers have such pairs, who would get each other's groups |
| A `key` that also ignores accents and kinds of apostrophe | A third test, which still joins Hùng and Hưng, and needs a second look-up for earlier registers |
| **`key` says that names are the same, and `look` that someone has to be asked** | Built, in `roster/names.rs`. No register changes its meaning. A pair that a register has, or that a desk's roster lists, has been settled |

`provision` asks about groups. Two people whom one roster lists stay two, as its help has always said, with a note.

## One reader

Every row goes through one `Reader`, which has the rules for cells. There are still two ways to find the columns: a kit's documented headings, and the page's guess, which a user checks.
To guess for `provision` or at a desk would sign names that nobody has seen. So a desk reads in the way that made its folder, and a digest shows that the result is the same.

## Speed

The page's reading, over HTTP: three runs each of a debug build, on two busy cores, in seconds.

| | before | after |
|---|---|---|
| 6 people, .xlsx | 0.003 to 0.010 | 0.005 to 0.008 |
| 12,000 people in 3,040 groups, CSV | 0.79 to 1.22 | 1.01 to 1.31 |
| The same, .xlsx | 0.93 to 1.16 | 0.85 to 1.47 |
| The box's peak memory then | 131 MB | 141 MB |
| 49 people and a cell in row 1,048,576 | 1.06 to 1.47, and 895 MB | 0.02, and no higher peak |

In Chromium on the same two cores, one run each, the 12,000 took 3.5 s to reach the first step before and 3.6 s after. To draw the second took 14 s before and 8.5 s after, since it no longer searches all rows for each row. It still draws every row.
