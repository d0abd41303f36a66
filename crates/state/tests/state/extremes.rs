//! Envelopes that are ordered to do harm: as large as they can be, or made to slow later blocks.

use tallyrun_ledger::{MAX_ASSETS, MAX_IDS};
use tallyrun_protocol::development::ISSUER;
use tallyrun_protocol::*;
use tallyrun_state::Rebuild;

use crate::chain::*;

#[test]
fn the_most_transactions_that_fit_an_envelope_each_get_an_outcome() {
    for linked in [false, true] {
        let mut chain = Chain::new(20, 2);
        let one = chain.envelope(&[key(20)], &vec![open(20); 1_000], false).work();
        let count = 1_000 + ((Envelope::MAX_WORK - one) / open(20).work(1)) as usize;
        let too_many = chain.content(&[key(20)], &vec![open(20); count + 1], linked);
        assert_eq!(Envelope::new(too_many, vec![Signature([0; 64])]), Err(Malformed::TooMuchWork));
        let envelope = chain.envelope(&[key(20)], &vec![open(20); count], linked);
        let result = chain.execute(&[envelope]).results.remove(0);
        assert_eq!(result.outcomes, vec![Outcome::Settled; count]);
        assert!(result.created.into_iter().eq(20..20 + count as u64));
    }
}

#[test]
fn a_false_manifest_takes_little_more_memory_than_its_bytes() {
    const METERS: usize = 4 << 20;
    let mut chain = Chain::new(20, 1);
    let manifest = chain.state.snapshot().unwrap().into_chunks().next().unwrap();
    // The registry begins with the governors and then their meters, each of which takes two bytes here.
    let registry = codec::encode(chain.state.registry());
    let start = manifest.windows(registry.len()).position(|bytes| bytes == registry).unwrap();
    let meters = start + codec::encoded_len(&chain.genesis.governors);
    let forged = [&manifest[..meters], &codec::encode(&METERS), &vec![0; 2 * METERS]].concat();
    let checkpoint = chain.state.checkpoint();
    assert!(Rebuild::vet_manifest(&checkpoint, &forged));
    let check = || assert!(Rebuild::new(&chain.genesis, checkpoint, &forged).is_err());
    let held = allocation_counter::measure(check).bytes_max;
    assert!(held < 2 * forged.len() as u64, "{held} bytes for {}", forged.len());
}

#[test]
fn a_change_to_one_asset_does_not_copy_or_hash_the_others() {
    let quotas = Quotas { assets: u64::MAX, ..Quotas::STANDARD };
    let mut chain = Chain::begin(Genesis { quotas, ..genesis(20) }, 1);
    let create = |number: u64| Transaction::CreateAsset {
        issuer: ISSUER,
        symbol: format!("X{number}").parse().unwrap(),
        decimals: 0,
    };
    let mut bytes_allocated = |transactions: &[Transaction]| {
        let envelope = [chain.envelope(&[key(ISSUER.0)], transactions, true)];
        let execute =
            || assert_eq!(chain.execute(&envelope).results[0].outcomes[0], Outcome::Settled);
        allocation_counter::measure(execute).bytes_total
    };
    let assets = 200_000;
    for batch in Vec::from_iter((0..assets).map(create)).chunks(2_000) {
        bytes_allocated(batch);
    }
    let issue = Transaction::Issue { to: AccountId(19), asset: AssetId(70_000), quantity: 1 };
    assert!(bytes_allocated(&[create(assets), issue.clone()]) < 4 * assets);

    let chunks = Vec::from_iter(chain.state.snapshot().unwrap().into_chunks());
    let registry = chain.state.registry();
    assert!(codec::encoded_len(registry) as u64 <= registry.outline().max_bytes);
    assert!(Rebuild::vet_manifest(&chain.state.checkpoint(), &chunks[0]));
    let rebuild = Rebuild::new(&chain.genesis, chain.state.checkpoint(), &chunks[0]).unwrap();
    chunks.iter().enumerate().for_each(|(index, chunk)| rebuild.add(index, chunk).unwrap());
    let mut rebuilt = Chain::resume(rebuild.finish().unwrap(), chain.genesis.clone(), 1);
    let again = [chain.envelope(&[key(ISSUER.0)], &[create(7), issue, create(assets + 1)], false)];
    let executed = rebuilt.execute(&again);
    assert_eq!(executed.results[0].outcomes[0], Outcome::SymbolInUse);
    assert_eq!(executed.checkpoint, chain.execute(&again).checkpoint);
}

#[test]
fn no_ending_or_event_takes_more_bytes_than_readers_allow_for_it() {
    let (party, account) = (PartyId(MAX_IDS), AccountId(MAX_IDS));
    let instruction = Instruction {
        member: party,
        side: Side::Receive,
        account,
        counterparty: party,
        asset: AssetId(MAX_ASSETS),
        quantity: u64::MAX,
        cash: u64::MAX,
        trade: "x".repeat(52).parse().unwrap(),
        valid_until: Timestamp(u64::MAX),
        hold: true,
    };
    let end =
        End::Settled { index: CertifiedBlock::MAX_TRANSACTIONS as u32, other_account: account };
    let ending = Ending { instruction, reference: "x".repeat(35).parse().unwrap(), end };
    let notice =
        Notice { member: party, number: u64::MAX, endings: vec![ending], events: Vec::new() };
    assert!(codec::encoded_len(&notice) as u64 <= Notice::MAX_BYTES_PER_ENDING);

    let Instruction { asset, trade, valid_until: settle_at, .. } = instruction;
    let with_event = |what, postings| {
        let index = Some(CertifiedBlock::MAX_TRANSACTIONS as u32);
        let events = vec![Event { index, postings, reference: ending.reference, what }];
        codec::encoded_len(&Notice { endings: Vec::new(), events, ..notice }) as u64
    };
    let instruction = instruction.dated(Dated { currency: asset, ..Dated::on(settle_at) });
    let end = DatedEnd::Matched { other_account: account, netted: true };
    assert_eq!(
        with_event(What::Instruction { end, instruction }, Vec::new()),
        Notice::MAX_BYTES_PER_ENDING
    );

    let side = Obligor { account, member: party, mark: Mark::Waived, withheld: true };
    let obligation = Obligation {
        id: Digest::ZERO,
        low: side,
        high: side,
        asset,
        currency: asset,
        settle_at,
        quantity: i128::MIN,
        cash: i128::MIN,
        trades: u64::MAX,
        whole: true,
        trade: Some(trade),
        due_since: Some(settle_at),
    };
    let postings =
        vec![Posting { account, other_account: Some(account), asset, amount: i128::MIN }; 2];
    let longest = with_event(What::Obligation { change: Change::Settled, obligation }, postings);
    assert!(longest <= Notice::MAX_BYTES_PER_EVENT, "{longest}");
}
