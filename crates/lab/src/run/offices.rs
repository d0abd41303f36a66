//! Threads for members that sign each transaction by itself, which takes them many cores.
//!
//! Real members share no machine. On one runtime with one verifier, a hundred of them would mostly wait for
//! each other's locks. So each few get an *office*: one thread, with a runtime and a verifier of its own.

use std::sync::Arc;

use anyhow::Result;
use tallyrun_client::Verifier;
use tallyrun_protocol::PartyId;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::market::Market;

pub(crate) struct Offices {
    offices: Vec<Office>,
    common_verifier: Arc<Verifier>,
}

struct Office {
    runtime: Runtime,
    verifier: Arc<Verifier>,
    /// Its members' share of the load.
    share: f64,
}

impl Offices {
    pub(crate) fn open(count: usize, common_verifier: Arc<Verifier>) -> Result<Self> {
        let open = |_| {
            let mut builder = Builder::new_multi_thread();
            let runtime = builder.worker_threads(1).thread_name("members").enable_all().build()?;
            let verifier = Verifier::with_memory(common_verifier.memory());
            Ok(Office { runtime, verifier, share: 0.0 })
        };
        Ok(Self { offices: (0..count).map(open).collect::<Result<_>>()?, common_verifier })
    }

    /// Gives the member a place in the idlest office or, if there is none, on the current runtime.
    pub(crate) fn seat(&mut self, member: PartyId) -> (Handle, Arc<Verifier>) {
        match self.offices.iter_mut().min_by(|one, other| one.share.total_cmp(&other.share)) {
            Some(office) => {
                office.share += Market::share(member);
                (office.runtime.handle().clone(), office.verifier.clone())
            }
            None => (Handle::current(), self.common_verifier.clone()),
        }
    }
}

impl Drop for Offices {
    fn drop(&mut self) {
        self.offices.drain(..).for_each(|office| office.runtime.shutdown_background());
    }
}
