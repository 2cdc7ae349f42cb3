"""I958. The North box is stolen, and shut out as the manual says. Later Ben, whom it had enrolled, loses his phone, and
asks with another by the poster at South. The officer is offered no replacement and no warning: there are two Bens,
and the lost phone reads on. Control: the North box is only off."""

import io
import json
import time
import uuid
import zipfile

from harness.box import WORDS, camp
from harness.case import CONTROL, ROOT, need, ok, run, show, verdict
from harness.node import Node, agree

(ROOT / "words").write_text(WORDS)
key, north, south = camp()
ana, ben = (north.enrol(Node(), name) for name in ("Ana Ruiz", "Ben Oku"))
g = north.view("Boats")["id"]
need(lambda: agree(g, [north, south, ana, ben]))
need(lambda: any(it["id"] == ben.id and it["verified"] for it in south.view(g)["members"]))
north.kill()
time.sleep(15)  # So that its enrolments were before the loss, by any clock.
if not CONTROL:
    zipfile.ZipFile(io.BytesIO(key)).extractall(ROOT)
    charter = ["--json", "charter", "organisation", "--passphrase-file", "words"]
    ruling = ok(run(*charter, "revoke", "North box", "--since", "2s", "--rule"))
    south.do("org", "take", json.loads(ruling)["notice"])
    need(lambda: not south.lists(g, north) and south.view(g)["waiting"] is None)
assert south.lists(g, ben)

new, asking = Node(), {"code": "poster", "ticket": str(uuid.uuid4()), "name": "Ben Oku"}
done = show(south.cli("desk", "approve", south.desk(**asking, card=new.card())["short_code"], "Ben Oku"))
if done.returncode:
    assert "is called Ben Oku already" in done.stderr
    verdict([])
me = new.post("/v1/me/admission", south.desk(**asking, card=new.card())["admission"])
south.desk(**asking, card=me["card"], is_admitted=True)
need(lambda: new.is_in(g))
ana.send(g, "the medicines are in the school")
reads = ben.comes_to_read("the medicines are in the school")
verdict([f"no replacement was offered; Boats has {south.members(g)}" + ", and the lost phone reads on" * reads])
