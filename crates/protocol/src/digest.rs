//! BLAKE3 hashes, each for a named purpose, and values that are known by theirs.

mod many;

use std::{io, ops::Deref, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::many::Digests;
use crate::codec::{self, byte_array};

byte_array!(Digest, 32);

const PREFIX: &[u8] = b"tallyrun/";
/// Most inputs are shorter, and need no allocation.
const SHORT_BYTES: usize = 256;
/// BLAKE3 hashes sixteen chunks at once only if they come in one piece, and from a multiple of their
/// length. So the first sixteen are copied behind their heading.
const JOINED_BYTES: usize = 16 * blake3::CHUNK_LEN;

impl Default for Digest {
    fn default() -> Self {
        Self::ZERO
    }
}

impl Digest {
    pub const ZERO: Self = Self([0; 32]);

    /// The hash of `tallyrun/<purpose>\0` followed by `bytes`.
    #[inline]
    pub fn of_bytes(purpose: &str, bytes: &[u8]) -> Self {
        let mut buffer = [0; SHORT_BYTES];
        let start = put_heading(&mut buffer, purpose);
        if let Some(whole) = buffer.get_mut(..start + bytes.len()) {
            whole[start..].copy_from_slice(bytes);
            return Self(blake3::hash(whole).into());
        }
        let (first, rest) = bytes.split_at(bytes.len().min(JOINED_BYTES - start));
        let joined = [&buffer[..start], first].concat();
        if rest.is_empty() {
            return Self(blake3::hash(&joined).into());
        }
        Self(blake3::Hasher::new().update(&joined).update(rest).finalize().into())
    }

    /// Half of it, which is all that a hash table needs to mix.
    #[inline]
    pub fn short(&self) -> u128 {
        u128::from_le_bytes(*self.0.last_chunk().expect("it has 32 bytes"))
    }

    /// The hash of all that a reader gives.
    pub fn of_reader(purpose: &str, reader: impl io::Read) -> io::Result<Self> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(PREFIX).update(purpose.as_bytes()).update(&[0]).update_reader(reader)?;
        Ok(Self(hasher.finalize().into()))
    }

    /// The hash of a value's canonical bytes.
    #[inline]
    pub fn of<T: Serialize + ?Sized>(purpose: &str, value: &T) -> Self {
        let mut buffer = [0; SHORT_BYTES];
        let start = put_heading(&mut buffer, purpose);
        match codec::encode_in(&mut buffer[start..], value) {
            Ok(len) => Self(blake3::hash(&buffer[..start + len]).into()),
            Err(len) => Self::of_long(purpose, value, len),
        }
    }

    /// The same, which spares a pass over a long value that is known to have `about` so many bytes.
    pub(crate) fn of_long<T: Serialize + ?Sized>(purpose: &str, value: &T, about: usize) -> Self {
        let mut buffer = Vec::with_capacity(PREFIX.len() + purpose.len() + 1 + about);
        [PREFIX, purpose.as_bytes(), &[0]].iter().for_each(|part| buffer.extend(*part));
        Self(blake3::hash(&codec::encode_into(buffer, value)).into())
    }
}

/// Writes what comes before the bytes into a buffer of zeros, and returns its length.
#[inline]
fn put_heading(buffer: &mut [u8], purpose: &str) -> usize {
    buffer[..PREFIX.len()].copy_from_slice(PREFIX);
    buffer[PREFIX.len()..][..purpose.len()].copy_from_slice(purpose.as_bytes());
    PREFIX.len() + purpose.len() + 1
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
