use super::{doubts::Matter, *};
use crate::roster::sheet;

fn read_by(text: &str, choices: Choices) -> Reading {
    Reading::of(&sheet::read(text.as_bytes(), None).unwrap(), choices).unwrap()
}

fn read(text: &str) -> Reading {
    read_by(text, Choices::default())
}

/// Each person with their groups, and a star on those that they are an admin of.
fn people(reading: Reading) -> Vec<String> {
    let describe = |it: crate::roster::Person| {
        let star = |group| format!("{group}{}", if it.admin_of.contains(group) { "*" } else { "" });
        format!("{}: {}", it.name, Vec::from_iter(it.groups.iter().map(star)).join(", "))
    };
    reading.into_roster().unwrap().people.into_iter().map(describe).collect()
}

const UNTIDY: &str = "\
Flood response volunteers;;;;;;;
Updated by Marta;Tuesday;;;;;;

#;First name ;SURNAME;Call-sign;Team / unit;Base camp;Team lead?;Emergency contact name
1;  Ana ;Ruiz  Díaz;K1;Boats;North;Y;Luis
;SOUTH;;;;;;
2;Олена;Шевченко;-;boats , Medical;south;;
#;First name;SURNAME;Call-sign;Team / unit;Base camp;Team lead?;Emergency contact name
3;ليلى;حداد;;n/a;SOUTH ;no;
4;;;;Boats;North;;
;Total;3;;;;;
";

#[test]
fn an_untidy_sheet_is_read_by_the_first_guess() {
    let everyone = Choices { everyone: Some("All".into()), ..Choices::default() };
    let reading = read_by(UNTIDY, Choices { command: Some("Leads".into()), ..everyone });
    assert_eq!(reading.choices.heading_row, Some(4));
    assert_eq!(reading.camps, ["North", "south"]);
    let omitted = reading.lines.iter().filter_map(|it| Some((it.row, it.omission?)));
    let (title, nameless) = (Omission::Title, Omission::Nameless);
    assert_eq!(Vec::from_iter(omitted), [(6, title), (8, title), (10, nameless), (11, title)]);
    assert_eq!(
        people(reading),
        [
            "Ana Ruiz Díaz: All*, Boats*, Leads*, North*",
            "Олена Шевченко: All, Boats, Medical, south",
            "ليلى حداد: All, south"
        ]
    );
}

#[test]
fn headings_are_known_in_spanish_and_a_column_of_names_by_its_cells() {
    let spanish = "Nombre,Apellidos,Equipo,Campamento,¿Líder?\nAna,Ruiz,Botes,Norte,sí";
    assert_eq!(people(read(spanish)), ["Ana Ruiz: Botes*, Norte*"]);
    let finnish = "Nro,Nimi,Ryhmä\n1,Aino,Vene\n2,Eero,Vene\n3,Ilmari,Ensiapu\n4,Oona,Ensiapu";
    assert_eq!(people(read(finnish))[1..3], ["Eero: ", "Ilmari: "]);
    let columns = Some(vec![None, Some(Purpose::Name), Some(Purpose::Team)]);
    let chosen = read_by(finnish, Choices { columns, ..Choices::default() });
    assert_eq!(people(chosen)[1..3], ["Eero: Vene", "Ilmari: Ensiapu"]);
}

#[test]
fn the_users_word_overrules_each_guess() {
    let columns = Some(vec![Some(Purpose::Team), Some(Purpose::Name), Some(Purpose::Lead)]);
    let leads = Some(["b".to_owned()].into());
    let choices = Choices { heading_row: Some(0), columns, leads, ..Choices::default() };
    assert_eq!(
        people(read_by("Boats,Ana,yes\nBoats,Ben,B", choices)),
        ["Ana: Boats", "Ben: Boats*"]
    );
}

#[test]
fn leads_are_found_by_their_role_or_by_their_name_on_other_rows() {
    let by_role = "Name,Team,Role\nAna,Boats,Team Leader\nBen,Boats,former lead";
    let by_name = "Name,Team,Team leader\nAna,Boats,\nBen,Boats,ana";
    for text in [by_role, by_name] {
        assert_eq!(people(read(text)), ["Ana: Boats*", "Ben: Boats"]);
    }
}

#[test]
fn a_tick_or_a_number_takes_its_team_from_the_heading() {
    let text = "Name,Boat team,Squad,Camp\nAna,x,1,North\nBen,no,2,South";
    let choices = Choices { has_teams_by_camp: true, ..Choices::default() };
    assert_eq!(
        people(read_by(text, choices)),
        ["Ana: Boat team (North), North, Squad 1 (North)", "Ben: South, Squad 2 (South)"]
    );
}

#[test]
fn twins_never_get_each_others_groups() {
    let text = "Name,Call sign,Team,Camp,Phone\n\
        Ana,K1,Boats,North,1\nana,K2,Medical,North,2\n\
        Ben,,Boats,North,3\nBen,,Medical,South,4\n\
        Eva,,Boats,North,5\nEva,,Medical,North,5\n\
        Leo,,Boats,North,6\nLeo,,Medical,North,7";
    let reading = read(text);
    assert_eq!(reading.lines[5].repeats, Some(6));
    let refusal = reading.into_roster().err().unwrap().to_string();
    assert!(refusal.starts_with("row 9: row 8 has Leo too, and they differ in column E (Phone)"));

    let other = Facts { name: " Leo  B".into(), teams: "Medical".into(), ..Facts::default() };
    let corrections = [(9, Some(other)), (2, None)].into();
    assert_eq!(
        people(read_by(text, Choices { corrections, ..Choices::default() })),
        [
            "ana: Medical, North",
            "Ben (North): Boats, North",
            "Ben (South): Medical, South",
            "Eva: Boats, Medical, North",
            "Leo: Boats, North",
            "Leo B: Medical"
        ]
    );
    assert_eq!(read(text).lines[1].facts.name, "ana (K2)");
}

#[test]
fn a_stray_quotation_mark_that_hides_people_is_refused() {
    let reading = read("Name,Team,Camp\nAna,\"Boats,North\nBen,Boats,North\nEva,Boats,North");
    assert!(reading.into_roster().err().unwrap().to_string().contains("quotation mark"));
}

#[test]
fn a_letter_is_a_camp_and_what_is_private_is_no_group() {
    let text =
        "Name,Blood group,Sex,Camp\nAna,AB,female,N\nBen,B,male,S\nEva,B,female,N\nLeo,O,male,-";
    assert_eq!(people(read(text)), ["Ana: Camp N", "Ben: Camp S", "Eva: Camp N", "Leo: "]);
}

#[test]
fn the_numbers_of_rows_make_no_second_person_but_those_of_badges_do() {
    let sheet = |heading: &str, [first, second]: [u32; 2]| {
        format!("{heading},Name,Team\n{first},Priya,Kitchen\n{second},Priya,Logistics")
    };
    for heading in ["No.", "#", "Nº"] {
        assert_eq!(people(read(&sheet(heading, [1, 2]))), ["Priya: Kitchen, Logistics"]);
    }
    for text in [sheet("Badge no.", [1, 2]), sheet("Number", [1, 5550102])] {
        let refusal = read(&text).into_roster().err().unwrap().to_string();
        assert!(refusal.contains("If that is one person, say so"), "{refusal}");
        let choices = Choices { same_people: [3].into(), ..Choices::default() };
        assert_eq!(people(read_by(&text, choices)), ["Priya: Kitchen, Logistics"]);
    }
}

#[test]
fn joined_teams_are_parted_only_if_each_is_a_team_elsewhere() {
    let text = "Name,Team\nAna,Medical\nBen,Water\nEva,Medical / water\nLeo,Water and Medical\n\
        Mei,Water and Sanitation\nSam,Medical/Water";
    let typed = Facts { name: "Sam".into(), teams: "Medical/Water".into(), ..Facts::default() };
    let choices = Choices { corrections: [(7, Some(typed))].into(), ..Choices::default() };
    assert_eq!(
        people(read_by(text, choices))[2..],
        [
            "Eva: Medical, Water",
            "Leo: Medical, Water",
            "Mei: Water and Sanitation",
            "Sam: Medical/Water"
        ]
    );
}

#[test]
fn based_at_is_a_camp_and_in_charge_a_lead_but_a_charger_is_neither() {
    let text =
        "Name,Team,Based at,Charger,In charge?\nAna,Boats,North,,yes\nBen,Boats,South,yes,no";
    assert_eq!(people(read(text)), ["Ana: Boats*, North*", "Ben: Boats, South"]);
}

/// The people once each question has this answer. It must ask about these matters, and make nothing before.
#[track_caller]
fn answered(text: &str, matters: &[Matter], answer: bool) -> Vec<String> {
    let reading = read(text);
    assert_eq!(Vec::from_iter(reading.doubts.iter().map(|it| it.matter)), matters, "{text}");
    let answers = reading.doubts.iter().map(|it| (it.id.clone(), answer)).collect();
    assert!(reading.into_roster().err().unwrap().to_string().contains("not clear whether"));
    people(read_by(text, Choices { answers, ..Choices::default() }))
}

fn signs(reading: &Reading) -> Vec<&str> {
    reading.lines.iter().map(|it| &*it.call_sign).collect()
}

#[test]
fn zero_and_one_are_call_signs_and_camps_unless_they_are_ticks() {
    let reading = read("Name,Call sign,Camp\nAna,1,1\nAna,2,1\nBen,0,1\nCy,X,1\nDi,007,1\nEd,-,1");
    assert_eq!(signs(&reading), ["1", "2", "0", "X", "007", ""]);
    assert_eq!(people(reading)[..2], ["Ana (1): Camp 1", "Ana (2): Camp 1"]);
    let ticks = read("Name,Radio,Boat team\nAna,1,1\nBen,1,0\nCy,0,1\nDi,0,\nEd,yes,");
    assert_eq!(signs(&ticks), [""; 5]);
    assert_eq!(people(ticks)[..2], ["Ana: Boat team", "Ben: "]);
}

#[test]
fn each_format_keeps_a_numbers_zeros_and_reads_a_merged_name_once() {
    let files: [&[u8]; 3] = [
        include_bytes!("../../../tests/rosters/signs.xlsx"),
        include_bytes!("../../../tests/rosters/signs.ods"),
        include_bytes!("../../../tests/rosters/signs.xls"),
    ];
    for file in files {
        let reading = Reading::of(&sheet::read(file, None).unwrap(), Choices::default()).unwrap();
        assert_eq!(signs(&reading), ["1", "007", "0", "K-012"]);
        let all = ["Ana Ruiz: Boats", "Ben Okafor: Boats", "Ali Ali: Medical", "Di Lo: Medical"];
        assert_eq!(
            people(reading),
            all.map(|it| it.replace(": Boats", ": Boats, Camp 1").replace(": M", ": Camp 1, M"))
        );
    }
}

#[test]
fn the_blanks_that_merged_cells_leave_in_csv_are_asked_about() {
    let text = "Name;Team;Camp\nAna;Boats;North\nBen;;\nCy;Medical;\nDi;;South\nEd;-;";
    let text = &text.replace('\n', ";555\n").replacen("555", "Phone", 1);
    let asked = [Matter::AsAbove; 2];
    let filled = [
        "Ana: Boats, North",
        "Ben: Boats, North",
        "Cy: Medical, North",
        "Di: Medical, South",
        "Ed: South",
    ];
    assert_eq!(answered(text, &asked, true), filled);
    assert_eq!(answered(text, &asked, false)[1..3], ["Ben: ", "Cy: Medical"]);
    assert_eq!(people(read("Name,Team\nAna,Boats\nBen,Boats\nCy,"))[2], "Cy: ");
    let outline = "Team,Name,Phone\nBoats,,\n,Ana,1\nMedical,,\n,Ben,2";
    assert_eq!(answered(outline, &asked[..1], true), ["Ana: Boats", "Ben: Medical"]);
}

#[test]
fn a_name_that_was_merged_over_first_and_last_is_read_whole() {
    for headings in
        ["Name,,Team,Camp\nFirst,Last,,", "Name,,Team,Camp", ",,Team,Camp\nFirst,Last,,"]
    {
        let text = format!("{headings}\nAna,Ruiz,Boats,North\nAna,Paz,Boats,South");
        assert_eq!(people(read(&text)), ["Ana Ruiz: Boats, North", "Ana Paz: Boats, South"]);
    }
}

#[test]
fn a_ditto_is_the_cell_above_or_a_mistake() {
    for ditto in ["〃", "ditto", "As above", "\"\"\"\"", "''", "-//-", "Ídem"] {
        let text = format!("Name,Team,Camp\nAna,Boats,North\nBen,{ditto},{ditto}\nCy,Vans,{ditto}");
        assert_eq!(people(read(&text))[1..], ["Ben: Boats, North", "Cy: North, Vans"]);
        let first = read(&format!("Name,Team\nAna,{ditto}\nBen,Boats"));
        assert!(first.lines[0].mistakes[0].contains("the cell above"), "{ditto}");
    }
    let family = read("First,Last,Team\nAna,Ruiz,Boats\nBen,〃,Boats\nBeth,Ditto,Boats");
    assert_eq!(people(family)[1..], ["Ben Ruiz: Boats", "Beth Ditto: Boats"]);
}

#[test]
fn names_that_look_alike_are_one_only_if_the_user_says_so() {
    for [one, other] in [["St Mary's", "St Mary’s"], ["Médicos", "Medicos"], ["Squad I", "Squad L"]]
    {
        for heading in ["Team", "Camp"] {
            let text = &format!("Name,{heading}\nAna,{one}\nBen,{other}");
            assert_eq!(answered(text, &[Matter::OneGroup], true)[1], format!("Ben: {one}"));
            assert_eq!(answered(text, &[Matter::OneGroup], false)[1], format!("Ben: {other}"));
        }
    }
    let text = "Name,Team\nJosé,Boats\nJose,Vans";
    assert_eq!(answered(text, &[Matter::OneName], true), ["José: Boats, Vans"]);
    assert_eq!(answered(text, &[Matter::OneName], false), ["José: Boats", "Jose: Vans"]);
}

#[test]
fn two_camps_in_a_cell_make_no_third() {
    for both in ["North, South", "North/South", "North; South", "north & south"] {
        let reading = read(&format!("Name\tCamp\nAna\tNorth\nBen\tSouth\nCy\t{both}"));
        assert_eq!(reading.camps, ["North", "South"]);
        assert_eq!(people(reading)[2], "Cy: North, South");
    }
    assert_eq!(people(read("Name,Camp\nAna,1\nBen,2\nCy,1/2"))[2], "Cy: Camp 1, Camp 2");
    let (text, asked) = ("Name;Camp\nAna;Palo, Leyte", [Matter::SeveralGroups]);
    assert_eq!(answered(text, &asked, false), ["Ana: Palo Leyte"]);
    assert_eq!(answered(text, &asked, true), ["Ana: Leyte, Palo"]);

    let [name, teams, camp] = ["Ana", "Boats", "North, South"].map(str::to_owned);
    let corrections = [(2, Some(Facts { name, teams, camp, is_lead: false }))].into();
    let choices = Choices { corrections, has_teams_by_camp: true, ..Choices::default() };
    assert_eq!(people(read_by(text, choices)), ["Ana: Boats (North), Boats (South), North, South"]);
}

#[test]
fn one_name_in_two_camps_is_asked_about_unless_another_cell_settles_it() {
    let (text, asked) = ("Name,Camp\nCy,North\nCy,South", [Matter::OnePerson]);
    assert_eq!(answered(text, &asked, true), ["Cy: North, South"]);
    assert_eq!(answered(text, &asked, false), ["Cy (North): North", "Cy (South): South"]);
    assert_eq!(people(read("Name,Radio,Camp\nCy,K1,North\nCy,K1,South")), ["Cy: North, South"]);
    let shifts = "Name,Shift,Camp\nCy,day,North\nCy,night,South";
    let answers = [(read(shifts).doubts[0].id.clone(), true)].into();
    assert_eq!(
        people(read_by(shifts, Choices { answers, ..Choices::default() })),
        ["Cy: North, South"]
    );
}

#[test]
fn no_guess_makes_a_group_of_what_may_be_private() {
    for heading in ["Medical conditions", "Health", "Estado", "Risk group", "Home location", ""] {
        let text = format!("Name,{heading},Phone\nAna,HIV,1\nBen,HIV,2\nCy,Asthma,3\nDi,Asthma,4");
        assert_eq!(people(read(&text)), ["Ana: ", "Ben: ", "Cy: ", "Di: "], "{heading}");
    }
    for heading in ["Group", "Groups", "Group name", "Grupo de trabajo", "Assigned to"] {
        assert_eq!(
            people(read(&format!("Name,{heading}\nAna,Boats"))),
            ["Ana: Boats"],
            "{heading}"
        );
    }
}

#[test]
fn no_guess_makes_a_lead_of_a_chef() {
    let leads = |heading: &str, cell: &str| {
        read(&format!("Name,Team,{heading}\nAna,Boats,{cell}")).lines[0].facts.is_lead
    };
    let others = "Chef, Head chef, Camp chef, Admin assistant, Admin, Police officer, Lead cook, Head nurse, \
                  Assistant team leader, Leader (former), 1, x";
    others.split(", ").for_each(|it| assert!(!leads("Role", it), "{it}"));
    let leading = "Lead, Boat lead, TL, Team leader / medic, Crew chief, Head of logistics, Chef d'équipe, \
                   Jefa de cocina, Coordinadora, In charge";
    leading.split(", ").for_each(|it| assert!(leads("Role", it), "{it}"));
    ["Chef", "Police officer?", "Head torch"]
        .iter()
        .for_each(|it| assert!(!leads(it, "x"), "{it}"));
    ["Admin", "Team captain", "Lead (y/n)"].iter().for_each(|it| assert!(leads(it, "x"), "{it}"));
}

#[test]
fn titles_between_the_people_may_be_their_teams() {
    for text in [
        "Name,Phone,Role\nBOATS,,\nAna,1,\nBen,2,\nMEDICAL:,,\nCy,3,\nTotal,,",
        "Name,Phone\nBOATS\nAna,1\nBen,2\nMEDICAL\nCy,3",
        "BOATS\nName,Phone\nAna,1\nBen,2\nMEDICAL\nName,Phone\nCy,3",
    ] {
        let asked = [Matter::TeamTitles];
        assert_eq!(answered(text, &asked, true), ["Ana: BOATS", "Ben: BOATS", "Cy: MEDICAL"]);
        assert_eq!(answered(text, &asked, false), ["Ana: ", "Ben: ", "Cy: "]);
    }
}

#[test]
fn a_post_that_nobody_has_is_no_person() {
    let text =
        "First,Last,Team\nVacant,,Boats\nTBD,TBD,Boats\n(vacant),2,Boats\nNa,,Boats\nAna,-,Boats";
    assert_eq!(people(read(text)), ["Na: Boats", "Ana: Boats"]);
}

#[test]
fn a_zero_among_numbered_camps_is_asked_about() {
    let text = "Name,Camp\nAna,0\nBen,1";
    assert_eq!(answered(text, &[Matter::Zero], true), ["Ana: Camp 0", "Ben: Camp 1"]);
    assert_eq!(answered(text, &[Matter::Zero], false), ["Ana: ", "Ben: Camp 1"]);
}

#[test]
fn ticks_under_numbered_or_lettered_groups_name_those() {
    let text = "Name,Team 1,Group B\nAna,1,\nBen,0,x";
    assert_eq!(people(read(text)), ["Ana: Team 1", "Ben: Group B"]);
}

#[test]
fn remarks_beside_the_names_are_no_last_names() {
    for rest in ["diabetic,Boats\nBen,asthma", "Diabetic,Boats\nBen,"] {
        assert_eq!(
            people(read(&format!("Name,,Team\nAna,{rest},Boats"))),
            ["Ana: Boats", "Ben: Boats"]
        );
    }
}
