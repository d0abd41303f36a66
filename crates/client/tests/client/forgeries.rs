use tallyrun_client::Verdict;
use tallyrun_protocol::{
    AccountId, CertifiedResult, Checkpoint, Height, Outcome,
    api::{Code, Fate, Receipt},
};

use crate::{
    chain::Chain,
    stage::{AMPLE, Act, Stage, envelope, expired},
};

/// A failure in place of the truth, with a root to match and a certificate by one validator.
fn minority_result(chain: &Chain, mut forged: CertifiedResult) -> CertifiedResult {
    forged.result.outcomes[0] = Outcome::InsufficientCash;
    let results_root = forged.result.leaf();
    let checkpoint = Checkpoint { results_root, ..*forged.proof.checkpoint() };
    forged.proof = chain.certify(checkpoint, 1);
    forged
}

#[tokio::test]
async fn a_false_result_is_caught_and_the_true_one_found() {
    let forgeries = [
        Act::ForgeFate(|_, mut truth, _| {
            truth.result.outcomes[0] = Outcome::InsufficientCash;
            Fate::Certified(truth.into())
        }),
        Act::ForgeFate(|chain, truth, _| Fate::Certified(minority_result(chain, truth).into())),
        Act::ForgeFate(|chain, truth, _| {
            let quorum = truth.proof.certificate.quorum.clone();
            let mut forged = minority_result(chain, truth);
            forged.proof.certificate.checkpoint.height = Height(1_000);
            forged.proof.certificate.quorum = quorum;
            Fate::Certified(forged.into())
        }),
        Act::ForgeFate(|chain, truth, _| {
            let mut forged = minority_result(chain, truth.clone());
            forged.proof.links.push(forged.proof.certificate.checkpoint);
            forged.proof.certificate = truth.proof.certificate;
            Fate::Certified(forged.into())
        }),
        Act::ForgeFate(|chain, _, _| {
            Fate::Certified(chain.result(chain.blocks[1].results[0].envelope).unwrap().into())
        }),
        Act::ForgeFate(|chain, _, sent| expired(chain, 0, sent.id(), sent.content().expiry + 1)),
    ];
    for forgery in forgeries {
        let stage = Stage::with_home(forgery).await;
        let client = stage.client();
        stage.script.lock().chain.commit(&envelope(&client));
        let sent = envelope(&client);
        let verdict = client.submit(&sent, AMPLE).await;
        let truth = stage.script.lock().chain.result(sent.id()).unwrap();
        assert_eq!(client.min_height(), truth.height());
        assert_eq!(verdict, Verdict::Certified(truth.into()));
        assert!(stage.caught_home_forging());
    }
}

#[tokio::test]
async fn a_false_receipt_does_not_raise_the_minimum_height() {
    let receipt = |_: &_, _, _: &_| Fate::Committed(Receipt { height: Height(99), first_index: 0 });
    let client = Stage::with_home(Act::ForgeFate(receipt)).await.client();
    let verdict = client.submit(&envelope(&client), AMPLE).await;
    assert!(matches!(verdict, Verdict::Certified(it) if it.height() == Height(2)));
    assert_eq!(client.min_height(), Height(2));
}

#[tokio::test]
async fn a_remembered_certificate_does_not_let_bad_signatures_through() {
    let stage = Stage::with_home(Act::Honest).await;
    let client = stage.client();
    let truth = client.account(AccountId(7), AMPLE).await.unwrap();
    stage.script.lock().acts[0] = Act::ForgeAccount(|chain, account| {
        account.proof = chain.certify(*account.proof.checkpoint(), 1);
    });
    assert_eq!(client.account(AccountId(7), AMPLE).await.unwrap(), truth);
}

#[tokio::test]
async fn a_false_stale_or_substituted_account_is_caught() {
    let forgeries = [
        Act::ForgeAccount(|_, read| read.state.account.as_mut().unwrap().holdings[0].amount += 1),
        Act::ForgeAccount(|_, read| read.state.account = None),
        Act::ForgeAccount(|chain, read| *read = chain.account(AccountId(8))),
        Act::ForgeAccount(|chain, read| read.proof = chain.blocks[0].proof.clone()),
    ];
    for forgery in forgeries {
        let stage = Stage::with_home(forgery).await;
        let client = stage.client();
        client.submit(&envelope(&client), AMPLE).await;
        let read = client.account(AccountId(7), AMPLE).await.unwrap();
        assert_eq!(read, stage.script.lock().chain.account(AccountId(7)));
        assert!(stage.caught_home_forging());
    }
}

#[tokio::test]
async fn a_new_client_does_not_believe_a_balance_that_was_true_an_hour_ago() {
    let an_hour_old = Act::ForgeAccount(|chain, read| {
        let mut checkpoint = *read.proof.checkpoint();
        checkpoint.time.0 -= 3_600_000;
        read.proof = chain.certify(checkpoint, chain.committee.quorum());
    });
    let mut stage = Stage::with_home(an_hour_old).await;
    let truth = stage.script.lock().chain.account(AccountId(7));
    assert_eq!(stage.client().account(AccountId(7), AMPLE).await.unwrap(), truth);

    stage.config.max_age *= 120;
    let old = stage.client().account(AccountId(7), AMPLE).await.unwrap();
    assert!(old.proof.checkpoint().time < truth.proof.checkpoint().time);
}

#[tokio::test]
async fn a_follower_misses_and_repeats_nothing() {
    let forgeries = [
        Act::ForgeBlocks(|page| drop(page.remove(0))),
        Act::ForgeBlocks(|page| drop(page.remove(1))),
        Act::ForgeBlocks(|page| page[2] = page[1].clone()),
        Act::ForgeBlocks(|page| page[1].envelopes.clear()),
        Act::ForgeBlocks(|page| page[1].envelopes = page[2].envelopes.clone()),
        Act::ForgeBlocks(|page| (page[1].results, page[1].envelopes) = (vec![], vec![])),
    ];
    for forgery in forgeries {
        let stage = Stage::with_home(forgery).await;
        let client = stage.client();
        (0..8).for_each(|_| drop(stage.script.lock().chain.commit(&envelope(&client))));
        let mut follower = client.follow(Height(1), 0);
        let truth = stage.script.lock().chain.blocks.clone();
        for block in truth {
            assert_eq!(follower.next(AMPLE).await.unwrap(), block);
        }
        assert!(stage.caught_home_forging());
    }
}

#[tokio::test]
async fn a_follower_that_is_far_behind_asks_ahead_and_misses_nothing_whatever_comes_of_that() {
    let acts = [
        Act::Honest,
        Act::ForgeBlocks(|page| page.truncate(1)),
        Act::ForgeBlocks(|page| page.reverse()),
        Act::Refuse(Code::Pruned, None),
    ];
    let stage = Stage::new(acts).await;
    let client = stage.client();
    stage.script.lock().chain.age_ms = 3_600_000;
    (0..300).for_each(|_| stage.script.lock().chain.append(vec![envelope(&client)]));
    let (mut follower, truth) =
        (client.follow(Height(2), 0), stage.script.lock().chain.blocks.clone());
    for block in &truth[1..] {
        assert_eq!(&follower.next(AMPLE).await.unwrap(), block);
        let has_asked_ahead = async {
            while block.height() == Height(100) && stage.script.lock().furthest_asked < 200 {
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(AMPLE, has_asked_ahead).await.unwrap();
    }
}
