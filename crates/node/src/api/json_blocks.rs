//! Blocks as JSON, a little at a time.
//!
//! The JSON of the largest block is several times its canonical bytes, and more than one client may make
//! the validator hold. So a reply waits as canonical bytes, and each part becomes JSON when it is its turn to leave.

use std::vec;

use serde::{Serialize, de::DeserializeOwned};
use tallyrun_protocol::{
    CertifiedBlock,
    api::{Code, Problem},
    codec,
};

use crate::clients::{address::Address, memory::Held, problem::retry};

/// A chunk ends with the part that takes it past this.
const CHUNK_BYTES: usize = 64 << 10;

/// The chunks of one reply.
pub(super) struct JsonBlocks {
    parts: vec::IntoIter<Part>,
    _held: Held,
}

enum Part {
    Text(&'static str),
    /// Canonical bytes, and what appends their JSON to a chunk.
    Value(Vec<u8>, fn(&[u8], &mut Vec<u8>)),
}

impl JsonBlocks {
    pub(super) fn array(blocks: &[CertifiedBlock], address: &Address) -> Result<Self, Problem> {
        let mut parts = Vec::new();
        list(&mut parts, blocks, block);
        Self::charged(parts, address)
    }

    pub(super) fn lines(blocks: &[CertifiedBlock], address: &Address) -> Result<Self, Problem> {
        let mut parts = Vec::new();
        for one in blocks {
            block(&mut parts, one);
            parts.push(Part::Text("\n"));
        }
        Self::charged(parts, address)
    }

    fn charged(parts: Vec<Part>, address: &Address) -> Result<Self, Problem> {
        let bytes = |part: &Part| if let Part::Value(bytes, _) = part { bytes.len() } else { 0 };
        let held = address
            .memory
            .overdraw(size_of_val(&parts[..]) + parts.iter().map(bytes).sum::<usize>());
        let _held = held.map_err(|overdrawn| retry(Code::RateLimited, overdrawn, 250))?;
        Ok(Self { parts: parts.into_iter(), _held })
    }
}

impl Iterator for JsonBlocks {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        let mut chunk = Vec::new();
        while chunk.len() < CHUNK_BYTES {
            match self.parts.next() {
                Some(Part::Text(text)) => chunk.extend(text.as_bytes()),
                Some(Part::Value(bytes, append)) => append(&bytes, &mut chunk),
                None => break,
            }
        }
        (!chunk.is_empty()).then_some(chunk)
    }
}

fn block(parts: &mut Vec<Part>, block: &CertifiedBlock) {
    let CertifiedBlock { results, notices, envelopes, proof } = block;
    parts.push(Part::Text(r#"{"results":"#));
    list(parts, results, value);
    parts.push(Part::Text(r#","notices":"#));
    list(parts, notices, value);
    parts.push(Part::Text(r#","envelopes":"#));
    list(parts, envelopes, value);
    parts.push(Part::Text(r#","proof":"#));
    value(parts, proof);
    parts.push(Part::Text("}"));
}

fn list<T>(parts: &mut Vec<Part>, items: &[T], add: fn(&mut Vec<Part>, &T)) {
    parts.push(Part::Text("["));
    for (place, item) in items.iter().enumerate() {
        parts.extend((place > 0).then_some(Part::Text(",")));
        add(parts, item);
    }
    parts.push(Part::Text("]"));
}

fn value<T: Serialize + DeserializeOwned>(parts: &mut Vec<Part>, value: &T) {
    parts.push(Part::Value(codec::encode(value), |bytes, chunk| {
        let value: T = codec::decode(bytes).expect("these bytes were encoded here");
        serde_json::to_writer(chunk, &value).expect("every part of a block has a JSON form");
    }));
}
