//! What a run of blocks does to the tables of lines, prices, pledges and close-outs.
//!
//! No transaction or event says that a close-out is over: it is when a block leaves the two members without an
//! obligation or a pledge. So the run is written in stretches, and one ends with each block that may have done that.

use std::{collections::BTreeMap, fmt::Write, mem::take};

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use serde_json::{Value, json};
use tallyrun_protocol::{
    AccountId, AssetId, Checkpoint, CreditorTerms, Decision, LineFilter, PartyId, Quote,
    Transaction,
};
use tallyrun_state::State;

use super::{Kept, Obligations, Row, upsert::upsert_by};
use crate::{
    Error,
    cells::Time,
    database::{self, bigint, copy},
};

/// The table `owners` has a row for so many accounts.
const OWNERS_PER_PAGE: u64 = 256;

const REPLACE_CLOSE_OUT: &str = "
    WITH replaced AS (
        UPDATE close_outs SET end_height = $3, end_time = $4::text::timestamptz
        WHERE end_height IS NULL AND (defaulter, survivor) IN (($1, $2), ($2, $1)))
    INSERT INTO close_outs (defaulter, survivor, height, time) VALUES ($1, $2, $3, $4::text::timestamptz)";

/// An account whose member is not known could be the other's.
const END_CLOSE_OUTS: &str = "
    WITH ended AS (
        UPDATE close_outs SET end_height = $1, end_time = $2::text::timestamptz
        WHERE end_height IS NULL AND NOT EXISTS (
            SELECT FROM (SELECT creditor, debtor FROM pledges
                         UNION ALL SELECT creditor, debtor FROM standing_legs) AS standing
            WHERE (creditor, coalesce(debtor, defaulter)) = (survivor, defaulter)
               OR (creditor, coalesce(debtor, survivor)) = (defaulter, survivor))
        RETURNING defaulter, survivor)
    DELETE FROM written_lines USING ended
    WHERE (creditor, debtor) IN ((defaulter, survivor), (survivor, defaulter))";

/// The last value of all that a stretch has set.
#[derive(Default)]
pub(crate) struct Cover {
    /// By the assignments that update a row of `creditors`. The other terms are the default.
    terms: BTreeMap<&'static str, HashMap<PartyId, CreditorTerms>>,
    quotes: HashMap<(PartyId, AssetId), Option<Quote>>,
    credits: HashMap<(PartyId, PartyId), Option<i128>>,
    /// What it has added for a creditor.
    pledges: HashMap<(AccountId, AssetId, PartyId), i128>,
    /// The defaulter and the survivor of each decision in its last block.
    decided: Vec<[PartyId; 2]>,
    /// For one member's part, everybody's new accounts. Their ids are consecutive.
    opened: Vec<(u64, PartyId)>,
}

/// Writes the obligations too, since the end of a close-out depends on them.
pub(super) async fn write(sql: &database::Transaction<'_>, run: &[Kept]) -> Result<(), Error> {
    let lasting = "SELECT defaulter, survivor FROM close_outs WHERE end_height IS NULL";
    let lasting = sql.query(lasting, &[]).await?;
    let member = |row: &tokio_postgres::Row, at| PartyId(row.get::<_, i64>(at).cast_unsigned());
    let mut closed_out = Vec::from_iter(lasting.iter().map(|row| [member(row, 0), member(row, 1)]));
    let (mut obligations, mut cover) = (Obligations::default(), Cover::default());
    for kept in run {
        obligations.add(kept);
        cover.add(kept);
        let decided = take(&mut cover.decided);
        if decided.is_empty() && !may_end_one(kept, &closed_out) {
            continue;
        }
        take(&mut obligations).write(sql).await?;
        take(&mut cover).write(sql).await?;
        write_close_outs(sql, &decided, kept.block.proof.checkpoint()).await?;
        closed_out.extend(decided);
    }
    obligations.write(sql).await?;
    cover.write(sql).await
}

fn may_end_one(kept: &Kept, closed_out: &[[PartyId; 2]]) -> bool {
    if closed_out.is_empty() {
        return false;
    }
    let pairs = HashSet::from_iter(
        closed_out.iter().flat_map(|&[one, other]| [[one, other], [other, one]]),
    );
    let releases = |row: Row| matches!(&row.entry.transaction, Transaction::Release(it) if closed_out.as_flattened().contains(&it.creditor));
    let mut changes = kept.events().filter_map(|(_, event)| event.obligation());
    changes.any(|(change, owed)| {
        change.ends(owed) && pairs.contains(&owed.sides().map(|side| side.member))
    }) || kept.rows().filter(Row::is_settled).any(releases)
}

async fn write_close_outs(
    sql: &database::Transaction<'_>,
    decided: &[[PartyId; 2]],
    block: &Checkpoint,
) -> Result<(), Error> {
    let (height, time) = (bigint(block.height.0), Time(block.time).to_string());
    for members in decided {
        let [defaulter, survivor] = members.map(|member| bigint(member.0));
        sql.execute(REPLACE_CLOSE_OUT, &[&defaulter, &survivor, &height, &time]).await?;
    }
    sql.execute(END_CLOSE_OUTS, &[&height, &time]).await?;
    Ok(())
}

impl Cover {
    /// Writes the whole ledger's, or one member's part.
    pub(crate) async fn open(
        sql: &database::Transaction<'_>,
        state: &State,
        member: Option<PartyId>,
    ) -> Result<(), Error> {
        let ledger = &state.registry().cover;
        for (id, _) in ledger.members() {
            let (mut one, list) = (Self::default(), ledger.prices(id));
            *one.terms_of(id, "member = excluded.member") = list.terms;
            one.quotes
                .extend(list.quotes.into_iter().map(|quote| ((id, quote.asset), Some(quote))));
            one.write(sql).await?;
        }
        let mut closed_out = Vec::new();
        let mut filter = LineFilter { member, after: None };
        while let page @ [.., last] = &Vec::from_iter(ledger.lines(filter).take(1_024))[..] {
            let mut some = Self::default();
            for line in page {
                some.credits.insert((line.creditor, line.debtor), line.credit);
                for pledge in &line.pledges {
                    some.pledge(
                        pledge.account,
                        pledge.asset,
                        line.creditor,
                        pledge.quantity.into(),
                    );
                }
                let other =
                    |survivor| if survivor == line.debtor { line.creditor } else { line.debtor };
                closed_out.extend(line.survivor.map(|survivor| (other(survivor), survivor)));
            }
            some.write(sql).await?;
            filter.after = Some((last.creditor, last.debtor));
        }
        closed_out.sort_unstable();
        closed_out.dedup();
        copy(sql, "close_outs (defaulter, survivor)", closed_out, |out, (defaulter, survivor)| {
            writeln!(out, "{defaulter}\t{survivor}")
        })
        .await?;
        if member.is_some() {
            let owners = (0..).map_while(|id| Some((id, state.account(AccountId(id))?.member)));
            write_owners(sql, owners).await?;
        }
        Ok(())
    }

    fn add(&mut self, kept: &Kept) {
        if kept.part.is_some() {
            self.opened.extend(kept.opened_accounts());
        }
        for row in kept.rows().filter(Row::is_settled) {
            #[expect(clippy::wildcard_enum_match_arm, reason = "`Upkeep` names every kind")]
            match &row.entry.transaction {
                Transaction::Line(line) => {
                    self.credits.insert((line.member, line.other), line.credit);
                }
                Transaction::RequireLines(rule) => {
                    let set = "requires_lines = excluded.requires_lines";
                    self.terms_of(rule.member, set).requires_lines = rule.on;
                }
                Transaction::AppointPoster(it) => {
                    self.terms_of(it.member, "poster = excluded.poster").poster = it.poster;
                }
                Transaction::Prices(update) => {
                    let set = "number = excluded.number, good_until = excluded.good_until";
                    let terms = self.terms_of(update.member, set);
                    (terms.number, terms.good_until) = (update.number, update.good_until);
                    let quotes = update.quotes.iter().map(|quote| (quote.asset, Some(*quote)));
                    let changes = quotes.chain(update.remove.iter().map(|&asset| (asset, None)));
                    self.quotes.extend(changes.map(|(asset, it)| ((update.member, asset), it)));
                }
                Transaction::Pledge(it) => {
                    self.pledge(it.account, it.asset, it.creditor, it.quantity.into());
                }
                Transaction::Release(it) => {
                    self.pledge(it.account, it.asset, it.creditor, -i128::from(it.quantity));
                }
                Transaction::Propose { decision } | Transaction::Approve { decision, .. } => {
                    if let Decision::CloseOut { defaulter, survivor } = **decision
                        && (kept.keeps(defaulter) || kept.keeps(survivor))
                    {
                        self.decided.push([defaulter, survivor]);
                    }
                }
                _ => {}
            }
        }
    }

    fn terms_of(&mut self, member: PartyId, assignments: &'static str) -> &mut CreditorTerms {
        self.terms.entry(assignments).or_default().entry(member).or_default()
    }

    fn pledge(&mut self, account: AccountId, asset: AssetId, creditor: PartyId, added: i128) {
        *self.pledges.entry((account, asset, creditor)).or_default() += added;
    }

    async fn write(self, sql: &database::Transaction<'_>) -> Result<(), Error> {
        write_owners(sql, self.opened.into_iter()).await?;
        for (assignments, terms) in self.terms {
            let rows = terms.into_iter().map(creditor);
            upsert_by(sql, "creditors", "member", rows, assignments).await?;
        }
        write_quotes(sql, self.quotes).await?;
        let rows = self.credits.into_iter().map(|((creditor, debtor), credit)| {
            json!({"creditor": creditor, "debtor": debtor, "credit": credit.map(|it| it.to_string())})
        });
        upsert_by(sql, "written_lines", "creditor, debtor", rows, "credit = excluded.credit")
            .await?;
        if self.pledges.is_empty() {
            return Ok(());
        }
        let rows = self.pledges.into_iter().map(|((account, asset, creditor), added)| {
            json!({"account": account, "asset": asset, "creditor": creditor, "quantity": added.to_string()})
        });
        let add = "quantity = stored.quantity + excluded.quantity";
        upsert_by(sql, "written_pledges", "account, asset, creditor", rows, add).await?;
        Ok(sql.batch_execute("DELETE FROM written_pledges WHERE quantity = 0").await?)
    }
}

fn creditor((member, terms): (PartyId, CreditorTerms)) -> Value {
    json!({
        "member": member,
        "requires_lines": terms.requires_lines,
        "poster": terms.poster,
        "number": terms.number,
        "good_until": Time(terms.good_until).to_string(),
    })
}

async fn write_quotes(
    sql: &database::Transaction<'_>,
    quotes: HashMap<(PartyId, AssetId), Option<Quote>>,
) -> Result<(), Error> {
    let rows = quotes.iter().filter_map(|(&(member, _), quote)| {
        let mut row = json!((*quote)?);
        row["member"] = json!(member);
        Some(row)
    });
    let set = "bid = excluded.bid, ask = excluded.ask, pledge_limit = excluded.pledge_limit";
    upsert_by(sql, "prices", "member, asset", rows, set).await?;
    let removed = quotes.iter().filter(|(_, quote)| quote.is_none());
    let (members, assets): (Vec<_>, Vec<_>) =
        removed.map(|((member, asset), _)| (bigint(member.0), bigint(asset.0))).unzip();
    if !members.is_empty() {
        let delete = "DELETE FROM prices WHERE (member, asset) IN (SELECT * FROM unnest($1::bigint[], $2::bigint[]))";
        sql.execute(delete, &[&members, &assets]).await?;
    }
    Ok(())
}

/// The accounts must follow those that the table has, without a gap.
async fn write_owners(
    sql: &database::Transaction<'_>,
    owners: impl Iterator<Item = (u64, PartyId)>,
) -> Result<(), Error> {
    let pages = owners.batching(|owners| {
        let (account, member) = owners.next()?;
        let first = account % OWNERS_PER_PAGE;
        let rest = owners.take((OWNERS_PER_PAGE - 1 - first) as usize).map(|(_, member)| member);
        let members = Vec::from_iter([member].into_iter().chain(rest));
        let last = first + members.len() as u64 - 1;
        let members = format!("[{first}:{last}]={{{}}}", members.iter().join(","));
        Some(json!({"page": account / OWNERS_PER_PAGE, "members": members}))
    });
    upsert_by(sql, "owners", "page", pages, "members = stored.members || excluded.members").await
}
