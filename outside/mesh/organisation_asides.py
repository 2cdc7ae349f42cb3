"""Stories of an organisation, its lost devices, admins and expiry. Each records what its clients saw."""

import math
import time
from concurrent.futures import ThreadPoolExecutor

from .asides import Asides, are_the_group, found, remove, set_scene
from .client_asides import ARRIVAL_S, POLL_S, accepted, offers, write
from .organisation import Charter, enrol, signed_name
from .responder import MARK
from .waiting import wait

KEEP_S = 60
# The protocol erases two spans later, of 30 s each. The rest is for a restart, and for the node's timer.
ERASED_WITHIN_S = KEEP_S + 2 * 30 + 15


class OrganisationAsides(Asides):
    """Sixteen more nodes. Four of them wait for a message to expire while the others play."""

    CAST = 16

    def play(self, loss, process_group):
        """Plays them all on links with this loss."""
        cast = self._cast("organisation-asides", loss, process_group)
        officer, ann, bo, cy, first_lost, second_lost, heir, puppet, *strangers = cast[:12]
        with ThreadPoolExecutor(1) as pool:
            expiry = pool.submit(self._expiry, *cast[12:])
            Charter(self._options.binary, self._options.out / "charter").make_officer(officer.node)
            for member in (ann, bo, cy, first_lost, second_lost):
                enrol(officer.node, member.node)
            self._names(officer, ann, bo, puppet)
            self._theft(officer, ann, bo, cy, first_lost, puppet, heir)
            self._first_strike(officer, ann, bo, second_lost)
            self._admins(*strangers)
            expiry.result()

    def _names(self, officer, member, other, stranger):
        """Who is shown as verified, and who may sign. This group is also the officer's way to the others."""
        group = found(officer, member, other, stranger)
        people = {it["id"]: it for it in _view(member, group)["members"]}
        _, enrolment = officer.call("certify", None, "POST", "/v1/organisation/certificates",
                                    {"card": other.node.card, "name": signed_name(other.node)})
        self._record.add("story", name="names", seen={
            "has the signed name": people[other.node.person]["name"] == signed_name(other.node),
            "colleague": people[other.node.person]["verified"],
            "officer": people[officer.node.person]["verified"]["is_officer"],
            "stranger": people[stranger.node.person]["verified"],
            "a colleague's group is a request": _view(member, group)["is_request"],
            "another's enrolment": _error(stranger.call("enrol", None, "PUT", "/v1/organisation", enrolment)),
            "a member's revocation": _error(_revoke(member, other, 0)),
        })

    def _theft(self, officer, ann, bo, cy, lost, puppet, heir):
        """A thief removes Cy, invites a puppet and renames the group. Bo is off when the officer, an outsider, acts."""
        group, with_officer = found(ann, bo, cy, lost), found(ann, officer, lost)
        ids = [write(ann, group)]
        wait(lambda: ids[0] in lost.node.shown)
        time.sleep(ARRIVAL_S)
        stolen = time.monotonic()
        remove(lost, group, cy)
        lost.add(group, [puppet.node])
        lost.call("rename", group, "PUT", "/name", {"name": f"{MARK} stolen"})
        set_scene(group, ann, bo, lost, puppet)
        self._relay.change(sides=[{lost.node.index, puppet.node.index}])
        ids.append(write(ann, group))
        wait(lambda: ids[1] in bo.node.shown)
        bo.node.kill()
        _revoke(officer, lost, math.ceil(time.monotonic() - stolen))
        wait(lambda: _knows_of_loss(ann, lost), POLL_S)
        ids.append(write(ann, group))
        ann.node.kill()
        ann.node.start()
        bo.node.start()
        seen = {"only Ann and Bo are left": wait(lambda: are_the_group(group, ann, bo), POLL_S),
                "Bo has heard": wait(lambda: _knows_of_loss(bo, lost), POLL_S),
                "the name is back": wait(lambda: _view(bo, group)["name"] == MARK, POLL_S)}
        # A removed puppet is still owed its epoch's messages, and could pass them on, so it comes back later.
        self._relay.change(sides=[{puppet.node.index}])
        time.sleep(2 * ARRIVAL_S)
        seen["the thief got"] = offers(lost, ids)
        self._relay.change(sides=[])
        time.sleep(ARRIVAL_S)
        seen.update({"the puppet got the last": bool(offers(puppet, ids[2:])),
                     "Cy is the one wronged": _view(ann, group)["wronged"] == [cy.node.person],
                     "Cy came back unasked": not are_the_group(group, ann, bo)})
        ann.call("return", group, "POST", "/returns", {"people": [cy.node.person]})
        seen["Cy is back"] = wait(lambda: are_the_group(group, ann, bo, cy), POLL_S)
        self._record.add("story", name="theft", seen=seen)
        self._replacement(officer, bo, lost, heir, group, with_officer, ids)

    def _replacement(self, officer, member, lost, heir, group, with_officer, ids):
        """A member confirms the heir in one group. In the other only the officer tries to."""
        enrol(officer.node, heir.node, replaces=lost.node.person)
        path = f"/replacements/{heir.node.person}"
        seen = {"offered": wait(lambda: _view(member, group)["replacements"], POLL_S)}
        status, _ = officer.call("confirm", with_officer, "PUT", path)
        time.sleep(ARRIVAL_S)
        seen.update({"the officer confirmed it": status == 200, "groups before": heir.node.client.get("/v1/groups")})
        member.call("confirm", group, "PUT", path)
        member.node.kill()
        member.node.start()
        wait(lambda: heir.node.shown.issuperset(ids[:2]), POLL_S)
        last = write(member, group)
        wait(lambda: last in heir.node.shown, POLL_S)
        seen.update({"history": [place for kind, place in offers(heir, [*ids[:2], last]) if kind == "shown"],
                     "in the other group": bool(_view(heir, with_officer))})
        self._record.add("story", name="replacement", seen=seen)

    def _first_strike(self, officer, ann, bo, lost):
        """A thief removes everyone. One victim takes the group back, on a warrant and not before."""
        group = found(ann, bo, lost)
        time.sleep(ARRIVAL_S)
        stolen = time.monotonic()
        for victim in (ann, bo):
            remove(lost, group, victim)
        wait(lambda: all(_view(victim, group)["standing"] == "out" for victim in (ann, bo)), POLL_S)
        _revoke(officer, lost, math.ceil(time.monotonic() - stolen))
        wait(lambda: _knows_of_loss(ann, lost) and _view(ann, group)["wronged"], POLL_S)
        victims = {"people": [ann.node.person, bo.node.person]}
        seen = {"without a warrant": _error(ann.call("return", group, "POST", "/returns", victims))}
        officer.call("warrant", None, "POST", "/v1/organisation/warrants",
                     {"lost": lost.node.person, "deputy": ann.node.person})
        wait(lambda: _view(ann, group)["may_bring_back"], POLL_S)
        ann.call("return", group, "POST", "/returns", victims)
        seen["both are back"] = wait(lambda: are_the_group(group, ann, bo), POLL_S)
        id_ = write(ann, group)
        seen["Bo reads"] = wait(lambda: id_ in bo.node.shown, POLL_S)
        time.sleep(ARRIVAL_S)
        seen["the thief got"] = offers(lost, [id_])
        self._record.add("story", name="first strike", seen=seen)

    def _admins(self, admin, member, stray, guest):
        """One member invites a guest while cut off, as the admin is chosen. Another is wiped afterwards."""
        group, chosen = accepted(admin, member, stray), [admin.node.person]
        seen = {"another's choice": _error(member.call("admins", group, "PUT", "/admins", {"admins": chosen}))}
        self._relay.change(sides=[{stray.node.index}])
        admin.call("admins", group, "PUT", "/admins", {"admins": chosen})
        stray.add(group, [guest.node])
        wait(lambda: _admins(member, group) == chosen, POLL_S)
        self._relay.change(sides=[{guest.node.index}])
        wait(lambda: isinstance(_last_update(stray, group), dict), POLL_S)
        seen["the stray's join"] = _last_update(stray, group)
        self._relay.change(sides=[])
        member.node.lose_disk(restore=False)
        member.node.start()
        seen["the wiped knows the admin"] = wait(lambda: _admins(member, group) == chosen, POLL_S)
        seen["the three agree"] = wait(lambda: are_the_group(group, admin, member, stray), POLL_S)
        seen["a member's join, removal and keep"] = [_error(answer) for answer in (
            member.add(group, [guest.node]),
            member.call("remove", group, "DELETE", f"/members/{stray.node.person}"),
            member.call("keep", group, "PUT", "/keep", {"keep_s": KEEP_S}))]
        admin.node.kill()
        member.call("claim", group, "POST", "/admins/claim")
        seen["the claim is shown"] = wait(
            lambda: _view(stray, group)["authority"]["claimant"] == member.node.person, POLL_S)
        admin.node.start()
        seen["the admin's node ends it"] = wait(lambda: not _view(member, group)["authority"]["claimant"], POLL_S)
        admin.call("leave", group, "POST", "/leave")
        wait(lambda: _admins(member, group) == [], POLL_S)
        member.add(group, [guest.node])
        seen["open again"] = wait(lambda: are_the_group(group, member, stray, guest), POLL_S)
        self._record.add("story", name="admins", seen=seen)

    def _expiry(self, sender, steady, restarted, absent):
        """One message is from before the choice and one from after. One reader restarts, and one is off throughout."""
        group = accepted(sender, steady, restarted, absent)
        holders = (sender, steady, restarted)
        absent.node.kill()
        ids = [write(sender, group)]
        wait(lambda: ids[0] in steady.node.shown, POLL_S)
        sender.call("keep", group, "PUT", "/keep", {"keep_s": KEEP_S})
        began = time.monotonic()
        ids.append(write(sender, group))
        time.sleep(KEEP_S / 2)
        restarted.node.kill()
        restarted.node.start()
        time.sleep(max(0, began + KEEP_S - ARRIVAL_S - time.monotonic()))
        seen = {"held just before its time": [_held(holder, ids) for holder in holders]}
        time.sleep(max(0, began + ERASED_WITHIN_S - time.monotonic()))
        seen["held afterwards"] = [_held(holder, ids) for holder in holders]
        seen["told"] = [any("expired" in event["what"] for event in it.node.client.log()) for it in holders]
        absent.node.start()
        ids.append(write(sender, group))
        wait(lambda: {0, 2} <= set(_held(absent, ids)), POLL_S)
        seen["the absent one got"] = _held(absent, ids)
        self._record.add("story", name="expiry", seen=seen)


def _view(member, group):
    return member.node.client.get(f"/v1/groups/{group}")


def _admins(member, group):
    return (view := _view(member, group)) and view["authority"]["admins"]


def _last_update(member, group):
    [update] = member.node.client.get(f"/v1/groups/{group}/updates")
    return update["state"]


def _error(answer):
    return answer[1].get("error")


def _revoke(officer, lost, age_s):
    return officer.call("revoke", None, "POST", "/v1/organisation/revocations",
                        {"person": lost.node.person, "age_s": age_s})


def _knows_of_loss(member, lost):
    devices = member.node.client.get("/v1/organisation")["organisation"]["lost"]
    return any(device["person"] == lost.node.person for device in devices)


def _held(member, ids):
    """The places in `ids` of the messages whose text the log still gives."""
    return sorted({ids.index(body["id"]) for event in member.node.client.log() for kind, body in event["what"].items()
                   if kind in ("accepted", "shown", "ahead", "late") and body["id"] in ids})
