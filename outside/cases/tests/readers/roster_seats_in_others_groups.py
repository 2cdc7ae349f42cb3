"""F5. A roster gives someone a seat in a real group that the sheet, as its author sees it, does not give them: by a
hidden column, and by two lists side by side. In the control there is no hidden column, and the lists are one."""

from harness.case import CONTROL, verdict
from harness.workbook import seats_from

faults = []
rows = [["Name", "Groups", "Groups (last week)"], ["Mara", "Command", "Command"], ["Teo", "Kitchen", "Command"]]
seats, notes = seats_from([it[:2] for it in rows]) if CONTROL else seats_from(rows, hidden_column=3)
if seats and "Command" in seats["Teo"] and "hidden" not in notes:
    faults.append(f"hidden column: Teo has {seats['Teo']}; notes: {notes!r}")
rows = [
    ["Name", "Groups", "", "Name", "Groups"],
    ["Teo", "Kitchen", "", "Mara", "Command"],
    ["Ines", "Command", "", "Olaf", "Boats"],
]
seats, notes = seats_from([it[:2] for it in rows] + [it[3:] for it in rows[1:]] if CONTROL else rows)
if seats and seats != {"Teo": ["Kitchen"], "Mara": ["Command"], "Ines": ["Command"], "Olaf": ["Boats"]}:
    faults.append(f"side by side: {seats}; notes: {notes!r}")
verdict(faults)
