//! Decisions that lower f, the number of validators that may fail or lie.
//!
//! If those who lose their votes are honest, the liars keep theirs, and more than the new f can fork the chain.

use std::time::Duration;

use anyhow::{Result, ensure};
use tallyrun_ledger::NOTICE_MS;
use tallyrun_protocol::{
    AccountId, Decision, EpochRecord, Height, Reconfiguration, SeatStatus, Transaction, ValidatorId,
};
use tokio::time::{Instant, sleep};

use crate::{output, session::Session};

const PAUSE: Duration = Duration::from_millis(200);
/// How long a quorum has to say how far the chain has got. Not all of them need be within this machine's reach.
pub(crate) const QUORUM_PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub(crate) struct Consent {
    /// Agree to a change of validators after which fewer of them may fail or lie
    #[arg(long, global = true)]
    allow_lower_f: bool,
}

impl Consent {
    /// To be called before a decision is signed. If it lowers f, and may, it is given the form that says how far.
    pub(crate) async fn apply(
        &self,
        transaction: &mut Transaction,
        session: &Session,
    ) -> Result<()> {
        let fall = self.judge(changes_of_seats(transaction), session).await?;
        if let Some(least_f) = fall.filter(|_| ledger_checks_f(session))
            && let Transaction::Propose { decision } | Transaction::Approve { decision, .. } =
                transaction
            && let Decision::Reconfigure { change } = &mut **decision
        {
            *change = lowering_f(change.clone(), least_f.try_into()?);
        }
        Ok(())
    }

    /// To be called before a draft is signed, and before one that was signed earlier is sent.
    pub(crate) async fn check<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a Transaction>,
        session: &Session,
    ) -> Result<()> {
        let shrinking = transactions
            .into_iter()
            .filter(|&transaction| could_shrink(&changes_of_seats(transaction)));
        let shrinking = Vec::from_iter(shrinking);
        let changes = shrinking.iter().copied().flat_map(changes_of_seats).collect();
        let least_f =
            shrinking.into_iter().filter_map(|transaction| change_in(transaction)?.least_f()).min();
        let fall = self.judge(changes, session).await?;
        ensure!(
            least_f.is_none() || self.allow_lower_f,
            "this accepts a fall of f to {}; to agree to that, add --allow-lower-f",
            least_f.unwrap_or_default()
        );
        let is_accepted = |f_after| least_f.is_some_and(|least| least <= f_after);
        ensure!(
            fall.is_none_or(is_accepted) || !ledger_checks_f(session),
            "the ledger would refuse this, since it does not accept that fall of f; write it again \
             with `tallyrun govern --allow-lower-f`"
        );
        Ok(())
    }

    /// Returns the f to which these changes lower it, if they do.
    async fn judge(
        &self,
        changes: Vec<(ValidatorId, SeatStatus)>,
        session: &Session,
    ) -> Result<Option<usize>> {
        if !could_shrink(&changes) {
            return Ok(None);
        }
        let fall = || {
            let before = session.client.committee().record().clone();
            let mut after = EpochRecord::clone(&before);
            for &(id, status) in &changes {
                if let Some(seat) = after.seats.get_mut(id.index()) {
                    seat.status = status;
                }
            }
            let words = format!("this lowers f from {} to {}", describe(&before), describe(&after));
            (after.max_faulty() < before.max_faulty()).then_some((after.max_faulty(), words))
        };
        if let Err(error) = self.learn_the_validators(|| fall().is_some(), session).await {
            let unknown = "this may lower f, and the present validators are not known";
            ensure!(self.allow_lower_f, "{unknown} ({error:#}); try again, or add --allow-lower-f");
            output::note(unknown);
        }
        let Some((f_after, fall)) = fall() else { return Ok(None) };
        ensure!(
            self.allow_lower_f,
            "{fall}, and more liars than f can fork the chain; add a validator in the same \
             change or before it, or add --allow-lower-f"
        );
        output::note(fall);
        Ok(Some(f_after))
    }

    /// A proven read brings the present epoch. But a change that is decided shows in checkpoints only
    /// after its notice, so this reads on until all that was decided before the call is in force.
    async fn learn_the_validators(
        &self,
        f_falls: impl Fn() -> bool,
        session: &Session,
    ) -> Result<()> {
        let Session { client, timeout, .. } = session;
        let read = async |least| {
            anyhow::Ok(
                *client.account_from(AccountId::NONE, least, *timeout).await?.proof.checkpoint(),
            )
        };
        // Whoever has agreed to a fall may be expelling a thief, and waits only to learn how far it goes.
        if self.allow_lower_f {
            read(Height(0)).await?;
            if f_falls() || !ledger_checks_f(session) {
                return Ok(());
            }
        }
        // One validator may be behind, so the present is what a quorum says, or else this machine's clock.
        let present = client.present_height(QUORUM_PATIENCE.min(*timeout)).await.ok();
        let mut latest = read(present.unwrap_or(Height(0))).await?;
        let now = if present.is_some() { latest.time } else { latest.time.max(client.now()) };
        let noticed = now + NOTICE_MS;
        let deadline = Instant::now() + Duration::from_millis(NOTICE_MS) + *timeout;
        while latest.time < noticed || latest.ending || latest.next_epoch.is_some() {
            ensure!(Instant::now() < deadline, "an earlier change may not be in force yet");
            sleep(PAUSE).await;
            // A validator that is cut off would give the same checkpoint for ever.
            latest = read(latest.height + 1).await?;
        }
        Ok(())
    }
}

/// One that does not is left out, also of a draft, since it could fail while the others pass.
fn could_shrink(changes: &[(ValidatorId, SeatStatus)]) -> bool {
    let added = changes.iter().filter(|(_, status)| *status == SeatStatus::Voting).count();
    added < changes.len() - added
}

fn describe(record: &EpochRecord) -> String {
    format!("{} (of {} validators)", record.max_faulty(), record.validators().count())
}

fn ledger_checks_f(session: &Session) -> bool {
    session.client.committee().record().protocol >= 3
}

fn lowering_f(change: Reconfiguration, least_f: u16) -> Reconfiguration {
    use Reconfiguration::*;
    match change {
        ChangeValidators { add, remove } => ChangeValidatorsLoweringF { add, remove, least_f },
        Expel { validator } => ExpelLoweringF { validator, least_f },
        other => other,
    }
}

fn change_in(transaction: &Transaction) -> Option<&Reconfiguration> {
    let Decision::Reconfigure { change } = transaction.decision()? else { return None };
    Some(change)
}

fn changes_of_seats(transaction: &Transaction) -> Vec<(ValidatorId, SeatStatus)> {
    use Reconfiguration::*;
    let Some(change) = change_in(transaction) else { return Vec::new() };
    match change {
        ChangeValidators { add, remove } | ChangeValidatorsLoweringF { add, remove, .. } => {
            let added = add.iter().map(|&id| (id, SeatStatus::Voting));
            added.chain(remove.iter().map(|&id| (id, SeatStatus::Observing))).collect()
        }
        Expel { validator } | ExpelLoweringF { validator, .. } => {
            vec![(*validator, SeatStatus::Vacant)]
        }
        AdmitObserver { .. } | SetParameters { .. } | RaiseProtocol { .. } | SetClock { .. } => {
            Vec::new()
        }
    }
}
