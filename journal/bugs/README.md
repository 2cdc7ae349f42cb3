# Bugs

One file for each: who found it, how it showed, what caused it, how it was fixed, what that cost, and which test shows it.
Those that are not wholly fixed are among [the known issues](../../docs/known-issues.md). [The last table](#by-id) has those with an ID.

## Open

| kind | bug |
|---|---|
| security | [An upgraded box served a revoked device](bug-an-upgraded-box-served-a-revoked-device.md) |
| security | [A newcomer trusts a removed member's puppet that withholds the past](bug-a-newcomer-trusts-a-removed-members-puppet-that-withholds-the-past.md) |
| security | [A removed member gets the position of a member who hears nobody else](bug-a-removed-member-gets-the-position-of-a-member-who-hears-nobody-else.md) |
| security | [A removed member who reaches a newcomer first keeps them](bug-a-removed-member-who-reaches-a-newcomer-first-keeps-them.md) |
| security | [An image can be talked out of listening](bug-an-image-can-be-talked-out-of-listening.md) |
| security | [An officer and one member can read anyone's history](bug-an-officer-and-one-member-can-read-anyones-history.md) |
| security | [Two members can have a returner write to their guest](bug-two-members-can-have-a-returner-write-to-their-guest.md) |
| security | [A thief's change of admins was not undone, but left the group with none](bug-a-thief-left-a-group-without-admins.md) |
| loss | [Only a removed sender's draft is left](bug-only-a-removed-senders-draft-is-left.md) |
| loss | [Three keepers together can end a file](bug-three-keepers-together-can-end-a-file.md) |
| wrong answer | [A joiner's removal leaves a returner with its own map](bug-a-joiners-removal-leaves-a-returner-its-own-map.md) |
| wrong answer | [A wiped victim makes no replacement an admin](bug-a-wiped-victim-makes-no-replacement-an-admin.md) |
| wrong answer | [A guest's tap seats its own author](bug-a-guests-tap-seats-its-own-author.md) |
| wrong answer | [A schism or `stranded` can be feigned](bug-a-schism-or-stranded-can-be-feigned.md) |
| wrong answer | [Words flip while a long split heals](bug-words-flip-while-a-long-split-heals.md) |
| hang | [A later joiner is asked about an outsider whom all have let stay](bug-a-joiner-is-asked-about-an-outsider-who-stays.md) |
| hang | [A deleted group stays on the disk for an answer to someone who is out](bug-a-deleted-group-stays-for-an-answer-to-a-leaver.md) |
| hang | [A member can hold up another's messages until a tap](bug-a-member-can-hold-up-anothers-messages-until-a-tap.md) |
| hang | [A node can wait for a tap before it sends](bug-a-node-can-wait-for-a-tap-before-it-sends.md) |
| hang | [A split does not heal if one side has made more updates than a ledger holds](bug-a-split-of-months-does-not-heal.md) |
| hang | [A tampered member can keep a joiner or a place waiting](bug-a-tampered-member-can-keep-a-joiner-or-a-place-waiting.md) |
| hang | [After a long split a group stays two until its users answer](bug-after-a-long-split-a-group-stays-two-until-its-users-answer.md) |
| hang | [Five fault tests fail with changes that are not merged](bug-five-fault-tests-fail-with-changes-that-are-not-merged.md) |
| hang | [Members who have both moved never find each other](bug-members-who-have-both-moved-never-find-each-other.md) |
| hang | [Overloaded cores can start a storm of commits](bug-overloaded-cores-can-start-a-storm-of-commits.md) |
| hang | [Some long runs ended unexplained](bug-some-long-runs-ended-unexplained.md) |
| lateness | [A group over 150 sites is slow](bug-a-group-over-150-sites-is-slow.md) |
| lateness | [A joiner's sticks lack its camp's earlier messages](bug-a-joiner-cannot-carry-earlier-messages.md) |
| lateness | [A newcomer on lossy links waits 17 s to write](bug-a-newcomer-on-lossy-links-waits-17-s-to-write.md) |
| lateness | [A split of one large subnet floods it with ARP](bug-a-split-of-one-large-subnet-floods-it-with-arp.md) |
| lateness | [After a long split, a side lists people who are not in its epoch until a user removes them](bug-a-side-lists-people-who-are-not-in-its-epoch.md) |
| lateness | [Jitter slows a link far too much](bug-jitter-slows-a-link-far-too-much.md) |
| lateness | [On a busy host a heal takes 12 to 20 s](bug-on-a-busy-host-a-heal-takes-12-to-20-s.md) |
| lateness | [On a very lossy link, a joiner entered its epoch seconds after all the others](bug-a-joiner-on-a-lossy-link-enters-late.md) |
| lateness | [Short wakes read a box slowly](bug-short-wakes-read-a-box-slowly.md) |
| lateness | [Some fault tests hold only on their own seeds](bug-some-fault-tests-hold-only-on-their-own-seeds.md) |
| lateness | [Starting 50 of 1,000 nodes on one host misses the ten seconds](bug-starting-50-of-1000-nodes-on-one-host-misses-the-ten-seconds.md) |
| lateness | [The first message after a start can wait 10 to 20 s](bug-the-first-message-after-a-start-can-wait-10-to-20-s.md) |
| lateness | [The ten seconds are not shown at full size](bug-the-ten-seconds-are-not-shown-at-full-size.md) |
| lateness | [With sleepers, messages can wait three minutes](bug-with-sleepers-messages-can-wait-three-minutes.md) |
| other | [A replacement that is added before an officer is told gets its history late](bug-a-replacement-that-came-before-its-notice.md) |
| other | [A member who was wiped after a theft is not offered its victims, nor some replacements](bug-a-wiped-member-is-offered-nobody.md) |
| lateness | [Files crawl across a thin link](bug-files-crawl-across-a-thin-link.md) |

## Partly fixed

| kind | bug |
|---|---|
| security | [A device that was reported lost under 0.1.0 got a seat by a tool](bug-a-loss-under-the-first-release-got-a-seat.md) |
| security | [A thief's guest who was added together with a colleague was trusted](bug-a-thiefs-guest-came-in-with-a-colleague.md) |
| security | [A restore undid the removal of the only other member](bug-a-restore-undid-a-lone-removal.md) |
| security | [An upgrade took an old removal for the report of a loss](bug-an-upgrade-took-an-old-removal-for-a-report.md) |
| security | [A newcomer wrote to a member whose removal for cause was alleged](bug-a-newcomer-was-not-told-of-an-allegation.md) |
| security | [A restored box hides a removal](bug-a-restored-box-hides-a-removal.md) |
| security | [A retry after a lost disk was sealed again, for someone who had joined since](bug-a-retry-was-sealed-again-for-a-later-joiner.md) |
| security | [Nothing waits for the question about the other side](bug-nothing-waits-for-the-question-about-the-other-side.md) |
| security | [Someone who was removed without cause can put members out](bug-someone-who-was-removed-without-cause-can-put-members-out.md) |
| security | [A backup that was put back let an unpaired phone in again](bug-a-backup-paired-a-stolen-phone-again.md) |
| security | [An officer who has signed 256 notices can revoke nobody](bug-officer-runs-out-of-notices.md) |
| security | [In a schism, a settled removal fell after its starter's restore, and not every member was asked](bug-a-settled-removal-fell-in-a-schism.md) |
| security | [One member's clock was put right after a theft, and the thief's guest stayed in for everyone](bug-a-clock-that-was-set-left-a-puppet-in.md) |
| security | [One slow clock left a thief's guest in, if the notice was late or the others had been started again](bug-a-slow-clock-and-a-late-notice-left-a-puppet-in.md) |
| security | [A settled removal falls if all who hold it are removed first](bug-a-settled-removal-can-fall.md) |
| security | [A restart let a thief's admins and end of expiry stand](bug-a-restart-let-a-thiefs-admins-stand.md) |
| security | [A restored member or box served a revoked device](bug-a-restored-node-served-a-revoked-device.md) |
| security | [Anyone with your card can have your node call any address](bug-anyone-with-your-card-can-have-your-node-call-any-address.md) |
| security | [One memory that is run twice uses a key twice](bug-one-memory-that-is-run-twice-uses-a-key-twice.md) |
| security | [Setting up a phone trusts the Wi-Fi and the desk](bug-setting-up-a-phone-trusts-the-wi-fi-and-the-desk.md) |
| security | [Anyone with a group's ID could fetch its ledger](bug-a-stranger-could-fetch-the-ledger.md) |
| loss | [A replacement can't open its lost device's handover](bug-a-replacement-cannot-open-a-handover.md) |
| loss | [Former members give no history to a replacement that a later member confirms](bug-former-members-give-an-heir-no-history.md) |
| loss | [Some records are on one disk only](bug-some-records-are-on-one-disk-only.md) |
| loss | [A revocation undid what the owner had chosen before the loss](bug-a-revocation-undid-the-owners-choices.md) |
| loss | [A crowd's own soundings kept its air full for good](bug-soundings-kept-the-air-full.md) |
| loss | [A flipped bit or a wiped page at the journal's end dropped confirmed messages](bug-flipped-bit-dropped-a-confirmed-message.md) |
| loss | [A replacement never got a message that was written on a thief's fallen branch](bug-an-heir-never-asked-the-sender.md) |
| loss | [An old commit was passed on as new, and saved messages never reached the other site](bug-an-old-commit-was-passed-on-as-new.md) |
| loss | [One bad page or bit on a phone undid writes in silence, stopped it for good, or destroyed its identity](bug-one-bad-page-on-a-phone.md) |
| loss | [The advice for a refused folder could cost a group its history](bug-the-advice-for-an-upgrade-lost-the-history.md) |
| loss | [A member who was back between a loss and its report undid what the lost device had rightly done](bug-a-member-who-was-cut-off-outweighed-witnesses.md) |
| loss | [A ruling left undone what a false revocation had undone, and an old expiry erased saved messages](bug-a-ruling-left-what-a-false-revocation-had-undone.md) |
| loss | [A member is stranded if every disk with the updates that it missed is lost](bug-a-past-that-no-disk-has.md) |
| wrong answer | [A leaver's last brief held for some members only](bug-a-leavers-last-brief-split-the-group.md) |
| wrong answer | [Bringing a victim back first kept the lost admin's replacement out of office](bug-a-victims-return-kept-a-replacement-out-of-office.md) |
| wrong answer | [An old loss closed a group when its last admin left](bug-an-old-loss-closed-a-group.md) |
| wrong answer | [An admin whom a thief had removed was none once brought back](bug-an-admin-who-was-brought-back-was-none.md) |
| wrong answer | [A fast clock cost a true acknowledgement](bug-a-fast-clock-cost-a-true-acknowledgement.md) |
| wrong answer | [A thief's answer stayed in a roll call](bug-a-thiefs-answer-stayed-in-a-roll-call.md) |
| wrong answer | [A wiped returner is shown again what it had deleted](bug-a-wiped-returner-is-shown-what-it-had-deleted.md) |
| wrong answer | [What was written just after a removal counts for its sender alone](bug-a-late-word-counts-for-its-sender-alone.md) |
| wrong answer | [After a change of shift the old one's messages were marked](bug-an-old-shifts-messages-are-marked.md) |
| wrong answer | [A report of a loss undid the owner's saved work](bug-a-lost-report-undid-saved-work.md) |
| loss | [A shift that removes the old one at once misses an open SOS](bug-a-hasty-shift-misses-an-sos.md) |
| wrong answer | [Someone who was added again undid their own saved work](bug-a-returner-undid-its-own-history.md) |
| wrong answer | ["Refused" can turn into "applied"](bug-refused-can-turn-into-applied.md) |
| wrong answer | [A `chmod -R` passes for a restore](bug-chmod-passes-for-a-restore.md) |
| wrong answer | [A revocation took back the owner's acknowledgement](bug-an-owners-acknowledgement-vanished.md) |
| wrong answer | [A schism can go unreported for minutes](bug-a-schism-can-go-unreported-for-minutes.md) |
| wrong answer | [After a lost disk, a sender's old messages can be shown after its new ones if no holder was in reach](bug-order-when-no-holder-is-in-reach.md) |
| wrong answer | [The mark *ahead* stays for good if an earlier message is lost with every disk](bug-the-mark-ahead-stays.md) |
| wrong answer | [A deleted group was left a second time, which put out the leaver's guests](bug-a-deleted-group-was-left-twice.md) |
| wrong answer | [A restored node's leave put out everyone whom it had invited since the backup](bug-a-leave-from-a-backup-put-out-its-guests.md) |
| wrong answer | [After a lost disk, a sender was shown out of order if the holders of its last message had left](bug-a-senders-only-holders-had-left.md) |
| wrong answer | [In a schism, a removal was called applied, and the other side listed both its starter and its person](bug-a-removal-held-only-on-one-side.md) |
| wrong answer | [In a schism, a side whose admins are gone listed members of the other as its own](bug-a-side-without-its-admins-lists-the-other.md) |
| hang | [What a sleeper reads at a box grows with the square of the group](bug-a-box-costs-the-square-of-the-group.md) |
| hang | [Replayed handshakes keep new sessions from forming](bug-replayed-handshakes-keep-new-sessions-from-forming.md) |
| hang | [A crowd kept a short queue full for a minute, because some took it for distance and let go of the brake](bug-a-short-queue-passes-for-distance.md) |
| hang | [A member who had been off for a week did not get back, and said that the others were flooding](bug-a-long-absence-passed-for-a-flood.md) |
| hang | [A thin link with a queue of seconds stayed full for minutes, though every node braked](bug-a-deep-queue-stays-full.md) |
| hang | [One thin link that many shared stayed full of the nodes' own talk, and messages were never shown](bug-a-thin-link-stayed-jammed.md) |
| hang | [Saved messages took over 90 s to reach a member on the other side of a schism](bug-messages-cross-a-schism-late.md) |
| hang | [Thousands kept a thin link full for good, since most of them knew of no crowd](bug-thousands-jam-a-link-that-each-hardly-uses.md) |
| hang | [Two dozen members on one thin channel with a short queue can jam for minutes](bug-small-groups-jam-on-short-queues.md) |
| hang | [A lone member never learns by mail that admins refuse its update](bug-a-lone-member-never-gives-way-by-mail.md) |
| hang | [A guest who was cut off just after its invitation never joined](bug-a-guest-who-was-cut-off-never-joined.md) |
| hang | [A stranger can keep out another stranger's invitation](bug-strangers-fill-the-requests.md) |
| hang | [A wiped node behind a cut tried no relay for minutes](bug-a-wiped-node-behind-a-cut-tried-no-relay.md) |
| hang | [A route that grew as losses began passed for a full queue](bug-a-longer-lossy-route-passed-for-a-full-queue.md) |
| lateness | [A member who had just lost all links but one agreed late, even at 10% loss](bug-a-member-with-one-link-agrees-late.md) |
| lateness | [A member who has missed thousands of updates agrees late](bug-a-long-absence-breaks-the-ten-seconds.md) |
| lateness | [A restored member of 450 took 18 s to reach the epoch](bug-a-restored-member-of-hundreds-caught-up-late.md) |
| lateness | [After a heal a backlog crossed a thin pipe dozens of times, and a guest's keys waited for the brake](bug-a-backlog-crosses-a-thin-pipe-many-times.md) |
| lateness | [After a heal the nodes fill the channel with their own talk, and keys wait in it](bug-keys-wait-in-a-full-channel.md) |
| lateness | [After a split, a single pair that came into reach took up to a minute](bug-one-pair-takes-a-minute.md) |
| lateness | [Along a chain, each member found its neighbour only after the last had](bug-each-hop-of-a-chain-waits.md) |
| lateness | [Many nodes that are wiped together jam their own network](bug-many-wiped-together-jam-their-network.md) |
| lateness | [On a quick, clean link a lost datagram was repeated late, and is repeated only once](bug-a-lost-datagram-is-repeated-late-and-once.md) |
| lateness | [A member who only promises a file delays it by five minutes](bug-a-member-who-only-promises-a-file-delays-it-by-five-minutes.md) |

## Fixed

| kind | bug |
|---|---|
| loss | [An unconfirmed brief falls with a later theft](bug-an-unconfirmed-brief-falls-with-a-later-theft.md) |
| loss | [A new shift lacked the brief if the old one switched off](bug-the-brief-came-later-than-the-join.md) |
| wrong answer | [Word of a thief's cancellation stays with a returner](bug-word-of-a-thiefs-end-stays.md) |
| wrong answer | [An SOS did not count later joiners as reached](bug-an-sos-did-not-count-later-joiners.md) |
| hang | [A replacement could not bring back its thief's victim](bug-a-replacement-could-not-bring-back-a-victim.md) |
| security | [A feed of 0.2.0 outlived a renewal](bug-an-old-feed-outlived-a-renewal.md) |
| wrong answer | [A retry that was called unsent kept its later place](bug-an-unsent-retry-kept-its-later-place.md) |
| wrong answer | [A stranded starter called an overturned join applied](bug-a-stranded-starter-called-an-overturned-join-applied.md) |
| wrong answer | [A removal that fell in two steps was not recalled](bug-a-removal-that-fell-in-two-steps-was-not-recalled.md) |
| loss | [A second call for help was swallowed, and six more faults of SOS and alarms](bug-a-second-call-for-help-was-swallowed.md) |
| loss | [A leaver passes on no brief while a removal is being dated](bug-a-leaver-passes-no-brief-during-a-dating.md) |
| wrong answer | [A thief's brief spreads by a member's copy](bug-a-thiefs-brief-spreads-by-a-copy.md) |
| loss | [A new shift that removed the old one at once never got the brief](bug-a-quick-new-shift-never-got-the-brief.md) |
| wrong answer | [A returner gave a replaced file as the latest correction's](bug-a-returner-gave-a-replaced-file.md) |
| wrong answer | [A join was called applied once its inviter was let in again](bug-a-tap-for-an-inviter-had-its-join-called-applied.md) |
| wrong answer | [Clocks that disagreed outvoted a right one](bug-clocks-that-disagreed-outvoted-a-right-one.md) |
| wrong answer | [A replaced brief in a handover held again once its replacement had expired](bug-a-replaced-brief-held-again-in-a-handover.md) |
| wrong answer | [A marked end hid a true one from a returner](bug-a-marked-end-hid-a-true-one-from-a-returner.md) |
| wrong answer | [A quote held again once what had ended it had expired](bug-a-handover-outlived-what-had-ended-its-quote.md) |
| security | [A desk that serves two teams mixes up their groups](bug-a-desk-that-serves-two-teams-mixes-their-groups.md) |
| wrong answer | [Setting a place brought back the old links](bug-setting-a-place-brought-back-the-old-links.md) |
| wrong answer | [A retry's date replaced a handover's cursor](bug-a-retrys-date-replaced-a-handovers-cursor.md) |
| wrong answer | [`doctor` waits for a lost kit's group](bug-doctor-waits-for-a-lost-kits-group.md) |
| security | [`group admit` went by a group's name](bug-admit-went-by-a-groups-name.md) |
| wrong answer | [A kit founds a group that only the desk knew of](bug-a-kit-founds-a-group-that-only-the-desk-knew-of.md) |
| wrong answer | [A roster of only the new rows founded a desk's group again](bug-new-rows-hid-a-desks-group.md) |
| wrong answer | [Six bounds dropped things in silence](bug-six-bounds-dropped-in-silence.md) |
| wrong answer | [An answer from before an upgrade never arrived](bug-an-answer-from-before-an-upgrade-never-arrived.md) |
| wrong answer | [A roll call was starved by other orders](bug-a-roll-call-was-starved.md) |
| wrong answer | [A withdrawn position was handed back](bug-a-withdrawn-position-was-handed-back.md) |
| loss | [With five times to keep, a handover keeps some quotes too briefly](bug-a-fifth-time-to-keep-shortens-a-quote.md) |
| wrong answer | [A power cut leaves a whole file without its bytes](bug-a-power-cut-leaves-a-whole-file-without-bytes.md) |
| loss | [A saved handover does not save the files that it quotes](bug-a-saved-handover-does-not-save-its-files.md) |
| loss | [A lasting file was left to holders whose handover expired](bug-a-lasting-file-was-evicted-to-an-expiring-handover.md) |
| wrong answer | [Photos that three disks held stayed unsaved](bug-photos-that-three-disks-held-stayed-unsaved.md) |
| wrong answer | [An update that its own starter had reversed was called already done](bug-a-superseded-update-was-called-already-done.md) |
| wrong answer | [Over eight rival pins left members with different briefs](bug-many-rival-pins-left-different-briefs.md) |
| wrong answer | [Half a position with an exponent was taken for a whole one](bug-half-a-position-with-an-exponent.md) |
| other | [The guide had no steps for a kit without a register](bug-no-steps-for-a-kit-without-a-register.md) |
| security | [`group admit` took another team's group](bug-admit-took-another-teams-group.md) |
| wrong answer | [A replacement misses a group that its lost device never joined](bug-a-replacement-misses-a-group-that-its-lost-device-never-joined.md) |
| wrong answer | [A thief's victim is no admin if the replacement is confirmed first](bug-a-victim-is-no-admin-after-a-confirmation.md) |
| security | [A box's stick has mail that a revoked device can read](bug-a-boxs-stick-serves-a-revoked-device.md) |
| hang | [A retry that waited for a dead member offered no tap](bug-a-held-retry-offered-no-tap.md) |
| hang | [Photos stopped crossing a box after two rounds](bug-photos-stopped-crossing-a-box.md) |
| hang | [A restored box stopped all mail](bug-a-restored-box-stopped-all-mail.md) |
| wrong answer | [A thief's brief was passed on while its removal was being dated](bug-a-thiefs-brief-was-passed-on-during-a-dating.md) |
| wrong answer | [After a restore, someone who had been added again was asked about](bug-a-person-who-was-back-was-asked-about.md) |
| wrong answer | [A deleted message that was ahead came back](bug-a-deleted-message-that-was-ahead-came-back.md) |
| loss | [At 1,000 groups a node silently took no more](bug-a-thousand-groups-kept-out-the-next.md) |
| loss | [A stalled run was judged to say saved too early](bug-saved-too-early-in-a-stalled-run.md) |
| loss | [A suspend could erase messages early](bug-a-suspend-could-erase-messages-early.md) |
| loss | [The steps for a lost kit dropped a later kit's people](bug-the-steps-for-a-lost-kit-dropped-a-later-one.md) |
| loss | [A stream skipped a message after a full disk](bug-a-stream-skipped-a-message-after-a-full-disk.md) |
| loss | [What came while a deleted group was hidden was never shown](bug-what-came-while-a-group-was-hidden-was-never-shown.md) |
| security | [The advice for `--at-desk` seated the desk in a group](bug-advice-seated-the-desk.md) |
| security | [A thief who unmade and removed the other admin left the group open](bug-a-thief-who-unmade-and-removed-an-admin-opened-the-group.md) |
| wrong answer | [The command line read positions that the app refused](bug-the-command-line-read-positions-that-the-app-refused.md) |
| wrong answer | [The question about old revocations named only twelve](bug-a-question-named-only-twelve.md) |
| hang | [A handover was never saved if its sharer was removed just after it](bug-a-removed-sharers-handover-was-never-saved.md) |
| hang | [An onlooker who held a handover's files never erased its deleted group](bug-an-onlooker-never-erased-its-deleted-group.md) |
| hang | [One kit made by root stopped the charter's owner from making more](bug-a-kit-by-root-locked-the-charter.md) |
| hang | [A settled accusation opens again when its answerer's device is lost](bug-an-acquittal-falls-with-a-lost-device.md) |
| security | [An outsider writes to a revoked device in a group that it joins later](bug-an-outsider-forgets-a-revocation.md) |
| wrong answer | [After two restores, a member never got its own acknowledgement back](bug-two-restores-lost-a-members-own-acknowledgement.md) |
| wrong answer | [A refused handover had been sent in part](bug-a-refused-handover-was-sent-in-part.md) |
| wrong answer | [A replaced brief in a handover held again once the reader's own copy had expired](bug-a-replaced-brief-held-again-after-its-own-expiry.md) |
| wrong answer | [The log of a past shift lacked a mark that came after it](bug-a-past-log-lacked-a-later-mark.md) |
| wrong answer | [A former member's map was sure of its markers](bug-a-former-members-app-was-sure-of-its-markers.md) |
| wrong answer | [An expiring handover took a marker that a lasting one had too](bug-an-expiring-handover-took-anothers-marker.md) |
| wrong answer | [A wiped relief's map lacked the markers that it had been handed](bug-a-wiped-relief-lacked-its-handed-markers.md) |
| wrong answer | [A handed-over message could not be forwarded](bug-a-handed-over-message-could-not-be-forwarded.md) |
| wrong answer | [An admin whom a new admin made is lost at a heal](bug-a-new-admins-choice-is-lost.md) |
| security | [A guest who declined a group erased the second copy of a settled removal](bug-a-declined-group-took-a-settled-removal.md) |
| security | [The replacement of someone who had been expelled was offered](bug-an-expelled-members-replacement-was-offered.md) |
| lateness | [An idle node of 0.1.0 was not named as out of date](bug-an-idle-node-of-the-first-release-was-not-named.md) |
| lateness | [A wiped node was dropped after a run of losses](bug-a-wiped-node-was-dropped-after-a-run-of-losses.md) |
| lateness | [Files crawled once a node had waited for a core](bug-files-crawled-after-a-stall.md) |
| lateness | [The spokes of a hub agreed late](bug-the-spokes-of-a-hub-agreed-late.md) |
| lateness | [After a split, juniors made rivals of a commit that was on its way](bug-juniors-made-rivals-of-a-slow-commit.md) |
| loss | [An expiring handover took the photo off a member's own corrected message](bug-an-expiring-handover-took-a-members-photo.md) |
| loss | [A remainder had a corrected photo without its photo](bug-a-remainder-lacked-a-corrected-photo.md) |
| loss | [One short-lived message took a whole handover with it](bug-one-short-lived-message-took-a-handover-with-it.md) |
| loss | [A deletion erased an answer whose order's sender was out](bug-a-deletion-erased-an-answer-for-someone-who-was-out.md) |
| loss | [A returner who had deleted the group could not open its handed files](bug-a-returner-could-not-open-its-handed-files.md) |
| loss | [A crowd that was answered at home kept a link abroad full](bug-a-crowd-kept-a-link-abroad-full.md) |
| security | [An upgraded box withheld a removal](bug-an-upgraded-box-withheld-a-removal.md) |
| security | [An expelled admin became one again by a plain invitation](bug-an-expelled-admin-was-one-again.md) |
| security | [Outsiders were told to bring back a revoked device](bug-outsiders-were-offered-a-revoked-device.md) |
| security | [An admin's leave undid a choice of admins across a split](bug-a-leave-undid-a-choice-of-admins.md) |
| security | [A desk took a group that was given by hand for a roster's](bug-a-desk-took-a-group-given-by-hand-for-a-rosters.md) |
| security | [A gate's key reopened a restored desk](bug-a-gates-key-reopened-a-restored-desk.md) |
| security | [A message can come ahead of a removal that your device does not wait for](bug-a-message-can-come-ahead-of-a-removal-that-your-device-does-not-wait-for.md) |
| security | [An admin who was unmade is back after a split](bug-an-admin-who-was-unmade-is-back-after-a-split.md) |
| security | [An expired text stays in an open dialog](bug-an-expired-text-stays-in-an-open-dialog.md) |
| security | [Early writes used up the wait for the box](bug-early-writes-used-up-the-wait-for-the-box.md) |
| security | [Losing the only admin's device opens the group](bug-a-lost-sole-admin-opens-the-group.md) |
| security | [The last phone to be unpaired keeps its screen](bug-an-unpaired-phone-keeps-its-screen.md) |
| security | [A stick lacks revocations unless its writer and reader share a group](bug-a-stick-lacks-revocations.md) |
| security | [A box kept a revocation to itself](bug-a-box-kept-a-revocation-to-itself.md) |
| security | [A claim to be an admin inherited an older one's hour](bug-a-claim-inherited-an-older-ones-hour.md) |
| security | [A deleted group still gave its messages as events](bug-a-deleted-group-gave-its-events.md) |
| security | [A deleted group still gave its messages to the app](bug-a-deleted-group-gave-its-entries.md) |
| security | [A new kit lacked what the charter had revoked under an earlier release](bug-a-kit-lacked-an-earlier-releases-revocations.md) |
| security | [A returner brought back someone who was removed before the loss](bug-a-returner-brought-back-the-rightly-removed.md) |
| security | [A restored node forgot that a device was reported lost](bug-a-restore-forgot-a-report-of-a-loss.md) |
| security | [A false summary captured a wiped node, which then wrote to someone whom it had removed](bug-false-summary-captures-a-wiped-node.md) |
| security | [A longer time since the loss left the thief's guest in, if the notice came late](bug-a-late-notice-left-a-puppet-in.md) |
| security | [A lost device that was added in a split read its reporter's messages](bug-a-lost-device-that-was-added-in-a-split-read-on.md) |
| security | [A message that waited while expiry was turned off was kept for good](bug-a-waiting-message-outlived-its-time.md) |
| security | [A mistyped ID was "Revoked"](bug-a-mistyped-id-was-revoked.md) |
| security | [A lone removal is lost to a later seat](bug-a-lone-removal-is-lost-to-a-later-seat.md) |
| security | [A name could forge a colleague's line at the command line](bug-name-forged-a-line.md) |
| security | [A name revoked an old device once more, if the new one had been enrolled as no replacement](bug-a-name-revoked-a-lost-device-once-more.md) |
| security | [A node that deleted a group and was invited again sealed for someone whom it had removed](bug-deleted-group-forgot-a-removal.md) |
| security | [A node that had lost its disk passed for a newcomer on the other side of a split](bug-lost-life-passed-for-a-newcomer.md) |
| security | [A node that lost its disk again while in doubt stopped waiting for its witness](bug-a-second-loss-forgot-the-first-doubt.md) |
| security | [A phone that was paired with another node sent its last owner's messages in the new owner's name](bug-a-phone-sent-for-its-last-owner.md) |
| security | [A removal slipped past a restored node between two answers](bug-removal-slipped-between-answers.md) |
| security | [A removal was called applied, and its person stayed in and read on](bug-a-removal-missed-a-later-seat.md) |
| security | [A removed member had an honest one sign other people's seats away](bug-repeat-signs-away-seats.md) |
| security | [A removed member removed anyone, though all knew of its removal](bug-removed-member-removes-by-a-reinstatement.md) |
| security | [A restored identity waited for no colleague, and called only six people](bug-a-restored-identity-waited-for-nobody.md) |
| security | [A restored node missed a removal that a dead witness had handed on](bug-removal-outlived-a-witness-who-was-passed-over.md) |
| security | [A restored node wrote to a revoked device](bug-a-restored-node-forgot-a-revocation.md) |
| security | [A revocation reached no group in the officer's own camp](bug-a-revocation-stopped-at-silent-contacts.md) |
| security | [A stranger could silence a sender's alarms, since a replacement counted in every group](bug-a-replacement-counted-in-every-group.md) |
| security | [A stranger's group could pass for a colleague's](bug-strangers-group-is-no-request.md) |
| security | [A stranger's group passed for a direct conversation with a colleague](bug-a-stranger-sat-in-a-direct-conversation.md) |
| security | [A summary hid the time to keep, and expired messages were kept for good](bug-a-summary-hid-the-time-to-keep.md) |
| security | [A thief's guest stayed, and nobody could send, while the other admin was away](bug-a-puppet-outlasted-an-absent-admin.md) |
| security | [A thief's message was unmarked for whoever got it after that device had been invited again](bug-a-new-seat-hid-a-thiefs-mark.md) |
| security | [A waking node wrote to someone whose removal lay in the box](bug-a-waking-node-skipped-the-box.md) |
| security | [A wipe forgot the question about a fallen removal](bug-a-wipe-forgot-the-question-about-a-fallen-removal.md) |
| security | [A wiped node did not wait for a witness whose own removal a summary hid](bug-witness-hidden-by-a-summary.md) |
| security | [A wiped node went without its organisation's revocations](bug-a-wiped-node-lacked-the-revocations.md) |
| security | [A wiped or restored node sealed for someone whom it had removed](bug-lost-disk-sealed-for-the-removed.md) |
| security | [After a ruling, an officer's thief could still put out members, by dating an upheld loss earlier](bug-a-thief-dated-an-upheld-loss-earlier.md) |
| security | [An expired message's text stayed on the disk, in its draft](bug-expired-text-stayed-in-a-draft.md) |
| security | [An identity stayed unlocked in a kit, and behind a link](bug-an-identity-stayed-unlocked.md) |
| security | [An image from between two lost disks passed for a restart](bug-image-from-between-two-losses.md) |
| security | [An image of a running node passed for a restart, though members had seen what it did later](bug-image-of-a-running-node-was-not-found-out.md) |
| security | [An image of a whole disk passed for a restart, though members had seen later runs of it](bug-image-was-not-found-out.md) |
| security | [An image that kept losing power as it started was rid of the marks that gave it away](bug-an-image-that-kept-losing-power-hid-itself.md) |
| security | [An invitation that waited after a restore undid a later leave](bug-a-waiting-invitation-undid-a-leave.md) |
| security | [An officer who had been off revoked a person's old device by name, and the new one read on](bug-an-officer-who-was-off-revoked-the-old-device.md) |
| security | [An officer's key alone read a group, even after it was revoked](bug-officer-reads-through-a-false-heir.md) |
| security | [Keys that were shut out came back, and the token went astray](bug-keys-that-were-shut-out-came-back.md) |
| security | [Making one admin made another again, who had been unmade while the dialog was open](bug-an-open-dialog-made-an-old-admin-again.md) |
| security | [One member could hold up everyone's messages again and again, and nobody could tell who](bug-a-member-silenced-a-group-unseen.md) |
| security | [One member who was no admin removed an admin](bug-member-removes-an-admin.md) |
| security | [People who were enrolled in the field heard of no revocation once their officer was gone](bug-a-field-team-hung-on-its-officer.md) |
| security | [Rosters gave seats and offices that the sheet did not](bug-rosters-gave-what-the-sheet-did-not.md) |
| security | [Short runs never counted towards expiry](bug-short-runs-never-counted-towards-expiry.md) |
| security | [Someone who was blocked could put a user back in a group that they had left](bug-a-blocked-person-could-invite-again.md) |
| security | [Someone who was reported lost stayed in the groups that came back later](bug-a-lost-device-stayed-in-groups-that-came-back.md) |
| security | [The cure for a schism put out the side that followed it](bug-the-cure-for-a-schism-put-out-a-side.md) |
| security | [The example bot accepted any group for its user, even a blocked person's](bug-a-bot-let-a-blocked-person-in.md) |
| security | [The example bot gave the token to whoever took a killed node's port](bug-the-example-bot-gave-its-token-away.md) |
| security | [The page gave its token to whoever took the node's port](bug-page-sent-its-token-to-whoever-took-the-port.md) |
| security | [The question about a fallen removal lapsed, and its starter wrote to that person unasked](bug-the-question-about-a-fallen-removal-lapses.md) |
| security | [The text of an unsent message never expired](bug-an-unsent-text-never-expired.md) |
| security | [Tools gave seats to lost devices](bug-tools-seated-lost-devices.md) |
| security | [Two yeses after a split left a group dead](bug-two-yeses-killed-a-group.md) |
| security | [Upholding a name took back the revocation of that person's second device](bug-upholding-a-name-let-a-second-thief-in.md) |
| security | [`direct` took a stranger's name](bug-direct-took-a-strangers-name.md) |
| security | [`group admit` took a replacement for a newcomer](bug-admit-took-a-replacement-for-a-newcomer.md) |
| security | [`tidewater lost NAME` revoked a thief's guest, and the thief stayed](bug-lost-revoked-a-namesake.md) |
| security | [`tidewater lost NAME` said "Revoked", and left that person's present device in](bug-a-name-revoked-the-old-device-again.md) |
| security | [`tidewater send NAME` wrote in a stranger's request of that name](bug-send-wrote-in-a-request-of-that-name.md) |
| security | [A guest who had deleted the group left again, unseen](bug-a-guest-who-had-deleted-the-group-left-again.md) |
| security | [A handover gave a file from before its hours](bug-a-handover-gave-a-file-from-before-its-hours.md) |
| security | [After an upgrade a device that was reported lost was written to](bug-an-upgrade-wrote-to-a-reported-device.md) |
| security | [Sharing a remainder shared what was withheld](bug-sharing-a-remainder-shared-what-was-withheld.md) |
| loss | [A burst among fifty on one lossy channel does not drain](bug-a-burst-among-fifty-on-one-lossy-channel-does-not-drain.md) |
| loss | [A closed page loses a large file's message](bug-a-closed-page-loses-large-files.md) |
| loss | [A replacement could not open a handover of 0.2.0](bug-a-replacement-could-not-open-an-old-handover.md) |
| loss | [A deletion left a handed-over file on one disk](bug-a-deletion-left-a-handed-file-on-one-disk.md) |
| loss | [A quoted file was erased while its handover was kept](bug-a-quoted-file-expired-before-its-handover.md) |
| loss | [A handover to a returner lacked what they had deleted with the group](bug-a-returner-was-not-handed-their-earlier-hours.md) |
| loss | [A handover lacks what came after its hours were picked](bug-a-handover-leaves-out-the-newest-messages.md) |
| loss | [A killed page leaves both a message and its draft, or neither](bug-a-page-that-is-killed-at-send.md) |
| loss | [Nobody is told that an unknown joiner was left out](bug-a-phone-leaves-out-one-that-was-enrolled-later.md) |
| loss | [One distrusted joiner costs all joiners their hours](bug-one-joiner-costs-all-their-handover.md) |
| loss | [One stray tap loses a brief](bug-a-briefs-text-is-lost-when-its-sheet-closes.md) |
| loss | [Correcting a caption kept its file from handovers and forwards](bug-a-corrected-caption-lost-its-file.md) |
| loss | [A full disk showed events that a power cut took back](bug-a-full-disk-showed-events-that-vanished.md) |
| loss | [After a change of shift nobody could confirm a replacement](bug-a-relief-could-not-confirm-a-replacement.md) |
| loss | [A blob was unlinked before the sync that freed it](bug-a-blob-was-unlinked-before-its-sync.md) |
| loss | [A box confirmed mail before it had synced it](bug-a-box-confirmed-mail-before-its-sync.md) |
| loss | [A box dropped a group's texts for the same user's photos](bug-a-box-dropped-texts-for-photos.md) |
| loss | [A change of shift erased every copy of a saved file](bug-deletions-left-fewer-than-three-copies.md) |
| loss | [A colleague's group turned into a silent request, and a block then erased it](bug-a-colleagues-group-became-a-request.md) |
| loss | [A deleted group's leave and last messages never went by mail](bug-a-deleted-group-wrote-no-mail.md) |
| loss | [A disk that lost one record of the journal cost the whole store](bug-a-lost-record-cost-the-whole-store.md) |
| loss | [A handover's small files never came by mail](bug-a-handovers-files-never-came-by-mail.md) |
| loss | [A hello spoke of what was not on the disk yet, so a saved message and a settled removal were lost](bug-a-hello-spoke-of-what-was-not-synced.md) |
| loss | [A joiner's guest gets no brief](bug-a-joiners-guest-gets-no-brief.md) |
| loss | [A ledger's past died out with joins and wipes, and members who had been away were stranded](bug-the-ledgers-past-died-out.md) |
| loss | [A message leaves out a member whom its sender lists](bug-a-message-leaves-out-a-member-whom-its-sender-lists.md) |
| loss | [A message never came from someone whose join was overturned in the only ledger that named them](bug-an-overturned-guests-messages-never-came.md) |
| loss | [A message that waited while expiry was turned on expired, though it was written before](bug-a-waiting-message-gets-a-later-expiry.md) |
| loss | [A message was called saved on receipts for another sealing of it](bug-receipts-counted-for-another-sealing.md) |
| loss | [A node whose disk was unmounted made a new store under the mount point](bug-an-unmounted-disk-got-a-new-store.md) |
| loss | [A pause made a saved message expire at once](bug-a-pause-made-a-message-expire-at-once.md) |
| loss | [A peer that was restored while it listed its shelves had them written off](bug-a-restore-between-two-pages-hid-messages.md) |
| loss | [A phone gave up its store at one bad read](bug-a-phone-gave-up-its-store-at-one-bad-read.md) |
| loss | [A relief gets no brief from a member who has left](bug-the-last-members-brief-goes-with-them.md) |
| loss | [A replacement got no history from members who had once been wiped](bug-wiped-holders-gave-an-heir-no-history.md) |
| loss | [A restored node left a group, for a block that its user had lifted](bug-a-lifted-block-left-a-group.md) |
| loss | [A returner who had deleted the group gets no brief](bug-a-returner-who-had-deleted-the-group-gets-no-brief.md) |
| loss | [A saved message does not reach all its readers if only a draft of it is left](bug-only-a-draft-of-a-saved-message-is-left.md) |
| loss | [A saved message never crossed a bridge that may not read it](bug-a-message-never-crossed-a-bridge.md) |
| loss | [A saved message was erased early, because its sender had been pushed an old epoch](bug-pushed-epoch-erases-early.md) |
| loss | [A slow clock made a message expire that was written to be kept for good](bug-a-slow-clock-made-a-waiting-message-expire.md) |
| loss | [An acknowledgement was lost when its giver left and deleted the group](bug-an-acknowledgement-went-with-a-deleted-group.md) |
| loss | [An upgrade within one disk format ended the event log](bug-upgrade-ended-the-event-log.md) |
| loss | [Back at its box, a phone erased what it had just written](bug-a-phones-time-off-erased-new-messages.md) |
| loss | [Drafts, read marks, dismissals and `discovery off` were answered before a sync](bug-answered-before-a-sync.md) |
| loss | [Holders erased saved messages that a member lacked, once any message of the group had expired](bug-a-write-off-hid-what-a-reader-lacked.md) |
| loss | [Holders who left and deleted a group each relied on the others, and all erased it](bug-leavers-relied-on-each-other.md) |
| loss | [Leaving and deleting a group destroyed saved messages](bug-deleting-a-group-destroyed-saved-messages.md) |
| loss | [Mail was called loaded after a failed disk had dropped it](bug-mail-was-called-loaded-after-the-disk-dropped-it.md) |
| loss | [Members who had once left gave a replacement no history](bug-members-who-were-once-out-gave-an-heir-no-history.md) |
| loss | [One device's draft replaced another's unseen](bug-one-devices-draft-replaced-anothers.md) |
| loss | [One failed read threw away a sound store](bug-failed-read-threw-away-a-sound-store.md) |
| loss | [One start with a wrong clock erased the mail keys, and a carrier's bag](bug-a-wrong-clock-erased-mail-keys-and-bags.md) |
| loss | [Photos kept other groups' texts out of the box](bug-photos-kept-texts-out-of-the-box.md) |
| loss | [Restarts kept lost keepers from being replaced](bug-restarts-put-off-audits.md) |
| loss | [Setting the clocks erased saved messages on every node](bug-setting-the-clocks-erased-saved-messages.md) |
| loss | [Someone who was owed messages was not looked for once 64 more had left](bug-an-old-leaver-was-not-looked-for.md) |
| loss | [To block a colleague left and deleted a group that had been no request](bug-a-block-left-a-shared-group.md) |
| loss | [Trustees refused a keepsake that had been abridged](bug-a-full-keepsake-was-refused.md) |
| loss | [Two lost disks, however far apart, lost an acknowledgement](bug-two-lost-disks-lost-an-acknowledgement.md) |
| loss | [What waited on the page vanished without a word when the node came back from a backup](bug-a-locked-page-hid-what-waited.md) |
| loss | [What waited on the page was given up when its node came back without its store](bug-what-waited-on-the-page-was-lost-with-the-store.md) |
| loss | [With expiry, members had no mail key that could open anything](bug-expiry-left-members-with-no-mail-key.md) |
| loss | [With the browser's storage full, a message vanished with no word](bug-full-storage-dropped-a-message.md) |
| loss | [With two tabs, a waiting message went out after newer ones, and a draft was erased](bug-a-second-tab-lost-what-waited.md) |
| loss | [One bad bit in a stick's first line refused all of it](bug-a-bad-first-line-refused-a-stick.md) |
| loss | [A full box dropped a stick's texts, and said nothing](bug-a-box-dropped-a-sticks-texts.md) |
| loss | [A file whose caption was corrected again was not passed on](bug-a-file-whose-caption-was-corrected-again-was-not-passed-on.md) |
| loss | [A replacement that had left got no history back after a lost disk](bug-a-replacement-who-left-lost-its-history.md) |
| loss | [A returner who had deleted the group could not open a handed-over file](bug-a-returner-could-not-open-a-handed-over-file.md) |
| loss | [Leavers erased the history that a replacement was owed](bug-leavers-erased-a-replacements-history.md) |
| wrong answer | [A refused folder's phones file was rewritten](bug-a-refused-folders-phones-file-was-rewritten.md) |
| wrong answer | [An upgraded desk forgot its group](bug-an-upgraded-desk-forgot-its-group.md) |
| wrong answer | [`group admit` founded a group on each node](bug-group-admit-founded-a-group-on-each-node.md) |
| wrong answer | [The app left a handover's markers off the map](bug-the-app-left-a-handovers-markers-off-the-map.md) |
| wrong answer | [A withdrawn marker stayed on a relief's map](bug-a-withdrawn-marker-stayed-on-a-reliefs-map.md) |
| wrong answer | [A corrected caption took a file from a relief](bug-a-corrected-caption-took-a-file-from-a-relief.md) |
| wrong answer | [A relief's forward dropped a corrected file](bug-a-reliefs-forward-dropped-a-corrected-file.md) |
| wrong answer | [`read` showed a returner a cancelled order as standing](bug-read-showed-a-returner-a-cancelled-order-as-standing.md) |
| wrong answer | [`shared` left out whom an order was for](bug-shared-left-out-whom-an-order-was-for.md) |
| wrong answer | [Search missed a handed-over message behind 50 others](bug-search-missed-a-handed-over-message-behind-50-others.md) |
| wrong answer | [A retry across the upgrade was told to use a new key](bug-a-retry-across-the-upgrade-was-told-to-use-a-new-key.md) |
| wrong answer | [A forward confirmed a doubtful marker](bug-a-forward-confirmed-a-doubtful-marker.md) |
| wrong answer | [ATAK showed one of two rival markers](bug-atak-showed-one-of-two-rival-markers.md) |
| wrong answer | [A sharer's removal emptied a relief's map](bug-a-removal-emptied-a-reliefs-map.md) |
| wrong answer | [A handed marker that a thief took off did not come back](bug-an-undoing-missed-a-handed-marker.md) |
| wrong answer | [A handover's retry was refused after a lost disk](bug-a-handovers-retry-was-refused.md) |
| wrong answer | [A handover quoted what its sharer had marked](bug-a-handover-quoted-what-was-marked.md) |
| wrong answer | [A comma, and a column's style, gave seats](bug-a-comma-and-a-columns-style-gave-seats.md) |
| wrong answer | [A desk and a kit founded the same group](bug-a-desk-and-a-kit-founded-the-same-group.md) |
| wrong answer | [Health marked right clocks as wrong](bug-health-blamed-right-clocks.md) |
| wrong answer | [A position with the sign of another unit was misread](bug-a-sign-of-another-unit-is-ignored.md) |
| wrong answer | [A fresh position is called hours old](bug-a-fresh-position-is-called-hours-old.md) |
| wrong answer | [A marker that was taken off under a slow clock stayed on a relief's map](bug-a-slow-clocks-unmark-misses-a-relief.md) |
| wrong answer | [After a leaver had deleted the group, joiners got no brief](bug-a-leavers-deletion-stops-the-brief.md) |
| wrong answer | [A lost device's earlier markers reached no joiner's map](bug-a-lost-devices-markers-miss-joiners.md) |
| wrong answer | [A returner's stream showed new messages twice](bug-a-returners-stream-shows-new-messages-twice.md) |
| wrong answer | [A replaced brief came back after a restored node's pin had expired](bug-a-restored-nodes-pin-revives-the-old-brief.md) |
| wrong answer | [A marker that a joiner took off came back](bug-a-marker-that-a-joiner-took-off-comes-back.md) |
| wrong answer | [What the rule for new seats broke](bug-what-the-rule-for-new-seats-broke.md) |
| wrong answer | [A later joiner's removal marks earlier messages](bug-a-later-joiners-removal-marks-earlier-messages.md) |
| wrong answer | [After a split members can differ on the brief and on an order](bug-after-a-split-members-can-differ-on-the-brief-and-on-an-order.md) |
| wrong answer | [A fallen removal is called applied for a while](bug-a-fallen-removal-is-called-applied-for-a-while.md) |
| wrong answer | [A joiner can't tell which shared order is cancelled](bug-a-joiner-is-not-told-which-order-was-cancelled.md) |
| wrong answer | [A joiner passes no shared hours on](bug-a-handover-cant-be-passed-on.md) |
| wrong answer | [A message that waited in the page has a late time](bug-a-message-that-waited-for-its-node-has-the-wrong-time.md) |
| wrong answer | [A retry can be shown twice](bug-a-retry-can-be-shown-twice.md) |
| wrong answer | [A shared reply lacks its quote](bug-a-handed-over-reply-lacks-its-quote.md) |
| wrong answer | [A waiting acknowledgement is not said to wait](bug-an-acknowledgement-waits-unseen.md) |
| wrong answer | [An open sheet or search misses a correction](bug-an-open-sheet-or-search-result-keeps-corrected-words.md) |
| wrong answer | [An order that is acknowledged by mail is called unconfirmed](bug-an-acknowledged-message-is-called-unconfirmed.md) |
| wrong answer | [One tap dismisses earlier alarms that were not listed](bug-only-50-earlier-alarms-are-listed.md) |
| wrong answer | [The app says that a saved message can't be lost](bug-the-app-says-that-a-saved-message-cant-be-lost.md) |
| wrong answer | [The log's dialog forgets what was chosen](bug-the-logs-dialog-forgets-what-was-chosen.md) |
| wrong answer | [Three small things mislead in the app](bug-some-marks-in-the-app-are-stale.md) |
| wrong answer | [What the fixes to answers broke or missed](bug-what-one-row-for-an-answer-broke.md) |
| wrong answer | [A forward can say the opposite](bug-a-forward-can-say-the-opposite.md) |
| wrong answer | [A log can lack a join](bug-a-log-can-lack-a-join.md) |
| wrong answer | [A message's position has no pin on the map](bug-a-messages-position-has-no-pin-on-the-map.md) |
| wrong answer | [A reader that was paused shows an old position as new](bug-a-reader-that-was-paused-shows-an-old-position-as-new.md) |
| wrong answer | [A second "hide" can be dropped](bug-a-second-hide-can-be-dropped.md) |
| wrong answer | [Some maps are accepted and not drawn](bug-some-maps-are-accepted-and-not-drawn.md) |
| wrong answer | [Someone who has hidden stays on a map](bug-someone-who-has-hidden-stays-on-a-map.md) |
| wrong answer | [The map's ages stand still while the node is stopped](bug-the-maps-ages-stand-still-while-the-node-is-stopped.md) |
| wrong answer | [`map here` does not take a GPS receiver's lines](bug-map-here-does-not-take-a-gps-receivers-lines.md) |
| wrong answer | [Small faults of the tools](bug-small-faults-of-the-tools.md) |
| wrong answer | [The feed for ATAK showed a request, and took off another feed's member](bug-atak-showed-a-request-and-dropped-a-member.md) |
| wrong answer | [A backup that was put back overwrote a newer name or certificate in every group](bug-a-backup-overwrote-a-newer-certificate.md) |
| wrong answer | [A backup turned "unable" into "acknowledged"](bug-a-backup-turned-unable-into-acknowledged.md) |
| wrong answer | [A message that was sent anew twice is unsent again after a restore](bug-a-message-sent-anew-twice-is-unsent-again.md) |
| wrong answer | [A saved message's retry was refused after a restore and a removal](bug-a-removed-nodes-retry-was-refused-after-a-restore.md) |
| wrong answer | [A cursor from before a restore could be taken for one of the new log](bug-cursor-from-before-a-restore-was-taken.md) |
| wrong answer | [A deleted group froze the ATAK feed](bug-the-atak-feed-can-freeze.md) |
| wrong answer | [A deleted group's markers and files came back](bug-a-deleted-groups-markers-and-files-came-back.md) |
| wrong answer | [A dozen wrong answers about members and updates](bug-wrong-answers-about-members.md) |
| wrong answer | [A draft from a backup was shown after what its sender had since written on another disk](bug-a-draft-from-a-backup-was-shown-last.md) |
| wrong answer | [A draft that readers had been given as late was called saved when its backup was put back again](bug-a-late-draft-was-called-saved.md) |
| wrong answer | [A draft that was called unsent came from an earlier life, and was shown after its successor](bug-an-unsent-draft-came-back-out-of-order.md) |
| wrong answer | [A guest who had deleted a group in a second fallen seat left unseen when they were rightly invited](bug-a-deletion-in-a-second-fallen-seat-hid-the-next.md) |
| wrong answer | [A guest who had deleted an invitation that fell left again, unseen, when invited anew](bug-a-deleted-invitation-hid-the-next.md) |
| wrong answer | [A handed-over order that was cancelled was shown as standing](bug-a-cancelled-quote-was-shown-as-standing.md) |
| wrong answer | [A jump to the end skipped what arrived after the user had asked for it](bug-a-jump-skipped-what-came-later.md) |
| wrong answer | [A leave stayed pending for good](bug-a-leave-stayed-pending.md) |
| wrong answer | [A leaver's messages were marked if a reader happened to fetch them from the leaver](bug-a-leavers-messages-were-marked-by-chance.md) |
| wrong answer | [A leftover was shown after its successor, if more than 16 runs lay between them](bug-a-leftover-from-over-16-runs-ago.md) |
| wrong answer | [A leftover was shown before its sender's older messages, which had come back behind a gap](bug-a-leftover-passed-an-old-message-behind-a-gap.md) |
| wrong answer | [A mark stayed after its sender was let in](bug-a-mark-stayed-after-its-sender-was-let-in.md) |
| wrong answer | [A marker that was taken off does not come back](bug-a-marker-that-was-taken-off-cant-be-brought-back.md) |
| wrong answer | [A member who is added again keeps what was withdrawn](bug-a-member-who-is-added-again-keeps-what-was-withdrawn.md) |
| wrong answer | [A message that had been called unsent, and had gone out, was never called saved](bug-an-unsent-message-that-had-gone-out-was-never-saved.md) |
| wrong answer | [A message that landed out of view was marked read unseen](bug-a-late-message-was-read-unseen.md) |
| wrong answer | [A message that was called unsent is sent, if every disk forgets its sender's removal](bug-an-unsent-message-is-sent-from-a-backup.md) |
| wrong answer | [A message that was refused still accepted a stranger's group](bug-a-refused-message-accepted-a-request.md) |
| wrong answer | [A message was "on their device" without its file](bug-a-message-had-reached-those-who-lacked-its-file.md) |
| wrong answer | [A message was called unsent before the log had that](bug-unsent-was-said-before-the-log-had-it.md) |
| wrong answer | [A name or a certificate that fell with a seat was never given to the group again](bug-a-fallen-name-was-not-given-again.md) |
| wrong answer | [A newcomer's first messages stood above all of the history](bug-a-newcomer-wrote-above-all-history.md) |
| wrong answer | [A node that had just started called a removal or an invitation already done, from a disk that was behind](bug-a-stale-disk-called-an-update-already-done.md) |
| wrong answer | [A plain restart had an invitation that waited called already done](bug-a-restart-dropped-a-waiting-invitation.md) |
| wrong answer | [A removal that was called already done was carried out from a backup, and ended a later seat](bug-a-removal-in-a-backup-ends-a-later-seat.md) |
| wrong answer | [A removal was refused as already done, though its person had a seat](bug-already-done-was-untrue.md) |
| wrong answer | [A replaced brief comes back](bug-a-replaced-brief-comes-back.md) |
| wrong answer | [A replacement erased a person's answers](bug-a-replacement-erased-answers.md) |
| wrong answer | [A replacement keeps what was withdrawn](bug-a-replacement-keeps-what-was-withdrawn.md) |
| wrong answer | [A replacement that was added before it was confirmed had the wrong pins, and could not acknowledge](bug-a-replacement-that-was-added-first-had-the-wrong-pins.md) |
| wrong answer | [A replacement that was added by its card got its history late](bug-a-replacement-that-was-added-got-its-history-late.md) |
| wrong answer | [A replacement that was added first was shown old messages after new ones](bug-an-heir-was-shown-old-messages-after-new.md) |
| wrong answer | [A restored node's removal put out everyone whom that person had invited since the backup](bug-a-removal-from-a-backup-put-out-guests.md) |
| wrong answer | [A restored or wiped sender's messages were shown out of order, with every holder in reach](bug-a-restored-sender-wrote-before-it-had-its-old-messages.md) |
| wrong answer | [A restored sender made a cycle, and its messages never entered an inbox again](bug-a-leftover-followed-its-own-successor.md) |
| wrong answer | [A restored sender was shown out of order, when its one holder had just been removed](bug-own-message-held-by-the-just-removed.md) |
| wrong answer | [A retry after a wipe moved its message](bug-a-retry-after-a-wipe-moved-its-message.md) |
| wrong answer | [Small things of typed input](bug-small-things-of-typed-input.md) |
| wrong answer | [Someone who was alone in a group was not on their own map](bug-someone-alone-was-not-on-their-own-map.md) |
| wrong answer | [The first kit after an upgrade revoked a device that was in use](bug-a-kit-revoked-a-found-device.md) |
| wrong answer | [A removed member's feed gave old markers as current](bug-a-removed-feeder-gave-old-markers.md) |
| wrong answer | [By mail, camps can differ on what someone wrote before their removal](bug-by-mail-camps-can-differ-on-last-words.md) |
| wrong answer | [A retry key was forgotten with a lost disk or an expiry, and the message went out twice](bug-a-retry-key-was-forgotten.md) |
| wrong answer | [A retry of something that had been sent was refused](bug-a-retry-of-what-was-sent-was-refused.md) |
| wrong answer | [A returner marks someone's last messages](bug-a-returner-marks-someones-last-messages.md) |
| wrong answer | [A revocation that was recorded on an old ledger put out the lost device's rightful guests, and nobody was offered them](bug-a-record-from-across-a-split-overturned-guests.md) |
| wrong answer | [A revoked device handed on a message that was then shown out of order](bug-a-revoked-device-handed-on-a-message-out-of-order.md) |
| wrong answer | [A roll call said that a replacement could never read an order which it had been shown](bug-a-roll-call-left-out-a-replacement.md) |
| wrong answer | [A second replacement, or one that was wiped after a summary, had the wrong orders pinned](bug-a-second-replacement-had-the-wrong-pins.md) |
| wrong answer | [A stream gave a deleted group's texts, twice](bug-a-stream-gave-a-deleted-groups-texts.md) |
| wrong answer | [A tap that a removal for cause has undone is still called applied](bug-a-stale-tap-is-called-applied.md) |
| wrong answer | [A wiped or restored reader is shown its messages again](bug-a-wiped-reader-is-shown-things-again.md) |
| wrong answer | [A wiped sender did not follow a message that its only holder was withholding](bug-a-wiped-sender-missed-a-withheld-message.md) |
| wrong answer | [A wiped sender's log lacked the answers to its orders](bug-a-wiped-senders-log-lacked-answers.md) |
| wrong answer | [A wiped sender's new messages did not follow the old ones that it had got back behind a gap](bug-a-sender-did-not-follow-its-own-messages-behind-a-gap.md) |
| wrong answer | [A withdrawal missed a correction that still waited](bug-a-withdrawal-missed-a-waiting-correction.md) |
| wrong answer | [A withdrawal or an "unable" expired before its order](bug-a-withdrawal-expired-before-its-order.md) |
| wrong answer | [ATAK drops a quiet feed](bug-atak-drops-a-quiet-feed.md) |
| wrong answer | [ATAK shows a member who is off as fresh](bug-atak-shows-a-member-who-is-off-as-fresh.md) |
| wrong answer | [After a lost disk, a node that was short of room named every member as unheard](bug-a-short-disk-blamed-members-who-had-answered.md) |
| wrong answer | [After a lost disk, a retry key took another text and refused its own](bug-a-retry-key-was-forgotten-with-the-disk.md) |
| wrong answer | [After a restore, a new name or time to keep lost to another member's older one](bug-anothers-old-choice-beat-a-new-one.md) |
| wrong answer | [After a restore, a new name, time to keep or choice of admins lost to the user's older one](bug-an-old-choice-beat-a-new-one.md) |
| wrong answer | [After a second revocation, a member who had been away removed rightful guests](bug-a-second-revocation-put-out-rightful-guests.md) |
| wrong answer | [After a wipe, blocking someone again left every group to which they had once invited the user](bug-a-block-after-a-wipe-left-old-groups.md) |
| wrong answer | [After two people had deleted a group and come back, nothing that one wrote entered the other's inbox](bug-a-deleted-message-was-waited-for.md) |
| wrong answer | [An acknowledgement was confirmed and never sent](bug-an-acknowledgement-was-swallowed.md) |
| wrong answer | [An admin who invited a refused guest was put out by a removal that it had refused](bug-a-refused-guest-put-out-the-admin.md) |
| wrong answer | [An expired "unable" left "acknowledged" standing](bug-an-expired-unable-left-acknowledged.md) |
| wrong answer | [An expired brief stays at a joiner](bug-an-expired-brief-stays-at-a-joiner.md) |
| wrong answer | [An honest former member's messages were marked, if their device had been started over 16 times](bug-a-removal-spoke-for-sixteen-random-runs.md) |
| wrong answer | [An honest member behind a thin link was taken for a liar, and messages were shown out of order](bug-a-slow-holder-was-taken-for-a-liar.md) |
| wrong answer | [An honest member was reported to have tried to remove someone](bug-removal-replayed-from-another-group.md) |
| wrong answer | [An honest member's messages were marked as possibly a thief's](bug-an-honest-member-was-marked.md) |
| wrong answer | [An image wrote before its own older message, since the holder was found down just after it was heard](bug-a-holder-who-was-heard-was-found-down.md) |
| wrong answer | [An invitation stayed applied while its guest was kept out](bug-an-outweighed-invitation-stayed-applied.md) |
| wrong answer | [An invitation was called applied, though its guest had had that seat and left](bug-an-invitation-was-for-a-seat-that-had-ended.md) |
| wrong answer | [An officer's slow clock puts out guests from before the loss](bug-an-officers-slow-clock-puts-out-guests.md) |
| wrong answer | [An old "unable" beat a later acknowledgement](bug-an-old-unable-beat-a-later-acknowledgement.md) |
| wrong answer | [An old acknowledgement never reached a sender who had lost its disk, nor any from someone who then left](bug-acknowledgements-were-lost.md) |
| wrong answer | [An old ledger accused a later joiner](bug-an-old-ledger-accused-a-later-joiner.md) |
| wrong answer | [An old message of a member who was back was marked, if its remover had joined after it](bug-an-old-message-of-a-member-who-is-back-was-marked.md) |
| wrong answer | [An order that nobody had tapped could pass for acknowledged](bug-order-passed-for-acknowledged.md) |
| wrong answer | [An order that was acknowledged while it was marked was pinned for good](bug-an-acknowledged-order-was-pinned-for-good.md) |
| wrong answer | [An ordinary removal lost an acknowledgement](bug-a-removal-lost-an-acknowledgement.md) |
| wrong answer | [Answers missed a sender who was out](bug-answers-missed-a-sender-who-was-out.md) |
| wrong answer | [At 35% loss, a member said `schism` for 24 s though there was no other side](bug-a-false-schism-on-very-lossy-links.md) |
| wrong answer | [At the end of a chain, a message that everyone had was never called saved](bug-never-saved-at-the-end-of-a-chain.md) |
| wrong answer | [Backups failed when they were needed](bug-backups-failed-when-needed.md) |
| wrong answer | [During a schism, nodes removed people whom no person asked them to](bug-a-schism-removes-people-unasked.md) |
| wrong answer | [Five more small faults in the clients](bug-five-more-untruths-in-the-clients.md) |
| wrong answer | [Four small untruths in the clients](bug-four-small-untruths-in-the-clients.md) |
| wrong answer | [Four wrong answers after a device was lost](bug-four-wrong-answers-after-a-loss.md) |
| wrong answer | [Giving up an expired message kept earlier ones, which were there, out of the inbox](bug-a-later-gap-hid-earlier-messages.md) |
| wrong answer | [Half a position was taken for a place](bug-half-a-position-is-taken-for-a-place.md) |
| wrong answer | [In an old group, a wiped member marked all messages of someone who had left long ago, and had no name for them](bug-a-wiped-member-marked-an-old-leaver.md) |
| wrong answer | [No tap cleared an order](bug-an-order-could-not-be-cleared.md) |
| wrong answer | [Nobody was told of a store that was set aside](bug-nobody-was-told-of-a-store-set-aside.md) |
| wrong answer | [Old messages lost their sender's name](bug-old-messages-lost-their-senders-name.md) |
| wrong answer | [Readers sort a restored sender's message differently](bug-readers-sort-a-restored-senders-message-differently.md) |
| wrong answer | [Removals that had fallen were told again at each later invitation](bug-a-fallen-removal-was-told-again.md) |
| wrong answer | [Seven more small untruths in the clients](bug-seven-more-untruths-in-the-clients.md) |
| wrong answer | [Someone who had left was put back for good, and a new name was lost, if admins were chosen meanwhile](bug-a-leave-was-undone-by-admins.md) |
| wrong answer | [Someone who was out kept to a side that was gone](bug-someone-out-kept-to-a-side-that-was-gone.md) |
| wrong answer | [The 17th message that waited for one predecessor stayed *ahead*](bug-the-17th-follower-stayed-ahead.md) |
| wrong answer | [The API's document gave a number too small a format, and its fuzzer failed now and then](bug-api-document-gave-too-small-a-format.md) |
| wrong answer | [The app gave a member's old name in every group that was not open](bug-the-app-kept-an-old-name.md) |
| wrong answer | [The app reversed a restored sender's messages, though the inbox was right](bug-app-reversed-a-restored-senders-messages.md) |
| wrong answer | [The browser's fix overrode a typed position](bug-a-typed-position-is-overridden.md) |
| wrong answer | [The count of messages to come fell to nothing while all were still to come](bug-a-backlog-was-counted-as-nothing.md) |
| wrong answer | [The log and the export lack a marker's kind](bug-the-log-and-the-export-lack-a-markers-kind.md) |
| wrong answer | [The log forgot who did not answer](bug-the-log-forgot-who-did-not-answer.md) |
| wrong answer | [The app's wrong answers at 0.3.0: P1 to P15, and others](the-apps-second-round.md) |
| wrong answer | [The log gave acknowledgers out of order](bug-acknowledgers-were-out-of-order.md) |
| wrong answer | [The log gives private messages as to everyone](bug-the-log-gives-private-messages-as-to-everyone.md) |
| wrong answer | [The node's own wrong answers: a suspend, a full disk, a wrong clock, two devices, names](bug-the-nodes-own-wrong-answers.md) |
| wrong answer | [The page did not notice a paused node, and what was sent vanished from it](bug-the-page-missed-a-paused-node.md) |
| wrong answer | [The page failed in silence](bug-page-failed-in-silence.md) |
| wrong answer | [The page on the API said things that were not so](bug-api-page-said-untrue-things.md) |
| wrong answer | [The register lacked keys that were signed](bug-the-register-lacked-signed-keys.md) |
| wrong answer | [The removal of the last other member was called settled, though no other disk had it](bug-the-last-members-removal-was-called-settled.md) |
| wrong answer | [Those who joined a side as it fell stayed in it for good, and their rosters and words were wrong](bug-a-removal-was-applied-and-still-listed.md) |
| wrong answer | [Those who were out kept a ledger that nobody went by, and said untrue things of their updates](bug-those-who-were-out-kept-a-dead-ledger.md) |
| wrong answer | [Turning expiry off left a sender *ahead* for ever](bug-turning-expiry-off-left-a-sender-ahead.md) |
| wrong answer | [Two messages of one run were shown out of order](bug-a-chain-dropped-its-own-end.md) |
| wrong answer | [Two nodes had one message at different clocks](bug-two-nodes-had-one-message-at-different-clocks.md) |
| wrong answer | [Two who had been removed made a third side of their stale ledgers](bug-two-who-were-out-made-a-third-side.md) |
| wrong answer | [What a member wrote at a start was called unsent, because they had once been removed](bug-what-was-written-at-a-start-was-unsent.md) |
| wrong answer | [What arrived behind a dialog was marked read](bug-what-arrived-behind-a-dialog-was-read.md) |
| wrong answer | [When a lost device's rightful guest left, everyone whom that guest had invited was removed](bug-a-rightful-guests-leave-put-out-its-guests.md) |
| wrong answer | [With admins, members stayed in different epochs for good, and all said "member"](bug-members-stayed-apart-with-admins.md) |
| wrong answer | [`6:00:00` was read as six hours ago](bug-six-oclock-was-six-hours-ago.md) |
| wrong answer | [`read --last 1` printed nothing](bug-read-last-printed-nothing.md) |
| wrong answer | [`tidewater read` never took back its word that a message was not sent](bug-read-never-took-back-not-sent.md) |
| wrong answer | [A deleted draft was sent anew without its file](bug-a-deleted-draft-was-sent-without-its-file.md) |
| wrong answer | [A forward put back a marker that was taken off](bug-a-forward-put-back-a-marker-that-was-taken-off.md) |
| wrong answer | [The log left a replacement out of a saved message's holders](bug-a-saved-event-lost-a-replacement.md) |
| wrong answer | [A wiped sender said that a leaver had never acknowledged](bug-a-wiped-sender-forgot-a-leavers-answer.md) |
| wrong answer | [A withdrawal expired before the correction that it ended](bug-a-withdrawal-expired-before-a-correction.md) |
| wrong answer | [An alarm that had waited in a page did not ring](bug-an-alarm-that-had-waited-in-a-page-did-not-ring.md) |
| wrong answer | [An answer that was given while its order's sender was out never crossed by mail](bug-an-answer-never-crossed-by-mail.md) |
| wrong answer | [An export had messages twice](bug-an-export-had-messages-twice.md) |
| wrong answer | [An unsent forward went out with words that had been withdrawn](bug-an-unsent-forward-had-withdrawn-words.md) |
| crash | [On a full disk, the first start after an upgrade or a restore failed](bug-no-start-on-a-full-disk-after-a-restore.md) |
| hang | [An upgraded gate carried no mail](bug-an-upgraded-gate-carried-no-mail.md) |
| hang | [An outsider learned again of a revocation that had been taken back](bug-an-outsider-relearned-a-revocation.md) |
| hang | [After a ruling an outsider was asked about the victim for good](bug-a-ruled-victim-was-in-question-for-good.md) |
| hang | [After a lost disk a node waited for one leaver who was off](bug-a-wiped-node-waited-for-one-leaver.md) |
| hang | [A box whose store was set aside opened its gate, and carried no mail](bug-a-damaged-box-stopped-carrying.md) |
| hang | [A card named the router only for a moment](bug-a-card-forgot-the-router.md) |
| hang | [One row that won't decode stops the whole node](bug-one-row-that-wont-decode-stops-the-whole-node.md) |
| hang | [A full node never made room, though four others held every file](bug-a-full-keeper-never-made-room.md) |
| hang | [A group of three that lost a member refused every send after 23 hours](bug-a-dead-member-fills-the-outbox.md) |
| hang | [A lying member could keep a restarted node from sending until its user acted](bug-a-liar-holds-up-a-restart.md) |
| hang | [A member signed merges without end](bug-merges-without-end.md) |
| hang | [A member that is wiped and moved at once does not get back by itself](bug-a-wiped-and-moved-member-is-not-found.md) |
| hang | [A new device whose first start had failed was taken for a wiped one for good](bug-a-failed-first-start-made-a-device-wiped.md) |
| hang | [A node that had deleted a group gave no answer, so a wiped member waited for it for ever, and it missed what it was owed](bug-a-deleted-group-gave-no-answer.md) |
| hang | [A node that starts with no known member in reach sends nothing, though others list someone who is](bug-a-start-with-no-known-member-in-reach.md) |
| hang | [A past in short stretches made a node's requests and writes grow without bound](bug-short-stretches-made-long-requests.md) |
| hang | [A replacement's receipt saved nothing](bug-a-replacements-receipt-saved-nothing.md) |
| hang | [A stranger hung any node for good with 4 KB](bug-stranger-hangs-a-node.md) |
| hang | [A stranger stopped a node from sending in all its groups, with 2 KB a second](bug-stranger-stops-sending.md) |
| hang | [A stranger took 2.5 GB of a node's memory with 2 MB, at every start](bug-chain-of-heirs-exhausts-memory.md) |
| hang | [A stranger's hellos were kept whole, outside any bound](bug-hellos-kept-their-lists.md) |
| hang | [A task could die unnoticed](bug-a-task-died-unnoticed.md) |
| hang | [A way that grew 20 ms longer was taken for a full buffer](bug-longer-way-taken-for-a-full-buffer.md) |
| hang | [The feed for ATAK refused TLS 1.2](bug-the-feed-refused-tls-1-2.md) |
| hang | [No step told of the question about a report of 0.1.0](bug-an-upgrade-step-for-old-reports-was-missing.md) |
| hang | [A kit that was lost could not be made again](bug-a-lost-kit-could-not-be-made-again.md) |
| hang | [A backup could not be restored for the service](bug-a-restore-for-the-service-could-not-be-read.md) |
| hang | [A wiped member of a large group listed shelves for ever, and fetched nothing](bug-wiped-member-listed-shelves-for-ever.md) |
| hang | [A wiped member of a large group, or a roll call, could miss the one relay for over a minute](bug-a-lot-missed-the-one-relay.md) |
| hang | [A wiped node never tried the one member who heard an outpost](bug-a-silent-guide-was-never-tried.md) |
| hang | [A wiped node's message waited for minutes, since it could not find a member whom only one other heard](bug-a-wiped-node-never-found-an-outpost.md) |
| hang | [Acknowledgements and roll calls did not cross the one link between two camps](bug-acknowledgements-did-not-cross-a-bridge.md) |
| hang | [After a long split, one removal was made and undone for minutes](bug-unasked-removals-came-and-went.md) |
| hang | [After a plain restart, accepted messages were never sent](bug-restart-never-sent.md) |
| hang | [An update that was made beside a month of history was never taken](bug-an-update-beside-a-month-of-history-was-never-taken.md) |
| hang | [Camps never agreed by mail after a choice of admins, or an officer's return](bug-camps-never-agreed-by-mail.md) |
| hang | [One bad sector in the tally or the journal kept a node from starting](bug-a-bad-sector-stopped-the-start.md) |
| hang | [One busy group kept the page from sending in any other](bug-a-busy-group-held-up-the-page.md) |
| hang | [Something was kept in memory of people who had left long ago](bug-those-who-left-long-ago-stayed-in-memory.md) |
| hang | [Soundings kept a deep queue full for good](bug-probes-keep-a-deep-queue-full.md) |
| hang | [Strangers could keep out a colleague's invitation that a summary stood for](bug-strangers-keep-out-an-old-invitation.md) |
| hang | [Strangers' groups took gigabytes, and kept out colleagues' invitations](bug-strangers-groups-escape-their-bounds.md) |
| hang | [Strangers' pages took a node's time beyond their ration](bug-signatures-were-not-rationed.md) |
| hang | [Two nodes acknowledged each other's acks for ever](bug-acks-acknowledged-for-ever.md) |
| hang | [Visits stalled on jitter, or were too short to write](bug-visits-that-never-got-to-write.md) |
| hang | [With six tabs open, urgent messages and sends took over ten seconds](bug-six-tabs-held-up-the-page.md) |
| hang | [A deleted group's files filled their sender's share again after a new invitation](bug-a-new-invitation-filled-the-share-again.md) |
| hang | [A file that was passed over in a request was never fetched from the box](bug-a-request-passed-over-files-in-the-box.md) |
| hang | [An old desk took an upgraded phone back, and its app no longer opened](bug-an-old-desk-took-a-phone-back.md) |
| hang | [A false site outlasts its author's removal](bug-a-false-site-outlasts-its-authors-removal.md) |
| lateness | [A joiner of a very old group fetched nearly the same summary again and again](bug-the-past-came-with-too-many-summaries.md) |
| lateness | [A restarted node held back a removal for old messages](bug-removal-waits-for-old-messages.md) |
| lateness | [Small files that were sent just after a returner's invitation did not come unasked](bug-a-returners-first-files-stayed-absent.md) |
| lateness | [A stranger held up the backlog of a node's real groups](bug-stranger-put-its-keys-first.md) |
| lateness | [One dead holder stopped all keyed messages after a lost disk](bug-one-dead-holder-stopped-keyed-messages.md) |
| lateness | [A wiped member of a large group was found only after 12 s, when one other member was running](bug-a-wiped-member-of-a-silent-group-is-found-late.md) |
| lateness | [A wiped member waited for a knock that came once in many seconds](bug-wiped-member-waits-for-a-knock.md) |
| lateness | [After a storm of updates, a removal by someone who took part reached nobody for over a minute](bug-a-removal-waited-behind-a-storm.md) |
| lateness | [Devices that had been off for a month wrote unreadable sticks](bug-shelved-devices-wrote-unreadable-sticks.md) |
| lateness | [Files and groups that were turned away were not asked for again](bug-what-was-turned-away-was-not-asked-for-again.md) |
| lateness | [The fetch of a ledger's past waited for keys that only it could settle](bug-the-past-waited-for-the-keys-that-waited-for-it.md) |
| lateness | [The page on health asked hundreds of absent people before a member who was in reach](bug-health-asked-the-absent-first.md) |
| lateness | [When a jammer stopped, each member of a large group passed every message to every other](bug-a-flood-follows-a-jammer.md) |
| lateness | [A held guest was not told that nobody was left](bug-a-held-guest-was-not-told-that-nobody-was-left.md) |
| loss and wrong answer | [A copy of a running node's folder passed for sound, and lacked saved messages](bug-copy-of-a-running-folder-passed-for-sound.md) |
| other | [Outside an organisation, a kit's file was refused for a desk's group](bug-a-kits-file-was-refused-for-a-desks-group.md) |
| other | [The verdict blamed a second join of one seat](bug-verdict-blamed-a-second-join-of-one-seat.md) |
| other | [What the second fixes missed](bug-what-the-second-fixes-missed.md) |
| other | [The banner of a lone start is hard to read](bug-the-banner-no-member-has-answered-is-cut-off-on-a-phone.md) |
| other | [Three things in the app are hard to read](bug-parts-of-the-app-are-hard-to-read.md) |
| other | [What the rule for copies missed or broke](bug-what-the-rule-for-copies-missed.md) |
| other | [A thief's acknowledgement counted after the revocation](bug-a-thiefs-acknowledgement-counted.md) |
| other | [An upgrade revived an old report of a loss, and held messages](bug-an-upgrade-revived-a-report-of-a-loss.md) |
| other | [A member who was wiped was not offered the thief's victims](bug-a-wiped-member-was-offered-no-victims.md) |
| other | [A browser test failed now and then, because the fault that it set never happened](bug-a-test-lost-its-hold-on-the-page.md) |
| other | [A replacement ended a direct conversation](bug-a-replacement-ended-a-direct-conversation.md) |
| other | [An officer who is in no group is none after a lost disk](bug-a-wiped-officer-in-no-group-is-none.md) |
| other | [An urgent message did not ring if it came before the page had found its place in a new log](bug-an-urgent-message-did-not-ring-after-a-lost-disk.md) |
| other | [On a revoked device, `status` and `doctor` did not say so](bug-a-revoked-device-did-not-say-so.md) |
| other | [The check of the promises lost a race to fill a disk](bug-the-check-lost-a-race-to-fill-a-disk.md) |
| other | [The check of the promises took a commit by the clock for unrest](bug-the-check-took-a-timed-commit-for-unrest.md) |
| other | [The replacement of an unconfirmed replacement was not offered](bug-a-second-replacement-was-not-offered.md) |
| other | [`provision` left people out after an open quotation mark](bug-an-open-quotation-mark-hid-people.md) |
| other | [`provision` still left people out after a quotation mark](bug-a-quotation-mark-still-hid-people.md) |
| other | [A message was reported as sent after a removal, and the removed member read it](bug-a-message-was-reported-as-sent-after-a-removal-and-the-removed-member-read-it.md) |
| other | [A returner wrote to someone who had been removed a second before](bug-a-returner-wrote-to-someone-who-had-been-removed-a-second-before.md) |
| other | [A returner's assents queued behind four copies of its ledger](bug-a-returners-assents-queued-behind-its-ledger.md) |
| other | [Firefox reported a fault when another tab took the node over](bug-firefox-reported-an-answer-that-broke-off.md) |
| security and hang | [Any stranger could stop the app, and take the node to 1.2 GB](bug-stranger-stopped-the-app.md) |
| security and hang | [Callers without a token filled the memory, and kept a phone out](bug-callers-without-a-token-kept-a-phone-out.md) |
| wrong answer and loss | [A failed read was answered as the truth, and took messages out of the app for good](bug-failed-read-was-answered-as-the-truth.md) |
| wrong answer, of a test | [A browser test failed now and then, because it raced with a commit](bug-a-browser-test-raced-with-a-commit.md) |
| wrong answer, of a test | [A browser test now and then found English on a Spanish screen](bug-english-on-a-spanish-screen.md) |
| wrong answer, of a test | [A test of the drill failed now and then, because its port was taken](bug-a-test-lost-its-port.md) |
| wrong answer, of the checker | [The check of the promises dated a disk's events by those of a copy](bug-the-check-dated-events-by-a-copy.md) |
| wrong answer, of the checker | [The check of the promises dates a retried refresh from the retry, and calls a true word untrue](bug-the-check-dates-a-refresh-from-its-retry.md) |
| wrong answer, of the checker | [The check of the promises took the holders of a later removal for witnesses of a lost one](bug-the-check-took-a-later-removal-for-a-lost-one.md) |
| wrong answer, of the checker | [The drill could not read an unknown remover](bug-the-drill-could-not-read-an-unknown-remover.md) |
| wrong answer, of the checker | [The swarm called a seed stuck that ended with a wrong answer](bug-stuck-seed-hides-a-wrong-answer.md) |
| wrong answer, of the checker | [The verdict blamed a draft that was rightly sealed for someone who had joined again](bug-verdict-blamed-a-draft.md) |
| wrong answer, of the checker | [The verdict called a true answer false, from a node that was joining again](bug-verdict-holds-a-joiner-to-its-old-epoch.md) |
| wrong answer, of the checker | [The verdict called a true word untrue, when its starter was back in the group within the same sync](bug-verdict-misread-a-word-beside-a-return.md) |
| wrong answer, of the checker | [The verdict calls a group calm in the middle of a split](bug-verdict-calls-a-split-group-calm.md) |
| wrong answer, of the checker | [The verdict excused a node that had lost its disk whenever its witness was out of reach](bug-verdict-excused-a-lost-disk.md) |
| wrong answer, of the checker | [The verdict held a sender to a removal that its user had withdrawn](bug-verdict-missed-a-withdrawal.md) |
| wrong answer, of the checker | [The verdict held one side of a split to the seats of the other](bug-verdict-counted-seats-across-a-split.md) |
| wrong answer, of the checker | [The verdict judges a removal by the one side whose address its starter must know](bug-verdict-judges-a-word-by-the-side-whose-address-is-known.md) |
| wrong answer, of the checker | [The verdict missed a removal on a side that had only later joiners left](bug-verdict-missed-a-removal-on-a-side-of-later-joiners.md) |
| wrong answer, of the checker | [The verdict took a new removal for one that had fallen](bug-verdict-took-a-new-removal-for-the-old.md) |
| lateness | [One marked message could fill a thin link for a minute](bug-one-marked-message-jams-a-thin-link.md) |
| hang | [Nobody could confirm a replacement whose lost device's removal had no date](bug-nobody-could-date-a-lost-devices-removal.md) |
| hang | [The 65th handover of a file is never saved](bug-the-65th-handover-of-a-file-is-never-saved.md) |
| security | [One puppet opened the group of an only admin](bug-a-puppet-opened-a-sole-admins-group.md) |
| wrong answer | [Confirming a replacement took back its owner's acknowledgement](bug-a-confirmation-took-back-an-acknowledgement.md) |
| security | [Two accused members acquitted each other](bug-the-accused-acquitted-each-other.md) |
| wrong answer | [An admin whose maker had left was lost at a heal](bug-a-leavers-appointment-was-lost.md) |
| lateness | [Small files stayed absent after their messages were cleared](bug-a-cleared-messages-file-stayed-absent.md) |
| lateness | [A keyed message waited 180 s although a holder was in reach](bug-a-keyed-message-waited-with-a-holder-in-reach.md) |
| wrong answer | [A retry's event changed under its cursor](bug-a-retrys-event-changed-under-its-cursor.md) |
| wrong answer | [A newcomer's word to a returner kept older members from giving theirs](bug-a-newcomers-word-kept-older-members-silent.md) |
| wrong answer | [What was marked for all others counted for a sender who was out and back in one split](bug-a-returner-asked-too-soon-about-its-own-messages.md) |
| wrong answer | [A map shows 2,000 markers at most, and does not say so](bug-a-map-shows-two-thousand-markers.md) |
| wrong answer | [A file that was replaced came back](bug-a-file-that-was-replaced-came-back.md) |
| wrong answer | [Sharing a remainder skipped what came during the tap](bug-sharing-a-remainder-skipped-what-came-during-the-tap.md) |
| security | [Bringing back the only admin after a ruling opened the group](bug-a-ruling-opened-a-victims-group.md) |
| security | [A new device that had been expelled was offered as a replacement](bug-an-expelled-new-device-was-offered.md) |

## Open, and once said to have no fix

For most of these, the argument covers only rules that ask nobody and delay nothing.

| kind | bug |
|---|---|
| security | [A liar who lists no real member can pose as the group to a node with no ledger](bug-liar-poses-as-the-group.md) |
| security | [A removed member can remove others through one who has not heard](bug-removed-member-acts-through-the-unaware.md) |
| security | [A restored node does not wait for a witness of whom nobody in reach has heard](bug-witness-that-nobody-has-heard-of.md) |
| security | [A revocation misses, or hits a rightful guest, where no member in reach can know better](bug-revocation-needs-a-witness.md) |
| security | [A user who passes over the only witness writes to the removed member](bug-witness-was-passed-over.md) |
| security | [An image that nothing gives away seals for someone whom it had removed](bug-image-that-nothing-gives-away.md) |
| security | [The thief of a revoked officer can revoke others, until the organisation's key rules](bug-revoked-officer-revokes-others.md) |
| security | [Two members together can get round the admins](bug-two-members-get-round-the-admins.md) |
| loss | [A holder can lose its disk between its receipt and the word *saved*](bug-a-holder-dies-after-its-receipt.md) |
| loss | [Two lying members can make a message saved that they do not hold](bug-false-receipts.md) |
| hang | [A group stays two if one side removes everyone while the other chooses admins](bug-admins-chosen-while-one-removes-all.md) |
| hang | [Two sides that have removed each other stay two groups](bug-a-long-split-ends-in-a-schism.md) |

## By ID

Of these 620 IDs, 475 are fixed, 52 partly fixed and 91 open, and 2 were no bugs. A few bugs were found twice, and have two.

| letter | found by |
|---|---|
| K | a reading of the documents, the tests and the journal |
| R | an outside check of a record of requests under faults |
| S | an outside test of the core under stress |
| C | an outside test of the clients |
| O | an outside test of the operator's tools |
| F | an outside test of typed input, files and formats |
| G | an outside test of the desk and lost devices |
| A | an outside test of the app |
| V | a review of the design |
| X | the check of the promises |
| N | an outside test of the core with admins, organisations and mail |
| P | an outside test of the phones and the app |
| B | an outside test of the operator's tools, mail and disks |
| D | an outside test of the fixes to copies and files |
| L | an outside test of the fixes to mail, copies and answers |
| U | an outside test of clients and connectors |
| E | an outside test of the fixes to answers |
| H | an outside test of the fixes to positions, copies, rosters and short wakes |
| M | an outside test of fixes |
| J | an outside test of fixes |
| Q | a second outside check of a record of requests |
| W | an outside test of the operator's tools |
| Y | an outside test of fixes |
| Z | an outside test of fixes |
| I | later outside tests and simulations, as each file says |

| ID | state | bug |
|---|---|---|
| K1 | partly fixed | [One thin link that many shared stayed full of the nodes' own talk, and messages were never shown](bug-a-thin-link-stayed-jammed.md); [A crowd's own soundings kept its air full for good](bug-soundings-kept-the-air-full.md) |
| K2 | partly fixed | [A member is stranded if every disk with the updates that it missed is lost](bug-a-past-that-no-disk-has.md) |
| K3 | partly fixed | [A replacement never got a message that was written on a thief's fallen branch](bug-an-heir-never-asked-the-sender.md) |
| K4 | open | [An old commit was passed on as new, and saved messages never reached the other site](bug-an-old-commit-was-passed-on-as-new.md) |
| K5 | open | [A holder can lose its disk between its receipt and the word *saved*](bug-a-holder-dies-after-its-receipt.md) |
| K6 | open | [Two lying members can make a message saved that they do not hold](bug-false-receipts.md) |
| K7 | open | [Three keepers together can end a file](bug-three-keepers-together-can-end-a-file.md) |
| K8 | partly fixed | [A flipped bit or a wiped page at the journal's end dropped confirmed messages](bug-flipped-bit-dropped-a-confirmed-message.md) |
| K9 | partly fixed | [One bad page or bit on a phone undid writes in silence, stopped it for good, or destroyed its identity](bug-one-bad-page-on-a-phone.md) |
| K10 | partly fixed | [Some records are on one disk only](bug-some-records-are-on-one-disk-only.md) |
| K11 | no bug | [The advice for a refused folder could cost a group its history](bug-the-advice-for-an-upgrade-lost-the-history.md) |
| K12 | fixed | [Correcting a caption kept its file from handovers and forwards](bug-a-corrected-caption-lost-its-file.md) |
| K13 | open | [Only a removed sender's draft is left](bug-only-a-removed-senders-draft-is-left.md) |
| K20 | fixed | [A message was reported as sent after a removal, and the removed member read it](bug-a-message-was-reported-as-sent-after-a-removal-and-the-removed-member-read-it.md) |
| K21 | no bug | [A returner wrote to someone who had been removed a second before](bug-a-returner-wrote-to-someone-who-had-been-removed-a-second-before.md) |
| K22 | fixed | [A message can come ahead of a removal that your device does not wait for](bug-a-message-can-come-ahead-of-a-removal-that-your-device-does-not-wait-for.md) |
| K23 | open | [Two members can have a returner write to their guest](bug-two-members-can-have-a-returner-write-to-their-guest.md) |
| K24 | partly fixed | [An image that nothing gives away seals for someone whom it had removed](bug-image-that-nothing-gives-away.md) |
| K25 | partly fixed | [A backup that was put back let an unpaired phone in again](bug-a-backup-paired-a-stolen-phone-again.md) |
| K26 | open | [An image that nothing gives away seals for someone whom it had removed](bug-image-that-nothing-gives-away.md) |
| K27 | open | [An image can be talked out of listening](bug-an-image-can-be-talked-out-of-listening.md) |
| K28 | open | [A restored node does not wait for a witness of whom nobody in reach has heard](bug-witness-that-nobody-has-heard-of.md) |
| K29 | open | [A user who passes over the only witness writes to the removed member](bug-witness-was-passed-over.md) |
| K30 | fixed | [A guest who declined a group erased the second copy of a settled removal](bug-a-declined-group-took-a-settled-removal.md) |
| K31 | fixed | [A settled removal falls if all who hold it are removed first](bug-a-settled-removal-can-fall.md) |
| K32 | partly fixed | [Nothing waits for the question about the other side](bug-nothing-waits-for-the-question-about-the-other-side.md) |
| K33 | open | [A liar who lists no real member can pose as the group to a node with no ledger](bug-liar-poses-as-the-group.md) |
| K34 | open | [A newcomer trusts a removed member's puppet that withholds the past](bug-a-newcomer-trusts-a-removed-members-puppet-that-withholds-the-past.md) |
| K35 | partly fixed | [A removed member who reaches a newcomer first keeps them](bug-a-removed-member-who-reaches-a-newcomer-first-keeps-them.md) |
| K36 | open | [A removed member can remove others through one who has not heard](bug-removed-member-acts-through-the-unaware.md) |
| K37 | partly fixed | [Someone who was removed without cause can put members out](bug-someone-who-was-removed-without-cause-can-put-members-out.md) |
| K38 | open | [Two members together can get round the admins](bug-two-members-get-round-the-admins.md) |
| K39 | partly fixed | [Anyone with a group's ID could fetch its ledger](bug-a-stranger-could-fetch-the-ledger.md) |
| K40 | open | [The thief of a revoked officer can revoke others, until the organisation's key rules](bug-revoked-officer-revokes-others.md) |
| K41 | open | [One slow clock left a thief's guest in, if the notice was late or the others had been started again](bug-a-slow-clock-and-a-late-notice-left-a-puppet-in.md) |
| K42 | partly fixed | [A revocation misses, or hits a rightful guest, where no member in reach can know better](bug-revocation-needs-a-witness.md) |
| K43 | open | [An officer and one member can read anyone's history](bug-an-officer-and-one-member-can-read-anyones-history.md) |
| K44 | partly fixed | [An officer who has signed 256 notices can revoke nobody](bug-officer-runs-out-of-notices.md) |
| K45 | partly fixed | [One memory that is run twice uses a key twice](bug-one-memory-that-is-run-twice-uses-a-key-twice.md) |
| K46 | partly fixed | [Setting up a phone trusts the Wi-Fi and the desk](bug-setting-up-a-phone-trusts-the-wi-fi-and-the-desk.md) |
| K47 | partly fixed | [Anyone with your card can have your node call any address](bug-anyone-with-your-card-can-have-your-node-call-any-address.md) |
| K48 | open | [A removed member gets the position of a member who hears nobody else](bug-a-removed-member-gets-the-position-of-a-member-who-hears-nobody-else.md) |
| K50 | partly fixed | [A schism can go unreported for minutes](bug-a-schism-can-go-unreported-for-minutes.md) |
| K51 | fixed | [A fallen removal is called applied for a while](bug-a-fallen-removal-is-called-applied-for-a-while.md) |
| K52 | open | [In a schism, a removal was called applied, and the other side listed both its starter and its person](bug-a-removal-held-only-on-one-side.md) |
| K53 | open | [Words flip while a long split heals](bug-words-flip-while-a-long-split-heals.md) |
| K54 | partly fixed | [Someone who was out kept to a side that was gone](bug-someone-out-kept-to-a-side-that-was-gone.md) |
| K55 | fixed | [An invitation stayed applied while its guest was kept out](bug-an-outweighed-invitation-stayed-applied.md) |
| K56 | partly fixed | [After a lost disk, a sender's old messages can be shown after its new ones if no holder was in reach](bug-order-when-no-holder-is-in-reach.md) |
| K57 | partly fixed | [After a lost disk, a sender was shown out of order if the holders of its last message had left](bug-a-senders-only-holders-had-left.md) |
| K58 | open | [The mark *ahead* stays for good if an earlier message is lost with every disk](bug-the-mark-ahead-stays.md) |
| K59 | fixed | [A retry can be shown twice](bug-a-retry-can-be-shown-twice.md) |
| K60 | fixed | [An old "unable" beat a later acknowledgement](bug-an-old-unable-beat-a-later-acknowledgement.md) |
| K61 | fixed | [A returner marks someone's last messages](bug-a-returner-marks-someones-last-messages.md) |
| K62 | open | [A restored node's leave put out everyone whom it had invited since the backup](bug-a-leave-from-a-backup-put-out-its-guests.md) |
| K63 | open | [An officer's slow clock puts out guests from before the loss](bug-an-officers-slow-clock-puts-out-guests.md) |
| K64 | partly fixed | ["Refused" can turn into "applied"](bug-refused-can-turn-into-applied.md) |
| K65 | open | [A schism or `stranded` can be feigned](bug-a-schism-or-stranded-can-be-feigned.md) |
| K66 | fixed | [Rosters gave seats and offices that the sheet did not](bug-rosters-gave-what-the-sheet-did-not.md) |
| K67 | fixed | [The app says that a saved message can't be lost](bug-the-app-says-that-a-saved-message-cant-be-lost.md) |
| K68 | fixed | [The log gave acknowledgers out of order](bug-acknowledgers-were-out-of-order.md); [The page on health asked hundreds of absent people before a member who was in reach](bug-health-asked-the-absent-first.md) |
| K70 | partly fixed | [One thin link that many shared stayed full of the nodes' own talk, and messages were never shown](bug-a-thin-link-stayed-jammed.md); [A crowd's own soundings kept its air full for good](bug-soundings-kept-the-air-full.md) |
| K71 | partly fixed | [A wiped node behind a cut tried no relay for minutes](bug-a-wiped-node-behind-a-cut-tried-no-relay.md) |
| K72 | partly fixed | [Two sides that have removed each other stay two groups](bug-a-long-split-ends-in-a-schism.md); [The cure for a schism put out the side that followed it](bug-the-cure-for-a-schism-put-out-a-side.md) |
| K73 | open | [After a long split a group stays two until its users answer](bug-after-a-long-split-a-group-stays-two-until-its-users-answer.md) |
| K74 | fixed | [A guest who was cut off just after its invitation never joined](bug-a-guest-who-was-cut-off-never-joined.md) |
| K75 | open | [A split does not heal if one side has made more updates than a ledger holds](bug-a-split-of-months-does-not-heal.md) |
| K76 | open | [Members who have both moved never find each other](bug-members-who-have-both-moved-never-find-each-other.md) |
| K77 | open | [A node can wait for a tap before it sends](bug-a-node-can-wait-for-a-tap-before-it-sends.md) |
| K78 | fixed | [One row that won't decode stops the whole node](bug-one-row-that-wont-decode-stops-the-whole-node.md) |
| K79 | partly fixed | [A stranger can keep out another stranger's invitation](bug-strangers-fill-the-requests.md) |
| K80 | partly fixed | [Replayed handshakes keep new sessions from forming](bug-replayed-handshakes-keep-new-sessions-from-forming.md) |
| K81 | fixed | [A false site outlasts its author's removal](bug-a-false-site-outlasts-its-authors-removal.md) |
| K82 | open | [A tampered member can keep a joiner or a place waiting](bug-a-tampered-member-can-keep-a-joiner-or-a-place-waiting.md) |
| K83 | open | [Some long runs ended unexplained](bug-some-long-runs-ended-unexplained.md) |
| K84 | open | [Five fault tests fail with changes that are not merged](bug-five-fault-tests-fail-with-changes-that-are-not-merged.md) |
| K85 | open | [A member can hold up another's messages until a tap](bug-a-member-can-hold-up-anothers-messages-until-a-tap.md) |
| K86 | fixed | [Two yeses after a split left a group dead](bug-two-yeses-killed-a-group.md) |
| K90 | open | [The ten seconds are not shown at full size](bug-the-ten-seconds-are-not-shown-at-full-size.md) |
| K91 | open | [A group over 150 sites is slow](bug-a-group-over-150-sites-is-slow.md) |
| K92 | open | [Starting 50 of 1,000 nodes on one host misses the ten seconds](bug-starting-50-of-1000-nodes-on-one-host-misses-the-ten-seconds.md) |
| K93 | open | [A thin link with a queue of seconds stayed full for minutes, though every node braked](bug-a-deep-queue-stays-full.md) |
| K94 | open | [Two dozen members on one thin channel with a short queue can jam for minutes](bug-small-groups-jam-on-short-queues.md) |
| K95 | open | [On a very lossy link, a joiner entered its epoch seconds after all the others](bug-a-joiner-on-a-lossy-link-enters-late.md) |
| K96 | open | [Many nodes that are wiped together jam their own network](bug-many-wiped-together-jam-their-network.md) |
| K97 | open | [After a split, a single pair that came into reach took up to a minute](bug-one-pair-takes-a-minute.md) |
| K98 | open | [A split of one large subnet floods it with ARP](bug-a-split-of-one-large-subnet-floods-it-with-arp.md) |
| K99 | open | [With sleepers, messages can wait three minutes](bug-with-sleepers-messages-can-wait-three-minutes.md) |
| K100 | open | [The first message after a start can wait 10 to 20 s](bug-the-first-message-after-a-start-can-wait-10-to-20-s.md) |
| K101 | open | [A restored member of 450 took 18 s to reach the epoch](bug-a-restored-member-of-hundreds-caught-up-late.md) |
| K102 | open | [Saved messages took over 90 s to reach a member on the other side of a schism](bug-messages-cross-a-schism-late.md) |
| K103 | open | [Some fault tests hold only on their own seeds](bug-some-fault-tests-hold-only-on-their-own-seeds.md) |
| K104 | open | [Jitter slows a link far too much](bug-jitter-slows-a-link-far-too-much.md) |
| K105 | open | [A newcomer on lossy links waits 17 s to write](bug-a-newcomer-on-lossy-links-waits-17-s-to-write.md) |
| K106 | open | [On a busy host a heal takes 12 to 20 s](bug-on-a-busy-host-a-heal-takes-12-to-20-s.md) |
| K107 | partly fixed | [A member who only promises a file delays it by five minutes](bug-a-member-who-only-promises-a-file-delays-it-by-five-minutes.md) |
| R1 | fixed | [A change of shift erased every copy of a saved file](bug-deletions-left-fewer-than-three-copies.md) |
| R2 | fixed | [A change of shift erased every copy of a saved file](bug-deletions-left-fewer-than-three-copies.md) |
| R3 | fixed | [A slow clock made a message expire that was written to be kept for good](bug-a-slow-clock-made-a-waiting-message-expire.md) |
| R4 | fixed | [A backup turned "unable" into "acknowledged"](bug-a-backup-turned-unable-into-acknowledged.md) |
| R5 | fixed | [A withdrawal or an "unable" expired before its order](bug-a-withdrawal-expired-before-its-order.md) |
| R6 | fixed | [Answers missed a sender who was out](bug-answers-missed-a-sender-who-was-out.md) |
| R7 | fixed | [A withdrawal or an "unable" expired before its order](bug-a-withdrawal-expired-before-its-order.md); [An expired "unable" left "acknowledged" standing](bug-an-expired-unable-left-acknowledged.md) |
| R8 | fixed | [An acknowledgement was confirmed and never sent](bug-an-acknowledgement-was-swallowed.md) |
| R9 | fixed | [A retry of something that had been sent was refused](bug-a-retry-of-what-was-sent-was-refused.md) |
| R10 | fixed | [A message leaves out a member whom its sender lists](bug-a-message-leaves-out-a-member-whom-its-sender-lists.md) |
| R11 | fixed | [A retry after a wipe moved its message](bug-a-retry-after-a-wipe-moved-its-message.md) |
| R12 | fixed | [Readers sort a restored sender's message differently](bug-readers-sort-a-restored-senders-message-differently.md) |
| R13 | fixed | [Files and groups that were turned away were not asked for again](bug-what-was-turned-away-was-not-asked-for-again.md) |
| R14 | fixed | [A wiped sender's log lacked the answers to its orders](bug-a-wiped-senders-log-lacked-answers.md) |
| R15 | fixed | [A stream gave a deleted group's texts, twice](bug-a-stream-gave-a-deleted-groups-texts.md) |
| R16 | fixed | [A returner who had deleted the group gets no brief](bug-a-returner-who-had-deleted-the-group-gets-no-brief.md) |
| S1 | fixed | [A change of shift erased every copy of a saved file](bug-deletions-left-fewer-than-three-copies.md) |
| S2 | fixed | [Restarts kept lost keepers from being replaced](bug-restarts-put-off-audits.md) |
| S3 | fixed | [A later joiner's removal marks earlier messages](bug-a-later-joiners-removal-marks-earlier-messages.md) |
| S4 | fixed | [A replaced brief comes back](bug-a-replaced-brief-comes-back.md) |
| S5 | fixed | [Files and groups that were turned away were not asked for again](bug-what-was-turned-away-was-not-asked-for-again.md) |
| S6 | fixed | [After a split members can differ on the brief and on an order](bug-after-a-split-members-can-differ-on-the-brief-and-on-an-order.md) |
| S7 | fixed | [Short runs never counted towards expiry](bug-short-runs-never-counted-towards-expiry.md) |
| S8 | fixed | [A joiner's guest gets no brief](bug-a-joiners-guest-gets-no-brief.md) |
| S9 | fixed | [Trustees refused a keepsake that had been abridged](bug-a-full-keepsake-was-refused.md) |
| S10 | fixed | [Files and groups that were turned away were not asked for again](bug-what-was-turned-away-was-not-asked-for-again.md) |
| S11 | fixed | [What was written just after a removal counts for its sender alone](bug-a-late-word-counts-for-its-sender-alone.md) |
| C1 | fixed | [A withdrawal missed a correction that still waited](bug-a-withdrawal-missed-a-waiting-correction.md) |
| C2 | fixed | [With expiry, members had no mail key that could open anything](bug-expiry-left-members-with-no-mail-key.md) |
| C3 | fixed | [Tools gave seats to lost devices](bug-tools-seated-lost-devices.md) |
| C4 | fixed | [A member who is added again keeps what was withdrawn](bug-a-member-who-is-added-again-keeps-what-was-withdrawn.md) |
| C5 | fixed | [A deleted group froze the ATAK feed](bug-the-atak-feed-can-freeze.md) |
| C6 | fixed | [With expiry, members had no mail key that could open anything](bug-expiry-left-members-with-no-mail-key.md) |
| C7 | fixed | [A stream gave a deleted group's texts, twice](bug-a-stream-gave-a-deleted-groups-texts.md) |
| C8 | fixed | [An ordinary removal lost an acknowledgement](bug-a-removal-lost-an-acknowledgement.md) |
| C9 | fixed | [A replaced brief comes back](bug-a-replaced-brief-comes-back.md) |
| C10 | fixed | [An expired brief stays at a joiner](bug-an-expired-brief-stays-at-a-joiner.md) |
| C11 | fixed | [The log forgot who did not answer](bug-the-log-forgot-who-did-not-answer.md) |
| C12 | fixed | [A log can lack a join](bug-a-log-can-lack-a-join.md) |
| C13 | fixed | [A handover's small files never came by mail](bug-a-handovers-files-never-came-by-mail.md) |
| C14 | fixed | [A retry of something that had been sent was refused](bug-a-retry-of-what-was-sent-was-refused.md) |
| C15 | fixed | [A second "hide" can be dropped](bug-a-second-hide-can-be-dropped.md) |
| C16 | fixed | [Someone who has hidden stays on a map](bug-someone-who-has-hidden-stays-on-a-map.md) |
| C17 | fixed | [No tap cleared an order](bug-an-order-could-not-be-cleared.md) |
| C18 | fixed | [Keys that were shut out came back, and the token went astray](bug-keys-that-were-shut-out-came-back.md) |
| C19 | fixed | [Keys that were shut out came back, and the token went astray](bug-keys-that-were-shut-out-came-back.md) |
| C20 | fixed | [A deleted group's markers and files came back](bug-a-deleted-groups-markers-and-files-came-back.md) |
| C21 | fixed | [`read --last 1` printed nothing](bug-read-last-printed-nothing.md) |
| C22 | fixed | [Correcting a caption kept its file from handovers and forwards](bug-a-corrected-caption-lost-its-file.md) |
| C23 | fixed | [`6:00:00` was read as six hours ago](bug-six-oclock-was-six-hours-ago.md) |
| O1 | fixed | [`group admit` went by a group's name](bug-admit-went-by-a-groups-name.md) |
| O2 | fixed | [`group admit` went by a group's name](bug-admit-went-by-a-groups-name.md) |
| O3 | fixed | [Tools gave seats to lost devices](bug-tools-seated-lost-devices.md) |
| O4 | fixed | [A mistyped ID was "Revoked"](bug-a-mistyped-id-was-revoked.md) |
| O5 | fixed | [Keys that were shut out came back, and the token went astray](bug-keys-that-were-shut-out-came-back.md) |
| O6 | fixed | [Rosters gave seats and offices that the sheet did not](bug-rosters-gave-what-the-sheet-did-not.md) |
| O7 | fixed | [Backups failed when they were needed](bug-backups-failed-when-needed.md) |
| O8 | fixed | [Backups failed when they were needed](bug-backups-failed-when-needed.md) |
| O9 | fixed | [Backups failed when they were needed](bug-backups-failed-when-needed.md) |
| O10 | fixed | [Backups failed when they were needed](bug-backups-failed-when-needed.md) |
| O11 | fixed | [Backups failed when they were needed](bug-backups-failed-when-needed.md) |
| O12 | fixed | [Backups failed when they were needed](bug-backups-failed-when-needed.md) |
| O13 | fixed | [On a full disk, the first start after an upgrade or a restore failed](bug-no-start-on-a-full-disk-after-a-restore.md) |
| O14 | fixed | [Backups failed when they were needed](bug-backups-failed-when-needed.md) |
| O15 | fixed | [The register lacked keys that were signed](bug-the-register-lacked-signed-keys.md) |
| O16 | fixed | [The register lacked keys that were signed](bug-the-register-lacked-signed-keys.md) |
| O17 | fixed | [The register lacked keys that were signed](bug-the-register-lacked-signed-keys.md) |
| O18 | fixed | [`group admit` went by a group's name](bug-admit-went-by-a-groups-name.md) |
| F1 | fixed | [The browser's fix overrode a typed position](bug-a-typed-position-is-overridden.md) |
| F2 | fixed | [ATAK shows a member who is off as fresh](bug-atak-shows-a-member-who-is-off-as-fresh.md) |
| F3 | fixed | [ATAK drops a quiet feed](bug-atak-drops-a-quiet-feed.md) |
| F4 | fixed | [Half a position was taken for a place](bug-half-a-position-is-taken-for-a-place.md) |
| F5 | fixed | [Rosters gave seats and offices that the sheet did not](bug-rosters-gave-what-the-sheet-did-not.md) |
| F6 | fixed | [A reader that was paused shows an old position as new](bug-a-reader-that-was-paused-shows-an-old-position-as-new.md) |
| F7 | fixed | [A deleted group froze the ATAK feed](bug-the-atak-feed-can-freeze.md) |
| F8 | fixed | [A forward can say the opposite](bug-a-forward-can-say-the-opposite.md) |
| F9 | fixed | [Some maps are accepted and not drawn](bug-some-maps-are-accepted-and-not-drawn.md) |
| F10 | fixed | [`map here` does not take a GPS receiver's lines](bug-map-here-does-not-take-a-gps-receivers-lines.md) |
| F11 | fixed | [Rosters gave seats and offices that the sheet did not](bug-rosters-gave-what-the-sheet-did-not.md) |
| F12 | fixed | [The log and the export lack a marker's kind](bug-the-log-and-the-export-lack-a-markers-kind.md) |
| F13 | fixed | [`6:00:00` was read as six hours ago](bug-six-oclock-was-six-hours-ago.md) |
| F14 | fixed | [The register lacked keys that were signed](bug-the-register-lacked-signed-keys.md) |
| F15 | fixed | [Backups failed when they were needed](bug-backups-failed-when-needed.md) |
| G1 | fixed | [Tools gave seats to lost devices](bug-tools-seated-lost-devices.md) |
| G2 | fixed | [A replacement keeps what was withdrawn](bug-a-replacement-keeps-what-was-withdrawn.md) |
| G3 | fixed | [A replacement erased a person's answers](bug-a-replacement-erased-answers.md) |
| G4 | fixed | [Losing the only admin's device opens the group](bug-a-lost-sole-admin-opens-the-group.md) |
| G5 | fixed | [Keys that were shut out came back, and the token went astray](bug-keys-that-were-shut-out-came-back.md) |
| G6 | fixed | [A box's stick has mail that a revoked device can read](bug-a-boxs-stick-serves-a-revoked-device.md) |
| A1 | fixed | [A message was "on their device" without its file](bug-a-message-had-reached-those-who-lacked-its-file.md) |
| A2 | fixed | [A handover lacks what came after its hours were picked](bug-a-handover-leaves-out-the-newest-messages.md) |
| A3 | fixed | [A joiner passes no shared hours on](bug-a-handover-cant-be-passed-on.md) |
| A4 | fixed | [One distrusted joiner costs all joiners their hours](bug-one-joiner-costs-all-their-handover.md) |
| A5 | fixed | [A closed page loses a large file's message](bug-a-closed-page-loses-large-files.md) |
| A6 | fixed | [A killed page leaves both a message and its draft, or neither](bug-a-page-that-is-killed-at-send.md) |
| A7 | fixed | [A waiting acknowledgement is not said to wait](bug-an-acknowledgement-waits-unseen.md) |
| A8 | fixed | [Nobody is told that an unknown joiner was left out](bug-a-phone-leaves-out-one-that-was-enrolled-later.md) |
| A9 | fixed | [A message was "on their device" without its file](bug-a-message-had-reached-those-who-lacked-its-file.md) |
| A10 | fixed | [A relief gets no brief from a member who has left](bug-the-last-members-brief-goes-with-them.md) |
| A11 | fixed | [A shared reply lacks its quote](bug-a-handed-over-reply-lacks-its-quote.md) |
| A12 | fixed | [A joiner can't tell which shared order is cancelled](bug-a-joiner-is-not-told-which-order-was-cancelled.md) |
| A13 | fixed | [The log gives private messages as to everyone](bug-the-log-gives-private-messages-as-to-everyone.md) |
| A14 | fixed | [The log's dialog forgets what was chosen](bug-the-logs-dialog-forgets-what-was-chosen.md) |
| A15 | fixed | [A message that waited in the page has a late time](bug-a-message-that-waited-for-its-node-has-the-wrong-time.md) |
| A16 | fixed | [An open sheet or search misses a correction](bug-an-open-sheet-or-search-result-keeps-corrected-words.md) |
| A17 | fixed | [A marker that was taken off does not come back](bug-a-marker-that-was-taken-off-cant-be-brought-back.md) |
| A18 | fixed | [Someone who has hidden stays on a map](bug-someone-who-has-hidden-stays-on-a-map.md) |
| A19 | fixed | [A message's position has no pin on the map](bug-a-messages-position-has-no-pin-on-the-map.md) |
| A20 | fixed | [The map's ages stand still while the node is stopped](bug-the-maps-ages-stand-still-while-the-node-is-stopped.md) |
| A21 | fixed | [An order that is acknowledged by mail is called unconfirmed](bug-an-acknowledged-message-is-called-unconfirmed.md) |
| A22 | fixed | [The last phone to be unpaired keeps its screen](bug-an-unpaired-phone-keeps-its-screen.md) |
| A23 | fixed | [One stray tap loses a brief](bug-a-briefs-text-is-lost-when-its-sheet-closes.md) |
| A24 | fixed | [The banner of a lone start is hard to read](bug-the-banner-no-member-has-answered-is-cut-off-on-a-phone.md) |
| A25 | fixed | [Three things in the app are hard to read](bug-parts-of-the-app-are-hard-to-read.md) |
| A26 | fixed | [Three small things mislead in the app](bug-some-marks-in-the-app-are-stale.md) |
| V1 | fixed | [Mail was called loaded after a failed disk had dropped it](bug-mail-was-called-loaded-after-the-disk-dropped-it.md) |
| V2 | fixed | [One start with a wrong clock erased the mail keys, and a carrier's bag](bug-a-wrong-clock-erased-mail-keys-and-bags.md) |
| V3 | fixed | [A retry of something that had been sent was refused](bug-a-retry-of-what-was-sent-was-refused.md) |
| X1 | fixed | [Two nodes had one message at different clocks](bug-two-nodes-had-one-message-at-different-clocks.md) |
| X2 | fixed | [A mark stayed after its sender was let in](bug-a-mark-stayed-after-its-sender-was-let-in.md) |
| X3 | open | [Overloaded cores can start a storm of commits](bug-overloaded-cores-can-start-a-storm-of-commits.md) |
| N1 | partly fixed | [Former members give no history to a replacement that a later member confirms](bug-former-members-give-an-heir-no-history.md); [Members who had once left gave a replacement no history](bug-members-who-were-once-out-gave-an-heir-no-history.md) |
| N2 | fixed | [A claim to be an admin inherited an older one's hour](bug-a-claim-inherited-an-older-ones-hour.md) |
| N3 | fixed | [A lost device that was added in a split read its reporter's messages](bug-a-lost-device-that-was-added-in-a-split-read-on.md) |
| N4 | partly fixed | [A lone member never learns by mail that admins refuse its update](bug-a-lone-member-never-gives-way-by-mail.md); [Camps never agreed by mail after a choice of admins, or an officer's return](bug-camps-never-agreed-by-mail.md) |
| N5 | fixed | [A handed-over order that was cancelled was shown as standing](bug-a-cancelled-quote-was-shown-as-standing.md) |
| N6 | fixed | [A waking node wrote to someone whose removal lay in the box](bug-a-waking-node-skipped-the-box.md) |
| N7 | fixed | [Camps never agreed by mail after a choice of admins, or an officer's return](bug-camps-never-agreed-by-mail.md) |
| N8 | partly fixed | [A replacement can't open its lost device's handover](bug-a-replacement-cannot-open-a-handover.md) |
| N9 | fixed | [A replacement's receipt saved nothing](bug-a-replacements-receipt-saved-nothing.md) |
| P1 | fixed | [Back at its box, a phone erased what it had just written](bug-a-phones-time-off-erased-new-messages.md) |
| P2 | fixed | [With the browser's storage full, a message vanished with no word](bug-full-storage-dropped-a-message.md) |
| P3 | fixed | [One bad page or bit on a phone undid writes in silence, stopped it for good, or destroyed its identity](bug-one-bad-page-on-a-phone.md) |
| P4 | fixed | [One tap dismisses earlier alarms that were not listed](bug-only-50-earlier-alarms-are-listed.md) |
| P5 | fixed | [`direct` took a stranger's name](bug-direct-took-a-strangers-name.md) |
| P6 | fixed | [Two lost disks, however far apart, lost an acknowledgement](bug-two-lost-disks-lost-an-acknowledgement.md) |
| P7 | fixed | [An admin who was unmade is back after a split](bug-an-admin-who-was-unmade-is-back-after-a-split.md) |
| P8 | fixed | [An expired text stays in an open dialog](bug-an-expired-text-stays-in-an-open-dialog.md) |
| B1 | partly fixed | [A restored identity waited for no colleague, and called only six people](bug-a-restored-identity-waited-for-nobody.md) |
| B2 | fixed | [A full node never made room, though four others held every file](bug-a-full-keeper-never-made-room.md) |
| B3 | fixed | [A box dropped a group's texts for the same user's photos](bug-a-box-dropped-texts-for-photos.md) |
| B4 | fixed | [A box confirmed mail before it had synced it](bug-a-box-confirmed-mail-before-its-sync.md) |
| B5 | open | [A joiner's sticks lack its camp's earlier messages](bug-a-joiner-cannot-carry-earlier-messages.md) |
| B6 | fixed | [A deleted group's leave and last messages never went by mail](bug-a-deleted-group-wrote-no-mail.md) |
| B7 | fixed | [A box kept a revocation to itself](bug-a-box-kept-a-revocation-to-itself.md); [A stick lacks revocations unless its writer and reader share a group](bug-a-stick-lacks-revocations.md) |
| B8 | fixed | [A restored identity waited for no colleague, and called only six people](bug-a-restored-identity-waited-for-nobody.md) |
| B9 | fixed | [Devices that had been off for a month wrote unreadable sticks](bug-shelved-devices-wrote-unreadable-sticks.md) |
| B10 | fixed | [A replacement that was added by its card got its history late](bug-a-replacement-that-was-added-got-its-history-late.md) |
| B11 | partly fixed | [A `chmod -R` passes for a restore](bug-chmod-passes-for-a-restore.md) |
| D1 | fixed | [Correcting a caption kept its file from handovers and forwards](bug-a-corrected-caption-lost-its-file.md) |
| D2 | fixed | [What the rule for copies missed or broke](bug-what-the-rule-for-copies-missed.md) |
| D3 | fixed | [Correcting a caption kept its file from handovers and forwards](bug-a-corrected-caption-lost-its-file.md) |
| D4 | fixed | [What the rule for copies missed or broke](bug-what-the-rule-for-copies-missed.md) |
| D5 | fixed | [What the rule for copies missed or broke](bug-what-the-rule-for-copies-missed.md) |
| D6 | fixed | [What the rule for copies missed or broke](bug-what-the-rule-for-copies-missed.md) |
| D7 | fixed | [What the rule for copies missed or broke](bug-what-the-rule-for-copies-missed.md) |
| L1 | fixed | [Early writes used up the wait for the box](bug-early-writes-used-up-the-wait-for-the-box.md) |
| L2 | fixed | [What the fixes to answers broke or missed](bug-what-one-row-for-an-answer-broke.md) |
| L3 | fixed | [A holder can lose its disk between its receipt and the word *saved*](bug-a-holder-dies-after-its-receipt.md) |
| L4 | fixed | [A `chmod -R` passes for a restore](bug-chmod-passes-for-a-restore.md) |
| L5 | fixed | [A member is stranded if every disk with the updates that it missed is lost](bug-a-past-that-no-disk-has.md) |
| L6 | fixed | [A lone member never learns by mail that admins refuse its update](bug-a-lone-member-never-gives-way-by-mail.md) |
| U1 | fixed | [Photos kept other groups' texts out of the box](bug-photos-kept-texts-out-of-the-box.md) |
| U2 | fixed | [An old desk took an upgraded phone back, and its app no longer opened](bug-an-old-desk-took-a-phone-back.md) |
| U3 | fixed | [A full box dropped a stick's texts, and said nothing](bug-a-box-dropped-a-sticks-texts.md) |
| U4 | fixed | [A full box dropped a stick's texts, and said nothing](bug-a-box-dropped-a-sticks-texts.md) |
| U5 | fixed | [A box whose store was set aside opened its gate, and carried no mail](bug-a-damaged-box-stopped-carrying.md) |
| U6 | fixed | [Health marked right clocks as wrong](bug-health-blamed-right-clocks.md) |
| U7 | fixed | [A file that was passed over in a request was never fetched from the box](bug-a-request-passed-over-files-in-the-box.md) |
| U8 | fixed | [One bad bit in a stick's first line refused all of it](bug-a-bad-first-line-refused-a-stick.md) |
| U9 | fixed | [The feed for ATAK showed a request, and took off another feed's member](bug-atak-showed-a-request-and-dropped-a-member.md) |
| U10 | fixed | [The feed for ATAK showed a request, and took off another feed's member](bug-atak-showed-a-request-and-dropped-a-member.md) |
| E1 | fixed | [What the fixes to answers broke or missed](bug-what-one-row-for-an-answer-broke.md) |
| E2 | fixed | [What the fixes to answers broke or missed](bug-what-one-row-for-an-answer-broke.md) |
| E3 | fixed | [What the fixes to answers broke or missed](bug-what-one-row-for-an-answer-broke.md) |
| E4 | fixed | [What the fixes to answers broke or missed](bug-what-one-row-for-an-answer-broke.md) |
| H1 | fixed | [What the second fixes missed](bug-what-the-second-fixes-missed.md) |
| H2 | fixed | [A deleted group's files filled their sender's share again after a new invitation](bug-a-new-invitation-filled-the-share-again.md) |
| H3 | fixed | [What the second fixes missed](bug-what-the-second-fixes-missed.md) |
| H4 | fixed | [What the second fixes missed](bug-what-the-second-fixes-missed.md) |
| H5 | fixed | [What the second fixes missed](bug-what-the-second-fixes-missed.md) |
| M1 | fixed | [A waking node wrote to someone whose removal lay in the box](bug-a-waking-node-skipped-the-box.md) |
| M2 | fixed | [An invitation stayed applied while its guest was kept out](bug-an-outweighed-invitation-stayed-applied.md) |
| M3 | fixed | [Two yeses after a split left a group dead](bug-two-yeses-killed-a-group.md) |
| M4 | fixed | [Two yeses after a split left a group dead](bug-two-yeses-killed-a-group.md) |
| J1 | fixed | [An admin who was unmade is back after a split](bug-an-admin-who-was-unmade-is-back-after-a-split.md) |
| J2 | fixed | [What the rule for new seats broke](bug-what-the-rule-for-new-seats-broke.md) |
| J3 | fixed | [What the rule for new seats broke](bug-what-the-rule-for-new-seats-broke.md) |
| J4 | fixed | [What the rule for new seats broke](bug-what-the-rule-for-new-seats-broke.md) |
| J5 | fixed | [Someone who was removed without cause can put members out](bug-someone-who-was-removed-without-cause-can-put-members-out.md) |
| J6 | fixed | [What the rule for new seats broke](bug-what-the-rule-for-new-seats-broke.md) |
| J7 | fixed | [What the rule for new seats broke](bug-what-the-rule-for-new-seats-broke.md) |
| J8 | fixed | [An admin who was unmade is back after a split](bug-an-admin-who-was-unmade-is-back-after-a-split.md) |
| J9 | fixed | [Losing the only admin's device opens the group](bug-a-lost-sole-admin-opens-the-group.md) |
| Q1 | fixed | [Leavers erased the history that a replacement was owed](bug-leavers-erased-a-replacements-history.md) |
| Q2 | fixed | [Visits stalled on jitter, or were too short to write](bug-visits-that-never-got-to-write.md) |
| Q3 | fixed | [Visits stalled on jitter, or were too short to write](bug-visits-that-never-got-to-write.md) |
| Q4 | fixed | [A deleted draft was sent anew without its file](bug-a-deleted-draft-was-sent-without-its-file.md) |
| Q5 | fixed | [A guest who had deleted the group left again, unseen](bug-a-guest-who-had-deleted-the-group-left-again.md) |
| Q6 | fixed | [An answer that was given while its order's sender was out never crossed by mail](bug-an-answer-never-crossed-by-mail.md) |
| Q7 | fixed | [A thief's acknowledgement counted after the revocation](bug-a-thiefs-acknowledgement-counted.md) |
| Q8 | fixed | [The log left a replacement out of a saved message's holders](bug-a-saved-event-lost-a-replacement.md) |
| Q9 | fixed | [A replacement that had left got no history back after a lost disk](bug-a-replacement-who-left-lost-its-history.md) |
| Q10 | fixed | [A wiped sender said that a leaver had never acknowledged](bug-a-wiped-sender-forgot-a-leavers-answer.md) |
| Q11 | fixed | [A withdrawal expired before the correction that it ended](bug-a-withdrawal-expired-before-a-correction.md) |
| Q12 | fixed | [A returner who had deleted the group could not open a handed-over file](bug-a-returner-could-not-open-a-handed-over-file.md) |
| Q13 | fixed | [An unsent forward went out with words that had been withdrawn](bug-an-unsent-forward-had-withdrawn-words.md) |
| W1 | fixed | [A revocation undid what the owner had chosen before the loss](bug-a-revocation-undid-the-owners-choices.md) |
| W2 | fixed | [A restored node forgot that a device was reported lost](bug-a-restore-forgot-a-report-of-a-loss.md) |
| W3 | fixed | [After a change of shift nobody could confirm a replacement](bug-a-relief-could-not-confirm-a-replacement.md) |
| W4 | fixed | [A member who was wiped was not offered the thief's victims](bug-a-wiped-member-was-offered-no-victims.md) |
| W5 | fixed | [An upgrade revived an old report of a loss, and held messages](bug-an-upgrade-revived-a-report-of-a-loss.md) |
| W6 | fixed | [A returner brought back someone who was removed before the loss](bug-a-returner-brought-back-the-rightly-removed.md) |
| W7 | open | [A replacement that is added before an officer is told gets its history late](bug-a-replacement-that-came-before-its-notice.md) |
| W8 | fixed | [A new kit lacked what the charter had revoked under an earlier release](bug-a-kit-lacked-an-earlier-releases-revocations.md) |
| W9 | fixed | [A full disk showed events that a power cut took back](bug-a-full-disk-showed-events-that-vanished.md) |
| Y1 | fixed | [An alarm that had waited in a page did not ring](bug-an-alarm-that-had-waited-in-a-page-did-not-ring.md) |
| Y2 | fixed | [A handover gave a file from before its hours](bug-a-handover-gave-a-file-from-before-its-hours.md) |
| Y3 | fixed | [A file whose caption was corrected again was not passed on](bug-a-file-whose-caption-was-corrected-again-was-not-passed-on.md) |
| Y4 | fixed | [An export had messages twice](bug-an-export-had-messages-twice.md) |
| Y5 | fixed | [Sharing a remainder shared what was withheld](bug-sharing-a-remainder-shared-what-was-withheld.md) |
| Y6 | fixed | [A forward put back a marker that was taken off](bug-a-forward-put-back-a-marker-that-was-taken-off.md) |
| Y7 | fixed | [A fresh position is called hours old](bug-a-fresh-position-is-called-hours-old.md) |
| Z1 | partly fixed | [A restart let a thief's admins and end of expiry stand](bug-a-restart-let-a-thiefs-admins-stand.md) |
| Z2 | fixed | [The replacement of someone who had been expelled was offered](bug-an-expelled-members-replacement-was-offered.md) |
| Z3 | fixed | [A revocation took back the owner's acknowledgement](bug-an-owners-acknowledgement-vanished.md) |
| Z4 | fixed | [A newcomer wrote to a member whose removal for cause was alleged](bug-a-newcomer-was-not-told-of-an-allegation.md) |
| Z5 | fixed | [After an upgrade a device that was reported lost was written to](bug-an-upgrade-wrote-to-a-reported-device.md) |
| Z6 | fixed | [An outsider writes to a revoked device in a group that it joins later](bug-an-outsider-forgets-a-revocation.md) |
| Z7 | fixed | [An admin whom a new admin made is lost at a heal](bug-a-new-admins-choice-is-lost.md) |
| I1 | fixed | [A marker that a joiner took off came back](bug-a-marker-that-a-joiner-took-off-comes-back.md) |
| I2 | fixed | [An admin whose maker had left was lost at a heal](bug-a-leavers-appointment-was-lost.md) |
| I3 | fixed | [A handover to a returner lacked what they had deleted with the group](bug-a-returner-was-not-handed-their-earlier-hours.md) |
| I4 | fixed | [A quoted file was erased while its handover was kept](bug-a-quoted-file-expired-before-its-handover.md) |
| I5 | fixed | [A deletion left a handed-over file on one disk](bug-a-deletion-left-a-handed-file-on-one-disk.md) |
| I6 | fixed | [After a change of shift the old one's messages were marked](bug-an-old-shifts-messages-are-marked.md) |
| I7 | fixed | [A replaced brief came back after a restored node's pin had expired](bug-a-restored-nodes-pin-revives-the-old-brief.md) |
| I8 | fixed | [An old loss closed a group when its last admin left](bug-an-old-loss-closed-a-group.md) |
| I9 | fixed | [Small files that were sent just after a returner's invitation did not come unasked](bug-a-returners-first-files-stayed-absent.md) |
| I10 | fixed | [A returner's stream showed new messages twice](bug-a-returners-stream-shows-new-messages-twice.md) |
| I11 | fixed | [A lost device's earlier markers reached no joiner's map](bug-a-lost-devices-markers-miss-joiners.md) |
| I12 | fixed | [After a leaver had deleted the group, joiners got no brief](bug-a-leavers-deletion-stops-the-brief.md) |
| I20 | fixed | [A relief's forward dropped a corrected file](bug-a-reliefs-forward-dropped-a-corrected-file.md) |
| I21 | fixed | [A corrected caption took a file from a relief](bug-a-corrected-caption-took-a-file-from-a-relief.md) |
| I22 | fixed | [A file that was replaced came back](bug-a-file-that-was-replaced-came-back.md) |
| I23 | fixed | [`read` showed a returner a cancelled order as standing](bug-read-showed-a-returner-a-cancelled-order-as-standing.md) |
| I24 | fixed | [`shared` left out whom an order was for](bug-shared-left-out-whom-an-order-was-for.md) |
| I25 | fixed | [Search missed a handed-over message behind 50 others](bug-search-missed-a-handed-over-message-behind-50-others.md) |
| I27 | fixed | [A marker that was taken off under a slow clock stayed on a relief's map](bug-a-slow-clocks-unmark-misses-a-relief.md) |
| I28 | fixed | [Sharing a remainder skipped what came during the tap](bug-sharing-a-remainder-skipped-what-came-during-the-tap.md) |
| I29 | fixed | [A retry across the upgrade was told to use a new key](bug-a-retry-across-the-upgrade-was-told-to-use-a-new-key.md) |
| I30 | fixed | [The app left a handover's markers off the map](bug-the-app-left-a-handovers-markers-off-the-map.md) |
| I31 | fixed | [A withdrawn marker stayed on a relief's map](bug-a-withdrawn-marker-stayed-on-a-reliefs-map.md) |
| I40 | fixed | [A desk took a group that was given by hand for a roster's](bug-a-desk-took-a-group-given-by-hand-for-a-rosters.md) |
| I41 | fixed | [A desk and a kit founded the same group](bug-a-desk-and-a-kit-founded-the-same-group.md) |
| I42 | fixed | [A desk and a kit founded the same group](bug-a-desk-and-a-kit-founded-the-same-group.md) |
| I43 | fixed | [`group admit` took a replacement for a newcomer](bug-admit-took-a-replacement-for-a-newcomer.md) |
| I44 | fixed | [`group admit` took a replacement for a newcomer](bug-admit-took-a-replacement-for-a-newcomer.md) |
| I45 | fixed | [One puppet opened the group of an only admin](bug-a-puppet-opened-a-sole-admins-group.md) |
| I46 | fixed | [A new device that had been expelled was offered as a replacement](bug-an-expelled-new-device-was-offered.md) |
| I47 | fixed | [Confirming a replacement took back its owner's acknowledgement](bug-a-confirmation-took-back-an-acknowledgement.md) |
| I48 | fixed | [Two accused members acquitted each other](bug-the-accused-acquitted-each-other.md) |
| I49 | fixed | [An admin whom a thief had removed was none once brought back](bug-an-admin-who-was-brought-back-was-none.md) |
| I50 | open | [An upgraded box served a revoked device](bug-an-upgraded-box-served-a-revoked-device.md) |
| I51 | fixed | [Bringing back the only admin after a ruling opened the group](bug-a-ruling-opened-a-victims-group.md) |
| I52 | fixed | [A replacement could not open a handover of 0.2.0](bug-a-replacement-could-not-open-an-old-handover.md) |
| I53 | fixed | [A comma, and a column's style, gave seats](bug-a-comma-and-a-columns-style-gave-seats.md) |
| I55 | fixed | [A gate's key reopened a restored desk](bug-a-gates-key-reopened-a-restored-desk.md) |
| I56 | fixed | [Nobody could confirm a replacement whose lost device's removal had no date](bug-nobody-could-date-a-lost-devices-removal.md) |
| I57 | partly fixed | [An upgrade took an old removal for the report of a loss](bug-an-upgrade-took-an-old-removal-for-a-report.md) |
| I58 | fixed | [A desk and a kit founded the same group](bug-a-desk-and-a-kit-founded-the-same-group.md) |
| I60 | fixed | [After a ruling an outsider was asked about the victim for good](bug-a-ruled-victim-was-in-question-for-good.md) |
| I61 | fixed | [An outsider learned again of a revocation that had been taken back](bug-an-outsider-relearned-a-revocation.md) |
| I62 | fixed | [An admin's leave undid a choice of admins across a split](bug-a-leave-undid-a-choice-of-admins.md) |
| I63 | fixed | [A thief's victim is no admin if the replacement is confirmed first](bug-a-victim-is-no-admin-after-a-confirmation.md) |
| I64 | fixed | [Outsiders were told to bring back a revoked device](bug-outsiders-were-offered-a-revoked-device.md) |
| I65 | fixed | [A settled accusation opens again when its answerer's device is lost](bug-an-acquittal-falls-with-a-lost-device.md) |
| I66 | fixed | [An expelled admin became one again by a plain invitation](bug-an-expelled-admin-was-one-again.md) |
| I70 | fixed | [A handover quoted what its sharer had marked](bug-a-handover-quoted-what-was-marked.md) |
| I71 | fixed | [A handover's retry was refused after a lost disk](bug-a-handovers-retry-was-refused.md) |
| I72 | fixed | [After a lost disk a node waited for one leaver who was off](bug-a-wiped-node-waited-for-one-leaver.md) |
| I73 | fixed | [A thief's brief spreads by a member's copy](bug-a-thiefs-brief-spreads-by-a-copy.md) |
| I74 | fixed | [A handed marker that a thief took off did not come back](bug-an-undoing-missed-a-handed-marker.md) |
| I75 | fixed | [A sharer's removal emptied a relief's map](bug-a-removal-emptied-a-reliefs-map.md) |
| I76 | partly fixed | [A report of a loss undid the owner's saved work](bug-a-lost-report-undid-saved-work.md) |
| I77 | partly fixed | [Someone who was added again undid their own saved work](bug-a-returner-undid-its-own-history.md) |
| I81 | fixed | [A replacement misses a group that its lost device never joined](bug-a-replacement-misses-a-group-that-its-lost-device-never-joined.md) |
| I82 | fixed | [A kit founds a group that only the desk knew of](bug-a-kit-founds-a-group-that-only-the-desk-knew-of.md) |
| I83 | fixed | [`group admit` founded a group on each node](bug-group-admit-founded-a-group-on-each-node.md) |
| I84 | fixed | [An upgraded box withheld a removal](bug-an-upgraded-box-withheld-a-removal.md) |
| I85 | fixed | [An upgraded desk forgot its group](bug-an-upgraded-desk-forgot-its-group.md) |
| I86 | fixed | [An upgraded gate carried no mail](bug-an-upgraded-gate-carried-no-mail.md) |
| I100 | fixed | [A saved handover does not save the files that it quotes](bug-a-saved-handover-does-not-save-its-files.md) |
| I110 | fixed | [A held guest was not told that nobody was left](bug-a-held-guest-was-not-told-that-nobody-was-left.md) |
| I130 | fixed | [By mail, camps can differ on what someone wrote before their removal](bug-by-mail-camps-can-differ-on-last-words.md) |
| I132 | fixed | [A position with the sign of another unit was misread](bug-a-sign-of-another-unit-is-ignored.md) |
| I140 | open | [Short wakes read a box slowly](bug-short-wakes-read-a-box-slowly.md) |
| I141 | fixed | [Small things of typed input](bug-small-things-of-typed-input.md) |
| I142 | fixed | [The drill could not read an unknown remover](bug-the-drill-could-not-read-an-unknown-remover.md) |
| I150 | fixed | [One marked message could fill a thin link for a minute](bug-one-marked-message-jams-a-thin-link.md) |
| I151 | fixed | [A crowd that was answered at home kept a link abroad full](bug-a-crowd-kept-a-link-abroad-full.md) |
| I152 | fixed | [After a split, juniors made rivals of a commit that was on its way](bug-juniors-made-rivals-of-a-slow-commit.md) |
| I153 | partly fixed | [A route that grew as losses began passed for a full queue](bug-a-longer-lossy-route-passed-for-a-full-queue.md) |
| I160 | fixed | [A forward confirmed a doubtful marker](bug-a-forward-confirmed-a-doubtful-marker.md) |
| I161 | fixed | [A handed-over message could not be forwarded](bug-a-handed-over-message-could-not-be-forwarded.md) |
| I162 | fixed | [ATAK showed one of two rival markers](bug-atak-showed-one-of-two-rival-markers.md) |
| I200 | open | [A guest's tap seats its own author](bug-a-guests-tap-seats-its-own-author.md) |
| I220 | fixed | [A thief who unmade and removed the other admin left the group open](bug-a-thief-who-unmade-and-removed-an-admin-opened-the-group.md) |
| I230 | fixed | [A removed member's feed gave old markers as current](bug-a-removed-feeder-gave-old-markers.md) |
| I231 | fixed | [The feed for ATAK refused TLS 1.2](bug-the-feed-refused-tls-1-2.md) |
| I232 | fixed | [A box's stick has mail that a revoked device can read](bug-a-boxs-stick-serves-a-revoked-device.md) |
| I233 | fixed | [A backup could not be restored for the service](bug-a-restore-for-the-service-could-not-be-read.md) |
| I234 | fixed | [Someone who was alone in a group was not on their own map](bug-someone-alone-was-not-on-their-own-map.md) |
| I235 | fixed | [A kit that was lost could not be made again](bug-a-lost-kit-could-not-be-made-again.md) |
| I250 | fixed | [A stalled run was judged to say saved too early](bug-saved-too-early-in-a-stalled-run.md) |
| I270 | fixed | [A quote held again once what had ended it had expired](bug-a-handover-outlived-what-had-ended-its-quote.md) |
| I271 | fixed | [A quote held again once what had ended it had expired](bug-a-handover-outlived-what-had-ended-its-quote.md) |
| I272 | fixed | [With five times to keep, a handover keeps some quotes too briefly](bug-a-fifth-time-to-keep-shortens-a-quote.md) |
| I300 | fixed | [A marked end hid a true one from a returner](bug-a-marked-end-hid-a-true-one-from-a-returner.md) |
| I301 | fixed | [What came while a deleted group was hidden was never shown](bug-what-came-while-a-group-was-hidden-was-never-shown.md) |
| I302 | fixed | [A saved message's retry was refused after a restore and a removal](bug-a-removed-nodes-retry-was-refused-after-a-restore.md) |
| I303 | fixed | [A newcomer's word to a returner kept older members from giving theirs](bug-a-newcomers-word-kept-older-members-silent.md) |
| I304 | fixed | [A thief's answer stayed in a roll call](bug-a-thiefs-answer-stayed-in-a-roll-call.md) |
| I305 | fixed | [A retry's event changed under its cursor](bug-a-retrys-event-changed-under-its-cursor.md) |
| I306 | fixed | [What was marked for all others counted for a sender who was out and back in one split](bug-a-returner-asked-too-soon-about-its-own-messages.md) |
| I307 | fixed | [Small files stayed absent after their messages were cleared](bug-a-cleared-messages-file-stayed-absent.md) |
| I308 | fixed | [After two restores, a member never got its own acknowledgement back](bug-two-restores-lost-a-members-own-acknowledgement.md) |
| I309 | fixed | [A stream skipped a message after a full disk](bug-a-stream-skipped-a-message-after-a-full-disk.md) |
| I310 | partly fixed | [A retry after a lost disk was sealed again, for someone who had joined since](bug-a-retry-was-sealed-again-for-a-later-joiner.md) |
| I320 | fixed | [A returner who had deleted the group could not open its handed files](bug-a-returner-could-not-open-its-handed-files.md) |
| I321 | fixed | [A wiped relief's map lacked the markers that it had been handed](bug-a-wiped-relief-lacked-its-handed-markers.md) |
| I322 | fixed | [A deletion erased an answer whose order's sender was out](bug-a-deletion-erased-an-answer-for-someone-who-was-out.md) |
| I323 | fixed | [One short-lived message took a whole handover with it](bug-one-short-lived-message-took-a-handover-with-it.md) |
| I324 | fixed | [An expiring handover took a marker that a lasting one had too](bug-an-expiring-handover-took-anothers-marker.md) |
| I325 | fixed | [A new shift that removed the old one at once never got the brief](bug-a-quick-new-shift-never-got-the-brief.md) |
| I326 | fixed | [A returner gave a replaced file as the latest correction's](bug-a-returner-gave-a-replaced-file.md) |
| I327 | fixed | [The log of a past shift lacked a mark that came after it](bug-a-past-log-lacked-a-later-mark.md) |
| I328 | fixed | [A remainder had a corrected photo without its photo](bug-a-remainder-lacked-a-corrected-photo.md) |
| I329 | fixed | [An expiring handover took the photo off a member's own corrected message](bug-an-expiring-handover-took-a-members-photo.md) |
| I330 | partly fixed | [A wiped returner is shown again what it had deleted](bug-a-wiped-returner-is-shown-what-it-had-deleted.md) |
| I331 | fixed | [A lasting file was left to holders whose handover expired](bug-a-lasting-file-was-evicted-to-an-expiring-handover.md) |
| I332 | fixed | [A replaced brief in a handover held again once its replacement had expired](bug-a-replaced-brief-held-again-in-a-handover.md) |
| I333 | fixed | [A former member's map was sure of its markers](bug-a-former-members-app-was-sure-of-its-markers.md) |
| I334 | fixed | [A lasting file was left to holders whose handover expired](bug-a-lasting-file-was-evicted-to-an-expiring-handover.md) |
| I340 | fixed | [A device that was reported lost under 0.1.0 got a seat by a tool](bug-a-loss-under-the-first-release-got-a-seat.md) |
| I341 | fixed | [A thief's guest who was added together with a colleague was trusted](bug-a-thiefs-guest-came-in-with-a-colleague.md) |
| I342 | fixed | [A thief's guest who was added together with a colleague was trusted](bug-a-thiefs-guest-came-in-with-a-colleague.md) |
| I343 | partly fixed | [A restored member or box served a revoked device](bug-a-restored-node-served-a-revoked-device.md) |
| I344 | fixed | [The first kit after an upgrade revoked a device that was in use](bug-a-kit-revoked-a-found-device.md) |
| I345 | fixed | [A feed of 0.2.0 outlived a renewal](bug-an-old-feed-outlived-a-renewal.md) |
| I346 | fixed | [No step told of the question about a report of 0.1.0](bug-an-upgrade-step-for-old-reports-was-missing.md) |
| I347 | partly fixed | [A restore undid the removal of the only other member](bug-a-restore-undid-a-lone-removal.md) |
| I400 | fixed | [An onlooker who held a handover's files never erased its deleted group](bug-an-onlooker-never-erased-its-deleted-group.md) |
| I401 | fixed | [A handover was never saved if its sharer was removed just after it](bug-a-removed-sharers-handover-was-never-saved.md) |
| I402 | fixed | [A deleted message that was ahead came back](bug-a-deleted-message-that-was-ahead-came-back.md) |
| I403 | fixed | [A refused handover had been sent in part](bug-a-refused-handover-was-sent-in-part.md) |
| I404 | open | [A deleted group stays on the disk for an answer to someone who is out](bug-a-deleted-group-stays-for-an-answer-to-a-leaver.md) |
| I405 | fixed | [A replaced brief in a handover held again once the reader's own copy had expired](bug-a-replaced-brief-held-again-after-its-own-expiry.md) |
| I420 | fixed | [A restored box stopped all mail](bug-a-restored-box-stopped-all-mail.md) |
| I421 | fixed | [After a restore, someone who had been added again was asked about](bug-a-person-who-was-back-was-asked-about.md) |
| I422 | fixed | [Bringing a victim back first kept the lost admin's replacement out of office](bug-a-victims-return-kept-a-replacement-out-of-office.md) |
| I423 | fixed | [A thief's brief was passed on while its removal was being dated](bug-a-thiefs-brief-was-passed-on-during-a-dating.md) |
| I424 | fixed | [A later joiner is asked about an outsider whom all have let stay](bug-a-joiner-is-asked-about-an-outsider-who-stays.md) |
| I440 | fixed | [The question about old revocations named only twelve](bug-a-question-named-only-twelve.md) |
| I441 | fixed | [One kit made by root stopped the charter's owner from making more](bug-a-kit-by-root-locked-the-charter.md) |
| I442 | fixed | [The advice for `--at-desk` seated the desk in a group](bug-advice-seated-the-desk.md) |
| I443 | fixed | [A roster of only the new rows founded a desk's group again](bug-new-rows-hid-a-desks-group.md) |
| I444 | fixed | [Outside an organisation, a kit's file was refused for a desk's group](bug-a-kits-file-was-refused-for-a-desks-group.md) |
| I445 | fixed | [The steps for a lost kit dropped a later kit's people](bug-the-steps-for-a-lost-kit-dropped-a-later-one.md) |
| I460 | fixed | [A keyed message waited 180 s although a holder was in reach](bug-a-keyed-message-waited-with-a-holder-in-reach.md) |
| I461 | fixed | [A fast clock cost a true acknowledgement](bug-a-fast-clock-cost-a-true-acknowledgement.md) |
| I462 | fixed | [One dead holder stopped all keyed messages after a lost disk](bug-one-dead-holder-stopped-keyed-messages.md) |
| I480 | fixed | [A leaver passes on no brief while a removal is being dated](bug-a-leaver-passes-no-brief-during-a-dating.md) |
| I481 | partly fixed | [A restored box hides a removal](bug-a-restored-box-hides-a-removal.md) |
| I482 | fixed | [A lone removal is lost to a later seat](bug-a-lone-removal-is-lost-to-a-later-seat.md) |
| I483 | fixed | [A wiped victim makes no replacement an admin](bug-a-wiped-victim-makes-no-replacement-an-admin.md) |
| I484 | fixed | [Bringing a victim back first kept the lost admin's replacement out of office](bug-a-victims-return-kept-a-replacement-out-of-office.md) |
| I490 | fixed | [`group admit` took another team's group](bug-admit-took-another-teams-group.md) |
| I491 | fixed | [Half a position with an exponent was taken for a whole one](bug-half-a-position-with-an-exponent.md) |
| I492 | fixed | [`doctor` waits for a lost kit's group](bug-doctor-waits-for-a-lost-kits-group.md) |
| I493 | fixed | [The guide had no steps for a kit without a register](bug-no-steps-for-a-kit-without-a-register.md) |
| I500 | fixed | [A joiner's removal leaves a returner with its own map](bug-a-joiners-removal-leaves-a-returner-its-own-map.md) |
| I520 | fixed | [A desk that serves two teams mixes up their groups](bug-a-desk-that-serves-two-teams-mixes-their-groups.md) |
| I521 | fixed | [A desk that serves two teams mixes up their groups](bug-a-desk-that-serves-two-teams-mixes-their-groups.md) |
| I522 | fixed | [Half a position with an exponent was taken for a whole one](bug-half-a-position-with-an-exponent.md) |
| I571 | fixed | [A leaver's last brief held for some members only](bug-a-leavers-last-brief-split-the-group.md) |
| I630 | partly fixed | [A tampered leaver can be heard unmarked once more](bug-a-tampered-leaver-is-heard-once-more.md) |
| I572 | fixed | [An answer from before an upgrade never arrived](bug-an-answer-from-before-an-upgrade-never-arrived.md) |
| I573 | partly fixed | [What a sleeper reads at a box grows with the square of the group](bug-a-box-costs-the-square-of-the-group.md) |
| I574 | fixed | [A map shows 2,000 markers at most, and does not say so](bug-a-map-shows-two-thousand-markers.md) |
| I580 | open | [Files crawl across a thin link](bug-files-crawl-across-a-thin-link.md) |
| I581 | fixed | [The 65th handover of a file is never saved](bug-the-65th-handover-of-a-file-is-never-saved.md) |
| I700 | fixed | [An idle node of 0.1.0 was not named as out of date](bug-an-idle-node-of-the-first-release-was-not-named.md) |
| I701 | fixed | [The spokes of a hub agreed late](bug-the-spokes-of-a-hub-agreed-late.md) |
| I702 | fixed | [Files crawled once a node had waited for a core](bug-files-crawled-after-a-stall.md) |
| I703 | fixed | [A wiped node was dropped after a run of losses](bug-a-wiped-node-was-dropped-after-a-run-of-losses.md) |
| I760 | partly fixed | [A shift that removes the old one at once misses an open SOS](bug-a-hasty-shift-misses-an-sos.md) |
| I761 | fixed | [Word of a thief's cancellation stays with a returner](bug-word-of-a-thiefs-end-stays.md) |
| I762 | fixed | [An unconfirmed brief falls with a later theft](bug-an-unconfirmed-brief-falls-with-a-later-theft.md) |
| I870 | partly fixed | [A new shift lacked the brief if the old one switched off](bug-the-brief-came-later-than-the-join.md) |
| I871 | fixed | [An SOS did not count later joiners as reached](bug-an-sos-did-not-count-later-joiners.md) |
| I872 | fixed | [A conversation stopped following its end](bug-a-conversation-stopped-following.md) |
| I873 | fixed | [A call for help that the node took early stopped the page](bug-an-early-sos-stopped-the-page.md) |
| I940 | fixed | [Clocks that disagreed outvoted a right one](bug-clocks-that-disagreed-outvoted-a-right-one.md) |
| I943 | fixed | [A join was called applied once its inviter was let in again](bug-a-tap-for-an-inviter-had-its-join-called-applied.md) |
| I930 | fixed | [The user's own messages were unread after a wipe](bug-own-messages-were-unread-after-a-wipe.md) |
| I931 | fixed | [A backlog stopped short after a few seconds' silence](bug-a-long-history-stops-short-after-a-wipe.md) |
| I942 | fixed | [A retry that was called unsent kept its later place](bug-an-unsent-retry-kept-its-later-place.md) |
| I874 | fixed | [A guest who was let in again was told no ends](bug-a-guest-who-was-let-in-again-was-told-no-ends.md) |
| I875 | open | [Three gaps in what is passed on](bug-three-gaps-in-passing-on.md) |
| I876 | open | [A relief lacks handed markers once their sharer or author is reported](bug-ends-and-quotes-are-judged-once.md) |
| I877 | fixed | [A block waited for calm air, and went with the disk](bug-a-block-waited-for-calm-air.md) |
| I1070 | fixed | [A whole side of a split signed a `Vouch` at once](bug-a-whole-side-vouched-at-once.md) |
| I1130 | fixed | [An SOS from a node in many groups hung that node](bug-an-sos-in-many-groups-hung-its-caller.md) |
| I1040 | fixed | [A wiped base choked on its absent members](bug-a-wiped-base-choked-on-absent-members.md) |
| I950 | fixed | [A stick that was loaded before an upgrade lost its messages](bug-a-stick-loaded-before-an-upgrade-lost-its-messages.md) |
| I951 | fixed | [The same stick's SOS and call-off never took effect](bug-a-stick-loaded-before-an-upgrade-lost-its-messages.md) |
| I952 | fixed | [`tidewater restored` did nothing for a kit](bug-restored-did-nothing-for-a-kit.md) |
| I953 | fixed | [A camp's only box came back without its gate](bug-an-only-box-came-back-without-its-gate.md) |
| I954 | fixed | [A swapped box file opened with any passphrase](bug-a-box-file-opened-with-any-passphrase.md) |
| I955 | fixed | [The key's file had the roster in the clear](bug-the-keys-file-had-the-roster-in-the-clear.md) |
| I956 | fixed | [A box with a passphrase file wrote its identity unlocked](bug-a-locked-box-wrote-its-identity-unlocked.md) |
| I957 | fixed | [One letter was a passphrase](bug-one-letter-was-a-passphrase.md) |
| I958 | fixed | [A lost phone was not recognised, and read on](bug-a-lost-phone-was-not-recognised.md) |
| I959 | fixed | [A stranger at the poster saw the volunteers](bug-a-stranger-at-the-poster-saw-the-volunteers.md) |
| I1071 | fixed | [A removed admin's expiry erased later messages](bug-a-removed-admins-expiry-erased-later-messages.md) |
| I1090 | fixed | [So did that of an ousted admin's deputy](bug-a-removed-admins-expiry-erased-later-messages.md#by-a-right-that-the-ousted-admin-gave) |
| I1091 | open | [An ousted admin's name, pin and list stand after the heal](bug-an-ousted-admins-choices-stand.md) |
| I1072 | fixed | [An unmade admin stayed listed, and got his powers back](bug-an-unmade-admin-got-his-powers-back.md) |
| I1073 | fixed | [A restored box unmade leads, and brought back an unmade admin](bug-a-restored-box-unmade-leads.md) |
| I1074 | fixed | [An answer that crossed a hold was lost](bug-an-answer-beside-a-hold-was-lost.md) |
| I1075 | fixed | [After a summary, no answer brought a held member back](bug-no-answer-undid-a-hold-after-a-summary.md) |
| I1076 | fixed | [A pin's retry was refused after a lost disk](bug-a-pins-retry-was-refused-after-a-lost-disk.md) |
| I960 | fixed | [Idle connections stopped the node](bug-idle-connections-stopped-the-node.md) |
| I961 | fixed | [Slow downloads ended the node](bug-slow-downloads-ended-the-node.md) |
| I962 | fixed | [`shared` printed a call-off as an order](bug-shared-printed-a-call-off-as-an-order.md) |
| I963 | fixed | [One feed took an open SOS off ATAK](bug-one-feed-took-an-open-sos-off-atak.md) |
| I964 | fixed | [The app made no log in 1,600 groups](bug-the-log-failed-in-many-groups.md) |
| I965 | fixed | [`fetch` to a full disk exited 0](bug-fetch-to-a-full-disk-exited-0.md) |
| I966 | fixed | [A map of over 10 MB was not exported](bug-a-large-map-was-not-exported.md) |
| I967 | fixed | [A certified founder's group was in no organisation](bug-a-certified-founders-group-had-no-organisation.md) |
| I968 | fixed | [Without a charter, a marked phone became no admin](bug-a-marked-phone-was-no-admin.md) |
| I969 | partly fixed | [A replacement was asked what its owner had answered](bug-a-replacement-was-asked-what-it-had-answered.md) |
| I972 | fixed | [The dialog of a restore stayed open after it had worked](bug-the-restore-dialog-outstayed-the-restore.md) |
| I970 | open | [Over 200 messages after a lost disk sort among older ones](bug-many-messages-after-a-wipe-sort-too-early.md) |
| I971 | open | [Two slow uploads hold up other large ones](bug-two-slow-uploads-hold-up-others.md) |
| I973 | open | [A browser's node holds a file of mail three times over](bug-a-phone-holds-a-stick-three-times.md) |
| I1077 | fixed | [To make one more admin made a thief's list stand](bug-one-more-admin-made-a-thiefs-list-stand.md) |
| I1078 | fixed | [To make one more admin took the office from a replacement](bug-one-more-admin-took-a-replacements-office.md) |
| I1079 | fixed | [`group admit` left a group without its admins, and called it done](bug-group-admit-left-a-group-without-admins.md) |
| I1131 | partly fixed | [A tampered member could mute, move or end another's SOS unseen](bug-a-member-could-speak-for-a-caller.md) |
| I1132 | fixed | [A closed SOS rang on for someone who had its closing in another group](bug-a-closed-sos-rang-on-in-a-second-group.md) |
| I1133 | partly fixed | [After a lost disk or a return, groups kept an SOS as it no longer was](bug-a-callers-node-sent-each-step-once.md) |
| I1134 | fixed | [An SOS lacked a position that its caller's node had been given](bug-an-sos-lacked-a-position-that-its-node-had.md) |
| I1135 | fixed | [An open SOS expired with its messages](bug-an-open-sos-expired.md) |
| I1136 | partly fixed | [An SOS that crossed its caller's removal was shown to nobody](bug-an-sos-that-crossed-a-removal-was-lost.md) |
| I1137 | fixed | [An old disk gave ended things as confirmed](bug-an-old-disk-gave-ended-things-as-confirmed.md) |
| I1138 | partly fixed | [An SOS's position had a false age](bug-an-sos-position-had-a-false-age.md) |
| I1139 | fixed | [The log lacked an SOS, or its corrected position](bug-the-log-lacked-an-sos-or-its-place.md) |
| I1140 | fixed | [`sos respond` said that the caller was told while the response waited](bug-sos-respond-said-the-caller-was-told.md) |
| I1141 | fixed | [A restart silenced an SOS that had come since a restore](bug-a-restart-silenced-an-sos.md) |
| I1142 | fixed | [An SOS that was open across the upgrade missed new groups](bug-an-upgraded-sos-missed-new-groups.md) |
| I1143 | fixed | [A closing held in other groups only while its own was there](bug-a-closed-sos-came-back.md) |
| I1144 | open | [A retry of an expired SOS ended the open one](bug-a-retry-ended-an-open-sos.md) |
| I1145 | open | [A relief keeps a called-off order](bug-a-relief-keeps-a-called-off-order.md) |
| I1000 | open | [Deleting a group dropped the backup of its removal](bug-a-deletion-dropped-the-backup-of-a-removal.md) |
| I1001 | open | [A lost disk undid a leave and a deletion](bug-a-lost-disk-undid-a-leave.md) |
| I1002 | open | [The settings backup stayed with the old shift](bug-the-settings-backup-stayed-with-the-old-shift.md) |
| I1003 | open | [Someone who only read had no settings backup](bug-someone-who-only-read-had-no-settings-backup.md) |
| I1004 | open | [A block made a wiped node leave a group](bug-a-block-made-a-wiped-node-leave-a-group.md) |
| I1005 | open | [A declined seat that fell erased the next](bug-a-declined-seat-that-fell-erased-the-next.md) |
| I1006 | open | [A group that was accepted by a reply was a request again](bug-a-group-accepted-by-a-reply-was-a-request-again.md) |
| I1007 | open | [A colleague's group was a request after a lost disk](bug-a-colleagues-group-was-a-request-after-a-lost-disk.md) |
| I1008 | open | [Members who only read passed on no SOS and no brief](bug-members-who-only-read-passed-on-no-sos.md) |
| I1009 | open | [With 350 MB free, a colleague's group got no SOS](bug-a-colleagues-group-was-deaf-with-350-mb-free.md) |
| I1010 | open | [A blocked person hid a conversation that was kept](bug-a-blocked-person-hid-a-kept-conversation.md) |
| I1011 | open | [After a lost disk the buzzer was silent for five minutes](bug-the-buzzer-was-silent-after-a-lost-disk.md) |
| I1012 | open | [The manual's bot skipped what came while its disk was replaced](bug-the-bot-skipped-what-came-in-a-request.md) |
| I1013 | open | [The deletion of a fallen seat was not backed up](bug-the-deletion-of-a-fallen-seat-was-not-backed-up.md) |
| I1014 | open | [A node waited for good for copies that it had answered](bug-a-second-life-waited-for-copies-that-had-come.md) |
| I1015 | fixed | [Someone who was out kept to a side that had died](bug-a-former-member-kept-a-dead-side.md) |
| I1170 | fixed | [Where messages expire, couriers and slow sticks delivered nothing](bug-couriers-delivered-nothing-with-expiry.md) |
| I1171 | fixed | [A box dropped confirmed mail with 99% of its room free](bug-a-box-dropped-mail-with-room-to-spare.md) |
| I1172 | fixed | [Nobody visited a camp's box while the senior members were elsewhere](bug-nobody-visited-a-camps-box.md) |
| I1173 | fixed | [An SOS was said to be in a box that lacked it](bug-an-sos-was-said-to-be-in-a-box-that-lacked-it.md) |
| I1174 | fixed | [A restarted box was called full](bug-a-restarted-box-was-called-full.md) |
| I1175 | open | [A late message kept the others of its epoch for twice their time](bug-a-late-message-kept-its-shelf-twice-as-long.md) |
| I1176 | fixed | [A lost disk forgot `mail use`](bug-a-lost-disk-forgot-its-box.md) |
| I1200 | fixed | [A handover reordered a wiped sender's messages](bug-a-handover-reordered-a-wiped-senders-messages.md) |
| I1201 | fixed | [An expired last message split the map](bug-an-expired-last-message-split-the-map.md) |
| I1202 | fixed | [A returner's marker was barred where it outran her join](bug-a-returners-marker-was-barred.md) |
| I1203 | fixed | [A handover did not say whom it made a relief](bug-a-handover-did-not-say-whom-it-made-a-relief.md) |
| I1204 | fixed | [A handover did not say whom it made a relief](bug-a-handover-did-not-say-whom-it-made-a-relief.md) |
| I1205 | fixed | [A handover did not say whom it made a relief](bug-a-handover-did-not-say-whom-it-made-a-relief.md) |
| I1206 | fixed | [A handover did not say whom it made a relief](bug-a-handover-did-not-say-whom-it-made-a-relief.md) |
| I1207 | fixed | [A correction undid a call-off](bug-a-correction-undid-a-call-off.md) |
| I1208 | fixed | [A roll call had reached a later joiner](bug-a-roll-call-had-reached-a-later-joiner.md) |
| I900 | fixed | [An admin's pin took down a rival that its author had not seen](bug-an-admins-pin-took-down-an-unseen-rival.md) |
| I1209 | fixed | [A closed SOS was read as a marker](bug-a-closed-sos-was-read-as-a-marker.md) |
| I1230 | fixed | [The call signs 0 and 1 were dropped, and 007 lost its zeros](bug-the-call-signs-0-and-1-were-dropped.md) |
| I1231 | fixed | [Merged cells gave wrong people and groups](bug-merged-cells-gave-wrong-people-and-groups.md) |
| I1232 | fixed | [Someone in two camps made a third camp, or two people](bug-two-camps-made-a-third.md) |
| I1233 | fixed | [A guess made an illness a group, and a chef a lead](bug-a-guess-made-an-illness-a-group.md) |
| I1234 | fixed | [A roster's slips became groups, and vacancies people](bug-a-rosters-slips-became-groups.md) |
| I1235 | fixed | [A stray cell took gigabytes](bug-a-stray-cell-took-gigabytes.md) |
| I1236 | fixed | [A desk refused the spreadsheet that set it up](bug-a-desk-refused-the-sheet-that-set-it-up.md) |
| I1210 | open | [A thief's words outlive their fall in a handover](bug-ends-and-quotes-are-judged-once.md) |
| I1211 | open | [A thief's unmark hides a marker from a relief](bug-ends-and-quotes-are-judged-once.md) |
| I1212 | open | [A new shift keeps a replaced brief](bug-ends-and-quotes-are-judged-once.md) |
| I1213 | open | [A forward goes out after its withdrawal is known](bug-ends-and-quotes-are-judged-once.md) |
| I1214 | open | [A handover that is opened while out gives no markers](bug-ends-and-quotes-are-judged-once.md) |
| I1215 | open | [What has ended can come back once its end has expired](bug-ends-and-quotes-are-judged-once.md) |
| I1216 | open | [A returner can hand on a marker that was taken off](bug-ends-and-quotes-are-judged-once.md) |
| I1217 | open | [A thief's victim who is back can lack the brief](bug-ends-and-quotes-are-judged-once.md) |
| I1237 | fixed | [`doctor` passed a box that served no phones](bug-doctor-passed-a-box-that-served-no-phones.md) |
| I1041 | open | [Files that were gone for good kept out their sender's new ones](bug-missing-files-kept-out-new-ones.md) |
| I1042 | fixed | [On a small disk a long backlog was called a flood](bug-a-backlog-was-called-a-flood.md) |
| I1043 | fixed | [A box in thousands of groups did not do all that one in 30 does](bug-a-box-in-thousands-of-groups.md) |
| I1044 | fixed | [An unanswered order left *Open orders* after 200 later ones](bug-an-old-open-order-left-the-list.md) |
| I1045 | fixed | [A private message was `sent` to nobody](bug-a-private-message-was-sent-to-nobody.md) |
| I974 | fixed | [A desk seated a namesake in a private conversation](bug-a-lost-phone-was-not-recognised.md#what-the-fix-broke) |
| I975 | fixed | [A preview failed on the key's file](bug-the-keys-file-had-the-roster-in-the-clear.md#what-the-fix-broke) |
| I1100 | open | [Jitter hides a thin link, and the wrong map jams it](bug-jitter-hides-a-thin-link.md) |
| I976 | fixed | [One tap for all groups missed some](bug-one-tap-for-all-groups-missed-some.md) |
