//! Changes one or two fields of any value, or puts true values from elsewhere in their place.
//!
//! It works on the value's JSON, so it knows no type and meets every new field by itself.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use tallyrun_protocol::codec;

/// So many values are remembered of each shape, and under each field's name.
const KEPT: usize = 32;
/// Of a longer list only so many items are remembered, and not the list itself.
const SHORT_LIST: usize = 16;
/// JSON takes long for bytes, so of a larger value nothing is learnt.
const LEARNT_BYTES: usize = 8 << 10;
/// Many changes give no value of the type.
const TRIES: usize = 20;

pub(super) struct Bending {
    pub dice: ChaCha8Rng,
    seen: BTreeMap<Place, Vec<Value>>,
}

/// Values in the same place are likely to have the same type.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Field(String),
    Object(Vec<String>),
    Text(usize),
}

impl Place {
    fn all_of(field: &str, value: &Value) -> Vec<Self> {
        let shape = match value {
            Value::Object(fields) => Some(Self::Object(fields.keys().cloned().collect())),
            Value::String(text) => Some(Self::Text(text.len())),
            _ => None,
        };
        shape.into_iter().chain([Self::Field(field.into())]).collect()
    }
}

impl Bending {
    pub(super) fn new(seed: u64) -> Self {
        Self { dice: ChaCha8Rng::seed_from_u64(seed), seen: BTreeMap::new() }
    }

    pub(super) fn learn(&mut self, value: &impl Serialize) {
        if codec::encoded_len(value) <= LEARNT_BYTES {
            self.remember("", &json_of(value));
        }
    }

    /// Another value of the same type.
    pub(super) fn bend<T: Serialize + DeserializeOwned>(&mut self, value: &T) -> Option<T> {
        let (json, bytes) = (json_of(value), codec::encode(value));
        (0..TRIES).find_map(|_| {
            let mut json = json.clone();
            self.change("", &mut json);
            if self.dice.random_ratio(1, 4) {
                self.change("", &mut json);
            }
            serde_json::from_value(json).ok().filter(|bent| codec::encode(bent) != bytes)
        })
    }

    /// A number near this one, or at an edge of some width.
    pub(super) fn odd(&mut self, number: u64) -> u64 {
        let dice = &mut self.dice;
        let most = u64::MAX >> [0, 0, 1, 32, 48, 56].choose(dice).expect("they are listed");
        match dice.random_range(0..10) {
            0 => dice.random_range(0..2),
            1 => most,
            2 => most - dice.random_range(1..4),
            3 => 1 << dice.random_range(0..64),
            4 => number.wrapping_add(1),
            5 => number.wrapping_sub(1),
            6 => number.wrapping_add(dice.random_range(2..70)),
            7 => number.saturating_sub(dice.random_range(2..70)),
            8 => number.wrapping_add(dice.random_range(70..70_000)),
            _ => dice.random_range(0..=number),
        }
    }

    fn remember(&mut self, field: &str, value: &Value) {
        let is_long = value.as_array().is_some_and(|items| items.len() > SHORT_LIST);
        for place in Place::all_of(field, value).into_iter().filter(|_| !is_long) {
            let kept = self.seen.entry(place).or_default();
            if kept.len() < KEPT {
                kept.push(value.clone());
            } else {
                // The first slots turn over slowly, and so hold old values.
                let least = self.dice.random_range(0..KEPT);
                kept[self.dice.random_range(least..KEPT)] = value.clone();
            }
        }
        match value {
            Value::Object(fields) => {
                fields.iter().for_each(|(name, inner)| self.remember(name, inner))
            }
            Value::Array(items) => {
                items.iter().take(SHORT_LIST).for_each(|item| self.remember("", item))
            }
            _ => {}
        }
    }

    fn recall(&mut self, field: &str, value: &Value) -> Option<Value> {
        let places = Place::all_of(field, value);
        self.seen.get(places.choose(&mut self.dice)?)?.choose(&mut self.dice).cloned()
    }

    fn change(&mut self, field: &str, value: &mut Value) {
        let goes_deeper = self.dice.random_ratio(5, 6);
        match value {
            Value::Object(fields) if goes_deeper && !fields.is_empty() => {
                let nth = self.dice.random_range(0..fields.len());
                let (name, inner) = fields.iter_mut().nth(nth).expect("it has so many");
                return self.change(name, inner);
            }
            Value::Array(items) if goes_deeper && !items.is_empty() => {
                let nth = self.dice.random_range(0..items.len());
                return self.change("", &mut items[nth]);
            }
            _ => {}
        }
        if self.dice.random()
            && let Some(other) = self.recall(field, value)
        {
            *value = other;
            return;
        }
        match value {
            Value::Bool(flag) => *flag = !*flag,
            Value::Number(number) => *value = self.odd(number.as_u64().unwrap_or(0)).into(),
            Value::String(text) => *text = self.odd_text(text),
            Value::Array(items) if !items.is_empty() => self.rearrange(items),
            Value::Array(items) => items.push(self.odd(1).into()),
            Value::Object(_) | Value::Null => *value = Value::Null,
        }
    }

    /// Text is a large number, or bytes in hexadecimal.
    fn odd_text(&mut self, text: &str) -> String {
        if let Ok(number) = text.parse() {
            return self.odd(number).to_string();
        }
        let mut digits = Vec::from_iter(text.chars());
        if digits.is_empty() || self.dice.random_ratio(1, 3) {
            digits.fill('0');
        } else {
            let place = self.dice.random_range(0..digits.len());
            digits[place] = *['0', '7', '8', 'f'].choose(&mut self.dice).expect("they are listed");
        }
        String::from_iter(digits)
    }

    fn rearrange(&mut self, items: &mut Vec<Value>) {
        let [one, other] = [(); 2].map(|()| self.dice.random_range(0..items.len()));
        match self.dice.random_range(0..7) {
            0 => items.clear(),
            1 => items.truncate(one),
            2 => drop(items.drain(..=one)),
            3 => drop(items.remove(one)),
            4 => items.insert(one, items[other].clone()),
            5 => items.reverse(),
            _ => items.swap(one, other),
        }
    }
}

fn json_of(value: &impl Serialize) -> Value {
    serde_json::to_value(value).expect("whatever validators send each other can be written as JSON")
}

#[cfg(test)]
mod tests {
    use tallyrun_consensus::Message;
    use tallyrun_protocol::{Committee, Timestamp, development, validity::genesis_block};

    use super::*;

    #[test]
    fn every_field_of_a_block_is_bent_sooner_or_later() {
        let genesis = development::genesis(4, 0, Timestamp(0));
        let block = genesis_block(&genesis, &Committee::new(&genesis).unwrap());
        let true_fields = json_of(&block);
        let mut unbent = true_fields.as_object().unwrap().clone();
        unbent.retain(|_, value| !value.is_null());
        let (message, mut bending) =
            (Message::Blocks { blocks: vec![block], qc: None }, Bending::new(1));
        for _ in 0..1_000 {
            if let Some(Message::Blocks { blocks, .. }) = bending.bend(&message)
                && let Some(bent) = blocks.first().map(json_of)
            {
                unbent.retain(|name, value| bent[name] == *value);
            }
        }
        assert!(unbent.is_empty(), "{unbent:?}");
    }

    #[test]
    fn a_true_value_from_elsewhere_takes_the_place_of_one_of_its_type() {
        let [own, other] = [1, 2].map(|byte| tallyrun_protocol::Digest([byte; 32]));
        let asking = |toward| Message::FetchBlocks { after: Default::default(), toward };
        let mut bending = Bending::new(1);
        bending.learn(&other);
        assert!((0..100).any(|_| bending.bend(&asking(own)) == Some(asking(other))));
    }
}
