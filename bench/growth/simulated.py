"""Waits and bytes: generated scenarios, played by the simulator and judged by the verdict."""

import json
import math
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
SIZES = [3, 10, 30, 100, 250, 500]
GROUPS_A_NODE = [1, 3, 10, 30, 100]
# Messages a second in one group, by its size. Each begins at the stated 3 a minute a member.
LOADS = {100: [5, 25, 50, 75, 100, 150, 200, 400, 800], 500: [25, 50, 75, 100, 150]}
FLOODS = [1000, 3000, 6000, 12000]
# Fewer would leave the slowest 1% to a handful of messages.
MESSAGES_A_RUN = 500
# The load begins as soon as the groups have formed, and new members listen for up to this long
# before they seal anything.
LISTENING_US = 4_000_000


def scenario(nodes, duration_s, size, count=1, per_min=3.0, rest=""):
    """The text of a scenario on the reference link, which is read from main.toml."""
    main = (REPOSITORY / "scenarios/main.toml").read_text()
    link = main[main.index("[link]") : main.index("[[groups]]")]
    return f"""name = "growth"
nodes = {nodes}
duration_s = {duration_s}
drain_s = 600

{link}[[groups]]
name = "group"
count = {count}
size = {size}

[load]
messages_per_node_per_min = {per_min}
message_bytes = [20, 400]
updates_per_group_per_hour = 40
{rest}"""


def simulate(setup, name, text, seed):
    """A scenario's report. A broken promise is a figure here; only an unusable run is an error."""
    folder = setup.out / name
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "scenario.toml").write_text(text)
    command = [setup.programs / "tidewater-drill", folder / "scenario.toml", "--simulated"]
    command += ["--out", folder, "--seed", str(seed)]
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    if run.returncode not in (0, 1):
        raise RuntimeError(f"{folder}: {run.stderr}")
    later = later_p99_ms(folder / "history.jsonl")
    # A heavy load's history takes a gigabyte, and the seed gives it again.
    (folder / "history.jsonl").unlink()
    return json.loads((folder / "report.json").read_text()) | {"later_p99_ms": later}


def later_p99_ms(history):
    """The p99 of the wait, without the messages that were due while members may have listened."""
    later_from, due_by_call, due_by_id, waits_us = math.inf, {}, {}, []
    with open(history) as lines:
        for at, record in map(json.loads, lines):
            match record:
                case {"phase": "load"}:
                    later_from = at + LISTENING_US
                case {"call": {"call": call, "due": due}} if due >= later_from:
                    due_by_call[call] = due
                case {"reply": {"call": call, "outcome": {"accepted": id}}} if call in due_by_call:
                    due_by_id[id] = due_by_call[call]
                case {"event": {"is": {"shown": {"id": id}}}} if id in due_by_id:
                    waits_us.append(at - due_by_id[id])
    return sorted(waits_us)[len(waits_us) * 99 // 100] / 1e3 if waits_us else ""


def broken(report):
    """How often any promise was broken."""
    return sum(tally["broken"] for tally in report["promises"].values())


def play(setup, name, text):
    """The waits and bytes of one run."""
    report = simulate(setup, name, text, setup.seed)
    air, diagnostics = report["air"], report["diagnostics"]
    return {
        "sent": report["messages"]["sent"],
        "told to wait": diagnostics["rejected"].get("busy", 0),
        "p50 ms": report["shown_ms"]["p50"],
        "p99 ms": report["shown_ms"]["p99"],
        "later p99 ms": report["later_p99_ms"],
        "saved p99 ms": report["saved_ms"]["p99"],
        "B/s a node": diagnostics["load_bytes_per_node_per_s"],
        "air / floor": air["bytes"] / air["floor_bytes"],
        "never shown": report["never_shown"],
        "broken": broken(report),
    }


def size(setup):
    """One group at the stated load, for as long as it takes to send enough."""
    for members in SIZES:
        text = scenario(members, MESSAGES_A_RUN * 20 // members, members)
        yield {"members": members, **play(setup, f"size-{members}", text)}


def groups(setup):
    """100 nodes in groups of ten. Each talks as much as before, and each group updates as often."""
    for each in GROUPS_A_NODE:
        text = scenario(100, 100, size=10, count=10 * each)
        yield {"groups a node": each, **play(setup, f"groups-{each}", text)}


def load(members, setup):
    """One group whose members all talk more and more, for ten seconds or until they sent enough."""
    for rate in LOADS[members]:
        duration_s = max(10, MESSAGES_A_RUN // rate)
        text = scenario(members, duration_s, members, per_min=rate * 60 / members)
        yield {"messages/s": rate, **play(setup, f"load-{members}-{rate}", text)}


def flood(setup):
    """One of five members sends 1,000 bytes 400 times a second, far more than its link takes."""
    for count in FLOODS:
        over_s = count / 400
        event = f"""
[[event]]
at_s = 1
do = "messages"
group = "group"
count = {count}
over_s = {over_s}
by = "0"
bytes = 1000
"""
        text = scenario(5, over_s + 2, 5, rest=event)
        yield {"offered": count, **play(setup, f"flood-{count}", text)}
