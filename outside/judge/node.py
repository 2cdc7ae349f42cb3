"""What docs/ promise of one node: its event log, its answers, and what it gives away."""

from collections import defaultdict

MAX_DATAGRAM_BYTES = 1200
# A node whose disk has failed tries it again this often.
DISK_RETRY_S = 15
TOKEN_FILES = ("api.json", "api-token")
ERRORS_UNDER_LOAD = {
    "unknown_group": 404, "unknown_person": 404, "no_question": 404, "not_a_member": 409, "busy": 429,
}


def event_log_never_changes(history):
    """A stream that resumes across kills gives each event once, as a later reading does"""
    streamed = defaultdict(list)
    for entry in history.of("event"):
        streamed[entry["node"], entry["life"]].append(entry)
    for reading in history.of("log"):
        entries = streamed[reading["node"], reading["life"]]
        stream, log = [entry["event"] for entry in entries], reading["events"]
        name = f"node {reading['node']} (life {reading['life']})"
        cursors = [event["cursor"] for event in stream]
        yield cursors == sorted(set(cursors)), f"{name} streamed cursors that do not rise"
        # The node may add events while the log is being read, so either can be the longer.
        both = min(len(stream), len(log))
        yield stream[:both] == log[:both], f"{name} streamed what its log lacks"
        yield (both > 0 or not (stream or log or _was_ever_in_a_group(history, reading["node"])),
               f"{name} streamed {len(stream)} events, and its log has {len(log)}")
    for end in history.of("stream_ended"):
        yield (_had_no_space(history, end["node"], end["t"], end["t"]),
               f"node {end['node']} ended its stream at {end['t']:.1f} s, with a sound disk")


def _was_ever_in_a_group(history, node):
    """By anyone's account. A node that never was has nothing to log."""
    person = history.person[node]
    return (person in history.founder.values()
            or any(person in roster for roster in history.rosters.values())
            or any(survey["views"][node] for survey in history.of("survey")))


def _had_no_space(history, node, since, until):
    return any(node in full["nodes"] and full["began"] <= until and since <= full["t"] + DISK_RETRY_S
               for full in history.of("no_space"))


def lost_cursors_are_refused(history):
    """A cursor from before a wipe or a restore gets `unknown_cursor`"""
    for entry in history.of("lost_cursor"):
        yield (entry["status"] == 409 and entry["reply"]["error"] == "unknown_cursor",
               f"node {entry['node']} answered {entry['status']}")


def identity_and_token_last(history):
    """The identity outlasts any disk, the token outlasts restarts, and `api.json` is private"""
    tokens = {}
    for entry in history.of("started"):
        node, token = entry["node"], entry["token"]
        yield entry["person"] == history.person[node], f"node {node} became someone else"
        yield tokens.setdefault((node, entry["life"]), token) == token, f"node {node}'s token changed"
        yield entry["mode"] == 0o600, f"node {node}'s api.json has mode {entry['mode']:o}"


def errors_are_as_documented(history):
    """A bad request gets its documented error and changes nothing; a good one gets no 5xx"""
    for probe in history.of("probe"):
        got = [probe["status"], (probe["reply"] or {}).get("error")]
        yield (got == probe["want"] and bool(probe["reply"].get("message")) and not probe["changed"],
               f"wanted {probe['want']}, got {probe['status']} {probe['reply']}, {probe['changed']=}")
    for call in history.of("call"):
        if call["status"] not in (200, None):
            yield (_errors_for(history, call).get(call["reply"].get("error")) == call["status"],
                   f"node {call['node']}'s {call['op']} got {call['status']} {call['reply']}")


def _errors_for(history, call):
    """A full group or a full disk is an answer only where the record shows one."""
    errors = dict(ERRORS_UNDER_LOAD)
    if call["op"] in ("join", "confirm") and call["group"] in history.filled_groups:
        errors["group_full"] = 409
    if _had_no_space(history, call["node"], call["began"], call["t"]):
        errors.update(disk_full=503, disk_failing=503)
    return errors


def nodes_never_crash(history):
    """No node ends by itself, whatever is lost, repeated or damaged"""
    crashes = {entry["node"]: entry["status"] for entry in history.of("crash")}
    for node in history.person:
        yield node not in crashes, f"node {node} ended with status {crashes.get(node)}"


def nothing_is_in_the_clear(history):
    """Datagrams fit 1,200 bytes; they, the logs and the disks show no text, name or token"""
    for wire in history.of("wire"):
        yield wire["largest"] <= MAX_DATAGRAM_BYTES, f"a datagram had {wire['largest']} bytes"
        yield not wire["found"], f"a listener saw: {wire['found']}"
    for file in history.of("file"):
        found = [name for name in file["found"] if name != "token" or file["name"] not in TOKEN_FILES]
        yield not found, f"node {file['node']}'s file {file['name']} holds: {found}"
    for loss in history.of("lost_index"):
        searched = {file["name"] for file in history.of("file")
                    if file["node"] == loss["node"] and file["t"] <= loss["t"]}
        yield (bool(loss["files"]) and searched.issuperset(loss["files"]),
               f"node {loss['node']}'s index was not searched before it was deleted")
