//! What a member is told with proof: the ends of its instructions, and the events of its obligations.

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::json;
use tallyrun_client::{Failure, ReadError};
use tallyrun_protocol::{
    CertifiedNotice, Change, DatedEnd, Digest, End, Ending, Event, Height, Obligation, PartyId,
    Posting, What,
    api::{Code, PartyStatus, Problem},
};

use crate::{
    assets::Assets,
    instructions::describe_kept,
    obligations,
    output::{self, Exit, Output, witnesses},
    parties::Party,
    session::{Connection, Session},
};

/// Show how a member's instructions ended and what became of its obligations, in order and with proof
///
/// With --json each is a line that `tallyrun verify` takes.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The member's name or id
    member: Party,
    /// The number of the first notice. A member's first is 0
    #[arg(long, default_value_t = 0, value_name = "NUMBER")]
    from: u64,
    /// Only what concerns this instruction or this obligation
    #[arg(long)]
    id: Option<Digest>,
    /// Go on waiting for more. Otherwise it ends with the last that one validator knows of
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(mut args: Args, output: Output) -> Result<()> {
    if args.follow {
        // It waits for whatever is missing, so it can begin while the network is stalled.
        args.connection.accept_any_age();
    }
    let session = args.connection.open()?;
    let (member, assets) = (args.member.id(&session).await?, Assets::current(&session).await);
    let parties =
        session.client.list::<Vec<PartyStatus>>("/v1/parties", session.timeout).await?.list;
    let party = usize::try_from(member.0).ok().and_then(|place| parties.get(place));
    let count = party.with_context(|| format!("there is no party {member}"))?.notices;
    let (mut follower, mut next) = (session.client.notices(member, args.from), args.from);
    while (args.follow || next < count) && output::failed_write().is_none() {
        let read = tokio::select! {
            biased;
            // It does not name the next notice, since nobody knows which was the last to be read.
            () = output::reader_gone() => return Ok(()),
            read = follower.next(session.timeout) => read,
        };
        let certified = match read {
            Err(ReadError::TimedOut(_)) if args.follow => continue,
            read => read.with_context(|| format!("cannot read notice {next}"))?,
        };
        next = certified.notice.number + 1;
        for report in
            Report::all(&certified).filter(|report| args.id.is_none_or(|id| id == report.id))
        {
            output.print(&report, report.text(&assets));
        }
    }
    output::note(format!("the next notice has the number {next}"));
    Ok(())
}

/// What `tallyrun ending` waits for.
#[derive(Clone, Copy)]
pub(crate) enum Awaited {
    Instruction(Digest),
    /// In this member's notices.
    Obligation(Digest, PartyId),
}

/// A dated instruction that matches has not settled, so this goes on to wait for its obligation.
pub(crate) async fn wait(
    mut awaited: Awaited,
    session: &Session,
    assets: &Assets,
    output: Output,
) -> Result<Exit> {
    loop {
        let (id, id_of_end, words) = match awaited {
            Awaited::Instruction(id) => (id, id, id.to_string()),
            Awaited::Obligation(id, member) => {
                (id, Obligation::id_of_end(id, member), format!("{id} --member {member}"))
            }
        };
        let certified = match session.client.ending_by_id(id_of_end, session.timeout).await {
            Err(ReadError::TimedOut(failure)) => {
                let advice = match &failure {
                    Some(Failure::Refused(Problem { code: Code::Pruned, message, .. })) => {
                        format!("no end is known: {message}. If it is still pending, wait with")
                    }
                    Some(last) => format!("no end is known yet (last: {last}). To go on waiting"),
                    None => "no end is known yet. To go on waiting".into(),
                };
                let text = format!("{advice}:\n  tallyrun ending {words}");
                let failure = failure.map(|failure| failure.to_string());
                output.print(&json!({ "id": id, "end": null, "last_failure": failure }), text);
                return Ok(Exit::NotKnown);
            }
            ended => ended?,
        };
        let report = Report::all(&certified)
            .rfind(|report| report.id == id)
            .expect("the client has checked this");
        let Some(obligation) = report.obligation else {
            output.print(&report, report.text(assets));
            return Ok(if report.has_settled() { Exit::Done } else { Exit::NotSettled });
        };
        output::note(report.text(assets));
        awaited = Awaited::Obligation(obligation, certified.notice.member);
    }
}

/// One ending or event, with its notice. `tallyrun verify` reads the JSON back.
#[derive(Serialize)]
pub(crate) struct Report<'a> {
    /// Of the instruction or the obligation.
    pub id: Digest,
    height: Height,
    #[serde(flatten)]
    pub item: Item<'a>,
    /// The one that a dated instruction went into.
    #[serde(skip_serializing_if = "Option::is_none")]
    obligation: Option<Digest>,
    #[serde(flatten)]
    certified: &'a CertifiedNotice,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(untagged)]
pub(crate) enum Item<'a> {
    Ending(&'a Ending),
    Event { event: &'a Event },
}

impl<'a> Report<'a> {
    pub(crate) fn all(certified: &'a CertifiedNotice) -> impl DoubleEndedIterator<Item = Self> {
        let endings = certified
            .notice
            .endings
            .iter()
            .map(|ending| (ending.instruction.id(), Item::Ending(ending), None));
        let events = certified.notice.events.iter().map(|event| match event.what {
            What::Obligation { obligation, .. } => (obligation.id, Item::Event { event }, None),
            What::Instruction { end, instruction } => {
                (instruction.id(), Item::Event { event }, instruction.obligation(end))
            }
        });
        let height = certified.height();
        endings.chain(events).map(move |(id, item, obligation)| Self {
            id,
            height,
            item,
            obligation,
            certified,
        })
    }

    fn has_settled(&self) -> bool {
        match self.item {
            Item::Ending(ending) => matches!(ending.end, End::Settled { .. }),
            Item::Event { event } => matches!(event.obligation(), Some((Change::Settled, _))),
        }
    }

    pub(crate) fn text(&self, assets: &Assets) -> String {
        let (mut text, index, other_account) = match self.item {
            Item::Ending(Ending { instruction, reference, end }) => {
                let text = format!(
                    "{}: {}",
                    end.name(),
                    describe_kept(instruction, None, *reference, assets)
                );
                match *end {
                    End::Settled { index, other_account } => {
                        (text, Some(index), Some(other_account))
                    }
                    End::Cancelled { index } => (text, Some(index), None),
                    End::Expired => (text, None, None),
                }
            }
            Item::Event { event } => match event.instruction() {
                Some((DatedEnd::Matched { other_account, .. }, _)) => {
                    (describe(event, assets), event.index, Some(other_account))
                }
                _ => (describe(event, assets), event.index, None),
            },
        };
        text.extend(self.obligation.map(|id| format!("\n  obligation {id}")));
        text += &format!("\n  height {}", self.height);
        text.extend(index.map(|index| format!(", index {index}")));
        text.extend(other_account.map(|account| format!(", with account {account}")));
        format!("{text}, {}", witnesses(&self.certified.proof))
    }
}

fn describe(event: &Event, assets: &Assets) -> String {
    let (change, obligation) = match &event.what {
        What::Instruction { end, instruction: side } => {
            let terms =
                describe_kept(&side.instruction, Some(&side.dated), event.reference, assets);
            return format!("{}: {terms}", end.name());
        }
        What::Obligation { change, obligation } => (*change, obligation),
    };
    let (name, owed) =
        (obligations::name(obligation, assets), obligations::describe(obligation, assets));
    let mut text = match change {
        Change::Settled if change.ends(obligation) => format!("settled: {name}"),
        Change::Settled => format!("settled in part: {name}; {owed}"),
        other => format!("{}: {name}; {owed}", other.name()),
    };
    for &Posting { account, asset, amount, .. } in &event.postings {
        let verb = if amount < 0 { "gave" } else { "got" };
        text += &format!(
            "\n  account {account} {verb} {}",
            assets.show_wide(asset, amount.unsigned_abs())
        );
    }
    format!("{text}\n  obligation {}", obligation.id)
}
