//! The sending engine, with a command's keys and a progress bar.

use anyhow::Result;
use futures::{FutureExt, future::BoxFuture};
use indicatif::{ProgressBar, ProgressStyle};
use tallyrun_protocol::Entry;
use tallyrun_sender::{Book, Group, Journal, Keys, Sender, Stop};

use crate::{assets::Assets, session::Session, signers::Signers};

pub(super) struct Payer<'a> {
    pub signers: &'a Signers,
    pub session: &'a Session,
    pub assets: &'a Assets,
    /// Of plain envelopes. With more than one on their way, they may commit in any order.
    pub envelopes_at_once: usize,
}

impl Payer<'_> {
    pub(super) fn sender(&self) -> Sender<'_> {
        let Session { client, timeout, .. } = self.session;
        Sender::new(client.clone(), self, *timeout).plain_at_once(self.envelopes_at_once)
    }

    /// The `groups` have `count` entries. The journal must be [resolved](Sender::resolve).
    pub(super) async fn pay(
        &self,
        count: usize,
        heading: &[u8],
        groups: impl Iterator<Item = Result<Group>> + Send,
        journal: &mut Journal<impl Book>,
    ) -> Result<(), Stop> {
        let style =
            ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} rows, {eta} left");
        let bar = ProgressBar::new(count as u64).with_style(style.map_err(anyhow::Error::from)?);
        self.sender().send(journal, heading, groups, |rows| bar.inc(rows as u64)).await
    }
}

impl Keys for Payer<'_> {
    fn for_entries<'a>(
        &'a self,
        entries: &'a [Entry],
    ) -> BoxFuture<'a, Result<tallyrun_sender::Signers>> {
        async {
            let keys = self.signers.keys_for(entries, self.session, self.assets).await?;
            Ok(keys.into_iter().map(|key| key as _).collect())
        }
        .boxed()
    }
}
