"""One `tidewater` process, its disk, and a client that follows its events."""

import contextlib
import json
import shutil
import signal
import subprocess
import threading
import time

from .client import Client
from .record import wall_ms
from .responder import MARK

RECONNECT_S = 0.5


class Unusable(Exception):
    """The run can't go on, so it says nothing about the promises."""


@contextlib.contextmanager
def doomed_process_group():
    """A process group that is killed when this program ends, even by SIGKILL."""
    script = "trap '' HUP; read _; kill -9 0"
    with subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE, process_group=0) as reaper:
        yield reaper.pid


def search(folder, secrets):
    """Yields the name of each file under a folder, and those of the secrets that it shows."""
    for file in filter(lambda path: path.is_file(), folder.rglob("*")):
        content = file.read_bytes()
        yield file.name, [name for name, secret in secrets.items() if secret.encode() in content]


class Node:
    """A responder's device. `client` is None while no process runs.

    Outages are recorded after they begin and before they end, so the record never claims that
    a node was away when it may have been there.
    """

    def __init__(self, index, binary, folder, relay, record, process_group, log="debug"):
        self.index, self.folder = index, folder
        self.data = folder / "data"
        self.client = self.person = self.card = None
        self.paused = False
        self.shown = set()
        self._binary, self._relay, self._record = binary, relay, record
        self._process_group, self._log = process_group, log
        self._process = self._follower = None
        self._life = self._cursor = self._backup_cursor = 0
        self._lost_cursor = None
        folder.mkdir(parents=True, exist_ok=True)

    def carry_on(self, life, cursor):
        """Takes over from a client that died with its machine."""
        self._life, self._cursor = life, cursor

    def note(self, kind, **fields):
        """Records something about this node's present life."""
        self._record.add(kind, node=self.index, life=self._life, **fields)

    def start(self, *flags):
        """Starts a process on whatever disk there is, and waits until it serves."""
        self.note("up", how="start")
        command = [self._binary, "node", "--data", self.data, "--no-discovery", "--log", self._log]
        command += ["--identity", self.folder / "identity", "--api", "127.0.0.1:0", *flags]
        command += ["--listen", self._relay.listen(self.index), "--advertise", self._relay.address(self.index)]
        with open(self.folder / "log", "ab") as log:
            self._process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log,
                process_group=self._process_group,
            )
        if not self._process.stdout.readline():
            raise Unusable(f"node {self.index} did not start: see {self.folder / 'log'}")
        api_file = self.data / "api.json"
        api = json.loads(api_file.read_text())
        self._relay.attach(self.index, api["listen"])
        client = Client(api["url"].removeprefix("http://"), api["token"], self._life)
        me = client.get("/v1/me") or {}
        self.note("started", person=me.get("id"), token=api["token"],
                  mode=api_file.stat().st_mode & 0o777)
        self.note("first_views", views=client.get("/v1/groups"))
        if self._lost_cursor:
            status, reply = client.call("GET", f"/v1/events?after={self._lost_cursor}")
            self.note("lost_cursor", status=status, reply=reply)
        self._lost_cursor = None
        self._follower = threading.Thread(target=self._follow, args=(client,), daemon=True)
        self.client = client
        self._follower.start()

    def take_name(self, name):
        """Names the person, and learns their ID and card."""
        _, me = self.client.call("PUT", "/v1/me", {"name": name})
        self.person, self.card = me["id"], me["card"]

    def kill_and_search(self):
        """Kills the node, and records which secrets each of its files shows. Do so before deleting any."""
        secrets = {"text or name": MARK, "token": self.client.token}
        self.kill()
        for name, found in search(self.folder, secrets):
            self.note("file", name=name, found=found)

    def kill(self):
        """SIGKILL."""
        self.note_crash()
        self.client, self.paused = None, False
        self._process.kill()
        self._process.communicate()
        self._relay.detach(self.index)
        self.note("down", how="kill")
        self._follower.join()

    def note_crash(self):
        """Records it if the process has ended by itself."""
        if self._process.poll() is not None:
            self.note("crash", status=self._process.returncode)

    def pause(self):
        """SIGSTOP."""
        self.paused = True
        self._process.send_signal(signal.SIGSTOP)
        self.note("down", how="pause")

    def resume(self):
        """SIGCONT."""
        self.note("up", how="resume")
        self._process.send_signal(signal.SIGCONT)
        self.paused = False

    def move(self):
        """Restarts on a new address. Nothing that is sent to the old one arrives."""
        self.kill()
        self._relay.move(self.index)
        self.start()
        self.card = self.client.get("/v1/me")["card"]

    def lose_index(self):
        """Restarts without the app's index, which the node is to rebuild."""
        self.kill_and_search()
        files = list(self.data.glob("conversations.db*"))
        self.note("lost_index", files=[file.name for file in files])
        for file in files:
            file.unlink()
        self.start()

    def back_up(self):
        """Copies the disk aside. The node is killed first, so that the copy is of one moment."""
        self.kill()
        shutil.copytree(self.data, self.folder / "backup")
        self._backup_cursor = self._cursor
        self.start()

    def lose_disk(self, restore):
        """Kills the node, and leaves it the old copy or only its identity file."""
        self.note("log", events=self.client.log())
        self.kill_and_search()
        shutil.rmtree(self.data)
        if restore:
            shutil.copytree(self.folder / "backup", self.data)
        # The copy may know a little more than the client had read when it was made.
        if not restore or self._cursor != self._backup_cursor:
            self._lost_cursor = self._cursor
        self._life, self._cursor = self._life + 1, 0
        self.note("new_life", how="restore" if restore else "wipe")

    def _follow(self, client):
        """A stream ends when the node's disk fails, and a client is then to connect again."""
        while True:
            for event, durable_by in client.stream(self._cursor):
                self._cursor = event["cursor"]
                self.note("event", event=event, durable_by=durable_by, wall_ms=wall_ms())
                if "shown" in event["what"]:
                    self.shown.add(event["what"]["shown"]["id"])
            if self.client is client:
                time.sleep(RECONNECT_S)
            if self.client is not client:
                return
            self.note("stream_ended")
