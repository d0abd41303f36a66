//! All that the ledger keeps of one member's cover. It is also a chunk of a snapshot.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize};
use tallyrun_protocol::{
    CoverOutline, CreditorTerms, Digest, Line, PartyId, Pledged, PriceList, Quote, Worth, codec,
};

/// No rule bounds a member's venues, but the governors admit each. This is 32 days of 8,192.
const MAX_COUNTS: usize = 1 << 18;

type Counts = BTreeMap<(u64, PartyId), [u64; 2]>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MemberCover {
    pub(super) terms: CreditorTerms,
    /// By rising asset.
    pub(super) quotes: List<Quote, { PriceList::MAX_QUOTES }>,
    /// Those that it gives, by rising debtor.
    #[serde(deserialize_with = "at_most::<_, _, { Line::MAX_PER_MEMBER }>")]
    pub(super) lines: Vec<KeptLine>,
    /// What its mandates have used of cash and of units, by the day on which that falls due and by venue.
    #[serde(deserialize_with = "counts")]
    pub(super) due: Counts,
    /// It is empty from a change until the block ends.
    #[serde(skip)]
    pub(super) digest: OnceLock<Digest>,
}

/// A [`Line`]. Its two values are those of the last block's end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct KeptLine {
    pub debtor: PartyId,
    pub credit: Option<i128>,
    pub pledged: Worth,
    pub worth: Worth,
    pub survivor: Option<PartyId>,
    /// By rising asset, and then account.
    pub pledges: List<Pledged, { Line::MAX_PLEDGES }>,
    #[serde(skip)]
    pub digest: OnceLock<Digest>,
}

/// A list that is replaced whole, so that copies share it and its digest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct List<T, const MOST: usize>(Arc<Shared<T, MOST>>);

#[derive(Debug, Serialize, Deserialize)]
#[serde(bound(deserialize = "T: Deserialize<'de>"))]
struct Shared<T, const MOST: usize> {
    #[serde(deserialize_with = "at_most::<_, _, MOST>")]
    items: Vec<T>,
    #[serde(skip)]
    digest: OnceLock<Digest>,
}

/// A chunk may be a liar's, and its items take many times their bytes in memory.
fn at_most<'de, D: Deserializer<'de>, T: Deserialize<'de>, const MOST: usize>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    codec::bounded_list(from, MOST, |_| false)
}

fn counts<'de, D: Deserializer<'de>>(from: D) -> Result<Counts, D::Error> {
    at_most::<_, ((u64, PartyId), [u64; 2]), MAX_COUNTS>(from).map(Counts::from_iter)
}

impl<T, const MOST: usize> List<T, MOST> {
    pub(super) fn new(items: Vec<T>) -> Self {
        Self(Arc::new(Shared { items, digest: OnceLock::new() }))
    }

    #[inline]
    pub(super) fn items(&self) -> &[T] {
        &self.0.items
    }

    pub(super) fn is_shared_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    fn digest(&self, hash: impl FnOnce(&[T]) -> Digest) -> Digest {
        *self.0.digest.get_or_init(|| hash(self.items()))
    }
}

impl<T, const MOST: usize> Default for List<T, MOST> {
    fn default() -> Self {
        Self::new(Vec::new())
    }
}

impl KeptLine {
    pub(super) fn cover(&self) -> Worth {
        Worth::from(self.credit.unwrap_or(0)) + self.pledged + self.worth
    }

    /// Such a record is dropped when the block ends.
    pub(super) fn is_empty(&self) -> bool {
        self.credit.is_none() && self.survivor.is_none() && self.pledges.items().is_empty()
    }

    pub(super) fn shown(&self, creditor: PartyId) -> Line {
        Line { pledges: self.pledges.items().to_vec(), ..self.without_pledges(creditor) }
    }

    fn without_pledges(&self, creditor: PartyId) -> Line {
        let Self { debtor, credit, pledged, worth, survivor, .. } = *self;
        let cover = self.cover();
        Line { creditor, debtor, credit, pledged, worth, cover, survivor, pledges: Vec::new() }
    }

    fn digest(&self, creditor: PartyId) -> Digest {
        *self.digest.get_or_init(|| {
            self.without_pledges(creditor).digest_with(self.pledges.digest(Pledged::digest_of_all))
        })
    }
}

impl MemberCover {
    /// `id` is that of its member.
    pub fn outline(&self, id: PartyId) -> CoverOutline {
        CoverOutline {
            terms: self.terms,
            quotes: self.quotes.digest(Quote::digest_of_all),
            lines: self.lines.iter().map(|line| (line.debtor, line.digest(id))).collect(),
            due: Digest::of("mandates-due", &self.due),
        }
    }

    pub fn digest(&self, id: PartyId) -> Digest {
        *self.digest.get_or_init(|| self.outline(id).digest())
    }

    pub(super) fn has_terms(&self) -> bool {
        self.terms.requires_lines || !self.lines.is_empty()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.terms == CreditorTerms::default() && self.lines.is_empty() && self.due.is_empty()
    }

    #[inline]
    pub(super) fn line(&self, debtor: PartyId) -> Option<&KeptLine> {
        self.place_of(debtor).ok().map(|at| &self.lines[at])
    }

    /// The record must exist.
    pub(super) fn edit_line(&mut self, debtor: PartyId) -> &mut KeptLine {
        let at = self.place_of(debtor).expect("a record stays until its block ends");
        let line = &mut self.lines[at];
        line.digest.take();
        line
    }

    /// Adds, replaces or removes a record. Returns the one that there was.
    pub(super) fn put_line(&mut self, debtor: PartyId, new: Option<KeptLine>) -> Option<KeptLine> {
        let new = new.map(|line| KeptLine { digest: OnceLock::new(), ..line });
        match (self.place_of(debtor), new) {
            (Ok(at), Some(new)) => Some(std::mem::replace(&mut self.lines[at], new)),
            (Ok(at), None) => Some(self.lines.remove(at)),
            (Err(at), new) => {
                self.lines.splice(at..at, new);
                None
            }
        }
    }

    #[inline]
    fn place_of(&self, debtor: PartyId) -> Result<usize, usize> {
        self.lines.binary_search_by_key(&debtor, |line| line.debtor)
    }
}
