//! The settler's loop: it follows the chain, and plans more envelopes whenever a block has made room for them.

use std::time::Duration;

use foldhash::HashSet;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tallyrun_client::{Client, ReadError, UnparsedBlock};
use tallyrun_protocol::{AccountId, Obligation, Outcome};
use tokio::{sync::mpsc, task::JoinSet, time::Instant};

use crate::{
    Error, Event, Round, Settler,
    authority::Authority,
    budget::Budget,
    lines::{Pair, pair_of},
    pass::{LARGE_GROUP, Parcel, Pass, Set, Tactic},
    setbacks::{Cause, Setbacks},
    underway::Underway,
    view::View,
};

/// The least time between two passes, unless the first has settled something.
const PAUSE: Duration = Duration::from_millis(200);
/// A million fails must not keep a core busy all day, so each that is due adds to that. It does not go by the time
/// that the last pass took, which may have been that of an outage.
const PAUSE_FOR_EACH: Duration = Duration::from_micros(3);
/// An appointment can end by time alone, so they are read at least this often.
const AUTHORITY_PERIOD_MS: u64 = 10_000;
/// The next pass can spend what this one's envelopes bring in, so it waits for them. One that is lost delays it by this.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// Rations can keep funds for what never settles, such as half a share. So a pass without them follows one that finds
/// nothing to send, or else so many in a row.
const MOST_RATIONED_PASSES: usize = 32;
/// The first envelopes of a pass travel while the next are planned, so many at a time.
const ROUND: usize = 128;
/// It plans only within so long of having asked for the present height, since it may have been paused or cut off.
const FRESH: Duration = Duration::from_secs(2);
/// So many blocks are fetched and verified while the settler plans.
const BLOCKS_AHEAD: usize = 4;

/// All that a settler has learnt since it began to follow the chain.
pub(crate) struct Shift<'a> {
    settler: &'a Settler,
    blocks: mpsc::Receiver<Result<UnparsedBlock, ReadError>>,
    _following: JoinSet<Option<()>>,
    view: View,
    /// When it last asked for the present height.
    refreshed: Instant,
    /// Each has another validator for its home, and they take turns to list the lines.
    readers: Vec<Client>,
    /// The pairs with more tied nets than fit into a set, which have been reported.
    overfull: HashSet<Pair>,
    authority: Authority,
    budget: Budget,
    setbacks: Setbacks,
    underway: Underway<'a>,
    passes: usize,
    /// When the last of them began.
    due_before: usize,
    rationed_in_a_row: usize,
    /// Since this pass began.
    has_settled: bool,
}

impl<'a> Shift<'a> {
    pub(crate) async fn begin(
        settler: &'a Settler,
        on_event: &mut impl FnMut(Event),
    ) -> Result<Self, Error> {
        let timeout = settler.timeout;
        let refreshed = Instant::now();
        let any_account = settler.client.account(AccountId::NONE, timeout).await?;
        let start = *any_account.proof.checkpoint();
        let due = settler.client.agreed_due(&start, timeout).await?;
        let mut follower = settler.client.follow(start.height + 1, 0);
        let (sender, blocks) = mpsc::channel(BLOCKS_AHEAD);
        let mut following = JoinSet::new();
        following.spawn(async move {
            loop {
                let block = follower.next_unparsed(timeout).await;
                let has_failed = block.is_err();
                sender.send(block).await.ok()?;
                // Failures that piled up in an outage would each cost a pause after it.
                if has_failed {
                    drop(sender.reserve_many(BLOCKS_AHEAD).await.ok()?);
                }
            }
        });
        let mut shift = Self {
            settler,
            blocks,
            _following: following,
            view: View::after(&start, due.into_iter().map(|listed| listed.obligation)),
            refreshed,
            readers: vec![settler.client.clone()],
            overfull: HashSet::default(),
            authority: Authority::default(),
            budget: Budget::default(),
            setbacks: Setbacks::default(),
            underway: Underway::new(settler),
            passes: 0,
            due_before: 0,
            rationed_in_a_row: 0,
            has_settled: false,
        };
        shift.view.lines.trusted.extend(&settler.trusted);
        shift.authority.keys.extend(0..settler.keys.len());
        shift.read_authority(on_event).await?;
        on_event(Event::Started { members: shift.authority.members() });
        Ok(shift)
    }

    pub(crate) async fn pass(&mut self, on_event: &mut impl FnMut(Event)) -> Result<(), Error> {
        if self.view.authority_has_changed
            || self.view.time.since(self.view.authority_read_at) >= AUTHORITY_PERIOD_MS
        {
            self.read_authority(on_event).await?;
        }
        // That also makes the list exact with which it began.
        self.catch_up(on_event).await?;
        self.read_covers().await?;
        self.catch_up(on_event).await?;
        self.report_overfull_ties(on_event);
        self.setbacks.forgive(Instant::now());
        self.passes += 1;
        self.has_settled = false;
        let mut tactic = Tactic::of_pass(self.passes, self.due_before, self.view.due.len());
        self.due_before = self.view.due.len();
        let pass = self.begin_pass(tactic).await?;
        self.rationed_in_a_row = if pass.holds_back { self.rationed_in_a_row + 1 } else { 0 };
        let has_sent = self.go_through(pass, on_event).await?;
        if self.rationed_in_a_row >= if has_sent { MOST_RATIONED_PASSES } else { 1 } {
            self.rationed_in_a_row = 0;
            tactic.rations = false;
            let pass = self.begin_pass(tactic).await?;
            self.go_through(pass, on_event).await?;
        }
        for [one, other] in self.budget.newly_spent() {
            on_event(Event::Warning(format!(
                "members {one} and {other} have had more of today's work than is left, so what they \
                 owe each other waits until midnight UTC, or until the governors raise `work_per_day`"
            )));
        }
        let ended = Instant::now();
        while !self.has_rested(ended) {
            self.follow_one(on_event).await?;
        }
        Ok(())
    }

    async fn begin_pass(&mut self, tactic: Tactic) -> Result<Pass, Error> {
        self.read_accounts(self.unknown_accounts(self.view.obligations())).await?;
        let may_settle = |obligation: &_| {
            self.authority.may_settle(obligation)
                && self.budget.allows(obligation)
                && !self.view.lines.is_closed_out(pair_of(obligation))
        };
        Ok(Pass::new(&self.view, tactic, self.underway.parcels(), may_settle))
    }

    /// Says whether it has sent anything.
    async fn go_through(
        &mut self,
        mut pass: Pass,
        on_event: &mut impl FnMut(Event),
    ) -> Result<bool, Error> {
        self.underway.begin_pass();
        let mut has_sent = false;
        while !pass.is_over() {
            while self.underway.room() == 0 {
                self.follow_one(on_event).await?;
            }
            let room = self.underway.room().min(ROUND);
            self.prepare_round(&pass, room, on_event).await?;
            let parcels = pass.round(
                &self.view,
                &self.setbacks,
                &self.underway.claims,
                &mut self.budget,
                room,
            );
            if !parcels.is_empty() {
                has_sent = true;
                self.send(parcels).await?;
                self.catch_up(on_event).await?;
            }
        }
        Ok(has_sent)
    }

    /// Brings the view up to date, with the accounts of the next round.
    async fn prepare_round(
        &mut self,
        pass: &Pass,
        room: usize,
        on_event: &mut impl FnMut(Event),
    ) -> Result<(), Error> {
        // On a slow line that alone can take longer than a view stays fresh.
        let mut allowed = FRESH;
        loop {
            if self.refreshed.elapsed() > FRESH / 2 {
                let asked = Instant::now();
                self.settler.client.account(AccountId::NONE, self.settler.timeout).await?;
                self.catch_up(on_event).await?;
                self.refreshed = asked;
            }
            self.read_accounts(self.unknown_accounts(pass.next(room, &self.view))).await?;
            if self.refreshed.elapsed() <= allowed {
                return Ok(());
            }
            allowed *= 2;
        }
    }

    fn has_rested(&self, since: Instant) -> bool {
        let pause = PAUSE + PAUSE_FOR_EACH * self.view.due.len() as u32;
        if self.underway.parcels().next().is_some() {
            return since.elapsed() >= pause.max(LONGEST_WAIT);
        }
        self.has_settled || since.elapsed() >= pause
    }

    async fn read_authority(&mut self, on_event: &mut impl FnMut(Event)) -> Result<(), Error> {
        let Settler { client, timeout, .. } = self.settler;
        let read = Authority::read(self.settler).await?;
        // A validator of release 0.4.1 knows no such list.
        let has_lines = client.committee().record().protocol >= 3;
        let lines = if has_lines { client.agreed_lines(None, *timeout).await? } else { Vec::new() };
        self.view.lines.note_terms(&lines);
        for &lost in self.authority.keys.iter().filter(|place| !read.keys.contains(place)) {
            let key = self.settler.keys[lost].public();
            on_event(Event::Warning(format!(
                "the key {key} is no party's, or its party is suspended; going on without it"
            )));
        }
        let underway = self.underway.parcels().flat_map(|parcel| &parcel.sets).map(Set::work).sum();
        self.budget.renew(self.view.time, read.work_left.saturating_sub(underway));
        self.authority = read;
        self.view.authority_read_at = self.view.time;
        self.view.authority_has_changed = false;
        Ok(())
    }

    /// Reads the lines and the prices, if anything that is due depends on them.
    async fn read_covers(&mut self) -> Result<(), Error> {
        let lines = self.view.obligations().flat_map(|due| self.view.lines.of(pair_of(due)));
        let creditors = HashSet::from_iter(lines.map(|line| line.creditor));
        if creditors.is_empty() {
            return Ok(());
        }
        let Settler { client, timeout, .. } = self.settler;
        // A liar could list no room for ever, so f+1 validators take turns.
        if self.readers.len() <= client.committee().max_faulty() {
            self.readers.push(client.elsewhere(self.readers.len()));
        }
        self.readers.rotate_right(1);
        let prices = stream::iter(creditors).map(|member| client.prices(member, *timeout));
        let prices = prices.buffer_unordered(16).map_ok(|certified| certified.prices);
        let (listed, prices) =
            tokio::try_join!(self.readers[0].lines(None, *timeout), prices.try_collect())?;
        self.view.lines.note_values(&listed, prices);
        Ok(())
    }

    fn report_overfull_ties(&mut self, on_event: &mut impl FnMut(Event)) {
        let View { nets, lines, .. } = &self.view;
        let is_overfull = |&pair: &Pair| nets.count(pair) > LARGE_GROUP && !lines.binds_both(pair);
        let overfull = HashSet::from_iter(nets.pairs().filter(is_overfull));
        for [one, other] in overfull.difference(&self.overfull) {
            on_event(Event::Warning(format!(
                "members {one} and {other} have over {LARGE_GROUP} nets due, which do not fit into one \
                 set; they wait until each member has the other's line, or is named with `--trust`"
            )));
        }
        self.overfull = overfull;
    }

    fn unknown_accounts<'v>(&self, of: impl Iterator<Item = &'v Obligation>) -> HashSet<AccountId> {
        let own = of.filter(|&obligation| self.authority.may_settle(obligation));
        let accounts = own.flat_map(Obligation::sides).map(|side| side.account);
        accounts.filter(|&account| !self.view.accounts.knows(account)).collect()
    }

    async fn read_accounts(&mut self, wanted: HashSet<AccountId>) -> Result<(), Error> {
        let Settler { client, timeout, .. } = self.settler;
        let mut reads =
            stream::iter(wanted).map(|id| client.account(id, *timeout)).buffer_unordered(256);
        while let Some(read) = reads.try_next().await? {
            self.view.accounts.note(read.state.id, read.height(), read.state.account.as_ref());
        }
        Ok(())
    }

    async fn send(&mut self, parcels: Vec<Parcel>) -> Result<(), Error> {
        let Settler { client, keys, .. } = self.settler;
        let keys = Vec::from_iter(self.authority.keys.iter().map(|&place| &*keys[place]));
        let signing = parcels.iter().map(|parcel| client.sign_with(parcel.entries(), &keys));
        let envelopes = try_join_all(signing).await?;
        for (parcel, envelope) in parcels.into_iter().zip(envelopes) {
            self.underway.send(parcel, envelope);
        }
        Ok(())
    }

    /// Up to the highest block of which it has seen a proof.
    async fn catch_up(&mut self, on_event: &mut impl FnMut(Event)) -> Result<(), Error> {
        let known = self.settler.client.min_height();
        while self.view.height < known {
            self.follow_one(on_event).await?;
        }
        Ok(())
    }

    async fn follow_one(&mut self, on_event: &mut impl FnMut(Event)) -> Result<(), Error> {
        if let Some(reason) = self.underway.give_up_the_overdue() {
            return Err(Error::NoResult(reason));
        }
        let block = self.blocks.recv().await.expect("the follower lives as long as the shift")?;
        let mut own = Vec::new();
        let payer = self.authority.keys.first().map(|&place| self.settler.keys[place].public());
        let others = block.executed().filter_map(|(envelope, result)| {
            if self.underway.has(&result.envelope) {
                own.push(result);
                return None;
            }
            if Some(envelope.payer()) == payer.as_ref() {
                self.budget.spend(envelope.charge());
            }
            Some((envelope, result))
        });
        self.view.observe(block.checkpoint(), others, block.notices());
        let View { height, time, .. } = self.view;
        on_event(Event::Followed { height, time, due: self.view.due.len() });
        if !own.is_empty() {
            let mut round = Round { due: self.view.due.len(), ..Round::default() };
            for result in own {
                let parcel = self.underway.arrive(&result.envelope).expect("it has one result");
                self.note_outcomes(&parcel, result.outcomes, &mut round);
            }
            self.has_settled |= round.settled_legs > 0;
            on_event(Event::Round(round));
        }
        self.underway.expire(block.checkpoint().time);
        self.view.activity.forget_until(self.underway.oldest_plan().unwrap_or(self.view.height));
        Ok(())
    }

    fn note_outcomes(&mut self, parcel: &Parcel, outcomes: Vec<Outcome>, round: &mut Round) {
        for (set, outcome) in parcel.sets.iter().zip(outcomes) {
            if outcome == Outcome::Settled {
                round.settled_legs += set.legs.len();
                continue;
            }
            round.refused_legs += set.legs.len();
            round.refusal = Some(outcome);
            self.setbacks.note(
                set,
                Cause::of(set, parcel, outcome, &self.view, &self.authority),
                Instant::now(),
            );
            self.view.authority_has_changed |=
                matches!(outcome, Outcome::Unauthorized | Outcome::Suspended | Outcome::ClosedOut);
        }
    }
}
