//! The Rust SDK: signs, retries, fails over, and believes nothing that it has not verified.
//!
//! ```no_run
//! use std::{sync::Arc, time::Duration};
//! use tallyrun_client::{Client, Config, Verdict, Verifier, protocol::*};
//!
//! # async fn pay(genesis: Genesis, key: SecretKey) -> Result<(), Box<dyn std::error::Error>> {
//! let urls = ["http://127.0.0.1:7000", "http://127.0.0.1:7001"];
//! let key = Arc::new(key);
//! let config = Config { reader: Some(key.clone()), ..Config::new(urls) };
//! let client = Client::new(Verifier::new(&genesis)?, config)?;
//!
//! let (from, to) = (AccountId(100), AccountId(101));
//! let transaction = Transaction::Transfer { from, to, asset: AssetId::CASH, quantity: 12_50 };
//! let entry = Entry::new(transaction).with_reference("INV-2027-0001".parse()?);
//! let envelope = client.sign(vec![entry], &[&key])?;
//! match client.submit(&envelope, Duration::from_secs(10)).await {
//!     Verdict::Certified(certified) => println!("{}", certified.result.outcomes[0]),
//!     Verdict::Expired(_) => println!("it will never commit, so it is safe to sign a new one"),
//!     Verdict::Unknown { .. } => println!("submit the same envelope again"),
//! }
//! # Ok(()) }
//! ```

mod agreement;
mod backlog;
mod client;
mod confirmation;
mod cover;
mod endings;
mod epochs;
mod exchange;
mod fails;
mod fates;
mod flow;
mod groups;
mod guards;
mod heights;
mod inquiry;
mod later_protocol;
mod latest;
mod link;
mod linked;
mod links;
mod lists;
#[doc(hidden)]
pub mod locks;
mod memory;
mod notice_search;
mod open_questions;
mod page;
mod pages_ahead;
mod passes;
pub mod policy;
mod poll;
mod positions;
mod read;
mod reply;
mod reports;
mod seconds;
mod shares;
mod signable;
mod signer;
mod submit;
mod unsearched;
mod url;
mod verifier;
mod watcher;

pub use agreement::AgreementError;
pub use client::{Client, Config, ConfigError, now};
pub use confirmation::Confirmation;
pub use endings::NoticeFollower;
pub use epochs::Untrusted;
pub use exchange::{Failure, Observation, Observer, Question};
pub use fails::{Fail, FailReason};
pub use flow::work_of;
pub use later_protocol::LaterProtocol;
pub use link::{Connector, Socket};
pub use linked::{ByHalf, LinkedGroup};
pub use lists::Listed;
pub use memory::{Memory, RecallError};
pub use notice_search::NoticeSpan;
pub use page::UnparsedBlock;
pub use read::{Follower, ReadError};
pub use seconds::InSeconds;
pub use shares::{Parts, Shares};
pub use signable::check_signable;
pub use signer::{SignError, Signer};
pub use submit::Verdict;
pub use tallyrun_protocol::{self as protocol, CertifiedTurn};
pub use url::Url;
pub use verifier::Verifier;
