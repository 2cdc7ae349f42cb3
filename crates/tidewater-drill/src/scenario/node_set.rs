//! Sets of nodes, written as `"3,7,40..50"`.

use std::{fmt, ops::Range, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::NodeIndex;

/// Some of a scenario's nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NodeSet {
    /// Ascending, and neither empty nor touching.
    ranges: Vec<Range<NodeIndex>>,
}

/// A string that is not a node set.
#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not a node set; write numbers and half-open ranges, such as \"3,7,40..50\"")]
pub struct ParseNodeSetError(String);

impl NodeSet {
    /// Whether `node` is in the set.
    pub fn contains(&self, node: NodeIndex) -> bool {
        let first_not_below = self.ranges.partition_point(|range| range.end <= node);
        self.ranges.get(first_not_below).is_some_and(|range| range.start <= node)
    }

    /// The nodes, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = NodeIndex> + '_ {
        self.ranges.iter().cloned().flatten()
    }

    /// How many nodes there are.
    pub fn len(&self) -> usize {
        self.ranges.iter().map(Range::len).sum()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// The highest node.
    pub fn last(&self) -> Option<NodeIndex> {
        self.ranges.last().map(|range| range.end - 1)
    }

    fn of_ranges(mut parts: Vec<Range<NodeIndex>>) -> NodeSet {
        parts.retain(|part| !part.is_empty());
        parts.sort_by_key(|part| part.start);
        let mut ranges: Vec<Range<NodeIndex>> = Vec::new();
        for part in parts {
            match ranges.last_mut() {
                Some(last) if part.start <= last.end => last.end = last.end.max(part.end),
                _ => ranges.push(part),
            }
        }
        NodeSet { ranges }
    }
}

impl From<Range<NodeIndex>> for NodeSet {
    fn from(range: Range<NodeIndex>) -> NodeSet {
        NodeSet::of_ranges(vec![range])
    }
}

impl<const N: usize> From<[NodeIndex; N]> for NodeSet {
    fn from(nodes: [NodeIndex; N]) -> NodeSet {
        nodes.into_iter().collect()
    }
}

impl FromIterator<NodeIndex> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeIndex>>(nodes: I) -> NodeSet {
        NodeSet::of_ranges(nodes.into_iter().map(|node| node..node + 1).collect())
    }
}

impl FromStr for NodeSet {
    type Err = ParseNodeSetError;

    fn from_str(text: &str) -> Result<NodeSet, ParseNodeSetError> {
        let number = |digits: &str| digits.trim().parse::<NodeIndex>().ok();
        let range = |part: &str| match part.split_once("..") {
            Some((start, end)) => Some(number(start)?..number(end)?).filter(|r| r.start <= r.end),
            None => number(part).and_then(|node| Some(node..node.checked_add(1)?)),
        };
        let parts: Option<Vec<_>> = text.split(',').map(range).collect();
        parts.map(NodeSet::of_ranges).ok_or_else(|| ParseNodeSetError(text.to_owned()))
    }
}

impl TryFrom<String> for NodeSet {
    type Error = ParseNodeSetError;

    fn try_from(text: String) -> Result<NodeSet, ParseNodeSetError> {
        text.parse()
    }
}

impl From<NodeSet> for String {
    fn from(nodes: NodeSet) -> String {
        if nodes.is_empty() { "0..0".to_owned() } else { nodes.to_string() }
    }
}

impl fmt::Display for NodeSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (position, range) in self.ranges.iter().enumerate() {
            let comma = if position == 0 { "" } else { "," };
            match range.len() {
                1 => write!(f, "{comma}{}", range.start)?,
                _ => write!(f, "{comma}{range:?}")?,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_half_open_and_overlaps_count_once() {
        let set: NodeSet = "7, 3,40..43,42..45".parse().unwrap();
        assert_eq!(set.iter().collect::<Vec<_>>(), [3, 7, 40, 41, 42, 43, 44]);
        assert_eq!(set.to_string(), "3,7,40..45");
    }

    #[test]
    fn anything_else_is_refused() {
        for text in ["", "a", "5..3", "1..", "1..=3", "-1", "1,,2"] {
            assert!(text.parse::<NodeSet>().is_err(), "{text}");
        }
    }
}
