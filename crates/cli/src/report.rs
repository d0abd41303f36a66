//! Results and accounts as commands print them. `tallyrun verify` reads the JSON back.

use std::collections::BTreeSet;

use serde::Serialize;
use tallyrun_client::Verdict;
use tallyrun_protocol::{
    Account, AccountId, Appointment, AssetId, CertifiedAccount, CertifiedResult, ConsentRule,
    Digest, Envelope, Height, Holding, Outcome, Timestamp, Transaction, api::Problem,
};

use crate::{
    assets::Assets,
    clearing,
    cover::words,
    govern, instructions,
    once::FirstUse,
    output::{Exit, witnesses},
    session::Session,
};

#[derive(Serialize)]
pub(crate) struct EnvelopeReport {
    id: Digest,
    fate: &'static str,
    #[serde(flatten)]
    summary: Option<Summary>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refusal: Option<Problem>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expiry: Option<Timestamp>,
    #[serde(skip_serializing_if = "Option::is_none")]
    envelope: Option<Envelope>,
    /// The ids of the envelope's instructions, in order.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    instructions: Vec<Digest>,
    /// Those of the nets that it books into.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    nets: Vec<Digest>,
    /// If it has an id, and did not run this time.
    #[serde(skip_serializing_if = "Option::is_none")]
    first_use: Option<FirstUse>,
    #[serde(flatten)]
    verdict: Verdict,
}

/// What a script wants to know of a certified result, without digging through its proof.
#[derive(Serialize)]
struct Summary {
    height: Height,
    first_index: u32,
    outcomes: Vec<Outcome>,
    created: Vec<u64>,
}

impl EnvelopeReport {
    pub(crate) fn of(envelope: Envelope, verdict: Verdict) -> Self {
        let report = Self::of_id(envelope.id(), verdict);
        // A result's proof says nothing about the expiry, and nobody needs it any more.
        let expiry = report.summary.is_none().then_some(envelope.content().expiry);
        let instructions =
            envelope.content().entries.iter().filter_map(instructions::id_of).collect();
        let nets = Vec::from_iter(envelope.content().entries.iter().filter_map(|entry| {
            match &entry.transaction {
                Transaction::Book(booking) => Some(booking.net()),
                _ => None,
            }
        }));
        Self { expiry, envelope: Some(envelope), instructions, nets, ..report }
    }

    /// The same, and for a group that its id kept from running, what became of it the first time.
    pub(crate) async fn in_full(envelope: Envelope, verdict: Verdict, session: &Session) -> Self {
        let first_use = match &verdict {
            Verdict::Certified(certified) => FirstUse::of(&envelope, certified, session).await,
            Verdict::Expired(_) | Verdict::Unknown { .. } => None,
        };
        Self { first_use, ..Self::of(envelope, verdict) }
    }

    pub(crate) fn of_id(id: Digest, verdict: Verdict) -> Self {
        let (fate, summary) = match &verdict {
            Verdict::Certified(certified) => {
                let result = &certified.result;
                let summary = Summary {
                    height: certified.height(),
                    first_index: result.first_index,
                    outcomes: result.outcomes.clone(),
                    created: result.created.clone(),
                };
                ("certified", Some(summary))
            }
            Verdict::Expired(_) => ("expired", None),
            Verdict::Unknown { .. } => ("unknown", None),
        };
        let refusal = match &verdict {
            Verdict::Unknown { refusal, .. } => refusal.clone(),
            _ => None,
        };
        let (expiry, envelope, instructions) = (None, None, Vec::new());
        Self {
            id,
            fate,
            summary,
            refusal,
            expiry,
            envelope,
            instructions,
            nets: Vec::new(),
            first_use: None,
            verdict,
        }
    }

    pub(crate) fn exit(&self) -> Exit {
        if let Some(first_use) = &self.first_use {
            return first_use.exit();
        }
        match &self.verdict {
            Verdict::Certified(certified) => {
                let failed = certified.result.outcomes.iter().any(|outcome| outcome.is_failure());
                if failed { Exit::NotSettled } else { Exit::Done }
            }
            Verdict::Expired(_) => Exit::Expired,
            Verdict::Unknown { .. } => Exit::NotKnown,
        }
    }

    pub(crate) fn text(&self, assets: &Assets) -> String {
        let advice = match self.envelope {
            Some(_) => format!("Before you pay again, ask:\n  tallyrun result {}", self.id),
            None => "An id alone cannot prove an expiry: ask where the envelope was sent.".into(),
        };
        let advice = format!("It may have settled, or may yet. {advice}");
        match &self.verdict {
            Verdict::Certified(certified) => self.certified_text(certified, assets),
            Verdict::Expired(statements) => {
                format!("expired: {} validators attest that it can never commit", statements.len())
            }
            Verdict::Unknown { refusal, last_failure } => {
                format!("{}\n{advice}", not_known(refusal.as_ref(), last_failure.as_deref()))
            }
        }
    }

    fn certified_text(&self, certified: &CertifiedResult, assets: &Assets) -> String {
        let result = &certified.result;
        let mut lines = Vec::new();
        for (position, outcome) in result.outcomes.iter().enumerate() {
            let index = result.first_index as usize + position;
            let entries = self.envelope.as_ref().map(|envelope| &envelope.content().entries);
            lines.push(match entries.and_then(|entries| entries.get(position)) {
                // The outcomes of what it guards say all.
                Some(entry) if entry.transaction.once().is_some() => continue,
                // To a back office, "settled" is the opposite of what these bring about.
                Some(entry) if *outcome == Outcome::Settled && ends_a_trade(&entry.transaction) => {
                    format!("done: {}", describe(&entry.transaction, assets))
                }
                Some(entry) => format!("{outcome}: {}", describe(&entry.transaction, assets)),
                None => format!("{outcome}: transaction {index} of the block"),
            });
        }
        let advice = BTreeSet::from_iter(result.outcomes.iter().copied().filter_map(words::advice));
        lines.extend(advice.into_iter().map(|advice| format!("  {advice}")));
        let mut created = result.created.iter();
        if self.envelope.as_ref().is_some_and(|envelope| envelope.content().turn().is_some()) {
            let previous = created.next().filter(|&&height| height > 0);
            lines
                .extend(previous.map(|height| format!("  the turn before was at height {height}")));
        }
        lines.extend(created.map(|id| format!("  new id {id}")));
        lines.extend(self.instructions.iter().map(|id| format!("  instruction {id}")));
        lines.extend(self.nets.iter().map(|id| format!("  obligation {id}")));
        let (height, index) = (certified.height(), result.first_index);
        lines.push(format!("  height {height}, index {index}, {}", witnesses(&certified.proof)));
        lines.extend(self.first_use.as_ref().map(FirstUse::text));
        lines.join("\n")
    }
}

pub(crate) fn ends_a_trade(transaction: &Transaction) -> bool {
    matches!(transaction, Transaction::Cancel(_) | Transaction::Waive(_) | Transaction::Withhold(_))
}

pub(crate) fn not_known(refusal: Option<&Problem>, last_failure: Option<&str>) -> String {
    match (refusal, last_failure) {
        (Some(problem), _) => format!("not known yet: validators refuse it ({problem})"),
        (None, Some(failure)) => format!("not known yet (last: {failure})"),
        (None, None) => "not known yet".into(),
    }
}

#[derive(Serialize)]
pub(crate) struct AccountReport {
    id: AccountId,
    height: Height,
    account: Option<Account>,
    #[serde(flatten)]
    certified: CertifiedAccount,
}

impl AccountReport {
    pub(crate) fn of(certified: CertifiedAccount) -> Self {
        let (id, account) = (certified.state.id, certified.state.account.clone());
        Self { id, height: certified.height(), account, certified }
    }

    pub(crate) fn text(&self, assets: &Assets) -> String {
        let Self { id, height, account, certified } = self;
        let proof = format!("at height {height}, {}", witnesses(&certified.proof));
        let Some(account @ Account { member, frozen, needs_consent, holdings, .. }) = account
        else {
            return format!("there is no account {id} {proof}");
        };
        let flags = match (frozen, needs_consent) {
            (true, true) => ", frozen, deliveries need consent,",
            (true, false) => ", frozen,",
            (false, true) => ", deliveries need consent,",
            (false, false) => "",
        };
        let mut lines = vec![format!("account {id} of {}{flags} {proof}", assets.member(*member))];
        lines.extend(holdings.iter().map(
            |&Holding { asset, amount }| match account.on_hold(asset) {
                0 => format!("  {}", assets.show(asset, amount)),
                held => format!(
                    "  {}, of which {} held",
                    assets.show(asset, amount),
                    assets.show(asset, held)
                ),
            },
        ));
        if holdings.is_empty() {
            lines.push("  empty".into());
        }
        lines.join("\n")
    }
}

pub(crate) fn describe(transaction: &Transaction, assets: &Assets) -> String {
    use Transaction::*;
    match *transaction {
        Transfer { from, to, asset, quantity } => {
            format!("{} from account {from} to account {to}", assets.show(asset, quantity))
        }
        Trade { from, to, asset, quantity, cash } => format!(
            "{} from account {from} to account {to} against {}",
            assets.show(asset, quantity),
            assets.show(AssetId::CASH, cash)
        ),
        Sweep { from, to, asset } => {
            format!("all {} from account {from} to account {to}", assets.name(asset))
        }
        Instruct(ref instruction) => instructions::describe(instruction, None, assets),
        InstructDated(ref side) => {
            instructions::describe(&side.instruction, Some(&side.dated), assets)
        }
        Book(ref booking) => clearing::describe_booking(booking, assets),
        Settle(ref set) => clearing::describe_set(set),
        Waive(ref waiver) => clearing::describe_waiver(waiver),
        Withhold(ref withholding) => {
            let verb = if withholding.on { "withhold" } else { "release" };
            format!(
                "{verb} obligation {} for {}",
                withholding.obligation,
                assets.member(withholding.member)
            )
        }
        Turn(ref turn) => format!(
            "take the turn after {} in the series {:?} of party {}, with a note of {} bytes",
            turn.after,
            turn.name,
            turn.party,
            turn.note.0.len()
        ),
        Once(ref once) => format!(
            "only if party {} has not used the id {:?}, and no later than {}",
            once.party,
            once.id,
            instructions::show_time(once.until)
        ),
        Line(ref terms) => words::line(terms, assets),
        RequireLines(rule) => words::line_rule(rule, assets),
        AppointPoster(appointment) => words::poster(appointment, assets),
        Prices(ref update) => words::prices(update, assets),
        Pledge(ref pledge) => words::pledge(pledge, assets),
        Release(ref release) => words::release(release, assets),
        RequireConsent(ConsentRule { account, on: true }) => {
            format!("let account {account} take only the deliveries that its member signs")
        }
        RequireConsent(ConsentRule { account, on: false }) => {
            format!("let account {account} take deliveries from anybody")
        }
        Appoint(appointment @ Appointment { member, venue, .. }) => {
            format!(
                "let venue {venue} {} for member {member}",
                clearing::describe_powers(appointment, assets)
            )
        }
        Cancel(ref it) => format!(
            "cancel the instruction of {} for trade {:?} with {}",
            assets.member(it.member),
            it.trade,
            assets.member(it.counterparty)
        ),
        OpenAccount { member } => format!("open an account for member {member}"),
        Freeze { account } => format!("freeze account {account}"),
        Unfreeze { account } => format!("unfreeze account {account}"),
        CreateAsset { issuer, symbol, decimals } => {
            format!("create {symbol} with {decimals} decimals for issuer {issuer}")
        }
        Issue { to, asset, quantity } => {
            format!("issue {} to account {to}", assets.show(asset, quantity))
        }
        Redeem { from, asset, quantity } => {
            format!("redeem {} from account {from}", assets.show(asset, quantity))
        }
        Propose { ref decision } => format!("propose to {}", govern::describe(decision, assets)),
        Approve { motion, ref decision } => {
            format!("approve motion {motion}, to {}", govern::describe(decision, assets))
        }
        ReplaceCredentials { validator, ref credentials } => {
            let seat = assets.seat(validator);
            format!("give seat {seat} {}", govern::describe_credentials(credentials))
        }
        DeclareProtocol { validator, protocol } => {
            format!("declare that validator {validator} supports protocol version {protocol}")
        }
        Withdraw { motion } => format!("withdraw the approval of motion {motion}"),
        RotateKey { party, ref key } => format!("give party {party} the key {}", key.key),
        SetRecoveryKey { party, ref key } => {
            format!("give party {party} the recovery key {}", key.key)
        }
        GrantMandate { member, venue, ref limits } => {
            let cash =
                limits.cash_per_day.map_or("any cash".into(), |it| assets.show(AssetId::CASH, it));
            let units = limits.units_per_day.map_or("any".into(), |it| it.to_string());
            let until = limits.until.map_or("it is revoked".into(), instructions::show_time);
            format!(
                "let venue {venue} trade for member {member}, for {cash} and {units} units of \
                 securities a day, until {until}"
            )
        }
        RevokeMandate { member, venue } => {
            format!("stop venue {venue} trading for member {member}")
        }
    }
}
