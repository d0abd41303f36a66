//! How a folder finds its series, joins it with what it has decided before, or begins it afresh.

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use tallyrun_iso20022::note::{Heading, Note};
use tallyrun_protocol::{Digest, PartyId, SeriesName, Timestamp, api::PartyStatus, codec};
use tallyrun_sender::{Last, SeriesId, Stop, Subject};

use super::{
    Folder, cancelling,
    decisions::{Journal, Message, group},
    history::History,
    inbox,
    survey::{self, Findings},
    terms::{self, Due},
};
use crate::{
    assets::Assets, bulk::journal, iso, output, parties::Party, session::Session, signers::Signers,
};

const USUAL_NAME: &str = "iso";

#[derive(clap::Args)]
pub(crate) struct Naming {
    /// Whose folder it is, if its messages and the keys do not name just one member
    #[arg(long, help_heading = "ISO 20022")]
    pub party: Option<Party>,
    /// The name of its series, which a member's second folder gives on every run [default: iso]
    #[arg(long, value_name = "NAME", help_heading = "ISO 20022")]
    pub series: Option<SeriesName>,
}

impl Naming {
    /// Nothing, if the folder is an outbox's.
    pub(crate) async fn for_recovery(
        &self,
        folder: &Path,
        signers: &Signers,
        session: &Session,
    ) -> Result<Option<Journal>> {
        let is_usual =
            self.name().as_str() == USUAL_NAME && !folder.join("outbox.journal").exists();
        if !is_usual && !journal::beside(folder).exists() && inbox::read(folder)?.is_empty() {
            return Ok(None);
        }
        let mut journal = open(folder, self, session)?;
        if journal.sent.turns() == 0 {
            let members = BTreeSet::from_iter(journal.series().map(|series| series.party));
            self.attach(&mut journal, &members, signers, session).await?;
        }
        journal.series().context("this folder has no journal of turns, so give --party")?;
        Ok(Some(journal))
    }

    fn name(&self) -> SeriesName {
        self.series.unwrap_or_else(|| USUAL_NAME.parse().expect("it is a name"))
    }

    /// A journal that has had no turn joins the series of the party that is given. Otherwise its `members` and the keys
    /// must leave just one.
    async fn attach(
        &self,
        journal: &mut Journal,
        members: &BTreeSet<PartyId>,
        signers: &Signers,
        session: &Session,
    ) -> Result<()> {
        let mut parties = members.clone();
        if let Some(party) = self.party {
            parties = [party.id(session).await?].into();
        } else if members.len() != 1 && !signers.keys.is_empty() {
            let keys = signers.given(&session.genesis)?;
            let owners = |all: Vec<PartyStatus>| {
                let has_key =
                    |party: &PartyStatus| keys.iter().any(|key| key.public() == party.key);
                (0..).map(PartyId).zip(all.iter().map(has_key)).filter(|&(_, has)| has).collect()
            };
            let owners = session.client.agreed_list("/v1/parties", owners, session.timeout).await;
            let owners = owners.context("cannot tell whose keys these are")?.into_iter();
            let owners = owners.map(|(party, _)| party);
            parties =
                owners.filter(|party| members.is_empty() || members.contains(party)).collect();
        }
        match parties.first().filter(|_| parties.len() == 1) {
            Some(&party) => journal.join(SeriesId { party, name: self.name() }),
            None => Ok(()),
        }
    }
}

pub(super) fn open(folder: &Path, naming: &Naming, session: &Session) -> Result<Journal> {
    let subject = Subject { file: Digest::of_bytes("iso20022-folder", b""), rows: None };
    let journal = Journal::open(&journal::beside(folder), session.network.network, subject)?;
    if let Some(SeriesId { name, .. }) = journal.series().filter(|_| journal.sent.turns() > 0) {
        ensure!(*name == naming.name(), "this folder has another series; give --series {name}");
    }
    session.also_keep_epochs(journal.keeper())?;
    Ok(journal)
}

impl Folder<'_> {
    /// Afterwards the journal has all that has run. Unless the run only looks, nothing is in doubt.
    pub(super) async fn catch_up(&self, journal: &mut Journal) -> Result<()> {
        let (sender, options) = (self.payer.sender(), &self.args.folder);
        let is_in_doubt = |journal: &Journal| journal.sent.in_doubt().next().is_some();
        let has_turns = sender.has_turns().await?;
        ensure!(has_turns || !options.new, "--new needs protocol 3, which this network lacks");
        if !self.args.status && journal.series().is_none() {
            sender.resolve(journal).await?;
            if journal.book.first_unfinished(&journal.sent) < journal.book.messages.len() {
                journal.drop_unsent()?;
            }
        }
        if has_turns && journal.sent.turns() == 0 && !is_in_doubt(journal) {
            let members = self.members(&journal.book.messages).await?;
            options.naming.attach(journal, &members, &self.args.signers, self.session).await?;
            ensure!(
                journal.series().is_some() || self.arrivals.is_empty() && !options.new,
                "neither the messages nor the keys name just one member, so say with --party whose folder this is"
            );
        }
        if options.new {
            self.begin_afresh(journal).await?;
        }
        match self.args.status {
            true => sender.inspect(journal).await?,
            false => sender.resolve(journal).await?,
        }
        if journal.book.is_spoilt {
            let remedy = "if a thief has had the key, replace that, and then give --new";
            Err(Stop::NotKnown(format!(
                "the series has a turn that no folder has sent; {remedy}"
            )))?;
        }
        self.is_whole.set(true);
        Ok(())
    }

    async fn members(&self, decided: &[Message]) -> Result<BTreeSet<PartyId>> {
        let resolve = async |assets: &Assets| {
            let names = iso::names::read(self.args.names.as_deref(), assets)?;
            terms::members(&self.arrivals, &names, assets, self.session).await
        };
        let (_, mut members) = Assets::naming(self.session, resolve).await?;
        members.extend(decided.iter().filter_map(|message| message.particulars()?.member()));
        Ok(members)
    }

    async fn begin_afresh(&self, journal: &mut Journal) -> Result<()> {
        let (sender, series) = (self.payer.sender(), journal.series().context("it has no series")?);
        let (head, fence) = match sender.last_turn(series).await? {
            Last::NoSeries => return Ok(()),
            Last::Gone { head } => (head, self.tomorrow()),
            Last::Found { head, batch, result } => {
                let envelope = batch.envelope().context("a turn has an envelope")?;
                let Self { args, session, payer, .. } = self;
                let turn = &envelope.content().entries[..1];
                let keys = args.signers.keys_for(turn, session, payer.assets).await?;
                // A thief may have written any date, and signed it with a key that is replaced by now.
                let is_own =
                    keys.iter().all(|key| envelope.content().signers.contains(&key.public()));
                let heading = codec::decode::<Heading>(batch.heading()).ok().filter(|_| is_own);
                let day_after = result.proof.checkpoint().time + Timestamp::DAY_MS;
                (head, heading.map_or(day_after, |heading| heading.latest.min(day_after)))
            }
        };
        let heading = Heading { latest: fence, fence: Some(fence) };
        Ok(sender.begin_afresh(journal, &head, &codec::encode(&heading)).await?)
    }

    pub(super) fn heading(&self, journal: &Journal, fence: Option<Timestamp>) -> Vec<u8> {
        let Heading { latest, fence: earlier } = journal.book.heading;
        let (fence, tomorrow) = (fence.max(earlier), self.tomorrow());
        let written = self.arrivals.iter().filter_map(|arrival| arrival.trade_date());
        let messages = journal.book.messages.iter();
        let decided = messages.filter_map(|message| Some(message.particulars()?.trade_date()));
        let dates = written.chain(decided).filter(|&date| date <= tomorrow).chain(fence);
        codec::encode(&Heading { latest: dates.fold(latest, Timestamp::max), fence })
    }

    /// Until its turns prove a journal whole, the ledger is searched for signs that it is not. A folder that joins
    /// then goes on behind a fence. Without turns it stops, unless the member vouches for the files.
    pub(super) async fn join(&self, due: &[Due<'_>], journal: &mut Journal) -> Result<()> {
        let (has_turns, history) = (journal.series().is_some(), History::of(journal));
        let start = journal.book.start.as_ref();
        let must_carry = start.is_none_or(|start| has_turns && !start.is_on_the_ledger);
        let requests = cancelling::due(&self.arrivals, &history, self.args.again);
        let has_news = self.arrivals.iter().any(|arrival| arrival.latest.is_none());
        let is_idle = due.is_empty() && requests.is_empty() && !has_news;
        if has_turns && !must_carry || is_idle && (!must_carry || history.messages.is_empty()) {
            return Ok(());
        }
        let mut findings = Findings::default();
        // No plain envelope was ever a folder's in a network that began with turns.
        if has_turns && self.session.genesis.protocol < 3 || !has_turns && !is_idle {
            findings = survey::take(self, (due, &requests), &history, journal.series()).await?;
        }
        let Findings { doubt, foreign, earlier } = findings;
        let fence = doubt.as_ref().map(|_| self.tomorrow()).or(earlier).filter(|_| has_turns);
        match doubt {
            Some(doubt) if has_turns => output::note(format!("joining behind a fence: {doubt}")),
            Some(doubt) if !self.args.uncorrected => {
                self.is_whole.set(false);
                Err(Stop::NotKnown(format!(
                    "{doubt}. If the journal is lost or old, put the latest back. Otherwise remove the files of all \
                     that was rejected, corrected, withdrawn or has settled, and run --again --uncorrected"
                )))?;
            }
            _ => {}
        }
        let mut groups =
            Vec::from_iter(foreign.into_iter().map(|side| group(&Note::Foreign(side))));
        if must_carry {
            // From here on `--out` counts the answers anew.
            self.answer(journal)?;
            groups.insert(0, group(&Note::Joining(self.session.client.now())));
            groups.extend(journal.book.foreign.iter().map(|&side| group(&Note::Foreign(side))));
            // Release 0.4.0 recorded no links.
            let files = self.arrivals.iter();
            let links: HashMap<_, _> = files.map(|file| (file.identity, file.links())).collect();
            for (message, &fate) in history.messages.iter().zip(&history.fates) {
                let mut message = message.clone();
                if let Some(&links) = links.get(&message.identity) {
                    message.facts.links = links.into();
                }
                groups.push(message.group(fate));
            }
            groups.push(group(&Note::Joined));
        }
        let heading = self.heading(journal, fence);
        Ok(self.payer.pay(0, &heading, groups.into_iter().map(Ok), journal).await?)
    }
}
