"""Judges a record, and nothing else. Each clause names its promise in PROMISES.md.

`python3 judge.py RECORD` only says, by its exit status, whether anything is still owed.
"""

import bisect
import functools
import gzip
import itertools
import json
import math
import sys
from collections import Counter, defaultdict

import accounts
import clocks
import command_clauses
import commitments
import duty_clauses
import health
from relay import is_linked, reached_from, resolve
from world import ANSWER_S, PASS_OVER_S, SEATED, checksum

CALM_S = 10
SLACK_S = 0.25  # For events of two processes, and for the moment at which a fault is written down.
SUMMARY_AFTER = 24  # The fewest updates after which a ledger is summarised.
OFFERS = ("shown", "ahead", "late")
CLAUSES = {
    "saved_too_early": 1, "never_shown": 2, "only_ahead": 2, "own_message_not_back": 2, "other_text": 3, "never_saved": 4,
    "two_rosters": 5, "two_keys": 5, "wrong_roster": 6, "view_differs_from_log": 6, "removed_unasked": 6,
    "agreed_late": 7, "never_agreed": 7, "schism": 7, "out_and_not_told": 7,
    "sealed_for_removed": 8, "sealed_for_removed_after_lost_disk": 9, "sealed_for_removed_witness_away": 9, "shown_to_outsider": 10,
    "out_of_order": 11, "shown_twice": 11, "out_of_order_after_lost_disk": 12, "out_of_order_holder_away": 12,
    "never_sent": 13, "untrue_unsent": 13, "turned_away": 13, "update_unaccounted": 14, "untrue_word": 14, "settled_removal_lost": 15,
    "storm_of_commits": 16, "never_settled": 16, "old_keys_pile_up": 17, "slow_catch_up": 18, "replayed": 18, "group_stalled": 18,
    "answered_and_lost": 19, "step_back": 19, "retry_key": 20, "refused_but_done": 21, "log_changed": 22, "stale_cursor_taken": 23,
    "crash": 24, "hang": 24, "server_error": 24, "false_accusation": 25, "clear_text": 26,
    "no_recovery_from_full_disk": 27, "expired_early": 28, "kept_too_long": 28,
    "revocation_late": 29, "revoked_key_served": 29, "puppet_stays": 29, "heir_lacks_history": 30,
    "false_question": 42, "mark_not_cleared": 43, "false_doubt": 45, "retry_key_after_lost_disk": 46,
    "removed_and_back": 53, "sealed_for_overturned": 53, "wrong_waiting_list": 54, "wrong_logbook": 56, "false_warning": 57,
    # Those of accounts.py.
    "saved_without_holders": 1, "other_content": 3, "two_names": 7, "refreshed_too_early": 14, "stream_ended": 22, "too_many_members": 32,
    "saved_taken_back": 60, "wrong_clock": 61, "wrong_date": 62, "went_back": 63, "sealed_for_others": 64, "wrong_left_out": 64, "left_waiting": 65,
    "answer_differs_from_log": 66, "wrong_conversation": 41, "wrong_safety_number": 67, "wrong_identity": 68, "wrong_error": 69, "datagram_too_large": 70,
    # Those of duty_clauses.py.
    "false_brief": 83, "brief_missing": 83, "unshared_message_read": 84, "wrong_quote": 85, "handover_missing": 85, "withdrawn_words_shared": 86,
    "outdated_unmarked": 87, "false_outdated": 87, "location_not_shared": 90, "location_for_removed": 91, "wrong_location": 92, "wrong_markers": 93,
    "saved_by_mail": 97, "never_mailed": 98, "mail_never_agreed": 98, "bad_stick_unnoticed": 100,
    # Those of command_clauses.py.
    "admins_bypassed": 114, "wrong_admins": 115, "colleague_unverified": 73, "false_roll_call": 116, "answer_missing": 116, "wrong_open_orders": 117,
    "false_sos": 118, "sos_missing": 119, "sos_silent": 119, "sos_stays": 120,
    # Those of commitments.py and health.py.
    "settled_alone": 72, "fall_untold": 15, "revoked_key_stays": 29, "wrong_health": 101, "health_outdated": 102,
}
# Each story is a clause. `slow_story` has the time limits of them all.
STORIES = {
    "troubled_members": 34, "disk_at_its_reserve": 27, "removal_from_a_backup": 71, "removal_in_a_backup": 71, "lone_start": 9, "message_in_a_backup": 12,
    "death_in_a_trio": 4, "lost_device": 72, "bad_requests": 69, "strangers_requests": 48, "roll_call": 36, "gap": 36, "log_of_a_shift": 56,
    "signed_names": 73, "theft": 51, "first_strike": 51, "admins": 35, "time_to_keep": 28, "files": 81, "corrections": 82, "slow_story": 7,
    "handover": 84, "forwards": 88, "whereabouts": 91, "dated_loss": 95, "backlog": 96, "by_stick": 98, "by_box": 99, "copies": 2,
    "copies_of_a_founder": 2, "offices": 115, "relief": 116,
}
# Each of these is a bug of docs/known-issues.md, with its promise and its ID. It is broken like any other.
KNOWN: dict[str, tuple[int, str]] = {
    "kept_apart": (7, "K72"), "apart_until_answered": (7, "K73"), "witness_passed_over": (9, "K29"), "holder_passed_over": (12, "K56"),
    "joiner_in_doubt": (45, "K77"), "member_doubted": (54, "K77"), "late_on_a_busy_host": (7, "K106"),
}
CLAUSES |= STORIES | {clause: promise for clause, (promise, _) in KNOWN.items()}
# These say only that something took too long, so a late relay makes them worthless.
TIMED = {"slow_story", "agreed_late", "late_on_a_busy_host", "apart_until_answered", "slow_catch_up", "group_stalled", "hang", "revocation_late", "kept_too_long", "storm_of_commits"}
# These may yet come right while the run goes on.
DEBTS = {"never_settled", "never_shown", "only_ahead", "own_message_not_back", "never_saved", "wrong_roster", "view_differs_from_log", "never_agreed",
         "out_and_not_told", "never_sent", "update_unaccounted", "untrue_word", "settled_removal_lost", "heir_lacks_history", "puppet_stays", "removed_and_back",
         "two_names", "left_waiting", "mark_not_cleared", "brief_missing", "handover_missing", "outdated_unmarked", "fall_untold", "health_outdated",
         "answer_missing", "wrong_open_orders", "sos_missing", "sos_stays"}
# Those of them that are wrong answers, and not missing ones. No wait for cores excuses these.
WRONG = {"wrong_roster", "view_differs_from_log", "untrue_word", "settled_removal_lost", "removed_and_back", "wrong_open_orders", "sos_stays"}


def load(path):
    with (gzip.open if str(path).endswith(".gz") else open)(path, "rt") as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


def varied(findings):
    """First one for each group and node, then the rest."""
    first = {}
    for words in findings:
        first.setdefault(tuple(words.split()[:4]), words)
    return list(dict.fromkeys([*first.values(), *findings]))


class Life:
    """One disk of one node. An event is (time, cursor, group, kind, data, came with the backup)."""

    def __init__(self, node, number, start, how=None, parent=None):
        self.n, self.l, self.start, self.end, self.how, self.parent = node, number, start, math.inf, how, parent
        self.events, self.streamed, self.examined = [], {}, []
        self.offers = defaultdict(dict)  # Message -> kind -> time.
        self.own, self.deliveries, self.words = {}, defaultdict(list), {}
        self.seats, self.standings, self.serials = defaultdict(list), defaultdict(list), defaultdict(list)
        self.expired = {}

    def __str__(self):
        return f"node {self.n}" + (f" (life {self.l}, after a {self.how})" if self.l else "")


class Judge:
    def __init__(self, record):
        self.broken, self.excused, self.checked, self.unusable = defaultdict(list), Counter(), Counter(), []
        self.figures, self.set_aside = {}, {}
        self.kinds = defaultdict(list)
        for entry in record:
            self.kinds[entry["k"]].append(entry)
        self.zero, self.is_untimed = record[0]["t"], self.kinds["run"][0].get("untimed")
        self.is_quick = self.kinds["run"][0]["profile"] == "quick"
        self.end = self.kinds["end"][-1]["t"] if self.kinds["end"] else record[-1]["t"]
        self.quiet = self.kinds["quiet"][0]["t"] if self.kinds["quiet"] else math.inf
        self._index_lives()
        self._index_calls()
        self._index_world()
        self._index_passes()
        for check in (self.texts, self.saved, self.owed, self.senders, self.convergence, self.rosters, self.removal, self.order,
                      self.updates, self.answers, self.logs, self.health, self.catch_up, self.disks, self.expiry, self.revocation,
                      self.questions, self.returns, self.overturned, self.waiting_lists, self.retries_after_loss, self.logbooks, self.own_accounts, self.harness):
            check()

    def own_accounts(self):
        for check in accounts.CHECKS + commitments.CHECKS + duty_clauses.CHECKS + health.CHECKS + command_clauses.CHECKS + clocks.CHECKS:
            for finding in check(self):
                self.breaks(*finding)

    def breaks(self, clause, group, words):
        assert clause in CLAUSES
        self.broken[clause].append((f"group {group}: " if group else "") + words + (f" (known as {KNOWN[clause][1]})" if clause in KNOWN else ""))

    def at(self, moment):
        return f"{moment - self.zero:.2f} s"

    # What happened.

    def _index_lives(self):
        self.lives = [[Life(n, 0, self.zero)] for n in range(self.kinds["run"][0]["nodes"])]
        for entry in self.kinds["life"]:
            lives = self.lives[entry["n"]]
            lives[-1].end = entry["t"]
            lives.append(Life(entry["n"], entry["l"], entry["t"], entry["how"], None if entry["parent"] is None else lives[entry["parent"]]))
        for entry in self.kinds["ev"]:
            life = self.lives[entry["n"]][entry["l"]]
            if life.streamed and entry["c"] <= next(reversed(life.streamed)):
                self.breaks("log_changed", entry["g"], f"{life} gave cursor {entry['c']} after {next(reversed(life.streamed))}")
            life.streamed[entry["c"]] = [min(entry["t"], entry["d"] or math.inf), entry["c"], entry["g"], entry["w"], entry["x"], False]
        found = defaultdict(dict)
        for entry in self.kinds["disk"]:
            life = self.lives[entry["n"]][entry["l"]]
            if entry["status"] == 409:
                self.breaks("log_changed", None, f"{life} was killed at {self.at(entry['at'])}, and its disk lacks cursor {entry['after']}, which it had given")
            life.examined.append(entry)
            # The copy's own start adds events. Those of an earlier kill were never on the life's disk.
            is_last = not any((it["n"], it["l"]) == (entry["n"], entry["l"]) and it["at"] > entry["at"] for it in self.kinds["disk"])
            for cursor, group, kind, data in entry["events"]:
                event = life.streamed.get(cursor)
                if event and event[2:5] == [group, kind, data]:
                    event[0] = min(event[0], entry["at"])
                elif is_last and not event and cursor > next(reversed(life.streamed), 0) and life.end < math.inf:
                    found[life].setdefault(cursor, [entry["at"], cursor, group, kind, data, False])
        self.all_lives = [life for lives in self.lives for life in lives]
        self.rosters_of, self.keys, self.timeline, self.commits = {}, {}, defaultdict(list), defaultdict(dict)
        for life in self.all_lives:
            life.events = [*life.streamed.values(), *sorted(found[life].values(), key=lambda event: event[1])]
            for event, old in zip(life.events, life.parent.events if life.parent else ()):
                if event[1:5] != old[1:5]:
                    break
                event[5] = True
            latest = math.inf
            for event in reversed(life.events):  # An event was on disk no later than those after it.
                event[0] = latest = life.start if event[5] else max(life.start, min(event[0], latest))
            self._read(life)
        self.final = defaultdict(dict)
        for entry in self.kinds["views"]:
            for view in entry["views"]:
                self.checked["views"] += 1
                if view["ep"]:
                    self._account(view["g"], view["ep"], frozenset(view["roster"]), view["key"], f"node {entry['n']}'s view")
                if view["old_states"] > 8:
                    self.breaks("old_keys_pile_up", view["g"], f"node {entry['n']} holds {view['old_states']} old keys")
                if entry["why"] == "end" and entry["l"] == self.lives[entry["n"]][-1].l:
                    self.final[view["g"]][entry["n"]] = {**view, "asked": entry["asked"]}

    def _read(self, life):
        rosters = defaultdict(frozenset)
        for moment, _, group, kind, x, inherited in life.events:
            if kind in OFFERS:
                life.offers[x["id"]].setdefault(kind, moment)
            elif kind == "accepted":
                life.own.setdefault(x["id"], (moment, x["ep"]))
            elif kind == "delivery":
                life.deliveries[x["id"]].append((moment, x, inherited))
            elif kind == "update":
                life.words[x["id"]] = (moment, group, x)
            elif kind == "seat":
                life.seats[group, x["p"]].append((moment, x))
            elif kind == "standing":
                life.standings[group].append((moment, x))
                self.timeline[group].append((moment, life.n, life.l, "standing", x))
            elif kind == "epoch":
                rosters[group] = rosters[group].union(x["add"]).difference(x["rem"])
                self._account(group, x["ep"], rosters[group], x["key"], f"the log of {life}")
                life.serials[group].append((moment, x["serial"]))
                self.timeline[group].append((moment, life.n, life.l, "epoch", x["ep"]))
                self.commits[group].setdefault(x["ep"], moment)
                self.commits[group][x["ep"]] = min(self.commits[group][x["ep"]], moment)
            elif kind == "expired":
                life.expired[group, x["epoch"]] = moment
            elif kind in ("twins", "unreadable"):
                self.breaks("false_accusation", group, f"{life} reports `{kind}` of an honest node at {self.at(moment)}")

    def _account(self, group, epoch, roster, key, source):
        self.checked["accounts of epochs"] += 1
        if (first := self.rosters_of.setdefault((group, epoch), roster)) != roster:
            self.breaks("two_rosters", group, f"{source} differs from another account of {epoch} in {sorted(first ^ roster)}")
        if self.keys.setdefault((group, epoch), key) != key:
            self.breaks("two_keys", group, f"{source} has another key for {epoch}")

    def _index_calls(self):
        replies = {entry["i"]: entry for entry in self.kinds["reply"]}
        self.calls, self.sends, self.asked, first = [], {}, defaultdict(list), {}
        for call in self.kinds["call"]:
            reply = replies.get(call["i"], {})
            call = {**call, "status": reply.get("status"), "ids": reply.get("ids") or [], "error": reply.get("error"), "answered": reply.get("t", math.inf)}
            call["first"] = first.setdefault(call.get("key") or call["i"], call["t"])  # A try that got no answer may have been taken.
            self.calls.append(call)
            if call["op"] == "send":
                self.sends.setdefault(call["tx"], call)
            elif call["status"] in (200, None, 503) and not call.get("again"):
                for person in call.get("people", ()):
                    self.asked[call["g"], call["op"], person].append(call)
        self.messages = {}  # By ID: its first call, the epochs that it was sealed under, and those under which it was saved.
        for life in self.all_lives:
            for moment, _, group, kind, x, _ in life.events:
                if (kind in OFFERS or kind == "accepted") and x["tx"] in self.sends:
                    message = self.messages.setdefault(x["id"], {"call": self.sends[x["tx"]], "sealed": {}, "saved": {}, "has": []})
                    if x["ep"]:
                        message["sealed"][x["ep"]] = min(moment, message["sealed"].get(x["ep"], math.inf))
                        message["has"].append((life, moment))
        for life in self.all_lives:
            for name, changes in life.deliveries.items():
                for moment, x, inherited in changes if (message := self.messages.get(name)) else ():
                    if x["ep"]:
                        message["sealed"][x["ep"]] = min(moment, message["sealed"].get(x["ep"], math.inf))
                        message["has"].append((life, moment))
                    if x["st"] == "saved" and not inherited:
                        message["saved"].setdefault(x["ep"], (moment, life, x["holders"]))

    def _index_world(self):
        self.nets = [(entry["t"], [{**rule, "a": set(rule["a"]), "b": set(rule["b"])} for rule in entry["rules"].values()]) for entry in self.kinds["net"]]
        self.net_times = [moment for moment, _ in self.nets]
        self.switches = defaultdict(list)
        for entry in sorted(self.kinds["up"] + self.kinds["down"], key=lambda entry: entry["t"]):
            self.switches[entry["n"]].append((entry["t"], entry["k"] == "up", entry["how"]))
        self.full = defaultdict(list)  # The times for which a node had no room.
        for entry in self.kinds["room"]:
            if entry["is_short"]:
                self.full[entry["n"]].append([entry["t"], math.inf])
            else:
                self.full[entry["n"]][-1][1] = entry["t"]
        self.keeps = {call["g"]: call for call in self.calls if call["op"] == "keep" and call["status"] == 200}
        self.revoked = {call["people"][0]: call for call in self.calls if call["op"] == "revoke" and call["status"] == 200}
        self.heirs = {(call["g"], call["people"][0]): call for call in self.calls if call["op"] == "confirm" and call["status"] == 200}
        self.appointed = {call["g"]: call["answered"] for call in self.calls if call["op"] == "appoint" and call["status"] == 200}
        self.admins = {call["g"]: set(call["people"]) for call in self.calls if call["op"] == "appoint" and call["status"] == 200}
        self.groups = {entry["g"]: entry for entry in self.kinds["group"]}
        for entry in self.kinds["formed"]:
            self.groups[entry["g"]]["formed"] = entry["t"]
        self.winners = {}  # For each group, the view of one node in the epoch that most are in at the end.
        for group in self.groups:
            seated = [view for view in self.final[group].values() if view["ep"] and view["standing"] in SEATED]
            if seated:
                counts = Counter(view["ep"] for view in seated)
                self.winners[group] = max(seated, key=lambda view: (counts[view["ep"]], view["ep"]))

    def _index_passes(self):
        """The user's step after a lost disk. One that the rule does not allow excuses nothing, and spoils the run."""
        self.passed_over = defaultdict(dict)  # (life, group) -> person -> when.
        quiet = self.quiet
        for call in self.calls:
            if call["op"] != "pass_over":
                continue
            life, [person], moment = self.lives[call["n"]][call["l"]], call["people"], call["t"]
            changes = self.net_times + [t for switches in self.switches.values() for t, *_ in switches]
            if not life.l:
                fault = "though it kept its disk"
            elif moment < quiet + PASS_OVER_S:
                fault = "before a long quiet"
            elif any(person in reached_from(self.rules_at(t), life.n, [n for n in range(len(self.lives)) if self.is_running(n, t)])
                     for t in (quiet, *(t for t in changes if quiet < t <= moment))):
                fault = "who had been in reach"
            else:
                if call["status"] == 200:
                    self.checked["members passed over"] += 1
                    self.passed_over[life, call["g"]].setdefault(person, moment)
                continue
            self.unusable.append(f"{life} was told at {self.at(moment)} to pass over node {person}, {fault}")

    def were_passed_over(self, holders, life, group, moment):
        """Whether the user of this disk had gone on without every one of them by then."""
        return all(self.passed_over[life, group].get(n, math.inf) <= moment for n in holders)

    def is_running(self, node, moment):
        index = bisect.bisect_right(self.switches[node], (moment, True, "~"))
        return index > 0 and self.switches[node][index - 1][1]

    def rules_at(self, moment):
        return self.nets[bisect.bisect_right(self.net_times, moment) - 1][1]

    def was_in_reach(self, a, b, since, until):
        """For all of that time, or for its last ten seconds. A slow or full link counts."""
        since = max(since, until - CALM_S)
        moments = [since, *(t for t in self.net_times + [t for t, *_ in self.switches[b]] if since < t < until)]
        return all(self.is_running(b, moment) and is_linked(self.rules_at(moment), a, b) for moment in moments)

    def first_ran(self, life):
        return next((t for t, is_up, _ in self.switches[life.n] if is_up and t >= life.start), life.start)

    def life_at(self, node, moment):
        return next(life for life in reversed(self.lives[node]) if life.start <= moment)

    def is_expiring(self, message):
        keep = self.keeps.get(message["call"]["g"])
        return keep and min(message["sealed"].values(), default=math.inf) >= keep["t"]

    @functools.cache
    def side_of(self, group, node):
        """The final view by which a node's words are judged. Where removals for cause keep two sides apart, that of the side whose members it lists."""
        view, winner = self.final[group].get(node), self.winners.get(group)
        if not view or not winner or not self.is_kept_apart(group):
            return winner
        return next((side for side in self.final[group].values() if side["standing"] == "schism" and side["members"] == view["members"]), winner)

    def lost_seat(self, group, node, since=0):
        """Whether any ledger has ended or overturned a seat of theirs, or anyone has asked to."""
        return (self.asked.get((group, "remove", node)) or node in self.revoked
                or any(x["st"] != "standing" and t >= since for life in self.all_lives for t, x in life.seats.get((group, node), ()))
                or any(x in ("out", "refused") and t >= since for life in self.lives[node] for t, x in life.standings.get(group, ())))

    # Messages.

    def texts(self):
        names = {}
        for life in self.all_lives:
            for moment, _, group, kind, x, _ in life.events:
                if kind == "marked" and (call := self.messages.get(x["id"], {}).get("call")):
                    if not self.lost_seat(group, call["n"]) and not self._was_in_question(life, group, call["n"], moment):
                        self.breaks("false_accusation", group, f"{life} marks {x['id']} afterwards, at {self.at(moment)}; node {call['n']} never lost its seat")
                if kind not in OFFERS and kind != "accepted":
                    continue
                self.checked["readings"] += kind in OFFERS
                call = self.sends.get(x["tx"])
                if not call and x["tx"].startswith("handover/") and self._makes_good(group, x, moment):
                    self._must_be_listed(life, group, kind, x)
                    continue
                if not call or (call["n"], call["g"]) != (x["by"], group) or self.messages[x["id"]]["call"] is not call:
                    self.breaks("other_text", group, f"{life} was given {x['id']} as {x['tx']} from node {x['by']}, which nobody sent so")
                    continue
                if names.setdefault(x["tx"], x["id"]) != x["id"]:
                    self.breaks("retry_key", group, f"{x['tx']} of node {x['by']} became two messages, {names[x['tx']]} and {x['id']}")
                self._must_be_listed(life, group, kind, x)
                if x.get("marked") and self._was_in_question(life, group, x["by"], moment):
                    self._must_be_cleared(life, group, x)
                elif x.get("marked") and not self.lost_seat(group, x["by"]):
                    self.breaks("false_accusation", group, f"{life} marks {x['id']} `after_removal` at {self.at(moment)}; node {x['by']} never lost its seat")

    def _must_be_listed(self, life, group, kind, x):
        roster = self.rosters_of.get((group, x["ep"]))
        if kind in OFFERS and roster and life.n not in roster and self.heirs.get((group, life.n), {}).get("old") not in roster:
            self.breaks("shown_to_outsider", group, f"{life} was shown {x['id']}, and {x['ep']} does not list it")

    def _makes_good(self, group, x, moment):
        """Whether each reader of an unasked handover had stood again at its sender, in a seat that had been overturned. `quick` asks less."""
        if self.is_quick:
            return self._has_let_anyone_back(group, x["by"], moment)
        people = {entry["person"][:8]: entry["n"] for entry in self.kinds["started"]}

        def is_back(person):
            held = [(t, it["gen"]) for life in self.all_lives for t, it in life.seats.get((group, person), ()) if it["st"] == "overturned"]
            return any(it["st"] == "standing" and it["gen"] == seat and since <= t <= moment + SLACK_S
                       for since, seat in held for life in self.lives[x["by"]] for t, it in life.seats.get((group, person), ()))
        return all(is_back(people.get(person)) for person in x["tx"].rsplit("/", 1)[1].split("+"))

    def _has_let_anyone_back(self, group, node, moment):
        """Whether a node has had someone stand after a seat of theirs was overturned. It then hands over what they missed, unasked."""
        held = [(key, t) for life in self.all_lives for key, seats in life.seats.items() for t, x in seats
                if key[0] == group and x["st"] == "overturned" and t <= moment]
        return any(x["st"] == "standing" and t >= since
                   for key, since in held for life in self.lives[node] for t, x in life.seats.get(key, ()))

    def _was_in_question(self, life, group, person, moment):
        """Whether the node asked about them in its last view before that moment, or in its first after."""
        views = self._views_of(life, group)
        index = bisect.bisect(views, moment, key=lambda it: it[0])
        return any(person in (*view.get("doubted", ()), *view.get("questions", ())) for _, view in views[max(index - 1, 0):index + 1])

    @functools.cache
    def _views_of(self, life, group):
        return [(entry["t"], view) for entry in self.kinds["views"] if (entry["n"], entry["l"]) == (life.n, life.l) for view in entry["views"] if view["g"] == group]

    def _must_be_cleared(self, life, group, x):
        self.checked["marks on a sender in question"] += 1
        view, sender = self.final[group].get(life.n), x["by"]
        is_let_in = (view and life.end == math.inf and view["standing"] in SEATED and sender in dict(view["members"])
                     and not self._was_in_question(life, group, sender, math.inf) and not self._removals(group, sender))
        if is_let_in and not any(kind == "cleared" and it["id"][:16] == x["id"] for _, _, _, kind, it, _ in life.events):
            self.breaks("mark_not_cleared", group, f"{life} has let node {sender} in, and has not cleared {x['id']}")

    def saved(self):
        for name, message in self.messages.items():
            call = message["call"]
            for epoch, (moment, life, named) in message["saved"].items():
                self.checked["messages saved"] += 1
                roster = self.rosters_of.get((call["g"], epoch), named)
                holders = {holder.n for holder, since in message["has"] if since <= moment + SLACK_S}
                for holder, _ in message["has"] if len(holders - {life.n}) < 2 else ():  # One that was stopped could not tell its client.
                    if holder.n in named and any(
                            not is_up and call["t"] <= t <= moment + SLACK_S and not any(abs(e["at"] - t) < 2 for e in holder.examined)
                            for t, is_up, _ in self.switches[holder.n]):
                        holders.add(holder.n)
                if len(holders.intersection(roster) - {life.n}) < 2:
                    self.breaks("saved_too_early", call["g"], f"{life} called {name} saved at {self.at(moment)}, naming {named}; it was on {sorted(holders)}")

    def owed(self):
        by_sender = defaultdict(list)
        for name, message in self.messages.items():
            by_sender[message["call"]["g"], message["call"]["n"]].append((message["call"]["t"], name))
        for name, message in self.messages.items():
            call = message["call"]
            group, sender = call["g"], self.lives[call["n"]][-1]
            kept = [x["ep"] for _, x, _ in sender.deliveries.get(name, ()) if x["ep"]]
            epochs = set(message["saved"]) | set(kept[-1:])
            readers = set().union(*(self.rosters_of.get((group, epoch), ()) for epoch in epochs))
            holders = sorted({life.n for life, _ in message["has"] if life.end == math.inf and life.n not in self.revoked})
            for reader in readers:
                last = self.lives[reader][-1]
                self.checked["owed readings"] += reader != call["n"]
                has = last.offers.get(name, ())
                if "shown" in has or "late" in has or (reader == call["n"] and (name in last.own or has)):
                    continue
                earlier = any(name in life.offers or name in life.own for life in self.lives[reader])
                seat = self.side_of(group, reader)
                what = (f"{name}, sent by node {call['n']} at {self.at(call['t'])} under {sorted(epochs)}, "
                        + ("saved" if message["saved"] else "not saved") + f"; it is on nodes {holders[:8]}; the reader is "
                        + f"`{self.final[group].get(reader, {}).get('standing')}`")
                if reader in self.revoked:
                    self.excused["the reader's key is revoked"] += 1
                elif self.is_expiring(message) and self._was_away_until_expiry(message, last):
                    self.excused["it expired while the reader was away"] += 1
                elif not holders:
                    self.excused["every disk that held it was taken"] += 1
                elif has:
                    before = [other for t, other in sorted(by_sender[group, call["n"]]) if t < call["t"]]
                    if self._follows_a_lost_one(before, last, group):
                        self.excused["offered ahead only, behind one that expired or whose every disk was taken"] += 1
                    else:
                        self.breaks("only_ahead", group, f"{last} has only been offered ahead {what}")
                elif earlier and group not in self.final or earlier and reader not in self.final[group] and seat and reader not in seat["roster"]:
                    self.excused["read before a wipe, by someone who is out and knows nobody"] += 1
                elif reader == call["n"]:
                    self.breaks("own_message_not_back", group, f"{last} has not got back {what}")
                else:
                    self.breaks("never_shown", group, f"{last} was never shown {what}" + ("; an earlier disk had it" if earlier else ""))

    def _follows_a_lost_one(self, before, reader, group):
        """Whether, since the last that it was shown in turn, it lacks a message of its own epochs that no disk has any more."""
        for name in reversed(before):
            message = self.messages[name]
            if "shown" in reader.offers.get(name, ()):
                break
            is_for_it = any(reader.n in self.rosters_of.get((group, epoch), [reader.n]) for epoch in message["sealed"])
            if is_for_it and all(life.end < math.inf or any((group, epoch) in life.expired for epoch in message["sealed"]) for life, _ in message["has"]):
                return True
        return False

    def _was_away_until_expiry(self, message, life):
        sealed = min(message["sealed"].values())
        until = sealed + self.keeps[message["call"]["g"]]["keep_s"]
        return not any(life.start <= t - 20 and self.was_in_reach(message["call"]["n"], life.n, t - 10, t) and self.was_in_reach(message["call"]["n"], life.n, t - 20, t - 10)
                       for t in range(int(sealed) + 20, int(until)))

    def senders(self):
        for name, message in self.messages.items():
            call = message["call"]
            group, life = call["g"], self.lives[call["n"]][-1]
            if name not in life.own or call["n"] in self.revoked:
                continue
            changes = life.deliveries.get(name)
            state, epoch = (changes[-1][1]["st"], changes[-1][1]["ep"]) if changes else ("sent" if life.own[name][1] else "without a state", None)
            what = f"{name} of {life}, sent at {self.at(call['t'])},"
            if state == "unsent":
                self.checked["unsent"] += 1
                if any(inherited for *_, inherited in changes) and not message["sealed"] and not self.is_quick:
                    self.excused["it waited in a backup, and its author was told"] += 1
                elif not self.lost_seat(group, life.n, call["t"]) or (call["l"] == life.l and message["sealed"]):
                    self.breaks("untrue_unsent", group, f"{what} is called unsent, but " + ("it was sealed" if message["sealed"] else "its sender kept its seat"))
            elif state not in ("sent", "saved"):
                self.breaks("never_sent", group, f"{what} is still {state}; the sender is `{self.final[group].get(life.n, {}).get('standing')}`")
            elif state == "sent" and call["l"] == life.l and (group, epoch) not in life.expired:
                holders = {holder.n for holder, _ in message["has"] if holder.end == math.inf and holder.n not in self.revoked} - {life.n}
                if call.get("to"):  # A handover has a file, and only a member's copy of that counts. Nobody fetches that of a marked one.
                    holders &= set(self.winners.get(group, {}).get("roster", ())) - self._markers_of(name)
                if len(holders) >= 2:
                    self.breaks("never_saved", group, f"{what} is not called saved, though two others have it")

    def _markers_of(self, name):
        """The nodes that end with this message set apart as `after_removal`."""
        last = {life.n: kind != "cleared" and (kind == "marked" or x.get("marked")) for life in self.all_lives
                for _, _, _, kind, x, _ in life.events if kind in (*OFFERS, "marked", "cleared") and x["id"] == name}
        return {n for n, is_marked in last.items() if is_marked}

    def order(self):
        for life in self.all_lives:
            seen, latest = set(), {}
            for moment, _, group, kind, x, inherited in life.events:
                if kind not in ("shown", "late") or x["id"] not in self.messages:
                    continue
                message = self.messages[x["id"]]
                if x["id"] in seen:
                    self.breaks("shown_twice", group, f"{life} was shown {x['id']} again at {self.at(moment)}")
                    continue
                seen.add(x["id"])
                self.checked["readings in order"] += 1
                self.excused["offered ahead, and then shown in turn"] += "ahead" in life.offers[x["id"]] and not inherited
                later = latest.setdefault((group, x["by"]), message)
                if later["call"]["t"] <= message["call"]["t"]:
                    latest[group, x["by"]] = message
                elif not inherited:
                    self._out_of_order(life, group, kind, moment, message, later)

    def _out_of_order(self, reader, group, kind, moment, old, new):
        sender = new["call"]["n"]
        what = (f"{reader} was given {old['call']['tx']} (sent by node {sender} at {self.at(old['call']['t'])}, life {old['call']['l']}"
                f"{', saved' if old['saved'] else ''}) as `{kind}` at {self.at(moment)}, after {new['call']['tx']} (sent at {self.at(new['call']['t'])}, life {new['call']['l']})")
        sealed = min(new["sealed"].values())
        life = self.life_at(sender, sealed)
        if self.is_expiring(old) and kind == "late":
            self.excused["given late, after a later one expired"] += 1
        elif len(old["sealed"]) > 1 and any(t > sealed for t in old["sealed"].values()):
            self.breaks("out_of_order_after_lost_disk", group, what + "; it waited in a backup, and was sealed a second time")
        elif life.l == old["call"]["l"]:
            self.breaks("out_of_order", group, what)
        else:
            holders = {holder.n for holder, since in old["has"] if since < sealed < holder.end}
            near = sorted(n for n in holders if n == sender or self.was_in_reach(sender, n, self.first_ran(life), sealed))
            waited = f"; the later one was sealed {sealed - self.first_ran(life):.1f} s after the {life.how}"
            if near:
                self.breaks("out_of_order_after_lost_disk", group, f"{what}{waited}, while nodes {near[:6]} held the earlier one and were in reach")
            elif holders and self.were_passed_over(holders, life, group, sealed):
                self.breaks("holder_passed_over", group, f"{what}{waited}, when the user had passed over all who held the earlier one")
            elif holders:
                self.breaks("out_of_order_holder_away", group, f"{what}{waited}, while nodes {sorted(holders)[:6]} held the earlier one and were away")
            else:
                self.excused["out of order, when no disk held the earlier one"] += 1

    # Epochs.

    def convergence(self):
        self.settles = []
        for group, founding in self.groups.items():
            ever = {founding["founder"], *(p for (g, op, p) in self.asked if g == group and op in ("join", "confirm"))}
            marks = [(entry["t"], "+".join(sorted({name.split("/")[-2 if name.count("/") > 1 else -1] for name in entry["changed"]})))
                     for entry in self.kinds["net"] if ever.intersection(entry["touched"]) and self._matters(entry, ever)]
            marks += [(t, how) for n in ever for t, _, how in self.switches[n]]
            marks += [(entry["t"], "room") for entry in self.kinds["room"] if entry["n"] in ever]
            for call in self.calls:
                if call["op"] != "send" and call["g"] in (group, None) and call["status"] in (200, None, 503) and not call.get("again"):
                    marks += [(call["t"], call["op"]), (min(call["answered"], self.end), call["op"])]
            if group in self.keeps:  # Such a group makes updates by the clock.
                marks += [(t - SLACK_S, "commit") for t in self.commits[group].values() if t > self.keeps[group]["t"]]
            marks = sorted(mark for mark in marks if founding["t"] <= mark[0] < self.end) + [(self.end + SLACK_S, "end")]
            changes = sorted(self.timeline[group] + [(life.start, life.n, life.l, "life", None) for n in ever for life in self.lives[n][1:]],
                             key=lambda change: (change[0], change[2], change[3] != "life"))
            standing, epoch, index, asking = {}, {}, 0, self._times_of_asking(group)

            def apply(until):
                nonlocal index
                while index < len(changes) and changes[index][0] <= until:
                    _, n, _, kind, value = changes[index]
                    if kind == "life":
                        standing.pop(n, None), epoch.pop(n, None)
                    else:
                        (standing if kind == "standing" else epoch)[n] = value
                    index += 1

            for (begin, why), (end, _) in zip(marks, marks[1:]):
                end -= SLACK_S
                if end - begin <= CALM_S:
                    continue
                apply(begin)
                running = {n for n in ever if self.is_running(n, begin + SLACK_S) and not any(a <= begin + SLACK_S < b for a, b in self.full[n])}
                moments = sorted({begin, begin + CALM_S, *(t for _, t in asking if begin < t < end), *(change[0] for change in changes[index:] if change[0] < end)})
                settled, evidence, parts, is_judged, was_asked = begin, None, {}, False, False
                for moment, following in zip(moments, moments[1:] + [math.inf]):
                    apply(moment)
                    now = {n: epoch.get(n) if standing.get(n) in SEATED else None for n in running}
                    counts = Counter(filter(None, now.values()))
                    if not counts:
                        continue
                    most = max(counts, key=lambda name: (counts[name], name))
                    members = running & self.rosters_of[group, most]
                    members |= {n for n in running if now[n] and not self._may_be_out(group, n)}
                    if self.is_kept_apart(group) and end > self.quiet:
                        side = next(self.side_of(group, n)["ep"] for n in now if now[n] == most)
                        members = {n for n in members if self.side_of(group, n)["ep"] == side}
                    if (key := frozenset(members)) not in parts:
                        parts[key] = self._is_connected(members, begin + SLACK_S)
                    if not parts[key]:
                        continue
                    is_judged |= moment >= begin + CALM_S
                    if others := {n: now[n] or f"`{standing.get(n, 'no group')}`" for n in sorted(members) if now[n] != most}:
                        settled = following
                        is_asked = any(a <= moment < b for a, b in asking)
                        was_asked |= moment >= begin + CALM_S and is_asked
                        if moment >= begin + CALM_S and not evidence and not is_asked:
                            evidence = f"at {self.at(moment)}, {counts[most]} were in {most}, and {len(others)} were not: {dict(list(others.items())[:5])}"
                if not is_judged:
                    continue
                self.checked["calm stretches"] += 1
                self.settles.append(min(settled, end) - begin)
                made = sum(begin < t < end for t in self.commits[group].values())
                self.figures["most commits in a calm"] = max(made, self.figures.get("most commits in a calm", 0))
                if made > 60:
                    self.breaks("storm_of_commits", group, f"{made} commits followed {self.at(begin)}, with no new update")
                starved = sum(entry.get("starved", 0) for entry in self.kinds["relay"] if begin < entry["t"] < min(settled, end) + 1)
                self.figures["most wait for a core in a heal, s"] = max(round(starved, 1), self.figures.get("most wait for a core in a heal, s", 0))
                if evidence and not self.is_untimed and starved > 1 and min(settled, end) - begin - starved <= CALM_S:
                    self.unusable.append(f"the machine was too busy to judge a heal of {min(settled, end) - begin:.1f} s, in which nodes waited {starved:.1f} s for cores")
                    self.breaks("late_on_a_busy_host", group, f"calm from {self.at(begin)} ({why}); {evidence}")
                elif evidence:
                    took = f"they agreed after {settled - begin:.1f} s" if settled < end else f"they still differed after {end - begin:.1f} s"
                    self.breaks("agreed_late", group, f"calm from {self.at(begin)} ({why}); {took}; {evidence}")
                elif was_asked:
                    self.breaks("apart_until_answered", group, f"calm from {self.at(begin)} ({why}); ten seconds later they differed, and a user was asked about the other side")
            seated = [self.lives[n][-1] for n, view in self.final[group].items() if view["standing"] in SEATED]  # Those who are out hear slowly.
            flips = [t for life in seated for (g, _), seats in life.seats.items() if g == group for t, _ in seats]
            # A commit by the clock is its own cause, and there are marks only for those before the end. It does not come soon after another.
            commits = self.commits[group].values()
            hasty = {t for t in commits if any(3 < t - it < 10 for it in commits)}
            flips += [t for t in commits if group not in self.keeps or t - SLACK_S < self.end or t in hasty]
            uncaused = {(t - SLACK_S, "commit") for t in hasty}
            causes = [mark for mark in marks[:-1] if mark not in uncaused]
            last = max(t for t, why in causes if why not in ("withdraw", "link"))
            if max(flips, default=0) > max(self.end - 6, last + 5) and max(flips) > causes[-1][0] + 2:
                self.breaks("never_settled", group, f"seats or epochs still change {max(flips) - last:.0f} s after the last update or fault, at {self.at(last)}; "
                                                    f"{sum(t > last for t in self.commits[group].values())} commits have followed it")
            apply(self.end)
            for n, view in self.final[group].items():
                last = max((change[0] for change in changes if change[1] == n), default=0)
                logged = (standing.get(n), epoch.get(n) if standing.get(n) in SEATED else view["ep"])
                if last < view["asked"] - 1 and logged != (view["standing"], view["ep"]) and not self.full[n]:
                    self.breaks("view_differs_from_log", group, f"node {n} is `{view['standing']}` in {view['ep']}, and its log says {logged}")
        self.figures["slowest agreement, s"] = round(max(self.settles, default=0), 1)

    def _times_of_asking(self, group):
        """From when to when a user had a question about the other side to answer."""
        return [(entry["asked"], entry["t"] + ANSWER_S) for entry in self.kinds["views"] for view in entry["views"] if view["g"] == group and view.get("other_side")]

    @functools.cache
    def is_kept_apart(self, group):
        """Whether it ends as two by a removal for cause: both sides say so, nobody is asked, and the removed person added or removed someone
        while no word could pass between them and their remover."""
        seated = [view for view in self.final[group].values() if view["ep"] and view["standing"] in SEATED]
        changes = [call for (g, op, _), calls in self.asked.items() if g == group and op in ("join", "remove") for call in calls]
        return (len({view["ep"] for view in seated if view["standing"] == "schism"}) > 1 and not any(view.get("other_side") for view in seated)
                and any(not self._could_have_heard(deed["n"], removal["n"], deed["t"], removal["t"]) and not self._could_have_heard(removal["n"], deed["n"], removal["t"], deed["t"])
                        for removal in changes if removal.get("for_cause") for deed in changes if [deed["n"]] == removal["people"]))

    @functools.cache
    def _may_be_out(self, group, node):
        return bool(self.lost_seat(group, node)) or node not in self.winners.get(group, {}).get("roster", ())

    def _matters(self, entry, ever):
        """Whether a change of rules touches a link between two of these nodes."""
        index = self.kinds["net"].index(entry)
        rules = [each["rules"].get(name) for each in self.kinds["net"][max(index - 1, 0):index + 1] for name in entry["changed"]]
        return any(rule and ever.intersection(rule["a"]) and ever.intersection(rule["b"]) for rule in rules)

    def _is_connected(self, members, moment):
        return not members or reached_from(self.rules_at(moment), min(members), members, fairly=True) == members

    def rosters(self):
        for group, founding in self.groups.items():
            if not (winner := self.winners.get(group)):
                self.excused["everyone was removed, so no epoch is left to judge"] += 1
                continue
            self.checked["final rosters"] += 1
            views, roster, seats = self.final[group], set(winner["roster"]), dict(winner["members"])
            is_moving = group in self.keeps and any(t > self.end - 3 for t in self.commits[group].values())
            if (others := {n: (views.get(n, {}).get("standing"), views.get(n, {}).get("ep")) for n in sorted(roster)
                           if views.get(n, {}).get("ep") != winner["ep"] and self.side_of(group, n)["ep"] == winner["ep"]}) and not is_moving:
                self.breaks("never_agreed", group, f"at the end most are in {winner['ep']}, which lists {len(others)} who are not: {dict(list(others.items())[:5])}")
            apart = {n: view for n, view in views.items() if n not in roster and view["standing"] in SEATED and n not in self.revoked}
            split = sorted(n for n, view in apart.items() if view["standing"] == "schism")
            if self.is_kept_apart(group):
                self.breaks("kept_apart", group, f"removals for cause keep two sides apart, of which one is {sorted(roster)} in {winner['ep']}")
            elif split:
                self.breaks("schism", group, f"it ends as two: {sorted(roster)} in {winner['ep']} (`{winner['standing']}`), and {split} in {sorted({str(apart[n]['ep']) for n in split})}")
            for n in sorted(set(apart) - set(split)):
                self.breaks("out_and_not_told", group, f"node {n} says `{apart[n]['standing']}` in {apart[n]['ep']} of {len(apart[n]['roster'])}, and {winner['ep']} of {len(roster)} does not list it")
            if roster != set(seats):
                self.breaks("wrong_roster", group, f"the final epoch and the list of members differ in {sorted(roster ^ set(seats))}")
            for n in roster - {founding["founder"]}:
                if not any(self.asked.get((group, op, n)) for op in ("join", "confirm", "return")):
                    self.breaks("wrong_roster", group, f"node {n} is listed, and nobody added it")
            if founding["founder"] not in roster and not self.lost_seat(group, founding["founder"]):
                self.breaks("wrong_roster", group, "its founder is not listed, and nobody removed it")

    def updates(self):
        known = {name for call in self.calls for name in call["ids"]}
        for life in self.all_lives:
            for name, (moment, group, x) in life.words.items():
                if x["op"] == "remove" and name not in known and not self.revoked and not (life.parent and name in life.parent.words):
                    if not any(call["n"] == life.n and call["status"] != 200 for call in self.asked.get((group, "remove", x["p"]), ())):
                        self.breaks("removed_unasked", group, f"{life} removed node {x['p']} by {self.at(moment)} ({x['st']}), which no client had asked it to")
        for call in self.calls:
            if call["op"] not in ("join", "remove", "refresh") or call["status"] != 200 or call.get("again"):
                continue
            group, life = call["g"], self.lives[call["n"]][call["l"]]
            for name, person in zip(call["ids"], call["people"] or [None]):
                self.checked["updates"] += 1
                what = f"the {call['op']}{'' if person is None else f' of node {person}'} that {life} began at {self.at(call['t'])} ({name})"
                word = life.words.get(name, (0, 0, {"st": "without a word", "settled": False}))[2]
                side = self.side_of(group, life.n)
                seats = dict(side["members"]) if side else {}
                if life.end < math.inf:
                    if call["op"] == "remove" and word["settled"] and word["st"] == "applied" and side and self._is_void(call, seats) and person in self.winners[group]["roster"]:
                        self._settled_and_gone(call, person, what)
                elif life.n in self.revoked:
                    self.excused["the starter's key is revoked"] += 1
                elif word["st"] == "applied":
                    self._applied(call, life, person, side, seats, what)
                elif word["st"] == "refused:starter_lost_seat":
                    if not self.lost_seat(group, life.n):
                        self.breaks("untrue_word", group, f"{what} is {word['st']}, and it never lost its seat")
                elif word["st"] == "refused:already_done":
                    rivals = [other for other in self.asked[group, call["op"], person] if other.get("key") != call["key"]]
                    if not rivals and not any(x["st"] != "standing" and x["by"] != life.n or x["st"] == "overturned" for _, x in life.seats.get((group, person), ())):
                        self.breaks("untrue_word", group, f"{what} is {word['st']}, and nobody else had asked for it")
                elif word["st"] == "refused:superseded":
                    opposite = (it for (g, op, p), calls in self.asked.items() if (g, p) == (group, person) and (op == "remove") != (call["op"] == "remove") for it in calls)
                    if not any(it["n"] == life.n and it["t"] >= call["t"] for it in opposite):
                        self.breaks("untrue_word", group, f"{what} is {word['st']}, and its starter did not then ask for the opposite")
                elif word["st"] == "refused:removed_for_cause" and call["op"] != "remove":
                    if person in seats or not any(it.get("for_cause") for it in self._removals(group, person)) and person not in self.revoked:
                        self.breaks("untrue_word", group, f"{what} is {word['st']}, and its guest has a seat or was never removed for cause")
                elif word["st"].startswith("refused"):
                    self.breaks("untrue_word", group, f"{what} is {word['st']}, in a group that is not full and has no admins")
                else:
                    self.breaks("update_unaccounted", group, f"{what} is still {word['st']}; its starter is `{self.final[group].get(life.n, {}).get('standing')}`")

    def _is_void(self, removal, seats):
        """Whether they have no newer seat at the end, and nobody has invited them since. Two sides of a split may count seats differently."""
        person = removal["people"][0]
        return seats.get(person, math.inf) <= removal["gen"] and not any(c["t"] > removal["t"] for c in self.asked.get((removal["g"], "join", person), ()))

    def _applied(self, call, life, person, side, seats, what):
        group = call["g"]
        if not side:
            return
        is_out = life.n not in side["roster"]
        where = f"; its starter is {'out' if is_out else 'a member'}" + ("; the group is in schism" if side["standing"] == "schism" else "")
        if call["op"] == "remove" and self._is_void(call, seats):
            self.breaks("untrue_word", group, f"{what} is called applied, and they are a member at the end, though nobody has invited them since{where}")
        elif call["op"] == "join" and person not in seats and not self.revoked:
            ours = [x["gen"] for t, x in life.seats.get((group, person), ()) if x["st"] == "standing" and x["by"] == life.n and t >= call["t"] - SLACK_S]
            if call.get("tap"):  # One for someone who is listed is about the seat that they have.
                ours = [x["gen"] for x in [x for t, x in life.seats.get((group, person), ()) if t <= call["answered"] + SLACK_S][-1:]]
                before = itertools.takewhile(lambda event: event[3] != "update" or event[4]["id"] not in call["ids"], life.events)
                known = [x for _, _, g, kind, x, _ in before if (g, kind) == (group, "seat") and x["p"] == person]
                ours = [x["gen"] for x in known[-1:] if x["st"] == "standing"] or ours
            if any(x["st"] == "removed" and x["gen"] >= min(ours, default=0) for other in self.all_lives for _, x in other.seats.get((group, person), ())):
                return
            self.breaks("untrue_word", group, f"{what} is called applied; they have no seat at the end, and nobody removed them{where}")
        elif call["op"] == "refresh" and not is_out:
            before = [serial for t, serial in life.serials[group] if t < call["first"] - SLACK_S]
            if before and before[-1] == life.serials[group][-1][1] and not self.lost_seat(group, life.n, call["t"]):
                self.breaks("untrue_word", group, f"{what} is called applied, and the final epoch lists its old key")

    def _word_on(self, call):
        return self.lives[call["n"]][call["l"]].words.get(call["ids"][0] if call["ids"] else None, (0, 0, {"st": None}))[2]

    def _removals(self, group, person, before=math.inf):
        """Those that were asked for by then, whatever became of them."""
        return [call for call in self.asked.get((group, "remove", person), ()) if call["t"] <= before]

    def _line(self, group, person, before, asked):
        """A person, those of the `asked` who had invited them by then since the run began, and so on."""
        line = [person]
        for guest in line:
            line += {call["n"] for call in self.asked.get((group, "join", guest), ()) if call["t"] <= before} & asked - set(line)
        return line

    def _could_have_heard(self, speaker, hearer, since, until):
        """Whether any chain of links, each open one way at any time between, led from one to the other. A stick is such a link."""
        if since > until:
            return False
        told = self.downstream(speaker, since, until)
        for stick in self.kinds["stick"]:
            if since <= stick["written"] + SLACK_S and stick["asked"] <= until and stick["writer"] in told:
                told = told | self.downstream(stick["n"], since, until)
        return hearer in told

    def downstream(self, speaker, since, until, without=frozenset()):
        return self._downstream(speaker, range(bisect.bisect_right(self.net_times, since) - 1, bisect.bisect_right(self.net_times, until)), without)

    @functools.cache
    def _downstream(self, speaker, indexes, without):
        found, left = [speaker], set(range(len(self.lives))) - {speaker} - without
        for a in found:
            near = {b for b in left if any(not resolve(self.nets[index][1], a, b)["cut"] for index in indexes)}
            left -= near
            found += near
        return set(found)

    def _settled_and_gone(self, call, person, what):
        group = call["g"]
        if any(kind == "removal_fell" and g == group and x["person"] == person for life in self.all_lives for _, _, g, kind, x, _ in life.events):
            self.checked["removals that fell, and the group was told"] += 1
        elif witnesses := self._witnesses(group, person, call["gen"], call["n"], self.end, undone=True):
            self.breaks("settled_removal_lost", group, f"{what} was settled, and that seat stands at the end, though nodes {witnesses[:6]} held it and kept their disks")
        else:
            self.excused["a settled removal whose every disk was taken"] += 1

    def _witnesses(self, group, person, generation, sender, moment, undone=False):
        """The other nodes whose disks had the end of that seat at that moment."""
        found = []
        for n in set(range(len(self.lives))) - {sender, person}:
            life = self.life_at(n, moment)
            seats = [x for t, x in life.seats.get((group, person), ()) if t <= moment and x["gen"] == generation]
            if any(x["st"] == "removed" for x in (seats if undone else seats[-1:])):
                found.append(n)
            elif not life.seats.get((group, person)) and not undone:  # A wiped node or a joiner logs no removals from before its first sight.
                epochs = [x["ep"] for t, _, g, kind, x, _ in life.events if kind == "epoch" and g == group and t <= moment]
                if epochs and epochs[-1] in self._epochs_without(group, person, generation):
                    found.append(n)
        return found

    @functools.cache
    def _epochs_without(self, group, person, generation):
        """The epochs that lack someone, and that a node entered after it had logged their removal, or that won in the end."""
        since = {life: t for life in self.all_lives for t, x in life.seats.get((group, person), ()) if x["st"] == "removed" and x["gen"] >= generation}
        epochs = {x["ep"] for life, began in since.items() for t, _, g, kind, x, _ in life.events if kind == "epoch" and g == group and t >= began}
        return {epoch for epoch in epochs | {self.winners[group]["ep"]} if person not in self.rosters_of[group, epoch]}

    def _was_ended_only_later(self, group, person, generation, life):
        """Whether all that other nodes ever knew of that seat's end came of removals that were first made after this life began."""
        ends = [(other, t, x["by"]) for other in self.all_lives for t, x in other.seats.get((group, person), ()) if x["st"] == "removed" and x["gen"] == generation]
        earlier = {by for _, t, by in ends if t <= life.start} | {c["n"] for c in self.asked.get((group, "remove", person), ()) if c["t"] <= life.start and c["gen"] == generation}
        starters = {by for other, _, by in ends if other.n != life.n}
        without = self._epochs_without(group, person, generation)
        is_carried_out = any(kind == "epoch" and g == group and t <= life.start and x["ep"] in without
                             for other in self.all_lives if other.n != life.n for t, _, g, kind, x, _ in other.events)
        return bool(starters) and not starters & earlier and not is_carried_out

    def removal(self):
        readers = defaultdict(list)
        for life in self.all_lives:
            for name, offers in life.offers.items():
                readers[name, life.n].append(min(offers.values()))
        requested = defaultdict(list)
        for call in self.calls:
            if call["op"] == "remove" and call["status"] == 200 and not call.get("again"):
                word = self.lives[call["n"]][call["l"]].words.get(call["ids"][0])
                if word and word[2]["st"] == "applied":
                    requested[call["n"], call["l"], call["g"]].append(call)
        for lives in self.lives:
            forgotten, sealed = defaultdict(dict), set()
            for life in lives:
                ended, seated, was_out = defaultdict(dict), defaultdict(dict), defaultdict(float)
                for moment, _, group, kind, x, inherited in life.events:
                    if kind == "seat" and x["st"] == "removed" and x["gen"] >= seated[group].get(x["p"], 0):
                        ended[group][x["p"]] = (x["gen"], moment, x["by"])
                    elif kind == "seat" and x["st"] == "standing":
                        seated[group][x["p"]] = x["gen"]
                        ended[group].pop(x["p"], None)
                        if not inherited and (x["undone"] or x["gen"] > forgotten[group].get(x["p"], (0,))[0]):
                            forgotten[group].pop(x["p"], None)
                    elif kind == "standing" and x not in SEATED:
                        was_out[group] = moment
                    elif kind == "accepted" and x["ep"] and self.messages.get(x["id"], {}).get("call", {}).get("l") != life.l:
                        sealed.add((x["id"], x["ep"]))  # It has come back from another member.
                    elif kind == "delivery" and x["ep"] and (x["id"], x["ep"]) not in sealed and x["id"] in self.messages:
                        sealed.add((x["id"], x["ep"]))
                        if inherited or self.messages[x["id"]]["sealed"][x["ep"]] < life.start:
                            continue
                        roster, call = self.rosters_of.get((group, x["ep"]), ()), self.messages[x["id"]]["call"]
                        asked = {c["people"][0]: (c["gen"], c["answered"], life.n) for c in requested[life.n, life.l, group]
                                 if c["answered"] < call["t"] and seated[group].get(c["people"][0], 0) <= c["gen"] and c["answered"] > was_out[group]}
                        known = {**asked, **ended[group]}
                        for person, (generation, since, by) in {**forgotten[group], **known}.items():
                            sides = filter(None, (self.side_of(group, life.n), self.winners.get(group)))
                            if person == life.n or all(dict(side["members"]).get(person, math.inf) <= generation for side in sides):
                                continue
                            self.checked["sealings after a removal"] += 1
                            self.checked["of those, after a lost disk"] += person not in known
                            if person not in roster:
                                continue
                            first = min((c["t"] for c in self.asked.get((group, "remove", person), ()) if c["gen"] == generation), default=0)
                            if (person not in ended[group] or was_out[group] > since) and any(
                                    first < c["t"] < moment for op in ("join", "return") for c in self.asked.get((group, op, person), ())):
                                continue  # They may have been invited again, which not every log says.
                            read = readers.get((x["id"], person))
                            what = (f"{life} sealed {x['id']} at {self.at(moment)} under {x['ep']}, which lists node {person}, whose removal by node {by} it had applied at "
                                    f"{self.at(since)}; node {person} " + (f"WAS SHOWN it at {self.at(min(read))}" if read else "was not shown it"))
                            if person in known:
                                self.breaks("sealed_for_removed", group, what)
                                continue
                            witnesses, began = self._witnesses(group, person, generation, life.n, moment), self.first_ran(life)
                            near = [n for n in witnesses if self.was_in_reach(life.n, n, began, moment)]
                            what += f"; that was {moment - began:.1f} s after its start, in a group of {len(roster)}"
                            if near:
                                self.breaks("sealed_for_removed_after_lost_disk", group, f"{what}, with {len(near)} witnesses running and linked")
                            elif witnesses and self.were_passed_over(witnesses, life, group, moment):
                                self.breaks("witness_passed_over", group, f"{what}, when the user had passed over every witness")
                            elif witnesses and not self._was_ended_only_later(group, person, generation, life):
                                self.breaks("sealed_for_removed_witness_away", group, f"{what}, with all {len(witnesses)} witnesses paused, down or cut off")
                            else:
                                self.excused["sealed for someone whose removal no disk held"] += 1
                for group, people in ended.items():
                    for person, fact in people.items():
                        if fact[0] > forgotten[group].get(person, (-1,))[0]:
                            forgotten[group][person] = fact

    def questions(self):
        thieves = {person for thief, call in self.revoked.items() for person in (thief, *call["puppets"])}
        for life in self.all_lives:
            for moment, _, group, kind, x, _ in life.events:
                if kind in ("removal_fell", "removal_missed") and not any(call["n"] == x["by"] for call in self._removals(group, x["person"], moment)) and x["person"] not in thieves:
                    self.breaks("false_question", group, f"{life} reports `{kind}` at {self.at(moment)}, and node {x['by']} never removed node {x['person']}")
                if kind == "removal_missed":
                    self.breaks("removed_and_back", group, f"{life} reports at {self.at(moment)} that an invitation has undone node {x['by']}'s removal of node {x['person']}")
        asked = defaultdict(set)
        for entry in self.kinds["views"]:
            life = self.lives[entry["n"]][entry["l"]]
            for view in entry["views"]:
                # A node does not list itself, though its guests are in question with it.
                asked[view["g"]].update(view.get("questions", ()))
                for person in view.get("questions", ()):
                    self.checked["questions"] += 1
                    line = self._line(view["g"], person, entry["t"], asked[view["g"]] | {life.n})
                    if not any(self._removals(view["g"], it, entry["t"]) for it in line) and person not in thieves:
                        self.breaks("false_question", view["g"], f"{life} asks at {self.at(entry['t'])} about node {person}, whom nobody had removed")
                if view.get("other_side") and not any(g == view["g"] and op == "remove" and calls and calls[0]["t"] <= entry["t"] for (g, op, _), calls in self.asked.items()):
                    self.breaks("false_question", view["g"], f"{life} asks at {self.at(entry['t'])} about another side, and nobody had been removed")
                if not view.get("is_in_doubt") or life.l:
                    continue
                if self._may_have_a_hidden_seat(life, view["g"], entry["asked"], entry["t"]):
                    self.breaks("joiner_in_doubt", view["g"], f"{life} says at {self.at(entry['t'])} that it has lost its disk, and has only had an earlier seat")
                else:
                    self.breaks("false_doubt", view["g"], f"{life} says at {self.at(entry['t'])} that it has lost its disk")

    def _may_have_a_hidden_seat(self, life, group, asked, moment):
        """Whether it last joined after an earlier seat had ended, and after enough updates for a summary, and has sealed nothing since."""
        joined = max((t for t, x in life.standings[group] if x == "joining" and t <= moment), default=0)
        updates = sum(len(call.get("people") or [0]) for call in self.calls if call["g"] == group and call["op"] not in ("send", "refresh") and call["t"] <= joined)
        return (updates >= SUMMARY_AFTER
                and any(x["st"] != "standing" and t <= joined + SLACK_S for other in self.all_lives for t, x in other.seats.get((group, life.n), ()))
                and not any(message["call"]["n"] == life.n and message["call"]["g"] == group and joined < t < asked
                            for message in self.messages.values() for t in message["sealed"].values()))

    def returns(self):
        for (group, op, person), calls in list(self.asked.items()):
            for call in calls if op == "remove" and group in self.winners else ():
                life = self.lives[call["n"]][call["l"]]
                if self._word_on(call)["st"] != "applied" or life.end < math.inf or life.n in self.revoked:
                    continue
                self.checked["removals that must hold"] += 1
                seat = dict(self.side_of(group, life.n)["members"]).get(person)
                invitations = [c for how in ("join", "return", "confirm") for c in self.asked.get((group, how, person), ())]
                if seat is not None and not any(self._could_have_heard(life.n, c["n"], call["first"], min(c["answered"], self.end)) for c in invitations):
                    self.breaks("removed_and_back", group, f"the removal of node {person} that {life} began at {self.at(call['t'])} ({call['ids'][0]}) is called applied, "
                                                           f"and they have seat {seat} at the end, though no invitation can have seen it")

    def overturned(self):
        """A removal that meets a later seat overturns that. `removal` follows only those that end the latest."""
        for life in self.all_lives:
            out, sealed = defaultdict(dict), set()
            for moment, _, group, kind, x, inherited in life.events:
                if kind == "seat" and x["st"] == "overturned":
                    out[group][x["p"]] = moment
                elif kind == "seat":
                    out[group].pop(x["p"], None)
                elif kind == "standing" and x not in SEATED:
                    out[group].clear()  # It may take another ledger, and log nothing of that one's seats.
                elif kind == "delivery" and x["ep"] and x["id"] not in sealed and x["id"] in self.messages:
                    sealed.add(x["id"])
                    message = self.messages[x["id"]]
                    for person, since in out[group].items() if message["call"]["l"] == life.l and not inherited and group in self.winners else ():
                        if self._removals(group, person, since) and person not in self.side_of(group, life.n)["roster"]:
                            self.checked["sealings after a seat was overturned"] += 1
                            if person in self.rosters_of.get((group, x["ep"]), ()):
                                self.breaks("sealed_for_overturned", group, f"{life} sealed {x['id']} at {self.at(moment)} under {x['ep']}, which lists node {person}, "
                                                                            f"whose seat it had overturned at {self.at(since)}")

    def waiting_lists(self):
        for entry in self.kinds["views"]:
            for view in entry["views"]:
                group, removed = view["g"], {p for p, _, _, *flag in view.get("former", ()) if any(flag)}

                def is_distrusted(person):
                    return person in removed and all(call.get("for_cause") for call in self._removals(group, person, entry["t"]))

                def inviters_of(person):
                    return {c["n"] for op in ("join", "return", "confirm") for c in self.asked.get((group, op, person), ()) if c["t"] <= entry["t"]}

                def came_by_the_distrusted(person, guests=()):
                    return all(is_distrusted(n) or n not in (*guests, *removed, *dict(view["members"]), self.groups[group]["founder"])
                               and len(guests) < 3 and came_by_the_distrusted(n, (*guests, person)) for n in inviters_of(person))
                for person in view.get("waiting_singly", ()):
                    inviters = inviters_of(person)
                    if entry["n"] in inviters and not (self._removals(group, person, entry["t"]) or any(self.lost_seat(group, n) for n in inviters)):
                        self.breaks("wrong_waiting_list", group, f"node {entry['n']} keeps its guest, node {person}, waiting at {self.at(entry['t'])}; "
                                                                 "nobody had asked to remove them, and no inviter of theirs lost a seat")
                for person in view.get("waiting_list", ()):
                    self.checked["names on waiting lists"] += 1
                    inviters = inviters_of(person)
                    if person in dict(view["members"]) and person not in view.get("doubted", ()):
                        fault = "who is a member"
                    elif not any(self.lost_seat(group, n) for n in inviters):
                        fault = "whom nobody had invited who lost a seat"
                    elif is_distrusted(person):
                        fault = "who was removed for cause"
                    elif came_by_the_distrusted(person):
                        fault = f"whose inviters {sorted(inviters)}, or theirs, were removed for cause"
                    else:
                        continue
                    if (person in view.get("doubted", ()) and not is_distrusted(person)
                            and self._is_new_to_a_returner(self.lives[entry["n"]][entry["l"]], group, person, entry["t"])):
                        self.breaks("member_doubted", group, f"node {entry['n']}, which had been out, doubts node {person} at {self.at(entry['t'])}")
                        continue
                    self.breaks("wrong_waiting_list", group, f"node {entry['n']} offers node {person} at {self.at(entry['t'])}, {fault}")
        self.checked["ledgers taken"] += sum(call["status"] == 200 for call in self.calls if call["op"] == "take")
        self.checked["removals withdrawn"] += sum(call["status"] == 200 for call in self.calls if call["op"] == "withdraw")
        self.checked["taps"] += sum(call["status"] == 200 and not call.get("again") for call in self.calls if call.get("tap"))

    def _is_new_to_a_returner(self, life, group, person, moment):
        """Whether the node has been out, and has written nothing to the person since they were last removed."""
        removed = max((call["t"] for call in self._removals(group, person, moment)), default=0)
        return (any(x == "out" and t <= moment for t, x in life.standings[group])
                and not any(kind == "delivery" and g == group and x["st"] == "sent" and removed + CALM_S < t < moment and person in self.rosters_of.get((g, x["ep"]), ())
                            for t, _, g, kind, x, _ in life.events))

    # The API.

    def retries_after_loss(self):
        names = {message["call"]["tx"]: name for name, message in reversed(self.messages.items())}
        for call in self.calls:
            if not call.get("after_loss") or call["status"] in (None, 429) or call["status"] >= 500:
                continue
            group, life, name = call["g"], self.lives[call["n"]][call["l"]], names[call["tx"]]
            message, what = self.messages[name], f"{life} repeated key {call['key']} of {name} at {self.at(call['t'])}"
            self.checked["sends repeated after a lost disk"] += 1
            if call["ids"] != [name] and not (call["error"] == "not_a_member" and self.lost_seat(group, life.n)):
                self.breaks("retry_key_after_lost_disk", group, f"{what}, and got {call['status']} {call['error'] or call['ids']}")
            for epoch, moment in message["sealed"].items():
                holders = {holder.n for holder, since in message["has"] if since < call["t"] and moment < holder.end and holder.n != life.n}
                if moment > call["t"] and any(self.was_in_reach(life.n, n, self.first_ran(life), moment) for n in holders):
                    self.breaks("retry_key_after_lost_disk", group, f"{what}, and sent it again under {epoch} at {self.at(moment)}, though nodes {sorted(holders)[:6]} held it")

    def logbooks(self):
        for entry in self.kinds["logbook"]:
            life, counts = self.lives[entry["n"]][entry["l"]], Counter(name for name, *_ in entry["lines"])
            given = {name: min(offers.values()) for name, offers in life.offers.items()} | {name: moment for name, (moment, _) in life.own.items()}
            errors = clocks.errors(self, life.n)
            self.checked["lines of the log"] += len(entry["lines"])
            for name, moment in given.items():
                if counts[name] != 1 and moment < entry["asked"] - 2 and name in self.messages and self.messages[name]["call"]["g"] not in self.keeps:
                    self.breaks("wrong_logbook", None, f"the log of {life} ({entry['status']}) has {name} {counts[name]} times")
            for name, sender, text, arrived in entry["lines"]:
                call = self.sends.get(text)
                if call and any(life.expired.get((call["g"], epoch), math.inf) < entry["asked"] - 2 for epoch in self.messages.get(name, {}).get("sealed", ())):
                    self.breaks("wrong_logbook", None, f"the log of {life} has {name}, which it has called expired")
                if not call or call["n"] != sender or self.messages.get(name, {"call": call})["call"] is not call:
                    self.breaks("wrong_logbook", None, f"the log of {life} has {name} as {text} from node {sender}, which nobody sent so")
                elif not any(call["t"] - 1 <= (arrived or 0) - error <= given.get(name, math.inf) + 1 for error in errors):
                    self.breaks("wrong_logbook", None, f"the log of {life} says that {name}, sent at {self.at(call['t'])}, arrived at {self.at(arrived or 0)}")

    def answers(self):
        by_key, last = {}, {}
        for call in self.calls:
            life, status = self.lives[call["n"]][call["l"]], call["status"]
            what = f"{life}'s {call['op']} at {self.at(call['t'])}"
            is_short = any(a <= call["answered"] and call["t"] <= b + 20 for a, b in self.full[call["n"]])
            self.checked["calls"] += 1
            last[call.get("key"), call.get("misuse")] = call
            if status == 200 and call.get("misuse"):
                self.breaks("retry_key", call["g"], f"{what} used key {call['key']} for another text, and was answered 200")
            elif call.get("after_loss") and not (status and status >= 500):
                continue
            elif status == 200 and call.get("key"):
                self.checked["repeated calls"] += call["key"] in by_key
                if by_key.setdefault(call["key"], call["ids"]) != call["ids"]:
                    self.breaks("retry_key", call["g"], f"{what} repeated key {call['key']}, and got {call['ids']} for {by_key[call['key']]}")
                kept = life.own if call["op"] == "send" else life.words
                if any(name not in kept for name in call["ids"]) and not self.full[call["n"]] and call["answered"] < self.end - 1 and not call.get("again"):
                    if life.end == math.inf or any(entry["status"] == 200 and entry["at"] > call["answered"] for entry in life.examined):
                        self.breaks("answered_and_lost", call["g"], f"{what} was answered 200 with {call['ids'][:3]}, and its log never had that")
            elif status and call.get("again") and not call.get("misuse") and status not in (429, 503) and call["g"] not in self.keeps:
                self.breaks("retry_key", call["g"], f"{what} repeated key {call['key']}, which had been answered 200, and got {status} {call['error']}")
            elif status and status >= 500 and not is_short:
                self.breaks("server_error", call["g"], f"{what} got {status} {call['error']}")
            elif status == 429:
                self.checked["told to wait"] += 1
            elif status in (404, 409) and call["op"] in ("send", "join", "remove", "refresh") and not call.get("again") and not life.l and not self.lost_seat(call["g"], life.n):
                is_in = any(x == "member" and t < call["t"] for t, x in life.standings.get(call["g"], ()))
                if is_in and call["error"] not in ("unknown_person", *call.get("may", ())) and not any(self.lost_seat(call["g"], p) for p in call.get("people", ())):
                    self.breaks("turned_away", call["g"], f"{what} got {status} {call['error']}, though it never lost its seat")
        outcomes = defaultdict(list)
        for call in self.calls:
            if call["op"] == "send":
                outcomes[call["tx"]].append(call)
        for name, message in self.messages.items():
            calls = outcomes[message["call"]["tx"]]
            if all(call["status"] and (400 <= call["status"] < 500 or call["error"] == "disk_full") for call in calls):
                self.breaks("refused_but_done", calls[0]["g"], f"node {calls[0]['n']} answered {calls[-1]['status']} {calls[-1]['error']} for {name}, and took it")
        for call in last.values():
            if call["status"] in (429, 503) and call["t"] > self.end - 2 and self.kinds["done"]:
                self.breaks("turned_away", call["g"], f"node {call['n']} still answers {call['status']} {call['error']} at the end")

    def logs(self):
        for entry in self.kinds["log"]:
            life = self.lives[entry["n"]][entry["l"]]
            again = [(cursor, total) for cursor, total in entry["sums"] if cursor <= entry["upto"]]
            first = {cursor: checksum(*event[2:5]) for cursor, event in life.streamed.items() if cursor <= entry["upto"]}
            self.checked["events read again"] += len(again)
            left = set(first) - {cursor for cursor, _ in again}
            wrong = [cursor for cursor, total in again if first.get(cursor) != total]
            wrong += [cursor for cursor in sorted(left) if life.streamed[cursor][2] not in self.keeps]
            if wrong or entry["status"] != 200 or again != sorted(again):
                self.breaks("log_changed", None, f"the log of {life}, read again, differs from its stream at {len(wrong)} cursors: {wrong[:5]}")
            for cursor, (_, _, group, kind, x, _) in life.streamed.items() if self.keeps else ():
                if kind == "shown" and group in self.keeps and cursor <= entry["upto"] and (cursor in left) != ((group, x["ep"]) in life.expired):
                    if cursor in left:
                        self.breaks("expired_early", group, f"{life} has lost {x['id']} from its log, without a word")
                    elif life.expired[group, x["ep"]] < entry["t"] - 5:
                        self.breaks("kept_too_long", group, f"{life} still gives {x['id']}, after it said that it had expired")
        for entry in self.kinds["cursor_refused"]:
            self.breaks("log_changed", None, f"node {entry['n']} kept its disk, and refuses cursor {entry['c']}")
        for entry in self.kinds["stale_cursor"]:
            life, old = self.lives[entry["n"]][entry["l"]], self.lives[entry["n"]][entry["of"]]
            if entry["status"] and not life.streamed.get(entry["c"], [False] * 6)[5]:
                self.checked["stale cursors"] += 1
                if (entry["status"], entry.get("error", "unknown_cursor")) != (409, "unknown_cursor") and [e[1:5] for e in life.events if e[1] <= entry["c"]] != [e[1:5] for e in old.events if e[1] <= entry["c"]]:
                    self.breaks("stale_cursor_taken", None, f"{life} answered {entry['status']} to cursor {entry['c']} of life {entry['of']} at {self.at(entry['t'])}")
        for entry in self.kinds["views"]:
            life = self.lives[entry["n"]][entry["l"]]
            for view in entry["views"] if entry["why"] == "start" and not self.full[life.n] else ():
                told = [(t, x["ep"]) for t, _, g, kind, x, _ in life.events if kind == "epoch" and g == view["g"]]
                before = [name for t, name in told if t < entry["asked"] - SLACK_S]
                self.checked["epochs after a start"] += 1
                if view["ep"] and before and view["ep"] != before[-1] and view["ep"] in before and view["ep"] not in [name for _, name in told[len(before):]]:
                    self.breaks("step_back", view["g"], f"{life} had reported {before[-1]}, and started at {self.at(entry['asked'])} in {view['ep']}")

    def health(self):
        for entry in self.kinds["crash"] + [entry for entry in self.kinds["no_start"] if not entry["expected"]]:
            self.breaks("crash", None, f"node {entry['n']} {'ended by itself' if entry['k'] == 'crash' else 'did not start'} at {self.at(entry['t'])} "
                                       f"with {entry['status']}: {entry['log'][-250:]!r}")
        for entry in self.kinds["warnings"]:
            if untrue := {name: value for name, value in (entry["warnings"] or {}).items() if value and not (self.kinds["clock"] and "clock" in name)}:
                self.breaks("false_warning", None, f"node {entry['n']} warns of {untrue}")
        for entry in self.kinds["hang"]:
            self.breaks("hang", None, f"node {entry['n']} had not answered {entry['request']} for 30 s at {self.at(entry['t'])}")
        for entry in self.kinds["stats"]:
            if entry["stats"] and entry["stats"]["old_states_max"] > 8:
                self.breaks("old_keys_pile_up", None, f"node {entry['n']} has held {entry['stats']['old_states_max']} old keys for one group")
        if count := sum(entry["clear_text"] for entry in self.kinds["relay"]):
            self.breaks("clear_text", None, f"{count} datagrams showed a text, a name or an ID")
        for entry in self.kinds["files"]:
            if entry["clear"]:
                self.breaks("clear_text", None, f"node {entry['n']} has a text, a name or its token in {entry['clear']}")

    def catch_up(self):
        for entry in self.kinds["return"]:
            group, life, began = entry["g"], self.lives[entry["n"]][entry["l"]], entry["began"]
            self.checked["returns from far behind"] += 1
            entered = [(t, int(x["ep"].split(":")[0])) for t, _, g, kind, x, old in life.events if kind == "epoch" and g == group and t >= began and not old]
            back = next((t for t, height in entered if height >= entry["height"]), math.inf)
            own = [min((t for holder, t in m["has"] if holder.n != life.n), default=math.inf) for m in self.messages.values()
                   if m["call"]["n"] == life.n and m["call"]["g"] == group and m["call"]["t"] >= began]
            took = max(back, min(own, default=0)) - began
            self.figures["slowest catch-up, s"] = max(round(took, 1), self.figures.get("slowest catch-up, s", 0))
            what = f"{life}, started at {self.at(began)} and {entry['behind']} epochs behind,"
            if took > CALM_S:
                self.breaks("slow_catch_up", group, f"{what} was in the group's epoch after {back - began:.1f} s, and was read after {min(own, default=math.inf) - began:.1f} s")
            if (steps := sum(height <= entry["height"] for _, height in entered)) > 20:
                self.breaks("replayed", group, f"{what} went through {steps} old epochs")
            returning = {other["n"] for other in self.kinds["return"]}
            for name, message in self.messages.items():
                call = message["call"]
                if call["g"] == group and began <= call["t"] < began + CALM_S and call["n"] not in returning:
                    if (wait := min((t for t, *_ in message["saved"].values()), default=math.inf) - call["t"]) > 5:
                        self.breaks("group_stalled", group, f"{what} came back, and {name} of node {call['n']} took {wait:.1f} s to be saved")

    def disks(self):
        for node, spans in self.full.items():
            for begin, end in spans:
                self.checked["full disks"] += 1
                again = min((a for a, _ in spans if a > begin), default=math.inf)
                for call in self.calls:
                    if call["n"] == node and call["status"] == 503 and end + 20 < call["t"] and call["answered"] < again:
                        self.breaks("no_recovery_from_full_disk", call["g"], f"node {node} had room from {self.at(end)}, and answered 503 {call['error']} at {self.at(call['t'])}")
                        break

    def expiry(self):
        for name, message in self.messages.items():
            group = message["call"]["g"]
            if group not in self.keeps:
                continue
            keep_s = self.keeps[group]["keep_s"]
            longest = keep_s + 2 * max(keep_s / 8, 30) + 15
            for life, since in dict(reversed(message["has"])).items():
                epochs = [epoch for epoch in message["sealed"] if (group, epoch) in life.expired]
                self.checked["lifetimes of messages"] += 1
                for epoch in epochs:
                    if not self.is_expiring(message) or life.expired[group, epoch] < message["sealed"][epoch] + keep_s - 1:
                        self.breaks("expired_early", group, f"{life} erased {name}, sealed at {self.at(message['sealed'][epoch])}, at {self.at(life.expired[group, epoch])}")
                is_surely = min(message["sealed"].values()) > self.keeps[group]["t"] + CALM_S
                ran = life.end > since + longest and self.is_running(life.n, since) and not any(since < t < since + longest for t, *_ in self.switches[life.n])
                if is_surely and ran and min((life.expired[group, epoch] for epoch in epochs), default=self.end) > since + longest:
                    self.breaks("kept_too_long", group, f"{life} got {name} at {self.at(since)}, and still had it {longest:.0f} s later")

    def revocation(self):
        for person, call in self.revoked.items():
            self.checked["revocations"] += 1
            for group in self.groups:
                for entry in self.kinds["views"]:
                    for view in entry["views"] if entry["why"] == "after revocation" and entry["asked"] >= call["answered"] + CALM_S and entry["n"] != person else ():
                        if view["g"] == group and view["standing"] in SEATED and person in view["roster"] and entry["n"] not in call["puppets"]:
                            self.breaks("revocation_late", group, f"node {entry['n']}'s epoch lists node {person} {entry['asked'] - call['answered']:.1f} s after its revocation")
                if puppets := set(call["puppets"]) & set(self.winners.get(group, {}).get("roster", ())):
                    self.breaks("puppet_stays", group, f"nodes {sorted(puppets)}, whom the thief invited, are still listed")
            for life in self.lives[person]:
                for moment, _, group, kind, x, inherited in life.events:
                    if kind not in OFFERS or inherited or moment <= call["answered"] + CALM_S + 1:
                        continue
                    if any(set(other["puppets"]) & self.rosters_of.get((group, x["ep"]), set()) for other in self.revoked.values()):
                        self.excused["a revoked key was given what a thief's puppet held"] += 1
                    else:
                        self.breaks("revoked_key_served", group, f"{life} was shown {x['id']} {moment - call['answered']:.1f} s after its revocation")
        for (group, heir), call in self.heirs.items():
            last = self.lives[heir][-1]
            for name, message in self.messages.items():
                if message["call"]["g"] == group and any(call["old"] in self.rosters_of.get((group, epoch), ()) for epoch in message["saved"]):
                    self.checked["readings owed to an heir"] += 1
                    if "shown" not in last.offers.get(name, ()):
                        self.breaks("heir_lacks_history", group, f"{last} replaces node {call['old']}, and was not shown {name} of node {message['call']['n']}")

    def harness(self):
        late = Counter()
        for entry in self.kinds["relay"]:
            late.update({int(tens): count for tens, count in entry["late"].items()})
        total, passed, p99 = sum(late.values()), 0, 0
        for tens in sorted(late):
            if passed < 0.99 * total:
                p99 = tens + 1
            passed += late[tens]
        overflows = sum(entry["overflows"] for entry in self.kinds["done"])
        self.figures.update({"relay p99, ms": 10 * p99, "relay worst, ms": 10 * (max(late, default=0) + 1), "relay overflows": overflows,
                             "clients' worst stall, s": max((entry["s"] for entry in self.kinds["client_late"]), default=0)})
        self.checked.update({"datagrams": sum(entry["seen"] for entry in self.kinds["relay"]), "messages": len(self.messages), "epochs": len(self.rosters_of)})
        self.checked.update("fault: " + entry["how"] for entry in self.kinds["down"] + self.kinds["life"])
        self.checked["fault: change of links"] += len(self.kinds["net"])
        if is_late := not self.is_untimed and (p99 > 25 or max(late, default=0) > 200 or overflows > total / 100):
            self.unusable.append("the relay was late")
        if is_late or self.is_untimed:
            self.set_aside = {clause: self.broken.pop(clause) for clause in sorted(TIMED & set(self.broken))}
        quiet = min(self.quiet, self.end)
        self.figures["sent in the quiet, MB"] = round(sum(entry.get("bytes", 0) for entry in self.kinds["relay"] if quiet < entry["t"] < self.end) / 1e6, 1)
        starved = sum(entry.get("starved", 0) for entry in self.kinds["relay"] if quiet < entry["t"] < self.end)
        self.debts = sorted(DEBTS & set(self.broken))
        if (missing := [clause for clause in self.debts if clause not in WRONG]) and starved > 0.2 * (self.end - quiet):
            self.unusable.append(f"nodes waited {starved:.0f} s for cores after the last fault, so it is too soon to say {', '.join(missing)}")
            self.set_aside |= {clause: self.broken.pop(clause) for clause in missing}
        moving = tuple(words.split(":")[0] for words in self.broken.get("never_settled", ()))  # Their last words are not yet last.
        for clause in {"wrong_roster", "untrue_word", "view_differs_from_log", "update_unaccounted"} & set(self.broken):
            self.broken[clause] = [words for words in self.broken[clause] if not words.startswith(moving)]
        self.broken = {clause: found for clause, found in self.broken.items() if found}
        if any(entry["around"] for entry in self.kinds["peers"]):
            self.unusable.append("a node found a way around the relay")
            self.broken = {}
        if not self.kinds["done"]:
            self.unusable.append("the run did not finish" + "".join(": " + entry["why"] for entry in self.kinds["failed"]))
            self.broken = {clause: found for clause, found in self.broken.items() if clause not in DEBTS}

    def report(self):
        status = 1 if self.broken else 2 if self.unusable else 0
        return {**{key: self.kinds["run"][0][key] for key in ("profile", "seed", "nodes")}, "status": status, "seconds": round(self.end - self.zero),
                "status_but_for_known": 1 if self.broken.keys() - KNOWN.keys() else 2 if self.unusable else 0,
                "unusable": self.unusable, "figures": self.figures, "checked": dict(+self.checked), "excused": dict(+self.excused),
                "set_aside": {clause: {"count": len(found), "first": varied(found)[:12]} for clause, found in self.set_aside.items()},
                "broken": {clause: {"promise": CLAUSES[clause], "count": len(found), "first": varied(found)[:12]} for clause, found in self.broken.items()}}


if __name__ == "__main__":
    sys.exit(bool(Judge(load(sys.argv[1])).debts))
