"""Ana is restored from her identity's backup, with all members of her only group there. She must not wait for a kit's
spare, in no group of hers, that has never been started. Control: it runs."""

import time

from harness.case import CONTROL, HOST, ROOT, need, ok, run, unless, verdict
from harness.node import Node, free_port
from harness.office import charter, folder_of, provision

groups = {"Base": "River;Camp", "Ana": "River", "Ben": "River", "Spare": "Camp", "Dan": "Camp"}
port = {name: free_port() for name in groups}
ok(charter("create", "Relief"))
ok(provision("name,address,groups\n" + "".join(f"{it},{HOST}:{port[it]},{groups[it]}\n" for it in groups), "kit"))
nodes = {it: Node(data=folder_of("kit", it), port=port[it]) for it in groups if CONTROL or it != "Spare"}
ana, ben = nodes["Ana"], nodes["Ben"]
need(lambda: ana.is_in("River") and ben.is_in("River"))
river = ana.view("River")["id"]
time.sleep(12)
ana.do("identity", "backup", "stick", "--passphrase-file", "words")
ana.stop()
ok(run("--data", "new", "identity", "restore", "stick", "--passphrase-file", "words"))
ana = Node(data=ROOT / "new", port=ana.port)
need(lambda: ana.view(river))
ana.send(river, "hello")
verdict(unless(ben.comes_to_read("hello", 60), "her message waits"))
