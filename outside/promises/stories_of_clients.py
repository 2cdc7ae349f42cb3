"""Stories of what else a client is told: errors, requests, roll calls, gaps, files, and the log of a shift."""

import base64
import csv
import random
import time
from asyncio import gather, sleep
from functools import partial

from relay import MARK
from stage import ARRIVAL_S, Actor, Json, Stage, Story
from world import request

# These count from when the reader can reach a holder, since a client can't see a message come.
# An urgent one is promised within 2 s of coming, and has the ten seconds of a heal to come in.
AHEAD_S, URGENT_AHEAD_S = 30, 12


async def bad_requests(s: Stage, user: Actor, stranger: Actor) -> None:
    """Each gets the error that the API's description gives for it, and changes nothing."""
    group = (await user.do("POST", "/v1/groups", {"name": MARK}))["id"]
    await s.agree(group, user)
    here, text, nobody = f"/v1/groups/{group}", {"text": MARK}, "0" * len(user.person)
    messages = f"{here}/messages"
    rows: list[tuple[int, str, str, str, Json, dict[str, str]]] = [
        (401, "bad_token", "POST", messages, text, {"Authorization": "Bearer wrong"}),
        (401, "bad_token", "GET", "/v1/events", None, {"Authorization": ""}),
        (401, "bad_token", "GET", "/metrics", None, {"Authorization": ""}),
        (403, "bad_host", "POST", messages, text, {"Host": "example.org"}),
        (403, "bad_origin", "POST", messages, text, {"Origin": "http://example.org"}),
        (400, "bad_card", "POST", f"{here}/members", {"cards": [stranger.card, "tidewater:x"]}, {}),
        (400, "bad_name", "PUT", f"{here}/name", {"name": "x" * 81}, {}),
        (400, "bad_position", "POST", messages, {**text, "position": {"lat_e7": 10**9, "lon_e7": 0}}, {}),
        (400, "bad_retry_key", "POST", messages, {**text, "retry_key": "k" * 129}, {}),
        (400, "bad_path", "GET", "/v1/groups/river", None, {}),
        (400, "bad_query", "GET", "/v1/events?after=soon", None, {}),
        (400, "bad_body", "POST", messages, b"{", {}),
        (415, "bad_body", "POST", messages, text, {"Content-Type": "text/plain"}),
        (422, "bad_body", "POST", messages, {"text": 7}, {}),
        (404, "unknown_group", "POST", f"/v1/groups/{'0' * len(group)}/messages", text, {}),
        (404, "unknown_person", "GET", f"/v1/people/{nobody}", None, {}),
        (404, "no_question", "DELETE", f"{here}/questions/{stranger.person}", None, {}),
        (404, "no_such_route", "GET", "/v1/nothing", None, {}),
        (405, "wrong_method", "DELETE", "/v1/me", None, {}),
        (413, "message_too_long", "POST", messages, {"text": "é" * 8192 + "x"}, {}),
    ]
    for status, error, method, path, body, headers in rows:
        before = await user.do("GET", "/v1/me")
        got, reply = await request(user.api, method, path, body, headers)
        reply = reply or {}
        seen = [got, reply.get("error"), bool(reply.get("message")), await user.do("GET", "/v1/me") == before]
        s.expect("the status, the error, that it is explained, and that nothing changed", seen,
                 [status, error, True, True])


async def strangers_requests(s: Stage, host: Actor, first: Actor, second: Actor, third: Actor, fourth: Actor) -> None:
    """Of four strangers' groups, one is accepted, one written in, one declined, and one's inviter blocked."""

    async def knows(group: str) -> bool:
        return any(view["id"] == group for view in await host.do("GET", "/v1/groups"))

    group = await s.found(first, host, accepted=False)
    s.expect("a stranger's group is a request", await host.sees(group, "is_request"))
    await host.restart()
    s.expect("it is one after a restart", await host.sees(group, "is_request"))
    await host.do("POST", f"{group}/accept")
    s.expect("it is one when accepted", await host.sees(group, "is_request"), False)
    group = await s.found(first, host, accepted=False)
    s.expect("an acquaintance's is one", await host.sees(group, "is_request"), False)
    group = await s.found(second, host, accepted=False)
    await host.write(group)
    s.expect("one that was written in is one", await host.sees(group, "is_request"), False)
    group = await s.found(third, host, accepted=False)
    await host.do("DELETE", group)
    await s.agree(group, third)
    s.expect("a declined group is kept", await knows(group), False)
    await host.do("PUT", f"/v1/blocked/{fourth.person}")
    group = (await fourth.do("POST", "/v1/groups", {"name": MARK}))["id"]
    await fourth.add(group, host)
    await sleep(ARRIVAL_S)
    s.expect("a blocked inviter's is kept", await knows(group), False)


async def roll_call(s: Stage, sender: Actor, near: Actor, far: Actor, joiner: Actor) -> None:
    """An order misses one member and a later joiner. Another acknowledges it while cut off, and is killed."""
    group = await s.found(sender, near, far)
    names = {near.person: "near", far.person: "far", joiner.person: "joiner"}
    s.cut_off([far])
    order = await sender.write(group, acknowledge="everyone")
    await s.read(order, near)
    await sender.add(group, joiner)

    async def roll(method: str) -> dict[str, list[str]]:
        lists = await sender.do(method, f"{group}/messages/{order}/roll-call")
        return {key: sorted(names[person] for person in people) for key, people in lists.items() if people}

    async def counts() -> list[int]:
        await sleep(1)
        lists = await roll("POST")
        return [len(lists.get(key, ())) for key in ("reached", "acknowledged")]

    await s.eventually("how many it has reached, and how many have acknowledged", counts, [1, 0])
    s.expect("the roll call during the split", await roll("GET"), {
        "reached": ["near"], "missing": ["far"], "left_out": ["joiner"], "awaited": ["far", "near"],
    })
    s.cut_off([far], [near])
    await near.do("POST", f"{group}/messages/{order}/acknowledge")
    await near.restart()
    s.cut_off()
    await s.eventually("the same after the heal", counts, [2, 1])
    s.expect("the roll call after the heal", await roll("GET"), {
        "reached": ["far", "near"], "left_out": ["joiner"], "acknowledged": ["near"], "awaited": ["far"],
    })
    await s.eventually("who is logged", lambda: [names[it["by"]] for _, it in sender.told("acknowledged")], ["near"])


async def gap(s: Stage, sender: Actor, holder: Actor, reader: Actor, joiner: Actor) -> None:
    """In two groups a reader misses two messages, and meets a joiner who holds only the second. One is urgent."""
    groups = {limit: await s.found(sender, holder, reader) for limit in (URGENT_AHEAD_S, AHEAD_S)}
    s.cut_off([reader])
    pairs = {}
    for limit, group in groups.items():
        first = await sender.write(group)
        await s.read(first, holder)
        await sender.add(group, joiner)
        await s.eventually("the joiner's standing", partial(joiner.sees, group, "standing"), "member")
        pairs[limit] = first, await sender.write(group, urgent=limit == URGENT_AHEAD_S)
        await s.read(pairs[limit][1], joiner)
    s.cut_off([reader, joiner])
    began = time.time()
    for limit, pair in pairs.items():
        await s.eventually("what the reader gets during the split", partial(reader.offers, *pair), [("ahead", 1)])
        took = time.time() - began
        s.expect(f"it is offered ahead within {limit} s ({took:.1f} s)", took <= limit, clause="slow_story")
    s.cut_off()
    for pair in pairs.values():
        in_turn = [("ahead", 1), ("shown", 0), ("shown", 1)]
        await s.eventually("what it has got in the end", partial(reader.offers, *pair), in_turn)


async def log_of_a_shift(s: Stage, desk: Actor, boat: Actor, clinic: Actor, guest: Actor, stranger: Actor) -> None:
    """An order, a formula, a message that a split holds up, a join, a removal, a new name and a stranger's request."""
    group, formula = await s.found(desk, boat, clinic), f"={MARK}(1)"

    async def lines(station: Actor, query: str = "") -> dict[str, Json]:
        return {line["id"]: line for line in (await station.do("GET", f"/v1/log?{query}"))["lines"]}

    async def acknowledgers(station: Actor) -> list[str]:
        return [it["person"] for it in (await lines(station))[order]["acknowledged"] if it["at_unix_s"]]

    order = await desk.write(group, acknowledge="everyone")
    await s.read(order, boat, clinic)
    await boat.do("POST", f"{group}/messages/{order}/acknowledge")
    await s.eventually("who has acknowledged, in the sender's log", partial(acknowledgers, desk), [boat.person])
    s.expect("the same in the others'", [await acknowledgers(it) for it in (boat, clinic)], [[boat.person], []])
    s.cut_off([clinic])
    held_up = await clinic.write(group, text=f"<b>{MARK}</b>")
    await sleep(ARRIVAL_S)
    change = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    await sleep(ARRIVAL_S)
    prompt = await boat.write(group, text=formula)
    await s.read(prompt, desk)
    s.cut_off()
    await s.read(held_up, desk)
    await sleep(1)
    sent = [order, prompt, held_up]
    for query, promised in (("", sent), (f"to={change}", [order, held_up]), (f"from={change}", [prompt, held_up])):
        s.expect(f"the messages for `{query}`", [it for it in await lines(desk, query) if it in sent], promised)

    await desk.add(group, guest)
    await s.agree(group, desk, boat, clinic, guest)
    await desk.remove(group, guest)
    await boat.do("PUT", "/v1/me", {"name": f"{MARK} night"})
    request_group = await s.found(stranger, desk, accepted=False)
    unasked = await stranger.write(request_group)
    await s.read(unasked, desk)

    async def author() -> str:
        return (await lines(desk))[prompt]["from"]

    await s.eventually("a renamed sender", author, f"{MARK} {boat.n} (now {MARK} night)")
    log = await lines(desk)
    notices = [line for line in log.values() if not line["sender"] and f"{MARK} {guest.n}" in line["text"]]
    s.expect("the notices of a guest who came and went", len(notices), 2)
    named = await lines(desk, f"groups={request_group}")
    s.expect("a request is in it by default, and when named", [unasked in log, unasked in named], [False, True])
    table, page = [(await desk.download(f"/v1/log?format={form}")).decode() for form in ("csv", "html")]
    cells = [cell for row in csv.reader(table.splitlines()) for cell in row if formula in cell]
    s.expect("a formula in the CSV", cells, [f"'{formula}"])
    s.expect("a text stays text in the HTML", f"<b>{MARK}" not in page and f"b&gt;{MARK}" in page)

    await desk.do("PUT", f"/v1/log/marks/{prompt}")
    await desk.restart()
    marked = [list(await lines(station, "form=214")) for station in (desk, boat)]
    s.expect("the ICS 214 of the one who marked a line, and another's", marked, [[prompt], []])


async def files(s: Stage, sender: Actor, first: Actor, second: Actor, far: Actor, removed: Actor) -> None:
    """Two files are saved. Then their sender dies, one holder is wiped and the other killed, and a far member asks."""
    group = await s.found(*s.cast)
    await sender.remove(group, removed)
    await s.agree(group, sender, first, second, far)
    s.cut_off([far])
    sent = {}
    for size in (50_000, 1_500_000):
        content = MARK.encode() + random.randbytes(size)
        body = {"name": f"{MARK}.bin", "bytes": base64.b64encode(content).decode(), "message": {"text": MARK}}
        message = (await sender.do("POST", f"{group}/files", body))["id"]
        await s.eventually("the state of a file's message", partial(sender.state, group, message), "saved")
        sent[message] = content
    await gather(sender.kill(examine=False), first.restart("wipe"), second.restart())
    s.cut_off()

    async def fetch(reader: Actor, message: str) -> Json:
        return (await reader.do("POST", f"{group}/messages/{message}/file")).get("state")

    for message, content in sent.items():
        path = f"/v1/groups/{group}/messages/{message}/file/bytes"
        for reader in (far, first):
            await s.eventually("the state of a file", partial(fetch, reader, message), "whole")
            s.expect("it has the bytes that were sent", await reader.download(path) == content)
        s.expect("its state at the removed member", await fetch(removed, message), None)


async def corrections(s: Stage, sender: Actor, near: Actor, far: Actor, joiner: Actor) -> None:
    """An order is answered, corrected and cancelled. One member is away throughout, and one joins in between."""
    group = await s.found(sender, near, far)
    s.cut_off([far])
    order = await sender.write(group, acknowledge="everyone")
    await s.read(order, near)
    await near.do("POST", f"{group}/messages/{order}/unable", {})

    async def answers(version: str) -> list[list[str]]:
        lists = await sender.do("GET", f"{group}/messages/{version}/roll-call")
        return [lists["acknowledged"], lists.get("unable", [])]

    async def fates(reader: Actor, *messages: str) -> list[str | None]:
        entries = (await reader.do("GET", f"/v1/app/conversations/{group}/entries"))["entries"]
        known = {it["what"]["shown"]["id"]: it.get("fate") or {} for it in entries if "shown" in it["what"]}
        return [known.get(message, {"state": "missing"}).get("state") for message in messages]

    await s.eventually("who has acknowledged, and who is unable", partial(answers, order), [[], [near.person]])
    await sender.add(group, joiner)
    await s.eventually("the joiner's standing", partial(joiner.sees, group, "standing"), "member")
    drafts = await sender.do("GET", f"{group}/messages/{order}/correction")
    s.expect("the new readers", drafts["new_readers"], [joiner.person])
    second = await sender.write(group, **{**drafts["correction"], "text": f"{MARK} anew"})
    await s.eventually("the fates of both", partial(fates, near, order, second), ["corrected", None])
    s.expect("the answers to the new version", await answers(second), [[], []])
    s.expect("an answer to the old", await near.error("POST", f"{group}/messages/{order}/acknowledge"), "superseded")
    await near.do("POST", f"{group}/messages/{second}/acknowledge")
    await s.eventually("the answers to the new one", partial(answers, second), [[near.person], []])
    drafts = await sender.do("GET", f"{group}/messages/{order}/correction")
    await s.read(await sender.write(group, **drafts["withdrawal"]), near, joiner)
    await near.restart("wipe")
    s.cut_off()
    for reader in (far, near):
        await s.read(second, reader)
        await s.eventually("their fates in the end", partial(fates, reader, order, second), ["withdrawn"] * 2)
    s.expect("what the joiner got of the first", joiner.offers(order), [])


STORIES: list[Story] = [bad_requests, strangers_requests, roll_call, gap, log_of_a_shift, files, corrections]
