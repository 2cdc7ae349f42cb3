"""F10. `map here` on stdin, "as a GPS receiver gives them": NMEA is refused, a receiver's 0,0 for "no fix" is shared
as a place, and a restart of the node ends the feed for good. In the control it gets plain degrees, and the node stays
up."""

import subprocess
import time

from harness.case import CONTROL, PROGRAM, STARTED, need, run, until, verdict
from harness.node import Node

faults = []


def sharing():
    node = Node("Boat 1")
    group = node.found("River", Node("Base"))
    time.sleep(4)
    node.cli("map", "share", group)
    return node, lambda: [
        tuple(it["location"]["position"].values()) for it in node.get(f"/v1/groups/{group}/map")["members"]
    ]


def nmea(body):
    check = 0
    for byte in body.encode():
        check ^= byte
    return f"${body}*{check:02X}\r\n"


HERE, PLAIN = [(297600000, -953700000)], "29.76,-95.37\n"
node, places = sharing()
node.cli(
    "map",
    "here",
    input=PLAIN
    if CONTROL
    else nmea("GPGGA,061500,2945.600,N,09522.200,W,1,08,0.9,15.4,M,-22.0,M,,")
    + nmea("GPRMC,061500,A,2945.600,N,09522.200,W,0.0,0.0,090127,,,A"),
)
if not until(lambda: places() == HERE, 5) and "as a GPS receiver gives" in run("map", "here", "--help").stdout:
    faults.append("a receiver's GGA and RMC lines gave no position")
node, places = sharing()
node.cli("map", "here", input=("" if CONTROL else "0.000000,0.000000\n") + PLAIN)
need(places)
if places() != HERE:
    faults.append(f"after a line of zeroes and then a fix, the map has {places()}")
feed = subprocess.Popen(
    [PROGRAM, "--data", node.data, "map", "here"], stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True, bufsize=1
)
STARTED.append(feed)
time.sleep(1)
if not CONTROL:
    node.stop()
feed.stdin.write(PLAIN)
time.sleep(1)
if not CONTROL:
    node.start()
if feed.poll() is not None:
    faults.append(f"the node is back and still shares, but the feed has ended: {feed.stderr.read().strip()}")
verdict(faults)
