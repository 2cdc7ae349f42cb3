"""O13. On a full disk a node is to start and show what it has. The first start after an upgrade from 0.1.0 exits, and
so does that of a folder that has been restored. Control: a plain restart. It needs `unshare -m` and the right to
mount a tmpfs there."""

import os
import shutil

from harness.case import CONTROL, PROGRAM, released, small_disk, verdict
from harness.node import Node

disk = small_disk(64)
faults = []
for occasion in ["restart"] if CONTROL else ["upgrade", "restore"]:
    ana = Node(
        "Ana",
        data=disk / occasion,
        program=released("0.1.0") if occasion == "upgrade" else PROGRAM,
        flags=["--reserve-mb", "1"],
    )
    ana.send(ana.found("River"), "the bridge is out")
    ana.stop()
    if occasion == "restore":
        ana.data = shutil.copytree(ana.data, disk / "copy")
    with open(disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free)
    try:
        ana.start(PROGRAM)
        assert "the bridge is out" in ana.cli("read").stdout, "it shows nothing"
    except AssertionError as error:
        faults.append(f"{occasion}: {str(error).strip().splitlines()[-1]}")
    ana.stop()
    (disk / "filler").unlink()
verdict(faults)
