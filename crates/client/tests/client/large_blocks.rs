//! How long a page may be follows from the epochs that the client knows.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use parking_lot::Mutex;
use tallyrun_client::{Config, Observation};
use tallyrun_protocol::{api::PAGE_SIZE, *};

use crate::{
    chain::Chain,
    simulated::{self, Answer, asked},
    stage::AMPLE,
};

#[tokio::test(start_paused = true)]
async fn a_page_for_large_blocks_is_taken_only_once_an_epoch_is_shown_to_allow_them() {
    let genesis = development::genesis(4, 100, Timestamp(0));
    let mut chain = Chain::new(&genesis);
    let parameters = Parameters::with_large_blocks(4);
    let next = EpochRecord { epoch: Epoch(1), parameters, ..chain.committee.record().clone() };
    let first = *chain.blocks[0].proof.checkpoint();
    let last = Checkpoint { next_epoch: Some(next.identify()), ..first };
    let change =
        EpochChange { certificate: chain.certify(last, 3).certificate, next: next.clone() };
    chain.committee = chain.committee.followed_by(next).unwrap();

    let results = vec![EnvelopeResult {
        envelope: Digest::ZERO,
        first_index: 0,
        outcomes: Vec::new(),
        created: Vec::new(),
        swept: Vec::new(),
    }];
    let results_root = results_tree(&results, &[]).root();
    let proof =
        chain.certify(Checkpoint { epoch: Epoch(1), height: Height(2), results_root, ..first }, 3);
    let block = CertifiedBlock { results, notices: Vec::new(), envelopes: Vec::new(), proof };

    // The epoch ends only after the client has confirmed the first. Two pages are long, and then one is true.
    let (has_ended, failures) =
        (Arc::new(AtomicBool::new(false)), Arc::new(Mutex::new(Vec::new())));
    let (ended, seen, noted) = (has_ended.clone(), failures.clone(), failures.clone());
    let config = simulated::unaided(4, None, move |_, path| {
        if path.starts_with("/v1/epochs") {
            let is_news = ended.load(SeqCst) && asked(path, "after") == 0;
            return Answer::of(&Vec::from_iter(is_news.then_some(&change)));
        }
        if path.starts_with("/v1/accounts") {
            return Answer::of(
                &Chain::new(&development::genesis(4, 100, Timestamp(0))).account(AccountId(7)),
            );
        }
        if seen.lock().len() >= 2 {
            return Answer::of(&vec![&block]);
        }
        let too_long = CertifiedBlock::max_bytes(Parameters::SMALL_BLOCK_WORK) + 2 * PAGE_SIZE;
        Answer::Body(vec![0xff; too_long])
    });
    let observer = move |Observation { failure, .. }: Observation| {
        noted.lock().extend(failure.map(|it| it.to_string().ends_with("too long")));
    };
    let client =
        simulated::client(&genesis, Config { observer: Some(Arc::new(observer)), ..config });
    client.account(AccountId(7), AMPLE).await.unwrap();
    has_ended.store(true, SeqCst);

    assert_eq!(client.blocks(Height(2), 0, AMPLE).await.unwrap().len(), 1);
    assert_eq!(*failures.lock(), [true, false]);
}
