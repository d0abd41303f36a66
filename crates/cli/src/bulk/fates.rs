//! What a journal says of each row.
//!
//! The first *round* sends all rows in order. Each later one sends those that failed in the round before.

use std::{iter, ops::Range};

use tallyrun_protocol::{Digest, Height, Outcome};

use super::journal::Journal;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Certified {
        outcome: Outcome,
        height: Height,
        index: u32,
        envelope: Digest,
        nth_result: usize,
    },
    /// It is in this envelope, which is on its way, or whose result this run could not confirm.
    Unknown(Digest),
    Unsent,
}

impl Fate {
    pub(super) fn outcome(self) -> Option<Outcome> {
        match self {
            Self::Certified { outcome, .. } => Some(outcome),
            Self::Unknown(_) | Self::Unsent => None,
        }
    }

    pub(super) fn has_failed(self) -> bool {
        self.outcome().is_some_and(|outcome| outcome.is_failure())
    }
}

impl Journal {
    /// Each row's latest, in order and without end.
    pub(super) fn fates(&self) -> impl Iterator<Item = Fate> {
        self.recorded_fates().map(|fate| match fate {
            Fate::Certified { envelope, nth_result, .. } if nth_result >= self.confirmed => {
                Fate::Unknown(envelope)
            }
            other => other,
        })
    }

    /// The same, with results that have not been confirmed.
    fn recorded_fates(&self) -> impl Iterator<Item = Fate> {
        let later_starts = self.later_rounds.iter().map(|&(start, _)| start);
        let starts = iter::once(0).chain(later_starts.clone());
        let ends = later_starts.chain([self.certified.len()]);
        let mut rounds =
            Vec::from_iter(starts.zip(ends).map(|(start, end)| self.round(start..end)));
        let in_doubt = self.in_doubt.iter().flat_map(|envelope| {
            iter::repeat_n(Fate::Unknown(envelope.id()), envelope.content().entries.len())
        });
        let mut in_doubt = iter::repeat_n(Fate::Unsent, self.gap.unwrap_or(0)).chain(in_doubt);
        (0..).map(move |row| {
            let mut fate = Fate::Unsent;
            let left_out = iter::once(false)
                .chain(self.later_rounds.iter().map(|(_, except)| except.contains(&row)));
            for (round, _) in
                rounds.iter_mut().zip(left_out).filter(|&(_, is_left_out)| !is_left_out)
            {
                fate = round.next().or_else(|| in_doubt.next()).unwrap_or(Fate::Unsent);
                if !fate.has_failed() {
                    break;
                }
            }
            fate
        })
    }

    fn round(&self, results: Range<usize>) -> impl Iterator<Item = Fate> {
        results.flat_map(|nth_result| {
            let result = &self.certified[nth_result].result;
            let height = self.certified[nth_result].height();
            result.outcomes.iter().zip(result.first_index..).map(move |(&outcome, index)| {
                Fate::Certified { outcome, height, index, envelope: result.envelope, nth_result }
            })
        })
    }
}
