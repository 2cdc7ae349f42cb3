"""Stories of handovers, the map, a backlog and mail."""

import base64
import random
from asyncio import sleep
from functools import partial
from xml.etree import ElementTree

from duties import load_stick, write_stick
from relay import MARK
from stage import ARRIVAL_S, OFFERS, Actor, Json, Stage, Story

MAILED_BYTES = 262_144  # The longest file that goes by mail.
STOP_S = 60  # How long the field guide has a carrier stay.


async def attach(sender: Actor, group: str, content: bytes) -> str:
    body = {"name": f"{MARK}.bin", "bytes": base64.b64encode(content).decode(), "message": {"text": MARK}}
    return (await sender.do("POST", f"{group}/files", body))["id"]


async def has_file(reader: Actor, group: str, message: str, content: bytes) -> bool:
    await reader.do("POST", f"{group}/messages/{message}/file")
    return await reader.download(f"/v1/groups/{group}/messages/{message}/file/bytes") == content


async def withdraw(sender: Actor, group: str, message: str) -> str:
    return await sender.write(group, **(await sender.do("GET", f"{group}/messages/{message}/correction"))["withdrawal"])


async def pin(member: Actor, group: str, text: str) -> str:
    replaces = (await member.do("GET", f"{group}/brief"))["replaces"]
    return await member.write(group, text=text, extensions=[{"pin": {"replaces": replaces}}])


async def handover(s: Stage, sharer: Actor, author: Actor, third: Actor, joiner: Actor, other: Actor) -> None:
    """One camp withdraws and pins. The other adds two people, and shares with one. The sharer then leaves."""
    group, content = await s.found(sharer, author, third), MARK.encode() + random.randbytes(50_000)
    kept, withdrawn, unchosen = [await attach(author, group, content) for _ in range(3)]
    overtaken = await author.write(group, acknowledge="everyone")
    await s.read(await withdraw(author, group, withdrawn), sharer)
    await s.eventually("the sharer has the file", partial(has_file, sharer, group, kept, content))
    s.cut_off([author])
    await withdraw(author, group, overtaken)
    await pin(author, group, f"{MARK} brief")
    await sharer.add(group, joiner, other)
    for guest in (joiner, other):
        await s.eventually("a guest's standing", partial(guest.sees, group, "standing"), "member")
        await guest.do("POST", f"{group}/accept")
    plan = (await sharer.do("POST", f"{group}/handovers/plan", {"to": [joiner.person], "hours": 1}))["handover"]
    shared = (await sharer.do("POST", f"{group}/handovers", {**plan, "messages": [kept, withdrawn, overtaken]}))["id"]
    await s.read(shared, third, joiner, other)

    async def quotes(reader: Actor) -> Json:
        await reader.do("POST", f"{group}/messages/{shared}/file")
        page = await reader.do("GET", f"{group}/messages/{shared}/quotes")
        return page.get("error") or [[it["message"]["id"], it["is_outdated"]] for it in page["quotes"]]

    async def brief(reader: Actor) -> list[str]:
        return [it["text"] for it in (await reader.do("GET", f"{group}/brief")).get("pins", ())]

    await s.eventually("the quotes", partial(quotes, joiner), [[kept, False], [overtaken, False]])
    s.expect("the other guest's quotes", await quotes(other), "not_handed_over")
    await s.eventually("the handover's state", partial(sharer.state, group, shared), "saved")
    await s.eventually("the joiner has the quoted file", partial(has_file, joiner, group, kept, content))
    for reader, message in ((joiner, withdrawn), (joiner, unchosen), (other, kept)):
        s.expect("an unshared file", await reader.error("POST", f"{group}/messages/{message}/file"), "unknown_file")
    answer = await joiner.error("POST", f"{group}/messages/{overtaken}/acknowledge")
    s.expect("an answer to a quoted order", answer, "not_asked")
    await sharer.do("POST", f"{group}/leave")
    await s.eventually("the sharer's standing", partial(sharer.sees, group, "standing"), "out")
    await joiner.restart("wipe")
    s.cut_off()
    await s.eventually("the quotes in the end", partial(quotes, joiner), [[kept, False], [overtaken, True]])
    for guest in (joiner, other):
        await s.eventually("a guest's brief", partial(brief, guest), [f"{MARK} brief"])
        s.expect("a guest's events of earlier messages", guest.offers(kept, withdrawn, unchosen, overtaken), [])


async def forwards(s: Stage, author: Actor, forwarder: Actor, reader: Actor) -> None:
    """An order, a file and a withdrawn message are forwarded."""
    source, target = await s.found(author, forwarder), await s.found(forwarder, reader)
    content = MARK.encode() + random.randbytes(50_000)
    order, withdrawn = await author.write(source, acknowledge="everyone", urgent=True), await author.write(source)
    file = await attach(author, source, content)
    await s.read(await withdraw(author, source, withdrawn), forwarder)
    await s.eventually("the forwarder has the file", partial(has_file, forwarder, source, file, content))
    await author.kill(examine=False)
    answers = [await forwarder.do("POST", f"{source}/messages/{it}/forward", {"to": target})
               for it in (order, withdrawn, file)]
    s.expect("the errors", [it.get("error") for it in answers], [None, "not_forwarded", None])
    await forwarder.restart()
    await s.eventually("the reader has the file", partial(has_file, reader, target, answers[2]["id"], content))
    await s.read(answers[2]["id"], reader)
    copies = [[it["sender"], it["content"]["text"], any(map(it["content"].get, ("urgent", "acknowledge")))]
              for _, it in reader.told("shown")]
    s.expect("the copies' senders and texts, and whether they ring", copies, [[forwarder.person, MARK, False]] * 2)


async def whereabouts(s: Stage, walker: Actor, witness: Actor, removed: Actor, unaware: Actor) -> None:
    """A walker removes someone and shares where it is. It is restored beside that person, and shares again."""
    group, other = await s.found(*s.cast), await s.found(*s.cast)

    async def walk(lat_e7: int) -> None:
        await walker.do("PUT", f"{group}/location", {"hours": 1})
        await walker.do("PUT", "/v1/location", {"position": {"lat_e7": lat_e7, "lon_e7": -5}})

    async def places(reader: Actor, where: str = group) -> list[int]:
        return [it["location"]["position"]["lat_e7"] for it in (await reader.do("GET", f"{where}/map"))["members"]]

    await walker.back_up()
    s.cut_off([removed, unaware])
    await walker.remove(group, removed)
    await walk(1)
    await s.eventually("the witness's map", partial(places, witness), [1])
    s.expect("its map of the other group", await places(witness, other), [])
    label = f"{MARK} <b>&\"]]>"
    marker = {"position": {"lat_e7": -3, "lon_e7": 4}, "extensions": [{"marker": {"symbol": "hazard"}}]}
    await s.read(await walker.write(group, text=label, **marker), witness)
    gpx, kml = [ElementTree.fromstring(await witness.download(f"/v1/groups/{group}/map/export?format={form}"))
                for form in ("gpx", "kml")]
    points = [(it.findtext("{*}name"), it.get("lon", ""), it.get("lat", "")) for it in gpx.findall("{*}wpt")]
    points += [(it.findtext("{*}name"), *it.findtext(".//{*}coordinates", "").partition(",")[::2])
               for it in kml.findall(".//{*}Placemark")]
    s.expect("the exports", [[name, round(float(lat) * 1e7), round(float(lon) * 1e7)] for name, lon, lat in points],
             [[f"{MARK} {walker.n}", 1, -5], [label, -3, 4]] * 2)
    await walker.kill("restore")
    s.cut_off([witness])
    await walker.start()
    await walk(2)
    await sleep(10 * ARRIVAL_S)
    s.expect("the removed member's map, with the witness away", await places(removed), [])
    s.cut_off()
    await s.eventually("the witness's map in the end", partial(places, witness), [2])
    s.expect("the removed member's maps", [await places(removed), await places(removed, other)], [[], []])
    s.expect("the messages that all this made", len(witness.told(*OFFERS)), 1)
    await walker.do("DELETE", f"{group}/location")
    await s.eventually("the map once the walker hides", partial(places, witness), [])


async def backlog(s: Stage, sender: Actor, reader: Actor, absent: Actor) -> None:
    """A member comes back over a thin link to 600 messages, of which one is urgent."""
    group = await s.found(*s.cast)
    await absent.kill(examine=False)
    sent = []
    for place in range(600):
        sent.append(await sender.write(group, urgent=place == 400))
        await sleep(0.1)
    await s.read(sent[-1], reader)
    s.world.rule("story/thin", [absent.n], [sender.n, reader.n], kbit_s=64)
    await absent.start()
    await s.read(sent[-1], absent)
    offers = absent.offers(*sent)
    early = {place for _, place in offers[:offers.index(("shown", 300))]}
    s.expect("the urgent one and the last come before the middle one", [400 in early, 599 in early], [True, True])
    s.expect("all are shown in turn", [place for kind, place in offers if kind == "shown"] == list(range(600)))


async def by_stick(s: Stage, chief: Actor, clerk: Actor, third: Actor, removed: Actor, finder: Actor) -> None:
    """An order, a file and a removal cross on a stick, which a stranger and the removed member load first."""
    group, content = await s.found(chief, clerk, third, removed), random.randbytes(MAILED_BYTES)
    await s.read(await chief.write(group), clerk)
    await s.read(await clerk.write(group), chief)
    s.cut_off([chief])
    await chief.remove(group, removed)
    order, file = await chief.write(group, acknowledge="everyone"), await attach(chief, group, content)
    await s.eventually("the state of the last message", partial(chief.state, group, file), "sent")
    stick = await write_stick(chief) or b""
    s.expect("a text or the group's ID is on the stick", MARK.encode() in stick or bytes.fromhex(group) in stick, False)
    counts = [await load_stick(reader, stick) for reader in (finder, removed, clerk, clerk)]
    s.expect("the messages that each load gives", [it["messages"] for it in counts], [0, 0, 2, 0])
    s.expect("the finder's groups", await finder.do("GET", "/v1/groups"), [])
    await s.eventually("the clerk's neighbour has the file", partial(has_file, third, group, file, content))
    await clerk.do("POST", f"{group}/messages/{order}/acknowledge")
    await sleep(ARRIVAL_S)
    for writer in (clerk, third):
        await load_stick(chief, await write_stick(writer) or b"")

    async def answers() -> list[list[str]]:
        call = await chief.do("GET", f"{group}/messages/{order}/roll-call")
        return [sorted(call["reached"]), call["acknowledged"]]

    await s.eventually("the roll call", answers, [sorted([clerk.person, third.person]), [clerk.person]])
    s.expect("the states of both", [await chief.state(group, it) for it in (order, file)], ["sent"] * 2)
    s.cut_off()
    await s.eventually("the order's state over a link", partial(chief.state, group, order), "saved")
    s.expect("what the removed member got", removed.offers(order, file), [])


async def by_box(s: Stage, day: Actor, night: Actor, removed: Actor, box: Actor) -> None:
    """Three members take turns at a box that is in no group, and is killed between them. One removes another."""
    group = await s.found(*(members := (day, night, removed)))
    await box.do("PUT", "/v1/mail/bag", {"enabled": True})
    for member in members:
        await member.do("POST", "/v1/mail/carriers", {"card": box.card})
        await s.eventually("a first message's state", partial(member.state, group, await member.write(group)), "saved")

    async def visit(member: Actor, stay_s: float = 0) -> None:
        async def is_over() -> bool:
            [carrier] = (await member.do("GET", "/v1/mail"))["carriers"]
            if carrier["state"] == "out_of_reach":
                await member.do("POST", "/v1/mail/visits")
            return carrier["state"] == "visited"

        await box.kill(examine=False)
        s.cut_off(*([it] for it in members if it is not member))
        await box.start()
        await sleep(stay_s)
        await member.do("POST", "/v1/mail/visits")
        await s.eventually("a visit is over", is_over)

    s.cut_off([night], [removed])
    await day.remove(group, removed)
    first = await day.write(group)
    await s.eventually("its state", partial(day.state, group, first), "sent")
    await visit(day, STOP_S)
    await visit(night)
    await s.read(first, night)
    second = await night.write(group)
    await s.eventually("the answer's state", partial(night.state, group, second), "sent")
    await visit(night, STOP_S)
    for member in (removed, day):
        await visit(member)
    await s.read(second, day)
    s.expect("what the removed member got", removed.offers(first, second), [])
    s.expect("the box's groups and events", [await box.do("GET", "/v1/groups"), box.events], [[], []])


OF_A_SHIFT: list[Story] = [handover, forwards, whereabouts, backlog]
OF_MAIL: list[Story] = [by_stick, by_box]
STORIES = OF_A_SHIFT + OF_MAIL
