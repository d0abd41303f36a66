//! Many obligations in the state: their order, their lists, and their way through snapshots and undone blocks.

use tallyrun_protocol::api::ListedObligation;
use tallyrun_state::Rebuild;

use super::*;

/// Each net gets two trades, far apart in the block. Those that are opened later have the earlier date.
fn many_nets(chain: &mut Chain, count: u64) -> Vec<Envelope> {
    let net = |nth: u64| {
        let settle_at = TOMORROW + u64::from(nth < count / 2);
        book(Booking { settle_at, ..booking((1, 20 + nth % 50), 1 + nth / 50, 1, 1) })
    };
    let trades = Vec::from_iter((0..count).chain((0..count).rev()).map(net));
    trades.chunks(4_000).map(|some| chain.envelope(&[key(VENUE.0)], some, false)).collect()
}

fn list(chain: &Chain, member: Option<u64>, due: Option<bool>) -> Vec<ListedObligation> {
    let (mut all, mut filter) =
        (Vec::new(), ObligationFilter { id: None, member: member.map(PartyId), due, after: None });
    while let page @ [.., last] = &chain.state.obligations(filter, 77)[..] {
        filter.after = Some(last.place);
        all.extend(page);
    }
    all
}

#[test]
fn a_block_lets_only_so_many_fall_due_in_the_order_of_their_places() {
    let mut chain = Chain::new(200, 3);
    let envelopes = many_nets(&mut chain, 10_000);
    chain.execute(&envelopes);
    let executed = chain.wait(DAY);
    assert_eq!(told(&executed, 1).len(), Obligation::TURNS_PER_BLOCK);

    let all = list(&chain, None, None);
    assert!(all.iter().map(|listed| listed.place.index).eq((5_000..10_000).chain(0..5_000)));
    let (due, open) = all.split_at(Obligation::TURNS_PER_BLOCK);
    for (is_due, expected) in [(true, due), (false, open)] {
        assert_eq!(list(&chain, None, Some(is_due)), expected);
        let own = expected.iter().filter(|listed| listed.obligation.high.member.0 == 33);
        assert!(list(&chain, Some(33), Some(is_due)).iter().eq(own));
    }
    assert_eq!(list(&chain, Some(u64::MAX), None), []);
    assert_eq!(told(&chain.wait(1), 1).len(), open.len());
}

#[test]
fn the_root_is_the_same_on_any_threads_after_undoing_and_from_a_snapshot() {
    let (mut serial, mut parallel) = (Chain::new(200, 1), Chain::new(200, 4));
    let without_any = serial.state.summary().instructions;
    let envelopes = many_nets(&mut serial, 40_000);
    assert_eq!(serial.execute(&envelopes).checkpoint, parallel.execute(&envelopes).checkpoint);

    let (checkpoint, snapshot) = (parallel.state.checkpoint(), parallel.state.snapshot().unwrap());
    for _ in 0..5 {
        assert_eq!(serial.wait(DAY).checkpoint, parallel.attempt(DAY, &[]).checkpoint);
    }
    let ids =
        Vec::from_iter(list(&serial, None, Some(true)).iter().map(|listed| listed.obligation.id));
    let sets = Vec::from_iter(
        ids.chunks(1_000).map(|some| serial.envelope(&[key(VENUE.0)], &[settle(some)], false)),
    );
    let settled = serial.execute(&sets);
    assert_eq!(
        (outcomes(&settled), serial.state.summary().instructions),
        (vec![Settled; 40], without_any)
    );
    assert_eq!(parallel.attempt(1_000, &sets).checkpoint, settled.checkpoint);
    (0..6).for_each(|_| parallel.undo());

    let mut chunks = Vec::from_iter(snapshot.into_chunks());
    let rebuild = Rebuild::new(&serial.genesis, checkpoint, &chunks[0]).unwrap();
    chunks.iter().enumerate().for_each(|(index, chunk)| rebuild.add(index, chunk).unwrap());
    // The last two are a page of obligations and the appointments.
    for (index, chunk) in chunks.iter_mut().enumerate().rev().take(2) {
        for at in 0..150 {
            chunk[at] ^= 1;
            assert!(rebuild.add(index, chunk).is_err(), "byte {at} of chunk {index}");
            chunk[at] ^= 1;
        }
    }
    let rebuilt = Chain::resume(rebuild.finish().unwrap(), serial.genesis.clone(), 2);
    for mut chain in [parallel, rebuilt] {
        assert_eq!(chain.used(VENUE.0).instructions, 40_000);
        (0..5).for_each(|_| drop(chain.wait(DAY)));
        assert_eq!(chain.execute(&sets).checkpoint, settled.checkpoint);
    }
}
