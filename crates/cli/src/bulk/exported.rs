//! A member's export, as the place where turns are found once validators have pruned them.

use anyhow::Result;
use futures::{FutureExt, future::BoxFuture};
use tallyrun_client::CertifiedTurn;
use tallyrun_export::{DatabaseUrl, Reading};
use tallyrun_protocol::Digest;
use tallyrun_sender::{Archive, SeriesId};

use crate::session::Session;

pub(super) struct Exported(pub Reading);

impl Exported {
    pub(super) async fn open(url: &DatabaseUrl, session: &Session) -> Result<Self> {
        Ok(Self(url.database()?.read(&session.client, None, session.timeout).await?))
    }
}

impl Archive for Exported {
    fn turn<'a>(
        &'a self,
        _: &'a SeriesId,
        head: Digest,
    ) -> BoxFuture<'a, Result<Option<CertifiedTurn>>> {
        async move { Ok(self.0.turn(head).await?) }.boxed()
    }
}
