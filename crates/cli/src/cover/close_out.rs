//! `tallyrun close-out`.

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tallyrun_protocol::{
    AccountId, Line, Mark, NewMark, Obligation, PartyId, PledgeRelease, Pledged, Transaction,
    Waiver,
};

use super::{Sending, into_envelopes, require_lines};
use crate::{
    assets::Assets,
    obligations,
    output::{self, Exit, Output},
    parties::Party,
    premises::mark_of,
    session::Session,
};

/// As the survivor of a close-out: end all obligations with the defaulter, and take the pledges between you
///
/// The governors must have decided on it. Your notices then prove what each obligation was. A net that is still
/// open ends on its date. If the command is interrupted, run it again.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyrun govern close-out --defaulter alder --survivor house --key chair.key
  tallyrun close-out --member house --against alder --into 900 --key house.key")]
pub(crate) struct Args {
    /// Your own name or id
    #[arg(long)]
    member: Party,
    /// The defaulter's
    #[arg(long, value_name = "MEMBER")]
    against: Party,
    /// Your account that takes the defaulter's pledges. Your own pledges stay where they lie
    #[arg(long, value_name = "ACCOUNT")]
    into: AccountId,
    #[command(flatten)]
    sending: Sending,
}

pub(super) async fn run(args: Args, output: Output) -> Result<Exit> {
    let session = args.sending.open()?;
    require_lines(&session).await?;
    let resolve =
        async |assets: &Assets| Ok([assets.party(args.member)?, assets.party(args.against)?]);
    let (assets, [survivor, defaulter]) = Assets::naming(&session, resolve).await?;
    let account = session.account(args.into).await?.state.account;
    ensure!(
        account.is_some_and(|account| account.member == survivor),
        "--into: account {} does not belong to {}",
        args.into,
        assets.member(survivor)
    );
    let (given, taken) = tokio::try_join!(
        proven_line(survivor, defaulter, &session),
        proven_line(defaulter, survivor, &session)
    )?;
    // Of a house and its member, the member has the shorter list.
    let listed_for = if given.is_some() { defaulter } else { survivor };
    let lines = Vec::from_iter(given.into_iter().chain(taken));
    ensure!(
        lines.iter().any(|line| line.survivor == Some(survivor)),
        "{} is not the survivor of a close-out with {}. Either that is over, or the governors have yet to \
         decide on it with `tallyrun govern close-out`",
        assets.member(survivor),
        assets.member(defaulter)
    );

    let owed = session.client.agreed_obligations_of(listed_for, session.timeout).await;
    let owed = owed.context("cannot list the obligations; see `tallyrun status`")?;
    let is_to_end = |owed: &Obligation| {
        let members = owed.sides().map(|side| side.member);
        let is_between = members.contains(&survivor) && members.contains(&defaulter);
        let ends_by_itself = owed.trade.is_none()
            && owed.due_since.is_none()
            && mark_of(owed, survivor) != Mark::None;
        is_between && !ends_by_itself
    };
    let mut transactions = Vec::new();
    for owed in owed.iter().map(|listed| listed.obligation).filter(is_to_end) {
        let (name, debts) =
            (obligations::name(&owed, &assets), obligations::describe(&owed, &assets));
        output::note(format!("to end: {name}; {debts}"));
        let waiver = Waiver { member: survivor, obligation: owed.id, mark: NewMark::Stopped };
        transactions.push(Transaction::Waive(waiver.into()));
    }
    for line in &lines {
        transactions.extend(line.pledges.iter().map(|&Pledged { asset, account, quantity }| {
            let to = if line.debtor == survivor { account } else { args.into };
            let release = PledgeRelease { account, creditor: line.creditor, asset, quantity, to };
            Transaction::Release(release.into())
        }));
    }
    if transactions.is_empty() {
        let text = "nothing is left to send: the nets that remain end on their dates";
        output.print(&json!({ "sent": false }), text);
        return Ok(Exit::Done);
    }
    args.sending.send(into_envelopes(transactions), &session, &assets, output).await
}

async fn proven_line(
    creditor: PartyId,
    debtor: PartyId,
    session: &Session,
) -> Result<Option<Line>> {
    let read = session.client.line(creditor, debtor, session.timeout).await;
    Ok(read.context("cannot read the line; see `tallyrun status`")?.line)
}
