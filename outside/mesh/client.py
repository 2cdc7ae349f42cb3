"""A client of one running node's HTTP API."""

import http.client
import json
from dataclasses import dataclass

# Far longer than any pause: a request that was given up could be carried out after the next one.
TIMEOUT_S = 120


@dataclass(frozen=True)
class Client:
    """Speaks to one process. `life` counts the disks that its node has lost."""

    address: str
    token: str
    life: int

    def call(self, method, path, body=None, headers=None):
        """Returns the status and the JSON body, or (None, None) if no answer came."""
        try:
            with self._request(method, path, body, headers or {}) as response:
                text = response.read()
        except (OSError, http.client.HTTPException):
            return None, None
        try:
            return response.status, json.loads(text)
        except ValueError:
            return response.status, {"not_json": text.decode(errors="replace")}

    def get(self, path):
        """The body of a successful GET, or None."""
        status, body = self.call("GET", path)
        return body if status == 200 else None

    def stream(self, after):
        """Yields each event with its `durable_by`, if it has one, until the node goes away."""
        durable_by = None
        try:
            with self._request("GET", f"/v1/events/stream?after={after}", None, {}) as response:
                for line in response:
                    if line.startswith(b": durable_by ") and line.endswith(b"\n"):
                        durable_by = int(line.split()[-1])
                    elif line.startswith(b"data:") and line.endswith(b"\n"):
                        yield json.loads(line[5:]), durable_by
                        durable_by = None
        except (OSError, http.client.HTTPException):
            return

    def log(self):
        """The whole event log, page by page."""
        events = []
        while page := self.get(f"/v1/events?after={events[-1]['cursor'] if events else 0}"):
            events += page
        return events

    def _request(self, method, path, body, headers):
        connection = http.client.HTTPConnection(self.address, timeout=TIMEOUT_S)
        headers = {"Authorization": f"Bearer {self.token}", "Connection": "close", **headers}
        if body is not None:
            headers.setdefault("Content-Type", "application/json")
            body = body if isinstance(body, bytes) else json.dumps(body).encode()
        connection.request(method, path, body, headers)
        return connection.getresponse()
