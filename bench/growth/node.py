"""One real `tidewater` process on loopback, its client, and what the OS says of it."""

import http.client
import json
import subprocess
import time
from pathlib import Path


class Node:
    """Keeps its folder and its address from one start to the next. Leaving a `with` stops it."""

    def __init__(self, program, folder, *flags):
        self.folder = folder
        self.command = [program, "node", "--data", folder, "--no-discovery", "--log", "error"]
        self.command += ["--api", "127.0.0.1:0", *flags]
        self.listen = "127.0.0.1:0"
        self.cursor = 0
        self.shown = 0
        self.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()

    def start(self):
        """Returns the milliseconds until the node has listed its groups."""
        began = time.monotonic()
        self.process = subprocess.Popen(
            [*self.command, "--listen", self.listen], stdout=subprocess.PIPE
        )
        if not self.process.stdout.readline():
            raise RuntimeError(f"the node in {self.folder} did not start")
        endpoint = json.loads((self.folder / "api.json").read_text())
        self.listen, self.token = endpoint["listen"], endpoint["token"]
        self.host = endpoint["url"].removeprefix("http://")
        self.call("GET", "/v1/groups")
        return (time.monotonic() - began) * 1e3

    def kill(self):
        """SIGKILL, so that the next start has to recover, as after a flat battery."""
        self.process.kill()
        self.process.communicate()

    def connect(self):
        """A connection that can be used for many calls."""
        return http.client.HTTPConnection(self.host, timeout=120)

    def call(self, method, path, body=None, connection=None):
        """Makes one call, and waits whenever the node says to."""
        connection = connection or self.connect()
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        while True:
            # As bytes, the body leaves with the headers instead of waiting for their ack.
            connection.request(method, path, body and json.dumps(body).encode(), headers)
            response = connection.getresponse()
            answer = json.loads(response.read())
            if response.status == 200:
                return answer
            if response.status != 429:
                raise RuntimeError(f"{method} {path}: {answer}")
            time.sleep(0.05)

    def count_shown(self):
        """How many messages the node's inbox holds, reading only what is new."""
        while events := self.call("GET", f"/v1/events?after={self.cursor}&limit=1000"):
            self.cursor = events[-1]["cursor"]
            self.shown += sum("shown" in event["what"] for event in events)
        return self.shown

    def peak_memory_mb(self):
        """The most that this process has had resident, its program's own pages included."""
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) * 1024 / 1e6

    def disk_mb(self):
        """The blocks that its folder takes."""
        return sum(file.stat().st_blocks for file in self.folder.rglob("*")) * 512 / 1e6
