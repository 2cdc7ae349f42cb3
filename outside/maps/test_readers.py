"""A real node's GPX, KML and Cursor-on-Target, as gpxpy, fastkml and PyTAK read them."""

import asyncio
import json
import os
import socket
import ssl
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from xml.etree import ElementTree

import fastkml
import gpxpy
import pytak

PROGRAM = Path(os.environ["TIDEWATER_BIN"]) / "tidewater"
LABEL = 'Мост <b> & "ford"'
SPOTS = [("Boat 1", 29.76, -95.37), (LABEL, -0.5, 125.0000001)]


class Readers(unittest.IsolatedAsyncioTestCase):
    def start(self, who, *words):
        process = self.enterContext(
            subprocess.Popen([PROGRAM, "--data", self.home / who, *words], stdout=subprocess.PIPE)
        )
        self.addCleanup(process.kill)
        return process, process.stdout.readline()

    def cli(self, who, *words):
        return subprocess.check_output([PROGRAM, "--data", self.home / who, *words], text=True).strip()

    def until(self, holds):
        deadline = time.monotonic() + 90
        while not holds():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)

    def setUp(self):
        self.home = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for who in ["Base", "Boat 1"]:
            self.start(
                who, "node", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--no-discovery", "--log", "error"
            )
            self.cli(who, "name", who)
        self.cli("Base", "group", "create", "River")
        self.cli("Base", "group", "add", "River", self.cli("Boat 1", "card"))
        self.until(lambda: '"member"' in self.cli("Boat 1", "group", "list", "--json"))
        self.cli("Boat 1", "group", "accept", "River")
        self.cli("Boat 1", "map", "share", "River")
        self.cli("Boat 1", "map", "here", "29.76,-95.37")
        self.marker = self.cli("Boat 1", "map", "mark", "River", "-0.5,125.0000001", LABEL.replace(" ", "\a", 1))
        self.until(lambda: len(self.cli("Base", "map", "show", "River").splitlines()) == 2)

    def test_gpx_and_kml_have_each_member_and_marker(self):
        gpx, kml = (self.cli("Base", "map", "show", "River", "--format", it) for it in ["gpx", "kml"])
        self.assertEqual([(it.name, it.latitude, it.longitude) for it in gpxpy.parse(gpx).waypoints], SPOTS)
        places = fastkml.KML.from_string(kml.encode()).features[0].features
        self.assertEqual([(it.name, it.geometry.y, it.geometry.x) for it in places], SPOTS)

    async def test_the_feed_follows_the_map_for_whoever_has_its_latest_package_and_nobody_else(self):
        package = self.home / "feed.zip"
        words = ["map", "atak", "River", "--json", "--package", package, "--listen"]
        feed, line = self.start("Base", *words, "127.0.0.1:0")
        address = json.loads(line)["address"]
        settings = pytak.read_pref_package(str(package))
        reader, writer = await pytak.protocol_factory(settings)

        async def event():
            return ElementTree.fromstring(await asyncio.wait_for(reader.readuntil(b"</event>"), 60))

        events = sorted([await event(), await event()], key=lambda it: it.get("type"))
        self.assertEqual([it.get("type") for it in events], ["a-f-G-U-C", "b-m-p-s-m"])
        spots = [
            (it.find("detail/contact").get("callsign"), *map(float, map(it.find("point").get, ["lat", "lon"])))
            for it in events
        ]
        self.assertEqual(spots, SPOTS)
        writer.write(pytak.hello_event())
        self.cli("Base", "map", "unmark", "River", self.marker)
        while (off := await event()).get("type") != "t-x-d-d":
            pass
        self.assertEqual(off.find("detail/link").get("uid"), events[1].get("uid"))
        writer.close()

        host, port = address.split(":")
        stranger = ssl.create_default_context(cafile=settings["PYTAK_TLS_CLIENT_CAFILE"])
        with stranger.wrap_socket(socket.create_connection((host, port)), server_hostname=host) as link:
            self.assertRaisesRegex(ssl.SSLError, "CERTIFICATE_REQUIRED", link.recv, 1)
        feed.kill()
        feed.wait()
        self.start("Base", *words, address, "--renew")
        with self.assertRaises((OSError, asyncio.IncompleteReadError)):
            # It is the feed that has to refuse the old package, and not the client the new feed.
            reader, writer = await pytak.protocol_factory(settings | {"PYTAK_TLS_DONT_VERIFY": "1"})
            await event()
