//! The ledger as a genesis has it.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use tallyrun_protocol::{
    AccountId, Appointment, AssetId, Genesis, Height, Holding, Mandate, Opening, Party, PartyId,
    api::MandateStatus,
    development::{MARKET_ACCOUNTS, MEMBERS, SECURITIES},
};

use crate::{
    Rulebook, Seats,
    balances::packed,
    instructions::Instructions,
    obligations::Obligations,
    registry::{Registry, newcomer},
};

/// An account of a file of opening balances. Its id is its place among them.
pub struct OpeningAccount {
    pub member: PartyId,
    pub holdings: Vec<Holding>,
}

impl Rulebook {
    /// For a development genesis.
    pub fn new(genesis: &Genesis) -> Self {
        let Opening::Development { accounts } = genesis.opening else { panic!("not generated") };
        let mut rulebook = Self::with_accounts(genesis, &[]);
        rulebook.generated_accounts = accounts;
        let Registry { parties, assets, appointments, .. } = &mut rulebook.registry;
        for &Mandate { member, venue, .. } in
            genesis.mandates.iter().filter(|_| genesis.protocol >= 2)
        {
            let all =
                Appointment { member, venue, books: true, settles: true, currency: AssetId::CASH };
            appointments.insert((member, venue), all);
        }
        for (member, party) in (0..MEMBERS).zip(parties) {
            party.used.accounts = (accounts - member).div_ceil(MEMBERS);
            party.used.holdings =
                party.used.accounts + if member < MARKET_ACCOUNTS { SECURITIES - 1 } else { 0 };
        }
        assets[0].1 =
            MARKET_ACCOUNTS * 10_u64.pow(15) + (accounts - MARKET_ACCOUNTS) * 10_u64.pow(8);
        assets[1..].iter_mut().for_each(|(_, supply)| *supply = MARKET_ACCOUNTS * 10_u64.pow(9));
        (MARKET_ACCOUNTS..accounts)
            .for_each(|id| assets[1 + (id % SECURITIES) as usize].1 += 1_000);
        rulebook
    }

    /// For a genesis that names a file, which holds these accounts.
    pub fn with_accounts(genesis: &Genesis, accounts: &[OpeningAccount]) -> Self {
        let founder = |party: &Party| newcomer(party.name, party.role, party.key, genesis.quotas);
        let mut parties = Vec::from_iter(genesis.parties.iter().map(founder));
        let mut assets = Vec::from_iter(genesis.assets.iter().map(|asset| (asset.clone(), 0)));
        for asset in &genesis.assets {
            parties[asset.issuer.0 as usize].used.assets += 1;
        }
        for mandate in &genesis.mandates {
            parties[mandate.member.0 as usize].mandates.push(MandateStatus {
                venue: mandate.venue,
                limits: mandate.limits,
                cash_today: 0,
                units_today: 0,
            });
        }
        let mut balances = HashMap::default();
        for (id, account) in (0..).map(AccountId).zip(accounts) {
            let used = &mut parties[account.member.0 as usize].used;
            used.accounts += 1;
            for &Holding { asset, amount } in &account.holdings {
                used.holdings += u64::from(asset != AssetId::CASH);
                assets[asset.0 as usize].1 += amount;
                balances.insert(packed((id, asset)), amount);
            }
        }
        let registry = Registry {
            parties,
            assets,
            opened: accounts.iter().map(|account| account.member).collect(),
            frozen: BTreeSet::new(),
            needing_consent: BTreeSet::new(),
            appointments: BTreeMap::new(),
            governors: genesis.governors.clone(),
            motions: BTreeMap::new(),
            next_motion: 0,
            seats: Seats::new(genesis),
            small_meters: BTreeMap::new(),
            cover: Default::default(),
            due: BTreeMap::new(),
        };
        Self {
            network: genesis.network(),
            default_quotas: genesis.quotas,
            generated_accounts: 0,
            seen: BTreeSet::new(),
            balances,
            registry,
            instructions: Instructions::default(),
            obligations: Obligations::default(),
            rooms: Default::default(),
            guards: crate::Guards::default(),
            events: Vec::new(),
            now: (genesis.time, Height(0), 0),
            swept: Vec::new(),
            full: Vec::new(),
            log: Vec::new(),
            touched: Vec::new(),
            empty: HashSet::default(),
            booked_holds: HashSet::default(),
        }
    }
}
