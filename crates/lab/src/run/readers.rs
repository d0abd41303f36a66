//! Reads of accounts, during a run and after it, which the checker later holds against the chain.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tallyrun_protocol::{AccountId, Height, ValidatorId, development::MEMBERS};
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
    pub reads: Mutex<Vec<Read>>,
}

impl Readers {
    pub(crate) fn new(run: Arc<Run>, members: Vec<Arc<Member>>) -> Arc<Self> {
        Arc::new(Self { run, members, reads: Mutex::default() })
    }

    /// The highest height that any of this machine's members has verified.
    pub(crate) fn seen(&self) -> Height {
        self.members.iter().map(|member| member.client.min_height()).max().unwrap_or_default()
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
        let (account, floor) = (member.latest_account(), member.client.min_height());
        if let Ok(answer) = member.client.account(account, WITHIN).await {
            self.reads.lock().push(Read::new(Source::Client, account, floor, answer));
        }
    }

    async fn read_from_anyone(self: Arc<Self>, account: AccountId) {
        let honest = self.run.plan.validators().filter(|&each| self.run.plan.is_honest(each));
        let Some(validator) = honest.choose(&mut rand::rng()) else { return };
        let floor = self.seen();
        if let Ok(answer) = self.run.read(validator, account, floor).await {
            self.reads.lock().push(Read::new(Source::Validator(validator), account, floor, answer));
        }
    }

    /// Asks a validator that was just started again, without a `min_height`, until it answers.
    pub(crate) async fn await_return(&self, validator: ValidatorId, floor: Height) {
        let answer = loop {
            match self.run.read(validator, MARKET_ACCOUNT, Height(0)).await {
                Ok(answer) => break answer,
                Err(_) => sleep(RETRY).await,
            }
        };
        let read = Read::new(Source::Returning(validator), MARKET_ACCOUNT, floor, answer);
        self.reads.lock().push(read);
    }

    /// The market account, and with it the root, at or past all that the members have seen.
    pub(crate) async fn last_word(
        &self,
        validator: ValidatorId,
        within: Duration,
    ) -> Result<Read, String> {
        let (floor, deadline) = (self.seen(), Instant::now() + within);
        loop {
            match self.run.read(validator, MARKET_ACCOUNT, floor).await {
                Ok(answer) => {
                    return Ok(Read::new(
                        Source::Validator(validator),
                        MARKET_ACCOUNT,
                        floor,
                        answer,
                    ));
                }
                Err(error) if Instant::now() > deadline => return Err(error.to_string()),
                Err(_) => sleep(RETRY).await,
            }
        }
    }
}
