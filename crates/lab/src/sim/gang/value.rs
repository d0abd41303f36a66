//! Any message as a tree of named fields, so that the adversary can change one that it was never
//! told about.
//!
//! The way back leads through the bytes of the wire, so the adversary can send exactly what a real
//! peer could. JSON would not do as the tree: it spends a node on each byte of a batch.

use serde::{
    Serialize, Serializer,
    de::DeserializeOwned,
    ser::{self, Error as _},
};
use tallyrun_protocol::codec;

/// In a path, this stands for the items of a list.
pub(crate) const ITEM: &str = "[]";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value {
    Flag(bool),
    /// With the most that its type holds.
    Number(u64, u64),
    /// A fixed number of bytes, such as a digest or a signature.
    Array(Vec<u8>),
    /// Any number of bytes, such as an envelope.
    Blob(Vec<u8>),
    List(Vec<Value>),
    Optional(Option<Box<Value>>),
    /// A tuple's fields are named by their places.
    Fields(Vec<(String, Value)>),
    Variant(u32, &'static str, Box<Value>),
}

impl Value {
    pub fn of(value: &impl Serialize) -> Self {
        value.serialize(Builder).expect("every protocol type can be encoded")
    }

    /// Absent if the bytes are no `T`, which a real peer's link would drop.
    pub fn decode<T: Serialize + DeserializeOwned>(&self) -> Option<T> {
        codec::decode(&self.encode(Vec::new())).ok()
    }

    /// Of an enumeration's variant.
    pub fn name(&self) -> &'static str {
        if let Self::Variant(_, name, _) = self { name } else { "" }
    }

    /// Calls `visit` with the path and the value of everything inside.
    pub fn walk(&self, path: &mut Vec<String>, visit: &mut impl FnMut(&[String], &Self)) {
        visit(path, self);
        let mut enter = |name: &str, inner: &Self| {
            path.push(name.into());
            inner.walk(path, visit);
            path.pop();
        };
        match self {
            Self::List(items) => items.iter().take(1).for_each(|item| enter(ITEM, item)),
            Self::Fields(fields) => fields.iter().for_each(|(name, field)| enter(name, field)),
            Self::Optional(Some(inner)) | Self::Variant(_, _, inner) => inner.walk(path, visit),
            _ => {}
        }
    }

    /// What lies at the end of `path`. Of a list of a given length, `pick` says which items to enter.
    pub fn select(
        &mut self,
        path: &[String],
        pick: &impl Fn(usize) -> std::ops::Range<usize>,
    ) -> Vec<&mut Self> {
        match (self, path) {
            (Self::Variant(_, _, inner), _) => inner.select(path, pick),
            (whole, []) => vec![whole],
            (Self::Optional(Some(inner)), _) => inner.select(path, pick),
            (Self::List(items), [_, rest @ ..]) => {
                let picked = pick(items.len());
                let items = items.get_mut(picked).into_iter().flatten();
                items.flat_map(|item| item.select(rest, pick)).collect()
            }
            (Self::Fields(fields), [name, rest @ ..]) => {
                let field = fields.iter_mut().find(|(known, _)| known == name);
                field.map_or(Vec::new(), |(_, field)| field.select(rest, pick))
            }
            _ => Vec::new(),
        }
    }

    fn encode(&self, to: Vec<u8>) -> Vec<u8> {
        let put = codec::encode_into::<u64>;
        match self {
            Self::Flag(flag) => put(to, &u64::from(*flag)),
            &Self::Number(number, 0xff) => codec::encode_into(to, &(number as u8)),
            Self::Number(number, _) => put(to, number),
            Self::Array(bytes) => append(to, bytes),
            Self::Blob(bytes) => append(put(to, &(bytes.len() as u64)), bytes),
            Self::List(items) => {
                items.iter().fold(put(to, &(items.len() as u64)), |to, item| item.encode(to))
            }
            Self::Optional(None) => put(to, &0),
            Self::Optional(Some(inner)) => inner.encode(put(to, &1)),
            Self::Fields(fields) => fields.iter().fold(to, |to, (_, field)| field.encode(to)),
            Self::Variant(index, _, inner) => inner.encode(put(to, &u64::from(*index))),
        }
    }
}

fn append(mut to: Vec<u8>, bytes: &[u8]) -> Vec<u8> {
    to.extend_from_slice(bytes);
    to
}

struct Builder;

type Built<T = Value> = Result<T, postcard::Error>;

/// A list, a tuple or a structure, while its parts come in.
struct Parts {
    variant: Option<(u32, &'static str)>,
    parts: Vec<(&'static str, Value)>,
}

impl Parts {
    fn begin(variant: Option<(u32, &'static str)>) -> Built<Self> {
        Ok(Self { variant, parts: Vec::new() })
    }

    fn add<T: Serialize + ?Sized>(&mut self, name: &'static str, part: &T) -> Built<()> {
        part.serialize(Builder).map(|part| self.parts.push((name, part)))
    }

    fn list(self) -> Value {
        Value::List(self.parts.into_iter().map(|(_, item)| item).collect())
    }

    fn tuple(self) -> Value {
        let byte = |(_, part): &(_, Value)| match *part {
            Value::Number(byte, 0xff) => Some(byte as u8),
            _ => None,
        };
        self.parts
            .iter()
            .map(byte)
            .collect::<Option<_>>()
            .map_or_else(|| self.fields(), Value::Array)
    }

    fn fields(self) -> Value {
        let name = |(place, (name, part)): (usize, (&str, Value))| {
            (if name.is_empty() { place.to_string() } else { name.into() }, part)
        };
        let fields = Value::Fields(self.parts.into_iter().enumerate().map(name).collect());
        match self.variant {
            Some((index, name)) => Value::Variant(index, name, Box::new(fields)),
            None => fields,
        }
    }
}

macro_rules! parts {
    ($($trait:ident::$add:ident($($name:ident)?) -> $end:ident;)*) => {$(
        impl ser::$trait for Parts {
            type Ok = Value;
            type Error = postcard::Error;

            fn $add<T: Serialize + ?Sized>(&mut self, $($name: &'static str,)? part: &T) -> Built<()> {
                self.add([$($name,)? ""][0], part)
            }

            fn end(self) -> Built {
                Ok(self.$end())
            }
        }
    )*};
}

parts! {
    SerializeSeq::serialize_element() -> list;
    SerializeTuple::serialize_element() -> tuple;
    SerializeTupleStruct::serialize_field() -> fields;
    SerializeTupleVariant::serialize_field() -> fields;
    SerializeStruct::serialize_field(name) -> fields;
    SerializeStructVariant::serialize_field(name) -> fields;
}

macro_rules! scalars {
    (numbers: $($number:ident($int:ty)),*; others: $($other:ident($type:ty)),*) => {
        $(fn $number(self, number: $int) -> Built {
            Ok(Value::Number(number.into(), <$int>::MAX.into()))
        })*
        $(fn $other(self, other: $type) -> Built {
            Ok(Value::Array(codec::encode(&other)))
        })*
    };
}

impl Serializer for Builder {
    type Ok = Value;
    type Error = postcard::Error;
    type SerializeSeq = Parts;
    type SerializeTuple = Parts;
    type SerializeTupleStruct = Parts;
    type SerializeTupleVariant = Parts;
    type SerializeStruct = Parts;
    type SerializeStructVariant = Parts;
    type SerializeMap = ser::Impossible<Value, postcard::Error>;

    scalars! {
        numbers: serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64);
        others: serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64),
            serialize_u128(u128), serialize_f32(f32), serialize_f64(f64), serialize_char(char)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_bool(self, flag: bool) -> Built {
        Ok(Value::Flag(flag))
    }

    fn serialize_str(self, text: &str) -> Built {
        self.serialize_bytes(text.as_bytes())
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Built {
        Ok(Value::Blob(bytes.into()))
    }

    fn serialize_none(self) -> Built {
        Ok(Value::Optional(None))
    }

    fn serialize_some<T: Serialize + ?Sized>(self, inner: &T) -> Built {
        Ok(Value::Optional(Some(Box::new(inner.serialize(self)?))))
    }

    fn serialize_unit(self) -> Built {
        Ok(Value::Fields(Vec::new()))
    }

    fn serialize_unit_struct(self, _: &'static str) -> Built {
        self.serialize_unit()
    }

    fn serialize_unit_variant(self, of: &'static str, index: u32, name: &'static str) -> Built {
        self.serialize_newtype_variant(of, index, name, &())
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &'static str, inner: &T) -> Built {
        inner.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &'static str,
        index: u32,
        name: &'static str,
        inner: &T,
    ) -> Built {
        Ok(Value::Variant(index, name, Box::new(inner.serialize(self)?)))
    }

    fn serialize_seq(self, _: Option<usize>) -> Built<Parts> {
        Parts::begin(None)
    }

    fn serialize_tuple(self, _: usize) -> Built<Parts> {
        Parts::begin(None)
    }

    fn serialize_tuple_struct(self, _: &'static str, _: usize) -> Built<Parts> {
        Parts::begin(None)
    }

    fn serialize_struct(self, _: &'static str, _: usize) -> Built<Parts> {
        Parts::begin(None)
    }

    fn serialize_tuple_variant(
        self,
        _: &'static str,
        index: u32,
        name: &'static str,
        _: usize,
    ) -> Built<Parts> {
        Parts::begin(Some((index, name)))
    }

    fn serialize_struct_variant(
        self,
        _: &'static str,
        index: u32,
        name: &'static str,
        _: usize,
    ) -> Built<Parts> {
        Parts::begin(Some((index, name)))
    }

    fn serialize_map(self, _: Option<usize>) -> Built<Self::SerializeMap> {
        Err(postcard::Error::custom("a map has no canonical order, so no message holds one"))
    }
}
