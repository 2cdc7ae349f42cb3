# The releases in full

[The changelog](../CHANGELOG.md) says what a user gains and must do. This is the longer record of changes and fixes, up to 0.4.0.

## 0.4.0

Version 0.4.0. Wire format 17, disk format 17.

### Upgrading

Stop the node, install the new program, and start it on the same folder, of any earlier release. Everything is kept, and earlier releases then refuse that folder.
This version can't talk to earlier ones. Devices may be upgraded one after another, and what is sent meanwhile arrives afterwards. From 0.1.0 or 0.2.0, also take [the steps for 0.3.0](../CHANGELOG.md#030).
From those, you are also asked once about each device that you have reported lost and that has a seat, and your messages there wait. If it has turned up, run `tidewater found`.
A program that gives retry keys should add `"first_try": true` to the first request with each. Otherwise, after a lost disk, its messages wait for the whole history.

For operators with kits:

- A desk founds no group, and takes groups from no roster but the one from which this release made its folder. Give `provision` the roster again, and the desk the kit's `phones.csv`. New phones go through `provision` too.
- `group admit` and the desk refuse a row with no group ID. Give `provision` `--group-id GROUP=ID` once for each group that it names, and for any that a desk founded from a roster that `provision` never had. In an older `joins.csv`, fill in the column `group_id`, and first create any group that nobody has.
- The options --at-desk, --not-at-desk and --found are gone. A roster with a new group of only phones takes `--desk NAME`, unless there is just one officer. A replacement no longer founds a group that a roster gives to the lost device: create it by hand.
- A new kit's groups have admins, and a column Admin is now read. For groups as before, give `--no-admins`. Existing groups stay as they are.
- In the API, `GET /v1/roster-groups` is gone, and its `POST` takes a row of `joins.csv`. An enrolment takes only `name`, `role`, `groups`, `ids`, `without_id`, `replaces` and `again`. Its `groups` must be the desk's own, and it can be refused with `may_replace`. `/v1/desk/roster` gives no `notes`.

### Later fixes

- Only admins rename their group and change its brief. After a theft, an admin who is brought back or replaced is one again at once, whoever is off. A revocation no longer brings back an expiry or an admin that the owner had ended. A kit makes a phone an admin if the roster marks it.
- After a lost disk, more comes back: blocks, deletions, and the removal of all of a group's other members. A retried message reaches a later joiner only in [one case](../docs/known-issues.md#leaks-and-security).
- Handovers keep each message and file for its own time, and their readers hear of every withdrawal.
- A replacement opens its handovers also after the old shift has deleted the group. A map shows all of its markers. Any number of uploads at once take little memory.
- Mail serves larger groups, and a sleeping phone fetches about a quarter as much from a box.
- Members agree on which of a former member's last messages count, also after a change of shift or a lost disk. What someone pins or cancels just before leaving counts.
- A roll call names those whose acknowledgement arrived after their device was lost or distrusted, as `doubted`. It used to go by that device's clock, and could count a thief's.
- A new shift gets the brief and any open SOS even if it removes the old one at once, with [some gaps](../docs/known-issues.md#loss). A thief's brief, marker or cancellation falls also where a member has passed it on.
- Members agree on the brief after any number of rival pins, and positions reach those who were cut off.
- A long backlog comes a fifth sooner on a fast link, and files no longer crawl on a busy device.
- Crowded networks jam less. A text in Latin letters takes about three fifths of the bytes that it did, and messages find their way round a cut between two sites sooner.
- The list of many groups, the first search after a start, and a visit to a box are quicker. A message takes about 40 more bytes of disk for that.
- A site that restarts behind a thin link is writing again sooner.
- A node can be in any number of groups. A suspend no longer counts towards expiry, which could erase messages early.
- A question about a member binds joiners and outsiders too, and one answer serves the group. Those whom the other side of a split has removed wait outside for it, in `waiting_singly`, so that talk goes on. If they stay, each sender's node hands over what they missed.
- A founding or an addition that is retried after a lost disk is not done twice. Someone who was out while a caption was corrected keeps the file.
- A conversation keeps following its end after a jump.
- A shorter manual, with [Day one](../docs/day-one.md) and [a volunteer's card](../docs/volunteer-card.md). Commands explain their details in `--help`.

### Changed

- A kit's groups have admins: those whom the roster marks, or else the officers. `doctor` names an organisation's groups that have none.
- The desk offers the replacement for someone whose device is lost, and `--replaces` goes with `--roster`.
- After a lost disk, a message with a retry key waits for the node's own history, so that a retry never reaches a later joiner. Give `first_try` with a new key, or `send --first-try`, and it goes at once. The app does. A node that is out says `busy` to a key that may be a retry, until it has met a member.
- A suspend no longer counts towards expiry, just as time spent off does not. Linux can take its length from a hardware clock that has been set, which erased messages early.
- After a lost disk, a conversation of two waits for a colleague from another of your groups, or for a tap, since you may have removed that person.

### Fixed

- Setting a node's place or address just as its links change no longer puts it back on the old links.
- Hundreds of accepted groups no longer push blocks and deletions out of what colleagues keep for a lost disk.
- A handover's readers are told of every withdrawal, after any number of corrections or handovers. A replacement gets any number of handovers' keys.
- Invitations to over 64 groups all cross a box, and a roll call counts over 64 members whom mail has reached.
- A sleeper in a group of 80 fetches about a quarter as much from a box, and a sixth in the first round.
- Photos go on crossing a box after the second round, with no new text.
- An "unable" that was given under 0.2.0, while the order's sender was out, reaches them, also from a folder that 0.3.0 has upgraded.
- A node is in any number of groups. Only those that its user has never opened count towards the 1,000, and then it warns (`has_too_many_groups`).
- Roll calls take turns, so unanswered orders no longer leave people `missing` who have another message.
- A file that was handed over for good no longer goes when a shorter handover expires, and its lost copies are made again. Members who can't read it may hold its ciphertext.
- Each quote of a handover is kept for its own time. A request with over eight different times is refused with `too_many_times_to_keep`: share fewer hours at once.
- Hundreds of photos are saved as soon as a member who was off has them. After a power cut, a file is `whole` only if its bytes are there.
- A removal or a join that still waits when you ask for the opposite is refused with the new reason `superseded`. It was called `already_done`, though it had not been done.
- Members show the same brief after any number of rival pins, and a leaver's last one whoever invited them. One that was pinned after its sender's removal is no longer shown.
- A member's last position reaches those who were cut off, from anyone who has it, and a restart keeps what you share. An old position on a message says its age. A corrected one corrects distances.
- The first marker of an empty map goes where the device is. Labels at one place don't hide each other, and a marker's message says what it stands for.
- The log keeps an acknowledgement from a lost or distrusted device, as doubted. Exports quote the order that is called off or declined, in place of an ID that no row had.
- A phone's acknowledgement is left at a box at once, and the app asks if it needs a tap to leave. A message's mark agrees with its roll call, which says who has `deleted` it.
- An invitation that came during a block stays declined afterwards. A lost answer makes no second group, and two private conversations with one person are shown as one.
- In the app: search gives all that was handed over, and what comes meanwhile; a relief sees which order is called off; an expired brief leaves a notice; awaited colleagues have names;
  a call ends a voice note; and nothing covers the last message, the text box or a banner's answer on a small screen.
- A desk that serves two teams seats nobody in the other's group of the same name, and no roster's group is founded twice.
- The desk's page says when a code has run out, and shows the fingerprint above the first code.
- In a group whose messages expire, a handover that was retried after a lost disk keeps its remainder. Asking for that gave `unknown_cursor`.
- A restored box hands on the removals that were left in it. Its sticks lack its old messages until it has heard two colleagues (`is_withholding`), so that a revoked device reads none.
- After a lost disk, the removal of a group's only other member holds with no question, and takes that person's guests and later seats along. A deleted group's messages are not shown again to someone who is back in it.
- A message that went out at its second sending anew is not offered as unsent after a restore.
- The retry key of a removal or a leave outlasts a lost disk.

## 0.3.0

Wire format 16, disk format 16.

### Upgrading

Stop the node, and any `map atak` or `map here`: an old feed would outlast `--renew`. Install the new program, and start it on the same folder, of 0.1.0 or 0.2.0. Everything is kept, and those then refuse that folder.
This version can't talk to earlier ones. Devices may be upgraded one after another, and what is sent meanwhile arrives afterwards.

For operators:

- Someone who was removed under 0.1.0 counts as removed for cause, so `direct` and `group admit` refuse them. Add them by hand, or run `tidewater found`.
- A group whose last admin's device is revoked stays closed (`admins_lost`). Confirm the replacement, or have the longest-standing member run `group admins`.
- A device that you have reported lost can't be added (`reported_lost`) until `tidewater found`, or `DELETE /v1/people/{person}/lost`. `direct` also refuses one that was removed for cause (`removed_for_cause`), until you add it to a group or run `tidewater found`.
- If a device that you reported lost under 0.1.0 still has a seat, you are asked about it, and your messages in that group wait. `group show` names it: have an admin remove it, or give `group withdraw`. Look after unattended nodes.
- Adding the card of a replacement that is on offer is refused with `confirm_instead`. Confirm it, or decline it first.
- `group admit` asks for the ID of a group of 0.1.0, one that 0.2.0's `group admit` founded, or one made by hand. Outside an organisation it also asks for the file of a desk of 0.2.0, or of one whose kit shares no group with that node's, and for a desk's group unless the kit's `register.csv` is beside the file.
  It lists IDs with their members. Copy the right one into the column `group_id` of the kit's `joins.csv`, in each row of that group, and run the command again. For later kits, also copy it into the column `id` of the group's row in the charter's `groups.csv`, or without a charter the kit's.
- `provision` names the devices that the charter revoked under an earlier release, since a kit puts that in force. Delete the line of any that is in use from the charter's file `revoked`, and give `--still-lost` for the rest.
- A later kit takes --at-desk GROUP or --not-at-desk for a new group that has both phones and folders. With a roster of only the new rows, give --at-desk unasked.
- `lost`, `org allow`, `charter revoke` and `charter renew` refuse an ID that they don't know. If it is right, give `--unknown`, or `?unknown=true`.
- `provision` takes `--not-renamed` for a roster that both gains and drops people. A desk from a kit founds a group only from a roster that has its own row. `group admit` may ask for `--found`.
- A roster that can be read in two ways is refused, as is one with two rows of one name of which only one says yes, one whose names or groups a conditional format can strike out, and so is an .xlsb. A kit's CSV files begin with a byte order mark if they have more than ASCII.
- An officer can't be certified or enrolled as a plain member (`would_lose_office`): use `charter certify --officer`.
- A backup, kit, charter or key file is written only into a folder that is there. `identity backup` and `restore` don't take the passphrase file of `config.toml` for the backup's: give `--new-passphrase-file` and `--passphrase-file`.
- A copy of a data folder needs a new package for ATAK, and its desk stays closed until `desk open --not-renewed`, a renewal or another desk's key.
- Earlier releases can call new mail files damaged. Upgrade the device that loads them.
- Mail keys last for 28 days of running time, and bundles for 14.
- A map with layers that the app can't draw is refused.

For scripts and clients:

- A leave that no member has heard is `applied` and not `settled`, where it was refused. A join can be refused with `removed_for_cause`, and goes back to `pending` if it had missed its guest's removal or leave. More removals from a split are among the `questions`, for which messages wait.
- `direct NAME` refuses a name that is only in a request. Accept that group first, or give the ID.
- A request fails with 503 if the disk has failed under it. Repeat it with its retry key.
- The new event `marked` gives a message again, with `after_removal`. Stop acting on it, and read the brief, the map and its order's fate anew.
- Until someone who is back has been told what ended meanwhile, an old order has the new fate `unknown`, and an old marker `is_unconfirmed`. Don't show those as live.
- A roll call's `reached` leaves out those who lack the message's file. Add `without_file` for all who have the message.
- Correcting a marker that was taken off, or what took it off, is refused as `taken_off`. Put a new marker.
- Show nothing for a message whose only extension is `spare_key`, as for `outdated`.
- Don't wait for a `deleted` event: it comes only once the group's copies may go.
- Half a position is refused, and so is one with the sign of a wrong unit, such as `29°36"N`. One with a whole number of degrees needs a comma: write `29, 45` for `29 45`. Degrees have at most three digits before the point. An exponent needs its sign, and like `.5` a comma between the angles: `51.5,-5e-05`.
- A time such as `6:00:00` is refused, where it meant six hours ago. Write `06:00` or `6h`.
- In the feed for ATAK, a member's `uid` ends in a hash of the feed's groups. An event's `start` is when it was sent, and its remarks have the position's time.

### Fixed

[The journal](bugs/README.md) has each bug, and [the known issues](../docs/known-issues.md) what is left of them.

Loss:

- Deleting a group erases no saved message or file that someone may read and fewer than three others keep. Until they do, the group stays hidden on the disk. So it does while it has an answer for an order's sender who is out, and has not deleted it. Lost keepers of a file are replaced however often the others restart.
- A handover reaches up to the join, can be passed on, searched and exported, and keeps its files for as long as it lasts. It is saved only with those, its markers go on the map unasked, and a short-lived message no longer takes the rest with it.
- A replacement gets its history from leavers and former members too, and opens a handover whose sharer has gone.
- No wrong clock erases a mail key, a carrier's bag or a waiting message, and short runs count towards expiry. A withdrawal or an "unable" lasts as long as its order.
- Nothing is confirmed, shown or removed before its sync. A node starts on a full disk, and notices a confirmed write that two damaged pages have lost. A row that can't be read stops only its own group.
- A phone notices a changed byte in its store, keeps its identity twice, and loses no confirmed write to a bad page of its log.
- Files and groups for which there was no room are asked for again. Small files come unasked in a colleague's group that has not been opened.
- The app keeps what it has taken through a reload, a closed page or a full storage, or says that it was not sent.
- ICS 214 marks, reports of lost devices and an officer's list of those enrolled outlast a lost disk.

Who reads:

- No command, list or later kit seats or certifies a device that is lost or revoked, and a mistyped ID revokes nothing. `group admit` and the desk find a roster's group by its ID or its founding, and never by its present name.
- A roster's hidden rows and columns, struck-out words, ticks, fillers and second tables give no seat or office.
- Someone who was removed without cause does not put members out through a newcomer or a former member. More long splits need a yes to the other side for that, and that yes puts out nobody who gives it.
- Members are asked before they write to someone whose settled removal fell, or waits on the other side of a split.
- A revocation undoes a thief's admins, briefs, markers, cancellations and acknowledgements, and leaves what the device's owner had chosen. It ends the device's seat where nobody else is enrolled, and crosses by box, courier and stick.
- Losing the only admin's device does not open her group to all, and an admin whom a thief removed is one again when brought back. Colleagues are asked about an outsider whom a thief added with them. Admins who were made or unmade in a split stay so.
- A restored node forgets no removal or revocation, and lets in no key that was renewed. A restored member or box serves a colleague only once it has heard another. `tidewater restored` has an image of a disk treated as a copy.
- A group's ID does not get a stranger its ledger. One stranger's requests, a few addresses at a gate, or handshakes from forged ones keep out nobody else's. A resumed snapshot of a node shows a listener no contents.
- The key by which phones know a node is locked with its identity. No command sends the token to a stopped node's port, and `identity lock` leaves no plain copy.

Answers:

- A person's latest answer to an order reaches its sender, also after an absence, an expiry, a removal or a lost disk. A roll call and the log keep those who have left.
- Every new seat gets the current brief, and is told which orders, markers and messages ended meanwhile.
- What someone wrote beside their removal counts for all members or for none. A change of shift does not mark the old one's messages.
- A withdrawal, a correction, a new brief and a forward go by your own messages that still wait. A retry gets its first answer, also after a correction, a leave, a deletion or a lost disk.
- A deleted or declined group stays out of an open stream, the map and the feed for ATAK.
- All readers give a restored sender's message the same clocks, so `dated` may be of another's. What that sender went on without comes as `late`.
- A forward, a handover, the log and the export keep "unable", "withdrawn", a marker's kind, a private message's recipient and a corrected message's latest file.
- The app and the command line read positions alike, and the app shows how it has read one. A position's age counts sleep and pauses, and someone who hides comes off every map. Maps of high zooms or across 180° are drawn.
- The feed for ATAK lets a member who is off go stale, keeps a quiet line open, and tells a reader that calls again what came off the map.

The network and mail:

- A crowd on slow shared air does not keep it full with its own soundings and handshakes, and keeps off a full link to another place. After a split, large groups make fewer rival commits.
- In a group of up to 37, a guest who was cut off just after the invitation joins once the split heals.
- A wiped or restored device behind a cut tries relays after seconds. A stranded member gets back by adding a member's card.
- A box or stick takes every group's messages before any file, and says what it left out. A waking node reads all of its box before it writes, and short wakes add up.
- Camps agree by mail after an officer's return or a choice of admins.

The operator's tools:

- A backup is read back before it is called done, has the latest cards, and opens without the device, even with a damaged second line or a byte order mark. A damaged `api-token` is replaced.
- A charter's register has every key that it has signed, after a kill or two commands at once.
- A desk and a kit do not found each other's groups again.
- No CSV file has a live formula.
- Each release has its own number, in `--version`, the API and the package.

## 0.2.0

Wire format 13, disk format 13. Its program calls itself 0.1.0, so tell the two apart by the formats that `--version` prints.

### Upgrading

- Stop the node, install the new program, and start it on the same folder. Everything is kept, and 0.1.0 then refuses that folder. [The steps](../docs/field-guide.md#upgrading).
- This version can't talk to 0.1.0. Devices may be upgraded one after another, and what is sent meanwhile arrives afterwards. `tidewater doctor`, `status`, `peers` and the app name those who are left.
- The API refuses a blank message without a position (`empty_message`), and a new name with a line break, a tab or nothing to see (`bad_name`).
- It also refuses a message in a private conversation that the other has left (`deserted`): call `direct` first. And it refuses to name a group "Direct message" (`reserved_name`).
- Acknowledging an order that has been corrected or cancelled is refused (`superseded`): answer its latest version. A rename in a group that you have not accepted can be refused as `busy`: accept it, or try again.
- A group that you have left is a request again if anyone but a colleague adds you. A bot has to accept it again.
- **Remove with `--for-cause`, or `?for_cause=true`, whoever may be hostile.** Someone removed without it still reads nothing, but can put members out through a newcomer whom they meet first. Removals made before the upgrade stay as strong as they were.
- After a long split, messages can wait with the reason `question` while `questions` is empty. A client has to show the group's `doubted`, and [post the answer](../crates/tidewater-api/src/reference.md#the-waiting-list).
- An invitation just after a start stays `pending` if its guest turns out to have left or been removed, where it said `applied` or `already_done`. So does one whose guest is made to wait again after a split. The guest is in `waiting_singly`: post them to `waiting-list`, or remove them.
- A `seat` event's `by` is all zeros for a removal that the node knows only from a summary.
- `lost` also makes a removal, and counts it, in each group that the person has left or been removed from without cause since the upgrade. That takes their guests off the waiting list.
- `group pass-over` and `DELETE /v1/unheard` now also act on a node that has only been restarted, and hears nobody. Don't call them unasked.
- Each line of `read` begins with a time and an ID, so use `--json` in scripts. Without that, `read --follow` begins 1,000 messages from the end: add `--after 0` for all.
- `--position` refuses two whole numbers with a bare comma, such as `29,76` or `0,0`. Put a space after the comma.
- A message that waited in a backup is no longer sent after a restore. It becomes `unsent`, and its user sends or discards it: in the app, by `tidewater unsent`, or at a group's `unsent`.
- The node adds a second line to its identity file, which 0.1.0 then refuses. Files and backups of 0.1.0 still work. Make a new backup, so that it has that line.
- On a full disk a `GET` no longer gives 503. Watch `is_read_only` in `/v1/disk`, or the metric `tidewater_up`.
- `--site` was only shown, and now says that no thin link lies between the nodes that share it. Give the two ends of such a link different sites, in rosters too.
- A client has to pass over events that it does not know: `asked`, `discarded` and `named_by` are new. It should show nothing for a message that has only [an extension](../crates/tidewater-api/src/reference.md#the-brief-handovers-and-forwards) by which nodes pass on briefs and handovers.
- Whoever answers an order with "unable" is in the roll call's new list `unable`, and no longer `awaited`. A client that follows orders has to read that list.
- An acknowledgement whose order's sender is out of reach also travels as a message, so other members' nodes can read it.
- Subnets now go by the netmask. If your sites have a /24 each under one wider mask, start each node with its `--subnet` or its `--site`.
- In the drill's `report.json`, `taps` takes the place of `parted`.
- If you keep your own systemd unit, add `LimitMEMLOCK=infinity`, which keeps keys out of swap.
- `provision` no longer takes a CSV file that is not UTF-8 for Windows-1252. For such a file, add `--encoding windows-1252`.
- `provision` knows people by their names. Give two people of one name names that differ, also across an organisation's kits.

### The node

- [A phone is enough](../docs/field-guide.md#with-only-a-phone), as an experiment: its node runs in the browser. It enrols at `tidewater desk` with two QR codes, and works wherever a box has run `tidewater gate open`. A locked phone does not ring. A roster's new column Phone only says who gets no folder.
- `--sleeps` says that a device is mostly asleep, so that no member waits for it to pass things on.
- [Mail](../docs/field-guide.md#where-there-is-no-link) reaches members to whom there is no link: by a file on a stick, a camp's box or a courier, none of which can read it.
- A busy processor no longer passes for a slow or distant link, and showing a message takes one write to the disk fewer.
- On a disk that another program has filled, the node starts, and shows what had arrived.
- [The health of the mesh](../crates/tidewater/src/cli/help/health.txt) is on one page, in `tidewater health` and at `/v1/health`. `doctor` says how old its evidence is, and no longer calls a member missing whom it has not tried.
- It warns of a wrong clock, and of one identity on two devices, in `doctor`, `status`, the app and `/v1/warnings`.
- A name, admins or a time to keep messages that is chosen after a restore no longer loses to an earlier choice. A disk that is short of room no longer names members who have answered.
- `/v1/events` gives no texts of a group while it is deleted.
- What you have accepted, blocked, deleted and read comes back after a lost disk. An identity file has the certificate and a few colleagues' cards, so a wiped device finds its groups from a new address, and hears if it is revoked.
- Time in suspend counts. So "saved" no longer rests on a receipt from before it, and messages and pairing codes expire on time.
- A node that starts with no member in reach offers to go on without them, as one that has lost its disk does. Both list the members first. `send` says on stderr when a message waits, and how to release it.
- A name has up to 80 characters, in any script.
- A node wakes less often. While no client follows its events it also syncs less often, which spares its battery and its card.
- A phone's certificate that was made by a fast clock is replaced once that is set.
- No core dump is made, also where those are piped to a program.

### Members

- After a lost disk, meeting someone who has long been off no longer makes a question of an honest member. Letting someone stay clears the marks that the question put on their messages.
- The two sides of a long split become one group again, and every removal on either holds. Where that takes your word, it is [one question with names](../docs/field-guide.md#removing-someone): in the app, by `group let-in`, `group unite` and `group shut-out`, or in the API.
- A removal that is asked for just after a start is no longer refused because you had been removed and invited again meanwhile.
- A removal keeps its person out until an invitation has seen it. One made on the other side of a split no longer brings them back, so nobody is asked and nothing waits. That goes for a leave too. Removals made before the upgrade count as they did.
- [A waiting list](../docs/field-guide.md#removing-someone) names the guests whose inviter was removed meanwhile, and one member's tap lets them all in: in the app, by `group let-in`, or at `waiting-list`.
- A removal is without cause unless you say `--for-cause`, which keeps that person's guests off the list. The app asks which you mean. A lost device is removed for cause.
- Several questions about removals are one, with names, and take one answer: in the app, by `group withdraw`, or at `questions`.
- If a member's message shows that someone has been removed, your messages wait for that removal. If it does not come, you are asked.
- A group's ledger says when a device was lost. So a member who joined later writes to none of the thief's guests, and a wiped one is offered the victims and the replacement. A guest who was put out by a wrong clock [comes back at a tap](../crates/tidewater-api/src/reference.md#the-waiting-list).
- The admins whom a thief has unmade are put back, and a ruling gives back those whom its victim had chosen. Someone who was removed on purpose is no longer offered to a member who was away.
- A replacement whom a lost device had confirmed is offered again, and an officer who is a group's last member can confirm one, without the history.
- Nobody is said to have claimed anything when a group's only admin is revoked. A report of a lost device that could remove nobody is no longer called a removal.

### Messages and the log

- After a long absence, urgent messages and the last screen come first, as `ahead`, and again as `shown` in their turn. After a lost disk a node writes without waiting for its whole history.
- A member who has missed thousands of updates agrees and writes while they are still coming. Until then `members` has those who have joined, each as `added_by` themselves, and those who have gone.
- A message can have [a photo, a voice note or a file](../crates/tidewater/src/cli/help/fetch.txt) of up to 10 MB: in the app, by `send --file` and `fetch`, and [in the API](../crates/tidewater-api/src/reference.md#files). Its text may then be empty. Files take up to 2,000 MB of the disk, which `--files-mb` changes.
- Each group has [a map](../crates/tidewater/src/cli/help/map.txt), with shared positions and markers, on an offline PMTiles file or a grid. It goes out as GPX or KML, or to ATAK.
- A group can have [a pinned brief](../docs/app.md#a-change-of-shift), which joiners get too. A member can share the last hours with joiners, and forward a message.
- Messages can be [corrected or withdrawn](../docs/app.md#messages), and orders called off or answered with "unable". To a program that reads no extensions these are ordinary messages, whose text may be empty.
- A message can carry [extensions](../crates/tidewater-api/src/reference.md#extensions). One of an unknown kind is kept, passed on, and shown as such.
- Each event has `at_unix_s`, the time at which it happened on this node. Earlier events have none.
- [The log](../crates/tidewater/src/cli/help/log.txt): an ICS 309 or 214 for a period, to print or as CSV, in the app, as `tidewater log` and at `/v1/log`.
- The export says who has acknowledged an order, gives the true time beside a wrong clock's, and keeps the name that a message was written under. An order for everyone is no longer
  addressed to those whom it mentions, and a southern position has no apostrophe. Its columns are the same.
- `read` has `--last` and `--since`, and each message's line begins with its time and ID.

### The app

- It rings on an iPhone, and runs on iOS 15.4, Chrome 111, Firefox 125 or later.
- A mention counts next to any punctuation. Before sending, the app names all whom an order asks, and warns of an `@` that names nobody. `@` offers names anywhere in a text.
- A replacement device is told which messages it lacks, and keeps its role. Old alarms are listed apart on it, and after a lost disk, and not pinned as new. "Not them" can be undone.
- Pinned messages have their time, and stay above dialogs. A phone shows what is unread in other groups. A message is read only once its text has been in view.
- Messages that were deleted with a group are not shown again after a new invitation. A stranger who adds you again to a group that you have left makes a request.
- A private conversation that the other has left is closed, and no other group can take the name "Direct message".
- Search finds positions, overlooks `ß`, curly quotes and the like, outlasts Back, and is some 25 times as fast in a long history, but for the first after a start. Positions can be typed with decimal commas, signs and brackets.
- Messages are no longer called late because the app was first opened after your answer. Right-to-left names leave the line around them alone. Enter in an input method sends nothing.
- While the node is stopped, waiting messages are in view and in the list. A rename says who made it, the only admin is warned before leaving, and the node keeps the names of the blocked.

### The command line

- `provision` takes workbooks, with titles and headings of two rows, and has `--preview`. A changed roster makes only what is new, and `group admit` puts the newcomers in their groups.
  Hidden rows are passed over with a note, and a roster that has a new officer in place of an earlier one is refused.
- `group add` takes a colleague's name. `doctor` says which of a kit's groups still wait, and for whom.
- `--position` takes decimal commas, signs and brackets. So `29,76` may be one number.
- `block` lists names, and `unblock` takes one. `delivery` says whom a message waits for. Right-to-left names are fenced with U+2068 and U+2069, except in JSON.

### The network

- The network layer is new. It paces what goes to each place, and sends each thing across a thin link about once, so fewer field networks jam. `--site` helps it. [The figures](figures.md#field-networks).
- On a flat mesh the slowest messages arrive four times as soon: jitter no longer passes for a router.
- A card no longer begins with the address of a network that the node runs itself, such as its phone's Wi-Fi.
- Datagrams for absent neighbours no longer crowd out those for peers who answer. The metric `send_failures` now counts what the machine's own queues drop.
- Peers who have only link-local addresses find each other after a restart, with discovery off too.
- `tidewater doctor` warns of Wi-Fi power save.
- `--subnet` and `PUT /v1/me/place` tell a node its place, where the netmasks don't.
- The drill has `labelled`, and reports `shown_ms_worst_cell` and `vain_addresses`. Its users let in those who wait, and it reports that as `taps`.
