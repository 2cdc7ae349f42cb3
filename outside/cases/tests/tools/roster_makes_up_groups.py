"""F11. Ticks, fillers, a comma in a group's name and a section title become groups or people, with no note. In the
control the same rosters are written plainly."""

from harness.case import CONTROL, verdict
from harness.workbook import seats_from

faults = []
for what, rows, merged, wanted in [
    (
        "ticks",
        [["Name", "Groups"], ["", "Boats", "Command"], ["Mara", "x", ""], ["Teo", "", "x"]],
        ["A1:A2", "B1:C1"],
        {"Mara": ["Boats"], "Teo": ["Command"]},
    ),
    (
        "fillers",
        [["Name", "Group 1", "Group 2"], ["Mara", "Boats", "-"], ["Teo", "Command", "n/a"]],
        [],
        {"Mara": ["Boats"], "Teo": ["Command"]},
    ),
    (
        "comma",
        [["Name", "Groups"], ["Mara", "Shelter 1, night; All"], ["Teo", "Shelter 2, night; All"]],
        [],
        {"Mara": ["All", "Shelter 1, night"], "Teo": ["All", "Shelter 2, night"]},
    ),
    (
        "title",
        [["Site", "Name", "Groups"], ["North", "Night shift"], ["", "Mara", "Boats"]],
        ["A2:A3", "B2:C2"],
        {"Mara": ["Boats"]},
    ),
]:
    if CONTROL:
        wanted = {name: [it.replace(",", "") for it in groups] for name, groups in wanted.items()}
        rows, merged = [["Name", "Groups"], *([name, ";".join(groups)] for name, groups in wanted.items())], []
    seats, notes = seats_from(rows, merged=merged)
    if seats and seats != wanted and not notes:
        faults.append(f"{what}: {seats}, and no note")
verdict(faults)
