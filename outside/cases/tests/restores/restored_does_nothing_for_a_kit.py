"""I952. For "a kit used twice", limits.md says: "Run `tidewater restored` before its first start." Dee's kit goes
missing, so Ana removes her for cause, and Ben holds that. Ana's disk dies. Her folder is copied from the stick again,
and `restored` says that the node will wait for every member. It waits for nobody, and Dee reads what Ana writes.
Control: the folder on the stick is an image from after one start, alone."""

import shutil

from harness.case import CONTROL, HOST, ROOT, need, ok, say, unless, verdict
from harness.node import Node, free_port
from harness.office import folder_of, provision

port = {name: free_port() for name in ("Ana", "Ben", "Cy", "Dee")}
ok(provision("name,address,groups\n" + "".join(f"{n},{HOST}:{p},River\n" for n, p in port.items()), "kit", False))


def start(name):
    return Node(data=folder_of("kit", name), port=port[name])


if CONTROL:
    start("Ana").stop()
shutil.copytree(folder_of("kit", "Ana"), ROOT / "stick")
ana, ben, cy = map(start, ("Ana", "Ben", "Cy"))
need(lambda: all(it.is_in("River") for it in (ana, ben, cy)))
g = ana.view("River")["id"]
ana.do("group", "remove", "River", "Dee", "--for-cause")
need(lambda: all(len(it.view(g)["epoch"]["roster"]) == 3 for it in (ana, ben, cy)))
m = ana.send(g, "Dee is out")
need(lambda: ana.state(g, m) == "saved")

for node in (ana, ben, cy):
    node.kill()
shutil.rmtree(ana.data)
shutil.copytree(ROOT / "stick", ana.data)
say(ana.do("restored"))
ana.start()
dee = start("Dee")
m = ana.send(g, "the medicines are in the school")
is_in_doubt = ana.view(g)["is_in_doubt"]
has_read = dee.comes_to_read("the medicines are in the school", 40)
say({it: ana.view(g)[it] for it in ("is_in_doubt", "unheard", "waiting")}, ana.state(g, m))
verdict(unless(is_in_doubt, "Ana waits for nobody") + unless(not has_read, "Dee reads on"))
