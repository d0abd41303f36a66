//! For any moment, when a member first learnt of the commit of something that was sent from then on.

use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct FirstCommits {
    /// When envelopes were known to have committed, by when they were sent. Both times rise, since an
    /// envelope that was overtaken by a later one can never be the first.
    steps_us: BTreeMap<u64, u64>,
    last_sent_us: u64,
}

impl FirstCommits {
    pub(super) fn add(&mut self, sent_us: u64, committed_us: Option<u64>) {
        self.last_sent_us = self.last_sent_us.max(sent_us);
        let is_first = |&at_us: &u64| self.since(sent_us).is_none_or(|first_us| at_us < first_us);
        let Some(committed_us) = committed_us.filter(is_first) else { return };
        let earlier = self.steps_us.range(..sent_us).rev();
        let overtaken = earlier.take_while(|&(_, &at_us)| at_us >= committed_us);
        for sent_us in Vec::from_iter(overtaken.map(|(&sent_us, _)| sent_us)) {
            self.steps_us.remove(&sent_us);
        }
        self.steps_us.insert(sent_us, committed_us);
    }

    pub(super) fn since(&self, since_us: u64) -> Option<u64> {
        self.steps_us.range(since_us..).next().map(|(_, &committed_us)| committed_us)
    }

    pub(super) fn last_sent_us(&self) -> u64 {
        self.last_sent_us
    }
}

#[test]
fn it_answers_as_a_list_of_all_envelopes_would() {
    let times =
        Vec::from_iter((0..500).map(|nth| (nth * 37 % 200, nth * 37 % 200 + nth * 11 % 30)));
    let mut first_commits = FirstCommits::default();
    times.iter().for_each(|&(sent, committed)| first_commits.add(sent, Some(committed)));
    for since in 0..=200 {
        let later = times.iter().filter(|&&(sent, _)| sent >= since);
        assert_eq!(first_commits.since(since), later.map(|&(_, committed)| committed).min());
    }
}
