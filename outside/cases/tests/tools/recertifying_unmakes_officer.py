"""O15. An officer gives another officer a new role with `org certify`. Nothing warns, and the second can no longer
revoke a lost device. `charter certify` without --officer, as provision's note advises for a new role, strikes the
office from the register while the device keeps it. `charter revoke` then leaves out its warning about --rule, and the
thief goes on revoking. Control: neither is certified again."""

from harness.case import CONTROL, HOST, need, ok, show, verdict
from harness.node import Node, free_port
from harness.office import charter, folder_of, provision

port = {name: free_port() for name in ["Base", "Ana", "Ben", "Cruz"]}
ok(charter("create", "Relief"))
ok(
    provision(
        "name,address,officer,groups\n"
        + "".join(f"{it},{HOST}:{port[it]},{'no' if it == 'Cruz' else 'yes'},River\n" for it in port),
        "kit",
    )
)
base, ana, ben, cruz = nodes = [Node(data=folder_of("kit", name), port=port[name]) for name in port]
need(lambda: all(it.is_in("River") for it in nodes))
if not CONTROL:
    done = base.cli("org", "certify", ana.card(), "--name", "Ana", "--role", "medic")
    print("org certify: exit", done.returncode, "stderr", repr(done.stderr))
    if done.returncode == 0:
        show(ana.cli("org", "enrol", done.stdout.strip()))
    done = charter("certify", ben.card(), "--name", "Ben", "--role", "chief")
    print("charter certify: exit", done.returncode, "stderr", repr(done.stderr))
faults = []
if show(ana.cli("lost", "Cruz", "--since", "2h")).returncode:
    faults.append("Ana has lost her office by a change of role, and can't revoke a stolen device")
done = charter("revoke", "Ben", "--since", "2h")
if "--rule" not in done.stderr:
    ok(base.cli("org", "take", ok(done)))
    faults.append("the key revokes Ben, whose device is an officer's, with no word about --rule")
verdict(faults)
