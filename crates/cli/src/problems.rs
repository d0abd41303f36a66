//! All that is wrong with a file, so that its author can mend it in one go.

use std::fmt;

use anyhow::{Error, Result};

/// Beyond these they are only counted.
const MOST_KEPT: usize = 10_000;

#[derive(Debug, Default)]
pub(crate) struct Problems {
    pub kept: Vec<Error>,
    count: usize,
}

impl Problems {
    pub(crate) fn add(&mut self, problem: Error) {
        self.count += 1;
        if self.kept.len() < MOST_KEPT {
            self.kept.push(problem);
        }
    }

    pub(crate) fn into_result(mut self) -> Result<()> {
        match self.count {
            0 => Ok(()),
            1 => Err(self.kept.remove(0)),
            _ => Err(Error::msg(self)),
        }
    }

    /// Those that an error sums up. A single one is its own error.
    pub(crate) fn within(error: &Error) -> &[Error] {
        error.downcast_ref::<Self>().map_or(&[], |problems| &problems.kept)
    }
}

impl fmt::Display for Problems {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} things are wrong with the file", self.count)?;
        if self.count > MOST_KEPT {
            write!(formatter, ", of which these are the first {MOST_KEPT}")?;
        }
        Ok(())
    }
}
