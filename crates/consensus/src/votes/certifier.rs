//! The state certificates that we know, and the endorsements from which the next will come.

use std::collections::VecDeque;

use tallyrun_protocol::{Checkpoint, Digest, Height, StateCertificate, timing::EXECUTION_SPREAD};

use crate::{safety::verifier::Verified, votes::tally::Tally};

/// A leader's certificate is nearly always among our last few, and then needs no pairing.
const REMEMBERED: usize = 8;

pub(crate) struct Certifier {
    /// By height and block: an honest validator may endorse a block and then the one that replaces it.
    pub endorsements: Tally<(Height, Digest), Checkpoint>,
    recent: VecDeque<Verified<StateCertificate>>,
}

impl Certifier {
    pub(crate) fn new(validators: usize) -> Self {
        Self { endorsements: Tally::new(validators, EXECUTION_SPREAD), recent: VecDeque::new() }
    }

    pub(crate) fn highest(&self) -> Option<&StateCertificate> {
        self.recent.back().map(|verified| &**verified)
    }

    pub(crate) fn height(&self) -> Height {
        self.highest().map_or(Height(0), |highest| highest.checkpoint.height)
    }

    pub(crate) fn recent(&self) -> impl Iterator<Item = &Verified<StateCertificate>> {
        self.recent.iter()
    }

    /// Returns whether the certificate is the new highest.
    pub(crate) fn observe(&mut self, certificate: &Verified<StateCertificate>) -> bool {
        let height = certificate.checkpoint.height;
        let higher = height > self.height();
        if higher {
            if self.recent.len() == REMEMBERED {
                self.recent.pop_front();
            }
            self.recent.push_back(certificate.clone());
            self.endorsements.forget_below((height + 1, Digest::ZERO));
        }
        higher
    }
}
