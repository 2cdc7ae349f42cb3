# Trying "Day one"

A model played a technician new to Tidewater, by a scripted browser on one busy computer, with a development build. The minutes are a script's, not a person's.
It had an untidy CSV of 59 invented people. It followed no link, but read `--help` and searched the manuals for a port number, as it had to choose its own ports.

| what | steps (commands, taps, typed fields) | by the clock |
|---|---|---|
| First box | 33: 17, and 16 to correct two columns and five rows. Moving files to a stick is extra | 1 min 6 s |
| Second box | 6, and 2 for a passphrase mistyped on purpose | 10 s |
| Each phone | 4, and 2 by the officer. **The certificate is not counted** | about 1.5 min for three at once, after a false start of 1.3 min |
| A stranger | 4, and 5 by the officer | not timed |
| A lost phone | 4, 5 by the officer, and a confirmation in each of 4 groups | over 2 min, with the search in 1 below |
| Starting a box again | 1 | messages had crossed within 6 s |

**Not tried:** installing the package or the certificate, scanning, .xlsx, SOS, real phones. The certificate's port lay outside those allowed for this trial (see 7), so the browser was told to trust the boxes' keys.

## What worked

- The title, blank rows, a total and a nameless row were left out. "north " became North. Two Ana Silvas were told apart by camp. "yes", "x", "Y" and "Lead" made leads, and "no" did not.
- The second box had all eight groups at once, and North's second code worked at South.
- "Zoey Muler", "jose alvarez" and "Siobhan ONeill" were each matched. A stranger was flagged, and one who was turned away was told so.
- Chat and the radio check crossed camps. What was written on both sides while North was off arrived afterwards.
- A lead's replacement phone, asked for at the other camp, got its four groups in the end, and in Everyone its history and rights.

## Stumbles, worst first

1. **A replacement phone waits for confirmations that the manual never mentions, and that the approving box does not offer.** Enrol José at North, close his phone, and ask as José at South.
   Press the request, *Approve as*, *Report that device lost*, *Shut it out*, *It replaces…*. The phone has no groups, and no SOS button. South shows no *Confirm* in Everyone, and no group as waiting.
   North's box and other phones do, group by group. With one box, a group whose members are all away would presumably stay shut.
   The phone says both "You need do nothing" and "ask them to open the app". Until *Approve as* is pressed, nothing says that José has a phone already.
2. **Waiting volunteers are invisible once the poster's dialog is closed.** Close it or open the box's link anew, and ask from a phone: after 10 s the box's page shows nothing.
   The way back is three taps, the first on an icon with no words (*My card*). The officer must close that dialog for the radio check.
3. **A stranger can be enrolled into no group, with no warning.** Press the request, *Someone else*, *Enter someone by hand*, type the name again, *Enrol*.
   Not even Everyone is ticked. The box says "Approved", and the phone has no groups and no SOS button.
4. **One person on two rows blocks *Next*, because the row numbers differ.** List Priya Rao twice, in Kitchen and in Logistics, with a "No." column that is *Not used*.
   The page says "The same person as on row 14", shows both teams on row 14, and yet refuses. *Leave it out* then silently takes Logistics from her. There is no "same person" button.
5. **"Medical / Water" and "Kitchen and Water" each became a group of one,** like the typo "Medcial". They look like any other group, and each costs three steps. Only the pencil's form says to use commas.
6. **"Based at" and "In charge?" were guessed as *Not used*.** They were easy to correct, but that page does not warn that there are no camps or leads.
7. **The one-computer recipe gives no `--api`,** whose default is the same for both boxes (not tried without). With `--address 127.0.0.2:29010`, the certificate's port was arbitrary:
   41443 at North, 39895 at South, with no option found to set it. So North's first code would not fit South. The default ports were not tried.
8. **With the certificate not trusted** (the browser's warning skipped), the phone showed "Connecting…" and no digits, and later blamed a private window. It never named the certificate. The profile was a temporary one, but worked once the keys were trusted.
9. **Small things.**
   - The radio check waits for the other camp's box to acknowledge too, and its count fell from 2 of 4 to 1 of 4 when José's phone was reported lost.
   - Just after *Confirm*, the new phone was called "78fffc71 #N3CR", and by name half a minute later.
   - A new phone briefly said "No groups yet… show your card" behind "Enrolled". Each shows "The browser may erase Tidewater's data", and has a *Start* tap. "Day one" mentions neither.
   - The poster's dialog offers *Load the kit's phones.csv*, though there is no kit. The box's name is cut to "Nort…" at 1280 pixels.
   - After a restart the old page reconnected by itself, so the new link was not needed.

## Mended

Nobody has repeated the trial since. The tests are in `poster.test.js`, `setup.test.js` and `roster/untidy/tests.rs`.

| stumble | now | left |
|---|---|---|
| 1 | A replacement is told only that a member must confirm it. The desk's answer says that it is one, since the phone's own node learns that later | The approving box still can't confirm, [by design](poster.md#who-gives-the-seats). A namesake shows only after *Approve as* |
| 2 | A strip above an officer's every screen counts those who wait, and opens the list. The page asks each second, and only while its desk is open | A desk with no organisation has no strip, since every app would then have to ask |
| 3 | The typed name is carried over, *Everyone* is ticked, and the form warns if nothing is | That group is known by its name, in any of the app's languages. "The groups that all on the list have" would have ticked every group on a list of one |
| 4 | A column that only numbers the rows is not compared. For any other difference there is *It is one person*, and the pencil's form says what leaving the row out would lose | Other unused columns are still compared: a phone's or a badge's number is all that shows two people of one name |
| 5 | "/", "&", "+", "and" and "y" part teams if each part is a team elsewhere in the sheet. A correction stays as typed | "Search and Rescue" is parted too, in a sheet that also has Search and Rescue as two teams |
| 6 | Both headings are guessed, and the page says if there are no camps or no leads. "Charge" counts only after "in", or a column "Charger" would make admins | |
| 8 | The phone names the certificate first, and says to load the page again | It still shows "Connecting…" for 20 s before that. The test takes the service worker away, and skips no real warning |
| 9 | No order asks a box (`orders.rs` in the `nodes` tests), which the trial's build seems to have lacked. Once there is a list, *Load the kit's phones.csv* is folded away under *Add people to the list* | The rest, and 7 |
