//! Who this node is: its seat, its keys in each epoch, and whom it links with.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use tallyrun_consensus::Message;
use tallyrun_net::{DelayProfile, Delays};
use tallyrun_protocol::{
    Committee, Epoch, EpochChange, EpochRecord, Epochs, Genesis, NEWEST_PROTOCOL, PublicKey, Seat,
    SeatStatus, ValidatorId, ValidatorKeys,
};
use tallyrun_store::Reader;

use crate::setup::{
    config::Config, genesis_file, key_epochs::KeyEpochs, key_file::KeyFile, peer_epochs,
};

pub(crate) struct Identity {
    pub genesis: Arc<Genesis>,
    pub me: ValidatorId,
    pub key_epochs: KeyEpochs,
    /// The key file, and the same path with `.next` added, for the key that is to replace it.
    paths: [PathBuf; 2],
    /// All that those files have held since the start, the first key first.
    keys: Mutex<Vec<ValidatorKeys>>,
}

/// The key has no seat in any epoch that is known so far. It may be the wrong key. But it may also be
/// that of a validator which has lost its disk, while the peers that could prove its seat are down.
/// Nor is any seat believed before the way to a trusted checkpoint is known.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct NoSeat(String);

impl Identity {
    /// Has yet to find its seat. Also returns the epochs that are kept with the key.
    fn unseated(config: &Config) -> Result<(Self, Epochs)> {
        let (genesis, key) = (genesis_file::read(&config.genesis)?, KeyFile::read(&config.key)?);
        key.check_fit_for(&genesis)?;
        let mut epochs = Epochs::new(Arc::new(Committee::new(&genesis)?));
        let key_epochs = KeyEpochs::new(config, genesis.network());
        key_epochs.read(&mut epochs)?;
        let identity = Self {
            key_epochs,
            genesis: Arc::new(genesis),
            me: ValidatorId(0),
            paths: [config.key.clone(), config.key.with_added_extension("next")],
            keys: Mutex::new(vec![key.validator_keys()?]),
        };
        identity.read_keys();
        Ok((identity, epochs))
    }

    /// The seat that the config's keys have in these epochs. It asks no peer.
    pub(crate) fn seat_in(config: &Config, epochs: &Epochs) -> Result<Option<ValidatorId>> {
        Ok(Self::unseated(config)?.0.find_seat(epochs))
    }

    /// Also returns the epochs that are kept with the key, and those that had to be learnt to reach the
    /// trusted checkpoint and to find the seat: from the data folder, and then from the peers.
    pub(crate) fn load(config: &Config) -> Result<(Self, Epochs)> {
        let (mut identity, mut epochs) = Self::unseated(config)?;
        let unreached =
            |epochs: &Epochs| config.trusted_checkpoint.filter(|&it| !epochs.lead_through(it));
        if identity.find_seat(&epochs).is_none() || unreached(&epochs).is_some() {
            let stored = Reader::inspect_epochs(&config.data, identity.genesis.network());
            extend(&mut epochs, stored.unwrap_or_default())?;
        }
        if let Some(checkpoint) = unreached(&epochs) {
            let trusted = peer_epochs::lead_to(checkpoint, config, &epochs)?.with_context(|| {
                NoSeat(format!(
                    "no peer has shown epochs that lead to the trusted checkpoint {checkpoint}; check \
                     it, and that `peers.addresses` has the validators that have joined"
                ))
            })?;
            if let Some(end) = epochs.ends().find(|end| trusted.check_end(end).is_err()) {
                bail!(
                    "epoch {} did not end as this node remembers, if the trusted checkpoint is right; \
                     move away all that is in {} and in {}, leave the two folders in place, and start again",
                    end.epoch,
                    config.data.display(),
                    config.key_epochs().display()
                );
            }
            epochs = trusted;
        }
        let has_forked = |&epoch: &Epoch| {
            identity.key_epochs.has_forked(epoch) && !is_vouched_for(epoch, config, &epochs)
        };
        if let Some(epoch) = epochs.ends().map(|end| end.epoch).find(has_forked) {
            return Err(second_chain(epoch));
        }
        if identity.find_seat(&epochs).is_none() {
            peer_epochs::learn_from_peers(config, &mut epochs)?;
        }
        let (key, genesis, epoch) =
            (config.key.display(), config.genesis.display(), epochs.latest().epoch());
        identity.me = identity.find_seat(&epochs).with_context(|| {
            NoSeat(format!(
                "the key {key} is no validator's in {genesis}, and has no seat up to epoch {epoch}, the \
                 last that a peer could prove; check both files, or have the governors admit it"
            ))
        })?;
        Ok((identity, epochs))
    }

    /// The keys that our seat has in this epoch, if we hold them.
    pub(crate) fn held_for(&self, epoch: &EpochRecord) -> Option<ValidatorKeys> {
        let seat = epoch.seats.get(self.me.index())?;
        self.keys.lock().iter().find(|it| it.identity.public() == seat.identity_key).cloned()
    }

    /// Whether it is one of the committee's validators, and holds that seat's keys.
    pub(crate) fn has_a_vote(&self, committee: &Committee) -> bool {
        let is_ours = |seat: &Seat| {
            self.keys.lock().iter().any(|it| it.identity.public() == seat.identity_key)
        };
        committee.is_validator(self.me)
            && committee.record().seats.get(self.me.index()).is_some_and(is_ours)
    }

    /// As [`held_for`](Self::held_for), after another look at the files, so that a new key needs no restart. Without the
    /// right keys it gives the first, with which the node can only observe.
    pub(crate) fn keys_for(&self, epoch: &EpochRecord) -> ValidatorKeys {
        if self.held_for(epoch).is_none() {
            self.read_keys();
        }
        self.held_for(epoch).unwrap_or_else(|| self.keys.lock()[0].clone())
    }

    /// One that it holds and that its seat has not had yet, or else the present one.
    pub(crate) fn newest_key(&self, epochs: &Epochs) -> PublicKey {
        let present = self.keys_for(epochs.latest().record()).identity.public();
        let had = |epoch: &EpochRecord| Some(epoch.seats.get(self.me.index())?.identity_key);
        let had = Vec::from_iter(epochs.committees().iter().filter_map(|it| had(it.record())));
        let keys = self.keys.lock();
        keys.iter().map(|it| it.identity.public()).find(|key| !had.contains(key)).unwrap_or(present)
    }

    /// The links of an epoch. An address in its record takes the place of the config's.
    pub(crate) fn links(
        &self,
        config: &Config,
        epoch: &EpochRecord,
    ) -> Result<tallyrun_net::Config> {
        check_addresses(config, &self.genesis)?;
        let addresses = &config.peers.addresses;
        let development = config.development;
        ensure!(
            self.genesis.is_development() || development.delays == DelayProfile::None,
            "only a development network can have delays; remove `development.delays`"
        );
        ensure!(
            self.genesis.is_development() || !development.allow_twins,
            "only a development network can have twins; remove `development.allow_twins`"
        );
        let own_key = self.keys_for(epoch).identity.public();
        let roster = epoch.seats.iter().enumerate().map(|(id, seat)| {
            let address = seat.address.as_ref().or(addresses.get(id))?.clone();
            // One that was expelled goes on serving those who have not got that far.
            match id == self.me.index() {
                true => Some((own_key, address)),
                false => {
                    (seat.status != SeatStatus::Vacant).then_some((seat.identity_key, address))
                }
            }
        });
        let observers = (0..).map(ValidatorId).zip(&epoch.seats);
        let observers = observers.filter(|(_, seat)| seat.status != SeatStatus::Voting);
        Ok(tallyrun_net::Config {
            network: self.genesis.network(),
            validators: roster.collect(),
            observers: observers.map(|(id, _)| id).collect(),
            max_frame_bytes: Message::max_bytes(epoch.seats.len()),
            delays: Delays {
                profile: development.delays,
                jitter_multiplier: development.jitter_multiplier,
            },
            tuning: config.peers.tuning.clone(),
        })
    }

    /// What keeps this node from taking its seat in the epoch, if anything does.
    pub(crate) fn trouble(&self, epoch: &EpochRecord) -> Option<String> {
        let (seat, next) = (epoch.seats.get(self.me.index())?, self.paths[1].display());
        match seat.status {
            SeatStatus::Vacant => Some("the governors have expelled this node; stop it".into()),
            _ => self.held_for(epoch).is_none().then(|| {
                let key = seat.identity_key;
                format!("its seat now has the key {key}; put that in {next}, where the node's user can read it, and start it again")
            }),
        }
    }

    /// What those of the two files that exist hold now.
    pub(crate) fn key_files(&self) -> impl Iterator<Item = Result<ValidatorKeys>> {
        self.paths.iter().filter(|path| path.exists()).map(|path| {
            let file = KeyFile::read(path)?;
            file.check_fit_for(&self.genesis).and(file.validator_keys())
        })
    }

    fn read_keys(&self) {
        for read in self.key_files() {
            let mut held = self.keys.lock();
            match read {
                Ok(new) if held.iter().any(|it| it.identity.public() == new.identity.public()) => {}
                Ok(new) => held.push(new),
                Err(error) => tracing::error!("{error:#}"),
            }
        }
    }

    fn find_seat(&self, epochs: &Epochs) -> Option<ValidatorId> {
        let held = Vec::from_iter(self.keys.lock().iter().map(|keys| keys.identity.public()));
        let mut seats = epochs.committees().iter().flat_map(|it| it.record().occupied());
        seats.find(|(_, seat)| held.contains(&seat.identity_key)).map(|(id, _)| id)
    }
}

/// Those who have joined need none there, since the ledger has theirs.
pub(crate) fn check_addresses(config: &Config, genesis: &Genesis) -> Result<()> {
    let (addresses, founders) = (&config.peers.addresses, genesis.validators.len());
    ensure!(
        addresses.len() >= founders,
        "`peers.addresses` has {} entries; give one for each of the genesis's {founders} validators",
        addresses.len(),
    );
    Ok(())
}

/// Whether the config's trusted checkpoint is the known end of this epoch, or of a later one.
pub(crate) fn is_vouched_for(epoch: Epoch, config: &Config, known: &Epochs) -> bool {
    known.ends().any(|end| end.epoch >= epoch && Some(end.id()) == config.trusted_checkpoint)
}

/// Its data may be sound. Only a start with a trusted checkpoint can tell, and says what to move if it is not.
pub(crate) fn second_chain(epoch: Epoch) -> anyhow::Error {
    anyhow!(
        "this node is on a second chain, unless its key was stolen: that key has signed an earlier end \
         of epoch {epoch}, which the node has forgotten; set `trusted_checkpoint` to the latest end that \
         the other operators confirm, and start again; if it then runs, replace its key"
    )
}

/// For the changes that a data folder holds.
pub(crate) fn extend(epochs: &mut Epochs, stored: Vec<Arc<EpochChange>>) -> Result<()> {
    for change in stored {
        let epoch = change.next.epoch;
        let agrees = epochs.check_end(&change.certificate.checkpoint);
        agrees.and_then(|()| epochs.extend(change)).with_context(|| {
            format!("the stored proof of epoch {epoch} is false; start with an empty data folder")
        })?;
    }
    Ok(())
}

/// A node that does not know an epoch's rules must sign nothing in it.
pub(crate) fn check_protocol(&EpochRecord { epoch, protocol, .. }: &EpochRecord) -> Result<()> {
    if protocol > NEWEST_PROTOCOL {
        bail!(
            "the network uses protocol version {protocol} in epoch {epoch}, and this software supports \
             only up to {NEWEST_PROTOCOL}; install a newer release, and start it on the same data folder"
        );
    }
    Ok(())
}
