//! The sending engine. It takes entries, and sees to it that each runs once.
//!
//! Every envelope is a *turn* of a series, whose head the ledger keeps, and is in a [`Journal`] before it leaves.
//! A turn runs only right after the one that it names, so it can be signed again at any time. A journal that leads
//! to the head is whole, and one that does not sends nothing until it has been recovered. Under protocol 2 there
//! are no turns, and the journal alone remembers what was sent.
//!
//! Bulk files and folders use a [`Sender`] with a [`Book`] of their own. A program needs only an [`Outbox`]:
//!
//! ```no_run
//! use std::sync::Arc;
//! use tallyrun_client::{Client, protocol::*};
//! use tallyrun_sender::{Options, Outbox, SeriesId};
//!
//! # async fn pay(client: Client, key: SecretKey) -> Result<(), Box<dyn std::error::Error>> {
//! let series = SeriesId { party: PartyId(0), name: "fees-2027-01-11".parse()? };
//! let options = Options::new(series, vec![Arc::new(key)]);
//! let outbox = Outbox::open("outbox".as_ref(), client, options).await?;
//!
//! let (from, to) = (AccountId(100), AccountId(101));
//! let fee = Transaction::Transfer { from, to, asset: AssetId::CASH, quantity: 12_50 };
//! let receipt = outbox.send("FEE-0001", vec![Entry::new(fee)], Vec::new()).await?;
//! println!("{}", receipt.outcomes[0]);
//! # Ok(()) }
//! ```

mod batch;
mod batcher;
mod history;
mod journal;
mod log;
mod outbox;
mod pipeline;
mod queue;
mod ration;
mod sender;
mod sent;
mod series;

pub use batch::{Batch, ENVELOPE_ENTRIES, ENVELOPE_WORK, Group, Part};
pub use batcher::{Batcher, Shape};
pub use history::{Archive, Last, Missing};
pub use journal::{Book, Journal, OtherSubject, Results, Subject, has_begun, may_have_sent, peek};
pub use outbox::{Keyed, Options, Outbox, OutboxError, Receipt};
pub use queue::{Patience, TurnedBack};
pub use sender::{Keys, Sender, Signers, Stop};
pub use sent::{Fate, Sent};
pub use series::SeriesId;
pub use tallyrun_protocol::Series as Head;
