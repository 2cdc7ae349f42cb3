"""F12. The ICS 309 and the export do not say that a marker is a casualty or a hazard; `read` does. In the control its
label says so."""

from harness.case import CONTROL, verdict
from harness.node import Node

node = Node("Base")
group = node.found("River")
node.cli(
    "map",
    "mark",
    group,
    "29.75,-95.36",
    "Casualty, 14 Elm Street" if CONTROL else "14 Elm Street",
    "--symbol",
    "casualty",
)
assert "Casualty" in node.cli("read").stdout
texts = {f"log as {it}": node.cli("log", "--format", it).stdout for it in ("text", "csv", "html")}
texts |= {
    f"export as {it}": node.ask("GET", f"/v1/app/conversations/{group}/export?format={it}")[1].decode()
    for it in ("text", "csv")
}
assert all("Elm Street" in it for it in texts.values())
verdict([f"the {what} does not say casualty" for what, text in texts.items() if "casualty" not in text.lower()])
