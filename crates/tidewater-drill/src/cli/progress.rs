//! One line that says how far a run has come.

use std::{
    fmt::Display,
    time::{Duration, Instant},
};

use indicatif::{ProgressBar, ProgressStyle};

const REDRAW_EVERY: Duration = Duration::from_millis(100);
/// Into a file or a pipe, lines are added instead of redrawn.
const PRINT_EVERY: Duration = Duration::from_secs(10);

/// The line is cleared when this is dropped.
pub struct Progress {
    bar: ProgressBar,
    shown_at: Instant,
}

impl Progress {
    pub fn new() -> Progress {
        let style = ProgressStyle::with_template("{spinner} [{elapsed:>3}] {wide_msg}");
        let bar = ProgressBar::new_spinner().with_style(style.expect("the template is valid"));
        Progress { bar, shown_at: Instant::now() }
    }

    /// Prints lines that stay.
    pub fn print(&self, lines: &str) {
        self.bar.suspend(|| println!("{lines}"));
    }

    /// Cheap to call often: most calls format nothing.
    pub fn show(&mut self, line: &dyn Display) {
        let hidden = self.bar.is_hidden();
        if self.shown_at.elapsed() < if hidden { PRINT_EVERY } else { REDRAW_EVERY } {
            return;
        }
        self.shown_at = Instant::now();
        if hidden {
            eprintln!("[{:>4} s] {line}", self.bar.elapsed().as_secs());
        } else {
            self.bar.set_message(line.to_string());
            self.bar.tick();
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
