//! Makes one read with the Rust SDK, for `tests/test_proven_reads.py`. The argument is a
//! `Question` of `tests/readers/__init__.py` in JSON, and a `Reading` is printed.

use std::{error::Error, sync::Arc, time::Duration};

use serde::Deserialize;
use serde_json::{Value, json};
use tallyrun_client::{Client, Config, Signer, Verdict, Verifier, protocol::*};

#[derive(Deserialize)]
struct Question {
    read: String,
    genesis: String,
    urls: Vec<String>,
    #[serde(with = "hex")]
    memory: Vec<u8>,
    has_pass: bool,
    within_ms: u64,
    #[serde(with = "hex")]
    envelope: Vec<u8>,
    height: Height,
    notice: u64,
    checkpoint: Digest,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let question: Question = serde_json::from_str(&std::env::args().nth(1).ok_or("ask one")?)?;
    let verifier = Verifier::new(&serde_json::from_slice(&std::fs::read(&question.genesis)?)?)?;
    verifier.recall(&question.memory)?;
    let key = Arc::new(development::party_key(PartyId(0))) as Arc<dyn Signer>;
    let config = Config { reader: question.has_pass.then_some(key), ..Config::new(&question.urls) };
    let client = Client::new(verifier.clone(), config)?;
    let (answer, error) = match read(&client, &question).await {
        Ok(answer) => (answer, None),
        Err(error) => (Value::Null, Some(error.to_string())),
    };
    let (memory, min_height) = (hex::encode(verifier.memory().to_bytes()), client.min_height());
    println!(
        "{}",
        json!({ "answer": answer, "error": error, "memory": memory, "min_height": min_height })
    );
    Ok(())
}

async fn read(client: &Client, question: &Question) -> Result<Value, Box<dyn Error>> {
    let within = Duration::from_millis(question.within_ms);
    let envelope = Envelope::parse(question.envelope.clone().into())?;
    let proof = match question.read.as_str() {
        "submit" => return verdict(client.submit(&envelope, within).await),
        "result" | "expiry" => return verdict(client.lookup(&envelope, within).await),
        "result by id" => return verdict(client.lookup_id(envelope.id(), within).await),
        "account" => client.account(AccountId(100), within).await?.proof,
        "series" => {
            let read = client.series(PartyId(0), &"S-1".parse()?, within).await?;
            assert_eq!(read.series().turns, 1);
            read.proof
        }
        "used id" => {
            let read = client.used_id(PartyId(0), &"I-1".parse()?, within).await?;
            return Ok(json!(read.used_id().map(|used| used.outcome)));
        }
        "turns" => {
            let name = envelope.content().turn().ok_or("the envelope has no turn")?.name;
            let mut turns =
                client.turns_at(PartyId(0), &name, (question.height, Digest::ZERO), within).await?;
            let turn = turns.pop().ok_or("the block has no such turn")?;
            assert_eq!(turn.envelope.id(), envelope.id());
            turn.result.verify(&client.verifier().epochs())?;
            turn.result.proof
        }
        "statement" => {
            let of = tallyrun_protocol::positions::Holder::Account(AccountId(100));
            client.positions(of, None, |_| true, within).await?.proof
        }
        "line" => client.line(PartyId(0), PartyId(1), within).await?.proof,
        "prices" => client.prices(PartyId(0), within).await?.proof,
        "assets" => {
            let listed = client.assets(within).await?.assets();
            return Ok(json!(
                listed.last().map(|last| format!("{} {}", last.symbol, last.decimals))
            ));
        }
        "ending" => {
            let mut entries = envelope.content().entries.iter();
            let side = entries.find_map(|entry| entry.transaction.instruction());
            let (sale, _) = side.ok_or("the envelope has no instruction")?;
            client.ending(sale, within).await?.proof
        }
        "notices" => client.notices(PartyId(0), question.notice).next(within).await?.proof,
        "blocks" => client.follow(question.height, 0).next(within).await?.proof,
        "renewal" => client.proof_of(question.height, within).await?,
        "trust" => {
            client.trust(question.checkpoint, within).await?;
            return Ok(json!("followed"));
        }
        "epochs" => {
            let mut last_failure = None;
            for validator in 0..question.urls.len() {
                match client.learn_epochs(validator, Epoch(u64::MAX)).await {
                    Ok(()) => return Ok(json!("followed")),
                    Err(failure) => last_failure = Some(failure),
                }
            }
            return Err(last_failure.ok_or("there is no validator")?.into());
        }
        other => return Err(format!("there is no read called {other}").into()),
    };
    Ok(place(&proof))
}

fn verdict(verdict: Verdict) -> Result<Value, Box<dyn Error>> {
    match verdict {
        Verdict::Certified(certified) => Ok(place(&certified.proof)),
        Verdict::Expired(_) => Ok(json!("expired")),
        Verdict::Unknown { refusal: Some(_), .. } => Ok(json!("refused")),
        Verdict::Unknown { last_failure, .. } => {
            Err(last_failure.unwrap_or("not known".into()).into())
        }
    }
}

fn place(proof: &CheckpointProof) -> Value {
    json!([proof.checkpoint().height, proof.checkpoint().time])
}
