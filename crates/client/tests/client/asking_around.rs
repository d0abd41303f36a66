//! A client believes an epoch only on the word of more than a third of its addresses.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tallyrun_client::{Client, Config, Confirmation, Failure, ReadError, Verdict, now};
use tallyrun_protocol::{api::Fate, *};
use tokio::time::{Instant, sleep};

use crate::{
    chain::Chain,
    endings::sale,
    simulated::{self, Answer, asked},
    stage::{AMPLE, envelope, expired},
};

const ACCOUNT: AccountId = AccountId(7);
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3_600);

/// A chain as some validator would have it.
struct History {
    chain: Chain,
    changes: Vec<Arc<EpochChange>>,
    /// Tells its checkpoints from those of other histories.
    mark: Digest,
}

impl History {
    fn new(mark: u8, ends: u64) -> Arc<Self> {
        let mut history =
            Self { chain: Chain::new(&genesis()), changes: vec![], mark: Digest([mark; 32]) };
        for _ in 0..ends {
            let record = history.chain.committee.record();
            let next = EpochRecord { epoch: record.epoch + 1, ..record.clone() };
            let opening = history.changes.last().map(|change| change.certificate.checkpoint.id());
            let last = Checkpoint {
                opened_by: opening.unwrap_or(Digest::ZERO),
                next_epoch: Some(next.identify()),
                ..history.checkpoint()
            };
            let certificate = history.chain.certify(last, 3).certificate;
            history.chain.committee = history.chain.committee.followed_by(next.clone()).unwrap();
            history.changes.push(EpochChange { certificate, next }.into());
        }
        history.into()
    }

    fn checkpoint(&self) -> Checkpoint {
        let (epoch, state) =
            (self.chain.committee.epoch(), self.chain.blocks[0].proof.checkpoint());
        Checkpoint { epoch, height: Height(epoch.0 + 1), block: self.mark, time: now(), ..*state }
    }

    fn proof(&self, results_root: Digest) -> CheckpointProof {
        self.chain.certify(Checkpoint { results_root, ..self.checkpoint() }, 3)
    }

    /// It has a well-signed answer to everything. A page of epochs has one change.
    fn answer(&self, envelope: Digest, path: &str) -> Answer {
        let ending = Ending { instruction: sale(), reference: 7.into(), end: End::Expired };
        let notice =
            Notice { member: PartyId(0), number: 0, endings: vec![ending], events: Vec::new() };
        let outcomes = vec![Outcome::Settled];
        let result =
            EnvelopeResult { envelope, first_index: 0, outcomes, created: vec![], swept: vec![] };
        let tree = results_tree(std::slice::from_ref(&result), std::slice::from_ref(&notice));
        let proof = || self.proof(tree.root());
        let notice = || CertifiedNotice { notice, path: tree.path(1), proof: proof() };
        match path.split(['/', '?']).nth(2).unwrap() {
            "epochs" => {
                Answer::of(&Vec::from_iter(self.changes.get(asked(path, "after") as usize)))
            }
            "accounts" => {
                Answer::of(&CertifiedAccount { proof: proof(), ..self.chain.account(ACCOUNT) })
            }
            "endings" => Answer::of(&Some(notice())),
            "members" => Answer::of(&vec![notice()]),
            "blocks" => {
                let height = Height(asked(path, "height"));
                let results_root = results_tree(&[], &[]).root();
                let checkpoint = Checkpoint { height, results_root, ..self.checkpoint() };
                let proof = self.chain.certify(checkpoint, 3);
                let (results, notices, envelopes) = Default::default();
                Answer::of(&vec![CertifiedBlock { results, notices, envelopes, proof }])
            }
            _ => {
                let certified = CertifiedResult { result, path: tree.path(0), proof: proof() };
                Answer::of(&Fate::Certified(certified.into()))
            }
        }
    }
}

fn genesis() -> Genesis {
    development::genesis(4, 100, Timestamp(0))
}

const TRUE: u8 = 1;
const FALSE: u8 = 2;

/// Each validator tells of a history, or is silent.
type Cast = Vec<Option<Arc<History>>>;

struct World {
    cast: Arc<Mutex<Cast>>,
    config: Config,
    envelope: Envelope,
    questions_on_epochs: Arc<AtomicUsize>,
}

impl World {
    fn new(cast: Cast) -> Self {
        let envelope = envelope(&simulated::client(&genesis(), simulated::over(1, |_, _| ())));
        let (validators, id) = (cast.len(), envelope.id());
        let (cast, questions_on_epochs) =
            (Arc::new(Mutex::new(cast)), Arc::<AtomicUsize>::default());
        let (actors, count) = (cast.clone(), questions_on_epochs.clone());
        let config = simulated::unaided(validators, None, move |validator, path| {
            count.fetch_add(path.starts_with("/v1/epochs").into(), Relaxed);
            let history = actors.lock()[validator].clone();
            history.map_or(Answer::Never, |history| history.answer(id, path))
        });
        Self { cast, config, envelope, questions_on_epochs }
    }

    /// The home has the one history, and three others the true one.
    fn with_home(home: Option<Arc<History>>, true_ends: u64) -> Self {
        let truth = Some(History::new(TRUE, true_ends));
        Self::new(vec![home, truth.clone(), truth.clone(), truth])
    }

    /// The connections to these validators take so long to open.
    fn delay(&mut self, validators: &'static [usize], delay: Duration) {
        let connect = self.config.connector.clone().unwrap();
        self.config.connector = Some(Arc::new(move |validator| {
            let connect = connect.clone();
            Box::pin(async move {
                sleep(delay * validators.contains(&validator) as u32).await;
                connect(validator).await
            })
        }));
    }

    fn client(&self) -> Client {
        simulated::client(&genesis(), self.config.clone())
    }
}

fn mark(proof: &CheckpointProof) -> u8 {
    proof.checkpoint().block.0[0]
}

async fn read(client: &Client) -> Result<u8, ReadError> {
    client.account(ACCOUNT, 10 * SECOND).await.map(|account| mark(&account.proof))
}

fn certified(verdict: Verdict) -> CheckpointProof {
    let Verdict::Certified(certified) = verdict else { panic!("{verdict:?}") };
    certified.proof
}

#[tokio::test(start_paused = true)]
async fn no_call_of_a_new_client_believes_a_home_that_has_retired_keys() {
    // It keeps quiet about the ends, or shows the first alone, a rival end, or more epochs than there are.
    for (mark_of_ends, ends) in [(FALSE, 0), (TRUE, 1), (FALSE, 1), (FALSE, 5)] {
        let mut home = Arc::into_inner(History::new(mark_of_ends, ends)).unwrap();
        home.mark = Digest([FALSE; 32]);
        let mut world = World::with_home(Some(home.into()), 2);
        world.delay(&[1, 2, 3], 700 * SECOND / 1000);
        let (new, envelope) = (|| world.client(), &world.envelope);
        let proofs = [
            certified(new().submit(envelope, AMPLE).await),
            certified(new().lookup(envelope, AMPLE).await),
            certified(new().lookup_id(envelope.id(), AMPLE).await),
            new().account(ACCOUNT, AMPLE).await.unwrap().proof,
            new().ending(&sale(), AMPLE).await.unwrap().proof,
            new().notices(PartyId(0), 0).next(AMPLE).await.unwrap().proof,
            new().follow(Height(3), 0).next(AMPLE).await.unwrap().proof,
            new().proof_of(Height(3), AMPLE).await.unwrap(),
        ];
        assert_eq!(proofs.each_ref().map(mark), [TRUE; 8], "with {ends} ends");

        let client = new();
        client.learn_epochs(0, Epoch(u64::MAX)).await.ok();
        let truth = world.cast.lock()[1].clone().unwrap();
        assert_eq!(client.verifier().epochs().changes(), truth.changes);
    }
}

#[tokio::test(start_paused = true)]
async fn retired_keys_prove_no_expiry_to_a_new_client() {
    let (retired, truth) = (History::new(FALSE, 0), History::new(TRUE, 1));
    let envelope = World::new(vec![None]).envelope;
    let (id, expiry, turn) = (envelope.id(), envelope.content().expiry, AtomicUsize::new(0));
    // The home speaks for another validator each time. The others no longer know the envelope.
    let config = simulated::unaided(4, None, move |validator, path| match validator {
        0 if path.starts_with("/v1/epochs") => retired.answer(id, path),
        0 => {
            Answer::of(&expired(&retired.chain, turn.fetch_add(1, Relaxed) as u16 % 4, id, expiry))
        }
        _ if path.starts_with("/v1/epochs") => truth.answer(id, path),
        _ => Answer::of(&Fate::Unknown),
    });
    let verdict = simulated::client(&genesis(), config).lookup(&envelope, AMPLE).await;
    assert!(matches!(verdict, Verdict::Unknown { .. }), "{verdict:?}");
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_has_missed_the_end_does_not_help_a_liar() {
    let mut world = World::with_home(Some(History::new(FALSE, 0)), 1);
    world.cast.lock()[1] = Some(History::new(TRUE, 0));
    world.delay(&[2, 3], 300 * SECOND / 1000);
    assert_eq!(read(&world.client()).await, Ok(TRUE));
}

#[tokio::test(start_paused = true)]
async fn a_client_waits_for_laggards_when_one_validator_alone_shows_an_end() {
    let before = Some(History::new(TRUE, 0));
    let after = Some(History::new(TRUE, 1));
    let world = World::new(vec![before.clone(), before, after.clone(), None]);
    let client = world.client();
    let catch_up = async {
        sleep(2 * SECOND).await;
        world.cast.lock()[..2].fill(after);
    };
    let (account, ()) = tokio::join!(client.account(ACCOUNT, AMPLE), catch_up);
    assert_eq!(account.unwrap().proof.checkpoint().epoch, Epoch(1));
}

#[tokio::test(start_paused = true)]
async fn a_third_that_are_silent_or_lie_hold_up_nothing() {
    let truth = Some(History::new(TRUE, 2));
    let faulty = [None, Some(History::new(FALSE, 0)), Some(History::new(FALSE, 3))];
    let world = World::new([vec![truth; 7], faulty.into()].concat());
    let began = Instant::now();
    assert_eq!(mark(&certified(world.client().submit(&world.envelope, AMPLE).await)), TRUE);
    assert_eq!(began.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn the_addresses_are_asked_beside_the_first_request_and_not_after_it() {
    let mut world = World::with_home(Some(History::new(TRUE, 1)), 1);
    let delay = 200 * SECOND / 1000;
    world.delay(&[0, 1, 2, 3], delay);
    let began = Instant::now();
    certified(world.client().submit(&world.envelope, AMPLE).await);
    assert_eq!(began.elapsed(), delay);
}

#[tokio::test(start_paused = true)]
async fn one_address_is_enough_for_a_client_that_has_no_other() {
    assert_eq!(read(&World::new(vec![Some(History::new(TRUE, 2))]).client()).await, Ok(TRUE));
}

#[tokio::test(start_paused = true)]
async fn an_address_that_is_listed_again_has_no_second_voice() {
    let (liar, truth) = (Some(History::new(FALSE, 0)), Some(History::new(TRUE, 1)));
    let mut world = World::new([vec![liar; 4], vec![truth; 3]].concat());
    let spellings =
        ["http://liar.test", "http://liar.test/", "http://LIAR.test:80", "http://liar.test."];
    world.config.urls.splice(..4, spellings.map(String::from));
    world.delay(&[4, 5, 6], 900 * SECOND / 1000);
    assert_eq!(read(&world.client()).await, Ok(TRUE));
}

#[tokio::test(start_paused = true)]
async fn a_call_that_too_few_addresses_bear_out_says_so() {
    let world = World::new(vec![Some(History::new(FALSE, 0)), None, None, None]);
    let lack = Failure::Unconfirmed { agreed: 1, needed: 2, example: None };
    assert_eq!(read(&world.client()).await, Err(ReadError::TimedOut(Some(lack.clone()))));
    let verdict = world.client().submit(&world.envelope, 5 * SECOND).await;
    assert_eq!(verdict, Verdict::Unknown { refusal: None, last_failure: Some(lack.to_string()) });

    let world = World::new(vec![Some(History::new(TRUE, 1)), None, None, None]);
    let lack = Failure::UnconfirmedEnd { epoch: Epoch(0), needed: 2 };
    assert_eq!(read(&world.client()).await, Err(ReadError::TimedOut(Some(lack))));
}

#[tokio::test(start_paused = true)]
async fn a_busy_client_renews_twice_an_hour_and_never_waits_for_it() {
    let world = World::with_home(Some(History::new(TRUE, 0)), 0);
    let client = world.client();
    read(&client).await.unwrap();
    for minute in 1..150 {
        sleep(60 * SECOND).await;
        // The first try at each renewal fails.
        let others = (minute % 31 != 30).then(|| History::new(TRUE, 0));
        world.cast.lock()[1..].fill(others);
        let began = Instant::now();
        read(&client).await.unwrap();
        assert_eq!(began.elapsed(), Duration::ZERO, "in minute {minute}");
    }
    assert!(client.confirmation().unwrap().age < HOUR / 2);
    assert!(world.questions_on_epochs.load(Relaxed) < 60);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_was_idle_for_an_hour_asks_again() {
    let world = World::with_home(Some(History::new(FALSE, 0)), 0);
    let client = world.client();
    client.ask_around(AMPLE).await.unwrap();
    sleep(HOUR).await;
    world.cast.lock()[1..].fill(Some(History::new(TRUE, 1)));
    assert_eq!(read(&client).await, Ok(TRUE));
}

#[tokio::test(start_paused = true)]
async fn a_confirmation_serves_a_later_client_only_for_an_hour_and_for_the_same_addresses_and_epochs()
 {
    let world = World::with_home(Some(History::new(TRUE, 1)), 1);
    let first = world.client();
    first.ask_around(AMPLE).await.unwrap();
    let (confirmation, memory) = (first.confirmation().unwrap(), first.verifier().memory());
    let is_resumed = |config: &Config, remembers: bool, age| {
        let client = simulated::client(&genesis(), config.clone());
        if remembers {
            client.verifier().recall(&memory.to_bytes()).unwrap();
        }
        client.resume(Confirmation { age, ..confirmation });
        client.confirmation().is_some()
    };
    assert!(is_resumed(&world.config, true, HOUR - SECOND));
    assert!(!is_resumed(&world.config, true, HOUR));
    assert!(!is_resumed(&world.config, false, SECOND));
    let fewer = Config { urls: world.config.urls[..3].into(), ..world.config.clone() };
    assert!(!is_resumed(&fewer, true, SECOND));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_was_deceived_says_so_until_it_trusts_a_checkpoint() {
    for invented in [1, 3, 5] {
        let liar = History::new(FALSE, invented);
        let world = World::with_home(Some(liar.clone()), 2);
        let client = world.client();
        client.verifier().follow(liar.changes.clone()).unwrap();
        let began = Instant::now();
        assert_eq!(read(&client).await, Err(ReadError::Deceived(Epoch(0))));
        assert!(began.elapsed() < SECOND);
        let last_failure = Some(Failure::Deceived(Epoch(0)).to_string());
        let verdict = client.submit(&world.envelope, AMPLE).await;
        assert_eq!(verdict, Verdict::Unknown { refusal: None, last_failure });

        let checkpoint = world.cast.lock()[1].as_ref().unwrap().changes[0].certificate.checkpoint;
        client.trust(checkpoint.id(), AMPLE).await.unwrap();
        assert_eq!(read(&client).await, Ok(TRUE));
    }
}

#[tokio::test(start_paused = true)]
async fn two_ends_that_each_have_over_a_third_stop_the_client_until_it_trusts_a_checkpoint() {
    let (liar, truth) = (History::new(FALSE, 1), History::new(TRUE, 1));
    let world = World::new([vec![Some(liar); 2], vec![Some(truth.clone()); 2]].concat());
    let client = world.client();
    assert_eq!(read(&client).await, Err(ReadError::Deceived(Epoch(0))));
    client.trust(truth.changes[0].certificate.checkpoint.id(), AMPLE).await.unwrap();
    client.ask_around(AMPLE).await.unwrap();
    assert_eq!(client.verifier().epochs().changes(), truth.changes);
}

#[tokio::test(start_paused = true)]
async fn an_end_without_a_quorums_signatures_neither_stops_nor_holds_a_client() {
    let mut liar = Arc::into_inner(History::new(FALSE, 1)).unwrap();
    let mut change = EpochChange::clone(&liar.changes[0]);
    change.certificate =
        Chain::new(&genesis()).certify(change.certificate.checkpoint, 2).certificate;
    liar.changes = vec![change.into()];
    let liar = Some(Arc::new(liar));
    for ends in [0, 1] {
        let truth = History::new(TRUE, ends);
        let world = World::new([vec![liar.clone(); 2], vec![Some(truth.clone()); 2]].concat());
        let client = world.client();
        client.verifier().follow(truth.changes.clone()).unwrap();
        client.ask_around(SECOND).await.unwrap();
    }
}

/// The honest validator is the last of twelve. It answers only if its question is open when all the others are.
#[tokio::test(start_paused = true)]
async fn trust_waits_for_a_slow_validator_however_many_liars_stall() {
    let history = History::new(TRUE, 1);
    let checkpoint = history.changes[0].certificate.checkpoint.id();
    let page = codec::encode(&history.changes);
    let open = tokio::sync::watch::Sender::new(0);
    let serve = move |validator, socket| {
        let open = open.clone();
        let page = page.clone();
        tokio::spawn(async move {
            let mut connection = h2::server::handshake(socket).await.unwrap();
            while let Some(Ok((_, mut respond))) = connection.accept().await {
                let open = open.clone();
                let page = page.clone();
                tokio::spawn(async move {
                    if validator < 11 {
                        open.send_modify(|count| *count += 1);
                        std::future::poll_fn(|context| respond.poll_reset(context)).await.ok();
                        open.send_modify(|count| *count -= 1);
                        return None;
                    }
                    sleep(10 * SECOND).await;
                    open.subscribe().wait_for(|&count| count == 11).await.ok()?;
                    let mut stream = respond.send_response(http::Response::new(()), false).ok()?;
                    stream.send_data(page.into(), true).ok()
                });
            }
        });
    };
    let client = simulated::client(&genesis(), simulated::over(12, serve));
    client.trust(checkpoint, AMPLE).await.unwrap();
    assert!(client.verifier().epochs().lead_through(checkpoint));
}

#[tokio::test(start_paused = true)]
async fn a_group_of_reports_that_an_epochs_end_has_overtaken_is_asked_for_again_as_a_group() {
    const BACKLOG: u8 = 200;
    let hasty = Config { lifetime: Duration::ZERO, ..simulated::over(1, |_, _| ()) };
    let settled = envelope(&simulated::client(&genesis(), hasty));
    let (before, after, id) = (History::new(TRUE, 0), History::new(TRUE, 1), settled.id());
    let groups: [AtomicUsize; 4] = Default::default();
    let config = simulated::unaided(4, None, move |validator, path| {
        if path != "/v1/inquiries" {
            return after.answer(id, path);
        }
        let history = if groups[validator].fetch_add(1, Relaxed) == 0 { &before } else { &after };
        let Answer::Body(fate) = history.answer(id, path) else { unreachable!() };
        let (fate, mut reports) = (Ok(codec::decode(&fate).unwrap()), Vec::new());
        for place in 0..BACKLOG {
            api::group::Report::last(place, &fate).append_to(&mut reports);
        }
        Answer::Body(reports)
    });
    let client = simulated::client(&genesis(), config);
    let lookups = (0..BACKLOG).map(|_| {
        let (client, settled) = (client.clone(), settled.clone());
        async move { client.lookup(&settled, 5 * SECOND).await }
    });
    let verdicts = tokio::task::JoinSet::from_iter(lookups).join_all().await;
    assert!(verdicts.iter().all(|verdict| matches!(verdict, Verdict::Certified(_))));
}
