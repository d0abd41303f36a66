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
    /// To be called before the transactions are signed, and before a draft that was signed earlier is sent.
    pub(crate) async fn check<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a Transaction>,
        session: &Session,
    ) -> Result<()> {
        let each = transactions.into_iter().map(changes_of_seats);
        let changes = Vec::from_iter(each.filter(|changes| could_shrink(changes)).flatten());
        if changes.is_empty() {
            return Ok(());
        }
        if let Err(error) = self.learn_the_validators(session).await {
            let unknown = "this may lower f, and the present validators are not known";
            ensure!(self.allow_lower_f, "{unknown} ({error:#}); try again, or add --allow-lower-f");
            output::note(unknown);
            return Ok(());
        }
        let committee = session.client.committee();
        let before = committee.record();
        let mut after = before.clone();
        for (id, status) in changes {
            if let Some(seat) = after.seats.get_mut(id.index()) {
                seat.status = status;
            }
        }
        if after.max_faulty() < before.max_faulty() {
            let fall = format!("this lowers f from {} to {}", describe(before), describe(&after));
            ensure!(
                self.allow_lower_f,
                "{fall}, and more liars than f can fork the chain; add a validator in the same \
                 change or before it, or add --allow-lower-f"
            );
            output::note(fall);
        }
        Ok(())
    }

    /// A proven read brings the present epoch. But a change that is decided shows in checkpoints only
    /// after its notice, so this reads on until all that was decided before the call is in force.
    async fn learn_the_validators(&self, session: &Session) -> Result<()> {
        let Session { client, timeout, .. } = session;
        let read = async |least| {
            anyhow::Ok(
                *client.account_from(AccountId(0), least, *timeout).await?.proof.checkpoint(),
            )
        };
        // Whoever has agreed to a fall need not wait, and may be expelling a thief.
        if self.allow_lower_f {
            return read(Height(0)).await.map(drop);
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

fn changes_of_seats(transaction: &Transaction) -> Vec<(ValidatorId, SeatStatus)> {
    use Reconfiguration::*;
    let Some(Decision::Reconfigure { change }) = transaction.decision() else { return Vec::new() };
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
