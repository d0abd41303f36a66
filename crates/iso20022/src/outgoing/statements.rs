//! semt.002 and semt.017: an account's securities at a time, and their postings up to it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::Deserialize;
use tallyrun_protocol::{AccountId, AssetId, Digest, Height, Reference, Side, Timestamp, TradeId};

use super::{
    Outbox, Source,
    directory::Directory,
    xml::{Message, Xml, show},
};
use crate::Error;

/// A page then has up to some 5 MB.
const PAGE_LINES: usize = 5_000;
const ACCOUNTS_AT_ONCE: usize = 1_000;

/// Both ends count, by block time.
#[derive(Clone, Copy, Default)]
pub struct Period {
    /// By default the start of the last day, UTC, or of the export.
    pub from: Option<Timestamp>,
    /// By default the time of the export's last block.
    pub until: Option<Timestamp>,
}

#[derive(Deserialize)]
struct Account {
    id: AccountId,
}

#[derive(Deserialize)]
struct Holding {
    account: AccountId,
    asset: AssetId,
    amount: i128,
}

#[derive(Deserialize)]
struct Posting {
    account: AccountId,
    height: Height,
    index: u32,
    time: Timestamp,
    reference: Option<Reference>,
    trade: Option<TradeId>,
    /// It tells the legs of one `settle` apart.
    obligation: Option<Digest>,
    /// That obligation's, whose symbol need not be a currency's code.
    currency: Option<AssetId>,
    asset: AssetId,
    amount: i128,
}

/// A posting of a security, with the cash that moved against it and the balance that it left.
struct Line<'a> {
    posting: &'a Posting,
    cash: Option<&'a Posting>,
    balance: i128,
}

struct Statement<'a> {
    account: AccountId,
    from: Timestamp,
    until: Timestamp,
    directory: &'a Directory<'a>,
}

impl Source<'_> {
    /// For these accounts, or with none for all of the member's. Returns how many messages there were of each kind.
    pub async fn state(
        &self,
        accounts: &[AccountId],
        period: Period,
        mut outbox: Outbox,
    ) -> Result<BTreeMap<&'static str, usize>, Error> {
        let (from, until) = self.bounds(period)?;
        let directory = &Directory::load(self).await?;
        let query = format!("SELECT id FROM accounts WHERE member = {} ORDER BY id", self.member);
        let own = self.export.rows::<Account>(&query).await?;
        let mut own = Vec::from_iter(own.into_iter().map(|account| account.id));
        if let Some(&other) = accounts.iter().find(|account| own.binary_search(account).is_err()) {
            return Err(Error::Account(other));
        }
        own.retain(|account| accounts.is_empty() || accounts.contains(account));
        for some in own.chunks(ACCOUNTS_AT_ONCE) {
            let (holdings, postings) = self.books(some, from, until).await?;
            let assets =
                holdings.iter().map(|it| it.asset).chain(postings.iter().map(|it| it.asset));
            BTreeSet::from_iter(assets).into_iter().try_for_each(|it| directory.check_kind(it))?;
            let mut holdings = &holdings[..];
            let mut postings = &postings[..];
            for &account in some {
                let statement = Statement { account, from, until, directory };
                let closing = take_while(&mut holdings, |holding| holding.account == account);
                let moved = take_while(&mut postings, |posting| posting.account == account);
                statement.holdings(closing, &mut outbox)?;
                statement.postings(closing, moved, &mut outbox)?;
            }
        }
        outbox.commit("statements", &until)
    }

    /// A statement of a time that the export has not reached, or that is before its opening, would be false.
    fn bounds(&self, period: Period) -> Result<(Timestamp, Timestamp), Error> {
        if self.export.end.height == Height(0) {
            return Err(Error::Period("the export has no block yet".into()));
        }
        let (opening, reached) = (self.export.opening, self.export.end.time);
        let earliest = opening.time + 1;
        let until = period.until.unwrap_or(reached);
        let from =
            period.from.unwrap_or(Timestamp(until.0 - until.0 % Timestamp::DAY_MS).max(earliest));
        let fault = if until > reached {
            format!(
                "the export has got only to {}; let it catch up, or end the period earlier",
                show(reached)
            )
        } else if until < earliest || from < earliest && opening.height > Height(0) {
            format!("the export has no postings from before {}", show(earliest))
        } else if until < from {
            "the period ends before it begins".into()
        } else {
            return Ok((from, until));
        };
        Err(Error::Period(fault))
    }

    /// Both by account.
    async fn books(
        &self,
        accounts: &[AccountId],
        from: Timestamp,
        until: Timestamp,
    ) -> Result<(Vec<Holding>, Vec<Posting>), Error> {
        let accounts = Vec::from_iter(accounts.iter().map(AccountId::to_string)).join(",");
        let [from, until] = [from, until].map(show);
        let holdings = format!(
            "SELECT account, asset, amount FROM balances_at('{until}')
             WHERE account IN ({accounts}) AND amount <> 0 ORDER BY account, asset"
        );
        let columns = "account, height, index, (extract(epoch FROM time) * 1000)::bigint AS time, reference, trade, asset, amount";
        let condition = format!("account IN ({accounts}) AND time BETWEEN '{from}' AND '{until}'");
        let postings = format!(
            "SELECT {columns}, NULL AS obligation, NULL::bigint AS currency
             FROM postings WHERE {condition} AND kind <> 'settle'
             UNION ALL
             SELECT {columns}, encode(obligation, 'hex'),
                    (SELECT currency FROM written_obligations WHERE id = obligation)
             FROM leg_postings WHERE {condition}
             ORDER BY account, asset, height, index, amount DESC"
        );
        Ok((self.export.rows(&holdings).await?, self.export.rows(&postings).await?))
    }
}

fn take_while<'a, T>(items: &mut &'a [T], belongs: impl Fn(&T) -> bool) -> &'a [T] {
    let (taken, rest) = items.split_at(items.partition_point(belongs));
    *items = rest;
    taken
}

/// A statement without lines has one page too.
fn pages<T>(lines: &[T]) -> impl Iterator<Item = (impl Fn(&mut Xml), &[T])> {
    let count = lines.len().div_ceil(PAGE_LINES).max(1);
    (1..=count).map(move |number| {
        let pagination = move |xml: &mut Xml| {
            xml.text("PgNb", number);
            xml.text("LastPgInd", number == count);
        };
        (pagination, lines.chunks(PAGE_LINES).nth(number - 1).unwrap_or_default())
    })
}

impl Statement<'_> {
    fn holdings(&self, holdings: &[Holding], outbox: &mut Outbox) -> Result<(), Error> {
        let directory = self.directory;
        let securities =
            Vec::from_iter(holdings.iter().filter(|holding| directory.is_security(holding.asset)));
        for (pagination, page) in pages(&securities) {
            outbox.add(&Message::new("semt.002.001.11", "SctiesBalCtdyRpt", |xml| {
                xml.within("Pgntn", pagination);
                xml.within("StmtGnlDtls", |xml| {
                    xml.text("StmtDtTm/DtTm", show(self.until));
                    general_details(xml, !page.is_empty());
                });
                directory.account(xml, self.account);
                for holding in page {
                    xml.within("BalForAcct", |xml| {
                        directory.security(xml, holding.asset);
                        self.balance(
                            xml,
                            ["AggtBal", "Qty/Qty/Qty"],
                            holding.asset,
                            holding.amount,
                        );
                    });
                }
            }))?;
        }
        Ok(())
    }

    fn postings(
        &self,
        closing: &[Holding],
        postings: &[Posting],
        outbox: &mut Outbox,
    ) -> Result<(), Error> {
        let lines = self.lines(closing, postings);
        let mut written = 0;
        for (pagination, page) in pages(&lines) {
            outbox.add(&Message::new("semt.017.001.12", "SctiesTxPstngRpt", |xml| {
                xml.within("Pgntn", pagination);
                xml.within("StmtGnlDtls", |xml| {
                    xml.within("StmtPrd/FrDtTmToDtTm", |xml| {
                        xml.text("FrDtTm", show(self.from));
                        xml.text("ToDtTm", show(self.until));
                    });
                    general_details(xml, !page.is_empty());
                });
                self.directory.account(xml, self.account);
                for run in page.chunk_by(|line, next| line.posting.asset == next.posting.asset) {
                    let is_same = |line: &Line| line.posting.asset == run[0].posting.asset;
                    let has_begun = lines[..written].last().is_some_and(is_same);
                    written += run.len();
                    let goes_on = lines.get(written).is_some_and(is_same);
                    xml.within("FinInstrmDtls", |xml| self.security(xml, run, has_begun, goes_on));
                }
            }))?;
        }
        Ok(())
    }

    fn lines<'a>(&self, closing: &[Holding], postings: &'a [Posting]) -> Vec<Line<'a>> {
        let leg = |posting: &'a Posting| (posting.height, posting.index, &posting.obligation);
        let is_security = |posting: &&Posting| self.directory.is_security(posting.asset);
        let cash = postings.iter().filter(|it| it.currency == Some(it.asset) || !is_security(it));
        let cash: HashMap<_, _> = cash.map(|posting| (leg(posting), posting)).collect();
        let mut balances: HashMap<_, _> =
            closing.iter().map(|holding| (holding.asset, holding.amount)).collect();
        let mut lines = Vec::new();
        for posting in postings.iter().filter(is_security).rev() {
            let balance = balances.entry(posting.asset).or_default();
            let cash = cash.get(&leg(posting)).copied().filter(|cash| cash.asset != posting.asset);
            lines.push(Line { posting, cash, balance: *balance });
            *balance -= posting.amount;
        }
        lines.reverse();
        lines
    }

    /// The lines of one security on one page.
    fn security(&self, xml: &mut Xml, lines: &[Line], has_begun: bool, goes_on: bool) {
        let directory = self.directory;
        let asset = lines[0].posting.asset;
        directory.security(xml, asset);
        let opening = if has_begun { "OpngBal/Intrmy/Qty" } else { "OpngBal/Frst/Qty" };
        self.balance(xml, ["OpngBal", opening], asset, lines[0].balance - lines[0].posting.amount);
        let closing = if goes_on { "ClsgBal/Intrmy/Qty" } else { "ClsgBal/Fnl/Qty" };
        self.balance(xml, ["ClsgBal", closing], asset, lines[lines.len() - 1].balance);
        for &Line { posting, cash, .. } in lines {
            xml.within("Tx", |xml| {
                xml.reference("AcctOwnrTxId", posting.reference);
                xml.text("AcctSvcrTxId", format!("{}-{}", posting.height, posting.index));
                xml.obligation(posting.obligation);
                xml.optional("TradId", posting.trade);
                xml.within("TxDtls", |xml| {
                    xml.text("TxActvty/Cd", "SETT");
                    xml.movement(
                        if posting.amount < 0 { Side::Deliver } else { Side::Receive },
                        cash.is_some(),
                    );
                    directory.quantity(xml, "PstngQty/Qty", asset, posting.amount);
                    if let Some(cash) = cash {
                        directory.cash(xml, ["PstngAmt", "CdtDbt"], cash.asset, cash.amount);
                    }
                    xml.text("FctvSttlmDt/DtTm", show(posting.time));
                    xml.optional(
                        "TxAddtlDtls",
                        cash.and_then(|cash| directory.cash_in_words(cash.asset, cash.amount)),
                    );
                });
            });
        }
    }

    fn balance(&self, xml: &mut Xml, [name, path]: [&str; 2], asset: AssetId, amount: i128) {
        xml.within(name, |xml| {
            xml.text("ShrtLngInd", if amount < 0 { "SHOR" } else { "LONG" });
            self.directory.quantity(xml, path, asset, amount);
        });
    }
}

fn general_details(xml: &mut Xml, has_lines: bool) {
    xml.text("Frqcy/Cd", "ADHO");
    xml.text("UpdTp/Cd", "COMP");
    xml.text("StmtBsis/Cd", "SETT");
    xml.text("ActvtyInd", has_lines);
    xml.text("SubAcctInd", false);
}
