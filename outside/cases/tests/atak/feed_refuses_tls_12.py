"""I231. A reader that has only TLS 1.2 must get the feed, and one with another package must not. Control: TLS 1.3."""

import ssl

from harness.atak import Feed
from harness.case import CONTROL, unless, until, verdict
from harness.node import Node

version = ssl.TLSVersion.TLSv1_3 if CONTROL else ssl.TLSVersion.TLSv1_2
base, other = Node("Base"), Node("Other")
for node in base, other:
    node.do("map", "mark", node.found("River"), "29.75,-95.36", "Bridge out")
feed, others = Feed(base, "River"), Feed(other, "River")


def is_fed(keys, limit_s):
    try:
        return until(feed.connect(keys, version).names, limit_s)
    except OSError:
        return False


verdict(unless(is_fed(None, 20), "the reader is refused") + unless(not is_fed(others.keys, 3), "another package reads"))
