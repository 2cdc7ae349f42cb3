"""The clauses on admins, orders and calls for help. Each yields a clause, a group and words."""

import math
from collections import defaultdict
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from accounts import Findings
from duty_clauses import extension, held_since, is_with_a_member, last_looks, marked, naming

if TYPE_CHECKING:
    from judge import Judge, Life

Json = Any

INDEXED_S = 2  # A list may follow its node's log by so much.
CLOSINGS = ("close", "close_elsewhere", "copy_closed")


def admins_of(judge: "Judge", group: str) -> set[int]:
    """Those who were chosen, and their replacements."""
    chosen = judge.admins.get(group, set())
    return chosen | {heir for (at, heir), call in judge.heirs.items() if at == group and call["old"] in chosen}


def is_steady(judge: "Judge", group: str, n: int) -> bool:
    return len(judge.lives[n]) == 1 and not judge.lost_seat(group, n)


def admins(judge: "Judge") -> Findings:
    for call in judge.calls:
        group, n = call["g"], call["n"]
        is_change = call["op"] in ("join", "remove") and call["people"] != [n] and not call.get("tap")
        if group not in judge.admins or not (is_change or extension(call, "pin") is not None):
            continue
        what = f"node {n}'s {call['op']} at {judge.at(call['t'])}"
        judge.checked["deeds for admins"] += 1
        if n in admins_of(judge, group):
            if call["error"] == "not_an_admin" and not judge.lost_seat(group, n):
                yield "wrong_admins", group, f"{what} was refused, and it is an admin"
        elif call["status"] == 200 and call["t"] > judge.appointed[group]:
            yield "admins_bypassed", group, f"{what} was taken, and it is no admin"
    for call in (it for it in judge.calls if it["error"] == "not_yours_to_call_off"):
        sender = judge.messages.get(call["order"], {}).get("call", {}).get("n")
        if call["n"] in (sender, *judge.admins.get(call["g"], ())) and not judge.lost_seat(call["g"], call["n"]):
            yield "wrong_admins", call["g"], f"node {call['n']} may not call off {call['order']}, which it oversees"
    for life, entry in last_looks(judge, "office"):
        group = entry["g"]
        judge.checked["last lists of admins"] += 1
        if set(entry["admins"]) != admins_of(judge, group) & set(judge.winners[group]["roster"]):
            yield "wrong_admins", group, f"{life} ends with the admins {entry['admins']}"
        if untrusted := {it["n"] for it in judge.kinds["enrolled"]} & set(entry["unverified"]):
            yield "colleague_unverified", group, f"{life} ends without the signed names of {sorted(untrusted)}"


def rolls(judge: "Judge") -> Findings:
    tried: dict[tuple[str, str], set[int]] = defaultdict(set)
    owed: dict[tuple[str, str], set[int]] = defaultdict(set)
    answers = [(it["id"], "acknowledged", it) for it in judge.kinds["acknowledging"]]
    answers += [(it["order"], "unable", it) for it in judge.calls if it.get("route") == "unable"]
    for order, word, entry in answers:
        if entry["status"] in (200, 503, None):
            tried[order, word].add(entry["n"])
        has_its_disk = judge.lives[entry["n"]][entry["l"]].end == math.inf
        if entry["status"] == 200 and has_its_disk and not judge.lost_seat(entry["g"], entry["n"]):
            owed[order, word].add(entry["n"])
    for life in judge.all_lives:
        for _, _, group, kind, x, _ in life.events:
            if kind != "silent" or "answer" not in x:
                continue
            word = "acknowledged" if x["can"] else "unable"
            if x["by"] not in tried[x["answer"], word]:
                yield "false_roll_call", group, f"{life} has `{word}` for {x['answer']} from node {x['by']}, unsaid"
    for entry in judge.kinds["roll"]:
        judge.checked["roll calls"] += 1
        heirs = {heir: call["old"] for (group, heir), call in judge.heirs.items() if group == entry["g"]}
        what = f"node {entry['n']} says at {judge.at(entry['t'])} of {entry['id']} that nodes"
        holders = {life.n for life, _ in judge.messages.get(entry["id"], {}).get("has", ())}
        for word in ("reached", "acknowledged", "unable"):
            true = holders if word == "reached" else tried[entry["id"], word]
            if untrue := [n for n in entry[word] if n not in true and heirs.get(n) not in true]:
                yield "false_roll_call", entry["g"], f"{what} {untrue} are `{word}`"
    ended = ended_orders(judge)
    for life, entry in last_looks(judge, "roll"):
        for word in ("acknowledged", "unable") if entry["id"] not in ended else ():
            judge.checked["answers owed to a roll call"] += len(owed[entry["id"], word])
            if lacking := owed[entry["id"], word] - {life.n, *entry[word]}:
                yield "answer_missing", entry["g"], f"{life} lacks the `{word}` of {sorted(lacking)} to {entry['id']}"


def ended_orders(judge: "Judge") -> set[str]:
    """Those that anyone may have called off, corrected or withdrawn."""
    calls = (it for it in judge.calls if it["status"] in (200, 503, None))
    return {name for it in calls for name in ([it["order"]] if it.get("route") == "call-off" else
                                              extension(it, "revise") or ())}


def open_orders(judge: "Judge") -> Findings:
    apart, ended, revising = marked(judge), ended_orders(judge), naming(judge, "revise")
    answered = {(it["n"], it["id"]) for it in judge.kinds["acknowledging"]}
    answered |= {(it["n"], it["order"]) for it in judge.calls if it.get("route") == "unable"}
    ends = defaultdict(list)
    for name, message in judge.messages.items():
        if (call := message["call"]).get("route") != "call-off" or call["order"] not in judge.messages:
            continue
        judge.checked["call-offs"] += 1
        rightful = [judge.messages[call["order"]]["call"]["n"]]
        for n in rightful:
            rightful += {to for it in judge.calls if (it["n"], it["g"]) == (n, call["g"]) and it["t"] < call["t"]
                         for to in it.get("to") or ()} - set(rightful)
            rightful += {heir for (_, heir), it in judge.heirs.items() if it["old"] == n} - set(rightful)
        if call["n"] not in {*rightful, *admins_of(judge, call["g"])}:
            yield "admins_bypassed", call["g"], f"node {call['n']} called off {call['order']}, and oversees no such"
        elif name not in apart:
            ends[call["order"]].append(name)
    for life, entry in last_looks(judge, "office"):
        for name, message in judge.messages.items():
            call = message["call"]
            if not call.get("is_order") or call["g"] != entry["g"] or name in apart or revising[name]:
                continue
            judge.checked["orders at the end"] += 1
            is_asked = held_since(judge, life, name) < entry["asked"] - INDEXED_S and call["n"] != life.n
            is_warned = name in entry.get("unconfirmed", ()) and not any(it in life.offers for it in ends[name])
            if name in entry["orders"] and not is_warned and any(is_with_a_member(judge, it) for it in ends[name]):
                yield "wrong_open_orders", call["g"], f"{life} lists {name}, which {ends[name]} called off"
            elif (is_asked and name not in ended and (life.n, name) not in answered and not entry["orders"].get(name)
                  and (call["g"], life.n) not in judge.heirs):
                yield "wrong_open_orders", call["g"], f"{life} does not list {name}, which awaits its answer"


def steps(judge: "Judge") -> dict[tuple[str, str], list[tuple["Life", float, Json]]]:
    """For each group and call, who has had which of its messages since when. Marked ones are left out."""
    found, apart = defaultdict(list), marked(judge)
    for life in judge.all_lives:
        silent = [(t, group, x) for t, _, group, kind, x, _ in life.events if kind == "silent" and "sos" in x]
        apart |= {x["id"] for _, _, x in silent if x.get("marked")}
        for moment, group, x in silent:
            found[group, x["sos"]].append((life, moment, x))
    return {key: [it for it in each if it[2]["id"] not in apart] for key, each in found.items()}


def calls_for_help(judge: "Judge") -> Findings:
    deeds = [it for it in judge.kinds["sos"] if it["status"] in (200, 503, None)]
    had = defaultdict(set)
    for life in judge.all_lives:
        for _, _, _, kind, x, _ in life.events:
            if kind == "silent" and "sos" in x:
                had[x["sos"]].add(life.n)
    messages = steps(judge)
    for entry in judge.kinds["calls"]:
        life = judge.lives[entry["n"]][entry["l"]]
        for call in entry["calls"]:
            judge.checked["calls for help that were listed"] += 1
            name, what = call["id"], f"{life} lists SOS {call['id']} at {judge.at(entry['t'])}"
            before = [it for it in deeds if it["id"] in (name, None) and it["asked"] < entry["t"]]
            if not any((it["op"], it["n"]) == ("raise", call["caller"]) for it in before):
                yield "false_sos", None, f"{what}, which node {call['caller']} never raised"
            if untrue := set(call["responders"]) - {it["n"] for it in before if it["op"] == "respond"}:
                yield "false_sos", None, f"{what}, and nodes {sorted(untrue)} never responded"
            if untrue := set(call["reached"]) - had[name]:
                yield "false_sos", None, f"{what}, and it never reached nodes {sorted(untrue)}"
            for group in call["groups"]:
                if any(holder is life and x["step"] in CLOSINGS and x["ep"] and t < entry["asked"] - INDEXED_S
                       for holder, t, x in messages.get((group, name), ())):
                    yield "sos_stays", group, f"{what}, and has its closing"


def last_calls(judge: "Judge") -> Findings:
    deeds, messages = [it for it in judge.kinds["sos"] if it["status"] in (200, 503, None)], steps(judge)
    last = {it["n"]: it for it in judge.kinds["calls"] if it["why"] == "end"}
    for raised in (it for it in deeds if it["op"] == "raise" and it["id"]):
        name, caller = raised["id"], raised["n"]
        may_be_closed = any((it["op"], it["id"]) == ("close", name) or (it["op"], it["n"]) == ("raise", caller)
                            and it is not raised and it["t"] > raised["asked"] for it in deeds)
        own = last.get(caller, {}).get("calls", ())
        has_lapsed = (any(it["id"] == name and not it["groups"] and it["rings"] for it in own)
                      and any(judge.lost_seat(group, caller) for group in judge.groups))
        for group, winner in judge.winners.items():
            held = [x for life, _, x in messages.get((group, name), ())
                    if life.end == math.inf and life.n in winner["roster"] and x["ep"]]
            is_joined = caller in winner["roster"] and is_steady(judge, group, caller) and not has_lapsed
            for n in last.keys() & set(winner["roster"]):
                call = next((it for it in last[n]["calls"] if it["id"] == name and group in it["groups"]), None)
                what = f"{judge.lives[n][-1]} ends with{'' if call else 'out'} SOS {name} of node {caller}"
                if any(x["step"] in CLOSINGS for x in held):
                    judge.checked["closed calls at the end"] += 1
                    if call:
                        yield "sos_stays", group, f"{what}, and a member has its closing"
                elif not may_be_closed and (held or is_joined):
                    judge.checked["open calls at the end"] += 1
                    responders = {x["by"] for x in held if x["step"] == "respond"}
                    has_acted = n == caller or any((it["n"], it["id"]) == (n, name) for it in deeds)
                    if not call:
                        yield "sos_missing", group, f"{what}, which nobody closed"
                    elif lacking := responders - set(call["responders"]):
                        yield "sos_missing", group, f"{what}, without its responders {sorted(lacking)}"
                    elif not call["rings"] and not has_acted and len(last[n]["calls"]) <= 20:
                        yield "sos_silent", group, f"{what}, which does not ring, and was never tapped"


CHECKS: list[Callable[["Judge"], Findings]] = [admins, rolls, open_orders, calls_for_help, last_calls]
