"""A node whose disk calls can fail, and whose power can be cut. As on Linux, pages whose sync failed count as clean."""

import collections
import os
import struct
import subprocess
from pathlib import Path

from .case import ROOT
from .node import Node

PAGE = 4096
WROTE, SYNCED, FAILED_TO_SYNC, WROTE_THROUGH, CREATED = range(1, 6)
SYNCS, WRITES, ONLY_THE_STORES = 1, 2, 4


class FrailNode(Node):
    def spawn(self):
        self.shim = ROOT / f"disk{self.port}"
        self.shim.mkdir(exist_ok=True)
        library, source = self.shim / "disk.so", Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", source, "-o", library], check=True)
        (self.shim / "failing").write_bytes(bytes(1))
        (self.shim / "log").write_bytes(b"")
        self.env = {"LD_PRELOAD": str(library), "SHIM": str(self.shim), "DATA": str(self.data)}
        super().spawn()

    def fail(self, calls):
        """These find no room from now on."""
        with open(self.shim / "failing", "r+b") as file:
            file.write(bytes([calls]))

    def cut(self):
        """Every page that was not synced is as it was before."""
        self.kill()
        dirty, lost = collections.defaultdict(dict), collections.defaultdict(dict)
        with open(self.shim / "log", "rb") as log:
            while len(head := log.read(32)) == 32:
                kind, inode, start, length = struct.unpack("4q", head)
                for at in range(start, start + length, PAGE):
                    if kind == WROTE:
                        dirty[inode].setdefault(at, lost[inode].pop(at, log.read(PAGE)))
                    else:
                        dirty[inode].pop(at, None)
                if kind == FAILED_TO_SYNC:
                    lost[inode] |= dirty[inode]
                if kind in (SYNCED, FAILED_TO_SYNC, CREATED):
                    dirty[inode] = {}
                if kind == CREATED:
                    lost[inode] = {}
        for path in filter(Path.is_file, self.data.rglob("*")):
            stat = path.stat()
            with open(path, "r+b") as file:
                for at, page in (lost[stat.st_ino] | dirty[stat.st_ino]).items():
                    os.pwrite(file.fileno(), page[: max(0, stat.st_size - at)], at)
