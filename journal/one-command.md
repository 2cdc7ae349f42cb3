# One command, and then a page

## The problem

In a trial with a made-up roster of 200, three camps took nine different commands and 43 folders moved by hand. The sheet as teams keep it was refused, and the preview left out the 157 who had only a phone.

Except where a test is named, the options below were weighed on paper.

## Where the page lives

| option | why not, or why |
|---|---|
| In the app of a running node | That node has an identity before there is an organisation, and would be changed in a dozen steps, any of which a kill could part |
| A second program, which ends by starting the node | Two links, and the second is printed where nobody is looking |
| **The node's own process, before it has an identity** | It has the node's sockets, token and guards, so the page is exactly as private as the app, and the same link opens that afterwards |

## Reading the sheet

`provision` refuses whatever could be meant in two ways, since nobody may be looking. Here somebody is, so the page guesses, and shows every row with what became of it.
There is still one reader: each row is rewritten as a line of a tidy roster, and that is checked and merged as ever. The sheet's other columns go along unread, since a different phone number is what shows that one name is two people.

- Twins are told apart by their call sign, or else their camp. To take one person for two costs an unused row. The reverse would give someone another's groups.
- A column of leads may have ticks, titles, or the name of each row's lead. So the page lists its values, to be ticked.
- A call sign goes in the role. In the name it would have to be typed at the poster.
- The first guess took "Blood group" for a team, which would have made a group of each type. Such headings are now never guessed.
- The first reader dropped a camp called N, as a word for no. A letter or a number now follows its heading, as "Camp N".
- A camp that is given only by a title above its rows is not read. Those titles are listed as left out.

## The second box

Only the organisation's key makes an officer, and only an admin gives a seat.

| option | why not, or why |
|---|---|
| It makes its own identity, and is given the organisation's key | That key would travel to every camp. And the first box would need a way to be asked for seats |
| It shows a code, which the first box takes | The first has no key by then to make it an officer |
| **The first box makes its folder too, as a kit does, and packs that in one file** | Chosen. It needs no new protocol. The price is that camps are named on the first day: a later box takes `provision` and `group admit` |

The file is the box's identity, locked with the passphrase, and its folder, sealed under that. A plain zip would have let whoever carries it add a `buzzer` to the config, which is a program to run.

Every box is an admin of every group. With only its own camp's groups, less would cross the link and a stolen box would read less. But anyone who arrived at another camp would be left without seats, and a team in one camp would have only one member that stays on.

## The organisation's key

To have the box write it to a stick could prove that it is on another disk, but fails through an SSH tunnel, and takes a list of where each system mounts things.
So the page downloads it, locked, and goes on only once the same bytes have been picked again from where they were put. The program never writes the key. **The page can't know that the place is a stick,** or that the browser's Downloads folder was emptied.

## All or nothing

The kit is made with no keys in it, packed into memory, and deleted. The first box then unpacks its own parcel just as the second does, in a draft that one rename puts in place.
The desk and the poster need a running node. So the draft has a note of what is left, which every start completes, and deletes last.

`setup::a_first_box_that_is_killed_at_any_write_is_new_or_whole` and its twin for a further box kill the process before each write, rename, mkdir and unlink in turn, and then run the same command.
They show a kill, and not a power cut: for that the order of the syncs was only read. Files that were saved before a kill belong to an organisation that never ran, so their names have four digits of its ID.

## From the spreadsheet to two camps

`web/tests/two-camps.test.js` takes a workbook of 200 through both boxes' pages, and 20 phones through one poster and two officers' lists, the two camps at once. Each phone is a context of Chromium with its own node, in one browser for each camp. A browser for each phone, as the desk's tests have, was not tried at this size.

| debug build, on a shared machine of 32 cores | seconds | of processor time |
|---|--:|--:|
| Under a load of 50 to 70 | 240 | 250 |
| Under a load of up to 140, with all its processes stopped for 10 s in every 40 | 498 | 326 |

Its first form passed by luck in one respect: it had phones write once their ledgers listed everyone. A member can read only once the sender's epoch lists them, so it now waits for that.

The operator types one command on each box. With two camps and right guesses, the first box's page takes three fields, nine presses and three picks of a file, beside moving two files to a stick. The second takes one file, the passphrase and two presses. Each volunteer costs the officer two presses.

## What is left

- A box that the page did not name on the first day, and a changed spreadsheet, take the command line.
- `tidewater box` does not start by itself after a power cut. The packaged service runs any folder that is set up, but has no page.
- A box's file can be used twice, which makes one identity on two machines, as with any kit.
- What is wrong with a row is said in English, whatever the page's language.
