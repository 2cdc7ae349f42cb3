"""Writes a small .xlsx, provisions a kit from it, and reads who was given which groups."""

import csv
import tempfile
import zipfile
from pathlib import Path
from xml.sax.saxutils import escape

from .case import CONTROL, ROOT, run

MAIN, OFFICE = (
    "http://schemas.openxmlformats.org/spreadsheetml/2006/main",
    "http://schemas.openxmlformats.org/officeDocument/2006/relationships",
)


def seats_from(rows, hidden_column=None, merged=()):
    """The groups of each name, or None if the roster was refused; and the notes."""
    folder = Path(tempfile.mkdtemp(dir=ROOT))
    cells = "".join(
        f'<row r="{r}">'
        + "".join(
            f'<c r="{chr(65 + c)}{r}" t="inlineStr"><is><t>{escape(text)}</t></is></c>'
            for c, text in enumerate(row)
            if text
        )
        + "</row>"
        for r, row in enumerate(rows, 1)
    )
    columns = f'<cols><col min="{hidden_column}" max="{hidden_column}" hidden="1"/></cols>' if hidden_column else ""
    merges = "<mergeCells>" + "".join(f'<mergeCell ref="{it}"/>' for it in merged) + "</mergeCells>" if merged else ""
    relation = (
        '<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">'
        f'<Relationship Id="rId1" Type="{OFFICE}/%s" Target="%s"/></Relationships>'
    )
    with zipfile.ZipFile(folder / "people.xlsx", "w") as book:
        book.writestr("_rels/.rels", relation % ("officeDocument", "xl/workbook.xml"))
        book.writestr("xl/_rels/workbook.xml.rels", relation % ("worksheet", "worksheets/sheet1.xml"))
        book.writestr(
            "xl/workbook.xml",
            f'<workbook xmlns="{MAIN}" xmlns:r="{OFFICE}"><sheets><sheet name="People" sheetId="1" '
            f'r:id="rId1"/></sheets></workbook>',
        )
        book.writestr(
            "xl/worksheets/sheet1.xml",
            f'<worksheet xmlns="{MAIN}">{columns}<sheetData>{cells}</sheetData>{merges}</worksheet>',
        )
    done = run("provision", folder / "people.xlsx", "--out", folder / "kit")
    if done.returncode:
        assert not CONTROL and "as a workbook" not in done.stderr, done.stderr
        return None, done.stderr
    return {
        it["name"]: sorted(filter(None, it["groups"].split(";")))
        for it in csv.DictReader((folder / "kit/register.csv").read_text("utf-8-sig").splitlines())
    }, done.stderr
