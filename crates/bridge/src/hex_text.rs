//! Bytes, as a host sends them: in hexadecimal.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyrun_protocol::{Envelope, codec};

use crate::error::Error;

#[derive(Deserialize)]
pub(crate) struct Hex(#[serde(with = "hex")] pub Vec<u8>);

impl Hex {
    pub(crate) fn decode<T: Serialize + DeserializeOwned>(&self) -> Result<T, Error> {
        codec::decode(&self.0).map_err(Error::invalid)
    }

    pub(crate) fn envelope(self) -> Result<Envelope, Error> {
        Envelope::parse(self.0.into()).map_err(Error::invalid)
    }
}
