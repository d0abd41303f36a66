//! BLAKE3 hashes, each for a named purpose, and values that are known by theirs.

use std::{io, ops::Deref, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{self, byte_array};

byte_array!(Digest, 32);

const PREFIX: &[u8] = b"tallyrun/";

impl Default for Digest {
    fn default() -> Self {
        Self::ZERO
    }
}

impl Digest {
    pub const ZERO: Self = Self([0; 32]);

    /// The hash of `tallyrun/<purpose>\0` followed by `bytes`.
    pub fn of_bytes(purpose: &str, bytes: &[u8]) -> Self {
        // Most are short, and for those one call of the hash takes half the time.
        let mut buffer = [0; 320];
        let start = PREFIX.len() + purpose.len() + 1;
        if let Some(whole) = buffer.get_mut(..start + bytes.len()) {
            whole[..PREFIX.len()].copy_from_slice(PREFIX);
            whole[PREFIX.len()..start - 1].copy_from_slice(purpose.as_bytes());
            whole[start..].copy_from_slice(bytes);
            return Self(blake3::hash(whole).into());
        }
        let mut hasher = blake3::Hasher::new();
        hasher.update(PREFIX).update(purpose.as_bytes()).update(&[0]).update(bytes);
        Self(hasher.finalize().into())
    }

    /// The same over all that a reader gives.
    pub fn of_reader(purpose: &str, reader: impl io::Read) -> io::Result<Self> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(PREFIX).update(purpose.as_bytes()).update(&[0]).update_reader(reader)?;
        Ok(Self(hasher.finalize().into()))
    }

    /// The same over a value's canonical bytes.
    pub fn of<T: Serialize + ?Sized>(purpose: &str, value: &T) -> Self {
        let mut buffer = [0; 256];
        match codec::encode_in(&mut buffer, value) {
            Some(short) => Self::of_bytes(purpose, short),
            // A buffer that grew with a long one would allocate up to four times its length.
            None => Self::of_bytes(purpose, &codec::encode(value)),
        }
    }
}

pub trait Identify {
    fn identify(&self) -> Digest;
}

/// A shared, immutable value with its id. The id is never sent: decoding computes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hashed<T>(Arc<(Digest, T)>);

impl<T: Identify> Hashed<T> {
    pub fn new(value: T) -> Self {
        Self(Arc::new((value.identify(), value)))
    }

    /// A value that goes by another's id. Its bytes would decode to its own, so it is never sent or stored.
    pub(crate) fn standing_for(id: Digest, value: T) -> Self {
        Self(Arc::new((id, value)))
    }

    pub fn id(&self) -> Digest {
        self.0.0
    }
}

impl<T> Deref for Hashed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.1
    }
}

impl<T: Serialize> Serialize for Hashed<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        T::serialize(self, to)
    }
}

impl<'de, T: Deserialize<'de> + Identify> Deserialize<'de> for Hashed<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        T::deserialize(from).map(Self::new)
    }
}
