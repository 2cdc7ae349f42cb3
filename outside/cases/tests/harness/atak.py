"""`tidewater map atak`, and a client that keeps the picture which ATAK would show. It needs openssl."""

import contextlib
import datetime
import json
import socket
import ssl
import subprocess
import time
import zipfile
from xml.etree import ElementTree

from .case import HOST, PROGRAM, ROOT, STARTED


def seconds(event, name):
    return datetime.datetime.fromisoformat(event.get(name)).timestamp()


def callsign(event):
    contact = event.find("detail/contact")
    return None if contact is None else contact.get("callsign")


class Feed:
    def __init__(self, node, *words):
        package = ROOT / f"feed{len(STARTED)}.zip"
        line = ["--data", node.data, "--json", "map", "atak", *words, "--listen", f"{HOST}:0", "--package", package]
        self.process = subprocess.Popen([PROGRAM, *line], stdout=subprocess.PIPE, text=True)
        STARTED.append(self.process)
        self.port = int(json.loads(self.process.stdout.readline())["address"].split(":")[1])
        self.keys = package.with_suffix(".pem")
        locked = zipfile.ZipFile(package).read("cert/tidewater-client.p12")
        unlock = ["openssl", "pkcs12", "-nodes", "-passin", "pass:atakatak"]
        self.keys.write_bytes(subprocess.check_output(unlock, input=locked))

    def connect(self, keys=None, version=ssl.TLSVersion.TLSv1_3):
        """With its own package. One who brings another's keys does not check the feed's."""
        tls = ssl.create_default_context(cafile=self.keys)
        tls.maximum_version = version
        if keys:
            tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        tls.load_cert_chain(keys or self.keys)
        return Atak(tls.wrap_socket(socket.create_connection((HOST, self.port), 30), server_hostname=HOST))

    def stop(self):
        self.process.terminate()
        self.process.wait()


class Atak:
    def __init__(self, link):
        self.link, self.rest, self.spots = link, b"", {}

    def read(self, limit_s):
        """The events that come in that time."""
        end = time.monotonic() + limit_s
        with contextlib.suppress(OSError):
            while (left := end - time.monotonic()) > 0:
                self.link.settimeout(left)
                if not (more := self.link.recv(65536)):
                    break
                self.rest += more
        *whole, self.rest = self.rest.split(b"</event>")
        events = [ElementTree.fromstring(it.strip() + b"</event>") for it in whole]
        for event in events:
            if event.get("type") == "t-x-d-d":
                self.spots.pop(event.find("detail/link").get("uid"), None)
            elif callsign(event):
                self.spots[event.get("uid")] = callsign(event)
        return events

    def names(self):
        self.read(0.3)
        return sorted(self.spots.values())

    def ping(self):
        now, stale = (time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + it)) for it in (0, 10))
        self.link.sendall(
            '<?xml version="1.0"?><event version="2.0" uid="tablet-ping" type="t-x-c-t" how="m-g" '
            f'time="{now}" start="{now}" stale="{stale}">'
            '<point lat="0" lon="0" hae="0" ce="9999999" le="9999999"/><detail/></event>'.encode()
        )
