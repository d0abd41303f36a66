//! Times one Ed25519 library on a validator's input: 32-byte messages, half of them signed by one
//! venue and the rest by 100 members. Prints microseconds per signature, the best of many rounds.

use std::{hint::black_box, time::Instant};

pub struct Signed {
    pub key: [u8; 32],
    pub message: [u8; 32],
    pub signature: [u8; 64],
}

pub fn run<K>(
    new_key: impl Fn([u8; 32]) -> (K, [u8; 32]),
    sign: impl Fn(&K, &[u8; 32]) -> [u8; 64],
    check_one: impl Fn(&Signed) -> bool,
    check_batch: impl Fn(&[Signed]) -> bool,
) {
    let keys: Vec<_> = (0..=100).map(|n| new_key([n; 32])).collect();
    let signed = |n: usize| {
        let (secret, key) = &keys[if n % 2 == 0 { 100 } else { n / 2 % 100 }];
        let message = std::array::from_fn(|at| (n >> (at % 2 * 8)) as u8);
        Signed { key: *key, message, signature: sign(secret, &message) }
    };
    let mut all: Vec<_> = (0..4000).map(signed).collect();
    time("sign", 100, || (0..100).for_each(|n| drop(black_box(signed(n)))));
    time("single", 100, || assert!(all[..100].iter().all(&check_one)));
    for size in [2, 4, 8, 16, 32, 64, 128, 400, 1000, 4000] {
        time(&size.to_string(), size, || assert!(check_batch(&all[..size])));
    }
    println!();
    all[7].message[0] ^= 1;
    assert!(!check_one(&all[7]) && !check_batch(&all));
}

fn time(name: &str, signatures: usize, work: impl Fn()) {
    let (start, mut best) = (Instant::now(), f64::MAX);
    while start.elapsed().as_millis() < 400 {
        let round = Instant::now();
        work();
        best = best.min(round.elapsed().as_secs_f64());
    }
    print!("{name}: {:.1}  ", 1e6 * best / signatures as f64);
}
