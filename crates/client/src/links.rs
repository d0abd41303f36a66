//! Which link a question takes, where a URL is listed more than once.
//!
//! Such a URL has one voice and one place, so a liar behind it counts once. But it may be a balancer's, where another
//! connection leads to another validator. So its place uses whichever of its lines has gone longest without failing.

use std::ops::Index;

use crate::link::Link;

pub(crate) struct Links {
    /// One for each line of the list.
    pub lines: Vec<Link>,
    /// For each place, the later lines that repeat its URL.
    repeats: Vec<Vec<usize>>,
}

impl Links {
    pub(crate) fn new(lines: Vec<Link>, gone: &[usize]) -> Self {
        let left = Vec::from_iter((0..lines.len()).filter(|line| !gone.contains(line)));
        let first_of = |line: usize| {
            let is_alike = |other: &usize| lines[*other].address() == lines[line].address();
            left.iter().copied().find(is_alike).expect("it is like itself")
        };
        let mut repeats = vec![Vec::new(); lines.len()];
        for &line in left.iter().filter(|&&line| first_of(line) != line) {
            repeats[first_of(line)].push(line);
        }
        // Where all lines have one URL, each is a place of its own.
        repeats.iter_mut().filter(|it| it.len() + 1 == left.len()).for_each(Vec::clear);
        Self { lines, repeats }
    }

    pub(crate) fn line_of(&self, place: usize) -> usize {
        let failed = |line: usize| self.lines[line].last_failure();
        let better = |best, &line| if failed(line) < failed(best) { line } else { best };
        self.repeats[place].iter().fold(place, better)
    }
}

impl Index<usize> for Links {
    type Output = Link;

    fn index(&self, place: usize) -> &Link {
        &self.lines[self.line_of(place)]
    }
}
