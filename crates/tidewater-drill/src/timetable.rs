//! A queue in order of time.

use std::{cmp::Ordering, collections::BinaryHeap};

use crate::time::Micros;

/// Gives items back by their time, and those of one time in the order in which they came.
pub struct Timetable<T> {
    heap: BinaryHeap<Entry<T>>,
    pushed: u64,
}

struct Entry<T> {
    key: (Micros, u64),
    item: T,
}

impl<T> Timetable<T> {
    /// Adds an item that is due at `at`.
    pub fn push(&mut self, at: Micros, item: T) {
        self.pushed += 1;
        self.heap.push(Entry { key: (at, self.pushed), item });
    }

    /// How many items there are.
    pub fn waiting(&self) -> usize {
        self.heap.len()
    }

    /// The time of the earliest item.
    pub fn next_at(&self) -> Option<Micros> {
        self.heap.peek().map(|entry| entry.key.0)
    }

    /// The earliest item, if its time is `now` or earlier.
    pub fn pop_due(&mut self, now: Micros) -> Option<(Micros, T)> {
        self.next_at().filter(|at| *at <= now)?;
        self.heap.pop().map(|entry| (entry.key.0, entry.item))
    }
}

impl<T> Default for Timetable<T> {
    fn default() -> Self {
        Timetable { heap: BinaryHeap::new(), pushed: 0 }
    }
}

impl<T> Ord for Entry<T> {
    /// Reversed, because the heap gives its greatest first.
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<T> Eq for Entry<T> {}
