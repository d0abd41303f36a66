//! Measures what an envelope's signatures cost to make and to check, with and without bad ones.
//!
//!     cargo run --release -p tallyrun-protocol --example signatures

use std::{hint::black_box, time::Instant};

use tallyrun_protocol::{
    AccountId, AssetId, Digest, Entry, Envelope, SecretKey, Signature, Timestamp, Transaction,
    ed25519::{Vectors, check_envelopes},
};

fn main() {
    let keys = Vec::from_iter((0..=100).map(|seed| SecretKey::from_seed([seed; 32])));
    let seal = |nonce: usize| {
        let (from, to) = (AccountId(1), AccountId(2));
        let transaction = Transaction::Sweep { from, to, asset: AssetId::CASH };
        let entries = vec![Entry::new(transaction); 10];
        let signers = [&keys[nonce % 100], &keys[100]];
        Envelope::sign(Digest::ZERO, Timestamp(1), nonce as u64, entries, &signers).unwrap()
    };
    // Only the second signature is wrong, and only the curve equation shows it: the dearest case.
    let spoil = |envelope: &Envelope| {
        let first: Signature = *envelope.signed_by().next().unwrap().1;
        Envelope::new(envelope.content().clone(), vec![first; 2]).unwrap()
    };
    let good = Vec::from_iter((0..2000).map(seal));
    let bad = Vec::from_iter(good.iter().map(spoil));

    println!("microseconds per signature; each envelope has 10 transactions and 2 signatures");
    println!("sealing: {:.1}", time(1, || drop(black_box(seal(0)))));
    let headings = ["vectors", "signatures", "all good", "one bad", "1 in 10", "all bad"];
    println!("{}", headings.map(|heading| format!("{heading:>10}")).join(" "));
    for vectors in [Vectors::Off, Vectors::Avx2, Vectors::Ifma] {
        for size in [1, 2, 4, 8, 16, 64, 200, 750, 2000] {
            let [none, one, tenth, all] = [0, size, 10, 1].map(|bad_every| {
                let is_bad = |at: usize| at.checked_rem(bad_every) == Some(0);
                let group = Vec::from_iter(
                    (0..size).map(|at| if is_bad(at) { &bad[at] } else { &good[at] }),
                );
                time(size, || drop(black_box(check_envelopes(&group, vectors, [0; 32]))))
            });
            let name = format!("{vectors:?}");
            println!("{name:>10} {:10} {none:10.2} {one:10.1} {tenth:10.1} {all:10.1}", 2 * size);
        }
    }
}

/// The best round of a tenth of a second.
fn time(envelopes: usize, work: impl Fn()) -> f64 {
    let (start, mut best) = (Instant::now(), f64::MAX);
    while start.elapsed().as_millis() < 100 {
        let round = Instant::now();
        work();
        best = best.min(round.elapsed().as_secs_f64());
    }
    1e6 * best / (2 * envelopes) as f64
}
