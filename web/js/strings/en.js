// English. A name in a sentence arrives fenced against text of the other direction.

const number = new Intl.NumberFormat("en").format;
const count = (n, one, many = `${one}s`) => `${number(n)} ${n === 1 ? one : many}`;

export default {
  languageName: "English",

  // Words that many screens use.
  add: "Add",
  cancel: "Cancel",
  close: "Close",
  remove: "Remove",
  reply: "Reply",
  search: "Search",
  searchAll: "Search all groups",
  urgent: "Urgent",
  you: "You",
  youAsSubject: () => "You",
  youAsObject: () => "you",
  nameIsMine: (name) => `${name} (you)`,
  others: (n) => `${number(n)} more`,
  justNow: "just now",
  secondsAgo: (n) => `${n} s ago`,
  minutesAgo: (n) => `${n} min ago`,
  hoursAgo: (n) => `${n} h ago`,
  daysAgo: (n) => `${n} days ago`,
  unknownTime: "unknown time",

  // Before there is anything to read.
  welcome: "Welcome to Tidewater",
  welcomeNote: "Encrypted group chat that needs no internet, no server and no account.",
  yourName: "Your name or call sign",
  nameExample: "Medic 2",
  start: "Start",
  needsLink: "This page needs its link",
  needsLinkNote:
    "Open the link that Tidewater printed when it started. It ends in “#token=…”, which keeps other programs away from your messages.",
  writtenForAnother:
    "It was written while this page was connected to another device, which may or may not have sent it.",
  leftBehind:
    "What you wrote below is only on this page, which sends it only if Tidewater comes back here as it was. Copy it before you open the new link, and close this page.",
  notPaired: "This phone is not paired",
  notPairedNote: "Run “tidewater pair” on your Tidewater device, and scan its second code.",
  pairNote: "Once it is paired, whoever can unlock this phone can read and write as you.",
  notAPairingCode: "That is not the second code of this Tidewater device.",
  pair: "Pair this phone",
  noGroups: "No groups yet",
  noGroupsNote: "To join a group, show your card to one of its members. Or start your own.",
  showMyCard: "Show my card",
  startGroup: "Start a group",
  chooseGroup: "Choose a group to read it.",
  conversationsHere: "Your conversations will be here.",
  stopped: "Tidewater has stopped on this device. Reconnecting…",
  outOfReach: "Your Tidewater device is out of reach. Nothing comes in or goes out. Reconnecting…",
  outOfReachNote:
    "Your messages are on that device. See that it is on, and that this phone is on its Wi-Fi.",
  unsentHere: (count) => `Messages of yours that have not been sent yet: ${count}`,
  connecting: "Connecting…",
  notConnected: "Not connected",
  own: {
    otherTab: "Tidewater is open in another tab",
    otherTabNote: "It runs in one tab at a time.",
    closeOtherTab: "If nothing happens, the other tab is asleep. Close it.",
    useHere: "Use it here",
    failed: "Tidewater can't start on this phone",
    failedNote:
      "It needs free storage, a window that is not private, and on an iPhone iOS 17 or later. It keeps trying. Don't clear this site's data: your keys are in it.",
    gate: {
      away: "No camp's box is in reach, so what you write waits on this phone. Get on a camp's Wi-Fi.",
      full: "This camp's box has no room for another phone, so what you write waits here. Trying again…",
    },
    eviction: "The browser may erase Tidewater's data.",
    evictionAdvice: {
      why: "Your keys and messages are in this browser, which has not promised to keep them. It may erase them when storage runs short, or after a week without use.",
      install:
        "On Android, choose “Install” or “Add to Home screen” in the browser's menu, and allow notifications. On an iPhone, use only the app on the home screen. That has storage of its own, so enrol there.",
      lost: "If they are erased, tell an officer: it counts as a lost device.",
    },
  },

  // The list of groups.
  groups: "Groups",
  allGroups: "All groups",
  myCard: "My card",
  newGroup: "New group",
  unread: (urgent, forMe) =>
    `unread${urgent ? `, ${urgent} urgent` : ""}${forMe ? `, ${forMe} for you` : ""}`,
  draft: (text) => `Draft: ${text}`,
  notAMember: "You are not a member",

  // A stranger's group.
  requests: "Requests from people you don't know",
  request: "Request",
  requestFrom: (name) => `Invitation from ${name}`,
  requestNote: (name) =>
    `${name} is in none of your groups, and anyone can pick any name. Until you accept, nothing from this group is shown or rings.`,
  requestAgainNote:
    "You have been in this group before. Declining erases any of its messages that you still have.",
  lookalikeInviter:
    "This is not the person you know by that name. It is someone else, or another device.",
  lookalikeGroup: "This is not the group you already have by that name.",
  accept: "Accept",
  decline: "Decline",
  block: "Block",
  blockInvitations: "Block their invitations",
  blockTitle: (name) => `Block ${name}?`,
  blockNote: "Their invitations are declined, now and in future. You can undo this under My card.",
  blocked: (n) => `Blocked: ${count(n, "person", "people")}`,
  blockedTitle: "Blocked",
  nobodyBlocked: "Nobody is blocked.",
  unblock: "Unblock",

  // What is pinned above every screen.
  urgentTitle: "URGENT",
  orderTitle: "ORDER",
  urgentIn: (group) => `Urgent in ${group}`,
  orderIn: (group) => `Order in ${group}`,
  urgentOrderIn: (group) => `Urgent order in ${group}`,
  seen: "Seen",
  readAll: "Read it all",
  morePinned: (n) => `and ${number(n)} more`,
  waitingForYou: "Waiting for you",
  earlierCount: (n) =>
    `Urgent messages and orders from before this device was restored or replaced: ${number(n)}.`,
  lookOver: "Look them over",
  earlierTitle: "From before",
  earlierNote:
    "These were written before this device lost its data, or took the place of a lost one. You may have dealt with them, or never have seen them, and they may be out of date.",
  nothingWaits: "Nothing waits for you.",

  // Orders, and where a message has got to.
  order: "Order",
  acknowledge: "Acknowledge",
  brief: {
    title: "Brief",
    pinned: "Pinned as the brief",
    takenDown: "Brief taken down",
    none: "Nothing is pinned. A brief stays above the conversation, and is given to whoever joins.",
    rivals: (count) => `Brief, in ${count} versions`,
    rivalsNote: "These were pinned without knowing of each other. A new brief replaces them all.",
    pinnedBy: (name, time) => `By ${name}, ${time}`,
    passedOnBy: (name, time) => `Passed on by ${name}, ${time}`,
    write: "Write a brief",
    change: "Change",
    takeDownNote: "The brief goes for everyone, and joiners no longer get it.",
    takeDown: "Take down",
    label: "What everyone needs to know",
    pin: "Pin",
    joinersRead: "Whoever joins later reads it too.",
  },
  handover: {
    title: "Earlier messages",
    share: "Share earlier messages",
    shareWith: (name) => `Share with ${name}`,
    nothing: "None",
    verb: "Share",
    plan: (count) =>
      count > 0
        ? `Messages to share: ${count}. The group is told.`
        : "They lack no message of those hours.",
    unopened: "Some that were shared with you have yet to reach this device, and are left out.",
    barred: (names) => `Nothing is shared with ${names}: removed as untrusted, or reported lost.`,
    remainder: (count, names) =>
      `Messages that have come since, and were not sent to ${names}: ${count}.`,
    again: "Share those too",
    forLostDevice:
      "These were for your lost device. They open once their sharer, or another who got them, is in reach. If those have left, ask a member to share them again.",
    enclosed: "Only the sharer vouches for its file",
    misdated: (count) => `Left out, since the clocks disagree on their time: ${count}.`,
    told: (count, since, names) =>
      `Shared ${count === 1 ? "1 message" : `${count} messages`} since ${since} with ${names}.`,
    read: "Read them",
    incomplete: (name) => `Shared by ${name}, and may be incomplete. The latest is first.`,
    checking: "Checking who wrote them…",
    refused: (count) => `Left out as false: ${count}.`,
    earlier: "Show earlier ones",
    outdated: "Corrected or withdrawn since",
    noMember: "No member now",
  },
  health: {
    title: "Health of the mesh",
    inReach: (count, all) => `${count} of ${all} in reach`,
    asOf: (age) => `Oldest answer: ${age}.`,
    asking: (count) => `Still to ask: ${count}.`,
    allWell: "Nobody needs attention.",
    attention: "Need attention",
    noSite: "No site known",
    concerns: {
      other_wire: "Incompatible version",
      two_devices: "On two devices",
      silent: "No answer",
      never_seen: "Never seen",
      low_disk: "Low disk",
      wrong_clock: "Wrong clock",
      other_release: "Other version",
      silent_phone: "Phone not answering",
    },
    advice: {
      other_wire: "No message crosses until the older of your two devices is upgraded.",
      two_devices: "Have them stop one. If they have only one, report it lost.",
      silent: "They are off, asleep or cut off. If it is a whole site, look at its link.",
      never_seen:
        "No answer, and no sign of their device since they were added. It has probably never started, or never in reach.",
      low_disk: "Messages stop when it is full. Have them free some space.",
      wrong_clock:
        "It differs from most others. Their messages show that time, so have them set it.",
      other_release: "It differs from most others. Messages still cross.",
      silent_phone: "A phone answers only while its app is open, so it may just be in a pocket.",
    },
    direct: "direct",
    relayed: "through another device",
    clockAgrees: "Clock agrees",
    clockAhead: (time) => `Clock ${time} fast`,
    clockBehind: (time) => `Clock ${time} slow`,
    spare: (size) => `${size} free`,
    diskUnknown: "disk unknown",
    awaitsFounder: (group, name) =>
      `${group} has not come yet. Start the device of ${name} within reach.`,
    awaitsMember: (group) => `${group} has not come yet. A member has to add you.`,
    note: "Devices are asked only while this is open. Site, clock, disk and version are each device's own word.",
  },
  map: {
    title: "Map",
    drawing: "A drawing of what the lists below have",
    zoomIn: "Zoom in",
    zoomOut: "Zoom out",
    noTiles: "This device has no offline map, so this is a plain grid.",
    loadTiles: "Load an offline map",
    notTiles: "That is not a whole PMTiles file. Ask your technician for one.",
    notDrawn: "The app can't draw that kind of map. It takes pictures, or Protomaps' vectors.",
    onlyClose: "The offline map shows only when you zoom in.",
    badTiles: "This device's offline map can't be read.",
    members: "Members",
    markers: "Markers",
    marker: "Marker",
    mark: "Mark the middle",
    label: "Label",
    symbol: "What is there",
    put: "Put on the map",
    takeOff: "Take off the map",
    takenOff: "Taken off the map",
    show: "Show on the map",
    showMessage: "Show its message",
    share: "Share where I am",
    howLong: "For how long",
    shareNote:
      "This group sees where you are while the app is open on your screen. Only your last position is kept, for a day at most.",
    noLocation: "This device can't tell where it is. Allow it to, or type your position.",
    type: "Type my position",
    typedNote: "The groups that you share with are told.",
    stop: "Stop sharing",
    sharingUntil: (time) => `This group sees where you are until ${time}`,
    notSeenUntil: (time) => `You share until ${time}, but nobody is getting your position just now`,
    symbols: { place: "Place", hazard: "Hazard", casualty: "Casualty", supply: "Supplies" },
  },
  forward: {
    verb: "Forward",
    title: "Forward to",
    mark: "Forwarded",
    note: "The copy goes in your name, and does not say who wrote it or where.",
    outlasts: "It is not erased when this message is.",
  },
  changes: {
    correction: "Correction",
    withdrawal: "Withdrawal",
    cancellation: "Order cancelled",
    unable: "Unable",
    able: "Acknowledged after all",
  },
  fates: {
    corrected: "Corrected since",
    withdrawn: "Withdrawn",
    cancelled: "Cancelled",
    doubted: "May have been corrected",
    rivalled: "One of several corrections",
    unknown: "May no longer hold",
  },
  fateNotes: {
    corrected: "It no longer holds.",
    withdrawn: "It no longer holds.",
    doubted: "That came from a device which has been removed, so ask its owner.",
    rivalled: "Its sender has yet to say which holds, by one more correction.",
    unknown: "It may have been changed while you were out of the group, so ask a member.",
  },
  correct: "Correct",
  withdraw: "Withdraw",
  cancelOrder: "Call off the order",
  correctedText: "What it should say",
  correctedPosition: "Its position",
  noSuchPosition: "That is no position. Write it as it was, or leave it empty.",
  sendCorrection: "Send correction",
  sendUnable: "Answer: unable",
  reasonIfAny: "Reason (optional)",
  unableNote: "The whole group reads this. You can still acknowledge the order later.",
  originalStays: "The original stays in everyone's conversation and log, and is marked.",
  cancellationAsks: "Those whom it asked are asked to acknowledge this too.",
  replacesAll: "This replaces all of these:",
  newReaders: (names) => `The original was not sent to ${names}, who will read this.`,
  showCurrent: "Show the current version",
  showReplaced: "Show what it replaces",
  replacedMissing: "What it replaces is not on this device",
  youAreUnable: "You answered: unable",
  unableCount: (n) => `${number(n)} unable`,
  youAcknowledged: "You acknowledged",
  acknowledgeNote: (name) =>
    `Only ${name} is told that you acknowledged, as soon as they are in reach.`,
  tally: (n, of) => `${number(n)} of ${number(of)} acknowledged`,
  whoAcknowledged: "Who has acknowledged?",
  stopFollowing: "Unpin this order",
  reached: (n, of) => `Reached ${number(n)} of ${number(of)}`,
  asking: "The others are being asked while this is open.",
  roll: {
    withoutFile: "Has the message, and may not have its file",
    missing: "May not have it",
    awaited: "Has it, no acknowledgement yet",
    acknowledged: "Acknowledged",
    unable: "Unable",
    reached: "On their device",
    leftOut: "Joined too late to read it",
    gone: "No longer a member, and has not acknowledged",
  },
  waitingMark: (why) => `Waiting: ${why}`,
  onlyHere: "Only on this device.",
  waiting: {
    listening: {
      short: "for another member",
      long: "This device has just started, and has to hear another member before it sends, in case someone has been removed.",
    },
    joining: {
      short: "no keys yet",
      long: "This device is waiting for the group's keys from a member in reach.",
    },
    rekeying: {
      short: "changing keys",
      long: "The keys are being changed, so that someone who was removed can't read what you send.",
    },
    question: {
      short: "needs your answer",
      long: "Your messages wait until you answer the question at the top of the conversation.",
    },
  },
  notSent: "Not sent",
  notSentNote:
    "You stopped being a member while it waited, or it waited in a backup. It goes out only if you send it again.",
  handedBack: (text, more) =>
    `This message of yours was not sent: “${text}”${more > 0 ? ` (and ${number(more)} more)` : ""}`,
  sendNow: "Send it now",
  discard: "Discard it",
  unconfirmed: "Sent, not yet confirmed",
  unconfirmedAlone: "Not confirmed: no one else is here",
  unconfirmedNote: "No device has confirmed it yet. It goes out as soon as a member is in reach.",
  reachedSoFar: (names) => `Reached ${names} so far`,
  reachedOne: (name) => `Reached ${name}`,
  notSavedNote: "It is called saved once two other devices have it.",
  saved: "Saved. Who has it?",
  savedAndReached: "Saved. Reached everyone",
  savedNote:
    "Saved means that this device and two others have stored it. It does not mean that everyone has it, or has read it.",

  // Who is in reach.
  reachTitle: "Who is in reach",
  onlyYou: "Only you so far",
  inReachCount: (n, of) => `${number(n)} of ${number(of)} members in reach`,
  heardCount: (n, of, minutes) => `${number(n)} of ${number(of)} heard in last ${minutes} min`,
  asOf: (n, of, age) => `${number(n)} of ${number(of)} in reach ${age}`,
  noneInReach: (of) => `No one in reach, of ${count(of, "member")}`,
  presence: { out: "Out of reach", unknown: "No news", in: "In reach" },
  reachNote:
    "Your device checks on people while you look. Whoever is out of reach gets your messages once they are back.",
  heard: (age) => `Heard ${age}`,
  lastHeard: (age) => `No answer. Heard ${age}`,
  notHeard: "Not heard since this device started",

  // A conversation.
  messagesRegion: "Messages. Arrow keys move, Enter opens one.",
  sorting: "Sorting the messages…",
  membersAndSettings: "Members and settings",
  backToConversation: "Back to the conversation",
  notAMemberNote: "You are not a member any more. To come back, ask a member to add you again.",
  partnerGone: (name) =>
    `${name} is no longer in this conversation, so nobody would read what you write.`,
  messagesAway: "These messages will be shown once Tidewater answers again.",
  newDivider: "New",
  newCount: (n) => `${number(n)} new`,
  lateCount: (n) => `${number(n)} arrived late`,
  forYouCount: (n) => `${number(n)} for you`,
  latest: "Latest",
  arrivedLate: "Arrived late",
  to: (names) => `To ${names}`,
  notSentToThem: (names) => `Not sent to ${names}`,
  answerWaits: (name) => `Your answer is not yet known to have reached ${name}`,
  notSentTo: (n) => `Not sent to ${count(n, "member")}`,
  gap: (name) => `An earlier message from ${name} is missing.`,
  afterRemoval: (name) =>
    `Perhaps sent after ${name} was removed or left, and by someone else. Open it to read.`,
  fromFormerMember: "From a former member",
  unknownPart: "This message has something that this version of Tidewater can't show.",
  quoteMissing: "Replies to a message that is not on this device.",

  // Notices in a conversation.
  standing: {
    member: "You are a member.",
    out: "You are no longer a member.",
    refused: "Your invitation was refused.",
    stranded: "You can't catch up with this group.",
    schism: "This group has split in two.",
  },
  started: (name) => `${name} started the group.`,
  left: (name) => `${name} left.`,
  went: (name) => `The group no longer includes ${name}.`,
  added: (name, names) => `${name} added ${names}.`,
  removed: (name, names) => `${name} removed ${names}.`,
  invitationCancelled: (name) => `The invitation of ${name} was cancelled.`,
  named: (name) => `The group is named “${name}”.`,
  renamed: (member, name) => `${member} renamed the group “${name}”.`,
  keepTitle: "How long messages are kept",
  keepVerb: "Set for everyone",
  forGood: "For good",
  keepNote:
    "This applies to new messages, on every member's device. Anyone who is away for longer never gets them. Exports and screenshots are not erased.",
  erasedAfter: (time) => `New messages are erased after ${time}`,
  changedKeep: (name) => `${name} changed how long messages are kept.`,
  erasedFromNowOn: (time) => `From now on, new messages are erased after ${time}.`,
  keptFromNowOn: "From now on, new messages are kept for good.",
  expiredUnsaved: (n) =>
    `Your messages that were erased before they were confirmed: ${number(n)}. Perhaps nobody read them.`,
  twinsUnquoted: (name) => `${name} told members different things in one message.`,
  fullIn: (time) => `This device's storage will be full in about ${time}.`,
  fullToday: "This device's storage will be full within a day.",
  faults: {
    readOnly:
      "This device's storage is full. You can read what has arrived, but nothing is sent or received until you free some space.",
    stoppedGroup:
      "A group is stopped on this device by a fault in Tidewater, so you miss its messages. Tell your technician.",
    twoDevices:
      "Your identity is running on another device too, so each misses messages. Switch one off. If you have no other, report this device lost.",
    theirTwoDevices: (names) =>
      `Running on two devices at once: ${names}. Ask them to switch one off.`,
    older: (names) =>
      `On an older version of Tidewater: ${names}. Messages to and from them wait until they upgrade.`,
    newer: (names) =>
      `On a newer version of Tidewater: ${names}. Messages to and from them wait until this device is upgraded.`,
    clockAhead: (time) =>
      `This device's clock is about ${time} ahead of other members'. Have it checked, since messages show their sender's time.`,
    clockBehind: (time) =>
      `This device's clock is about ${time} behind other members'. Have it checked, since messages show their sender's time.`,
  },
  whatToDo: "What to do",
  whenFull: "It then sends and receives no messages until there is room again. Nothing is erased.",
  diskAdvice: {
    free: "Delete other files from this device, or ask your technician for more storage.",
    left: "Delete the groups that you have left.",
    keep: "In a busy group, open “Members and settings” and choose how long messages are kept. The group stops growing once that time has passed.",
  },
  damaged: "This device's data was damaged, and it has started again empty.",
  damagedLately: "This device's data was damaged, and it has lost its latest changes.",
  damageAdvice: {
    back: "Your groups and their messages come back once other members are in reach.",
    repeat: "Messages and removals of yours that had reached nobody are gone. Repeat them.",
    check: "Have your technician check this device's storage.",
  },
  understood: "Understood",
  directNote: "Only the two of you can read this.",
  twins: (name, one, other) =>
    `${name} told members different things: some were shown “${one}”, and others ${other ? `“${other}”` : "nothing"}.`,
  removalUndone: (name) => `The removal of ${name} did not count.`,
  removalFell: (name, other) =>
    `${name} had removed ${other}, but was removed too, so that did not count. Find out why, and remove again if need be.`,
  removalMissed: (name, other) =>
    `${name} removed ${other}, who had been added again elsewhere and so is still here. Find out why, and remove again if need be.`,
  unreadable: (name) =>
    `${name} sent a message that can't be opened. Their device is faulty, or has been tampered with.`,

  // What became of a change that the user made.
  change: {
    join: (name) => `Your invitation of ${name}`,
    remove: (name) => `Your removal of ${name}`,
    leave: "Your leaving",
    refresh: "Your key refresh",
  },
  refusal: {
    starter_lost_seat: "you were removed by someone who had not seen it",
    group_full: "others filled the group first",
    already_done: "it had been done already",
    not_an_admin: "only admins may do that now",
    removed_for_cause: "another member had removed them as not to be trusted",
  },
  changeRefused: (what, why) => `${what} was refused, because ${why}.`,
  changeOutlived: (what) => `${what} does not hold, because they have left or been removed.`,
  changePending: (what, again) => `${what} is being applied${again ? " again" : ""}.`,
  changeUnsettled: (what) => `${what} has reached no other member yet.`,
  changeApplied: (what, again) => `${what} ${again ? "was applied again" : "is applied"}.`,
  changesUnderWay: (n) => `${number(n)} of your changes to the group are still under way.`,

  // Banners above a conversation.
  shortage: {
    disk: "This device's storage is nearly full, so no messages are sent or received. Free some space, and what you missed will arrive.",
    ledger:
      "This group has had more changes at once than it can hold, so nobody can be added. Remove whoever is flooding it.",
    requests: "Its messages will arrive once you have accepted this group.",
  },
  joinRefused:
    "Only admins add people to this group, and whoever invited you is not one. You will read nothing new until an admin adds you.",
  stranded:
    "This group seems to have gone on, and nobody in reach has the changes that you missed. Switch on the device of someone who was a member then. Or get the card of a member whom you trust, in person, and add it here.",
  schism:
    "This group has split in two: each side removed the other, and neither can read the other's new messages. Agree in person which side goes on. The others leave the group, and that side adds them again.",
  parted: (name) =>
    `${name} is with the other side of the split, and can still read what is written here.`,
  flooding: (name) =>
    `${name} is sending far more than a person could, and is being slowed down. Ask them to stop, or remove them.`,
  unheard: (names) => `Your messages wait for an answer from ${names}. The network may be busy.`,
  inDoubt:
    "This device has lost data, or was put back from a backup. It asks every member what it has missed before it sends.",
  unheardInDoubt: (names) =>
    `This device has lost data, so your messages wait for an answer from ${names}. They may know of a removal that it has forgotten. If you go on without them, someone who was removed could read what you send. Look over the members first.`,
  phoneStartedAlone:
    "No member has answered since this device started, so your messages wait. Someone may have been removed meanwhile.",
  startedAlone:
    "No member has answered since this device started, so your messages wait. They go by themselves once one does, so go on only to send them by mail. If it was put back from a backup, it may have forgotten a removal. Look over the members first.",
  readers: (names) => `What you send can be read by ${names}.`,
  passOver: "Go on without them",
  passOverEverywhere: "Go on in all groups",
  twoFaced: (name) =>
    `${name} has told members different things in one message, which takes a tampered device. Trust nothing from it.`,
  question: (name) =>
    `${name} was removed, by you or another member, and is still in this group. Your messages wait until you choose.`,
  suspect: (name) =>
    `${name} came in by a device that is lost, perhaps after it was. Your messages wait until you choose.`,
  suspects: (names) =>
    `${names} came in by a device that is lost, perhaps after it was. Your messages wait until you choose.`,
  lostGuests: "Came in by a lost device",
  lostGuestsNote: (names) =>
    `Waiting to be let in: ${names}. A device is lost, and it is not certain whether its owner or a thief invited its guests. Your answer counts for everyone.`,
  askOwner: "Ask the lost device's owner whom they invited.",
  chooseSuspectsNote: "Tick those who may stay. The others are removed.",
  removeAgain: "Remove again",
  letStay: "Let them stay",
  questions: (names) =>
    `${names} were removed, by you or other members, and are still in this group. Your messages wait until you choose.`,
  chooseStaying: "Who stays?",
  chooseStayingNote: "Tick those who may stay. The others are removed again.",
  chooseStayingNoAdmin: "Tick those who may stay. Ask an admin to remove the others.",
  stillIn: "Removed, and still here",
  keepChosen: (stay, go) => `Let ${number(stay)} stay${go > 0 ? `, remove ${number(go)}` : ""}`,
  waitingNote: (names) =>
    `Waiting to be let in: ${names}. Whoever invited them was removed meanwhile. Your answer counts for everyone.`,
  letIn: (n) => (n === 0 ? "Leave all out" : n === 1 ? "Let in" : `Let in ${number(n)} people`),
  chooseWaiting: "Who comes in?",
  chooseWaitingNote:
    "Untick anyone whom you don't know. They are left out, and can be added later.",
  chooseWaitingNoAdmin:
    "If there is anyone whom you don't know, ask an admin to remove them first.",
  chooseSinglyNote:
    "Those who are not ticked had been removed, or came in a doubtful way. Tick them only if you are sure.",
  doubtedNote: (names) =>
    `Do you know ${names}? They came in through someone who was removed meanwhile. Your messages wait until you answer.`,
  otherSide: {
    preview: "Changes from a split need your answer",
    note: (names) =>
      `${names} went on changing this group after being removed, perhaps out of reach. Those changes don't count here yet.`,
    look: "See the changes",
    refuse: "Refuse them",
    takeTitle: "Take these changes?",
    take: "Take the changes",
    takeNote: (names) => `Take them only if you trust ${names}. Your answer counts for everyone.`,
    shutTitle: "Refuse these changes?",
    shutOut: "Refuse for good",
    shutNote: (names) => `This marks ${names} as not to be trusted, for everyone in the group.`,
    removes: (names) => `They removed ${names}.`,
    adds: (names) => `They added ${names}.`,
    keeps: (time) => `They chose to erase messages after ${time}.`,
  },
  waitingList: "Waiting",
  myInviterIsLost: (name) =>
    `The device of ${name}, which let you in, has been reported lost. Ask another member to confirm you or add you again.`,
  ownReplacement: (name) =>
    `You have named a new device for ${name}. No other member is here to confirm it, so it comes in without the earlier messages.`,
  inviteAgain: "Invite again",
  leaveOut: "Leave out",
  alone: "No one else is here yet.",
  catchingUp: (n) => `Catching up, ${number(n)} to go.`,

  // Writing.
  message: "Message",
  urgentMessage: "Urgent message",
  send: "Send",
  mention: "Mention someone",
  replyingTo: (name) => `Replying to ${name}`,
  everyoneReads: "Everyone in the group can read it.",
  everyoneMustAcknowledge: "Everyone is asked to acknowledge",
  mustAcknowledge: (names) => `Asks ${names} to acknowledge`,
  mentionsNobody: (typed) => `${typed} mentions nobody. Check the name.`,
  askEveryone: "Ask everyone",
  askMentioned: "Only those named",
  leaveThisOut: "Leave this out",
  tooLong: (n) => `This is ${number(n)} bytes too long. Send it in several parts.`,
  onlyOnPage: "Only on this page. It is sent once the page is open and connected.",
  onlyOnOpenPage:
    "Only on this page, and lost if you reload or close it. It is sent once the page is connected.",
  parcelsWait: (n) =>
    `Unsent messages and drafts that wait here: ${number(n)}. Open the new link, and they go on from there.`,
  parcelsLost: (n) =>
    `Unsent messages and drafts that are lost, since this device has a new token: ${number(n)}.`,
  pageEnded: "The page was closed before it was stored. Write or attach it again.",
  nthFile: (n, all) => `File ${n} of ${all}`,
  wasNoMember: "You were out of the group just then. You can send it again now.",
  waitsForTap: "Not sent: open to go on",
  unsentCount: (n) => (n === 1 ? "Not sent" : `${number(n)} not sent`),
  tryAgain: "Tidewater is back, and may have missed that. Try again.",
  groupNotBack: "This device has lost its group. It is sent once that is back and you accept it.",
  edit: "Edit",

  // One message.
  from: (name) => `From ${name}`,
  yourMessage: "Your message",
  afterRemovalNote:
    "The sender is no longer a member, and no member has vouched that this message came before that. If the device was lost, someone else may have written it.",
  written: "Written",
  bySendersClock: (time) => `${time}, by the sender's clock`,
  notSentToAll: "Not sent to all",
  notSentToAllNote: (n) =>
    `${count(n, "member")} can't read it. They may have joined since it was written, or the sender may have left them out on purpose.`,
  gapTitle: "An earlier message is missing",
  gapNote:
    "No one in reach has it, and it may change what this one means. If it comes, it will appear above this one.",
  outOfOrder: "Out of order",
  outOfOrderNote:
    "It came after later ones, because the sender's device was restored from a backup.",
  arrivedLateNote: "You had read past its place before it came.",
  showAnswered: "Show what it answers",

  // Positions.
  sharePosition: "Share my position",
  sharePositionNote: "It goes with your next message only.",
  attach: "Attach",
  yourPosition: "Your position",
  setMyPosition: "Set my position",
  whereAreYou: "Where are you?",
  whereAreYouNote: "It is used for distances and bearings from true north, and is not sent.",
  set: "Set",
  useGps: "Use my GPS",
  locating: "Looking for a fix…",
  accuracy: (metres) => `Good to about ${number(metres)} m.`,
  noFix: "There is no GPS fix. Type the position from a map or another GPS.",
  whereYouWere: (age) => `This is where you were ${age}.`,
  readAs: (place) => `Read as ${place}.`,
  fromLastPosition: (way) => `From your last position: ${way}.`,
  positionField: "Coordinates or grid reference",
  badPosition: (examples) => `That is not a position. Write one like ${examples}.`,
  showPositionsAs: "Show positions as",
  notation: { degrees: "Degrees", minutes: "Minutes", grid: "USNG/MGRS" },
  compass: ["N", "NE", "E", "SE", "S", "SW", "W", "NW"],
  within: (metres) => `Within ${metres} m`,
  howFar: "How far is it?",
  wayFromYou: (way, age) => `${way} of where you were ${age}`,

  // Search.
  inAllGroups: "In all groups",
  wordsToFind: "Words or a name",
  only: {
    for_me: "For me",
    orders: "Orders",
    urgent: "Urgent",
    late: "Arrived late",
    positions: "Positions",
  },
  found: (n, more) => (more ? `The latest ${count(n, "message")}` : count(n, "message")),
  searching: "Searching older messages…",
  showOlder: "Show older",

  // People.
  filterPeople: "Find a person",
  nobodyFits: "Nobody has that name.",
  showAll: (n) => `Show all ${number(n)}`,
  group: "Group",
  memberList: "Members",
  lastKnownMembers: "Members when you last heard",
  formerMembers: "Former members",
  founder: "Started the group",
  cameBack: "Came back with an officer's leave",
  addedBy: (name) => `Added by ${name}`,
  seat: {
    removed: "Removed or left",
    overturned: "Invitation cancelled",
    waiting: "Waits to be let in",
  },
  writeTo: (name) => `Write to ${name}`,
  writePrivately: "Write privately",
  direct: "Private",
  lookalikePerson:
    "Someone else has a name like this. The letters after # tell them apart, on this device only.",
  safetyNumber: "Safety number",
  safetyNumberNote: (name) =>
    `Anyone can pick any name. If ${name} sees this same number for you, in person or over the radio, it really is them.`,
  removeFromGroup: "Remove from this group",
  removeTitle: (name) => `Remove ${name}?`,
  removeWhy: "Why?",
  causes: {
    ordinary: "They no longer need this group",
    distrust: "I don't trust them, or someone else may have their device",
  },
  removeNote:
    "They can't read anything that you send from now on. The same goes for each other member, from when the removal reaches them.",
  inviteAgainTitle: (name) => `Invite ${name} again?`,
  inviteAgainNote: "This lets the same device back in. If it was lost, add their new card instead.",
  invite: "Invite",
  deviceIsLost: "This device is lost",
  lostTitle: (name) => `Is ${name}'s device lost?`,
  lostVerb: (n) => `Remove from ${count(n, "group")}`,
  lostNote: "This removes them from every group that you share:",
  lostHint:
    "Whoever has the device can still read its old messages. Tell someone in each of their other groups, too.",

  // The organisation, and who it vouches for.
  joinOrganisation: "Join an organisation",
  joinNote:
    "Show your card to one of its officers, and give this device the code that they make. A device joins for good, and its officers can shut it out.",
  join: "Join",
  enrolment: "The officer's code",
  newCertificate: "Take a new code from an officer",
  organisationKey: "Its key begins",
  theOrganisation: "the organisation",
  officer: "officer",
  verified: "Verified",
  verifiedBy: (organisation, role) => `Verified by ${organisation}${role && `: ${role}`}.`,
  youAreVerified: (role) => `Your name is verified${role && `: ${role}`}.`,
  verifiedNoMore:
    "The officer who verified your name has lost their device. Ask another to do it again.",
  notVerified: "Not verified",
  notVerifiedNote: "Your organisation has not verified this name.",
  foreignGroup:
    "This group belongs to an organisation that you are not in. Its officers have a say in who is in it.",
  colleagues: "People",
  enrolSomeone: "Enrol someone",
  enrolReplacement: "Enrol a replacement device",
  theirCard: "The card of their device",
  theirName: "Their name",
  theirRole: "Their role",
  enrolHint: "Everyone will take this name on your word. Do it face to face.",
  enrol: "Enrol",
  enrolmentAsCode: "Their enrolment as a QR code",
  enrolmentNote: "On their device: My card, then Join an organisation. This holds no secret.",
  replacementNote: "One member of each of their groups now has to confirm the new device.",

  // Lost devices.
  reportLost: "Report a lost device",
  whoseDevice: "Whose is it?",
  revokeNote:
    "It is put out of every group, also those that you are not in, and gets no more messages, old or new. You can't undo this.",
  lastHadIt: "When did they last have it?",
  lostAges: [
    "Within 10 minutes",
    "Within an hour",
    "Within 6 hours",
    "Within a day",
    "Within 3 days",
    "Within 2 weeks",
  ],
  revokeHint: "Whomever it has added since then is removed too. If in doubt, choose longer.",
  revoke: "Shut it out",
  lostDevices: "Lost devices",
  lostDevice: "Lost device",
  lostDeviceNote:
    "This device has been reported lost. Someone else may have written its last messages.",
  thisDeviceIsLost:
    "This device has been reported lost, and nobody talks to it any more. Take it to an officer.",
  tellAnOfficer:
    "Tell an officer too, who can shut it out of all other groups and of old messages.",
  reportedBy: (officer) => `Reported by ${officer}`,
  replacementNamed: "Has a replacement",
  lostSince: (time, officer) => `Lost since ${time}, says ${officer}.`,
  lostEarlier: "It was lost earlier",
  reportedLost: (name, officer) =>
    `The device of ${name} is lost, says ${officer}. It is shut out, with anyone whom it has added since.`,
  someoneWaits: "Someone waits to be let in",
  wronged: (names) => `A lost device removed ${names}.`,
  askToBeBroughtBack:
    "Ask a member to bring you back. If none is left, ask an officer to let you do it.",
  choose: "Choose",
  chooseReturns: "Who comes back?",
  returnsNote: "Leave out anyone whom its owner had meant to remove.",
  putOut: "Removed by the lost device",
  bringBack: (n) => (n === 0 ? "Leave all out" : `Bring back ${count(n, "person", "people")}`),
  allowSomeone: "Let someone restore their groups",
  allowNote: (name) =>
    `Where the device of ${name} removed everyone, this person can come back and bring the others.`,
  allowTitle: (name) => `Let ${name} restore their groups?`,
  allow: "Allow",
  reinstated: (name, officer) => `${name} came back, with leave from ${officer}.`,
  replacement: (name, officer) =>
    `${name} has a new device, says ${officer}. Check with them first: it will get their old messages here.`,
  confirm: "Confirm",
  notThem: "Not them",
  undo: "Undo",
  replacementDeclined: (name) => `You have declined the new device of ${name}.`,
  offerAgain: "Think again about their new device",
  replacedHere: (member) => `${member} confirmed this device in place of your lost one.`,
  replacementGap:
    "Whatever was sent here between the report of the loss and this device's confirmation is missing. Ask whether there are newer orders.",
  replaced: (member, name, officer) =>
    `${member} confirmed a new device for ${name}, named by ${officer}. It gets their old messages, but none since the loss was reported, so repeat any orders.`,

  // Adding people.
  addPeople: "Add people",
  addCount: (n) => `Add ${count(n, "person", "people")}`,
  pasteCards: "Paste their cards, one or many",
  notACard: "A card is a link that starts with “tidewater:”.",
  scan: "Scan a code",
  stopScanning: "Stop scanning",
  noCamera: "The camera can't be used. Allow it in the browser's settings for this page.",
  usePicture: "Use a picture of a code",
  noCode: "No code can be read in this picture. Take it closer, straight on and sharp.",
  memberAlready: (name) => `${name} is a member already.`,
  memberMoved: (name) =>
    `${name} is a member already, and will now be called at their new address.`,
  fromCards: "From cards",
  nearby: "Nearby",
  fromYourGroups: "From your groups",
  addNote:
    "They can be out of reach now. They will read only what is sent after they are added, the brief, and what you share.",

  // My card, and this device's settings.
  cardAsCode: "Your contact card as a QR code",
  cardAsLink: "Your contact card as a link",
  cardNote:
    "A member adds you to a group with a picture of this code, or with the link. It holds no secret.",
  copyLink: "Copy link",
  copied: "Copied",
  saveCode: "Save code",
  discovery: "Find people nearby",
  discoveryNote: "Anyone on this network sees your name and card.",
  alarms: "When it will ring",
  lockedPhone: "A locked phone may not ring. Do not count on it.",
  lockedPhoneNote:
    "Urgent messages and orders ring while this app is on the screen, once you have touched it, if the volume is up. Behind another app, or with the screen off, the phone soon puts it to sleep, and without internet nothing can wake it. Nothing is lost: they are at the top when you come back.",
  stayAwake: "Keep the screen on",
  stayAwakeNote:
    "So that it rings while this app is open. It uses more battery. On an iPhone's home screen it needs iOS 18.4.",
  notifications: {
    granted: "Until it is put to sleep, this app also shows urgent messages over other apps.",
    denied: "This browser does not let the app show urgent messages over other apps.",
  },
  installNote: "To put this app on the home screen, use the browser's menu, or its Share button.",
  allowNotifications: "Show urgent messages over other apps",
  changeMyName: "Change my name",
  changeName: "Change",
  language: "Language",

  // A whole group.
  groupName: "Group name",
  groupExample: "North sector",
  create: "Create",
  rename: "Rename",
  renameTitle: "Rename for everyone",
  admins: {
    label: "Admin",
    hint: "In this group only admins add and remove.",
    are: (names) => `Only admins add and remove now: ${names}.`,
    none: "Any member can add and remove now.",
    noLonger: "You are no longer an admin here.",
    bypassed: "No admin did this. An admin should check that it was meant.",
    claimed: (name) => `${name} said that the admins are gone.`,
    myClaim:
      "You will become an admin unless one is heard from within an hour. Keep this device on.",
    theirClaim: (name) => `${name} will become an admin unless one is heard from within an hour.`,
    tell: (groups) => `Only an admin can remove them from ${groups}. Tell one at once.`,
    only: {
      title: "Let only admins add and remove",
      verb: "Make me an admin",
      note: "You can then make others admins too. Choose several: while none is in reach, nobody can remove a lost device for an hour.",
    },
    anyone: {
      title: "Let anyone add and remove",
      verb: "Let anyone",
      note: "The group will have no admins. Whoever has been in it longest can choose some again.",
    },
    claim: {
      title: "Report that the admins are gone",
      verb: "Tell the group",
      note: "Everyone is told. If no admin's device is heard from within an hour, you become an admin too.",
    },
    make: {
      title: (name) => `Make ${name} an admin?`,
      verb: "Make admin",
      note: "They will be able to add and remove anyone, you included.",
    },
    unmake: {
      title: (name) => `Stop ${name} being an admin?`,
      verb: "No longer admin",
      note: "They stay in the group, and can't add or remove any more.",
    },
  },
  leaveGroup: "Leave group",
  leaveTitle: (name) => `Leave ${name}?`,
  onlyAdminLeaves:
    "You are the only admin. Once you have left, any member can add and remove. To prevent that, make someone else an admin first.",
  leaveNote:
    "You keep the messages so far and get no new ones. To come back, a member has to add you again.",
  leave: "Leave",
  deleteGroup: "Delete group",
  deleteTitle: (name) => `Delete ${name}?`,
  deleteNote:
    "All its messages are erased from this device. If someone who is away may still need this copy, it is kept, hidden, until they have them. This can't be undone.",
  delete: "Delete",
  log: {
    title: "Log of the shift",
    form: "Form",
    forms: { ics309: "All messages (ICS 309)", ics214: "Those that I have marked (ICS 214)" },
    fields: {
      incident: "Incident",
      from: "From",
      to: "Until",
      zone: "Time zone",
      net: "Net",
      operator: "Operator",
      prepared_by: "Prepared by",
      position: "ICS position (ICS 214)",
      agency: "Agency (ICS 214)",
    },
    periodHint: "Leave both empty for the last 12 hours.",
    more: "Rest of the heading",
    halfATime: "Give both a date and a time, or neither.",
    noGroup: "Choose at least one group.",
    choose: "Mark entries for the ICS 214",
    nothing: "Nothing is logged for this period.",
    earlier: "Earlier entries",
    mark: "In my activity log (ICS 214)",
    saveSheet: "Save as CSV",
    openPage: "Page to print",
  },
  exportTitle: "Export conversation",
  exportNote: "The file is not encrypted. Anyone who gets it can read every message.",
  export: "Export",
  format: "Format",
  formats: {
    text: "Text, for people",
    csv: "CSV, for a spreadsheet",
    json: "JSON lines, for programs",
  },

  // Why the node said no, by its code. For any other, its own English words are shown.
  files: {
    attach: "Attach a photo or a file",
    photo: "Photo",
    voiceNote: (length) => `Voice note, ${length}`,
    shrunk: "made smaller, with no place, time or camera in it",
    asItIs: "as it is, with any hidden details",
    useOriginal: "Use the original",
    tooLarge: (name, size) => `${name} is too large, at ${size}. Keep a file to 10 MB.`,
    tooMany: (most) => `At most ${most} files can go at once.`,
    unreadable: "That file can't be read. Pick it again.",
    talk: "Hold to talk",
    finish: "Finish the voice note",
    recording: "Recording",
    whileHeld: "Let go to send. Slide away to cancel.",
    noMicrophone: "The microphone can't be used. Allow it for this page in the browser's settings.",
    play: "Play",
    pause: "Pause",
    unplayable: "This browser can't play it. Open the message to download it.",
    fetch: "Get",
    save: "Download",
    soFar: (part, all) => `${part} of ${all}`,
    sought: "Nobody in reach has it. It comes when someone does.",
    noRoom: "This device has no room for it. Ask your technician.",
  },

  desk: {
    title: "Enrolment desk",
    scanNote:
      "At the enrolment desk, scan its second code. Or begin by yourself, and have a member add you.",
    notItsCode: "That is not the second code of this team's desk.",
    outOfReach: "The desk does not answer. Get on its Wi-Fi, and try again.",
    notKept:
      "This browser has not kept the app yet. Use a window that is not private, and try again.",
    areYou: (name) => `Are you ${name}?`,
    joins: (name) => `This phone joins ${name} for good.`,
    groups: (names) => `Groups: ${names}`,
    left: (names) => `The desk can't add to these, so a member has to: ${names}`,
    installFirst:
      "First tap Share, and “Add to Home Screen”. Open Tidewater from there, and scan this code again.",
    enrolMe: "Enrol this phone",
    tryAgain: "Try again",
    done: "Enrolled",
    compare: "The desk must show the same:",
    doesNotRing:
      "Keep Tidewater on your home screen. It gets messages only while it is open: a locked phone does not ring.",
    forPhones: "People with only a phone",
    note: "This is experimental. A phone enrols once at a desk, and then works wherever a camp's box has its gate open.",
    deskNote:
      "Phones get the app from this device, and so trust it with their keys. If your team has a desk already, load its key first.",
    gate: "Gate for phones",
    gateNote: "Connects the phones on this Wi-Fi, and holds their mail. It can read nothing.",
    guests: (n) => `Phones that use it now: ${n}`,
    saveKey: "Save the key for a camp's box",
    loadKey: "Load a key from the desk",
    saveJoins: "Save the list for “tidewater group admit”",
    lastsUntil: (date) => `The certificate lasts until ${date}.`,
    certificate: "The certificate",
    renew: "Renew",
    renewNote:
      "Afterwards, first give every box the new key. Then have each phone install the new certificate, remove the old one, and open the app here. Phones keep all that they have.",
    enrolPhone: "Enrol a phone",
    loadRoster: "Load the roster",
    byHand: "Enter someone by hand",
    toEnrol: "Yet to enrol",
    replaces: (name) => `It replaces the lost device of ${name}`,
    nameTaken:
      "A device has this name already. If it is lost, report that first. For another person, choose another name.",
    again: "Enrol all the same",
    link: "The same as a link",
    firstCode: "The first code",
    firstNote:
      "Scan this with the phone, and install the certificate. In the phone's settings, its SHA-256 fingerprint must be the one below. If it is not, remove it.",
    isTheSame: "It is the same",
    secondCode: "The second code",
    secondNote:
      "Scan this with the phone, and let nobody else see it. It works once, within ten minutes. If the browser warns you, do not go on.",
    phoneShows: "Enrolled. If their phone does not show the same, report this device lost:",
    next: "Enrol the next",
  },

  mail: {
    title: "Mail",
    note: "Mail reaches people to whom there is no link. Whoever carries it can't read it.",
    heldBack: (group) =>
      `${group} is waiting, so not all of it goes in the mail. Open it to see why.`,
    filesLeftOut: (count) =>
      `Files that are too large for the mail, and stay behind until there is a link: ${count}.`,
    byFile: "By a file",
    write: "Write a file",
    load: "Load a file",
    working: "Working…",
    written: "Take the file to the other camp, on a stick or any other way, and load it there.",
    loaded: {
      taken: (n) =>
        `Loaded, with ${count(n, "new message or answer", "new messages and answers")}.`,
      nothingNew: "There is nothing new in this file.",
      notForYou: "This mail is not for you.",
      carried: "This device now carries it for those whom it is for.",
      filesLeftOut: (count) =>
        `Files that did not come with their messages: ${count}. One over 262 KB needs a link.`,
      incomplete: "Some of it could not be taken: storage is short, or earlier mail is missing.",
      damaged: "Some of this file is damaged. Copy it again, or have it written anew.",
      answer:
        "Write a file to carry back. It tells the other camp what you have, and what you lack.",
      empty: "This file has no mail in it.",
    },
    byCarrier: "By a box or a courier",
    carriersNote: "A colleague nearby who carries mail appears here, and is used without a tap.",
    states: {
      visiting: "Exchanging mail…",
      visited: "In reach.",
      out_of_reach: "Out of reach.",
      closed: "Does not carry mail.",
      full: "Has no room.",
    },
    lastExchange: (ago) => `Last exchange: ${ago}.`,
    exchange: "Exchange now",
    forget: "Forget",
    pasteCard: "To use anyone else, paste their card",
    forOthers: "For others",
    carry: "Carry mail",
    carryNote: "This device is then a camp's box or, if you travel between camps, a courier.",
    carrying: (n, size) => `Carrying ${count(n, "bundle")}, ${size}.`,
    lastUsed: (ago) => `Last used: ${ago}.`,
    stopCarrying: "Stop, and drop all this mail",
  },

  errors: {
    bad_pin: "A brief has at most about 4,000 letters. Shorten it.",
    bad_handover:
      "Nothing was shared. Earlier messages go to at most 100 members at once, and to nobody who waits to be let in or was ever removed as untrusted.",
    handover_too_long: "Those hours have too many messages. Choose fewer.",
    nothing_to_share: "They lack no message of those hours.",
    not_caught_up:
      "Nothing was shared, since your messages still wait. Once they go, open that person among the members, and share from there.",
    not_forwarded: "That message can't be forwarded. It may have been corrected or withdrawn.",
    file_not_here: "Its file is not on this device yet. Fetch it first.",
    not_mail: "This is not a file of mail. Choose the one that was written at the other camp.",
    other_mail_version:
      "Another version of Tidewater wrote this mail. Use the same one at both camps.",
    own_carrier: "That is your own card. Give the card of the box or the courier.",
    too_many_carriers: "This device uses as many boxes and couriers as it can. Forget one first.",
    no_answer: "Tidewater is not answering on this device. Start it, and try again.",
    out_of_reach: "Your Tidewater device is out of reach. Get on its Wi-Fi, and try again.",
    bad_desk_code: "This code is too old, or is another desk's. Ask the desk for a new one.",
    desk_code_taken: "Another phone has used this code. Tell the desk at once.",
    phone_has_owner:
      "This phone has another name already. If it is yours, the names must be the same. If it has been handed on, report it lost, and clear this site's data first.",
    bad_gate_key: "This file is no key for a box. Save it again at the desk.",
    no_gate_key: "Load a key from the desk first.",
    bad_code: "This code has been used, or is too old. Run “tidewater pair” again.",
    bad_period:
      "The period has to end after it begins, and neither time may be in an hour in which the clocks change.",
    bad_zone: "There is no such time zone. Give a name such as America/Chicago or UTC.",
    log_too_long: "This log would be too long. Choose a shorter period, or fewer groups.",
    bad_card:
      "This is not a valid contact card. Ask its owner to show it again, and copy all of it.",
    bad_certificate:
      "This code is damaged or forged. Ask an officer for a new one, and copy all of it.",
    not_your_certificate:
      "This code was made for another device. Show the officer this one's card.",
    other_organisation: "This is from another organisation than yours.",
    revoked: "That device has been reported lost. Ask an officer for a replacement.",
    admins_lost:
      "This group’s admins have lost their devices. Confirm a replacement, or ask whoever has been here longest to choose admins.",
    reported_lost: "You have reported that device lost. Add the card of their new one.",
    removed_for_cause:
      "That person was removed from one of your groups as not to be trusted. Their device may be lost.",
    would_lose_office:
      "That would take an officer's office. Only the organisation's key can change their name or role.",
    bad_order: "A replacement has to be a new device: not the lost one, and not your own.",
    nothing_to_confirm: "Someone else has dealt with this already.",
    reserved_name: "That name is kept for private conversations. Choose another.",
    deserted: "The other person is no longer in this conversation.",
    empty_message: "That message is empty.",
    files_full: "This device has no room for more of your files. Ask your technician.",
    bad_file_name: "That file's name can't be used. Rename it.",
    unknown_file: "This file is no longer kept.",
    file_unreadable: "This file can't be opened. Ask its sender to send it again.",
    bad_name: "That name is empty or too long. Choose another.",
    bad_mentions: "A message can mention at most 100 people.",
    busy: "Too much of what you sent is still on its way. Wait a moment.",
    disk_failing:
      "This device's storage is failing, so new messages may not be shown. Free some space, or ask your technician.",
    disk_full: "This device's storage is nearly full. Free some space.",
    group_full: "A group holds at most 500 members. Remove someone, or start a second group.",
    not_an_admin: "Only this group's admins may do that. Ask one.",
    confirm_instead:
      "That device replaces a lost one. Confirm it instead, so that it gets the history too.",
    not_yours_to_choose: "Someone who has been in the group longer has to make that choice.",
    nothing_to_claim: "You can add and remove already.",
    not_a_member: "You are not a member of this group any more. Ask a member to add you again.",
    unknown_group: "This group is no longer on this device.",
  },

  // The technical view, which alone may use the protocol's words.
  technical: {
    title: "Technical details",
    complete: "This device has every message that it knows of.",
    readers: (n) => `${count(n, "member")} can read what you send now. The key's fingerprint is`,
    epochs: "Epochs",
    epochsNote:
      "Each change of members or keys starts an epoch. Changes made apart from each other make branches. The highest one wins everywhere, and what the others changed is applied again on top of it. Messages from every branch are kept.",
    epochList: "Epochs, highest first",
    epoch: (height) => `Epoch ${height}`,
    by: (name) => `by ${name}`,
    winner: "Winner",
    here: "You are here",
    lost: "Lost",
    ahead: "Ahead of you",
    changes: "Your latest changes",
    refreshKeys: "Refresh keys",
    refresh: "Refresh",
    refreshNote:
      "This replaces your key for this group, and no one has to do anything. Keys also refresh by themselves, as a rule once a day.",
    refreshHint:
      "It does not lock out a lost device. For that, open its owner in the list of members.",
  },
};
