use encoding_rs::{Encoding, WINDOWS_1252};

use super::*;

const WORKBOOK: &[u8] = include_bytes!("../../tests/rosters/team.xlsx");
const SHIFTS: &[u8] = include_bytes!("../../tests/rosters/shifts.ods");

fn read_as(
    file: &[u8],
    encoding: Option<&'static Encoding>,
    sheet: Option<&str>,
) -> Result<Roster> {
    Roster::read(&sheet::read(file, encoding)?, sheet)
}

fn read(file: impl AsRef<[u8]>) -> Roster {
    read_as(file.as_ref(), None, None).unwrap()
}

fn refusal(file: impl AsRef<[u8]>) -> String {
    format!("{:#}", read_as(file.as_ref(), None, None).err().expect("it was taken"))
}

/// Each person, with their groups.
fn listed(roster: &Roster) -> Vec<String> {
    let groups = |it: &Person| Vec::from_iter(it.groups.clone()).join(" ");
    roster.people.iter().map(|it| format!("{}: {}", it.name, groups(it))).collect()
}

#[test]
fn groups_are_gathered_from_each_persons_line() {
    let file = "name,address,groups\nBase, 192.0.2.1:1, ops; boats\nBoat 1, [fd00::2]:1, boats;";
    assert_eq!(listed(&read(file)), ["Base: boats ops", "Boat 1: boats"]);
}

#[test]
fn an_admin_is_one_in_all_of_a_rows_groups_or_in_those_that_it_names() {
    let rows = "Name,Admin,Groups\nAna,yes,Boats;Vans\nAna,,All\nBen,vans,Boats;Vans\nCy,no,Boats";
    let marked = read(rows).people.into_iter().map(|it| Vec::from_iter(it.admin_of).join(" "));
    assert_eq!(Vec::from_iter(marked), ["Boats Vans", "Vans", ""]);
    assert!(
        refusal(format!("{rows}\nDi,Vans,Boats")).contains("row 6: \"Vans\" does not say where")
    );
}

#[test]
fn a_mistake_is_reported_with_its_row() {
    let crowd: String = (1..=501).map(|port| format!("P{port},192.0.2.1:{port},all\n")).collect();
    for (rows, line) in [
        ("A,192.0.2.1:1,g\nB,192.0.2.1:1,g", "row 3"),
        ("A,192.0.2.1,g", "row 2"),
        (",192.0.2.1:1,g", "row 2"),
        ("A,,g\n#REF!,,g", "row 3: #REF! is a formula"),
        (&crowd, "row 502: all has more than 500"),
    ] {
        let error = refusal(format!("name,address,groups\n{rows}"));
        assert!(error.contains(line), "{error}");
    }
}

#[test]
fn headings_may_be_in_capitals_and_in_any_order_among_others() {
    let roster =
        read("Phone;ADDRESS;Name;Groups\n1;192.0.2.1:1;A;Ops;Boats\n2;192.0.2.2:1;B;ops, fuel");
    assert_eq!(listed(&roster), ["A: Boats Ops", "B: Ops fuel"]);
    assert_eq!(roster.notes, ["Columns that are not read: A (Phone)."]);
}

#[test]
fn all_mistakes_are_listed_at_once() {
    let error = refusal("name,address,groups\nA,192.0.2.1:1,g\n,nowhere,g\n\nC,192.0.2.1:1,g");
    let rows: Vec<_> = error.lines().skip(1).map(|line| &line.trim()[..5]).collect();
    assert_eq!(rows, ["row 3", "row 3", "row 5"], "{error}");
}

#[test]
fn every_usual_way_of_saving_gives_the_same_roster() {
    let utf16 = "\u{feff}Name\tGroups\r\nJosé\ta;b\r\n".encode_utf16().flat_map(u16::to_le_bytes);
    assert_eq!(listed(&read(Vec::from_iter(utf16))), ["José: a b"]);
    let western = read_as(b"sep=;\r\nName;Groups\r\nJos\xe9;\"a;b\"\r\n", Some(WINDOWS_1252), None);
    assert_eq!(listed(&western.unwrap()), ["José: a b"]);
    for file in [
        "Name,Groups\nJosé, a;b",
        "\u{feff}Name;Groups\r\nJosé;\"a;b\"\r\n;\r\n",
        "Name,Groups\rJosé,a;b\r",
        "Name,Groups\nJose\u{301},a;b",
        "```\nName,Groups\nJosé,a;b\n```",
        "Flood, north, day 2;\n;\nName;Groups\nJosé;a, b",
        "Name:,Flood,Group:,North\nSite:,Quay,,\nNo.,Name,Groups,\n1,José,a;b,",
        "# Exported: 2027-01-04\n# Source: payroll\nName,Groups\nJosé,a;b",
        "Who,Where\nName:,Groups:\nJosé,a;b",
        "Name *,Group(s)\n(in full),(one or more)\nJosé,a;b",
        "Name,Groups,\n,Main,Other\nJosé,a,b",
        "Name,Assignment\n,Groups\nJosé,a;b",
        "Name (next of kin),Name,Groups\nAna,José,a;b",
        "Name,Groups\nJosé,a\nName,Groups\nJosé,b",
    ] {
        let roster = read(file);
        assert_eq!(listed(&roster), ["José: a b"], "{file}");
        assert_eq!(roster.people[0].site, None, "{file}");
    }
}

#[test]
fn a_heading_that_stands_only_in_the_upper_of_two_rows_is_read() {
    assert!(read("Person,,Officer\nName,Groups,\nAna,a,yes").people[0].is_officer);
}

#[test]
fn a_code_page_is_never_guessed_and_can_be_named() {
    for (page, name) in [
        ("cp1250", "Wieża"),
        ("cp1251", "База"),
        ("cp1252", "José"),
        ("cp1254", "Sağlık 1"),
        ("cp1256", "القاعدة"),
    ] {
        let encoding = Encoding::for_label(page.as_bytes()).unwrap();
        let text = format!("Name;Groups\r\nAna;All\r\n{name};All\r\n");
        let (file, ..) = encoding.encode(&text);
        let error = refusal(&file);
        assert!(
            error.contains("in doubt, since line 3") && error.contains("--encoding"),
            "{error}"
        );
        assert_eq!(read_as(&file, Some(encoding), None).unwrap().people[1].name, name);
    }
    let unmarked = "Name,Groups\nAna,All".encode_utf16().flat_map(u16::to_le_bytes);
    assert!(refusal(Vec::from_iter(unmarked)).contains("--encoding utf-16le"));
}

#[test]
fn a_workbook_is_read_with_its_titles_merged_cells_and_other_sheets() {
    let team = ["База: Everyone Logistics", "José Núñez: Boats Everyone Fuel", "7: Boats Everyone"];
    assert_eq!(listed(&read(WORKBOOK)), team);
    assert_eq!(listed(&read_as(SHIFTS, None, Some("day")).unwrap()), team);
    let hidden = read_as(WORKBOOK, None, Some("Last year")).unwrap();
    assert_eq!(listed(&hidden), ["Old hand: Everyone"]);
}

#[test]
fn a_hidden_row_of_a_workbook_is_passed_over_with_a_note() {
    let xlsx = read(include_bytes!("../../tests/rosters/hidden-row.xlsx"));
    let ods = read(include_bytes!("../../tests/rosters/hidden-rows.ods"));
    for (roster, rows) in [(xlsx, "row 3"), (ods, "rows 4, 6")] {
        assert_eq!(listed(&roster), ["Ana: All"]);
        assert_eq!(roster.notes, [format!("Passed over, as hidden or filtered out: {rows}.")]);
    }
}

#[test]
fn a_workbook_that_is_damaged_or_has_two_rosters_is_refused_with_the_cause() {
    assert!(refusal(SHIFTS).contains("name one with --sheet: Day, Night"));
    assert!(refusal(&WORKBOOK[..WORKBOOK.len() / 2]).contains("can't be read as a workbook"));
    let error = read_as(SHIFTS, None, Some("Dawn")).err().unwrap().to_string();
    assert!(error.contains("Day, Night"), "{error}");
}

#[test]
fn one_name_on_two_rows_is_one_person_unless_the_rows_differ() {
    let roster = read("Name,Role,Groups\nBoat 1,pilot,a\nBase,,a\nboat  1,,b");
    assert_eq!(listed(&roster), ["Boat 1: a b", "Base: a"]);
    assert_eq!(roster.people[0].role, "pilot");
    assert!(roster.notes[0].starts_with("Boat 1 is on rows 2, 4"), "{:?}", roster.notes);
    let error = refusal("Name,Phone,Groups\nAna,,a\nAna,111,b\nAna,222,c");
    assert!(
        error.contains("row 4: row 3 has Ana too, and they differ in column B (Phone)"),
        "{error}"
    );
}

#[test]
fn two_rows_of_one_name_differ_if_only_one_says_yes() {
    for heading in ["Officer", "Phone only"] {
        let error = refusal(format!("Name,{heading},Groups\nAna,x,a\nAna,,b"));
        assert!(error.contains(&format!("differ in column B ({heading})")), "{error}");
        let roster = read(format!("Name,{heading},Groups\nAna,x,a\nAna,yes,b"));
        assert_eq!(listed(&roster), ["Ana: a b"]);
    }
}

#[test]
fn every_column_of_groups_counts() {
    let roster = read("Groups,Name,Groups,Group 3,Group leader\na,Ana,b,c,Luis\n,Luis,,,");
    assert_eq!(listed(&roster), ["Ana: a b c", "Luis: "]);
    assert_eq!(
        roster.notes,
        ["Columns that are not read: E (Group leader).", "In no group: Luis."]
    );
}

#[test]
fn marks_at_the_end_of_one_row_and_the_start_of_the_next_are_noticed() {
    for rows in
        ["Ana,G,\"\nBen\",G,x", "Ana,G,\"boat\nBen\",G,x", "Ana,\"G\nBen\",G,x", "Ana,G,\"\nBen\""]
    {
        let error = refusal(format!("name,groups,notes\n{rows}\n"));
        assert!(error.contains("row 2: a quotation mark"), "{error}");
    }
    assert!(refusal("notes,name,groups\n,Ana,\"G\n\",Ben,G\n").contains("row 2: a quotation mark"));
    assert!(refusal("name,groups\nAna,\"\nBen\",x\n").contains("row 2: a quotation mark"));
}

#[test]
fn what_could_be_meant_in_two_ways_is_refused_by_its_cell() {
    for (file, row, column) in [
        ("Name,Groups,Officer\nAna,a,no\nName,Groups,Driver\nBen,a,yes", 3, "C (Officer)"),
        ("Name,Groups\nAna,a\nGroups,Name\na,Ben", 3, "A (Name)"),
        ("Name,Groups\nAna,a\nName,Groups,Town\nBen,a,Ada", 3, "column C"),
        ("Name,Groups,,Name,Groups\nTeo,a,,Mara,b", 1, "A (Name) and D (Name)"),
        ("Name,Groups,Name (night),Groups\nTeo,a,Mara,b", 1, "C (Name (night))"),
        ("Name,Group 1,Group 2\nAna,a,-", 2, "C (Group 2)"),
        ("Name,Group 1,Group 2\nAna,a,N/A", 2, "C (Group 2)"),
        ("Name,Group 1,Group 2\nAna,a,0", 2, "C (Group 2)"),
        ("Name,Group (Medics),Group (Command)\nAna,yes,no", 2, "B (Group (Medics))"),
        ("Name,Groups,\n,Boats,Command\nAna,,1", 3, "C (Command)"),
        ("Name,Groups,\n,Boats,Command\nAna,✓,", 3, "B (Boats)"),
        ("Name,Groups\nAna,\"Shelter 1, night; All\"", 2, "B (Groups)"),
        ("Name,Groups\nAna,\"Boats (day, night)\"", 2, "B (Groups)"),
        ("Name,Groups\nTeo, \"Boats\"", 2, "B (Groups)"),
        ("Name,Groups\nQuill, Mara,Boats", 2, "B (Groups)"),
        ("Name,Groups\nAna,#SPILL!", 2, "B (Groups)"),
        ("Name,Groups\nAna,Err:502", 2, "B (Groups)"),
        ("Name,Groups\nAna,Direct message", 2, "B (Groups)"),
        ("Name,Groups\nAna,a\nTotal:,12", 3, "a sum"),
    ] {
        let error = refusal(file);
        assert!(error.contains(&format!("row {row}:")) && error.contains(column), "{error}");
    }
    assert_eq!(listed(&read("Name,Group\nAna,1\nBen,#2")), ["Ana: 1", "Ben: #2"]);
    assert_eq!(listed(&read("Name,Groups\nAna,1) Boats")), ["Ana: 1) Boats"]);
}

#[test]
fn each_format_is_read_as_its_author_sees_it() {
    let files: [&[u8]; 3] = [
        include_bytes!("../../tests/rosters/looks.xlsx"),
        include_bytes!("../../tests/rosters/looks.ods"),
        include_bytes!("../../tests/rosters/looks.xls"),
    ];
    for file in files {
        let roster = read_as(file, None, Some("People")).unwrap();
        assert_eq!(listed(&roster), ["Mara: Boats", "Teo: Boats"]);
        assert_eq!(
            roster.notes,
            [
                "Passed over, as hidden or filtered out: row 5.",
                "Passed over, as titles or headings: row 2.",
                "Columns that are passed over, as hidden: D (Groups (last week))."
            ]
        );
        let error = read_as(file, None, Some("Struck")).err().unwrap().to_string();
        assert!(error.lines().count() == 2 && error.contains("row 3: it is struck out"), "{error}");
    }
}

#[test]
fn words_that_are_struck_out_within_a_cell_or_by_a_condition_give_no_seat() {
    let files: [&[u8]; 3] = [
        include_bytes!("../../tests/rosters/struck.xlsx"),
        include_bytes!("../../tests/rosters/struck.ods"),
        include_bytes!("../../tests/rosters/struck.xls"),
    ];
    for error in files.map(refusal) {
        let names = |row| error.contains(&format!("row {row}: it is struck out"));
        assert!(error.lines().count() == 3 && names(3) && names(4), "{error}");
    }
}

#[test]
fn those_who_have_no_group_yet_do_not_share_one() {
    for filler in ["TBA", "(none)", "Unassigned", "tbd?"] {
        assert!(refusal(format!("Name,Groups\nAna,{filler}")).contains("filler"), "{filler}");
    }
}

#[test]
fn what_a_condition_may_strike_out_in_an_xls_gives_no_seat() {
    use std::io::{Cursor, Read, Seek, Write};
    for is_struck in [false, true] {
        let file = include_bytes!("../../tests/rosters/struck.xls").to_vec();
        let mut book = cfb::CompoundFile::open(Cursor::new(file)).unwrap();
        let (mut stream, mut records) = (book.open_stream("Workbook").unwrap(), Vec::new());
        stream.read_to_end(&mut records).unwrap();
        // A2:F2, and a rule with a font and no formula, before the sheet's last record.
        let areas = [0x1b0, 22, 1, 0, 1, 1, 0, 5, 1, 1, 1, 0, 5];
        let (rule, mut font) = ([0x1b1, 130, 2, 0, 0, 0, 0x400, 0], [0_u16; 59]);
        font[34] = if is_struck { 0x80 } else { 2 };
        let end = records.windows(4).rposition(|it| it == [10, 0, 0, 0]).unwrap();
        records.splice(
            end..end,
            [&areas[..], &rule, &font].concat().into_iter().flat_map(u16::to_le_bytes),
        );
        stream.rewind().and_then(|()| stream.write_all(&records)).unwrap();
        drop(stream);
        let error = refusal(book.into_inner().into_inner());
        assert_eq!(error.contains("row 2: it is struck out"), is_struck, "{error}");
    }
}

#[test]
fn a_ditto_is_the_cell_above_and_never_a_group() {
    for ditto in ["〃", "ditto", "as above"] {
        let roster = read(format!("Name,Groups\nAna,a\nBen,{ditto}\nCy,b\nDi,{ditto}"));
        assert_eq!(listed(&roster), ["Ana: a", "Ben: a", "Cy: b", "Di: b"]);
        for rows in [format!("Ana,\nBen,{ditto}"), format!("Ana,a\nBen,b;{ditto}")] {
            let error = refusal(format!("Name,Groups\n{rows}"));
            assert!(error.contains("row 3") && error.contains("the cell above"), "{error}");
        }
    }
}

#[test]
fn a_post_that_nobody_has_gets_no_key() {
    for name in ["Vacant", "TBD", "tbc 2", "(vacante)", "?", "To be assigned"] {
        let error = refusal(format!("Name,Officer,Groups\nAna,,a\n{name},yes,a"));
        assert!(error.contains("row 3") && error.contains("nobody has yet"), "{error}");
    }
    assert_eq!(listed(&read("Name,Groups\nNil,a\nSi,a\n1,a")), ["Nil: a", "Si: a", "1: a"]);
}

#[test]
fn what_may_have_been_merged_is_noted() {
    let roster = read("Name,Group 1,Group 2\nJosé,Boats,All\nJose,,All");
    assert_eq!(listed(&roster), ["José: All Boats", "Jose: All"]);
    assert!(roster.notes[0].ends_with("may have been merged: row 3."), "{:?}", roster.notes);
}

#[test]
fn a_far_cell_takes_no_room_or_is_refused_by_its_name() {
    let xlsx = include_bytes!("../../tests/rosters/far.xlsx");
    let tables = sheet::read(xlsx, None).unwrap();
    assert_eq!(Vec::from_iter(tables[0].rows.iter().map(|it| it.number)), [1, 2, 1_048_576]);
    let wide = read_as(xlsx, None, Some("Wide")).err().unwrap().to_string();
    let text = format!("Name,Groups\nAna,a{}x", ",".repeat(700));
    for (error, cell) in [
        (wide, "XFD9 of sheet Wide"),
        (refusal(include_bytes!("../../tests/rosters/far.ods")), "J1048576 of sheet 1"),
        (refusal(include_bytes!("../../tests/rosters/far.xls")), "IV65536 of sheet 1"),
        (refusal(text), "ZZ2"),
    ] {
        assert!(error.starts_with(&format!("cell {cell} lies far")), "{error}");
    }
}
