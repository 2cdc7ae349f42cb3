//! Which teams and camps a sheet has: one cell may name several, and several spellings one.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::{
    Choices, Facts, Line,
    doubts::{Doubts, Matter},
    listed,
};
use crate::roster::{key, lookalikes};

/// What people write between two groups, and also within the name of one.
pub const JOINTS: [&str; 6] = [",", "/", "&", "+", " and ", " y "];

fn people(lines: &mut [Line]) -> impl Iterator<Item = &mut Line> {
    lines.iter_mut().filter(|it| it.omission.is_none())
}

fn rewrite(list: &mut String, each: impl FnMut(&str) -> String) {
    *list = Vec::from_iter(listed(list).map(each)).join("; ");
}

/// "Medical / Water" is two teams if each is a team elsewhere, and likewise for camps. A correction stays as typed.
///
/// If only one is, the user is asked, but "Water and Sanitation" stays one team. A false camp would get a box, so they
/// are asked about any such camp.
pub fn part_joined(lines: &mut [Line], choices: &Choices, doubts: &mut Doubts) {
    let lists: [fn(&mut Facts) -> &mut String; 2] = [|it| &mut it.teams, |it| &mut it.camp];
    for (list, are_camps) in lists.into_iter().zip([false, true]) {
        let (mut known, mut written) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        for Line { row, facts, .. } in people(lines) {
            for name in listed(list(facts)) {
                known.insert(key(name));
                let rows = written.entry(name.to_owned()).or_default();
                rows.extend((!choices.corrections.contains_key(row)).then_some(*row));
            }
        }
        let mut parted = HashMap::new();
        for (name, rows) in written.into_iter().filter(|it| !it.1.is_empty()) {
            let by = |joints: &[&str]| {
                let list = joints.iter().fold(name.clone(), |text, it| text.replace(it, ";"));
                Vec::from_iter(listed(&list).map(str::to_owned))
            };
            let ways = JOINTS.chunks(1).chain([&JOINTS[..]]).map(by).filter(|it| it.len() > 1);
            let is_known = |part: &String| known.contains(&key(part));
            let sure = ways.clone().find(|parts| parts.iter().all(is_known));
            let likely = by(if are_camps { &JOINTS } else { &["/", "+"] });
            let is_likely = likely.len() > 1 && (are_camps || likely.iter().any(is_known));
            let asked = || is_likely && doubts.ask(Matter::SeveralGroups, vec![name.clone()], rows);
            let parts = sure.or_else(|| asked().then_some(likely));
            // No group's name has a comma.
            let whole = || Vec::from_iter(listed(&name.replace(',', ";"))).join(" ");
            parted.insert(name.clone(), parts.map_or_else(whole, |it| it.join("; ")));
        }
        for line in people(lines).filter(|it| !choices.corrections.contains_key(&it.row)) {
            rewrite(list(&mut line.facts), |it| parted[it].clone());
        }
    }
}

/// Spells each team and camp as it first was, and those that only look alike if the user says so. Returns the camps.
pub fn spell_alike(lines: &mut [Line], doubts: &mut Doubts) -> Vec<String> {
    let (mut names, mut rows) = (Vec::new(), HashMap::<_, Vec<_>>::new());
    for Line { row, facts, .. } in people(lines) {
        for name in listed(&facts.teams).chain(listed(&facts.camp)) {
            let rows = rows.entry(key(name)).or_default();
            names.extend(rows.is_empty().then(|| name.to_owned()));
            rows.push(*row);
        }
    }
    let mut spellings = HashMap::<_, _>::from_iter(names.iter().map(|it| (key(it), &**it)));
    for set in lookalikes(names.iter().map(String::as_str)) {
        let (texts, others) =
            (set.iter().map(|&it| it.to_owned()), set[1..].iter().map(|it| key(it)));
        let asked = others.clone().flat_map(|it| rows[&it].clone());
        if doubts.ask(Matter::OneGroup, texts.collect(), asked.collect()) {
            spellings.extend(others.map(|it| (it, set[0])));
        }
    }
    let (mut camps, mut seen) = (Vec::new(), BTreeSet::new());
    for Facts { teams, camp, .. } in people(lines).map(|it| &mut it.facts) {
        rewrite(teams, |it| spellings[&key(it)].to_owned());
        rewrite(camp, |it| spellings[&key(it)].to_owned());
        camps.extend(listed(camp).map(str::to_owned).filter(|it| seen.insert(it.clone())));
    }
    camps
}
