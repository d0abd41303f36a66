//! The turns that have run, kept whole with their certified results.

use std::fmt::Write;

use serde::Deserialize;
use tallyrun_client::CertifiedTurn;
use tallyrun_protocol::{Digest, Envelope, Turn, codec};

use crate::{
    Error, Reading,
    batch::Kept,
    cells::{Text, Time},
};

/// A run's rows of the table `turns`, in `COPY`'s text format.
pub(crate) fn rows(run: &[Kept]) -> String {
    let mut rows = String::new();
    for kept in run {
        let time = Time(kept.block.proof.checkpoint().time);
        for turn in CertifiedTurn::all_in(&kept.block, |turn| kept.keeps(turn.party)) {
            let Turn { party, name, after, .. } =
                turn.envelope.content().turn().expect("it begins with a turn");
            let (name, head) = (Text(name.as_str()), turn.head());
            let (height, index) = (turn.result.height(), turn.result.result.first_index);
            let envelope = hex::encode(turn.envelope.bytes());
            let result = hex::encode(codec::encode(&turn.result));
            writeln!(
                rows,
                "{party}\t{name}\t\\\\x{head}\t\\\\x{after}\t{height}\t{index}\t{time}\t\\\\x{envelope}\t\\\\x{result}"
            )
            .expect("a string takes any text");
        }
    }
    rows
}

impl Reading {
    /// The turn that gave its series this head, if the export has it. Its entries are those of that head, and its
    /// result is about its envelope. The result's proof has yet to be verified, and may have to be renewed first.
    pub async fn turn(&self, head: Digest) -> Result<Option<CertifiedTurn>, Error> {
        #[derive(Deserialize)]
        struct Stored {
            envelope: String,
            result: String,
        }

        let query = format!(
            r"SELECT encode(envelope, 'hex') AS envelope, encode(result, 'hex') AS result
              FROM turns WHERE head = decode('{head}', 'hex')"
        );
        let Some(stored) = self.rows::<Stored>(&query).await?.pop() else { return Ok(None) };
        let parse = || {
            let envelope = Envelope::parse(hex::decode(stored.envelope).ok()?.into()).ok()?;
            let result = codec::decode(&hex::decode(stored.result).ok()?).ok()?;
            let turn = CertifiedTurn { envelope, result };
            (turn.head() == head && turn.result.result.envelope == turn.envelope.id())
                .then_some(turn)
        };
        parse().map(Some).ok_or_else(|| Error::Edited(format!("the turn {head}")))
    }
}
