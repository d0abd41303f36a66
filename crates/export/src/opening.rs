//! Finds where an export stands, or begins one with the ledger as it was at the genesis.

use std::fmt::Write;

use tallyrun_protocol::{AccountId, Asset, Height, Holding, Party, Quotas, Role};
use tallyrun_state::State;
use tokio_postgres::{Client, Transaction};

use crate::{Error, Event, Export, database::copy};

const FORMAT: i32 = 2;
/// Keeps two exporters from both finding the database empty.
const LOCK: &str = "SELECT pg_advisory_xact_lock(hashtext('tallyrun export'))";
/// Built after the load, which is several times faster than during it.
const INDEXES: &str = "ALTER TABLE accounts ADD PRIMARY KEY (id);
                       CREATE INDEX ON accounts (member);
                       ALTER TABLE folded ADD PRIMARY KEY (account, asset);
                       ANALYZE accounts, folded, assets, shards";

/// Returns the height that the database is at.
pub(crate) async fn resume(
    connection: &mut Client,
    export: &Export<'_>,
    on_event: &mut impl FnMut(Event),
) -> Result<Height, Error> {
    let network = export.genesis.network().to_string();
    let transaction = connection.transaction().await?;
    transaction.batch_execute(LOCK).await?;
    if transaction.query_one("SELECT to_regclass('progress') IS NULL", &[]).await?.try_get(0)? {
        on_event(Event::Opening);
        open(&transaction, export).await?;
        let begin = "INSERT INTO progress (format, network, height) VALUES ($1, $2, 0)";
        transaction.execute(begin, &[&FORMAT, &network]).await?;
    }
    let row = transaction.query_one("SELECT format, network, height FROM progress", &[]).await?;
    transaction.commit().await?;
    match (row.try_get(0)?, row.try_get::<_, &str>(1)?, row.try_get::<_, i64>(2)?) {
        (FORMAT, theirs, height) if theirs == network => Ok(Height(height.cast_unsigned())),
        (FORMAT, ..) => Err(Error::OtherNetwork),
        (format, ..) => Err(Error::Format(format)),
    }
}

async fn open(transaction: &Transaction<'_>, export: &Export<'_>) -> Result<(), Error> {
    let genesis = export.genesis;
    // As a validator builds it, which also checks the file of balances against the genesis.
    let state = State::genesis(genesis, export.balances)?;
    let accounts = || (0..).map_while(|id| Some((id, state.account(AccountId(id))?)));

    transaction.batch_execute(include_str!("schema.sql")).await?;
    let Quotas { accounts: max_accounts, holdings, assets, instructions, bytes_per_day } =
        genesis.quotas;
    let defaults = format!(
        "ALTER TABLE parties ALTER max_accounts SET DEFAULT {max_accounts}, \
         ALTER max_holdings SET DEFAULT {holdings}, ALTER max_assets SET DEFAULT {assets}, \
         ALTER max_instructions SET DEFAULT {instructions}, \
         ALTER max_bytes_per_day SET DEFAULT {bytes_per_day}"
    );
    transaction.batch_execute(&defaults).await?;
    copy(
        transaction,
        "parties (id, role, key)",
        genesis.parties.iter().zip(0..),
        |out, (party, id): (_, u64)| {
            let Party { role, key } = party;
            writeln!(out, "{id}\t{}\t{key}", role_name(*role))
        },
    )
    .await?;
    copy(transaction, "assets", genesis.assets.iter().zip(0..), |out, (asset, id): (_, u64)| {
        let Asset { symbol, decimals, issuer } = asset;
        writeln!(out, "{id}\t{symbol}\t{decimals}\t{issuer}")
    })
    .await?;
    copy(transaction, "accounts (id, member)", accounts(), |out, (id, account)| {
        writeln!(out, "{id}\t{}", account.member)
    })
    .await?;
    copy(transaction, "folded", accounts(), |out, (id, account)| {
        let row = |&Holding { asset, amount }| writeln!(out, "{id}\t{asset}\t{amount}\t{amount}");
        account.holdings.iter().try_for_each(row)
    })
    .await?;
    Ok(transaction.batch_execute(INDEXES).await?)
}

pub(crate) fn role_name(role: Role) -> &'static str {
    match role {
        Role::Member => "member",
        Role::Venue => "venue",
        Role::Issuer => "issuer",
    }
}
