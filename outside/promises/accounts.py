"""The clauses that hold a node to its own log, and a story to its promises. Each yields a clause, a group and words."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import TYPE_CHECKING, Any

from world import SEATED

if TYPE_CHECKING:
    from judge import Judge, Life

Findings = Iterator[tuple[str, str | None, str]]

MESSAGES = ("shown", "ahead", "late", "accepted")
MOST_BYTES = 1200
MOST_MEMBERS = 500
ROUNDING_S = 0.002  # `durable_by` is in whole milliseconds.
DISK_RETRY_S = 20
# What a well-formed request may be told while members come and go.
ERRORS = {"unknown_group": 404, "unknown_person": 404, "no_question": 404, "not_a_member": 409, "busy": 429}


def stories(judge: "Judge") -> Findings:
    for entry in judge.kinds["fact"]:
        judge.checked["facts of stories"] += 1
        if entry["seen"] != entry["promised"]:
            yield entry["clause"], None, f"{entry['fact']}: {entry['seen']}, and not {entry['promised']}"


def deliveries(judge: "Judge") -> Findings:
    for life in judge.all_lives:
        saved = set()
        for moment, _, group, kind, x, _ in life.events:
            if kind == "delivery" and x["st"] == "saved":
                saved.add(x["id"])
                named = set(x["holders"]).intersection(judge.rosters_of.get((group, x["ep"]), x["holders"]))
                if len(named - {life.n}) < 2:
                    yield "saved_without_holders", group, f"{life} calls {x['id']} saved, and names {x['holders']}"
            elif kind == "delivery" and x["id"] in saved:
                yield "saved_taken_back", group, f"{life} calls {x['id']} {x['st']} at {judge.at(moment)}"


def is_pin_with_one_more(message: dict[str, Any], call: dict[str, Any]) -> bool:
    """Where there are admins, a node adds an ID to those that a pin replaces."""
    got, sent = message.get("extras") or {}, call.get("extras") or {}
    return (got.keys() == sent.keys() == {"pin"} and len(got["pin"]) == len(sent["pin"]) + 1
            and set(sent["pin"]) < set(got["pin"]))


def contents(judge: "Judge") -> Findings:
    for life in judge.all_lives:
        for _, _, group, kind, x, _ in life.events:
            if kind not in MESSAGES or not (call := judge.sends.get(x["tx"])):
                continue
            if x.get("extras") != call.get("extras") and not (group in judge.admins and is_pin_with_one_more(x, call)):
                yield "other_content", group, f"{life} has {x['id']} with {x.get('extras')}, not {call.get('extras')}"
            sender = judge.lives[call["n"]][-1]  # Another life may seal it again.
            sealed = {change["ep"] for _, change, _ in sender.deliveries.get(x["id"], ())} - {None}
            if x["ep"] and sealed and sender.l == call["l"] and {x["ep"]} != sealed:
                yield "other_content", group, f"{life} has {x['id']} under {x['ep']}, and its sender under {sealed}"


def clocks(judge: "Judge") -> Findings:
    """A message that was accepted after a lost disk may be `dated` anew, or be given higher clocks by its reader."""
    first: dict[str, int] = {}
    dated = {entry["x"]["id"] for entry in judge.kinds["ev"] if entry["w"] == "dated"}
    for life in judge.all_lives:
        highest: dict[str, int] = defaultdict(lambda: -1)
        for _, _, group, kind, x, _ in life.events:
            if kind not in ("shown", "accepted") or "clock" not in x or not (call := judge.sends.get(x["tx"])):
                continue
            if not call["l"] and x["id"] not in dated and first.setdefault(x["id"], x["clock"]) != x["clock"]:
                yield "wrong_clock", group, f"{life} has {x['id']} at {x['clock']}, and another at {first[x['id']]}"
            if kind == "shown":
                highest[group] = max(highest[group], x["clock"])
            elif call["l"] == life.l and x["clock"] <= highest[group]:
                yield "wrong_clock", group, f"{life} wrote {x['id']} at {x['clock']}, having seen {highest[group]}"


def dates(judge: "Judge") -> Findings:
    for entry in judge.kinds["ev"]:
        call = judge.sends.get(entry["x"]["tx"]) if entry["w"] == "shown" else None
        if entry["d"] and not (call["t"] if call else 0) - ROUNDING_S <= entry["d"] <= entry["t"] + ROUNDING_S:
            yield "wrong_date", entry["g"], (f"node {entry['n']} gave event {entry['c']} at {judge.at(entry['t'])}, "
                                             f"as on its disk by {judge.at(entry['d'])}")


def rank(epoch: str) -> tuple[int, str]:
    height, digest = epoch.split(":")
    return int(height), digest


def epochs(judge: "Judge") -> Findings:
    for (group, epoch), roster in judge.rosters_of.items():
        if len(roster) > MOST_MEMBERS:
            yield "too_many_members", group, f"{epoch} lists {len(roster)}"
    for life in judge.all_lives:
        head: dict[str, str] = {}
        serial: dict[str, int] = defaultdict(int)
        began_with: dict[str, int] = {}
        for moment, _, group, kind, x, _ in life.events:
            if kind == "seat" and x["p"] == life.n or kind == "standing" and x not in SEATED:
                head.pop(group, None)
            elif kind == "epoch":
                if group in head and rank(x["ep"]) <= rank(head[group]):
                    yield "went_back", group, f"{life} went from {head[group]} to {x['ep']} at {judge.at(moment)}"
                head[group], serial[group] = x["ep"], x["serial"]
            elif kind == "update" and x["op"] == "refresh":
                before = began_with.setdefault(x["id"], serial[group])
                if x["st"] == "applied" and x.get("ep") and serial[group] <= before:
                    yield "refreshed_too_early", group, f"{life} has its old key at {judge.at(moment)} ({x['id']})"


def first_ledger(judge: "Judge", life: "Life", group: str, events: list[Any]) -> tuple[set[int], set[int]]:
    """Who surely had a seat before these events, and who may have. A ledger that a node begins with gives none."""
    first = next((x["ep"] for _, _, _, kind, x, _ in events if kind == "epoch"), None)
    if first and judge.commits[group][first] <= judge.groups[group].get("formed", 0):
        return set(judge.rosters_of[group, first]), set(judge.rosters_of[group, first])
    view = judge.final[group].get(life.n) if life is judge.lives[life.n][-1] else None
    if not view or any(kind == "standing" and x == "out" for _, _, _, kind, x, _ in events):
        return set(), set(range(len(judge.lives)))
    changed, last = {x["p"] for _, _, _, kind, x, _ in events if kind == "seat"}, set(dict(view["members"]))
    return last - changed, last | changed


def seats(judge: "Judge") -> Findings:
    for life in judge.all_lives:
        by_group = defaultdict(list)
        for event in life.events:
            by_group[event[2]].append(event)
        for group, events in by_group.items():
            yield from seats_in(judge, life, group, events)


def seats_in(judge: "Judge", life: "Life", group: str, events: list[Any]) -> Findings:
    sure, possible = first_ledger(judge, life, group, events)
    listed: set[int] = set()  # By one of its epochs, and seated ever since.
    sealed = set()
    silent = {x["id"] for _, _, _, kind, x, inherited in events if kind == "silent" and not x["ep"] and not inherited}
    for moment, _, _, kind, x, _ in events:
        if kind == "seat" and x["st"] == "standing":
            sure, possible = sure | {x["p"]}, possible | {x["p"]}
        elif kind == "seat":
            sure, possible, listed = sure - {x["p"]}, possible - {x["p"]}, listed - {x["p"]}
        elif kind == "standing" and x == "out":  # It may begin with another ledger.
            sure, possible, listed = set(), set(range(len(judge.lives))), set()
        elif kind == "epoch":
            listed |= sure & judge.rosters_of[group, x["ep"]]
        elif kind not in ("shown", "delivery") or not (roster := judge.rosters_of.get((group, x["ep"]))):
            continue
        elif kind == "shown" and "left_out" in x:
            heirs = {heir for (at, heir), call in judge.heirs.items() if at == group and call["old"] in roster}
            least, most = len(sure - roster - heirs), len(possible - roster)
            if not least <= x["left_out"] <= most:
                yield "wrong_left_out", group, (f"{life} says at {judge.at(moment)} that {x['id']} left out "
                                                f"{x['left_out']}, and not {least} to {most}")
        elif kind == "delivery" and x["id"] not in sealed and (x["id"] in judge.messages or x["id"] in silent):
            sealed.add(x["id"])
            is_of_this_life = x["id"] in silent or judge.messages[x["id"]]["call"]["l"] == life.l
            if is_of_this_life and (listed - roster or roster - possible):
                yield "sealed_for_others", group, (f"{life} sealed {x['id']} at {judge.at(moment)} without members "
                                                   f"{sorted(listed - roster)}, and for {sorted(roster - possible)}")


def last_views(judge: "Judge") -> Findings:
    for group, winner in judge.winners.items():
        for n, view in judge.final[group].items():
            if view["ep"] != winner["ep"] or view["standing"] not in SEATED:
                continue
            if view.get("name") != winner.get("name"):
                yield "two_names", group, f"node {n} has another name for it than others in its epoch"
            if others := set(view["roster"]) ^ set(dict(view["members"])):
                yield "wrong_roster", group, f"node {n}'s last epoch and its list of members differ in {sorted(others)}"
            left = {key: view[key] for key in ("to_go", "waiting", "flooding", "shortage") if view.get(key)}
            if view.get("questions"):  # It waits for its user.
                left.pop("waiting", None)
            if left:
                yield "left_waiting", group, f"node {n} ends with {left}"
    for entry in judge.kinds["views"]:
        for view in entry["views"]:
            if view.get("two_faced"):
                yield "false_accusation", view["g"], f"node {entry['n']} calls nodes {view['two_faced']} two-faced"


def in_order(messages: Iterable[dict[str, Any]], ids: dict[int, str]) -> list[str]:
    """Each counts at the highest clock of all that its sender wrote up to it."""
    highest: dict[str, int] = defaultdict(int)
    places = []
    turns = sorted((ids[x["by"]], x["steady"], x["clock"], x.get("tail", ""), x["id"]) for x in messages)
    for sender, steady, clock, tail, name in turns:
        highest[sender] = max(highest[sender], clock)
        places.append((highest[sender], sender, steady, clock, tail, name))
    return [place[-1] for place in sorted(places)]


def inquiries(judge: "Judge") -> Findings:
    """A group in which something happened during the inquiry is left out."""
    ids = {entry["n"]: entry["person"] for entry in judge.kinds["started"]}
    for entry in judge.kinds["inquiry"]:
        life = judge.lives[entry["n"]][entry["l"]]
        moving = {event[2] for event in life.events if event[1] > entry["since"]}
        logged: dict[str, dict[str, Any]] = defaultdict(dict)
        words = {}
        for _, _, group, kind, x, _ in life.events:
            if group in moving or kind in (*MESSAGES, "delivery", "dated") and group in judge.keeps:
                continue
            is_listed = kind == "silent" and "clock" in x and x["id"] in entry["conversations"].get(group, ())
            if kind in MESSAGES or is_listed or kind == "dated" and x["id"] in logged[group]:
                logged[group].setdefault(x["id"], {}).update(x)
            elif kind in ("delivery", "update"):
                words[x["id"]] = group, x["st"]
        for name in entry["states"].keys() - life.words.keys() - life.own.keys():
            yield "answer_differs_from_log", None, f"{life} answers for {name}, which its log lacks"
        for name in words.keys() & entry["states"].keys():
            judge.checked["answers held against the log"] += 1
            (group, word), state = words[name], entry["states"][name]
            if word != (":".join(*state.items()) if isinstance(state, dict) else state):
                yield "answer_differs_from_log", group, f"{life} calls {name} {state}, and its log {word}"
        for group, messages in logged.items():
            judge.checked["conversations"] += 1
            if (listed := entry["conversations"].get(group, [])) != in_order(messages.values(), ids):
                yield "wrong_conversation", group, f"{life} lists {len(listed)}, not its log's {len(messages)} in order"


def safety_numbers(judge: "Judge") -> Findings:
    numbers: dict[frozenset[int], str] = {}
    pairs: dict[str, frozenset[int]] = {}
    for entry in judge.kinds["inquiry"]:
        for other, number in entry["safety_numbers"]:
            pair = frozenset((entry["n"], other))
            if numbers.setdefault(pair, number) != number or pairs.setdefault(number, pair) != pair:
                yield "wrong_safety_number", None, f"nodes {sorted(pair)} differ on theirs, or share it with others"


def processes(judge: "Judge") -> Findings:
    people: dict[int, str] = {}
    tokens: dict[tuple[int, int, int], str] = {}
    for entry in judge.kinds["started"]:
        n, person, token = entry["n"], entry["person"], entry["token"]
        disk = n, entry["l"], sum(copy["n"] == n and copy["t"] < entry["t"] for copy in judge.kinds["copied"])
        is_old = disk not in tokens and token in tokens.values()
        faults = {"is someone else": people.setdefault(n, person) != person,
                  "has another token": tokens.setdefault(disk, token) != token,
                  "has the token of another folder": is_old,
                  "lets others read `api.json`": entry["mode"] != 0o600}
        for fault in filter(faults.get, faults):
            yield "wrong_identity", None, f"node {n} started at {judge.at(entry['t'])}, and {fault}"
    for entry in judge.kinds["stream_ended"]:
        if not any(begin <= entry["t"] <= end + DISK_RETRY_S for begin, end in judge.full[entry["n"]]):
            yield "stream_ended", None, f"node {entry['n']} ended it at {judge.at(entry['t'])}, with a sound disk"
    for call in judge.calls:
        status, error = call["status"] or 0, call["error"]
        is_stale = (status, error) == (404, "nothing_to_confirm") and (call.get("tap") or call["op"] == "take")
        is_stale = is_stale or status == 409 and error in call.get("may", ())
        is_stale = is_stale or status == 403 and (error == "not_an_admin" and call["g"] in judge.admins
                                                  or error == "not_yours_to_call_off" and "order" in call)
        if 400 <= status < 500 and not call.get("again") and not is_stale and ERRORS.get(error) != status:
            yield "wrong_error", call["g"], f"node {call['n']}'s {call['op']} at {judge.at(call['t'])} got {error}"
    if (largest := max((entry.get("largest", 0) for entry in judge.kinds["relay"]), default=0)) > MOST_BYTES:
        yield "datagram_too_large", None, f"one had {largest} bytes"


CHECKS: list[Callable[["Judge"], Findings]] = [
    stories, deliveries, contents, clocks, dates, epochs, seats, last_views, inquiries, safety_numbers, processes,
]
