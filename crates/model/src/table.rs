//! What the real safety rules answer to every question, in every state that they can reach, and what
//! the real block tree makes of every certificate.
//!
//! The rules are deterministic and have some thousands of states within a few views, while the
//! network around them has many millions. So each answer is asked for once, and looked up afterwards.

use std::{collections::HashMap, iter::successors};

use tallyrun_consensus::{
    BlockTree, Safety, Startup, Vouched, Way,
    rules::{Permit, QcCertified, Rules},
};
use tallyrun_protocol::{Block, Height, Statement, ValidatorId, View};

use crate::blocks::{self, Chain, TimedOut};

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
    /// The last view in which it will not vote.
    pub closed: u8,
    /// The root, until it has seen a QC.
    pub qc: Chain,
    pub tc: Option<TimedOut>,
    /// After seeing each block's QC, and each TC.
    pub after_qc: Vec<Mind>,
    pub after_tc: Vec<Mind>,
    /// By block, and by the TC that comes with it: none, or the view of the highest QC in it plus one.
    pub vote: Vec<Vec<Option<Signed>>>,
    /// With what the timeout says.
    pub time_out: Option<(Signed, TimedOut)>,
    /// By block.
    pub endorse: Vec<Option<Signed>>,
    /// After a quorum has answered at the start, with the last view that this closes.
    pub joined: (Mind, u8),
}

/// What the block tree, and the rule for endorsing what is committed, say of one block.
pub(crate) struct Verdict {
    /// The blocks that count as having a QC once this one has.
    pub have_qcs: Vec<Chain>,
    /// The highest block that is committed once this one has a QC, and once it has a state certificate too.
    pub committed_by_qc: Chain,
    pub committed_by_state: Chain,
    /// With this one committed, the blocks outside its chain that could be endorsed as if they were too.
    pub endorsable_beside: Vec<Chain>,
}

pub(crate) struct Table {
    rows: Vec<Row>,
    /// Running, in the first view of an epoch that has begun since its start.
    pub first: Mind,
    /// Just started, from a disk with nothing of this epoch.
    pub blank_disk: Mind,
    /// Just started, from each disk that a validator can ever have.
    pub disks: Vec<Mind>,
    /// By block.
    pub verdicts: Vec<Verdict>,
    /// How many answers a validator waits for at a start.
    pub answers_needed: usize,
    /// How many it waits for before it answers others, if it is in doubt.
    pub witnesses_needed: usize,
    /// Whether it answers others meanwhile, if its disk is empty and if it is not.
    pub answers_with_empty_disk: bool,
    pub answers_with_a_disk: bool,
}

impl std::ops::Index<Mind> for Table {
    type Output = Row;

    fn index(&self, mind: Mind) -> &Row {
        &self.rows[mind.0 as usize]
    }
}

impl Table {
    pub(crate) fn new(views: u8, quorum: usize, max_faulty: usize) -> Self {
        let blocks: Vec<_> = Chain::all(views).map(Chain::block).collect();
        // The rules are asked as if every block had a QC. The network puts only the questions that can arise.
        let mut tree = tree_of(&blocks);
        blocks.iter().for_each(|block| tree.add_qc(&blocks::qc(block)));
        let mut minds = Minds::default();
        let blank = Rules::new(Safety::default());
        let (blank_disk, (first, ())) =
            (minds.name(&blank), minds.after(&blank, Rules::begin_afresh));
        let (mut rows, mut disks) = (Vec::new(), Vec::new());
        while let Some(rules) = minds.found.get(rows.len()).cloned() {
            rows.push(Row::ask(&rules, views, &blocks, &tree, &mut minds));
            disks.push(minds.name(&Rules::new(rules.safety().clone())));
        }
        disks.sort_unstable();
        disks.dedup();

        let Startup::Probing(mut probe) = Startup::new(0, false) else {
            unreachable!("every start begins with a probe")
        };
        let witnesses_needed = probe.lacks_witnesses(max_faulty);
        while !probe.is_answered(true, quorum) {
            probe.answered.insert(ValidatorId(probe.answered.len() as u16));
        }
        Self {
            rows,
            first,
            blank_disk,
            disks,
            verdicts: Chain::all(views).map(|chain| Verdict::ask(chain, views, &blocks)).collect(),
            answers_needed: probe.answered.len(),
            witnesses_needed,
            answers_with_empty_disk: Startup::new(0, true).may_answer_probes(),
            answers_with_a_disk: Startup::new(0, false).may_answer_probes(),
        }
    }
}

impl Verdict {
    /// The tree holds every block that could be proposed, so it has every chance to pick a wrong one.
    fn ask(chain: Chain, views: u8, blocks: &[Block]) -> Self {
        let (all, block) = (Chain::all(views), |chain: Chain| &blocks[chain.index()]);
        let committed = |tree: &BlockTree| {
            all.clone().find(|&chain| block(chain) == tree.committed()).expect("it is one of them")
        };
        let mut tree = tree_of(blocks);
        let mut rules = Rules::new(Safety::default());
        rules.observe_qc(&blocks::qc(block(chain)));
        let walk_down = |tree: &mut BlockTree, mut mark: Vouched| {
            for ancestor in successors(Some(chain), |chain| chain.parent()) {
                tree.vouch_for(mark, &rules);
                mark = mark.parent(block(ancestor)).expect("it is the marked block");
            }
        };
        walk_down(&mut tree, Vouched::by_qc(certified(block(chain))));
        tree.add_qc(&blocks::qc(block(chain)));
        let have_qcs = all.clone().filter(|&other| tree.has_qc(block(other).id())).collect();
        let committed_by_qc = committed(&tree);
        let certificate = blocks::state_certificate(block(chain));
        tree.commit_by(&certificate);
        walk_down(&mut tree, Vouched::by_state(&certificate));
        while tree.commit_next().is_some() {}
        let is_endorsable = |&other: &Chain| {
            !chain.descends_from(other)
                && Rules::endorse_committed(&tree, &blocks::checkpoint(block(other))).is_some()
        };
        Self {
            have_qcs,
            committed_by_qc,
            committed_by_state: committed(&tree),
            endorsable_beside: all.clone().filter(is_endorsable).collect(),
        }
    }
}

/// All the blocks, with their batches in the log.
fn tree_of(blocks: &[Block]) -> BlockTree {
    let mut tree = BlockTree::new(blocks[Chain::ROOT.index()].clone(), 0);
    for block in blocks {
        tree.insert(block.clone(), Way::FromProposal, 0);
        tree.supply(block.id(), Vec::new());
        tree.log_batches(block.id(), |_| {});
    }
    tree
}

/// The most that the start-up can allow.
const RECOVERED: Startup =
    Startup::Joined { forgotten: View(0), height: Height(0), answer_from: None, recovered: true };

impl Row {
    fn ask(
        rules: &Rules,
        views: u8,
        blocks: &[Block],
        tree: &BlockTree,
        minds: &mut Minds,
    ) -> Self {
        let after_qc = blocks
            .iter()
            .map(|it| minds.after(rules, |r| r.observe_qc(&blocks::qc(it))).0)
            .collect();
        let after_tc = TimedOut::all(views)
            .map(|it| minds.after(rules, |r| r.observe_tc(&it.tc())).0)
            .collect();
        let vote = Chain::all(views).map(|chain| {
            let Some(view) = chain.view().checked_sub(1) else { return Vec::new() };
            let block = blocks[chain.index()].id();
            let tcs = (0..view).map(|high_qc| Some(TimedOut { view, high_qc }.tc()));
            let with =
                |tc: Option<_>| minds.sign(rules, |r| r.vote(tree, &RECOVERED, block, tc.as_ref()));
            [None].into_iter().chain(tcs).map(with).map(|it| Some(it?.0)).collect()
        });
        let vote = vote.collect();
        let endorse = blocks.iter().map(|block| {
            Some(minds.sign(rules, |r| r.endorse(tree, &blocks::checkpoint(block)))?.0)
        });
        let endorse = endorse.collect();
        let (joined, forgotten) = minds.after(rules, Rules::close_forgotten_views);
        let name =
            |view, high_qc| TimedOut { view: short_view(view), high_qc: short_view(high_qc) };
        let time_out = minds.sign(rules, Rules::time_out).map(|(signed, statement)| {
            let Statement::Timeout { view, high_qc } = statement else {
                unreachable!("timing out permits a timeout")
            };
            (signed, name(view, high_qc))
        });
        let certificates = rules.certificates();
        let is_highest = |chain: &Chain| {
            certificates.qc.as_ref().is_some_and(|qc| qc.block == blocks[chain.index()].id())
        };
        Self {
            view: short_view(rules.view()),
            closed: short_view(rules.safety().closed),
            qc: Chain::all(views).find(is_highest).unwrap_or(Chain::ROOT),
            tc: certificates.tc.as_ref().map(|tc| name(tc.view, tc.high_qc())),
            after_qc,
            after_tc,
            vote,
            time_out,
            endorse,
            joined: (joined, short_view(forgotten)),
        }
    }
}

fn short_view(view: View) -> u8 {
    view.0 as u8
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
