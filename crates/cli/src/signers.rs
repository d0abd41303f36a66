//! Which keys sign: those given, or on a development network those that the transactions need.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Result, bail, ensure};
use tallyrun_protocol::{
    AccountId, Entry, Genesis, Opening, PartyId, SecretKey, Transaction, development,
};

use crate::{
    assets::Assets,
    key::{Key, KeyArg},
    session::Session,
};

#[derive(Default, clap::Args)]
pub(crate) struct Signers {
    /// A key to sign with, as a file or a pkcs11: URI; repeat it for several, of which the first pays for the bytes. A development network needs none
    #[arg(long = "key", env = "TALLYRUN_KEY", hide_env_values = true, value_name = "KEY")]
    #[arg(global = true, help_heading = "Signing")]
    pub keys: Vec<KeyArg>,
}

impl Signers {
    pub(crate) async fn keys_for(
        &self,
        entries: &[Entry],
        session: &Session,
        assets: &Assets,
    ) -> Result<Vec<Arc<Key>>> {
        if self.keys.is_empty() {
            ensure!(session.genesis.is_development(), "give the key to sign with: --key FILE");
            let secrets = development_keys(entries, session, assets).await?;
            return Ok(secrets.into_iter().map(|secret| Arc::new(secret.into())).collect());
        }
        self.given(&session.genesis)
    }

    pub(crate) fn given(&self, genesis: &Genesis) -> Result<Vec<Arc<Key>>> {
        let open = |place: &KeyArg| {
            let key = place.open()?;
            key.check_fit_for(genesis)?;
            Ok(key)
        };
        self.keys.iter().map(open).collect()
    }
}

async fn development_keys(
    entries: &[Entry],
    session: &Session,
    assets: &Assets,
) -> Result<Vec<SecretKey>> {
    use Transaction::*;
    let (mut parties, mut accounts, mut governed) = (BTreeSet::new(), BTreeSet::new(), false);
    let issuer = |asset| assets.get(asset).map_or(development::ISSUER, |asset| asset.issuer);
    for entry in entries {
        let (party, account) = match entry.transaction {
            Transfer { from, .. } | Sweep { from, .. } => (None, Some(from)),
            Trade { from, .. } => (Some(development::VENUE), Some(from)),
            Instruct(ref instruction) => (Some(instruction.member), None),
            InstructDated(ref side) => (Some(side.instruction.member), None),
            Book(_) | Settle(_) => (Some(development::VENUE), None),
            Waive(ref waiver) => (Some(waiver.member), None),
            Withhold(ref withholding) => (Some(withholding.member), None),
            Turn(ref turn) => (Some(turn.party), None),
            Once(ref once) => (Some(once.party), None),
            Line(ref terms) => (Some(terms.member), None),
            RequireLines(rule) => (Some(rule.member), None),
            AppointPoster(appointment) => (Some(appointment.member), None),
            Prices(ref update) => (Some(update.member), None),
            Pledge(ref pledge) => (None, Some(pledge.account)),
            Release(ref release) => (None, Some(release.to)),
            RequireConsent(rule) => (None, Some(rule.account)),
            Appoint(appointment) => (Some(appointment.member), None),
            Cancel(ref cancellation) => (Some(cancellation.member), None),
            Freeze { account } | Unfreeze { account } => (None, Some(account)),
            Issue { asset, .. } => (Some(issuer(asset)), None),
            Redeem { from, asset, .. } => (Some(issuer(asset)), Some(from)),
            OpenAccount { member: party }
            | CreateAsset { issuer: party, .. }
            | RotateKey { party, .. }
            | SetRecoveryKey { party, .. }
            | GrantMandate { member: party, .. }
            | RevokeMandate { member: party, .. } => (Some(party), None),
            ReplaceCredentials { .. } | DeclareProtocol { .. } => {
                bail!("give the validator's present key: --key FILE")
            }
            Propose { .. } | Approve { .. } | Withdraw { .. } => {
                governed = true;
                continue;
            }
        };
        parties.extend(party);
        accounts.extend(account);
    }
    for account in accounts {
        parties.insert(development_member(account, session).await?);
    }
    let governor = governed.then(development::governor_key);
    Ok(parties.into_iter().map(development::party_key).chain(governor).collect())
}

async fn development_member(account: AccountId, session: &Session) -> Result<PartyId> {
    let generated = matches!(session.genesis.opening, Opening::Development { accounts } if account.0 < accounts);
    let opened = if generated { None } else { session.account(account).await?.state.account };
    Ok(opened.map_or(development::member_of(account), |opened| opened.member))
}
