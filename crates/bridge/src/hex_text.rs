//! Bytes, as a host sends them: in hexadecimal.

use serde::Deserialize;
use tallyrun_protocol::Envelope;

use crate::error::Error;

#[derive(Deserialize)]
pub(crate) struct Hex(#[serde(with = "hex")] pub Vec<u8>);

impl Hex {
    pub(crate) fn envelope(self) -> Result<Envelope, Error> {
        Envelope::parse(self.0.into()).map_err(Error::invalid)
    }
}
