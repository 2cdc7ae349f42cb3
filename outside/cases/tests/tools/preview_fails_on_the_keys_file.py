"""I975. `provision --preview --charter` on the folder from a box's key file, just unzipped. Control: 0.4.0 makes the
key's file."""

import io
import zipfile

import harness.box as hb
from harness.case import CONTROL, ROOT, released, run, show, unless, verdict

if CONTROL:
    hb.PROGRAM = released("0.4.0")
(ROOT / "words").write_text(hb.WORDS)
key, box = hb.camp(["North"])
zipfile.ZipFile(io.BytesIO(key)).extractall(ROOT)
(ROOT / "later.csv").write_text("name,groups\nZed Zo,Boats\n")
done = show(run("provision", "later.csv", "--preview", "--charter", "organisation", "--passphrase-file", "words"))
verdict(unless(done.returncode == 0, "a later roster can't be previewed"))
