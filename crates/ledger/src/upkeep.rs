//! The rules for everything but payments. Each checks in the order in which outcomes take precedence.

use tallyrun_executor::Journal;
use tallyrun_protocol::{
    AccountId, Asset, AssetId, Mandate, Outcome, Party, PartyId, PublicKey, Role, Transaction,
};

use crate::payment::{Failure, Group, require};
use crate::{Books, MAX_IDS, Registry};

/// Runs a group that has upkeep in it, and returns the ids that it created.
pub(crate) fn run<B: Books>(books: &mut B, group: Group<'_>) -> Result<Vec<u64>, Failure> {
    let mut balances = Journal::default();
    let mut changes = Vec::new();
    let result = group.transactions().try_for_each(|(position, &transaction)| {
        let change = apply(books, transaction, &group.content.signers);
        changes.extend(change.map_err(|outcome| Failure { position, outcome })?);
        balances.execute(books, &Group { start: position, end: position + 1, ..group })
    });
    // Balances go back first, while the accounts that they are in still exist.
    balances.close(books, result.is_ok());
    if result.is_err() {
        changes.iter().rev().for_each(|change| change.undo(books));
    }
    result.map(|()| changes.iter().filter_map(Change::created).collect())
}

/// What a transaction changed, with what was there before.
enum Change {
    OpenedAccount(u64),
    CreatedAsset(u64),
    AdmittedParty(u64),
    Frozen(AccountId, bool),
    Supply(AssetId, u64),
    Key(PartyId, PublicKey),
    Mandate(Mandate, bool),
}

impl Change {
    fn created(&self) -> Option<u64> {
        match *self {
            Self::OpenedAccount(id) | Self::CreatedAsset(id) | Self::AdmittedParty(id) => Some(id),
            _ => None,
        }
    }

    fn undo(&self, books: &mut impl Books) {
        match *self {
            Self::OpenedAccount(_) => books.unopen_account(),
            Self::CreatedAsset(_) => books.registry_mut().pop_asset(),
            Self::AdmittedParty(_) => books.registry_mut().pop_party(),
            Self::Frozen(account, frozen) => books.set_frozen(account, frozen),
            Self::Supply(asset, supply) => _ = books.registry_mut().set_supply(asset, supply),
            Self::Key(party, key) => _ = books.registry_mut().set_key(party, key),
            Self::Mandate(mandate, held) => _ = books.registry_mut().set_mandate(mandate, held),
        }
    }
}

/// Does all of a transaction but the moving of balances.
fn apply(
    books: &mut impl Books,
    transaction: Transaction,
    signers: &[PublicKey],
) -> Result<Option<Change>, Outcome> {
    let registry = books.registry();
    let signed_by = |party| require(registry.signed(party, signers), Outcome::Unauthorized);
    let standing = |account| books.standing(account).ok_or(Outcome::UnknownAccount);
    let issuer_of = |asset| registry.issuer_of(asset).ok_or(Outcome::UnknownAsset);

    Ok(Some(match transaction {
        Transaction::Transfer { .. } | Transaction::Trade { .. } | Transaction::Sweep { .. } => {
            return Ok(None);
        }
        Transaction::OpenAccount { member } => {
            require_role(registry, member, Role::Member)?;
            signed_by(member)?;
            let id = next_id(books.accounts())?;
            books.open_account(member);
            Change::OpenedAccount(id)
        }
        Transaction::Freeze { account } | Transaction::Unfreeze { account } => {
            let before = standing(account)?;
            signed_by(before.member)?;
            books.set_frozen(account, matches!(transaction, Transaction::Freeze { .. }));
            Change::Frozen(account, before.frozen)
        }
        Transaction::CreateAsset { issuer, symbol, decimals } => {
            require_role(registry, issuer, Role::Issuer)?;
            signed_by(issuer)?;
            require(!registry.has_symbol(symbol), Outcome::SymbolInUse)?;
            let id = next_id(registry.assets().len() as u64)?;
            books.registry_mut().push_asset(Asset { symbol, decimals, issuer });
            Change::CreatedAsset(id)
        }
        Transaction::Issue { to, asset, quantity } => {
            let to = standing(to)?;
            signed_by(issuer_of(asset)?)?;
            require(!to.frozen, Outcome::Frozen)?;
            let supply =
                registry.supply(asset).checked_add(quantity).ok_or(Outcome::SupplyExceeded)?;
            Change::Supply(asset, books.registry_mut().set_supply(asset, supply))
        }
        Transaction::Redeem { from, asset, quantity } => {
            let from = standing(from)?;
            signed_by(issuer_of(asset)?)?;
            signed_by(from.member)?;
            require(!from.frozen, Outcome::Frozen)?;
            // No account holds more than the supply, so if this saturates the debit will fail.
            let supply = registry.supply(asset).saturating_sub(quantity);
            Change::Supply(asset, books.registry_mut().set_supply(asset, supply))
        }
        Transaction::AdmitParty { role, key } => {
            require(registry.governors_signed(signers), Outcome::Unauthorized)?;
            require(registry.party_with_key(&key).is_none(), Outcome::KeyInUse)?;
            let id = next_id(registry.parties().len() as u64)?;
            books.registry_mut().push_party(Party { role, key });
            Change::AdmittedParty(id)
        }
        Transaction::RotateKey { party, key } => {
            registry.party(party).ok_or(Outcome::UnknownParty)?;
            signed_by(party)?;
            require(registry.party_with_key(&key).is_none(), Outcome::KeyInUse)?;
            Change::Key(party, books.registry_mut().set_key(party, key))
        }
        Transaction::GrantMandate { member, venue }
        | Transaction::RevokeMandate { member, venue } => {
            require_role(registry, member, Role::Member)?;
            require_role(registry, venue, Role::Venue)?;
            signed_by(member)?;
            let mandate = Mandate { member, venue };
            let in_force = matches!(transaction, Transaction::GrantMandate { .. });
            Change::Mandate(mandate, books.registry_mut().set_mandate(mandate, in_force))
        }
    }))
}

fn require_role(registry: &Registry, party: PartyId, role: Role) -> Result<(), Outcome> {
    require(registry.has_role(party, role), Outcome::UnknownParty)
}

fn next_id(taken: u64) -> Result<u64, Outcome> {
    require(taken < MAX_IDS, Outcome::LedgerFull).map(|()| taken)
}
