# Rosters

How is a spreadsheet read without guessing, and what does giving it again do?

## The problem

A trial with 40 nodes, from a communications lead's point of view, found these in `provision` at eba72e7f:

- A CSV file that was not UTF-8 was taken for Windows-1252. "База" became "Áàçà", and the organisation signed that.
- The same roster with one more row made a second verified officer called Base, and a kit with no groups.
- One name on two rows made two identities. A second Groups column was dropped.
- A workbook was refused with its raw bytes quoted. So were title rows, metadata rows and headings of two rows.
- If a group's founder was absent, the others did not get it, and `doctor` said nothing. `group add` took no names.

## Reading

| choice | other options | why |
|---|---|---|
| Decoding is one call to `encoding_rs`. What is not UTF-8, or UTF-16 by its mark, is refused with its line until `--encoding` names it | A detector, with a warning | A roster may have only a few letters outside ASCII, which is too little to go on, and a signed name is hard to take back. Not built |
| `calamine` reads workbooks, told by their first bytes | Asking for CSV | A workbook has no code page, delimiter or quotation marks to get wrong |
| The headings are the first row, or pair of rows, with Name and Groups. Each delimiter is tried, and the one that yields headings is right | Counting delimiters in the first line, as before | A title has commas of its own |
| Rows with one name are one person only if no other column tells them apart, read or not. Otherwise it is refused | Always merge; never merge | Two people taken for one would read each other's groups. Two verified people of one name can't be told apart by `lost` or by a reader |
| Names are compared without capitals, spacing and invisible marks | The app's `likeness` | That takes "Arnal" for "Amal", which is right for a warning and wrong for a merge |

What is passed over is named in a note: columns that are not read, banner rows, and people in no group. That last note is the only
sign of a cell that is merged across rows in .ods or CSV, since `calamine` does not report those for .ods.

79 variants of one CSV file and one workbook were tried, each saved or typed another way. 62 gave the expected result, and one more differed only by no-break spaces, which are kept.
14 were refused with the cause: no people, no Name column, or a control character in a name. Two differed, with a note that said how: the workbook
with its merged cells undone, and that again with its columns reversed. None was misread in silence.

### Stray quotation marks

A mark at the end of one row and another at the start of the next make legal CSV with a cell of two lines. To refuse every such cell
would refuse true notes and lists of groups, which worked before. But two joined rows of *a* and *b* cells make one of *a* + *b* − 1, and a spreadsheet writes every row as
wide as the headings. So a row of several lines is refused unless it has exactly that width, or if a cell begins with the line break. What passes is byte for byte what a spreadsheet would write
for one person, and a note names the row.

Of 600 random sheets with one to three stray marks, the first form still lost a person from one: it looked for line breaks after trimming the cell. With that mended, of 3,000 it
refused 2,465 and read everyone from 533. In two the marks had replaced a whole row, which a note named.

## Giving it again

The register says who has a kit, by name, and now also each group's ID. Only the rest is made. A new name that has the `likeness` of an earlier one,
which the roster lacks, is refused as a likely respelling. A wholly new name for the same person can't be told from a newcomer, so new officers are named in a note.

| how a newcomer gets an earlier group | outcome |
|---|---|
| `provision` writes the join into the founder's folder | That folder has gone to a device. A second copy would be one identity in two places |
| The certificate names the groups, and members' nodes add its bearer | A certificate can't gain a field, and the organisation's key could then put anyone in any group unseen |
| **The kit has `joins.csv`, and a member runs `group admit`** | Built. One command for all of a node's groups, safe to repeat |

Earlier people are never invited by `provision` itself, even to a new group: the register does not know which devices officers have revoked since, and a running node does.

A folder's groups are listed in a file that is sealed under its identity, so that `doctor` can name those that wait. In the clear it would tell a
thief of a locked node whom its owner works with. A group with a known ID has come once the core's mark for it is used or erased, so one that is left and deleted does not wait again.

## Speed

12,000 people in 3,000 groups, with 50,356 seats and 20 officers. One run each, of a debug build, on a busy machine of 32 cores.

| | seconds | of processor time |
|---|---|---|
| Preview, from CSV; from .xlsx | 0.4; 0.3 | 0.4; 0.3 |
| All 12,000 folders, 766 MB | 117 | 232 |
| The same roster with 50 more | 2.8 | 2.6 |
| 500 of them, on six threads | 5.9 | 12 |
| The same 500 with eba72e7f's release build, on one | 27 | 12 |

The gain is from making folders side by side: the processor time is the same, half of it in the kernel, and the rest of the wait is for syncs. Each folder is still opened twice, and a founder's
three times. It is done once for a team, so that was left.
