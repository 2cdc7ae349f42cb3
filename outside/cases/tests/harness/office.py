"""An organisation: its charter, kits, replacements and desk."""

import csv
import http.client
import json
import subprocess
import time

from .case import HOST, PROGRAM, ROOT, STARTED, need, ok, run, show
from .node import Node, free_port


def charter(*words):
    return run("charter", "relief", "--passphrase-file", "words", *words)


def provision(roster, out, has_charter=True, words=()):
    """Its groups have no admins, so that a story can have any member add and remove."""
    (ROOT / f"{out}.csv").write_text(roster)
    signer = ["--charter", "relief", "--passphrase-file", "words"] if has_charter else []
    return run("provision", f"{out}.csv", "--out", out, "--no-admins", *signer, *words)


def folder_of(kit, name):
    [found] = (ROOT / kit).glob("????-" + "".join(c if c.isalnum() else "-" for c in name.lower()))
    return found


def write_id(file, group):
    with open(ROOT / file, newline="") as text:
        rows = list(csv.DictReader(text))
    with open(ROOT / file, "w", newline="") as text:
        writer = csv.DictWriter(text, rows[0])
        writer.writeheader()
        writer.writerows(it | {"group_id": group} for it in rows)


def admit_with_id(node, file, group):
    """Runs `group admit`. If that asks which group is meant, and offers this one, its ID is written in the file."""
    done = show(node.cli("group", "admit", file))
    if "group_id" in done.stdout and group in done.stdout:
        write_id(file, group)
        show(node.cli("group", "admit", file))


def organisation(rows, charter_too=True, more=""):
    """Provisions a kit from rows of name, office and groups, starts everyone, and waits for their groups."""
    port = {name: free_port() for name, _, _ in rows}
    if charter_too:
        ok(charter("create", "Relief"))
    lines = [f"{name},{HOST}:{port[name]},{'yes' if office else ''},{groups},\n" for name, office, groups in rows]
    roster = "name,address,officer,groups,phone only\n" + "".join(lines) + more
    ok(provision(roster, "kit", charter_too, ["--desk", rows[0][0]]))
    nodes = {name: Node(data=folder_of("kit", name), port=port[name]) for name in port}
    need(lambda: all(nodes[name].is_in(it) for name, _, groups in rows for it in groups.split(";") if it))
    return list(nodes.values())


def replace(officer, old):
    new = Node()
    made = officer.post("/v1/organisation/certificates", {"card": new.card(), "name": old.name, "replaces": old.id})
    new.call("PUT", "/v1/organisation", {"enrolment": made["enrolment"]})
    new.name = old.name
    return new


def confirm(member, group, new):
    need(lambda: new.id in str(member.view(group)["replacements"]))
    member.call("PUT", f"/v1/groups/{group}/replacements/{new.id}")
    need(lambda: new.is_in(group))


def open_desk(desk):
    desk.do("desk", "open", "--plain", "--address", f"{HOST}:0")
    time.sleep(0.5)


def apply(desk, **body):
    link = http.client.HTTPConnection(desk.get("/v1/gate")["gate"]["address"], timeout=30)
    link.request("POST", "/enrol", json.dumps(body), {"Content-Type": "application/json"})
    return json.loads(link.getresponse().read())


def enrol(desk, *words):
    """A node stands in for the phone, and makes the calls of web/js/desk/enrol.js."""
    line = [PROGRAM, "--data", desk.data, "--json", "desk", "enrol", *words]
    command = subprocess.Popen(line, cwd=ROOT, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    STARTED.append(command)
    code, phone = json.loads(command.stdout.readline())["link"].split("#enrol=")[1], Node()
    me = phone.post("/v1/me/admission", apply(desk, code=code, card=phone.card())["admission"])
    apply(desk, code=code, card=me["card"], is_admitted=True)
    phone.name = me["name"]
    assert command.wait(20) == 0
    return phone


def refuses_roster(desk, roster):
    """Whether a desk will enrol nobody from that file."""
    return desk.ask("POST", "/v1/desk/roster", (ROOT / roster).read_bytes())[0] == 400


def enrol_later(desk, roster, *names):
    """Enrols phones that the desk's own kit did not have. It takes their roster only by way of a kit."""
    (ROOT / "late.csv").write_text(roster)
    assert refuses_roster(desk, "late.csv")
    ok(provision(roster, "late"))
    desk.do("group", "admit", "late/joins.csv")
    return [enrol(desk, it, "--roster", "late/phones.csv") for it in names]


def made_up_name(number):
    """One that looks like no other number's."""
    syllables = [a + b for a in "bdfgklmnprstvz" for b in "aeiou"]
    words = ["".join(syllables[it // 70**at % 70] for at in range(3)) for it in (number, 7919 * number + 5)]
    return " ".join(words).title()
