//! Changes the validators during a run, as the governors and the operators would, step by step.
//!
//! Every machine of a run goes through the same steps, and works out whom each concerns from the steps
//! before it. The machine that has that validator acts, and all wait for the epoch in which it is done.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tallyrun_client::{Client, Config, Verdict};
use tallyrun_node::KeyFile;
use tallyrun_protocol::{
    Committee, Credentials, Decision, Digest, Entry, Envelope, Outcome, Reconfiguration, SecretKey,
    Transaction, ValidatorId, development,
};
use tokio::time::{sleep, timeout};

use super::{
    context::Run,
    fleet::{Fleet, Site},
    scenario::{Change, Step},
    upgrades::{NEXT_PROTOCOL, Upgrades},
};

const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// Development keys from this number on are no seat's at first.
const SPARE_KEYS: u16 = 512;

pub(crate) struct Changes {
    run: Arc<Run>,
    fleet: Arc<Fleet>,
    client: Client,
    sent: Mutex<Vec<Digest>>,
    /// The founders that are validators, and have the keys which the genesis gave them.
    with_first_keys: VecDeque<ValidatorId>,
    seats: u16,
    /// The observers: newcomers that have been admitted, and founders that have left.
    newcomers: VecDeque<ValidatorId>,
    left: VecDeque<ValidatorId>,
}

impl Changes {
    /// Returns the envelopes that it sent, and the step that did not come about, with the reason.
    pub(crate) async fn make_all(
        run: Arc<Run>,
        fleet: Arc<Fleet>,
    ) -> Result<(Vec<Digest>, Option<String>)> {
        let home = run.plan.validators().filter(|&id| run.plan.is_honest(id)).last();
        let config = Config { home: home.map_or(0, ValidatorId::index), ..Config::new(&run.urls) };
        let mut changes = Self {
            client: Client::new(run.verifier.clone(), config)?,
            sent: Mutex::default(),
            run: run.clone(),
            fleet,
            with_first_keys: run.plan.validators().collect(),
            seats: run.plan.scenario.network.validators,
            newcomers: VecDeque::new(),
            left: VecDeque::new(),
        };
        for Change { at, step } in &run.plan.scenario.changes {
            run.clock.reach((at * 1e6) as u64).await;
            let made = timeout(PATIENCE, changes.make(*step)).await;
            if let Err(error) = made.context("it took too long").flatten() {
                let failure = format!("the change {step:?} at {at} s failed: {error:#}");
                return Ok((changes.sent.into_inner(), Some(failure)));
            }
            let committee = run.verifier.committee();
            eprintln!(
                "{:.1} s: {step:?} led to epoch {}, with {} validators, of which {} have their first keys",
                run.clock.now_us() as f64 / 1e6,
                committee.epoch(),
                committee.size(),
                changes.with_first_keys.len(),
            );
        }
        Ok((changes.sent.into_inner(), None))
    }

    async fn make(&mut self, step: Step) -> Result<()> {
        let first = self.run.verifier.epochs().committees()[0].clone();
        let (network, fleet) = (first.network(), self.fleet.clone());
        let own = |id: ValidatorId| fleet.sites.iter().find(|site| site.id == id);
        let upgrades = Upgrades { run: self.run.clone(), fleet: fleet.clone() };
        let raise = Reconfiguration::RaiseProtocol { protocol: NEXT_PROTOCOL };
        match step {
            Step::UpgradeAllButOne => upgrades.upgrade(1).await,
            Step::UpgradeTheRest => {
                upgrades.upgrade(0).await.and_then(|()| upgrades.see_new_format())
            }
            Step::GoBack => upgrades.go_back().await,
            Step::RaiseProtocolTooSoon => match self.decide(raise).await {
                Err(error) if error.downcast_ref() == Some(&Outcome::UnsupportedProtocol) => Ok(()),
                other => other.and(Err(anyhow!("it was not refused"))),
            },
            Step::RaiseProtocol => {
                let halting = upgrades.expect_halts().await?;
                self.raise_over(halting.iter().map(|&(id, _)| id), raise).await?;
                upgrades.see_halts(halting).await
            }
            Step::Admit => {
                let id = ValidatorId(self.seats);
                ensure!(id.index() < self.run.urls.len(), "there is no machine for it");
                self.seats += 1;
                self.newcomers.push_back(id);
                if let Some(Site { address, process, .. }) = own(id) {
                    let keys = development::validator_keys(id);
                    let credentials = Credentials::new(network, None, &keys, Some(address.clone()));
                    let (name, credentials) = (format!("validator-{id}"), credentials.into());
                    self.decide(Reconfiguration::AdmitObserver { name, credentials }).await?;
                    process.lock().start()?;
                }
                self.until(|committee| committee.seats() > id.index()).await
            }
            Step::Swap => {
                let add = self.newcomers.pop_front().context("no newcomer is observing")?;
                let remove = self.with_first_keys.pop_front().context("no founder is left")?;
                self.left.push_back(remove);
                if own(add).is_some() {
                    let word = loop {
                        match self.client.declaration(add.index(), ANSWER_WITHIN).await {
                            Ok(Some(word)) => break word,
                            _ => sleep(POLL).await,
                        }
                    };
                    self.sent.lock().push(word.id());
                    let verdict = self.client.submit(&word, PATIENCE).await;
                    ensure!(matches!(verdict, Verdict::Certified(_)), "its word was not certified");
                    let (add, remove) = (vec![add], vec![remove]);
                    self.decide(Reconfiguration::ChangeValidators { add, remove }).await?;
                }
                self.until(|committee| committee.is_validator(add)).await
            }
            Step::Expel => {
                let validator = self.left.pop_front().context("no founder has left")?;
                if let Some(site) = own(validator) {
                    self.decide(Reconfiguration::Expel { validator }).await?;
                    let dying = site.process.lock().kill();
                    dying.into_iter().try_for_each(|mut child| child.wait().map(drop))?;
                }
                self.until(|committee| committee.record().occupied().all(|(id, _)| id != validator))
                    .await
            }
            Step::ReplaceKeys => {
                let honest =
                    self.with_first_keys.iter().rev().filter(|&&id| self.run.plan.is_honest(id));
                let chosen = Vec::from_iter(honest.take(first.max_faulty().max(1)).copied());
                self.with_first_keys.retain(|id| !chosen.contains(id));
                let mut replacements = Vec::new();
                for &Site { id: validator, ref config, .. } in fleet.among(&chosen) {
                    let new = KeyFile::development_validator(ValidatorId(SPARE_KEYS + validator.0));
                    new.write(&config.key.with_added_extension("next"))?;
                    let credentials =
                        Credentials::new(network, Some(validator), &new.validator_keys()?, None)
                            .into();
                    let signer = development::validator_keys(validator).identity;
                    replacements
                        .push((Transaction::ReplaceCredentials { validator, credentials }, signer));
                }
                self.settle(replacements).await?;
                let is_new = |now: &Committee, id| now.identity_key(id) != first.identity_key(id);
                self.until(|committee| chosen.iter().all(|&id| is_new(committee, id))).await
            }
        }
    }

    /// Waits for an epoch of which this holds. The members' answers bring the proof of each, for as long
    /// as they send, but a machine may have no members.
    async fn until(&self, holds: impl Fn(&Committee) -> bool) -> Result<()> {
        while !holds(&self.run.verifier.committee()) {
            sleep(POLL).await;
            let honest = self.run.plan.validators().filter(|&id| self.run.plan.is_honest(id));
            let source = honest.choose(&mut rand::rng()).context("no validator is honest")?;
            let next = self.run.verifier.committee().epoch() + 1;
            timeout(ANSWER_WITHIN, self.client.learn_epochs(source.index(), next)).await.ok();
        }
        Ok(())
    }

    async fn decide(&self, change: Reconfiguration) -> Result<()> {
        let decision = Box::new(Decision::Reconfigure { change });
        self.settle(vec![(Transaction::Propose { decision }, development::governor_key())]).await
    }

    /// The ledger wants every validator's declaration. Those that are `behind` give a false one, in the
    /// decision's own envelope, since their software would soon take it back.
    async fn raise_over(
        &self,
        behind: impl Iterator<Item = ValidatorId>,
        change: Reconfiguration,
    ) -> Result<()> {
        let (mut entries, mut keys) = (Vec::new(), vec![development::governor_key()]);
        for validator in behind {
            let declaration = Transaction::DeclareProtocol { validator, protocol: NEXT_PROTOCOL };
            entries.push(Entry { linked: true, ..Entry::new(declaration) });
            keys.push(development::validator_keys(validator).identity);
        }
        let decision = Box::new(Decision::Reconfigure { change });
        entries.push(Entry::new(Transaction::Propose { decision }));
        self.see_settled(vec![self.client.sign(entries, &Vec::from_iter(&keys))?]).await
    }

    /// Sends each in an envelope of its own, and returns once all have taken effect.
    async fn settle(&self, transactions: Vec<(Transaction, SecretKey)>) -> Result<()> {
        let mut envelopes = Vec::new();
        for (transaction, key) in transactions {
            envelopes.push(self.client.sign(vec![Entry::new(transaction)], &[&key])?);
        }
        self.see_settled(envelopes).await
    }

    async fn see_settled(&self, envelopes: Vec<Envelope>) -> Result<()> {
        self.sent.lock().extend(envelopes.iter().map(|envelope| envelope.id()));
        let epochs = try_join_all(envelopes.iter().map(async |envelope| {
            let Verdict::Certified(certified) = self.client.submit(envelope, PATIENCE).await else {
                bail!("its envelope was not certified");
            };
            let outcome = certified.result.outcomes[0];
            ensure!(outcome == Outcome::Settled, outcome);
            Ok(certified.proof.checkpoint().epoch)
        }));
        let decided_in = epochs.await?.into_iter().max();
        self.until(|committee| Some(committee.epoch()) > decided_in).await
    }
}
