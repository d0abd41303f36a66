//! The schemas of the API's bodies, which are derived from their types, and an example of each.

use schemars::{
    JsonSchema, SchemaGenerator, generate::SchemaSettings, transform::RecursiveTransform,
};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Map, Value, json};
use tallyrun_protocol::{
    CertifiedAccount, CertifiedBlock, CertifiedNotice,
    api::{Code, Fate, Health},
    codec,
    json::MAX_EXACT,
};

use crate::clients::problem::retry;

/// The examples are the published test vectors, so their signatures and proofs verify.
const VECTORS: &str = include_str!("../../../../protocol/tests/vectors.json");

/// Collects the schema of every type that the document refers to.
pub(crate) struct Components(SchemaGenerator);

impl Components {
    pub(crate) fn new() -> Self {
        let settings = SchemaSettings::draft2020_12().for_serialize().with(|settings| {
            settings.definitions_path = "/components/schemas".into();
        });
        Self(settings.with_transform(RecursiveTransform(signed_format)).into_generator())
    }

    pub(crate) fn of<T: JsonSchema>(&mut self) -> Value {
        self.0.subschema_for::<T>().into()
    }

    pub(crate) fn into_schemas(mut self) -> Map<String, Value> {
        let mut schemas = self.0.take_definitions(true);
        for (name, examples) in examples() {
            schemas[name]["examples"] = examples;
        }
        schemas
    }
}

/// OpenAPI's formats are signed. A plain `u64` is one of the validator's own counters.
fn signed_format(schema: &mut schemars::Schema) {
    let (format, maximum) = match schema.get("format").and_then(Value::as_str) {
        Some("uint8") => ("int32", u8::MAX.into()),
        Some("uint16") => ("int32", u16::MAX.into()),
        Some("uint32") => ("int64", u32::MAX.into()),
        Some("uint64") => ("int64", MAX_EXACT),
        _ => return,
    };
    schema.insert("format".into(), format.into());
    schema.ensure_object().entry("maximum").or_insert(maximum.into());
}

fn examples() -> [(&'static str, Value); 13] {
    let vectors: Value = serde_json::from_str(VECTORS).expect("the vectors are JSON");
    let (genesis, fates) = (&vectors["genesis"], &vectors["fates"]);
    let instruction = &vectors["instruction"]["json"];
    let fates = [&fates["certified"][0], &fates["committed"], &fates["expired"], &fates["pending"]];
    [
        ("Envelope", json!([vectors["envelopes"][0]["json"]])),
        ("Fate", json!(fates.map(decoded::<Fate>))),
        (
            "CertifiedAccount",
            json!([decoded::<CertifiedAccount>(&vectors["accounts"][0]["bytes"])]),
        ),
        ("CertifiedBlock", json!([decoded::<CertifiedBlock>(&vectors["block"])])),
        ("CertifiedNotice", json!([decoded::<CertifiedNotice>(&vectors["notices"][0]["bytes"])])),
        ("Instruction", json!([instruction])),
        (
            "PendingInstruction",
            json!([{ "height": 300, "index": 4, "instruction": instruction, "reference": "A-7" }]),
        ),
        ("MandateLimits", json!([genesis["mandates"][0]["limits"]])),
        ("Genesis", json!([genesis])),
        ("Party", json!([genesis["parties"][0]])),
        ("Asset", json!([genesis["assets"][0]])),
        ("Health", json!([Health { healthy: true, reason: None }])),
        ("Problem", json!([retry(Code::Backlog, "execution is behind", 250)])),
    ]
}

fn decoded<T: Serialize + DeserializeOwned>(vector: &Value) -> T {
    let bytes = vector.as_str().and_then(|text| hex::decode(text).ok());
    bytes.and_then(|bytes| codec::decode(&bytes).ok()).expect("a test keeps the vectors current")
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{Account, Envelope, Genesis};

    use super::*;

    #[test]
    fn no_value_that_a_party_chooses_is_a_plain_64_bit_number() {
        let mut components = Components::new();
        components.of::<(Envelope, Account, Genesis)>();
        for (name, schema) in components.0.definitions() {
            assert!(
                !schema.to_string().contains("uint64"),
                "a u64 in {name} needs `#[serde(with = \"Decimal\")]` or `\"Count\"`"
            );
        }
    }

    #[test]
    fn the_document_can_be_built() {
        let document = crate::api::openapi::document();
        assert!(document["components"]["schemas"]["Envelope"]["examples"].is_array());
    }
}
