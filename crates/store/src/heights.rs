//! A set of heights, such as those that a validator holds. It has a few ranges, with gaps between.

use std::{fmt, ops::RangeInclusive};

use tallyrun_protocol::Height;

pub(crate) type Range = RangeInclusive<Height>;

/// The ranges are in rising order, none is empty, and no two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Heights(Vec<Range>);

impl FromIterator<Range> for Heights {
    fn from_iter<I: IntoIterator<Item = Range>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
        ranges.sort_by_key(|range| *range.start());
        let mut joined = Vec::<Range>::new();
        for range in ranges {
            match joined.last_mut() {
                Some(last) if *range.start() <= *last.end() + 1 => {
                    *last = *last.start()..=*last.end().max(range.end());
                }
                _ => joined.push(range),
            }
        }
        Self(joined)
    }
}

impl Heights {
    pub fn ranges(&self) -> impl DoubleEndedIterator<Item = Range> {
        self.0.iter().cloned()
    }

    pub fn contains(&self, height: Height) -> bool {
        self.0.iter().any(|range| range.contains(&height))
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|range| range.end().since(*range.start()) + 1).sum()
    }

    pub fn add(&mut self, range: Range) {
        *self = self.ranges().chain([range]).collect();
    }

    pub fn without(&self, other: &Self) -> Self {
        let Some(last) = other.0.last() else { return self.clone() };
        let above = *last.end() + 1..=Height(u64::MAX - 1);
        self.intersection(&other.gaps().into_iter().chain([above]).collect())
    }

    /// What is missing between height 1 and the highest in the set, lowest first.
    pub fn gaps(&self) -> Vec<Range> {
        let starts = [Height(1)].into_iter().chain(self.0.iter().map(|range| *range.end() + 1));
        let ends = self.0.iter().map(|range| Height(range.start().0.saturating_sub(1)));
        starts.zip(ends).map(|(start, end)| start..=end).filter(|gap| !gap.is_empty()).collect()
    }

    /// The heights up to `last` that have no gap among them. If `last` itself is missing the range is
    /// empty, but still ends there.
    pub(crate) fn unbroken_up_to(&self, last: Height) -> Range {
        let range = self.0.iter().find(|range| range.contains(&last));
        range.map_or(last + 1, |range| *range.start())..=last
    }

    pub fn intersection(&self, other: &Self) -> Self {
        let pairs = self.0.iter().flat_map(|a| other.0.iter().map(move |b| (a, b)));
        pairs.map(|(a, b)| *a.start().max(b.start())..=*a.end().min(b.end())).collect()
    }
}

impl fmt::Display for Heights {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ranges = self.0.iter().map(|range| format!("{} to {}", range.start(), range.end()));
        match Vec::from_iter(ranges).join(", ") {
            none if none.is_empty() => f.write_str("none"),
            some => f.write_str(&some),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(ranges: &[(u64, u64)]) -> Heights {
        ranges.iter().map(|&(first, last)| Height(first)..=Height(last)).collect()
    }

    #[test]
    fn ranges_that_touch_are_joined_and_the_rest_have_gaps_between_them() {
        let heights = set(&[(20, 30), (3, 5), (6, 9), (15, 14), (22, 25)]);
        assert_eq!(heights.to_string(), "3 to 9, 20 to 30");
        assert_eq!(Heights::from_iter(heights.gaps()), set(&[(1, 2), (10, 19)]));
        assert_eq!(heights.intersection(&set(&[(9, 21)])), set(&[(9, 9), (20, 21)]));
        assert_eq!(heights.without(&set(&[(4, 4), (9, 21)])), set(&[(3, 3), (5, 8), (22, 30)]));
        assert_eq!(heights.count(), 18);
        assert_eq!(heights.unbroken_up_to(Height(25)), Height(20)..=Height(25));
        assert_eq!(heights.unbroken_up_to(Height(12)), Height(13)..=Height(12));
    }
}
