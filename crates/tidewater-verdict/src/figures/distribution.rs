//! Exact percentiles.

use serde::Serialize;

/// The size, median, 99th percentile and maximum of a sample. An empty one has only its size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Distribution {
    /// How many values there were.
    pub n: usize,
    /// The least value that half of them are not above.
    pub p50: Option<f64>,
    /// The least value that 99% of them are not above.
    pub p99: Option<f64>,
    /// The greatest.
    pub max: Option<f64>,
}

/// Values, kept whole: four bytes each is little beside the history's other facts.
#[derive(Clone, Default)]
pub struct Sample(Vec<f32>);

impl Sample {
    pub fn add(&mut self, value: f64) {
        self.0.push(value as f32);
    }

    pub fn distribution(&mut self) -> Distribution {
        let n = self.0.len();
        let mut percentile = |percent: usize| {
            let rank = (n * percent).div_ceil(100).checked_sub(1)?;
            let value = *self.0.select_nth_unstable_by(rank, f32::total_cmp).1;
            Some((f64::from(value) * 1000.0).round() / 1000.0)
        };
        Distribution { n, p50: percentile(50), p99: percentile(99), max: percentile(100) }
    }
}

impl FromIterator<f64> for Sample {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Sample {
        Sample(values.into_iter().map(|value| value as f32).collect())
    }
}
