//! Reads of accounts, during a run and after it, which the checker holds against the chain.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tallyrun_protocol::{AccountId, CertifiedAccount, Height, ValidatorId, development::MEMBERS};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{
    context::Run,
    member::Member,
    record::{Read, Source},
};
use crate::market::MARKET_ACCOUNT;

/// Between two reads of each kind, among all members together.
const PERIOD_US: u64 = 100_000;
const WITHIN: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(100);

pub(crate) struct Readers {
    run: Arc<Run>,
    members: Vec<Arc<Member>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The least height that each open read may be answered from.
    floors: Vec<Height>,
    /// The checker is at this height, or on its way there.
    checked: Height,
    answered: usize,
}

/// An open read. Until it is dropped, the checker does not go above its floor.
pub(crate) struct Floor {
    readers: Arc<Readers>,
    height: Height,
}

impl Floor {
    fn enter(self, source: Source, account: AccountId, answer: CertifiedAccount) {
        self.readers.run.record.lock().reads.push(Read::new(source, account, self.height, answer));
        self.readers.state.lock().answered += 1;
    }
}

impl Drop for Floor {
    fn drop(&mut self) {
        let floors = &mut self.readers.state.lock().floors;
        let position = floors.iter().position(|&floor| floor == self.height);
        floors.swap_remove(position.expect("it was opened"));
    }
}

impl Readers {
    pub(crate) fn new(run: Arc<Run>, members: Vec<Arc<Member>>) -> Arc<Self> {
        Arc::new(Self { run, members, state: Mutex::default() })
    }

    pub(crate) fn answered(&self) -> usize {
        self.state.lock().answered
    }

    /// Opens a read at the highest height that the member has verified, or else anybody on this machine.
    pub(crate) fn open(self: &Arc<Self>, member: Option<&Member>) -> Floor {
        let mut state = self.state.lock();
        let highest = || self.seen_by_each().fold(state.checked, Height::max);
        let height = member.map_or_else(highest, |member| member.client.min_height());
        state.floors.push(height);
        Floor { readers: self.clone(), height }
    }

    /// The checker has only its last block's balances. So it may go on to this height only if no read,
    /// open or yet to come, can rightly be answered from below it.
    pub(crate) fn let_checker_reach(&self, height: Height) -> bool {
        let mut state = self.state.lock();
        let may =
            self.seen_by_each().chain(state.floors.iter().copied()).all(|floor| height <= floor);
        if may {
            state.checked = height;
        }
        may
    }

    fn seen_by_each(&self) -> impl Iterator<Item = Height> {
        self.members.iter().map(|member| member.client.min_height())
    }

    /// Members take turns to read an account that they have just used: through their client, and
    /// from any honest validator, which may well be behind them.
    pub(crate) async fn read_during_load(self: Arc<Self>) {
        let period_us = PERIOD_US * MEMBERS / self.members.len().max(1) as u64;
        let times = (0..self.run.end_us()).step_by(period_us.min(10 * PERIOD_US) as usize);
        let mut open = JoinSet::new();
        for (at_us, member) in times.zip(self.members.iter().cycle()) {
            self.run.clock.reach(at_us).await;
            open.spawn(self.clone().read_through_client(member.clone()));
            open.spawn(self.clone().read_from_anyone(member.latest_account()));
        }
        for member in &self.members {
            open.spawn(self.clone().read_through_client(member.clone()));
        }
        open.join_all().await;
    }

    async fn read_through_client(self: Arc<Self>, member: Arc<Member>) {
        let (account, floor) = (member.latest_account(), self.open(Some(&member)));
        if let Ok(answer) = member.client.account(account, WITHIN).await {
            floor.enter(Source::Client, account, answer);
        }
    }

    async fn read_from_anyone(self: Arc<Self>, account: AccountId) {
        let honest = self.run.plan.validators().filter(|&each| self.run.plan.is_honest(each));
        let Some(validator) = honest.choose(&mut rand::rng()) else { return };
        let floor = self.open(None);
        if let Ok(answer) = self.run.read(validator, account, floor.height).await {
            floor.enter(Source::Validator(validator), account, answer);
        }
    }

    /// Asks a validator that was just started again, without a `min_height`, until it answers.
    pub(crate) async fn await_return(&self, validator: ValidatorId, floor: Floor) {
        let answer = loop {
            match self.run.read(validator, MARKET_ACCOUNT, Height(0)).await {
                Ok(answer) => break answer,
                Err(_) => sleep(RETRY).await,
            }
        };
        floor.enter(Source::Returning(validator), MARKET_ACCOUNT, answer);
    }

    /// The market account, and with it the root, at or past all that the members have seen.
    pub(crate) async fn last_word(
        self: &Arc<Self>,
        validator: ValidatorId,
        within: Duration,
    ) -> Result<(), String> {
        let (floor, deadline) = (self.open(None), Instant::now() + within);
        loop {
            match self.run.read(validator, MARKET_ACCOUNT, floor.height).await {
                Ok(answer) => {
                    floor.enter(Source::Validator(validator), MARKET_ACCOUNT, answer);
                    return Ok(());
                }
                Err(error) if Instant::now() > deadline => return Err(error.to_string()),
                Err(_) => sleep(RETRY).await,
            }
        }
    }
}
