//! Changes the validators during a run, as the governors and the operators would, step by step.

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::try_join_all;
use tallyrun_client::{Client, Config, Verdict};
use tallyrun_node::KeyFile;
use tallyrun_protocol::{
    Credentials, Decision, Digest, Entry, Epoch, Outcome, Reconfiguration, SeatStatus, SecretKey,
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
/// Development keys from this number on are no seat's at first.
const SPARE_KEYS: u16 = 512;

pub(crate) struct Changes {
    run: Arc<Run>,
    fleet: Arc<Fleet>,
    client: Client,
    /// The envelopes that were sent for the changes, which the checker finds among the members'.
    pub envelopes: HashSet<Digest>,
    /// The step that did not come about, with the reason.
    pub failure: Option<String>,
}

impl Changes {
    pub(crate) async fn make_all(run: Arc<Run>, fleet: Arc<Fleet>) -> Result<Self> {
        let home = run.plan.validators().filter(|&id| run.plan.is_honest(id)).last();
        let config = Config { home: home.map_or(0, ValidatorId::index), ..Config::new(&run.urls) };
        let client = Client::new(run.verifier.clone(), config)?;
        let mut changes =
            Self { run: run.clone(), fleet, client, envelopes: HashSet::new(), failure: None };
        for Change { at, step } in &run.plan.scenario.changes {
            run.clock.reach((at * 1e6) as u64).await;
            let made = timeout(PATIENCE, changes.make(*step)).await;
            if let Err(error) = made.context("it took too long").flatten() {
                changes.failure = Some(format!("the change {step:?} at {at} s failed: {error:#}"));
                break;
            }
            let committee = run.verifier.committee();
            eprintln!(
                "{:.1} s: {step:?} led to epoch {}, with {} validators, of which {} have their first keys",
                run.clock.now_us() as f64 / 1e6,
                committee.epoch(),
                committee.size(),
                changes.with_first_keys().len(),
            );
        }
        Ok(changes)
    }

    async fn make(&mut self, step: Step) -> Result<()> {
        let committee = self.run.verifier.committee();
        let (network, founders) = (committee.network(), self.run.plan.scenario.network.validators);
        let observers =
            committee.record().occupied().filter(|(_, it)| it.status == SeatStatus::Observing);
        let (left, newcomers): (Vec<_>, Vec<_>) =
            observers.map(|(id, _)| id).partition(|id| id.0 < founders);
        let fleet = self.fleet.clone();
        let site =
            |id: ValidatorId| fleet.sites.get(id.index()).context("there is no machine for it");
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
                self.decide(raise).await?;
                upgrades.see_halts(halting).await
            }
            Step::Admit => {
                let Site { id, address, process, .. } =
                    site(ValidatorId(committee.seats() as u16))?;
                let keys = development::validator_keys(*id);
                let credentials =
                    Credentials::new(network, None, &keys, Some(address.clone())).into();
                self.decide(Reconfiguration::AdmitObserver {
                    name: format!("validator-{id}"),
                    credentials,
                })
                .await?;
                process.lock().start()
            }
            Step::Swap => {
                let add = *newcomers.first().context("no newcomer is observing")?;
                let remove = *self.with_first_keys().first().context("no founder is left")?;
                while !self.run.status(add).await.is_ok_and(|status| status.health.healthy) {
                    sleep(POLL).await;
                }
                self.decide(Reconfiguration::ChangeValidators {
                    add: vec![add],
                    remove: vec![remove],
                })
                .await
            }
            Step::Expel => {
                let validator = *left.first().context("no founder has left")?;
                self.decide(Reconfiguration::Expel { validator }).await?;
                let dying = site(validator)?.process.lock().kill();
                dying.into_iter().try_for_each(|mut child| Ok(child.wait().map(drop)?))
            }
            Step::ReplaceKeys => {
                let honest = self
                    .with_first_keys()
                    .into_iter()
                    .rev()
                    .filter(|&id| self.run.plan.is_honest(id));
                let mut replacements = Vec::new();
                for validator in honest.take(committee.max_faulty().max(1)) {
                    let new = KeyFile::development_validator(ValidatorId(SPARE_KEYS + validator.0));
                    new.write(&site(validator)?.config.key.with_added_extension("next"))?;
                    let credentials =
                        Credentials::new(network, Some(validator), &new.validator_keys()?, None)
                            .into();
                    let signer = development::validator_keys(validator).identity;
                    replacements
                        .push((Transaction::ReplaceCredentials { validator, credentials }, signer));
                }
                self.settle(replacements).await
            }
        }
    }

    /// The validators that still have the keys which the genesis gave them.
    fn with_first_keys(&self) -> Vec<ValidatorId> {
        let epochs = self.run.verifier.epochs();
        let (first, latest) = (&epochs.committees()[0], epochs.latest());
        first.validators().filter(|&id| latest.identity_key(id) == first.identity_key(id)).collect()
    }

    async fn decide(&mut self, change: Reconfiguration) -> Result<()> {
        let decision = Box::new(Decision::Reconfigure { change });
        self.settle(vec![(Transaction::Propose { decision }, development::governor_key())]).await
    }

    /// Sends each in an envelope of its own, and returns once all have taken effect.
    async fn settle(&mut self, transactions: Vec<(Transaction, SecretKey)>) -> Result<()> {
        let mut envelopes = Vec::new();
        for (transaction, key) in transactions {
            envelopes.push(self.client.sign(vec![Entry::new(transaction)], &[&key])?);
        }
        self.envelopes.extend(envelopes.iter().map(|envelope| envelope.id()));
        let epochs = try_join_all(envelopes.iter().map(async |envelope| {
            let Verdict::Certified(certified) = self.client.submit(envelope, PATIENCE).await else {
                bail!("its envelope was not certified");
            };
            let outcome = certified.result.outcomes[0];
            ensure!(outcome == Outcome::Settled, outcome);
            Ok(certified.proof.checkpoint().epoch)
        }));
        let decided_in = epochs.await?.into_iter().max().unwrap_or(Epoch(0));
        // The members' answers bring the proof of the next epoch, for as long as they send.
        while self.run.verifier.committee().epoch() <= decided_in {
            sleep(POLL).await;
            if let Some(source) = self.fleet.up().find(|&id| self.run.plan.is_honest(id)) {
                self.client.learn_epochs(source.index(), decided_in + 1).await.ok();
            }
        }
        Ok(())
    }
}
