//! How members tell each other which trades they sign in a lasting overload.
//!
//! A trade needs both its sides. So both members draw one [`lot`] from its id, and sign it only if that is below the
//! lesser of their two *shares*. A member signs its share and posts it to a validator, which tells the others.
//!
//! A share only says what its member will do. It gets that member no room, and concerns no trade but its own. A
//! validator cannot make one up. It can withhold one, so members ask more than one validator.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Digest, PartyId, PublicKey, Signature, Timestamp, TradeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Share {
    pub party: PartyId,
    /// By the ledger's clock.
    pub time: Timestamp,
    /// The party signs a trade whose lot is below this.
    pub part: u16,
    /// By the party's key, on the [claim](Self::claim).
    pub signature: Signature,
}

impl Share {
    /// No lot is as high.
    pub const WHOLE: u16 = u16::MAX;
    /// A share counts while a clock is within this of its time. A party without one signs everything.
    pub const LIFETIME_MS: u64 = 5_000;
    /// One that follows its party's last more closely is ignored, so a party can cause only so much work.
    pub const SPACING_MS: u64 = 250;

    pub fn claim(network: Digest, party: PartyId, time: Timestamp, part: u16) -> Digest {
        Digest::of("share", &(network, party, time, part))
    }

    /// `key` is that of its party.
    pub fn verify(self, key: PublicKey, network: Digest) -> Option<TrueShare> {
        let claim = Self::claim(network, self.party, self.time, self.part);
        key.verifies(&claim, &self.signature).then_some(TrueShare(self))
    }

    fn is_live_at(&self, now: Timestamp) -> bool {
        self.time.0.abs_diff(now.0) <= Self::LIFETIME_MS
    }
}

/// The same for both sides, and below [`Share::WHOLE`].
pub fn lot(trade: &TradeId) -> u16 {
    let [low, high, ..] = Digest::of_bytes("lot", trade.as_str().as_bytes()).0;
    u16::from_le_bytes([low, high]) % Share::WHOLE
}

/// The body of `POST /v1/shares`. The answer is a list of the live shares that are later than those `known`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exchange {
    pub own: Option<Share>,
    pub since: Timestamp,
    /// By rising party, each with a time in milliseconds after `since`.
    pub known: Vec<(PartyId, u16)>,
}

impl Exchange {
    /// That leaves room for a share of every party.
    pub const MAX_BYTES: usize = 64 << 10;
}

/// One whose signature has been verified.
#[derive(Clone, Copy)]
pub struct TrueShare(Share);

/// The latest share of each party. Validators and members keep one alike.
#[derive(Default)]
pub struct Board(BTreeMap<PartyId, Share>);

impl Board {
    /// Whether it is worth verifying.
    pub fn is_news(&self, share: &Share, now: Timestamp) -> bool {
        let latest = self.0.get(&share.party).filter(|latest| latest.is_live_at(now));
        share.is_live_at(now) && latest.is_none_or(|it| share.time >= it.time + Share::SPACING_MS)
    }

    /// Returns whether it was news.
    pub fn post(&mut self, TrueShare(share): TrueShare, now: Timestamp) -> bool {
        let is_news = self.is_news(&share, now);
        if is_news {
            self.0.insert(share.party, share);
        }
        is_news
    }

    pub fn live(&self, now: Timestamp) -> impl Iterator<Item = &Share> {
        self.0.values().filter(move |share| share.is_live_at(now))
    }

    /// Asks for the shares that are later than this board's.
    pub fn ask(&self, own: Option<Share>, now: Timestamp) -> Exchange {
        let since = Timestamp(now.0.saturating_sub(Share::LIFETIME_MS));
        let after = |share: &Share| share.time.since(since) as u16;
        let known = self.live(now).map(|share| (share.party, after(share))).collect();
        Exchange { own, since, known }
    }

    pub fn answer(&self, Exchange { since, known, .. }: &Exchange, now: Timestamp) -> Vec<Share> {
        let is_later = |share: &&Share| {
            let place = known.binary_search_by_key(&share.party, |&(party, _)| party);
            place.ok().is_none_or(|place| share.time.since(*since) > known[place].1.into())
        };
        self.live(now).filter(is_later).copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::development::party_key;

    const NOW: Timestamp = Timestamp(100_000);

    fn share(party: u64, time_ms: u64, part: u16) -> Share {
        let (party, time) = (PartyId(party), Timestamp(time_ms));
        let signature = party_key(party).sign(&Share::claim(Digest::ZERO, party, time, part));
        Share { party, time, part, signature }
    }

    fn post(board: &mut Board, share: Share) -> Option<bool> {
        let share = share.verify(party_key(share.party).public(), Digest::ZERO)?;
        Some(board.post(share, NOW))
    }

    #[test]
    fn nobody_but_a_party_can_lower_its_share() {
        let (mut board, true_one) = (Board::default(), share(1, 99_000, 900));
        let forgeries = [
            Share { part: 0, ..true_one },
            Share { time: NOW, ..true_one },
            Share { party: PartyId(2), ..true_one },
        ];
        assert_eq!(forgeries.map(|it| post(&mut board, it)), [None; 3]);
        assert!(true_one.verify(party_key(PartyId(1)).public(), Digest([1; 32])).is_none());

        assert_eq!(post(&mut board, true_one), Some(true));
        let replays = [share(1, 98_000, 0), share(2, 94_000, 0)];
        assert_eq!(replays.map(|it| post(&mut board, it)), [Some(false); 2]);
        assert_eq!(Vec::from_iter(board.live(NOW)), [&true_one]);
        assert_eq!(board.live(NOW + Share::LIFETIME_MS).count(), 0);
    }

    #[test]
    fn a_party_can_have_only_so_many_shares_passed_on() {
        let mut board = Board::default();
        let all = (0..200_000).step_by(50).map(|time_ms| share(1, time_ms, 1));
        let taken = all.filter(|&share| post(&mut board, share) == Some(true)).count() as u64;
        assert_eq!(taken, 1 + 2 * Share::LIFETIME_MS / Share::SPACING_MS);
    }

    #[test]
    fn an_answer_has_only_what_the_asker_lacks() {
        let (mut asker, mut validator) = (Board::default(), Board::default());
        let latest = [(1, 98_000), (2, 98_500), (3, 99_500), (4, 97_000)];
        for (party, time_ms) in latest {
            post(&mut validator, share(party, time_ms, 1)).unwrap();
        }
        for party in 1..4 {
            post(&mut asker, share(party, 98_000, 1)).unwrap();
        }
        let answer = validator.answer(&asker.ask(None, NOW), NOW);
        assert!(answer.iter().map(|share| share.party.0).eq([2, 3, 4]));
    }
}
