//! What the real safety rules answer to every question, in every state that they can reach.
//!
//! The rules are deterministic and have some thousands of states within a few views, while the
//! network around them has many millions. So each answer is asked for once, and looked up afterwards.

use std::collections::HashMap;

use tallyrun_consensus::{
    Safety,
    rules::{Permit, QcCertified, Rules},
};
use tallyrun_protocol::{Block, Statement};

use crate::blocks::{self, Chain, TimedOut, short_view};

/// A state of the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Mind(u32);

/// What comes of a permit.
#[derive(Clone, Copy)]
pub(crate) struct Signed {
    pub memory: Mind,
    /// What a restart would begin from, if the permit has something synced.
    pub disk: Option<Mind>,
}

pub(crate) struct Row {
    pub view: u8,
    pub qc: Option<Chain>,
    pub tc: Option<TimedOut>,
    /// After seeing each block's QC, and each TC.
    pub after_qc: Vec<Mind>,
    pub after_tc: Vec<Mind>,
    /// By block, and by the TC that comes with it: none, or the view of the highest QC in it plus one.
    pub vote: Vec<Vec<Option<Signed>>>,
    /// With what the timeout says.
    pub time_out: (Signed, TimedOut),
    /// By block.
    pub endorse: Vec<Option<Signed>>,
    /// After a quorum has answered at the start, with the last view that this closes.
    pub joined: (Mind, u8),
}

pub(crate) struct Table {
    rows: Vec<Row>,
    /// Running, in the view after the root's.
    pub first: Signed,
    pub empty_disk: Mind,
    /// By block: whether its QC commits its parent.
    pub commits_parent: Vec<bool>,
}

impl std::ops::Index<Mind> for Table {
    type Output = Row;

    fn index(&self, mind: Mind) -> &Row {
        &self.rows[mind.0 as usize]
    }
}

impl Table {
    pub(crate) fn new(views: u8) -> Self {
        let blocks: Vec<_> = Chain::all(views).map(Chain::block).collect();
        let mut minds = Minds::default();
        let mut rules = Rules::new(Safety::default());
        let empty_disk = minds.name(&rules);
        rules.close_forgotten_views();
        rules.observe_qc(&blocks::qc(&blocks[Chain::ROOT.index()]));
        let disk = Some(minds.name(&Rules::new(rules.safety().clone())));
        let first = Signed { memory: minds.name(&rules), disk };

        let mut rows = Vec::new();
        while let Some(rules) = minds.found.get(rows.len()).cloned() {
            rows.push(Row::ask(&rules, views, &blocks, &mut minds));
        }
        let commits = |chain: Chain| {
            let child = certified(&blocks[chain.index()]);
            chain.parent().is_some_and(|it| Rules::commits_parent(child, &blocks[it.index()]))
        };
        Self { rows, first, empty_disk, commits_parent: Chain::all(views).map(commits).collect() }
    }
}

impl Row {
    fn ask(rules: &Rules, views: u8, blocks: &[Block], minds: &mut Minds) -> Self {
        let after_qc = blocks
            .iter()
            .map(|it| minds.after(rules, |r| r.observe_qc(&blocks::qc(it))).0)
            .collect();
        let after_tc = TimedOut::all(views)
            .map(|it| minds.after(rules, |r| r.observe_tc(&it.tc())).0)
            .collect();
        let vote = Chain::all(views).map(|chain| {
            let Some(parent) = chain.parent() else { return Vec::new() };
            let (block, parent) = (&blocks[chain.index()], certified(&blocks[parent.index()]));
            let view = chain.view() - 1;
            let tcs = (0..view).map(|high_qc| Some(TimedOut { view, high_qc }.tc()));
            let with = |tc: Option<_>| minds.sign(rules, |r| r.vote(block, parent, tc.as_ref()));
            [None].into_iter().chain(tcs).map(with).map(|it| Some(it?.0)).collect()
        });
        let vote = vote.collect();
        let endorse = blocks.iter().map(|block| {
            Some(minds.sign(rules, |r| r.endorse(&blocks::checkpoint(block), certified(block)))?.0)
        });
        let endorse = endorse.collect();
        let Some((timed_out, Statement::Timeout { view, high_qc })) =
            minds.sign(rules, |r| Some(r.time_out()))
        else {
            unreachable!("timing out permits a timeout")
        };
        let (joined, forgotten) = minds.after(rules, Rules::close_forgotten_views);
        let name =
            |view, high_qc| TimedOut { view: short_view(view), high_qc: short_view(high_qc) };
        let certificates = rules.certificates();
        let is_highest = |chain: &Chain| {
            certificates.qc.as_ref().is_some_and(|qc| qc.block == blocks[chain.index()].id())
        };
        Self {
            view: short_view(rules.view()),
            qc: Chain::all(views).find(is_highest),
            tc: certificates.tc.as_ref().map(|tc| name(tc.view, tc.high_qc())),
            after_qc,
            after_tc,
            vote,
            time_out: (timed_out, name(view, high_qc)),
            endorse,
            joined: (joined, short_view(forgotten)),
        }
    }
}

fn certified(block: &Block) -> QcCertified<'_> {
    QcCertified::new(block, &blocks::qc(block)).expect("the QC is the block's")
}

/// Numbers the states of the rules. They are told apart by all that they print, so a field that is
/// added to them is explored without a change here.
#[derive(Default)]
struct Minds {
    found: Vec<Rules>,
    names: HashMap<String, Mind>,
}

impl Minds {
    fn name(&mut self, rules: &Rules) -> Mind {
        *self.names.entry(format!("{rules:?}")).or_insert_with(|| {
            self.found.push(rules.clone());
            Mind(self.found.len() as u32 - 1)
        })
    }

    fn after<T>(&mut self, rules: &Rules, act: impl FnOnce(&mut Rules) -> T) -> (Mind, T) {
        let mut rules = rules.clone();
        let answer = act(&mut rules);
        (self.name(&rules), answer)
    }

    fn sign(
        &mut self,
        rules: &Rules,
        ask: impl FnOnce(&mut Rules) -> Option<Permit>,
    ) -> Option<(Signed, Statement)> {
        let mut rules = rules.clone();
        let (statement, safety) = ask(&mut rules)?.into_parts();
        let disk = safety.map(|safety| self.name(&Rules::new(safety)));
        Some((Signed { memory: self.name(&rules), disk }, statement))
    }
}
