"""I53. The guide says that a comma in a group's name, and a cell that is struck out, are refused. A cell with one such
name is cut in two, so two teams share a group; and an .ods cell that has its line from its column's style gives a seat.
Control: each cell lists another group too, and has that style itself."""

import zipfile

from harness.case import CONTROL, ROOT, run, show, unless, verdict

more = "; All" * CONTROL
(ROOT / "a.csv").write_text(f'Name,Groups\nAna,"Command, night{more}"\nBen,"Kitchen, night{more}"\nCy,Boats;All\n')
faults = unless(show(run("provision", "a.csv", "--preview")).returncode, "Ana and Ben share a group 'night'")


def row(*cells):
    own = ' table:style-name="ce1"' * CONTROL
    inner = "".join(
        f'<table:table-cell{own * (at == 2)} office:value-type="string"><text:p>{it}</text:p></table:table-cell>'
        for at, it in enumerate(cells)
    )
    return f"<table:table-row>{inner}</table:table-row>"


NAMES = " ".join(
    f'xmlns:{it}="urn:oasis:names:tc:opendocument:xmlns:{it}:1.0"' for it in ("office", "style", "table", "text")
)
with zipfile.ZipFile(ROOT / "b.ods", "w") as book:
    book.writestr("mimetype", "application/vnd.oasis.opendocument.spreadsheet")
    book.writestr("META-INF/manifest.xml", "<manifest/>")
    book.writestr(
        "content.xml",
        f"<office:document-content {NAMES}><office:automatic-styles>"
        '<style:style style:name="ce1" style:family="table-cell">'
        '<style:text-properties style:text-line-through-style="solid"/></style:style></office:automatic-styles>'
        '<office:body><office:spreadsheet><table:table table:name="People">'
        '<table:table-column table:number-columns-repeated="2"/>'
        '<table:table-column table:default-cell-style-name="ce1"/>'
        + row("Name", "Group 1", "Group 2")
        + row("Ana", "Boats", "Command")
        + "</table:table></office:spreadsheet></office:body></office:document-content>",
    )
verdict(faults + unless(show(run("provision", "b.ods", "--preview")).returncode, "a struck-out group gives a seat"))
