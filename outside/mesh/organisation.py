"""An organisation's offline key, and enrolment as the field guide describes it."""

import subprocess

from .node import Unusable
from .responder import MARK


class Charter:
    """The folder that `tidewater charter` keeps."""

    def __init__(self, binary, folder):
        self._binary, self._folder = binary, folder
        self._passphrase = folder.with_suffix(".passphrase")
        self._passphrase.write_text("a passphrase for one run of the check\n")
        self.run("create", f"{MARK} relief")

    def run(self, *arguments):
        """What one of its commands prints."""
        command = [self._binary, "charter", "--passphrase-file", self._passphrase, self._folder, *arguments]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()

    def make_officer(self, node):
        """Enrols this node as an officer."""
        _take(node, self.run("certify", node.card, "--name", signed_name(node), "--officer"))


def signed_name(node):
    """Not the name that the node gives itself."""
    return f"{MARK} signed {node.index}"


def enrol(officer, node, **extras):
    """The officer signs for this node, which takes the enrolment."""
    applicant = {"card": node.card, "name": signed_name(node), "role": "medic", **extras}
    status, reply = officer.client.call("POST", "/v1/organisation/certificates", applicant)
    if status != 200:
        raise Unusable(f"node {officer.index} would not sign for node {node.index}: {reply}")
    _take(node, reply["enrolment"])


def _take(node, enrolment):
    status, reply = node.client.call("PUT", "/v1/organisation", {"enrolment": enrolment})
    if status != 200:
        raise Unusable(f"node {node.index} refused its enrolment: {reply}")
    node.card = node.client.get("/v1/me")["card"]
