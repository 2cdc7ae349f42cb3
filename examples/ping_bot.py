#!/usr/bin/env python3
"""A radio check: answers "!ping WORDS" with "pong WORDS" in every group of its node's that is no request.

    python3 examples/ping_bot.py DATA_FOLDER

It keeps no state. Each start reads the node's events from the beginning, and the retry key
makes sure that no ping is answered twice.
"""

import fcntl
import json
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def check_that_it_runs():
    """A killed node leaves its api.json, and whoever takes its port must not be sent the token."""
    with Path(sys.argv[1], "node.lock").open() as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return
    raise ConnectionError("the node is not running")


def call(path, body=None):
    check_that_it_runs()
    node = json.loads(Path(sys.argv[1], "api.json").read_text())
    headers = {"Authorization": "Bearer " + node["token"], "Content-Type": "application/json"}
    data = None if body is None else json.dumps(body).encode()
    return direct.open(urllib.request.Request(node["url"] + path, data, headers))


def answer(group, message):
    text = message["content"]["text"]
    if not text.startswith("!ping") or message["after_removal"]:
        return
    reply = {"text": "pong" + text[5:], "reply_to": message["id"], "retry_key": message["id"]}
    try:
        # To write in a request would accept it, for the user too.
        if not json.load(call(f"/v1/groups/{group}"))["is_request"]:
            call(f"/v1/groups/{group}/messages", reply).close()
    except urllib.error.HTTPError as error:
        if error.code in (429, 503):  # Busy, or the disk is failing: come back to this ping.
            raise
        print(json.load(error)["message"], file=sys.stderr)


cursor = 0
while True:
    try:
        for line in call(f"/v1/events/stream?after={cursor}"):
            if line.startswith(b"data:"):
                event = json.loads(line[5:])
                if "shown" in event["what"]:
                    answer(event["group"], event["what"]["shown"])
                cursor = event["cursor"]
    except Exception as error:  # The node may be restarting.
        print(error, file=sys.stderr)
        if getattr(error, "code", None) == 409:  # Its disk was wiped or restored.
            cursor = 0
    time.sleep(1)
