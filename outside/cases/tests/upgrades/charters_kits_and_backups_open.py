"""Each earlier release writes a charter, a kit and a backup. This program starts the kit, restores the backup, and
adds to the organisation with that charter. Control: this program writes them too."""

from harness.case import CONTROL, HOST, PROGRAM, ROOT, need, ok, released, run, unless, until, verdict
from harness.node import Node, free_port
from harness.office import admit_with_id, folder_of

WORDS, faults = ["--passphrase-file", "words"], []
for version in "0.1.0", "0.2.0":
    old = PROGRAM if CONTROL else released(version)
    charter, kit, later, stick = (f"{it}-{version}" for it in ("charter", "kit", "later", "stick"))
    port = {name: free_port() for name in ("Ana", "Ben", "Cruz")}
    rows = ["name,address,groups\n", *(f"{name},{HOST}:{port[name]},River\n" for name in port)]
    (ROOT / "two.csv").write_text("".join(rows[:3]))
    (ROOT / "three.csv").write_text("".join(rows))
    ok(run("charter", charter, *WORDS, "create", "Relief", program=old))
    ok(run("provision", "two.csv", "--out", kit, "--charter", charter, *WORDS, program=old))
    ok(run("--data", folder_of(kit, "Ben"), "identity", "backup", stick, *WORDS, program=old))

    ok(run("--data", f"ben-{version}", "identity", "restore", stick, *WORDS))
    ok(run("provision", "three.csv", "--out", later, "--charter", charter, *WORDS))
    ana = Node(data=folder_of(kit, "Ana"), port=port["Ana"])
    ben = Node(data=ROOT / f"ben-{version}", port=port["Ben"])
    cruz = Node(data=folder_of(later, "Cruz"), port=port["Cruz"])
    need(lambda: ana.is_in("River") and ben.is_in("River"))
    river = ana.view("River")["id"]
    if version == "0.1.0" and not CONTROL:
        admit_with_id(ana, f"{later}/joins.csv", river)
    ana.do("group", "admit", f"{later}/joins.csv")
    faults += unless(until(lambda: cruz.is_in(river), 60), f"{version}: the later kit's member is not in")
    ana.send(river, "All here")
    faults += [f"{version}: {it} reads nothing" for it in (ben, cruz) if not it.comes_to_read("All here", 60)]
    ana.do("org", "take", ok(run("charter", charter, *WORDS, "revoke", "Ben", "--since", "1s")))
    faults += unless(until(lambda: not ana.lists(river, ben), 60), f"{version}: the register's Ben is not revoked")
verdict(faults)
