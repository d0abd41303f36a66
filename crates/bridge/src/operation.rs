//! What takes time, and so runs as a task whose result is an event.

use std::{panic::AssertUnwindSafe, sync::Arc, time::Duration};

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use serde_json::{json, value::RawValue};
use tallyrun_client::{Client, Listed, SignError, Signer, Verdict};
use tallyrun_protocol::{
    AccountId, DatedInstruction, Digest, DuePlace, Entry, Envelope, Height, Instruction, KeyUse,
    Obligation, OnceId, PartyId, ProvenKey, SeriesName,
    api::{ObligationFilter, Whose},
    codec,
};
use tokio::{sync::Mutex, task::AbortHandle, time::timeout};

use crate::{
    Bridge, Form, Host,
    batcher::Batcher,
    error::{Error, Kind},
    feed::Feed,
    form::Answer,
    hex_text::Hex,
    objects::Id,
    outbox::{Call, Opening},
    signer::Lent,
    views,
};

/// A short timeout is meant for validators. A signer that works, even by a person's touch, needs less than this.
pub(crate) const LEAST_SIGNING_TIME: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Operation {
    Sign {
        entries: Vec<Entry>,
        signers: Vec<Lent>,
    },
    Prove {
        signer: Lent,
        usage: KeyUse,
    },
    Trust {
        checkpoint: Digest,
    },
    Submit {
        envelope: Hex,
    },
    Lookup {
        envelope: Hex,
    },
    LookupId {
        id: Digest,
    },
    Account {
        id: AccountId,
    },
    Assets {},
    Series {
        party: PartyId,
        name: SeriesName,
    },
    UsedId {
        party: PartyId,
        id: OnceId,
    },
    Ending {
        instruction: Instruction,
    },
    Instructions {
        member: PartyId,
        whose: Whose,
    },
    PendingSides {
        member: PartyId,
        whose: Whose,
    },
    DatedEnd {
        instruction: DatedInstruction,
    },
    Obligations {
        id: Option<Digest>,
        member: Option<PartyId>,
        due: Option<bool>,
        after: Option<DuePlace>,
    },
    ObligationEnd {
        obligation: Digest,
        member: PartyId,
    },
    Line {
        creditor: PartyId,
        debtor: PartyId,
    },
    Lines {
        member: Option<PartyId>,
    },
    Prices {
        member: PartyId,
    },
    Item {
        follower: Id,
        nth: u64,
    },
    Survey {},
    OpenOutbox(Opening),
    Send(Call),
    /// It ends only if the batcher turns nothing back.
    ExchangeShares {
        batcher: Id,
        signer: Option<Lent>,
    },
    // These have only the canonical form.
    Page {
        follower: Id,
    },
    EndingById {
        id: Digest,
    },
    ProofOf {
        height: Height,
    },
    Unverified {
        path: String,
    },
}

/// Releasing it cancels the operation.
struct Running(AbortHandle);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Operation {
    pub(crate) fn start(
        self,
        bridge: &Bridge,
        id: Id,
        client: Arc<Client>,
        within: Duration,
    ) -> Result<(), Error> {
        let host = bridge.host.clone();
        let work = match (self, host.clone()) {
            (Self::Send(call), host) => call.start(host, client, within)?,
            (other, host) => async move { other.run(&host, &client, within).await }.boxed(),
        };
        let task = bridge.threads.spawn(async move {
            let result = AssertUnwindSafe(work).catch_unwind().await;
            let panicked = |_| Err(Kind::Internal.because("the native library panicked"));
            let (json, bytes) = match result.unwrap_or_else(panicked) {
                Ok(Answer { json, bytes }) => (Ok(json), bytes),
                Err(error) => (Err(error), Vec::new()),
            };
            host.events.send(id, &json, bytes);
        })?;
        bridge.host.objects.keep(id, Running(task));
        Ok(())
    }

    async fn run(
        self,
        host: &Arc<Host>,
        client: &Client,
        within: Duration,
    ) -> Result<Answer, Error> {
        let form = host.form;
        let feed = |id| host.objects.get::<Mutex<Feed>>(id);
        let end = |id| async move {
            let certified = client.ending_by_id(id, within).await;
            certified.map(|certified| form.of(certified, |certified| views::end_in(&certified, id)))
        };
        Ok(match self {
            Self::Sign { entries, signers } => {
                let signers = Vec::from_iter(signers.into_iter().map(|signer| signer.by(host)));
                let signers = Vec::from_iter(signers.iter().map(|signer| signer as &dyn Signer));
                views::envelope(&signed(within, client.sign_with(entries, &signers)).await?).into()
            }
            Self::Prove { signer, usage } => {
                let signer = signer.by(host);
                let network = client.committee().network();
                let key = signer.public();
                let proof = signed(within, signer.sign(usage.digest(network, key))).await?;
                let proven = ProvenKey { key, proof };
                if !proven.holds(network, usage) {
                    return Err(SignError::BadSignature(key).into());
                }
                json!(proven).into()
            }
            Self::Trust { checkpoint } => {
                let trusted = client.trust(checkpoint, within).await;
                json!(trusted.map_err(|error| Kind::Deadline.because(error))?).into()
            }
            Self::Submit { envelope } => {
                let envelope = envelope.envelope()?;
                verdict(form, client.submit(&envelope, within).await, Some(&envelope))
            }
            Self::Lookup { envelope } => {
                let envelope = envelope.envelope()?;
                verdict(form, client.lookup(&envelope, within).await, Some(&envelope))
            }
            Self::LookupId { id } => verdict(form, client.lookup_id(id, within).await, None),
            Self::Account { id } => {
                form.of(client.account(id, within).await?, |account| views::account(&account))
            }
            Self::Series { party, name } => {
                form.of(client.series(party, &name, within).await?, |read| views::series(&read))
            }
            Self::UsedId { party, id } => {
                let read = client.used_id(party, &id, within).await?;
                form.of(read, |read| json!({ "used_id": read.used_id() }))
            }
            Self::Assets {} => form.of(client.assets(within).await?.assets(), |all| json!(all)),
            Self::Ending { instruction } => {
                let certified = client.ending(&instruction, within).await?;
                let mut endings = certified.notice.endings.iter();
                let ending = endings.find(|ending| ending.instruction == instruction);
                let ending = ending.expect("the client has checked that");
                let time = certified.proof.checkpoint().time;
                views::ending(ending, certified.height(), time).into()
            }
            Self::Instructions { member, whose } => {
                listed(form, client.instructions(member, whose, within).await?)
            }
            Self::PendingSides { member, whose } => {
                listed(form, client.pending_sides(member, whose, within).await?)
            }
            Self::DatedEnd { instruction } => end(instruction.id()).await?,
            Self::Obligations { id, member, due, after } => listed(
                form,
                client.obligations(ObligationFilter { id, member, due, after }, within).await?,
            ),
            Self::ObligationEnd { obligation, member } => {
                end(Obligation::id_of_end(obligation, member)).await?
            }
            Self::Line { creditor, debtor } => {
                form.of(client.line(creditor, debtor, within).await?, |line| views::line(&line))
            }
            Self::Lines { member } => listed(form, client.lines(member, within).await?),
            Self::Prices { member } => {
                form.of(client.prices(member, within).await?, |prices| views::prices(&prices))
            }
            Self::Item { follower, nth } => {
                feed(follower)?.lock().await.item(nth, within).await?.into()
            }
            Self::OpenOutbox(opening) => json!(opening.open(host, client, within).await?).into(),
            Self::Send(_) => unreachable!("it is queued as it starts"),
            Self::ExchangeShares { batcher, signer } => {
                let signer = signer.map(|signer| Arc::new(signer.by(host)) as _);
                let exchange = host.objects.get::<Batcher>(batcher)?.exchange_shares(signer);
                json!(exchange.await).into()
            }
            Self::Survey {} => json!(client.survey().await).into(),
            Self::Page { follower } => feed(follower)?.lock().await.page(within).await?.into(),
            Self::EndingById { id } => {
                codec::encode(&client.ending_by_id(id, within).await?).into()
            }
            Self::ProofOf { height } => {
                codec::encode(&client.proof_of(height, within).await?).into()
            }
            Self::Unverified { path } => {
                let Listed { height, list } = client.list::<Box<RawValue>>(&path, within).await?;
                Answer { json: json!(height.0), bytes: list.get().into() }
            }
        })
    }
}

fn listed<T: Serialize>(form: Form, Listed { height, list }: Listed<T>) -> Answer {
    form.of((height, &list), |_| json!({ "height": height, "list": list }))
}

/// A verdict that is not known has nothing canonical.
fn verdict(form: Form, verdict: Verdict, envelope: Option<&Envelope>) -> Answer {
    let form = if matches!(verdict, Verdict::Unknown { .. }) { Form::Views } else { form };
    form.of(verdict, |verdict| views::verdict(verdict, envelope))
}

pub(crate) async fn signed<T>(
    within: Duration,
    signing: impl Future<Output = Result<T, SignError>>,
) -> Result<T, Error> {
    let within = within.max(LEAST_SIGNING_TIME);
    let late = |_| Kind::Signer.because(format!("the signer has not answered in {within:?}"));
    Ok(timeout(within, signing).await.map_err(late)??)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_signer_that_hangs_is_given_up() {
        let error = signed::<()>(Duration::ZERO, std::future::pending()).await.unwrap_err();
        let expected = json!({ "kind": "signer", "message": "the signer has not answered in 30s" });
        assert_eq!(json!(error), expected);
    }
}
