"""I440. Under 0.2.0 the charter revokes 22 devices. One turns up, so its notice is never given out. After the upgrade
the operator follows `provision`'s question: no device that it names is in use, so she gives --still-lost.
The device in use must not be put out. Control: only three were revoked."""

from harness.case import CONTROL, HOST, ROOT, need, ok, released, run, show, unless, until, verdict
from harness.node import Node, free_port
from harness.office import folder_of

OLD, WORDS = released("0.2.0"), ["--passphrase-file", "words"]
gone = [f"Crew {it}" for it in range(3 if CONTROL else 22)]
port = {it: free_port() for it in ("Base", *gone, "Dee")}
rows = ["name,address,groups\n", *(f"{it},{HOST}:{port[it]},Ops\n" for it in port)]
(ROOT / "people.csv").write_text("".join(rows[:-1]))
(ROOT / "new.csv").write_text(rows[0] + rows[-1])
ok(run("charter", "relief", *WORDS, "create", "Relief", program=OLD))
ok(run("provision", "people.csv", "--out", "kit", "--charter", "relief", *WORDS, program=OLD))
for it in gone:
    ok(run("charter", "relief", *WORDS, "revoke", it, "--since", "1s", program=OLD))
last = max((ROOT / "relief/revoked").read_text().split())
name = next(it.split(",")[0] for it in (ROOT / "relief/register.csv").read_text().splitlines() if f",{last}," in it)
base, found = [Node(data=folder_of("kit", it), port=port[it]) for it in ("Base", name)]
need(lambda: found.is_in("Ops"))
line = ["provision", "new.csv", "--out", "kit2", "--charter", "relief", *WORDS]
asked = show(run(*line))
if f"({name})" in asked.stderr:
    (ROOT / "relief/revoked").write_text((ROOT / "relief/revoked").read_text().replace(last + "\n", ""))
if asked.returncode:
    ok(run(*line, "--still-lost"))
dee = Node(data=folder_of("kit2", "Dee"), port=port["Dee"])
show(base.cli("group", "admit", "kit2/joins.csv"))
until(lambda: name not in base.members("Ops"), 15)
verdict(unless(name in base.members("Ops"), f"{name}, whom the question never named, is revoked for good"))
