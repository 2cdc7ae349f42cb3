"""O12. Ana, who is in no group, is made an officer after her backup. Restored, with all colleagues in reach, she has
the old certificate, and can't revoke a stolen device. Control: she is in a group, whose ledger gives the new one
back."""

import time

from harness.case import CONTROL, HOST, ROOT, ok, run, show, until, verdict
from harness.node import Node, free_port
from harness.office import charter, folder_of, provision

port = {name: free_port() for name in ["Base", "Ana", "Ben"]}
ok(charter("create", "Relief"))
ok(
    provision(
        "name,address,groups\n"
        + "".join(f"{it},{HOST}:{port[it]},{'River' if CONTROL or it != 'Ana' else ''}\n" for it in port),
        "kit",
    )
)
base, ana, ben = [Node(data=folder_of("kit", name), port=port[name]) for name in port]
time.sleep(12)
ana.do("identity", "backup", "stick", "--passphrase-file", "words")
ok(ana.cli("org", "enrol", ok(charter("certify", ana.card(), "--name", "Ana", "--officer"))))
time.sleep(12)
ana.stop()
ok(run("--data", "new", "identity", "restore", "stick", "--passphrase-file", "words"))
ana = Node(data=ROOT / "new", port=ana.port)
until(lambda: "officer" in ana.cli("org", "show").stdout or time.sleep(1), 75)
show(ana.cli("org", "show"))
verdict(
    ["75 s after the restore Ana is no officer"] if show(ana.cli("lost", ben.id, "--since", "2h")).returncode else []
)
