"""I966. `map show --format gpx` fails for a map within all limits, though the API gives the file. 700 markers have
labels of 16,000 letters. In the control they have 1,000."""

from harness.case import CONTROL, need, unless, verdict
from harness.node import Node

ana = Node("Ana")
group = ana.found("River")
for n in range(700):
    label = f"{n} " + "x" * (1000 if CONTROL else 16000)
    ana.send(group, label, position={"lat_e7": n, "lon_e7": n}, extensions=[{"marker": {"symbol": "hazard"}}])
need(lambda: ana.get(f"/v1/groups/{group}/map/export?format=gpx").count(b"<wpt") == 700)
done = ana.cli("map", "show", group, "--format", "gpx")
verdict(unless(done.stdout.count("<wpt") == 700, f"exit {done.returncode}: {done.stderr.strip()}"))
