"""B2. Eve's share for Ana's photos is full of those that she is a keeper of, and three others hold each. A tap on a
new photo must make room. Control: Ana sends too few to fill it."""

import os

from harness.case import CONTROL, need, unless, verdict
from harness.node import Node

ana, ben, cy = others = [Node(name) for name in ("Ana", "Ben", "Cy")]
eve = Node("Eve")
g, data = ana.found("River", ben, cy, eve), os.urandom(240_000)
photos = [ana.send_file(g, "photo.jpg", data) for _ in range(6 if CONTROL else 30)]
need(lambda: all(node.file_state(g, it) == "whole" for node in [*others, eve] for it in photos))
eve.flags += ["--files-mb", "16"]
eve.restart()
last = ana.send_file(g, "photo.jpg", data)
need(lambda: ana.state(g, last) == "saved" and eve.has(last))
verdict(unless(eve.fetch(g, last, 200) == data, "200 s after her tap Eve has no room for a saved photo"))
