"""A phone: a node of its own in Chromium, with the calls of `Node`. Needs `scripts/build-phone.sh`."""

import base64
import contextlib
import json
import os
import signal
import time

from .browser import App
from .case import HOST, ROOT, need
from .node import Node

# In the field, the one name that every box answers for.
DESK = {"address": f"{HOST}:20999", "plain": True}
CALL = """async (method, path, text, bytes) => {
    const body = bytes ? new Blob([Uint8Array.from(atob(bytes), c => c.charCodeAt(0))]) : JSON.parse(text);
    try {
        const answer = await (await import("/js/node/api.js")).request(method, path, body ?? undefined);
        return [200, answer.headers.get("content-type") == "application/json" ? await answer.json() : null];
    } catch (error) {
        return [error.status ?? 0, String(error)];
    }
}"""


class Phone(App, Node):
    def __init__(self, desk):
        self.link, self.data = desk.call("PUT", "/v1/desk", DESK)["desk"]["link"], ROOT / "phone"
        self.browse(self.link)
        need(lambda: self.ask("GET", "/v1/me")[0] == 200)
        self.value("navigator.serviceWorker.ready.then(() => 1)")
        me = self.call("PUT", "/v1/me", {"name": "Pia"})
        self.id, self.name = me["id"], me["name"]
        need(lambda: self.get("/v1/me/address")["addresses"])

    def ask(self, method, path=None, body=None, **params):
        """With a path it asks the node, and otherwise the browser."""
        if path is None:
            return super().ask(method, **params)
        body = [None, base64.b64encode(body).decode()] if isinstance(body, bytes) else [json.dumps(body)]
        return self.value(f"({CALL})(...{json.dumps([method, path.removeprefix('/v1'), *body])})") or [0, None]

    def tabs(self):
        """The processes of its tabs. The browser lists spare ones too, which may end at any time."""
        session, self.session = self.session, None
        listed = self.ask("SystemInfo.getProcessInfo")["processInfo"]
        self.session = session
        return [it["id"] for it in listed if it["type"] == "renderer"]

    def sleep(self, seconds):
        stopped = []
        for tab in self.tabs():
            with contextlib.suppress(ProcessLookupError):
                os.kill(tab, signal.SIGSTOP)
                stopped.append(tab)
        assert stopped, "no tab was stopped"
        time.sleep(seconds)
        for tab in stopped:
            with contextlib.suppress(ProcessLookupError):
                os.kill(tab, signal.SIGCONT)

    def close_page(self):
        self.ask("Page.navigate", url="about:blank")
        time.sleep(1)

    def open_page(self):
        self.ask("Page.navigate", url=self.link)
        time.sleep(1)

    def screen(self):
        return " | ".join((self.value("document.body.innerText") or "").split("\n"))
