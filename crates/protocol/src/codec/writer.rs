//! Writes the postcard format.
//!
//! Postcard's own writer takes a branch for each byte of an integer, and an ending has ten integers whose
//! lengths no processor can predict. This one takes none. The test below holds the two together.

use postcard::{Error, Result};
use serde::{Serialize, Serializer, ser};

/// The highest bit of each byte, which says that another follows.
pub(super) const MORE: u64 = 0x8080_8080_8080_8080;

pub(super) trait Sink {
    fn byte(&mut self, byte: u8);

    fn bytes(&mut self, bytes: &[u8]);

    /// Only the first `len` of them count.
    fn word(&mut self, word: [u8; 8], len: usize);
}

impl Sink for Vec<u8> {
    #[inline(always)]
    fn byte(&mut self, byte: u8) {
        self.push(byte);
    }

    #[inline(always)]
    fn bytes(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    /// A buffer of just the right size must not grow for the bytes that do not count.
    #[inline(always)]
    fn word(&mut self, word: [u8; 8], len: usize) {
        let end = self.len() + len;
        if self.capacity() - self.len() >= word.len() {
            self.extend_from_slice(&word);
            self.truncate(end);
        } else {
            self.extend_from_slice(&word[..len]);
        }
    }
}

/// Counts the bytes, and keeps none.
pub(super) struct Length(pub usize);

impl Sink for Length {
    #[inline(always)]
    fn byte(&mut self, _: u8) {
        self.0 += 1;
    }

    #[inline(always)]
    fn bytes(&mut self, bytes: &[u8]) {
        self.0 += bytes.len();
    }

    #[inline(always)]
    fn word(&mut self, _: [u8; 8], len: usize) {
        self.0 += len;
    }
}

/// Counts all bytes, and keeps them if they end at least eight before the end of `room`.
pub(super) struct Room<'a> {
    pub room: &'a mut [u8],
    pub len: usize,
}

impl Sink for Room<'_> {
    #[inline(always)]
    fn byte(&mut self, byte: u8) {
        if let Some(place) = self.room.get_mut(self.len) {
            *place = byte;
        }
        self.len += 1;
    }

    #[inline(always)]
    fn bytes(&mut self, bytes: &[u8]) {
        if let Some(place) = self.room.get_mut(self.len..self.len + bytes.len()) {
            place.copy_from_slice(bytes);
        }
        self.len += bytes.len();
    }

    #[inline(always)]
    fn word(&mut self, word: [u8; 8], len: usize) {
        if let Some(place) = self.room.get_mut(self.len..self.len + word.len()) {
            place.copy_from_slice(&word);
        }
        self.len += len;
    }
}

#[inline(always)]
pub(super) fn write<S: Sink, T: Serialize + ?Sized>(sink: S, value: &T) -> S {
    let mut writer = Writer(sink);
    value.serialize(&mut writer).expect("every protocol type can be encoded");
    writer.0
}

struct Writer<S>(S);

impl<S: Sink> Writer<S> {
    /// Seven bits in each byte, the lowest first.
    #[inline(always)]
    fn integer(&mut self, value: u64) -> Result<()> {
        if value >> 56 != 0 {
            return self.long_integer(value.into());
        }
        let mut word = value & 0x0fff_ffff | (value & 0x00ff_ffff_f000_0000) << 4;
        word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
        word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
        let last = (word | 1).ilog2() / 8;
        let word = word | MORE & ((1 << (8 * last)) - 1);
        self.0.word(word.to_le_bytes(), last as usize + 1);
        Ok(())
    }

    #[inline(never)]
    fn long_integer(&mut self, mut value: u128) -> Result<()> {
        while value >= 0x80 {
            self.0.byte(value as u8 | 0x80);
            value >>= 7;
        }
        self.0.byte(value as u8);
        Ok(())
    }

    /// The length of a list or the number of a variant, which is nearly always small.
    #[inline(always)]
    fn count(&mut self, value: usize) -> Result<()> {
        if value >= 0x80 {
            return self.long_integer(value as u128);
        }
        self.0.byte(value as u8);
        Ok(())
    }
}

/// Methods that pass their argument on, as another type, to another method.
macro_rules! forward {
    ($($method:ident($value:ident: $type:ty) => $other:ident($argument:expr);)*) => {$(
        #[inline(always)]
        fn $method(self, $value: $type) -> Result<()> {
            self.$other($argument)
        }
    )*};
}

impl<S: Sink> Serializer for &mut Writer<S> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    #[inline(always)]
    fn is_human_readable(&self) -> bool {
        false
    }

    forward! {
        serialize_bool(value: bool) => serialize_u8(value.into());
        serialize_i8(value: i8) => serialize_u8(value.cast_unsigned());
        serialize_i16(value: i16) => serialize_i128(value.into());
        serialize_i32(value: i32) => serialize_i128(value.into());
        serialize_i64(value: i64) => serialize_i128(value.into());
        serialize_i128(value: i128) => serialize_u128((value << 1 ^ value >> 127).cast_unsigned());
        serialize_u16(value: u16) => integer(value.into());
        serialize_u32(value: u32) => integer(value.into());
        serialize_u64(value: u64) => integer(value);
        serialize_u128(value: u128) => long_integer(value);
        serialize_char(value: char) => serialize_str(value.encode_utf8(&mut [0; 4]));
        serialize_str(value: &str) => serialize_bytes(value.as_bytes());
    }

    #[inline(always)]
    fn serialize_u8(self, value: u8) -> Result<()> {
        self.0.byte(value);
        Ok(())
    }

    fn serialize_f32(self, value: f32) -> Result<()> {
        self.0.bytes(&value.to_le_bytes());
        Ok(())
    }

    fn serialize_f64(self, value: f64) -> Result<()> {
        self.0.bytes(&value.to_le_bytes());
        Ok(())
    }

    #[inline(always)]
    fn serialize_bytes(self, bytes: &[u8]) -> Result<()> {
        self.count(bytes.len())?;
        self.0.bytes(bytes);
        Ok(())
    }

    #[inline(always)]
    fn serialize_none(self) -> Result<()> {
        self.serialize_u8(0)
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        self.0.byte(1);
        value.serialize(self)
    }

    fn serialize_unit(self) -> Result<()> {
        Ok(())
    }

    fn serialize_unit_struct(self, _: &str) -> Result<()> {
        Ok(())
    }

    #[inline(always)]
    fn serialize_unit_variant(self, _: &str, variant: u32, _: &str) -> Result<()> {
        self.count(variant as usize)
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<()> {
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        variant: u32,
        _: &str,
        value: &T,
    ) -> Result<()> {
        self.count(variant as usize)?;
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_seq(self, len: Option<usize>) -> Result<Self> {
        self.count(len.ok_or(Error::SerializeSeqLengthUnknown)?).map(|()| self)
    }

    #[inline(always)]
    fn serialize_map(self, len: Option<usize>) -> Result<Self> {
        self.serialize_seq(len)
    }

    #[inline(always)]
    fn serialize_tuple(self, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline(always)]
    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline(always)]
    fn serialize_struct(self, _: &str, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline(always)]
    fn serialize_tuple_variant(self, _: &str, variant: u32, _: &str, _: usize) -> Result<Self> {
        self.count(variant as usize).map(|()| self)
    }

    #[inline(always)]
    fn serialize_struct_variant(self, _: &str, variant: u32, _: &str, _: usize) -> Result<Self> {
        self.count(variant as usize).map(|()| self)
    }
}

/// The parts of a compound follow one another, with nothing between them or after them.
macro_rules! compounds {
    ($($compound:ident { $($method:ident($($name:ty)?)),* })*) => {$(
        impl<S: Sink> ser::$compound for &mut Writer<S> {
            type Ok = ();
            type Error = Error;

            $(#[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> Result<()> {
                value.serialize(&mut **self)
            })*

            #[inline(always)]
            fn end(self) -> Result<()> {
                Ok(())
            }
        }
    )*};
}

compounds! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key(), serialize_value() }
    SerializeStruct { serialize_field(&'static str) }
    SerializeStructVariant { serialize_field(&'static str) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::codec;

    fn assert_as_postcard(value: &impl Serialize) {
        let expected = postcard::to_stdvec(value).unwrap();
        let bytes = codec::encode(value);
        assert_eq!((bytes.capacity(), codec::encoded_len(value)), (expected.len(), expected.len()));
        assert_eq!(bytes, expected);
        for size in 0..expected.len() + 12 {
            let mut room = vec![0; size];
            match codec::encode_in(&mut room, value) {
                Ok(len) => assert_eq!(room[..len], expected),
                Err(len) => assert!(len == expected.len() && size < len + 8),
            }
        }
    }

    #[test]
    fn integers_of_every_length_are_written_as_postcard_writes_them() {
        for bits in 0..128 {
            let mixed = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835 >> bits;
            for it in [(1u128 << bits) - 1, 1 << bits, !0 << bits, mixed] {
                assert_as_postcard(&(it as u8, it as u16, it as u32, it as u64, it));
                assert_as_postcard(&(it as i8, it as i16, it as i32, it as i64, it as i128));
            }
        }
    }

    #[test]
    fn every_shape_is_written_as_postcard_writes_it() {
        #[derive(Serialize)]
        struct Unit;
        #[derive(Serialize)]
        struct Pair(bool, char);
        #[derive(Serialize)]
        struct Wrapped(Pair);
        #[derive(Serialize)]
        enum Shape {
            Bare,
            One(Wrapped),
            Two(f32, f64),
            Named { unit: (Unit, ()), text: Option<&'static str> },
        }
        assert_as_postcard(&vec![
            Shape::Bare,
            Shape::One(Wrapped(Pair(true, 'é'))),
            Shape::Two(0.5, -3.0),
            Shape::Named { unit: (Unit, ()), text: None },
            Shape::Named { unit: (Unit, ()), text: Some("text") },
        ]);
        assert_as_postcard(&BTreeMap::from_iter((0..200u16).map(|key| (key, [key; 2]))));
        assert_as_postcard(&bytes::Bytes::from(vec![7; 300]));
    }
}
