//! Which rows with one name are one person. Two who were taken for one would get each other's groups.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Line,
    doubts::{Doubts, Matter},
    listed,
    rows::Sheet,
};
use crate::roster::{key, look, lookalikes};

/// Lengthens the names of different people by their call signs, or else their camps. Returns the rows that are one
/// person although their camps differ.
pub fn tell_apart(lines: &mut [Line], sheet: &Sheet, doubts: &mut Doubts) -> BTreeSet<usize> {
    let mut people = Vec::from_iter(lines.iter_mut().filter(|it| it.omission.is_none()));
    for mut rows in namesakes(&mut people, look) {
        if variety(&rows, |it| &it.call_sign) > 1 {
            rows.iter_mut().for_each(|it| lengthen(it, it.call_sign.clone()));
        }
    }
    for mut rows in namesakes(&mut people, look) {
        let names = lookalikes(rows.iter().map(|it| &*it.facts.name)).concat();
        let names = Vec::from_iter(names.into_iter().map(str::to_owned));
        let Some(first) = names.first().cloned() else { continue };
        if doubts.ask(Matter::OneName, names, numbers(&rows)) {
            rows.iter_mut().for_each(|it| it.facts.name.clone_from(&first));
        }
    }
    let mut same_people = BTreeSet::new();
    for mut rows in namesakes(&mut people, key) {
        if variety(&rows, |it| &it.facts.camp) < 2 {
            continue;
        }
        let (name, numbers) = (vec![rows[0].facts.name.clone()], numbers(&rows));
        let has_one_sign = rows.iter().all(|it| !it.call_sign.is_empty());
        let settled = has_one_sign.then_some(true).or(sheet.differ(&numbers).then_some(false));
        if doubts.ask_unless(settled, Matter::OnePerson, name, numbers.clone()) {
            same_people.extend(numbers);
        } else {
            for line in &mut rows {
                lengthen(line, Vec::from_iter(listed(&line.facts.camp)).join(" "));
            }
        }
    }
    same_people
}

/// The sets of several lines whose names are the same by this test.
fn namesakes<'a>(people: &'a mut [&mut Line], test: fn(&str) -> String) -> Vec<Vec<&'a mut Line>> {
    let mut sets = BTreeMap::<_, Vec<_>>::new();
    for line in people {
        sets.entry(test(&line.facts.name)).or_default().push(&mut **line);
    }
    sets.into_values().filter(|it| it.len() > 1).collect()
}

/// How many different marks these lines have.
fn variety(lines: &[&mut Line], mark: fn(&Line) -> &String) -> usize {
    BTreeSet::from_iter(lines.iter().map(|it| key(mark(it))).filter(|it| !it.is_empty())).len()
}

fn numbers(lines: &[&mut Line]) -> Vec<usize> {
    lines.iter().map(|it| it.row).collect()
}

fn lengthen(line: &mut Line, mark: String) {
    if !mark.is_empty() {
        line.facts.name = format!("{} ({mark})", line.facts.name);
        line.is_twin = true;
    }
}
