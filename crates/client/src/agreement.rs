//! Has f+1 validators agree on what has no proof. Only what is read this way may enter a signature.
//!
//! An entry that is returned was so in some state at or above the read's height, and one that is left out was
//! absent from some such state.

use std::{pin::pin, time::Duration};

use futures::{
    StreamExt, TryStreamExt,
    future::try_join,
    stream::{self, FuturesUnordered},
};
use serde::de::DeserializeOwned;
use tallyrun_protocol::{
    Checkpoint, Digest, DuePlace, Height, Line, LineFilter, Party, PartyId, PartyName, PublicKey,
    Role, ValidatorId,
    api::{
        Code, ListedObligation, ObligationFilter, PartyStatus, PendingInstruction, PendingSide,
        Problem, Whose,
    },
};
use tokio::{sync::OnceCell, time::sleep};

use crate::{
    Client, Failure, Listed, ReadError,
    locks::Mutex,
    policy::{Fault, Page, Tally, Vote},
    read::patience,
};

/// Before a validator is asked the same again. By then it has seen a later block.
const PAUSE: Duration = Duration::from_millis(250);
const IDS_AT_ONCE: usize = 32;
const PAGES_ON_TRUST: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AgreementError {
    /// Waiting does not help.
    #[error(
        "this has no proof, so {needed} validators must agree on it, but the client has the address \
         of only {known}; give it every validator's address"
    )]
    TooFewAddresses { known: usize, needed: usize },
    #[error(
        "this has no proof, and no {needed} validators agreed on it in time ({answered} answered{})",
        .last.as_ref().map(|last| format!("; last failure: {last}")).unwrap_or_default()
    )]
    NotReached { answered: usize, needed: usize, last: Option<Failure> },
    #[error(transparent)]
    Read(#[from] ReadError),
}

impl Client {
    /// Each of these obligations with its marks, or that there is none, as f+1 validators agree. No answer is
    /// older than the [present height](Self::present_height). `within` is for each.
    pub async fn agreed_obligations(
        &self,
        ids: &[Digest],
        within: Duration,
    ) -> Result<Vec<Option<ListedObligation>>, AgreementError> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let panel = &Panel::of(self, within).await?;
        let height = self.present_height(within).await?;
        let find = |id| async move {
            let filter = ObligationFilter { id: Some(id), ..ObligationFilter::default() };
            let ask = |validator| async move {
                let mut listed = self.ask_obligations(validator, filter, height).await?;
                self.have_proven(validator, listed.height).await?;
                Ok(Page::whole(listed.list.pop().map(|found| (id, found))))
            };
            Ok(panel.agree(ask).await?.entries.pop().map(|(_, found)| found))
        };
        stream::iter(ids.to_vec()).map(find).buffered(IDS_AT_ONCE).try_collect().await
    }

    /// The same for one.
    pub async fn agreed_obligation(
        &self,
        id: Digest,
        within: Duration,
    ) -> Result<Option<ListedObligation>, AgreementError> {
        Ok(self.agreed_obligations(&[id], within).await?.pop().flatten())
    }

    /// All of a member's obligations, as f+1 validators agree. The list is no older than the
    /// [present height](Self::present_height), and may have any length. `within` is for each page.
    pub async fn agreed_obligations_of(
        &self,
        member: PartyId,
        within: Duration,
    ) -> Result<Vec<ListedObligation>, AgreementError> {
        let panel = Panel::of(self, within).await?;
        let height = self.present_height(within).await?;
        let mut filter = ObligationFilter { member: Some(member), ..ObligationFilter::default() };
        let mut owed = Vec::new();
        loop {
            let ask = |validator| async move {
                let listed = self.ask_obligations(validator, filter, height).await?;
                self.have_proven(validator, listed.height).await?;
                Ok(Page::of(listed.list, ListedObligation::PAGE, |it| it.place))
            };
            let Page { entries, end } = panel.agree(ask).await?;
            owed.extend(entries.into_iter().map(|(_, listed)| listed));
            filter.after = end;
            if end.is_none() {
                return Ok(owed);
            }
        }
    }

    /// Those of [`Self::pending_sides`] that are `wanted`, as f+1 validators agree. The list is no older than
    /// the [present height](Self::present_height), and may have any length. `within` is for each page.
    pub async fn agreed_pending_sides(
        &self,
        member: PartyId,
        whose: Whose,
        mut wanted: impl FnMut(&PendingSide) -> bool,
        within: Duration,
    ) -> Result<Vec<PendingSide>, AgreementError> {
        let panel = Panel::of(self, within).await?;
        let height = self.present_height(within).await?;
        let (mut sides, mut from) = (Vec::new(), (Height(0), 0));
        loop {
            let ask = |validator| async move {
                let listed =
                    self.ask_instructions(validator, member, (whose, true), from, height).await?;
                self.have_proven(validator, listed.height).await?;
                Ok(Page::of(listed.list, PendingInstruction::PAGE, |it| (it.height, it.index)))
            };
            let Page { entries, end } = panel.agree(ask).await?;
            sides.extend(entries.into_iter().map(|(_, side)| side).filter(&mut wanted));
            match end {
                Some((arrived, index)) if arrived <= height => from = (arrived, index + 1),
                _ => return Ok(sides),
            }
        }
    }

    /// The obligations that were due in this block, as f+1 validators agree. Each is as it was then or later,
    /// and one that has ended since may be missing. The events of the blocks that follow, up to what is then
    /// [`Self::min_height`], make the list exact. `within` is for each page.
    pub async fn agreed_due(
        &self,
        block: &Checkpoint,
        within: Duration,
    ) -> Result<Vec<ListedObligation>, AgreementError> {
        let panel = Panel::of(self, within).await?;
        let &Checkpoint { height, time, .. } = block;
        let mut filter = ObligationFilter { due: Some(true), ..ObligationFilter::default() };
        let mut due = Vec::new();
        loop {
            let ask = |validator| async move {
                let mut listed = self.ask_obligations(validator, filter, height).await?;
                // A proxy may have dropped the list's height.
                if listed.height == height {
                    listed.height = self.ask_status(validator).await?.committed;
                }
                self.have_proven(validator, listed.height).await?;
                Ok(Page::of(listed.list, ListedObligation::PAGE, |it| it.place))
            };
            let Page { entries, end } = panel.agree(ask).await?;
            let listed = entries.into_iter().map(|(_, listed)| listed);
            due.extend(listed.filter(|it| it.obligation.due_since <= Some(time)));
            filter.after = end.filter(|place| place.time <= time);
            if filter.after.is_none() {
                return Ok(due);
            }
        }
    }

    /// All lines, or those that a member gives or is given. f+1 validators agree on which there are, which have
    /// been removed, and on each survivor. Credit, cover and pledges can change with every block, and are the word of
    /// one of those. `within` is for each page.
    pub async fn agreed_lines(
        &self,
        member: Option<PartyId>,
        within: Duration,
    ) -> Result<Vec<Line>, AgreementError> {
        let panel = Panel::of(self, within).await?;
        let height = self.min_height();
        let (mut filter, mut lines) = (LineFilter { member, after: None }, Vec::new());
        loop {
            let ask = |validator| async move {
                let height = self.fresh_height(validator, height).await?;
                let listed = self.ask_lines(validator, filter, height).await?;
                self.have_proven(validator, listed.height).await?;
                let list = listed.list.into_iter().map(ByTerms).collect();
                Ok(Page::of(list, Line::PAGE, |ByTerms(line)| (line.creditor, line.debtor)))
            };
            let Page { entries, end } = panel.agree(ask).await?;
            lines.extend(entries.into_iter().map(|(_, ByTerms(line))| line));
            filter.after = end;
            if end.is_none() {
                return Ok(lines);
            }
        }
    }

    /// What f+1 validators agree on of a page that [`Self::list`] reads, at or above [`Self::min_height`].
    /// `entries` picks what matters, each with a key, and leaves out what changes with every block.
    pub async fn agreed_list<L: DeserializeOwned, K: Copy + Ord, T: Copy + PartialEq>(
        &self,
        path: &str,
        entries: impl Fn(L) -> Vec<(K, T)>,
        within: Duration,
    ) -> Result<Vec<(K, T)>, AgreementError> {
        let panel = Panel::of(self, within).await?;
        let (height, entries) = (self.min_height(), &entries);
        let ask = |validator| async move {
            let height = self.fresh_height(validator, height).await?;
            let listed = self.ask_list(validator, path, height).await?;
            let page = Page::whole(entries(listed.list));
            self.have_proven(validator, listed.height).await?;
            Ok(page)
        };
        Ok(panel.agree(ask).await?.entries)
    }

    /// Each party's name, by id. Names never change, so a state of any age from [`Self::min_height`] on will do.
    /// A client with too few addresses for f+1 to agree takes the word of two thirds of them.
    pub async fn agreed_names(
        &self,
        within: Duration,
    ) -> Result<Vec<(PartyId, PartyName)>, AgreementError> {
        let panel = Panel::of_any_size(self, within).await?;
        let height = self.min_height();
        let ask = |validator| async move {
            let listed = self.ask_directory(validator, height).await?;
            Ok(Page::whole((0..).map(PartyId).zip(listed.list.iter().map(|party| party.name))))
        };
        Ok(panel.agree(ask).await?.entries)
    }

    /// The parties that f+1 validators agree have these keys now.
    pub async fn agreed_holders(
        &self,
        keys: &[PublicKey],
        within: Duration,
    ) -> Result<Vec<(PartyId, Role)>, AgreementError> {
        let panel = Panel::of(self, within).await?;
        let height = self.min_height();
        let ask = |validator| async move {
            let height = self.fresh_height(validator, height).await?;
            let listed = self.ask_directory(validator, height).await?;
            self.have_proven(validator, listed.height).await?;
            let parties = (0..).map(PartyId).zip(listed.list);
            let holders = parties.filter(|(_, party)| keys.contains(&party.key));
            Ok(Page::whole(holders.map(|(id, party)| (id, party.role))))
        };
        Ok(panel.agree(ask).await?.entries)
    }

    /// Validators of release 0.4.1 have only the full list, which a restricted party may not read.
    async fn ask_directory(
        &self,
        validator: usize,
        height: Height,
    ) -> Result<Listed<Vec<Party>>, Failure> {
        match self.ask_list::<Vec<PartyStatus>>(validator, "/v1/parties", height).await {
            Err(Failure::Refused(refusal)) if refusal.code == Code::Forbidden => self
                .ask_list(validator, "/v1/directory", height)
                .await
                .map_err(|failure| match failure {
                    Failure::Refused(Problem { code: Code::NotFound, .. }) => {
                        Failure::Refused(refusal)
                    }
                    other => other,
                }),
            listed => {
                let Listed { height, list } = listed?;
                let entry = |PartyStatus { name, role, key, .. }| Party { name, role, key };
                Ok(Listed { height, list: list.into_iter().map(entry).collect() })
            }
        }
    }

    /// Gives `take` the [obligations](Self::obligations) page by page, until they end or a page ends at a place that
    /// `is_far_enough`. Returns the height of the last. `within` is for each page.
    ///
    /// They are one validator's word. But a liar could invent pages for ever, so after the first sixteen an entry is
    /// taken only if enough others know of it too, as for [names](Self::agreed_names).
    pub async fn page_through_obligations(
        &self,
        mut filter: ObligationFilter,
        is_far_enough: impl Fn(DuePlace) -> bool,
        mut take: impl FnMut(Vec<ListedObligation>),
        within: Duration,
    ) -> Result<Height, ReadError> {
        for _ in 0..PAGES_ON_TRUST {
            let Listed { height, list } = self.obligations(filter, within).await?;
            filter.after = list.get(ListedObligation::PAGE - 1).map(|last| last.place);
            take(list);
            if filter.after.is_none_or(&is_far_enough) {
                return Ok(height);
            }
        }
        let panel = Panel::of_any_size(self, within).await?;
        loop {
            let height = self.min_height();
            let ask = |validator| async move {
                let listed = self.ask_obligations(validator, filter, height).await?;
                self.have_proven(validator, listed.height).await?;
                let list = listed.list.into_iter().map(ById).collect();
                Ok(Page::of(list, ListedObligation::PAGE, |it| it.0.place))
            };
            let Page { entries, end } = panel.agree(ask).await.map_err(|error| match error {
                AgreementError::Read(error) => error,
                AgreementError::NotReached { last, .. } => ReadError::after(last),
                AgreementError::TooFewAddresses { .. } => ReadError::after(None),
            })?;
            take(entries.into_iter().map(|(_, ById(listed))| listed).collect());
            filter.after = end;
            if end.is_none_or(&is_far_enough) {
                return Ok(self.min_height());
            }
        }
    }
}

/// A busy net has other amounts in every answer, and is the same obligation.
#[derive(Clone, Copy)]
struct ById(ListedObligation);

impl PartialEq for ById {
    fn eq(&self, other: &Self) -> bool {
        self.0.obligation.id == other.0.obligation.id
    }
}

/// The same for a line.
#[derive(Clone)]
struct ByTerms(Line);

impl PartialEq for ByTerms {
    fn eq(&self, other: &Self) -> bool {
        let terms = |line: &Line| (line.credit.is_some(), line.survivor);
        terms(&self.0) == terms(&other.0)
    }
}

/// The validators that one read asks.
struct Panel<'a> {
    client: &'a Client,
    within: Duration,
    /// Whether two thirds of the addresses will do, if those are no more than f+1.
    may_be_small: bool,
    seats: Vec<OnceCell<Option<ValidatorId>>>,
    /// One for each address. The first are asked first, and the rest only if those do not agree soon.
    order: Mutex<Vec<usize>>,
    /// That order at first. Of entries that count as equal, that of the earliest is taken, which is the home's.
    rank: Vec<usize>,
}

impl<'a> Panel<'a> {
    async fn of(client: &'a Client, within: Duration) -> Result<Self, AgreementError> {
        let panel = Self::of_any_size(client, within).await?;
        let (known, needed) =
            (client.0.confirmer.voices.len(), client.committee().max_faulty() + 1);
        if known < needed {
            return Err(AgreementError::TooFewAddresses { known, needed });
        }
        Ok(Self { may_be_small: false, ..panel })
    }

    async fn of_any_size(client: &'a Client, within: Duration) -> Result<Self, ReadError> {
        client.ask_around(within).await?;
        let shared = &*client.0;
        let ranked = Vec::from_iter(shared.directory.lock().ranked(shared.ms()));
        let mut order = shared.confirmer.voices.clone();
        order.sort_by_key(|voice| ranked.iter().position(|it| it == voice).unwrap_or(usize::MAX));
        Ok(Self {
            client,
            within,
            may_be_small: true,
            seats: shared.links.lines.iter().map(|_| OnceCell::new()).collect(),
            rank: order.clone(),
            order: Mutex::new(order),
        })
    }

    /// Asks until enough validators agree on each entry of a page.
    async fn agree<K, T, F>(&self, ask: impl Fn(usize) -> F) -> Result<Page<K, T>, AgreementError>
    where
        K: Copy + Ord,
        T: Clone + PartialEq,
        F: Future<Output = Result<Page<K, T>, Failure>>,
    {
        let ask = &ask;
        let hear = |validator, pause: Option<Duration>| async move {
            if let Some(pause) = pause {
                sleep(pause).await;
            }
            (validator, try_join(self.seat_of(validator), ask(validator)).await)
        };
        let mut unasked = self.order.lock().clone().into_iter();
        let first = Vec::from_iter(unasked.by_ref().take(self.tally().addresses));
        let began_ms = self.client.0.ms();
        let mut questions = FuturesUnordered::from_iter(first.iter().map(|&it| hear(it, None)));
        let mut deadline = pin!(sleep(self.within));
        let mut impatience = pin!(sleep(patience(self.within)));
        let (mut votes, mut last_failure) = (Vec::<Vote<K, T>>::new(), None);
        loop {
            tokio::select! {
                Some((validator, answer)) = questions.next() => {
                    questions.push(hear(validator, Some(PAUSE)));
                    match answer {
                        Ok((seat, page)) => {
                            votes.retain(|vote| vote.validator != validator);
                            votes.push(Vote { validator, seat, page });
                            votes.sort_by_key(|vote| self.rank.iter().position(|&it| it == vote.validator));
                            if votes.len() < self.tally().addresses {
                                continue;
                            }
                            if let Some(agreed) = self.tally().count(&votes) {
                                self.prefer(&votes, &agreed);
                                return Ok(agreed);
                            }
                        }
                        Err(Failure::Deceived(epoch)) => return Err(ReadError::Deceived(epoch).into()),
                        Err(failure) => last_failure = Some(failure),
                    }
                }
                () = &mut impatience, if unasked.len() > 0 => {
                    let (mut directory, now) = (self.client.0.directory.lock(), self.client.0.ms());
                    for &silent in first.iter().filter(|&&it| votes.iter().all(|vote| vote.validator != it)) {
                        directory.blame(silent, Fault::Slow, began_ms, now);
                    }
                }
                () = &mut deadline => break,
            }
            questions.extend(unasked.by_ref().map(|it| hear(it, None)));
        }
        let (answered, needed) = (votes.len(), self.tally().addresses);
        Err(match self.client.0.explain(last_failure) {
            Some(Failure::LaterProtocol(later)) => ReadError::LaterProtocol(later).into(),
            last => AgreementError::NotReached { answered, needed, last },
        })
    }

    /// Any answer may bring news of a larger committee.
    fn tally(&self) -> Tally {
        let seats = self.client.committee().max_faulty() + 1;
        let most = self.client.0.confirmer.most();
        if self.may_be_small && most <= seats {
            return Tally { seats: 0, addresses: most };
        }
        Tally { seats, addresses: seats.max(self.client.0.confirmer.needed()) }
    }

    async fn seat_of(&self, validator: usize) -> Result<Option<ValidatorId>, Failure> {
        let ask = || async move {
            let seat = self.client.ask_status(validator).await?.validator;
            Ok(self.client.committee().is_validator(seat).then_some(seat))
        };
        self.seats[validator].get_or_try_init(ask).await.copied()
    }

    /// So a silent validator or a liar delays only one page. Where the home's word is wanted, it stays first while
    /// it answers, although its page of a busy list may differ.
    fn prefer<K: PartialEq, T: PartialEq>(&self, votes: &[Vote<K, T>], agreed: &Page<K, T>) {
        self.order.lock().sort_by_cached_key(|&validator| {
            let vote = votes.iter().find(|vote| vote.validator == validator);
            let stays = self.may_be_small && validator == self.rank[0];
            (vote.is_none(), vote.is_some_and(|vote| vote.page != *agreed && !stays))
        });
    }
}
