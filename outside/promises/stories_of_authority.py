"""Stories of an organisation, its lost devices, admins and expiry. Most date something by the clock."""

import asyncio
import math
import subprocess
import time
from asyncio import sleep
from functools import partial

from relay import MARK
from stage import ARRIVAL_S, OFFERS, Actor, Json, Stage, Story

KEEP_S = 60
# The protocol erases two spans later, of 30 s each. The rest is for a restart, and for the node's timer.
ERASED_WITHIN_S = KEEP_S + 2 * 30 + 15


async def certify(officer: Actor, member: Actor, **extras: Json) -> str:
    applicant = {"card": member.card, "name": f"{MARK} signed {member.n}", "role": "medic", **extras}
    return (await officer.do("POST", "/v1/organisation/certificates", applicant))["enrolment"]


async def enrol(s: Stage, member: Actor, enrolment: str) -> None:
    s.expect("the error of an enrolment", await member.error("PUT", "/v1/organisation", {"enrolment": enrolment}), None)
    member.card = (await member.do("GET", "/v1/me"))["card"]


async def charter_of(s: Stage, card: str) -> str:
    """Makes an organisation, and returns the enrolment of an officer with this card."""
    folder = s.world.folder / f"charter-{s.clause}"
    passphrase = folder.with_suffix(".passphrase")
    passphrase.write_text("one passphrase for one run of the check\n")

    def charter(*arguments: str) -> str:
        command = [s.world.binary, "charter", "--passphrase-file", passphrase, folder, *arguments]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()

    await asyncio.to_thread(charter, "create", "Relief")
    return await asyncio.to_thread(charter, "certify", card, "--name", "Officer", "--officer")


async def organise(s: Stage, officer: Actor, *members: Actor) -> None:
    await enrol(s, officer, await charter_of(s, officer.card))
    for member in members:
        await enrol(s, member, await certify(officer, member))


async def revoke(officer: Actor, lost: Actor, since: float) -> str | None:
    order = {"person": lost.person, "age_s": math.ceil(time.time() - since)}
    return await officer.error("POST", "/v1/organisation/revocations", order)


async def knows_of_loss(member: Actor, lost: Actor) -> bool:
    devices = (await member.do("GET", "/v1/organisation"))["organisation"]["lost"]
    return any(device["person"] == lost.person for device in devices)


async def signed_names(s: Stage, officer: Actor, member: Actor, other: Actor, stranger: Actor) -> None:
    """Who is shown as verified, and who may sign."""
    await organise(s, officer, member, other)
    group = await s.found(officer, member, other, stranger, accepted=False)
    people = {it["id"]: it for it in await member.sees(group, "members")}
    s.expect("a colleague's name", people[other.person]["name"], f"{MARK} signed {other.n}")
    s.expect("what is verified of them", people[other.person]["verified"], {"role": "medic", "is_officer": False})
    s.expect("the officer is shown as one", people[officer.person]["verified"]["is_officer"])
    s.expect("what is verified of a stranger", people[stranger.person]["verified"], None)
    s.expect("a colleague's group is a request", await member.sees(group, "is_request"), False)
    error = await stranger.error("PUT", "/v1/organisation", {"enrolment": await certify(officer, other)})
    s.expect("another's enrolment", error, "not_your_certificate")
    s.expect("a member's revocation", await revoke(member, other, time.time()), "not_an_officer")


async def theft(
    s: Stage, officer: Actor, ann: Actor, bo: Actor, cy: Actor, lost: Actor, puppet: Actor, heir: Actor
) -> None:
    """A thief removes Cy, invites a puppet and renames the group. Bo is off when the officer, an outsider, acts."""
    await organise(s, officer, ann, bo, cy, lost)
    group, with_officer = await s.found(ann, bo, cy, lost), await s.found(ann, officer, lost)
    before = await ann.write(group)
    await s.read(before, lost)
    await sleep(ARRIVAL_S)
    stolen = time.time()
    await lost.remove(group, cy)
    await lost.add(group, puppet)
    await lost.do("PUT", f"{group}/name", {"name": f"{MARK} stolen"})
    await s.agree(group, ann, bo, lost, puppet)
    s.cut_off([lost, puppet])
    missed = await ann.write(group)
    await s.read(missed, bo)
    await bo.kill(examine=False)
    await revoke(officer, lost, stolen)
    await s.eventually("Ann hears of the loss", partial(knows_of_loss, ann, lost))
    after = await ann.write(group)
    await ann.restart()
    await bo.start()
    await s.agree(group, ann, bo)
    await s.eventually("Bo hears of it", partial(knows_of_loss, bo, lost))
    await s.eventually("the group's name", partial(bo.sees, group, "name"), MARK)
    s.cut_off([puppet])  # It is still owed its epoch's messages, and could pass them on, so it comes back later.
    await sleep(2 * ARRIVAL_S)
    s.expect("what the thief got", lost.offers(before, missed, after), [("shown", 0)])
    s.cut_off()
    await sleep(ARRIVAL_S)
    s.expect("what the puppet got after the revocation", puppet.offers(after), [])
    s.expect("who is wronged", await ann.sees(group, "wronged"), [cy.person])
    s.expect("nobody has come back unasked", await s.are_the_group(group, ann, bo))
    await ann.do("POST", f"{group}/returns", {"people": [cy.person]})
    await s.agree(group, ann, bo, cy)

    async def offered() -> list[str]:
        return [it["new"] for it in await bo.sees(group, "replacements")]

    await enrol(s, heir, await certify(officer, heir, replaces=lost.person))
    await s.eventually("the replacements that are offered", offered, [heir.person])
    error = await officer.error("PUT", f"{with_officer}/replacements/{heir.person}")
    s.expect("the officer who named it may not confirm it", bool(error))
    await sleep(ARRIVAL_S)
    s.expect("its groups before a member confirms it", await heir.do("GET", "/v1/groups"), [])
    await bo.do("PUT", f"{group}/replacements/{heir.person}")
    await bo.restart()
    await s.read(missed, heir)
    await s.read(last := await bo.write(group), heir)
    s.expect("its history", [place for kind, place in heir.offers(before, missed, last) if kind == "shown"], [0, 1, 2])
    s.expect("its standing in the other group", await heir.sees(with_officer, "standing"), None)


async def dated_loss(
    s: Stage, officer: Actor, witness: Actor, lost: Actor, victim: Actor, guest: Actor, puppet: Actor, later: Actor
) -> None:
    """An owner invites a guest, and a thief a puppet. The witnesses are away when a later member hears of the loss."""
    await organise(s, officer, witness, lost, victim, guest, later)
    await s.found(officer, witness, later)  # The officer's way to them.
    group = await s.found(witness, lost, victim)
    await lost.add(group, guest)
    await s.agree(group, witness, lost, victim, guest)
    await sleep(2 * ARRIVAL_S)
    stolen = time.time()
    await lost.add(group, puppet)
    await lost.remove(group, victim)
    await s.agree(group, witness, lost, guest, puppet)
    await witness.add(group, later)
    await s.agree(group, witness, lost, guest, puppet, later)
    s.cut_off([witness, victim, guest], [lost])
    await revoke(officer, lost, stolen)
    await s.eventually("the later member hears of the loss", partial(knows_of_loss, later, lost))
    message = await later.write(group)
    await sleep(3 * ARRIVAL_S)
    s.cut_off()
    await s.agree(group, witness, guest, later)
    await s.read(message, witness, guest)
    s.expect("what the puppet got", puppet.offers(message), [])
    await witness.restart("wipe")
    await s.eventually("whom the wiped witness is offered", partial(witness.sees, group, "wronged"), [victim.person])
    await s.agree(group, witness, guest, later)


async def first_strike(s: Stage, officer: Actor, ann: Actor, bo: Actor, lost: Actor) -> None:
    """A thief removes everyone. One victim takes the group back, on a warrant and not before."""
    await organise(s, officer, ann, bo, lost)
    await s.found(officer, ann, bo)  # The officer's way to the others.
    group = await s.found(ann, bo, lost)
    await sleep(ARRIVAL_S)
    stolen = time.time()
    for victim in (ann, bo):
        await lost.remove(group, victim)
    for victim in (ann, bo):
        await s.eventually("a victim's standing", partial(victim.sees, group, "standing"), "out")
    await revoke(officer, lost, stolen)

    async def is_anyone_wronged() -> bool:
        return bool(await ann.sees(group, "wronged"))

    await s.eventually("someone is called wronged", is_anyone_wronged)
    victims = {"people": [ann.person, bo.person]}
    s.expect("a return without a warrant", await ann.error("POST", f"{group}/returns", victims), "no_warrant")
    await officer.do("POST", "/v1/organisation/warrants", {"lost": lost.person, "deputy": ann.person})
    await s.eventually("Ann may bring them back", partial(ann.sees, group, "may_bring_back"))
    await ann.do("POST", f"{group}/returns", victims)
    await s.agree(group, ann, bo)
    await s.read(message := await ann.write(group), bo)
    await sleep(ARRIVAL_S)
    s.expect("what the thief got", lost.offers(message), [])


async def admins(s: Stage, admin: Actor, member: Actor, stray: Actor, guest: Actor) -> None:
    """One member invites a guest while cut off, as the admin is chosen. Another is wiped afterwards."""
    group, chosen = await s.found(admin, member, stray), [admin.person]
    known = partial(member.sees, group, "authority", "admins")

    async def words() -> list[Json]:
        return [update["state"] for update in await stray.do("GET", f"{group}/updates")]

    error = await member.error("PUT", f"{group}/admins", {"admins": chosen})
    s.expect("another's choice", error, "not_yours_to_choose")
    s.cut_off([stray])
    await admin.do("PUT", f"{group}/admins", {"admins": chosen})
    await stray.add(group, guest)
    await s.eventually("the admins", known, chosen)
    s.cut_off([guest])
    await s.eventually("the word on the stray's join", words, [{"refused": "not_an_admin"}])
    s.cut_off()
    await member.restart("wipe")
    await s.eventually("the admins, at a wiped member", known, chosen)
    await s.agree(group, admin, member, stray)
    answers = [await member.add(group, guest), await member.remove(group, stray),
               await member.do("PUT", f"{group}/keep", {"keep_s": KEEP_S})]
    s.expect("a member's join, removal and keep", [it.get("error") for it in answers], ["not_an_admin"] * 3)
    await admin.kill(examine=False)
    await member.do("POST", f"{group}/admins/claim")
    await s.eventually("the claimant", partial(stray.sees, group, "authority", "claimant"), member.person)
    await admin.start()
    await s.eventually("the same, once the admin runs", partial(member.sees, group, "authority", "claimant"), None)
    await admin.do("POST", f"{group}/leave")
    await s.eventually("the admins, once the last has left", known, [])
    await member.add(group, guest)
    await s.agree(group, member, stray, guest)


async def offices(s: Stage, officer: Actor, chief: Actor, deputy: Actor, ann: Actor, bo: Actor, heir: Actor) -> None:
    """The chief's thief removes the other admin. That one is brought back while off, and the chief is replaced."""
    await organise(s, officer, chief, deputy, ann, bo)
    await s.found(officer, ann, bo, deputy)  # The officer's way to them.
    group = await s.found(chief, deputy, ann, bo)

    async def known(member: Actor) -> list[str]:
        return sorted(await member.sees(group, "authority", "admins") or ())

    await chief.do("PUT", f"{group}/admins", {"admins": (first := sorted([chief.person, deputy.person]))})
    for member in (deputy, ann, bo):
        await s.eventually("the admins", partial(known, member), first)
    answers = [await ann.error("PUT", f"{group}/name", {"name": f"{MARK} hers"}),
               await ann.error("POST", f"{group}/messages", {"text": MARK, "extensions": [{"pin": {"replaces": []}}]})]
    s.expect("a member's name and brief", answers, ["not_an_admin"] * 2)
    await sleep(ARRIVAL_S)
    stolen = time.time()
    await chief.remove(group, deputy)
    await s.agree(group, chief, ann, bo)
    await revoke(officer, chief, stolen)
    await s.agree(group, ann, bo)
    await s.eventually("who is wronged", partial(ann.sees, group, "wronged"), [deputy.person])
    await bo.kill(examine=False)
    await ann.do("POST", f"{group}/returns", {"people": [deputy.person]})
    await s.eventually("the admins, while a member is off", partial(known, deputy), [deputy.person])
    await deputy.kill(examine=False)
    await enrol(s, heir, await certify(officer, heir, replaces=chief.person))

    async def offered() -> list[str]:
        return [it["new"] for it in await ann.sees(group, "replacements")]

    await s.eventually("the replacements that are offered", offered, [heir.person])
    await ann.do("PUT", f"{group}/replacements/{heir.person}")
    last = sorted([heir.person, deputy.person])
    await s.eventually("the admins, while the other is off", partial(known, heir), last)
    await deputy.start()
    await bo.restart("wipe")
    for member in (deputy, ann, bo):
        await s.eventually("the admins in the end", partial(known, member), last)


async def relief(s: Stage, officer: Actor, lead: Actor, ann: Actor, box: Actor, relieving: Actor) -> None:
    """A lead hands an order over, and leaves. The relief sees the answers, loses its disk, and calls the order off."""
    await organise(s, officer, lead, ann, relieving)
    await enrol(s, box, await certify(officer, box, role="box"))
    group = await s.found(lead, officer, ann, box)
    await s.read(order := await lead.write(group, acknowledge="everyone"), officer, ann, box)
    path = f"{group}/messages/{order}"
    await ann.do("POST", f"{path}/acknowledge")
    s.expect("a member's call-off", await ann.error("POST", f"{path}/call-off", {}), "not_yours_to_call_off")
    await lead.add(group, relieving)
    await s.agree(group, *s.cast)
    plan = (await lead.do("POST", f"{group}/handovers/plan", {"to": [relieving.person], "hours": 1}))["handover"]
    shared = (await lead.do("POST", f"{group}/handovers", plan))["id"]
    await s.eventually("the handover's state", partial(lead.state, group, shared), "saved")
    await lead.do("POST", f"{group}/leave")
    await s.agree(group, officer, ann, box, relieving)

    async def answers() -> list[Json]:
        await relieving.do("POST", f"{group}/messages/{shared}/file")
        await relieving.do("GET", f"{group}/messages/{shared}/quotes")
        roll = await relieving.do("POST", f"{path}/roll-call")
        return [roll.get("acknowledged"), roll.get("awaited")]

    async def listed(member: Actor) -> list[str]:
        return [it["id"] for it in await member.do("GET", "/v1/orders") if it["id"] == order]

    for then in (None, "wipe"):
        await relieving.restart(then)
        await s.eventually("the relief's roll call", answers, [[ann.person], [officer.person]])
    s.expect("the open orders of a member and of the box", [await listed(officer), await listed(box)], [[order], []])
    s.expect("the relief's call-off", await relieving.error("POST", f"{path}/call-off", {}), None)
    await s.eventually("the member's open orders", partial(listed, officer), [])


async def time_to_keep(s: Stage, sender: Actor, steady: Actor, restarted: Actor, absent: Actor) -> None:
    """One message is from before the choice and one from after. One reader restarts, and one is off throughout."""
    group, holders = await s.found(*s.cast), (sender, steady, restarted)

    async def held(member: Actor) -> list[int]:
        """The places of the messages whose text its log still gives."""
        whats = [event["what"] for event in await member.do("GET", "/v1/events?after=0&limit=500")]
        ids = {what[kind]["id"] for what in whats for kind in ("accepted", *OFFERS) if kind in what}
        return [place for place, message in enumerate(sent) if message in ids]

    await absent.kill(examine=False)
    sent = [await sender.write(group)]
    await s.read(sent[0], steady)
    await sender.do("PUT", f"{group}/keep", {"keep_s": KEEP_S})
    began = time.time()
    sent.append(await sender.write(group))
    await sleep(KEEP_S / 2)
    await restarted.restart()
    await sleep(began + KEEP_S - ARRIVAL_S - time.time())
    s.expect("what is held just before its time", [await held(it) for it in holders], [[0, 1]] * 3)
    await sleep(began + ERASED_WITHIN_S - time.time())
    s.expect("what is held afterwards", [await held(it) for it in holders], [[0]] * 3)
    s.expect("each is told", all(holder.told("expired") for holder in holders))
    await absent.start()
    sent.append(await sender.write(group))
    await s.eventually("what the absent one gets", partial(held, absent), [0, 2])


STORIES: list[Story] = [signed_names, theft, dated_loss, first_strike, admins, offices, relief, time_to_keep]
