//! Fills a development network with transactions for `experiments/export/at-scale.sh`.
//!
//! Usage: `traffic FOLDER TRANSACTIONS`. A third each are transfers, a venue's trades, and
//! instructions. Every trade has a market account on one side, and the other accounts are drawn
//! uniformly, which is the worst case for the stored balances. Each member numbers its references,
//! and trade ids are random. Of the first instructions, one in a hundred is never matched.

use std::{env, fs, path::Path, time::Duration};

use futures::{StreamExt, stream};
use rand::{random, random_range};
use tallyrun_client::{Client, Config, Verdict, Verifier, now};
use tallyrun_protocol::{
    AccountId, AssetId, Entry, Genesis, Instruction, Opening, PartyId, Side, Transaction,
    development::{self, MARKET_ACCOUNTS, MEMBERS, VENUE},
};

/// A round has this many transactions of each kind.
const EACH: u64 = 50;
const ROUNDS_IN_FLIGHT: usize = 256;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, folder, transactions] = &Vec::from_iter(env::args())[..] else {
        return Err("usage: traffic FOLDER TRANSACTIONS".into());
    };
    let read = |name| fs::read(Path::new(folder).join(name));
    let genesis: Genesis = serde_json::from_slice(&read("genesis.json")?)?;
    let network: serde_json::Value = serde_json::from_slice(&read("network.json")?)?;
    let urls = network["validators"].as_array().into_iter().flatten();
    let config = Config::new(urls.filter_map(|validator| validator["api"].as_str()));
    let client = Client::new(Verifier::new(&genesis)?, config)?;
    let Opening::Development { accounts } = genesis.opening else {
        return Err("this is not a development network".into());
    };
    // A round is a little short of three times `EACH`, by the instructions that stay unmatched.
    let rounds = 0..transactions.parse::<u64>()?.div_ceil(3 * EACH - 1);
    let rounds = rounds.map(|number| tokio::spawn(round(client.clone(), accounts, number)));
    let mut rounds = stream::iter(rounds).buffer_unordered(ROUNDS_IN_FLIGHT);
    while rounds.next().await.transpose()?.is_some() {}
    Ok(())
}

/// One member pays, trades and instructs, and then a market account's member matches.
async fn round(client: Client, accounts: u64, number: u64) {
    let member = PartyId(random_range(MARKET_ACCOUNTS..MEMBERS));
    let market = AccountId(random_range(0..MARKET_ACCOUNTS));
    let maker = development::member_of(market);
    let (mut first, mut second) = (Vec::new(), Vec::new());
    for place in 0..EACH {
        let own = || AccountId(member.0 + MEMBERS * random_range(0..accounts / MEMBERS));
        let (from, to, quantity) = (own(), random_range(1..accounts), random_range(1..=5));
        let (to, cash) =
            (AccountId((from.0 + to) % accounts), quantity * random_range(5_000..5_500));
        first.push(Transaction::Transfer { from, to, asset: AssetId::CASH, quantity: cash });
        let (account, sells) = (own(), random());
        let (from, to) = if sells { (account, market) } else { (market, account) };
        let asset = development::security_of(account);
        first.push(Transaction::Trade { from, to, asset, quantity, cash });
        if place % 2 == 0 {
            let account = own();
            let (ours, theirs) =
                if sells { (Side::Deliver, Side::Receive) } else { (Side::Receive, Side::Deliver) };
            let instruction = Instruction {
                member,
                side: ours,
                account,
                counterparty: maker,
                asset: development::security_of(account),
                quantity,
                cash,
                trade: format!("XNYS-{:016X}", random::<u64>()).parse().expect("it is short"),
                valid_until: now() + 20_000,
                hold: random(),
            };
            let (member, counterparty) = (maker, member);
            let other =
                Instruction { member, counterparty, side: theirs, account: market, ..instruction };
            first.push(Transaction::Instruct(instruction.into()));
            second.extend((random_range(0..100) > 0).then(|| Transaction::Instruct(other.into())));
        }
    }
    for (signers, transactions) in [(&[member, VENUE][..], first), (&[maker], second)] {
        let entry = |(transaction, place): (_, u64)| {
            let reference = format!("M{}-2027-{:09}", signers[0], number * 3 * EACH + place);
            Entry::new(transaction).with_reference(reference.parse().expect("it is short"))
        };
        let keys = Vec::from_iter(signers.iter().copied().map(development::party_key));
        let entries = transactions.into_iter().zip(0..).map(entry).collect();
        let envelope = client.sign(entries, &Vec::from_iter(&keys)).expect("it is well formed");
        let verdict = client.submit(&envelope, Duration::from_secs(60)).await;
        assert!(matches!(verdict, Verdict::Certified(_)), "{verdict:?}");
    }
}
