"""The clauses on briefs, handovers, the map and mail. Each yields a clause, a group and words."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any

from accounts import MESSAGES, Findings

if TYPE_CHECKING:
    from judge import Judge, Life

Json = Any

SLACK_S = 0.25


def extension(call: Json, kind: str) -> Json:
    return (call.get("extras") or {}).get(kind)


def is_call_off(call: Json) -> bool:
    return call.get("route") == "call-off"


def naming(judge: "Judge", kind: str) -> dict[str, list[str]]:
    """For each message, those whose extension of this kind names it."""
    found = defaultdict(list)
    for name, message in judge.messages.items():
        for named in extension(message["call"], kind) or ():
            if not is_call_off(judge.messages.get(named, {}).get("call", {})):  # A draft names it, and it still holds.
                found[named].append(name)
    return found


def last_looks(judge: "Judge", kind: str) -> Iterator[tuple["Life", Json]]:
    """Of the final members."""
    looks = {(it["n"], it["g"], it.get("id")): it for it in judge.kinds[kind] if it["why"] == "end"}
    for (n, group, _), entry in looks.items():
        if n in judge.winners.get(group, {}).get("roster", ()) and entry["l"] == judge.lives[n][-1].l:
            yield judge.lives[n][-1], entry


def marked(judge: "Judge") -> set[str]:
    """The messages that any reader has set apart as `after_removal`. Nodes need not act on those."""
    return {x["id"] for life in judge.all_lives for _, _, _, kind, x, _ in life.events
            if kind == "marked" or kind in MESSAGES and x.get("marked")}


def is_with_a_member(judge: "Judge", name: str) -> bool:
    message = judge.messages[name]
    roster = judge.winners[message["call"]["g"]]["roster"]
    return any(life.end == math.inf and life.n in roster for life, _ in message["has"])


def held_since(judge: "Judge", life: "Life", name: str) -> float:
    return min((since for holder, since in judge.messages[name]["has"] if holder is life), default=math.inf)


def silent_messages(judge: "Judge") -> Findings:
    revised = {call["g"] for call in judge.calls if any(extension(call, it) for it in ("revise", "pin", "unmark"))}
    revised |= {call["g"] for call in judge.calls if is_call_off(call)}
    shared = {call["g"] for call in judge.calls if call.get("to")}
    replacing = naming(judge, "pin")
    rosters: dict[str, set[frozenset[int]]] = defaultdict(set)  # Of the messages that end others.
    for message in judge.messages.values():
        if extension(call := message["call"], "revise") or extension(call, "unmark") or is_call_off(call):
            rosters[call["g"]] |= {frozenset(judge.rosters_of.get((call["g"], it), ())) for it in message["sealed"]}
    for life in judge.all_lives:
        for _, _, group, kind, x, _ in life.events:
            if kind != "silent":
                continue
            judge.checked["silent messages"] += not x["ep"]
            if life.n not in judge.rosters_of.get((group, x["ep"]), [life.n]) and (group, life.n) not in judge.heirs:
                yield "shown_to_outsider", group, f"{life} was given {x['id']}, and {x['ep']} does not list it"
            if x.get("ends"):
                if not replacing[x["copy"][0]]:
                    yield "false_brief", group, f"{life} has an end of {x['copy'][0]}, which nobody replaced"
            elif x["copy"] and not is_pin(judge, group, *x["copy"]):
                yield "false_brief", group, f"{life} has a copy by node {x['by']} of {x['copy']}, which nobody pinned"
            readers = set(judge.rosters_of.get((group, x["ep"]), ()))
            # One that is still to be sealed is judged where it is shown.
            was_absent = any(not readers or readers - roster for roster in rosters[group])
            may_be_missed = group in revised and (group in shared or was_absent)
            if not x["copy"] and x.get("marks", 1) and not may_be_missed:
                yield "false_outdated", group, f"{life} has {x['id']} from node {x['by']}, and no quote is outdated"
            for n in x.get("back", ()):
                if not judge.lost_seat(group, n) and (group, n) not in judge.heirs:
                    yield "false_outdated", group, f"{life} is told that node {n} is back, which was never out"


def is_pin(judge: "Judge", group: str, name: str, text: str) -> bool:
    call = judge.sends.get(text)
    return bool(call and call["g"] == group and extension(call, "pin") is not None
                and judge.messages.get(name, {"call": call})["call"] is call)


def briefs(judge: "Judge") -> Findings:
    replacing, apart = naming(judge, "pin"), marked(judge)
    for entry in judge.kinds["brief"]:
        life = judge.lives[entry["n"]][entry["l"]]
        for name, text in entry["pins"]:
            what = f"{life} has {name} as its brief at {judge.at(entry['t'])}"
            if not is_pin(judge, entry["g"], name, text):
                yield "false_brief", entry["g"], f"{what}, which nobody pinned so"
            elif any(held_since(judge, life, it) < entry["asked"] - 2 for it in set(replacing[name]) - apart):
                yield "false_brief", entry["g"], f"{what}, and has a pin that replaces it"
    for life, entry in last_looks(judge, "brief"):
        judge.checked["last briefs"] += 1
        pins = {name for name, message in judge.messages.items() if name not in apart
                and is_pin(judge, entry["g"], name, message["call"]["tx"]) and is_with_a_member(judge, name)}
        current = {name for name in pins if not any(judge.messages[it]["sealed"] for it in replacing[name])}
        shown = set(dict(entry["pins"]))
        if lacking := current - shown:
            yield "brief_missing", entry["g"], f"{life} lacks the pins {sorted(lacking)}, and has {sorted(shown)}"
        if stale := {name for name in shown if current.intersection(replacing[name])}:
            yield "brief_missing", entry["g"], f"{life} ends with the pins {sorted(stale)}, which have been replaced"


def quotes(judge: "Judge") -> Findings:
    revising, pinning, apart = naming(judge, "revise"), naming(judge, "pin"), marked(judge)
    unmarking = naming(judge, "unmark")
    called_off = {call["order"] for call in judge.calls if is_call_off(call)}
    of_an_sos = {(x["id"], x["by"]) for life in judge.all_lives for _, _, _, kind, x, _ in life.events
                 if kind == "silent" and "sos" in x}

    def was_replaced(name: str, call: Json) -> bool:
        sender, later = judge.lives[call["n"]][call["l"]], {*revising[name], *pinning[name]} - apart
        if call["g"] in judge.admins:  # There a pin counts only once the ledger names it.
            briefed = max((t for t, _, group, kind, _, _ in sender.events
                           if (group, kind) == (call["g"], "briefed") and t < call["first"] - SLACK_S), default=0)
            later -= {it for it in pinning[name] if briefed < judge.messages[it]["call"]["t"]}
        return any(held_since(judge, sender, it) < call["first"] - SLACK_S for it in later)

    for name, message in judge.messages.items():
        if (call := message["call"]).get("is_forward") and was_replaced(call["quoted"][0], call):
            yield "withdrawn_words_shared", call["g"], f"node {call['n']} forwarded {call['quoted'][0]} as {name}"
    for entry in judge.kinds["quotes"]:
        group, life = entry["g"], judge.lives[entry["n"]][entry["l"]]
        if not (handover := judge.messages.get(entry["id"])):
            continue  # That is `other_text`.
        call, what = handover["call"], f"{life} read in handover {entry['id']} at {judge.at(entry['t'])}"
        if life.n not in (call["n"], *call["to"]):
            judge.checked["tries at another's handover"] += 1
            if entry["quotes"]:
                yield "unshared_message_read", group, f"{what}, which is for nodes {call['to']}"
        if entry["refused"]:
            yield "wrong_quote", group, f"{what} that {entry['refused']} of an honest sharer's quotes are false"
        for name, author, text, is_outdated in entry["quotes"] or ():
            judge.checked["quotes"] += 1
            sent = judge.messages.get(name, {}).get("call", {})
            if name not in call["quoted"]:
                yield "unshared_message_read", group, f"{what} {name}, which its sharer had not chosen"
            is_sent = (sent.get("g"), sent.get("n"), sent.get("tx")) == (group, author, text)
            if not is_sent and (name, author) not in of_an_sos:
                yield "wrong_quote", group, f"{what} {name} as {text} from node {author}, which nobody sent so"
            if was_replaced(name, call):
                yield "withdrawn_words_shared", group, f"{what} {name}, which node {call['n']} knew to be replaced"
            [original, *_] = extension(sent, "revise") or [name]
            is_overtaken = name in called_off or is_call_off(sent) and revising[sent["order"]]
            if is_outdated and not (revising[name] or pinning[name] or unmarking[original] or is_overtaken):
                yield "false_outdated", group, f"{what} that {name} is outdated, and nothing replaces it"
    for life, entry in last_looks(judge, "quotes"):
        handover = judge.messages.get(entry["id"])
        if handover and entry["quotes"] is None and any(
                judge.life_at(n, moment).end == math.inf and n in judge.winners[entry["g"]]["roster"]
                for moment, sender, holders in handover["saved"].values() for n in (sender.n, *holders)):
            yield "handover_missing", entry["g"], f"{life} can't read handover {entry['id']}, which was saved"
        for name, _, _, is_outdated in entry["quotes"] or ():
            if by := [it for it in revising[name] if it not in apart and is_with_a_member(judge, it)]:
                judge.checked["quotes that must be marked"] += 1
                if not is_outdated:
                    yield "outdated_unmarked", entry["g"], f"{life} takes {name} of {entry['id']} to hold, despite {by}"


def locations(judge: "Judge") -> Findings:
    given = {}
    sharing: dict[int, set[str]] = defaultdict(set)
    for entry in judge.kinds["charting"]:  # One node's never overlap.
        if entry["op"] == "share" and entry["status"] in (200, None):
            sharing[entry["n"]].add(entry["g"])
        elif entry["op"] == "hide" and entry["status"] == 200:
            sharing[entry["n"]].discard(entry["g"])
        elif entry["op"] == "here":
            given[entry["n"], entry["place"]] = entry, set(sharing[entry["n"]])
    latest: dict[tuple[Life, str, int], Json] = {}
    for entry in judge.kinds["map"]:
        group, life = entry["g"], judge.lives[entry["n"]][entry["l"]]
        for person, place in entry["places"]:
            judge.checked["locations on maps"] += person != life.n
            what = f"{life} has node {person} at place {place} at {judge.at(entry['t'])}"
            if (person, place) not in given:
                yield "wrong_location", group, f"{what}, where it never was"
                continue
            fix, groups = given[person, place]
            what += f", given at {judge.at(fix['asked'])} in life {fix['l']}"
            if group not in groups:
                yield "location_not_shared", group, f"{what}, when its user did not share with this group"
            if was_removed(judge, group, life.n, fix, entry["t"]):
                yield "location_for_removed", group, f"{what}, after it had applied the reader's removal"
            seen, newer = latest.get((life, group, person), (0, fix))
            has_stopped = any(fix["asked"] < t < entry["t"] for n in (person, life.n) for t, *_ in judge.switches[n])
            if newer["asked"] <= fix["asked"]:
                latest[life, group, person] = entry["t"], fix
            elif not has_stopped and seen < entry["asked"]:
                yield "wrong_location", group, f"{what}, and had had a later one"


def was_removed(judge: "Judge", group: str, reader: int, fix: Json, seen: float) -> bool:
    """Whether the giver had applied their removal, some disk still held that, and nobody has invited them since."""
    seats = [(life, x) for life in judge.lives[fix["n"]] for t, x in life.seats.get((group, reader), ())
             if life.start < t < fix["asked"]]
    if reader == fix["n"] or not seats or seats[-1][1]["st"] != "removed":
        return False
    life, seat = seats[-1]
    removals, joins, returns = (judge.asked.get((group, op, reader), []) for op in ("remove", "join", "return"))
    asked = min((it["t"] for it in removals if it["gen"] == seat["gen"]), default=0)
    is_back = any(asked < it["t"] < seen for it in joins + returns)
    has_fallen = any(x["undone"] and t < seen for t, x in life.seats[group, reader] if t > fix["asked"])
    is_held = life.l == fix["l"] or judge._witnesses(group, reader, seat["gen"], fix["n"], seen)
    return bool(is_held) and not is_back and not has_fallen


def markers(judge: "Judge") -> Findings:
    revising, unmarking, apart = naming(judge, "revise"), naming(judge, "unmark"), marked(judge)
    for call in (it for it in judge.calls if it["error"] == "taken_off"):
        [original, *_] = extension(call, "revise") or [None]
        if not unmarking[original] and not any(original in names for names in unmarking.values()):
            yield "wrong_markers", call["g"], f"node {call['n']} calls {original} taken off, which nobody did"
    for life, entry in last_looks(judge, "map"):
        own = {name: message["call"] for name, message in judge.messages.items()
               if message["call"]["g"] == entry["g"] and held_since(judge, life, name) < math.inf}
        if any(held_since(judge, life, name) > entry["asked"] - 2 for name in own):
            continue
        read = (it for it in judge.kinds["quotes"] if (it["n"], it["l"], it["g"]) == (life.n, life.l, entry["g"]))
        quoted = {quote[0] for it in read if it["t"] < entry["asked"] for quote in it["quotes"] or ()}
        # A backup may have those that an earlier life read.
        shared = (call["quoted"] for call in judge.calls if life.n in (call.get("to") or ()))
        quoted |= {name for names in shared for name in names if name in entry["markers"]}
        own |= {name: judge.messages[name]["call"] for name in quoted & judge.messages.keys()}
        for name in {*entry["markers"], *(name for name, call in own.items() if extension(call, "marker"))}:
            judge.checked["markers"] += 1
            [original, *_] = extension(own.get(name, {}), "revise") or [name]
            named = {it for it in (*revising[name], *unmarking[original]) if it in own or judge.messages[it]["sealed"]}
            # An end that it can't read is told by a member who holds it, or may have been by one who did.
            ends = {it for it in named if it in own or is_with_a_member(judge, it) and judge.messages[it]["sealed"]}
            stands = bool(extension(own.get(name, {}), "marker")) and not ends
            if stands != (name in entry["markers"]) and not apart & {name, *ends} and not (stands and named):
                yield "wrong_markers", entry["g"], f"{life} {'lacks' if stands else 'has'} {name}, with {sorted(ends)}"


def saved_by_mail(judge: "Judge") -> Findings:
    """Carriers never have links to two camps at once, so no live word passes through one."""
    carriers = frozenset(entry["n"] for entry in judge.kinds["carrier"])
    for name, message in judge.messages.items() if carriers or judge.kinds["stick"] else ():
        call = message["call"]
        judge.checked["readings by mail"] += sum(
            life.n not in judge.downstream(call["n"], call["t"], since, carriers) for life, since in message["has"])
        for moment, life, holders in message["saved"].values():
            if sum(life.n in judge.downstream(n, call["t"], moment, carriers) for n in holders) < 2:
                yield "saved_by_mail", call["g"], (f"{life} called {name} saved at {judge.at(moment)}, "
                                                   f"and no links had led to it from two of {holders}")


def crossings(judge: "Judge") -> Findings:
    """After sound sticks have gone to and fro, with no update. Whoever has lost a disk or a seat may need a link."""
    for entry in judge.kinds["stick"]:
        judge.checked["sticks"] += 1
        counts = entry["counts"] or {}
        is_called_bad = any(counts.get(key) for key in ("damaged", "is_cut_short", "too_large", "error"))
        if counts and entry["fate"] in ("damaged", "cut") and not is_called_bad:
            yield "bad_stick_unnoticed", None, f"node {entry['n']} says {counts} of a stick that is {entry['fate']}"
    for entry in judge.kinds["mailed"]:
        for group, epochs in entry["epochs"].items():
            steady = {n: epoch for n, epoch in epochs if len(judge.lives[n]) == 1 and not judge.lost_seat(group, n)}
            if len(set(steady.values())) > 1:
                yield "mail_never_agreed", group, f"at {judge.at(entry['t'])} members are in {steady}"
            for name, message in judge.messages.items():
                if message["call"]["g"] != group or not any(
                        life.n in steady and since < entry["began"] for life, since in message["has"]):
                    continue
                readers = {n for epoch in message["sealed"] for n in judge.rosters_of.get((group, epoch), ())}
                judge.checked["readings owed by mail"] += len(readers & steady.keys())
                for n in readers & steady.keys():
                    if held_since(judge, judge.lives[n][0], name) > entry["t"]:
                        yield "never_mailed", group, f"node {n} lacks {name} of node {message['call']['n']}"


CHECKS: list[Callable[["Judge"], Findings]] = [
    silent_messages, briefs, quotes, locations, markers, saved_by_mail, crossings,
]
