//! How long one member waited for its first commit after a fault.

/// Of the envelopes that the member sent from the fault's end on.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Resumption {
    first_sent_us: Option<u64>,
    first_commit_us: Option<u64>,
}

impl Resumption {
    pub(crate) fn add(&mut self, sent_us: u64, committed_us: Option<u64>) {
        self.first_sent_us = self.first_sent_us.into_iter().chain([sent_us]).min();
        self.first_commit_us = self.first_commit_us.into_iter().chain(committed_us).min();
    }

    /// A quiet member does not wait until it has sent something. `None` is for ever.
    pub(crate) fn wait_us(self) -> Option<u64> {
        self.first_sent_us.map_or(Some(0), |sent_us| Some(self.first_commit_us? - sent_us))
    }
}

#[test]
fn a_member_waits_from_its_first_envelope_until_any_has_committed() {
    let mut resumption = Resumption::default();
    assert_eq!(resumption.wait_us(), Some(0));
    resumption.add(100, None);
    assert_eq!(resumption.wait_us(), None);
    resumption.add(300, Some(900));
    resumption.add(200, Some(950));
    assert_eq!(resumption.wait_us(), Some(800));
}
