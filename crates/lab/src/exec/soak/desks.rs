//! A clearing house and four members that do all that can be done about cover, in any order and often by cheating.

use bytes::Bytes;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use tallyrun_protocol::{
    AccountId, AssetId, Booking, Content, Dated, Decision, Entry, Genesis, Instruction, LineRule,
    LineTerms, MandateLimits, NewMark, Obligation, PartyId, Pledge, PledgeRelease,
    PosterAppointment, PriceUpdate, PublicKey, Quote, SettlementLeg, SettlementSet, Side,
    Signature, Timestamp, TradeId, Transaction, Waiver, Withholding, codec, development::VENUE,
};
use tallyrun_rulebook::Rulebook;

pub(super) const ACCOUNTS: u64 = 300;
const HOUSE: PartyId = PartyId(20);
pub(super) const MEMBERS: [PartyId; 5] =
    [HOUSE, PartyId(21), PartyId(22), PartyId(23), PartyId(24)];
/// It pays for all envelopes, and its market account funds the others.
const BANK: PartyId = PartyId(1);
/// Those of the assets from 0 on, of which the first two are currencies. The last seldom has a quote.
const TRUE_PRICES: [u64; 5] = [100, 110, 10_000, 3_000, 5_000];

type Group = Vec<Transaction>;

pub(super) struct Desks {
    genesis: Genesis,
    network: tallyrun_protocol::Digest,
    rng: ChaCha8Rng,
    /// Of prices and credit. In every other round it is so fine that the rooms pass 64 bits.
    unit: u64,
    prices: [u64; 5],
    now: Timestamp,
    blocks: u64,
    /// Serves as nonce and as trade id.
    drawn: u64,
    /// Sent lately, to be sent again.
    recent: Vec<Group>,
}

impl Desks {
    pub(super) fn new(genesis: &Genesis, seed: u64) -> Self {
        Self {
            genesis: genesis.clone(),
            network: genesis.network(),
            rng: ChaCha8Rng::seed_from_u64(!seed),
            unit: if seed.is_multiple_of(2) { 1 } else { 100_000_000_000_001 },
            prices: TRUE_PRICES,
            now: genesis.time,
            blocks: 0,
            drawn: 0,
            recent: Vec::new(),
        }
    }

    /// The envelopes of a block at this time, with about so many groups. The first two blocks also set the scene.
    pub(super) fn draw(&mut self, books: &Rulebook, now: Timestamp, groups: usize) -> Vec<Bytes> {
        self.now = now;
        self.blocks += 1;
        if self.rng.random_ratio(1, 8) {
            let asset = self.rng.random_range(1..5);
            self.prices[asset] = TRUE_PRICES[asset] * self.one_of(&[60, 97, 103, 150]) / 100;
        }
        let scene = self.scene(books);
        let mut block = Vec::from_iter(scene.into_iter().map(|group| self.envelope(group, true)));
        for _ in 0..groups {
            let mut group = self.any_move(books);
            // Upkeep in a group makes all of it run alone, and a failure takes all of it back.
            if self.rng.random_ratio(1, 10) {
                group.extend(self.any_move(books));
            }
            group.retain(|transaction| transaction.check().is_ok());
            if !group.is_empty() {
                let all_sign = self.rng.random_ratio(4, 5);
                block.push(self.envelope(group.clone(), all_sign));
                self.recent.push(group);
            }
        }
        self.recent.drain(..self.recent.len().saturating_sub(12));
        block
    }

    fn scene(&mut self, books: &Rulebook) -> Vec<Group> {
        let mut groups = Vec::new();
        if self.blocks == 1 {
            for account in MEMBERS.iter().flat_map(|member| [member.0, member.0 + 100]) {
                groups.push((1..5).map(|asset| funding(AccountId(account), asset)).collect());
            }
            groups.push(vec![self.update(books, HOUSE, true)]);
            groups
                .extend(MEMBERS[1..4].iter().map(|&member| vec![self.line(HOUSE, member, false)]));
            groups.push(vec![Transaction::RequireLines(LineRule { member: HOUSE, on: true })]);
        } else if self.blocks == 2 {
            let pledge = |member: &PartyId| {
                let account = AccountId(member.0);
                Pledge { account, creditor: HOUSE, asset: AssetId::CASH, quantity: 5_000 }
            };
            groups.extend(
                MEMBERS[1..4].iter().map(|member| vec![Transaction::Pledge(pledge(member).into())]),
            );
        }
        groups
    }

    /// Unless all sign, the venue acts for most members.
    fn envelope(&mut self, group: Group, all_sign: bool) -> Bytes {
        let members = MEMBERS.into_iter().filter(|_| all_sign || self.rng.random_ratio(1, 4));
        let parties = [BANK, VENUE].into_iter().chain(members);
        let mut signers: Vec<PublicKey> =
            parties.map(|party| self.genesis.parties[party.0 as usize].key).collect();
        signers.push(self.genesis.governors.keys[0]);
        let last = group.len() - 1;
        let entry = |(at, transaction)| Entry { linked: at < last, ..Entry::new(transaction) };
        let entries = group.into_iter().enumerate().map(entry).collect();
        self.drawn += 1;
        let signatures = vec![Signature([0; 64]); signers.len()];
        let (network, expiry) = (self.network, self.now + 60_000);
        let content = Content { network, expiry, nonce: self.drawn, signers, entries };
        codec::encode(&(content, signatures)).into()
    }

    fn any_move(&mut self, books: &Rulebook) -> Group {
        let debtor = self.one_of(&MEMBERS[1..]);
        let others = [(MEMBERS[1], MEMBERS[2]), (MEMBERS[2], MEMBERS[1]), (MEMBERS[1], HOUSE)];
        let (creditor, debtor) =
            if self.rng.random_ratio(3, 4) { (HOUSE, debtor) } else { self.one_of(&others) };
        let alone = match self.rng.random_range(0..1_000) {
            0..250 => return self.trade(books),
            250..440 => self.plan(books),
            440..520 => {
                let (account, asset, quantity) =
                    (self.account(books, debtor), self.asset(), self.amount(10_000));
                Some(Transaction::Pledge(Pledge { account, creditor, asset, quantity }.into()))
            }
            520..620 => self.release(books),
            620..670 => return self.buy_out(books),
            670..770 => self.mark(books),
            770..820 => {
                let is_honest = self.rng.random_ratio(4, 5);
                Some(self.update(books, creditor, is_honest))
            }
            820..870 => Some(self.line(creditor, debtor, true)),
            870..900 => return self.recent.choose(&mut self.rng).cloned().unwrap_or_default(),
            900..925 => return self.under_a_new_mandate(books, debtor),
            925..935 => return self.with_a_new_account(books, debtor),
            935..950 => Some(self.plain_trade(books, debtor)),
            950..960 => Some(funding(self.account(books, debtor), self.asset().0)),
            960..964 => {
                let (defaulter, survivor) = if self.rng.random_ratio(2, 3) {
                    (debtor, creditor)
                } else {
                    (creditor, debtor)
                };
                Some(propose(Decision::CloseOut { defaulter, survivor }))
            }
            _ => Some(self.upkeep(books, creditor)),
        };
        Vec::from_iter(alone)
    }

    fn upkeep(&mut self, books: &Rulebook, member: PartyId) -> Transaction {
        let party = self.one_of(&MEMBERS);
        let suspended =
            MEMBERS.into_iter().find(|member| books.parties()[member.0 as usize].suspended);
        match (self.rng.random_range(0..12), suspended) {
            (0..8, Some(party)) => propose(Decision::Reinstate { party }),
            (0, None) => propose(Decision::Suspend { party }),
            (1, None) => Transaction::Freeze { account: AccountId(party.0 + 100) },
            (2..6, None) => Transaction::Unfreeze { account: AccountId(party.0 + 100) },
            (6..9, _) => {
                let poster = self.rng.random::<bool>().then_some(VENUE);
                Transaction::AppointPoster(PosterAppointment { member, poster })
            }
            _ => {
                let on = self.rng.random_ratio(if member == HOUSE { 3 } else { 1 }, 4);
                Transaction::RequireLines(LineRule { member, on })
            }
        }
    }

    /// One or two trades between two members, through the house or not, at a fair price or at any.
    fn trade(&mut self, books: &Rulebook) -> Group {
        let [seller, buyer] = [(); 2].map(|()| self.one_of(&MEMBERS[1..]));
        let [seller, house, buyer] =
            [seller, HOUSE, buyer].map(|member| self.account(books, member));
        let first = self.booking(seller, buyer);
        let back = Booking { from: buyer, to: seller, cash: self.amount(80_000), ..first };
        let trades = [first, back].into_iter().take(self.one_of(&[1, 1, 2]));
        let is_direct = self.rng.random_ratio(1, 4);
        let routed = trades.flat_map(|trade| match is_direct {
            true => vec![trade],
            false => vec![Booking { to: house, ..trade }, Booking { from: house, ..trade }],
        });
        let is_matched = self.rng.random_ratio(1, 6);
        let mut group = Vec::new();
        for trade in Vec::from_iter(routed) {
            match is_matched {
                true => group.extend(self.sides(books, trade)),
                false => group.push(Transaction::Book(trade.into())),
            }
        }
        group
    }

    fn booking(&mut self, from: AccountId, to: AccountId) -> Booking {
        let asset = self.one_of(&[2, 2, 2, 3, 3, 3, 1, 1, 4]);
        let currency = if asset == 1 { 0 } else { self.one_of(&[0, 0, 1]) };
        let quantity = self.amount(60);
        let fair = (quantity * self.prices[asset] / self.prices[currency]).max(1);
        let step = self.one_of(&[
            4_000,
            4_000,
            4_000,
            8_000,
            50_000,
            Timestamp::DAY_MS,
            2 * Timestamp::DAY_MS,
        ]);
        Booking {
            from,
            to,
            asset: AssetId(asset as u64),
            quantity,
            currency: AssetId(currency as u64),
            cash: if self.rng.random_ratio(3, 5) { fair } else { self.amount(80_000) },
            settle_at: Timestamp((self.now.0 + 1).next_multiple_of(step)),
        }
    }

    /// The trade as two dated instructions, in either order.
    fn sides(&mut self, books: &Rulebook, trade: Booking) -> Group {
        let Booking { from, to, asset, quantity, currency, cash, settle_at } = trade;
        let [seller, buyer] = [from, to].map(|account| books.member(account).unwrap_or(HOUSE));
        self.drawn += 1;
        let valid_until = self.now + 1_000;
        let trade = TradeId::dated(self.drawn, valid_until).expect("a valid id");
        let dated = Dated { currency, net: self.rng.random(), ..Dated::on(settle_at) };
        let mut sides = [(seller, Side::Deliver, from, buyer), (buyer, Side::Receive, to, seller)];
        sides.rotate_left(self.rng.random_range(0..2));
        let give = |(member, side, account, counterparty)| {
            let instruction = Instruction {
                member,
                side,
                account,
                counterparty,
                asset,
                quantity,
                cash,
                trade,
                valid_until,
                hold: false,
            };
            Transaction::InstructDated(instruction.dated(dated).into())
        };
        sides.map(give).into()
    }

    fn plain_trade(&mut self, books: &Rulebook, member: PartyId) -> Transaction {
        let (from, to) = (AccountId(HOUSE.0), self.account(books, member));
        Transaction::Trade { from, to, asset: AssetId(2), quantity: 1, cash: self.amount(80_000) }
    }

    fn under_a_new_mandate(&mut self, books: &Rulebook, member: PartyId) -> Group {
        let [cash_per_day, units_per_day] =
            [[None, Some(20_000), Some(200_000)], [None, None, Some(100)]]
                .map(|limits| self.one_of(&limits));
        let limits = MandateLimits { until: None, cash_per_day, units_per_day }.into();
        let grant = Transaction::GrantMandate { member, venue: VENUE, limits };
        [vec![grant], if self.rng.random() { self.trade(books) } else { Vec::new() }].concat()
    }

    /// The trade names an account that does not exist before the block.
    fn with_a_new_account(&mut self, books: &Rulebook, member: PartyId) -> Group {
        let trade = self.booking(AccountId(HOUSE.0), AccountId(books.accounts()));
        let book = Transaction::Book(trade.into());
        self.recent.push(vec![book.clone()]);
        [Transaction::OpenAccount { member }, book].into_iter().take(self.one_of(&[1, 2])).collect()
    }

    /// Often of the gains alone.
    fn plan(&mut self, books: &Rulebook) -> Option<Transaction> {
        let mut due = Vec::from_iter(obligations(books).filter(|owed| owed.due_since.is_some()));
        let count = self.one_of(&[1, 1, 1, 2, 5]);
        if self.rng.random_ratio(1, 3) {
            let prices = books.prices(HOUSE);
            due.sort_by_key(|owed| -prices.worth(owed, owed.remaining()));
            due.truncate(count + 3);
        }
        let chosen = due.into_iter().sample(&mut self.rng, count);
        let leg = |owed: Obligation| {
            let part = self.rng.random_range(0..=owed.remaining().size()) as u64;
            SettlementLeg { obligation: owed.id, part: self.one_of(&[0, 0, part]) }
        };
        let legs = Vec::from_iter(chosen.into_iter().map(leg));
        (!legs.is_empty()).then_some(Transaction::Settle(SettlementSet { legs }))
    }

    /// Often of all that the line has room for, or of one more.
    fn release(&mut self, books: &Rulebook) -> Option<Transaction> {
        let lines = books.lines();
        let line = lines.iter().filter(|line| !line.pledges.is_empty()).choose(&mut self.rng)?;
        let pledged = *line.pledges.choose(&mut self.rng)?;
        let bid = books.prices(line.creditor).price(pledged.asset).bid.max(1);
        let room = line.cover.to_i128().unwrap_or(i128::MAX) / i128::from(bid);
        let room = room.clamp(0, pledged.quantity.into()) as u64;
        let quantity = self.one_of(&[room, room, room + 1, room / 2 + 1, pledged.quantity]);
        let taker = self.account(books, line.survivor.unwrap_or(line.creditor));
        let is_own = self.rng.random_ratio(if line.survivor.is_some() { 2 } else { 9 }, 10);
        let (account, creditor, asset) = (pledged.account, line.creditor, pledged.asset);
        let to = if is_own { account } else { taker };
        Some(Transaction::Release(PledgeRelease { account, creditor, asset, quantity, to }.into()))
    }

    /// A payment with both members' marks.
    fn buy_out(&mut self, books: &Rulebook) -> Group {
        let Some(owed) = obligations(books).choose(&mut self.rng) else { return Vec::new() };
        let (from, to) = (owed.low.account, owed.high.account);
        let payment = Transaction::Transfer { from, to, asset: AssetId::CASH, quantity: 1 };
        let marks = owed.sides().map(|side| {
            let mark = self.one_of(&[waived(&owed, false), waived(&owed, false), NewMark::Stopped]);
            Transaction::Waive(Waiver { member: side.member, obligation: owed.id, mark }.into())
        });
        [payment].into_iter().chain(marks).collect()
    }

    /// Often on an obligation that has a mark already, or is in a close-out.
    fn mark(&mut self, books: &Rulebook) -> Option<Transaction> {
        let closed =
            Vec::from_iter(books.lines().into_iter().filter(|line| line.survivor.is_some()));
        let is_notable = |owed: &Obligation| {
            let members = owed.sides().map(|side| side.member);
            owed.sides()
                .iter()
                .any(|side| side.mark != tallyrun_protocol::Mark::None || side.withheld)
                || closed
                    .iter()
                    .any(|line| members.contains(&line.creditor) && members.contains(&line.debtor))
        };
        let notable = obligations(books).filter(is_notable).choose(&mut self.rng);
        let any = obligations(books).choose(&mut self.rng);
        let owed = notable.filter(|_| self.rng.random_ratio(3, 4)).or(any)?;
        let side = self.one_of(&owed.sides());
        let (member, obligation) = (side.member, owed.id);
        if self.rng.random_ratio(if side.withheld { 10 } else { 1 }, 30) {
            return Some(Transaction::Withhold(
                Withholding { member, obligation, on: !side.withheld }.into(),
            ));
        }
        let marks = [
            waived(&owed, false),
            waived(&owed, false),
            waived(&owed, true),
            NewMark::Stopped,
            NewMark::None,
        ];
        Some(Transaction::Waive(Waiver { member, obligation, mark: self.one_of(&marks) }.into()))
    }

    fn update(&mut self, books: &Rulebook, member: PartyId, is_honest: bool) -> Transaction {
        let is_first = self.blocks == 1;
        let (mut quotes, mut remove) = (Vec::new(), Vec::new());
        for asset in 0..5 {
            if !is_first && self.rng.random_ratio(1, 3) || asset == 4 && self.rng.random_ratio(3, 4)
            {
                continue;
            }
            if !is_honest && self.rng.random_ratio(1, 5) {
                remove.push(AssetId(asset));
                continue;
            }
            let price = if is_honest { self.prices[asset as usize] } else { self.amount(100_000) };
            let middle = self.unit * price;
            let band = if asset == 0 { 0 } else { middle / 100 * self.one_of(&[0, 2, 10, 50]) };
            let pledge_limit =
                if is_first { u64::MAX } else { self.one_of(&[u64::MAX, 1_000_000, 50]) };
            quotes.push(Quote {
                asset: AssetId(asset),
                bid: middle - band,
                ask: middle + band,
                pledge_limit,
            });
        }
        let last = books.prices(member).terms.number;
        let number = last + if is_first { 1 } else { self.one_of(&[1, 1, 1, 1, 1, 1, 2, 0]) };
        let lasts = if is_first {
            u64::MAX
        } else {
            self.one_of(&[2_000, 20_000, 1 << 36, 1 << 36, 1 << 36, 1 << 36])
        };
        Transaction::Prices(
            PriceUpdate { member, number, good_until: self.now + lasts, quotes, remove }.into(),
        )
    }

    fn line(&mut self, member: PartyId, other: PartyId, may_remove: bool) -> Transaction {
        let credit =
            i128::from(self.unit) * self.one_of(&[0, 0, 100_000, 1_000_000, 10_000_000, -100_000]);
        let credit = Some(credit).filter(|_| !may_remove || self.rng.random_ratio(6, 7));
        let existing = may_remove && self.rng.random_ratio(1, 4);
        Transaction::Line(LineTerms { member, other, credit, existing }.into())
    }

    fn account(&mut self, books: &Rulebook, member: PartyId) -> AccountId {
        let opened =
            (ACCOUNTS..books.accounts()).find(|&id| books.member(AccountId(id)) == Ok(member));
        let (first, second) = (member.0, member.0 + 100);
        AccountId(self.one_of(&[first, first, first, second, opened.unwrap_or(first)]))
    }

    fn asset(&mut self) -> AssetId {
        AssetId(self.rng.random_range(0..5))
    }

    /// From 1 to `most`, and small ones more often.
    fn amount(&mut self, most: u64) -> u64 {
        let limit = (most >> self.rng.random_range(0..=most.ilog2())).max(1);
        self.rng.random_range(limit.div_ceil(2)..=limit)
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("there is a choice")
    }
}

fn obligations(books: &Rulebook) -> impl Iterator<Item = Obligation> {
    books.obligations().map(|listed| listed.obligation)
}

fn waived(owed: &Obligation, last: bool) -> NewMark {
    NewMark::Waived { quantity: owed.quantity, cash: owed.cash, last }
}

fn funding(to: AccountId, asset: u64) -> Transaction {
    let quantity = if asset <= 1 { 10_000_000 } else { 10_000 };
    Transaction::Transfer { from: AccountId(BANK.0), to, asset: AssetId(asset), quantity }
}

fn propose(decision: Decision) -> Transaction {
    Transaction::Propose { decision: decision.into() }
}
