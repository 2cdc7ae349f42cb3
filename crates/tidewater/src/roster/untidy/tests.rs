use super::*;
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
fn headings_are_known_in_spanish_and_unknown_ones_by_their_cells() {
    let spanish = "Nombre,Apellidos,Equipo,Campamento,¿Líder?\nAna,Ruiz,Botes,Norte,sí";
    assert_eq!(people(read(spanish)), ["Ana Ruiz: Botes*, Norte*"]);
    let finnish = "Nro,Nimi,Ryhmä\n1,Aino,Vene\n2,Eero,Vene\n3,Ilmari,Ensiapu\n4,Oona,Ensiapu";
    assert_eq!(people(read(finnish))[1..3], ["Eero: Vene", "Ilmari: Ensiapu"]);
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
