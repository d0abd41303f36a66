//! The rules of lines, prices, pledges and close-outs case by case, and their proofs.

use tallyrun_state::Rebuild;

use super::house::*;
use super::*;

#[test]
fn a_trade_takes_its_loss_at_the_band_from_a_room_that_the_block_does_not_refill() {
    let mut chain = house();
    let (purchase, windfall) =
        (booking((HOUSE, 20), SHARE, 10, 1_000), booking((HOUSE, 20), SHARE, 10, 1));
    chain.expect(&[20, VENUE.0], &[pledge(20, 0, 100), book(purchase)], &[Settled, Uncovered]);
    let block = [purchase, windfall, purchase, purchase].map(book);
    chain.expect(&[VENUE.0], &block, &[Matched, Matched, Matched, Uncovered]);
    assert_eq!((chain.cover(20), chain.held(20, 0)), (949, 100));
}

#[test]
fn an_accomplice_cannot_take_the_loss_of_a_gain_that_goes_through_the_house() {
    let mut chain = house();
    for (accomplice, refusal) in [(21, Uncovered), (22, NoLine)] {
        let pair = [
            booking((20, HOUSE), SHARE, 1, 100_000),
            booking((HOUSE, accomplice), SHARE, 1, 100_000),
        ];
        assert_eq!(
            outcomes(&chain.groups(&[(&[VENUE.0], &pair.map(book))])),
            [LinkedFailure, refusal]
        );
        let side = sale("T", (HOUSE, accomplice), SHARE, 1, 100_000);
        let sides = [give(side), give(answer(side))];
        assert_eq!(
            outcomes(&chain.groups(&[(&[HOUSE, accomplice], &sides)])),
            [LinkedFailure, refusal]
        );
    }
}

#[test]
fn an_account_that_is_opened_in_the_same_block_or_group_is_on_its_members_line() {
    let mut chain = house();
    let loss = [book(booking((HOUSE, 200), SHARE, 1, 1_000))];
    let linked = [open(20), loss[0].clone()];
    let executed =
        chain.groups(&[(&[20, VENUE.0], &linked), (&[22], &[open(22)]), (&[VENUE.0], &loss)]);
    assert_eq!(outcomes(&executed), [LinkedFailure, Uncovered, Settled, NoLine]);
}

#[test]
fn an_asset_without_a_price_is_worth_nothing_to_get_and_everything_to_give() {
    let mut chain = house();
    chain.expect(&[HOUSE], &[credit(20, 1_000)], &[Settled]);
    let trades = [booking((20, HOUSE), 22, 1, CASH), booking((HOUSE, 20), 22, 1_000, 1_000)];
    chain.expect(&[VENUE.0], &trades.map(book), &[Uncovered, Matched]);
    assert_eq!(chain.cover(20), 0);
    chain.expect(&[HOUSE], &[chain.prices(&[quote(22, 3, 4)])], &[Settled]);
    assert_eq!(chain.cover(20), 3_000);
}

#[test]
fn under_a_margin_call_a_debtor_can_pledge_and_pay_but_take_nothing() {
    let mut chain = house();
    let purchase = booking((HOUSE, 20), SHARE, 100, 10_000);
    chain.expect(&[20], &[pledge(20, 0, 500)], &[Settled]);
    chain.expect(&[VENUE.0], &[book(purchase)], &[Matched]);
    chain.expect(&[HOUSE], &[chain.prices(&[quote(SHARE, 80, 90)])], &[Settled]);
    assert_eq!(chain.line(20).unwrap().margin_call(), Some(Worth::from(1_500)));
    let spend_it_all = transfer(20, 21, 0, CASH);
    chain.expect(
        &[20],
        &[release(20, 1), spend_it_all, pledge(20, 0, 100)],
        &[Uncovered, InsufficientCash, Settled],
    );

    chain.wait(DAY);
    chain.expect(&[VENUE.0], &[settle(&[purchase.net()])], &[Settled]);
    chain.expect(&[20], &[release(20, 601), release(20, 600)], &[NotPledged, Settled]);
    assert_eq!((chain.cover(20), chain.held(20, 0)), (0, 0));
}

#[test]
fn one_settlement_sets_its_losses_against_its_gains() {
    let mut chain = house();
    let (gain, loss) = (payment(HOUSE, 20, 1_000, TOMORROW), payment(120, HOUSE, 1_000, TOMORROW));
    chain.book_on_credit(20, &[gain, loss].concat());
    chain.wait(DAY);
    let (gain, loss) = (gain[0].net(), loss[0].net());
    chain.expect(&[VENUE.0], &[settle(&[gain]), settle(&[gain, loss])], &[Uncovered, Settled]);
}

#[test]
fn a_pledge_is_free_once_its_line_is_removed() {
    let mut chain = house();
    chain.expect(&[20], &[pledge(20, 0, 500)], &[Settled]);
    chain.book_on_credit(20, &payment(20, HOUSE, 1_000, TOMORROW));
    let removal = line(HOUSE, 20, None);
    chain.expect(
        &[HOUSE, 20],
        &[removal.clone(), removal, release(20, 500)],
        &[Settled, NoLine, Uncovered],
    );
    assert_eq!((chain.line(20).unwrap().credit, chain.held(20, 0)), (None, 500));
    let tries = [pledge(20, 0, 1), release_to(20, 120, 500), release(20, 500)];
    chain.expect(&[20], &tries, &[NoLine, Unauthorized, Settled]);
    assert_eq!(chain.line(20), None);
}

#[test]
fn the_survivor_of_a_close_out_ends_the_obligations_and_takes_the_pledges_of_a_frozen_defaulter() {
    let mut chain = house();
    chain.expect(&[20], &[pledge(20, 0, 500)], &[Settled]);
    let loss = payment(20, HOUSE, 1_000, TOMORROW);
    chain.book_on_credit(20, &loss);
    chain.wait(DAY);
    let (net, before) = (loss[0].net(), chain.balance(HOUSE, 0));
    chain.expect(&[HOUSE], &[release_to(20, HOUSE, 500)], &[Unauthorized]);
    assert_eq!(chain.run(&[governor()], &[propose(close_out(22, HOUSE))]).outcomes, [NoLine]);
    chain.decide(close_out(20, HOUSE));

    let trade = Booking { settle_at: TOMORROW + DAY, ..loss[1] };
    let tries = [
        release(20, 500),
        pledge(20, 0, 1),
        settle(&[net]),
        book(trade),
        waive(20, net, 0, -1_000),
    ];
    chain.expect(&[20, VENUE.0], &tries, &[ClosedOut; 5]);
    chain.expect(&[20], &[Transaction::Freeze { account: AccountId(20) }], &[Settled]);
    chain.decide(Decision::Suspend { party: PartyId(20) });
    let remedies = [mark(HOUSE, net, NewMark::Stopped), release_to(20, HOUSE, 500)];
    assert_eq!(told(&chain.expect(&[HOUSE], &remedies, &[Settled; 2]), 20), ["waived"]);
    assert_eq!((chain.balance(HOUSE, 0) - before, chain.balance(20, 0)), (500, CASH - 500));
    assert_eq!(chain.line(20), None);
}

#[test]
fn a_flag_that_withholds_is_no_mark_in_a_close_out() {
    let mut chain = house();
    let loss = payment(20, HOUSE, 1_000, TOMORROW);
    chain.book_on_credit(20, &loss);
    chain.decide(close_out(20, HOUSE));
    let withholding = Withholding { member: PartyId(HOUSE), obligation: loss[0].net(), on: true };
    chain.expect(&[HOUSE], &[Transaction::Withhold(withholding.into())], &[Settled]);
    assert_eq!(told(&chain.wait(DAY), HOUSE), ["due"]);
}

#[test]
fn a_member_has_only_so_many_lines_and_a_line_so_many_pledges() {
    let mut genesis = genesis(200);
    let first = genesis.parties.len() as u64;
    genesis.parties.extend((first..first + 1_023).map(|id| Party {
        name: format!("newcomer-{id}").parse().unwrap(),
        role: Role::Member,
        key: development::party_key(PartyId(id)).public(),
    }));
    let mut chain = Chain::begin(genesis, 2);
    chain.open_lines();
    let lines = Vec::from_iter((first..first + 1_023).map(|id| [credit(id, 0)]));
    let groups = Vec::from_iter(lines.iter().map(|line| (&[HOUSE][..], &line[..])));
    assert_eq!(outcomes(&chain.groups(&groups)), [vec![Settled; 1_022], vec![LinesQuota]].concat());

    let accepted = |asset| Quote { pledge_limit: 1, ..quote(asset, 1, 1) };
    let prices = chain.prices(&Vec::from_iter((0..129).map(accepted)));
    chain.expect(&[HOUSE], &[prices, line(HOUSE, 21, None)], &[Settled; 2]);
    chain.expect(&[HOUSE], &[credit(1, 0)], &[Settled]);
    let pledges = Vec::from_iter((0..129).map(|asset| pledge(1, asset, 1)));
    chain.expect(&[1], &pledges, &[vec![Settled; 128], vec![PledgesQuota]].concat());
}

#[test]
fn a_stop_gives_up_nothing_of_a_net() {
    let mut chain = chain();
    let trade = booking((20, 21), SHARE, 10, 1_000);
    chain.expect(&[20, 21], &[book(trade)], &[Matched]);
    let stops = [20, 21].map(|member| mark(member, trade.net(), NewMark::Stopped));
    chain.expect(&[20, 21], &stops, &[Pending; 2]);
    assert_eq!(told(&chain.wait(DAY), 20), ["due"]);
    chain.expect(&[21], &[waive(21, trade.net(), 10, 1_000)], &[Pending]);
    chain.expect(&[20], &[waive(20, trade.net(), 10, 1_000)], &[Settled]);
}

#[test]
fn a_plain_trade_counts_beside_what_earlier_days_have_booked_for_today() {
    let mut chain = Chain::new(200, 2);
    let limit = |cash| grant(20, MandateLimits { cash_per_day: Some(cash), ..Default::default() });
    let purchase = book(booking((21, 20), 22, 1, 3_000));
    chain.expect(&[20], &[limit(5_000)], &[Settled]);
    chain.expect(&[VENUE.0], &[purchase], &[Matched]);
    chain.wait(DAY);
    let spot = |cash| [trade(21, 20, 22, 1, cash)];
    let raise = [limit(6_000)];
    let venue = &[VENUE.0][..];
    let executed = chain.groups(&[
        (venue, &spot(2_001)),
        (venue, &spot(2_000)),
        (&[20], &raise),
        (venue, &spot(1_001)),
        (venue, &spot(1_000)),
    ]);
    assert_eq!(outcomes(&executed), [MandateExceeded, Settled, Settled, MandateExceeded, Settled]);
    chain.wait(DAY);
    chain.expect(venue, &spot(6_000), &[Settled]);
    assert_eq!(chain.state.registry().cover.root(), None, "the count is forgotten with its day");
}

#[test]
fn nets_that_fall_due_and_lapse_take_less_than_twice_their_work_in_history() {
    let mut chain = Chain::new(3_000, 2);
    let net = |nth: u64| {
        book(booking((16 + nth, 1_517 + nth), 1 + nth % 999, (1 << 20) - nth, (1 << 30) - nth))
    };
    let envelope = chain.envelope(&keys(&[VENUE.0]), &Vec::from_iter((0..1_000).map(net)), false);
    let mut bytes = envelope.bytes().len();
    let mut blocks = vec![chain.execute(&[envelope])];
    let work = chain.used(VENUE.0).work_per_day;
    blocks.extend([chain.wait(DAY), chain.wait(Obligation::LAPSE_MS)]);
    assert_eq!(told(&blocks[2], 20).last(), Some(&"lapsed"));
    for Executed { results, notices, .. } in blocks {
        bytes += codec::encoded_len(&BlockResults { envelopes: results, notices });
    }
    assert!((bytes as u64) < 2 * work, "{work} work took {bytes} bytes");
}

#[test]
fn a_line_and_prices_are_proven_and_so_is_their_absence() {
    let mut chain = house();
    chain.expect(&[20], &[pledge(20, 0, 500)], &[Settled]);
    let (state, checkpoint) = (&chain.state, chain.state.checkpoint());
    let quorum = Aggregate { signers: Signers::default(), signature: bls::Signature([0; 96]) };
    let proof =
        CheckpointProof { links: Vec::new(), certificate: StateCertificate { checkpoint, quorum } };
    let read = |creditor, debtor| {
        let (creditor, debtor) = (PartyId(creditor), PartyId(debtor));
        let (line, path) =
            (state.registry().cover.line(creditor, debtor), state.prove_cover(creditor).unwrap());
        CertifiedLine { creditor, debtor, line, path, proof: proof.clone() }
    };
    for (creditor, debtor) in [(HOUSE, 20), (HOUSE, 22), (20, HOUSE), (u64::MAX, u64::MAX)] {
        assert!(read(creditor, debtor).is_in(&checkpoint));
    }
    let forgeries: [fn(&mut CertifiedLine); 7] = [
        |read| read.line = None,
        |read| read.debtor = PartyId(21),
        |read| read.line.as_mut().unwrap().pledges.clear(),
        |read| read.line.as_mut().unwrap().cover = Worth::ZERO,
        |read| read.path.outline.as_mut().unwrap().terms.requires_lines = false,
        |read| (read.line, read.path.outline) = (None, None),
        |read| {
            // As if the state had no sections at all.
            (read.line, read.path.outline, read.path.members) = (None, None, Vec::new());
            read.path.sections = Sections::new(read.path.summary.instructions, &[]);
        },
    ];
    for (number, forge) in forgeries.into_iter().enumerate() {
        let mut forged = read(HOUSE, 20);
        forge(&mut forged);
        assert!(!forged.is_in(&checkpoint), "forgery {number}");
    }

    for member in [HOUSE, 20].map(PartyId) {
        let (prices, path) =
            (state.registry().cover.prices(member), state.prove_cover(member).unwrap());
        let mut read = CertifiedPrices { prices, path, proof: proof.clone() };
        assert!(read.is_in(&checkpoint));
        read.prices.quotes.push(quote(500, 1, 1));
        assert!(!read.is_in(&checkpoint));
    }
}

#[test]
fn a_snapshot_with_any_other_byte_in_a_members_cover_is_refused() {
    let mut chain = house();
    chain.expect(&[20], &[pledge(20, 0, 500)], &[Settled]);
    let chunks = Vec::from_iter(chain.state.snapshot().unwrap().into_chunks());
    let rebuild = Rebuild::new(&chain.genesis, chain.state.checkpoint(), &chunks[0]).unwrap();
    let last = chunks.len() - 1;
    assert_eq!(rebuild.check(last, &chunks[last]), Ok(()));
    for at in 0..chunks[last].len() {
        let mut false_chunk = chunks[last].clone();
        false_chunk[at] ^= 1;
        assert!(rebuild.check(last, &false_chunk).is_err(), "byte {at}");
    }
}

#[test]
fn lines_are_listed_by_creditor_and_debtor_for_all_or_for_one_member() {
    let mut chain = house();
    chain.expect(&[20, 21], &[line(21, 20, Some(0)), line(20, 22, Some(0))], &[Settled; 2]);
    let list = |member: Option<u64>, after: Option<(u64, u64)>| {
        let after = after.map(|(creditor, debtor)| (PartyId(creditor), PartyId(debtor)));
        let lines =
            chain.state.registry().cover.lines(LineFilter { member: member.map(PartyId), after });
        Vec::from_iter(lines.map(|line| (line.creditor.0, line.debtor.0)))
    };
    assert_eq!(list(None, None), [(HOUSE, 20), (HOUSE, 21), (20, 22), (21, 20)]);
    assert_eq!(list(None, Some((HOUSE, 20))), [(HOUSE, 21), (20, 22), (21, 20)]);
    assert_eq!(list(Some(20), None), [(HOUSE, 20), (20, 22), (21, 20)]);
    assert_eq!(list(Some(20), Some((20, 22))), [(21, 20)]);
}
