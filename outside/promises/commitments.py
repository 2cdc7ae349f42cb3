"""The clauses that hold a node to what it has said before: of a removal, a revocation, a message or an epoch."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any

from accounts import Findings
from world import SEATED

if TYPE_CHECKING:
    from judge import Judge, Life

Call = dict[str, Any]

CALM_S = 10
SLACK_S = 0.25
ON_THE_WAY_S = 1  # A datagram that left before a cut still arrives.


def sealings(judge: "Judge", life: "Life") -> Iterator[tuple[str, Call, float, str]]:
    """The ID, the call, the time and the epoch of each message that this life both took and sealed."""
    for name, changes in life.deliveries.items():
        call = judge.messages.get(name, {}).get("call")
        first = next(((moment, x["ep"]) for moment, x, _ in changes if x["ep"]), None)
        if call and first and (call["n"], call["l"]) == (life.n, life.l):
            yield name, call, *first


def removals(judge: "Judge") -> Iterator[tuple[Call, "Life", int]]:
    for call in judge.calls:
        if call["op"] == "remove" and call["status"] == 200 and not call.get("again"):
            yield call, judge.lives[call["n"]][call["l"]], call["people"][0]


def has_one_seat(judge: "Judge", group: str, person: int) -> bool:
    keys = {it.get("key") for op in ("join", "confirm", "return") for it in judge.asked.get((group, op, person), ())}
    return len(keys) + (judge.groups[group]["founder"] == person) == 1


def messages(judge: "Judge") -> Findings:
    for life in judge.all_lives:
        for name, call, _, epoch in sealings(judge, life):
            if (call["g"], epoch) not in judge.rosters_of:
                yield "other_content", call["g"], f"{life} sealed {name} under {epoch}, which no node entered"
        for name, count in Counter(event[4]["id"] for event in life.events if event[3] == "accepted").items():
            if count > 1:
                yield "retry_key", None, f"{life} accepted {name} {count} times"
        for name, offers in life.offers.items():
            sent = judge.messages.get(name, {}).get("call")
            if "late" in offers and sent and len(judge.lives[sent["n"]]) == 1 and sent["g"] not in judge.keeps:
                yield "out_of_order", sent["g"], f"{life} was given {name} as `late`, and its sender lost no disk"
    for name, message in judge.messages.items():
        call = message["call"]
        for moment, life, named in message["saved"].values():
            if sum(judge._could_have_heard(life.n, n, call["t"], moment + SLACK_S) for n in named) < 2:
                yield "saved_without_holders", call["g"], f"{life} names {named} for {name}, which can't all have it"


def own_removals(judge: "Judge") -> Findings:
    """Once a removal is answered it binds its starter, whatever the last word on it."""
    for call, life, person in removals(judge):
        group, since = call["g"], call["first"] - SLACK_S
        ends = [t for t, x in life.seats.get((group, person), ()) if x["st"] == "standing"]
        ends += [t for t, x in life.standings[group] if x not in SEATED]
        ends += [it["t"] for it in judge.asked.get((group, "withdraw", person), ()) if it["n"] == life.n]
        until = min((t for t in ends if t > since), default=math.inf)
        for name, sent, moment, epoch in sealings(judge, life):
            is_bound = sent["g"] == group and call["answered"] < sent["t"] and moment < until
            if is_bound and person != life.n and person in judge.rosters_of.get((group, epoch), ()):
                yield "sealed_for_removed", group, (f"{life} sealed {name} for node {person}, "
                                                    f"whom it had removed at {judge.at(call['t'])}")


def others_removals(judge: "Judge") -> Findings:
    """A new disk answers for a removal that a member in reach had, though its own earlier disks never did."""
    for life in judge.all_lives:
        for name, call, moment, epoch in sealings(judge, life) if life.l else ():
            group, side = call["g"], judge.side_of(call["g"], life.n)
            for person in judge.rosters_of.get((group, epoch), set()) - {life.n, *side["roster"]} if side else ():
                for n in set(side["roster"]) - {life.n} if has_one_seat(judge, group, person) else ():
                    seats = judge.lives[n][-1].seats.get((group, person), [])
                    knew = seats and seats[-1][1]["st"] == "removed" and seats[-1][0] < life.start
                    if knew and judge.was_in_reach(life.n, n, judge.first_ran(life), moment):
                        yield "sealed_for_removed_after_lost_disk", group, (
                            f"{life} sealed {name} at {judge.at(moment)} for node {person}, "
                            f"whose removal node {n} had, and was in reach")
                        break


def named_epochs(judge: "Judge") -> Findings:
    """An applied removal names an epoch that lacks its person. Only a starter that lost its seat may have none."""
    for call, life, person in removals(judge):
        group, word = call["g"], judge._word_on(call)
        if word["st"] != "applied" or "ep" not in word or life.end < math.inf:
            continue
        roster = judge.rosters_of.get((group, word["ep"]))
        if (person in roster and has_one_seat(judge, group, person) if roster
                else word["ep"] or not judge.lost_seat(group, life.n)):
            yield "untrue_word", group, f"{life} says that {word['ep']} carried out its removal of node {person}"


def settled_removals(judge: "Judge") -> Findings:
    settled: dict[tuple[Life, str], float] = {}
    told = defaultdict(set)
    for life in judge.all_lives:
        for moment, _, group, kind, x, _ in life.events:
            if kind == "update" and x["settled"] and x["st"] == "applied":
                settled.setdefault((life, x["id"]), moment)
            elif kind == "removal_fell":
                told[group, x["person"]].add(life.n)
    for call, life, person in removals(judge):
        if (when := settled.get((life, call["ids"][0]))) is None:
            continue
        group, what = call["g"], f"the removal of node {person} that {life} began at {judge.at(call['t'])}"
        judge.checked["settled removals"] += 1
        if not any(judge._could_have_heard(life.n, n, call["first"] - ON_THE_WAY_S, when + SLACK_S)
                   for n in range(len(judge.lives)) if n != life.n):
            yield "settled_alone", group, f"{what} was settled at {judge.at(when)}, with nobody in reach"
        side = judge.side_of(group, life.n)
        has_fallen = judge._word_on(call)["st"] == "refused:starter_lost_seat" and person != life.n
        if has_fallen and side and judge._is_void(call, dict(side["members"])):
            judge.checked["settled removals that fell"] += 1
            untold = [n for n in side["roster"] if n not in told[group, person] and len(judge.lives[n]) == 1
                      and (n == person or not judge.lost_seat(group, n))
                      and any(t < call["t"] for t, _ in judge.lives[n][0].serials[group])]
            if untold:
                yield "fall_untold", group, f"{what} was settled and fell, and members {untold[:8]} were not told"


def revocations(judge: "Judge") -> Findings:
    for person in judge.revoked:
        for group, winner in judge.winners.items():
            if person in winner["roster"]:
                yield "revoked_key_stays", group, f"the last epoch lists node {person}"
        for entry in judge.kinds["losses"]:
            if person not in entry["lost"] and entry["n"] not in judge.revoked:
                yield "revoked_key_stays", None, f"node {entry['n']} never heard that node {person} is revoked"
        if not any(call["old"] == person for call in judge.heirs.values()):
            yield "heir_lacks_history", None, f"no member could confirm a replacement for node {person}"
    for life in judge.all_lives if judge.revoked else ():
        heard = [(t, group, x["person"]) for t, _, group, kind, x, _ in life.events if kind == "lost"]
        for name, call, _, epoch in sealings(judge, life):
            for t, group, person in heard:
                if group == call["g"] and t < call["t"] and person in judge.rosters_of.get((group, epoch), ()):
                    yield "revoked_key_served", group, f"{life} sealed {name} for node {person} after its `lost`"


def starts(judge: "Judge") -> Findings:
    for entry in judge.kinds["views"]:
        life = judge.lives[entry["n"]][entry["l"]]
        if entry["why"] != "start" or judge.full[life.n]:
            continue
        killed = max((t for t, _, how in judge.switches[life.n] if how == "kill" and t < entry["asked"]), default=0)
        for group in life.serials.keys() - {view["g"] for view in entry["views"] if view["ep"]}:
            if any(life.start < t < killed for t, _ in life.serials[group]) and not judge.lost_seat(group, life.n):
                yield "step_back", group, f"{life} had an epoch, and started at {judge.at(entry['asked'])} with none"


def farewells(judge: "Judge") -> Findings:
    """Whoever is out learns that. Under the mild faults of `quick` it takes no longer than agreement may."""
    for group, winner in judge.winners.items():
        for n, view in judge.final[group].items():
            if view["standing"] not in (*SEATED, "out") and n not in winner["roster"] and n not in judge.revoked:
                yield "out_and_not_told", group, f"node {n} ends as `{view['standing']}`, and has no seat"
    if judge.kinds["run"][0]["profile"] != "quick":
        return
    stirs = [entry["t"] for kind in ("net", "up", "down") for entry in judge.kinds[kind]]
    stirs += [call["t"] for call in judge.calls if call["op"] != "send"]
    for life in judge.all_lives:
        for moment, _, group, kind, x, inherited in life.events:
            if (kind, x) == ("standing", "out") and not inherited and not any(0 <= moment - t <= CALM_S for t in stirs):
                yield "agreed_late", group, f"{life} learned only at {judge.at(moment)} that it is out"


CHECKS: list[Callable[["Judge"], Findings]] = [
    messages, own_removals, others_removals, named_epochs, settled_removals, revocations, starts, farewells,
]
