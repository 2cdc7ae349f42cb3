"""The app in headless Chromium, driven over its debugging pipe. Needs `chromium` on the PATH."""

import atexit
import json
import os
import re
import shutil
import subprocess
import time

from .case import ROOT, STARTED, until
from .node import Node


class NodeWithApp(Node):
    # Where a browser looks for the name in its link.
    api_at = "127.0.0.1:0"


class App:
    def __init__(self, node, group, location=None):
        self.browse(re.search(r"http\S+", node.cli("link").stdout)[0], location)
        self.press(group)

    def browse(self, link, location=None):
        (theirs_in, self.to), (back, theirs_out) = os.pipe(), os.pipe()
        flags = (
            "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
            "--disable-component-update --disable-sync --remote-debugging-pipe --lang=en-GB --window-size=1280,900"
            + " --no-sandbox"
            * (os.geteuid() == 0)
        )
        assert shutil.which("chromium"), "needs chromium"
        process = subprocess.Popen(
            [
                "bash",
                "-c",
                f'exec chromium {flags} --user-data-dir="$0" 20<&{theirs_in} 21>&{theirs_out} 3<&20 4>&21',
                ROOT / "profile",
            ],
            pass_fds=(theirs_in, theirs_out),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        STARTED.append(process)
        os.close(theirs_in), os.close(theirs_out)
        self.back, self.rest, self.count, self.session = back, b"", 0, None
        atexit.register(lambda: (os.close(self.to), process.wait(10)))
        self.ask("Browser.grantPermissions", permissions=["geolocation"])
        target = self.ask("Target.createTarget", url="about:blank")["targetId"]
        self.session = self.ask("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]
        # With no numbers, the browser says that it has no position.
        self.ask("Emulation.setGeolocationOverride", **(location or {}))
        self.ask("Page.navigate", url=link)

    def ask(self, method, **params):
        self.count += 1
        os.write(
            self.to,
            json.dumps(
                {
                    "id": self.count,
                    "method": method,
                    "params": params,
                    **({"sessionId": self.session} if self.session else {}),
                }
            ).encode()
            + b"\0",
        )
        while True:
            while b"\0" not in self.rest:
                more = os.read(self.back, 1 << 16)
                assert more, "the browser has gone"
                self.rest += more
            line, self.rest = self.rest.split(b"\0", 1)
            if (answer := json.loads(line)).get("id") == self.count:
                return answer.get("result", {})

    def value(self, script):
        return (
            self.ask("Runtime.evaluate", expression=script, returnByValue=True, awaitPromise=True)
            .get("result", {})
            .get("value")
        )

    def press(self, words):
        script = f"""(w => {{ const b =
            [...(document.querySelector("dialog[open]") ?? document).querySelectorAll("button")]
            .findLast(it => !it.disabled && (it.ariaLabel ?? it.textContent).includes(w));
            b?.click(); return !!b }})({json.dumps(words)})"""
        assert until(lambda: self.value(script), 30), f"no button {words}"
        time.sleep(0.5)

    def type(self, text):
        """Into the dialog's last field."""
        self.value("""{ const it = [...document.querySelectorAll("dialog[open] input")].at(-1);
            it.focus(); it.select() }""")
        self.ask("Input.insertText", text=text)
        time.sleep(0.3)
