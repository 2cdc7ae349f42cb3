//! Which rows of a roster a typed name may mean. It only sorts what an officer is shown, and never decides.

use crate::names::likeness;

/// How many rows are shown.
const MOST_MATCHES: usize = 4;
/// A stranger chooses the typed name, and so the work.
const MOST_WORDS: usize = 8;
/// A word may have one slip in so many letters.
const LETTERS_FOR_A_SLIP: usize = 3;

/// A name's words, without case, accents or punctuation.
pub struct Words(Vec<String>);

impl Words {
    pub fn of(name: &str) -> Words {
        let words = name.split(|c: char| c.is_whitespace() || ",.-()/".contains(c)).map(likeness);
        // To a likeness, an m is "rn", and that would count twice in a slip.
        let words = words.filter(|it| !it.is_empty()).map(|it| it.replace("rn", "m"));
        Words(words.take(MOST_WORDS).collect())
    }

    /// From 0 to 1, in any order of the words. To leave out some of the row's costs little.
    fn fit(&self, row: &Words) -> f64 {
        let found = |these: &Words, those: &Words| {
            let best = |word| those.0.iter().map(|it| fit(word, it)).fold(0.0, f64::max);
            these.0.iter().map(|it| best(it)).sum::<f64>() / these.0.len().max(1) as f64
        };
        // Some scripts have no spaces, and some people leave them out.
        let whole = fit(&self.0.concat(), &row.0.concat());
        let is_part = |it: &f64| *it == PART && self.0.len() > 1;
        let whole = Some(whole).filter(|it| !is_part(it)).unwrap_or_default();
        (0.75 * found(self, row) + 0.25 * found(row, self)).max(whole)
    }

    /// The places of the likeliest people: whoever has this very call sign, and then by their names or else their roles.
    pub fn best_among(&self, names: &[Words], roles: &[Words], signs: &[Words]) -> Vec<usize> {
        let owners = (0..signs.len()).filter(|&at| !self.0.is_empty() && signs[at].0 == self.0);
        // What several have is a role.
        let mut places =
            Some(Vec::from_iter(owners)).filter(|it| it.len() == 1).unwrap_or_default();
        let by_name = Some(self.best_of(names)).filter(|it| !it.is_empty());
        let mut others = by_name.unwrap_or_else(|| self.best_of(roles));
        others.retain(|it| !places.contains(it));
        places.extend(others);
        places.truncate(MOST_MATCHES);
        places
    }

    /// The places of the likeliest rows, the best first.
    fn best_of(&self, rows: &[Words]) -> Vec<usize> {
        let fits = rows.iter().map(|it| self.fit(it)).enumerate();
        let mut fits = Vec::from_iter(fits.filter(|it| it.1 >= LEAST));
        fits.sort_by(|a, b| b.1.total_cmp(&a.1));
        fits.into_iter().take(MOST_MATCHES).map(|it| it.0).collect()
    }
}

/// What an initial or a short form counts for.
const PART: f64 = 0.6;
/// One whole word of two is enough to be shown, and an initial of two is not.
const LEAST: f64 = 0.4;

fn fit(a: &str, b: &str) -> f64 {
    let letters = a.chars().count().max(b.chars().count());
    let slips = strsim::damerau_levenshtein(a, b);
    if a.is_empty() || b.is_empty() {
        0.0
    } else if slips <= letters / LETTERS_FOR_A_SLIP {
        1.0 - slips as f64 / letters as f64
    } else if a.starts_with(b) || b.starts_with(a) {
        PART
    } else {
        0.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROSTER: [&str; 9] = [
        "Ana Ruiz (K6ABC)",
        "Ana Ruiz (W7)",
        "José María Núñez-Peña",
        "Mohammed al-Sayed",
        "Christopher O'Brien",
        "Ben Ode",
        "Benedict Ode",
        "王小明",
        "Анна Петрова",
    ];

    fn matches(typed: &str) -> Vec<&'static str> {
        Words::of(typed).best_of(&ROSTER.map(Words::of)).into_iter().map(|it| ROSTER[it]).collect()
    }

    #[test]
    fn a_name_is_found_as_people_type_it() {
        for (typed, place) in [
            ("k6abc", 0),
            ("ruiz, ana w7", 1),
            ("jose nunez", 2),
            ("JOSEMARIA NUNEZPENA", 2),
            ("Mohamed Sayed", 3),
            ("chris obrien", 4),
            ("C. O’Brein", 4),
            ("ben ode", 5),
            ("Benedikt Ode", 6),
            ("王 小明", 7),
            ("петрова анна", 8),
        ] {
            assert_eq!(matches(typed).first(), Some(&ROSTER[place]), "{typed}");
        }
        assert_eq!(matches("Ana Ruiz"), ROSTER[..2]);
    }

    #[test]
    fn a_call_sign_finds_its_owner_before_a_name_that_looks_like_it() {
        let (names, signs) = (["Inés Núñez", "Ana Ruiz"].map(Words::of), ["3", "1"].map(Words::of));
        assert_eq!(Words::of("1").best_among(&names, &signs, &signs), [1, 0]);
    }

    #[test]
    fn a_name_that_is_like_none_has_no_match() {
        for typed in ["Victor Hugo", "?!", "Zed A"] {
            assert_eq!(matches(typed), [""; 0], "{typed}");
        }
    }
}
