//! A network that has gone on to a protocol version which this client lacks.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyrun_client::{Client, LaterProtocol, ReadError, Verdict, now};
use tallyrun_protocol::{api::Fate, *};
use tokio::time::Instant;

use crate::{
    chain::Chain,
    endings::sale,
    simulated::{self, Answer, asked},
    stage::{AMPLE, envelope},
};

const LATER: LaterProtocol = LaterProtocol(NEWEST_PROTOCOL + 1);
const ACCOUNT: AccountId = AccountId(7);
/// The number of a variant that no enum has.
const UNKNOWN_KIND: u8 = 0x7f;

/// The second epoch of a chain, which began after height 1.
struct Network {
    chain: Chain,
    change: EpochChange,
    envelope: Envelope,
}

impl Network {
    fn new(protocol: u32) -> Self {
        let mut chain = Chain::new(&genesis());
        let next = EpochRecord { epoch: Epoch(1), protocol, ..chain.committee.record().clone() };
        let first = *chain.blocks[0].proof.checkpoint();
        let last = Checkpoint { next_epoch: Some(next.identify()), ..first };
        let certificate = chain.certify(last, 3).certificate;
        chain.committee = chain.committee.followed_by(next.clone()).unwrap();
        let envelope = envelope(&simulated::client(&genesis(), simulated::over(1, |_, _| ())));
        Self { chain, change: EpochChange { certificate, next }, envelope }
    }

    fn proof(&self, height: u64, results_root: Digest) -> CheckpointProof {
        let (epoch, height, state) = (Epoch(1), Height(height), self.change.certificate.checkpoint);
        let place = Checkpoint { epoch, height, time: now(), next_epoch: None, ..state };
        self.chain.certify(Checkpoint { results_root, ..place }, 3)
    }

    fn block(&self, height: u64) -> CertifiedBlock {
        let results = vec![EnvelopeResult {
            envelope: self.envelope.id(),
            first_index: 0,
            outcomes: vec![Outcome::Settled],
            created: vec![],
            swept: vec![],
        }];
        let proof = self.proof(height, results_tree(&results, &[]).root());
        CertifiedBlock { results, notices: vec![], envelopes: vec![self.envelope.clone()], proof }
    }

    fn fate(&self) -> Vec<u8> {
        let CertifiedBlock { mut results, proof, .. } = self.block(2);
        let path = results_tree(&results, &[]).path(0);
        codec::encode(&Fate::Certified(
            CertifiedResult { result: results.remove(0), path, proof }.into(),
        ))
    }

    fn notice(&self, number: u64, end: End) -> Vec<u8> {
        let endings = vec![Ending { instruction: sale(), reference: 7.into(), end }];
        let notices = [Notice { member: PartyId(0), number, endings, events: Vec::new() }];
        let tree = results_tree(&[], &notices);
        let [notice] = notices;
        codec::encode(&CertifiedNotice {
            notice,
            path: tree.path(0),
            proof: self.proof(2, tree.root()),
        })
    }

    fn with_unknown_outcome(&self, bytes: Vec<u8>) -> Vec<u8> {
        // The id is followed by the first index and the count of outcomes.
        replace_after(bytes, &[&self.envelope.id().0[..], &[0, 1]].concat())
    }

    fn with_unknown_transaction(&self, bytes: Vec<u8>) -> Vec<u8> {
        let content = codec::encode(self.envelope.content());
        let transaction = codec::encoded_len(&self.envelope.content().entries[0].transaction);
        replace_after(bytes, &content[..content.len() - transaction])
    }

    fn with_unknown_end(bytes: Vec<u8>) -> Vec<u8> {
        replace_after(bytes, &codec::encode(&(sale(), Reference::from(7))))
    }

    /// `answer` is given the network, a validator and a path. It need not know of epochs and accounts.
    fn client(
        self,
        answer: impl Fn(&Self, usize, &str) -> Vec<u8> + Send + Sync + 'static,
    ) -> (Client, Arc<Mutex<Vec<usize>>>) {
        let were_asked = Arc::new(Mutex::new(Vec::new()));
        let log = were_asked.clone();
        let config = simulated::unaided(4, None, move |validator, path| {
            if path.starts_with("/v1/epochs") {
                return Answer::of(&Vec::from_iter(
                    (asked(path, "after") == 0).then_some(&self.change),
                ));
            }
            log.lock().push(validator);
            if path.starts_with("/v1/accounts") {
                let proof = self.proof(9, Digest::ZERO);
                return Answer::of(&CertifiedAccount { proof, ..self.chain.account(ACCOUNT) });
            }
            Answer::Body(answer(&self, validator, path))
        });
        (simulated::client(&genesis(), config), were_asked)
    }
}

fn genesis() -> Genesis {
    development::genesis(4, 100, Timestamp(0))
}

/// Puts an unknown kind behind the first occurrence of `start`.
fn replace_after(mut bytes: Vec<u8>, start: &[u8]) -> Vec<u8> {
    let at = bytes.windows(start.len()).position(|window| window == start).unwrap();
    bytes[at + start.len()] = UNKNOWN_KIND;
    bytes
}

fn list(items: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    let items = Vec::from_iter(items);
    [codec::encode(&items.len()), items.concat()].concat()
}

/// Whom a read asks first.
async fn favourite(client: &Client, were_asked: &Mutex<Vec<usize>>) -> usize {
    client.account(ACCOUNT, AMPLE).await.unwrap();
    tokio::time::sleep(Duration::from_millis(1)).await;
    were_asked.lock().clear();
    client.account(ACCOUNT, AMPLE).await.unwrap();
    were_asked.lock()[0]
}

#[tokio::test(start_paused = true)]
async fn a_follower_gets_every_block_before_an_unknown_kind_and_is_then_told_to_upgrade() {
    for spoil in [Network::with_unknown_transaction, Network::with_unknown_outcome] {
        let (client, were_asked) = Network::new(LATER.0).client(move |network, _, path| {
            list((asked(path, "height")..=5).map(|height| {
                let block = codec::encode(&network.block(height));
                if height == 4 { spoil(network, block) } else { block }
            }))
        });
        let (mut follower, began) = (client.follow(Height(2), 0), Instant::now());
        for height in [2, 3] {
            let block = follower.next(AMPLE).await.unwrap();
            assert_eq!(block.proof.checkpoint().height, Height(height));
        }
        assert_eq!(follower.next(AMPLE).await, Err(ReadError::LaterProtocol(LATER)));
        assert!(began.elapsed() < Duration::from_secs(1));
        assert_eq!(favourite(&client, &were_asked).await, 0);
        client.follow(Height(5), 0).next(AMPLE).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn so_does_a_follower_of_notices() {
    let (client, were_asked) = Network::new(LATER.0).client(|network, _, path| {
        let unknown = Network::with_unknown_end(network.notice(1, End::Expired));
        let known = path.contains("from=0").then(|| network.notice(0, End::Expired));
        list(known.into_iter().chain([unknown]))
    });
    let mut follower = client.notices(PartyId(0), 0);
    assert_eq!(follower.next(AMPLE).await.unwrap().notice.number, 0);
    assert_eq!(follower.next(AMPLE).await, Err(ReadError::LaterProtocol(LATER)));
    assert_eq!(client.ending(&sale(), AMPLE).await, Err(ReadError::LaterProtocol(LATER)));
    assert_eq!(favourite(&client, &were_asked).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_result_with_an_unknown_outcome_is_not_known_and_no_refusal() {
    let network = Network::new(LATER.0);
    let envelope = network.envelope.clone();
    let (client, were_asked) =
        network.client(|network, _, _| network.with_unknown_outcome(network.fate()));
    let not_known = Verdict::Unknown { refusal: None, last_failure: Some(LATER.to_string()) };
    let began = Instant::now();
    assert_eq!(client.submit(&envelope, AMPLE).await, not_known);
    assert_eq!(client.lookup(&envelope, AMPLE).await, not_known);
    assert!(began.elapsed() < Duration::from_secs(3));
    assert_eq!(favourite(&client, &were_asked).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_liar_cannot_make_a_client_give_up_on_what_it_could_decode() {
    for is_submission in [true, false] {
        let network = Network::new(LATER.0);
        let envelope = network.envelope.clone();
        let (client, were_asked) = network.client(|network, validator, path| match validator {
            0 => vec![UNKNOWN_KIND],
            _ if path.contains("hold") => codec::encode(&Fate::Pending),
            _ if path.starts_with("/v1/blocks") => list([codec::encode(&network.block(2))]),
            _ => network.fate(),
        });
        if is_submission {
            assert!(matches!(client.submit(&envelope, AMPLE).await, Verdict::Certified(_)));
        } else {
            client.follow(Height(2), 0).next(AMPLE).await.unwrap();
        }
        assert_ne!(favourite(&client, &were_asked).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn no_number_of_liars_has_a_client_upgrade_without_a_certified_version() {
    let mut unsigned = Network::new(NEWEST_PROTOCOL);
    unsigned.change.next.protocol = LATER.0;
    for network in [Network::new(NEWEST_PROTOCOL), unsigned] {
        let (client, _) = network.client(|network, _, _| {
            list([network.with_unknown_outcome(codec::encode(&network.block(2)))])
        });
        let error = client.follow(Height(2), 0).next(AMPLE).await.unwrap_err();
        assert!(matches!(error, ReadError::TimedOut(Some(_))), "{error}");
        assert!(!error.to_string().contains("upgrade"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_just_asked_around_learns_of_the_version_from_the_answer_that_it_cannot_read()
 {
    let network = Network::new(LATER.0);
    let page = list([network.with_unknown_outcome(codec::encode(&network.block(2)))]);
    let config = simulated::unaided(4, None, move |_, path| match path {
        "/v1/epochs?after=0" => Answer::of(&vec![&network.change]),
        "/v1/epochs?after=1" => Answer::Body(list([])),
        _ => Answer::Body(page.clone()),
    });
    let client = simulated::confirmed_client(&genesis(), config).await;
    let error = client.follow(Height(2), 0).next(AMPLE).await;
    assert_eq!(error, Err(ReadError::LaterProtocol(LATER)));
}
