//! The vectors of cover: its kinds and outcomes, and proofs of lines and prices.

use serde_json::{Value, json};
use tallyrun_protocol::development::{VENUE, party_key};
use tallyrun_protocol::*;

use super::{EXPIRY, TIME, all_outcomes, bytes, certify};

const HOUSE: PartyId = PartyId(9);
const DEBTOR: PartyId = PartyId(0);

pub(super) fn vectors(committee: &Committee) -> Value {
    let entries = transactions().into_iter().map(Entry::new).collect();
    let envelope =
        Envelope::sign(committee.network(), EXPIRY, 7, entries, &[&party_key(HOUSE)]).unwrap();
    let is_new = |outcome: &Outcome| (Outcome::Uncovered..=Outcome::PledgesQuota).contains(outcome);
    let number = |outcome| json!([outcome, bytes(&outcome)]);
    let (lines, prices) = reads(committee);
    json!({
        "envelope": {
            "json": envelope, "id": envelope.id(), "bytes": hex::encode(envelope.bytes()), "work": envelope.work(),
        },
        "outcomes": Vec::from_iter(all_outcomes().filter(is_new).map(number)),
        "line": { "json": line(), "bytes": bytes(&line()), "digest": line().digest() },
        "line_reads": lines,
        "price_reads": prices,
    })
}

fn quotes() -> Vec<Quote> {
    vec![
        Quote { asset: AssetId::CASH, bid: 1, ask: 1, pledge_limit: u64::MAX },
        Quote { asset: AssetId(300), bid: 4_970, ask: 5_490, pledge_limit: 0 },
    ]
}

fn pledge() -> Pledge {
    Pledge { account: AccountId(100), creditor: HOUSE, asset: AssetId::CASH, quantity: 25_000_000 }
}

fn transactions() -> Vec<Transaction> {
    let line = |credit, existing| {
        Transaction::Line(LineTerms { member: HOUSE, other: DEBTOR, credit, existing }.into())
    };
    let poster = |poster| Transaction::AppointPoster(PosterAppointment { member: HOUSE, poster });
    let remove = vec![AssetId(7)];
    let update =
        PriceUpdate { member: HOUSE, number: 300, good_until: TIME, quotes: quotes(), remove };
    let decision = Decision::CloseOut { defaulter: DEBTOR, survivor: HOUSE }.into();
    vec![
        line(Some(1 << 70), false),
        line(Some(-52_000), true),
        line(None, false),
        Transaction::RequireLines(LineRule { member: HOUSE, on: true }),
        poster(Some(VENUE)),
        poster(None),
        Transaction::Prices(update.into()),
        Transaction::Pledge(pledge().into()),
        Transaction::Release(PledgeRelease { to: AccountId(109), ..pledge().release() }.into()),
        Transaction::Propose { decision },
    ]
}

/// It is under a margin call that takes more than 128 bits.
fn line() -> Line {
    let Pledge { account, asset, quantity, .. } = pledge();
    let (pledged, worth) = (Worth::of(quantity.into(), 1), -Worth::of(1 << 70, u64::MAX));
    Line {
        creditor: HOUSE,
        debtor: DEBTOR,
        credit: Some(-52_000),
        pledged,
        worth,
        cover: Worth::from(-52_000) + pledged + worth,
        survivor: Some(HOUSE),
        pledges: vec![Pledged { asset, account, quantity }],
    }
}

/// A line that there is, one that its creditor has not given, and one of a member that has sent nothing. Then the
/// prices of those two members.
fn reads(committee: &Committee) -> (Vec<Value>, Vec<Value>) {
    let terms =
        CreditorTerms { requires_lines: true, poster: Some(VENUE), number: 300, good_until: TIME };
    let outline = CoverOutline {
        terms,
        quotes: Quote::digest_of_all(&quotes()),
        lines: vec![(DEBTOR, line().digest()), (PartyId(4), Digest([4; 32]))],
        due: Digest([3; 32]),
    };
    let members = vec![(PartyId(2), Digest([8; 32])), (HOUSE, outline.digest())];
    let roots = [None, None, Some(Digest([6; 32])), CoverOutline::root(&members)];
    let sections = Sections::new(Digest([5; 32]), &roots);
    let summary = StateSummary {
        accounts: 0,
        accounts_root: Digest::ZERO,
        registry: Digest([1; 32]),
        instructions: sections.digest(),
        seen: Digest([2; 32]),
    };
    let proof = certify(committee, Digest::ZERO, summary.root());
    let path = |member| CoverPath {
        outline: (member == HOUSE).then(|| outline.clone()),
        members: members.clone(),
        sections: sections.clone(),
        summary,
    };
    let lines = [(HOUSE, DEBTOR, Some(line())), (HOUSE, PartyId(1), None), (DEBTOR, HOUSE, None)];
    let lines = lines.map(|(creditor, debtor, line)| {
        let read =
            CertifiedLine { creditor, debtor, line, path: path(creditor), proof: proof.clone() };
        assert!(read.is_in(proof.checkpoint()));
        json!({ "creditor": creditor, "debtor": debtor, "line": read.line, "bytes": bytes(&read) })
    });
    let lists = [
        PriceList { member: HOUSE, terms, quotes: quotes() },
        PriceList { member: DEBTOR, ..PriceList::default() },
    ];
    let lists = lists.map(|prices| {
        let read = CertifiedPrices { path: path(prices.member), prices, proof: proof.clone() };
        assert!(read.is_in(proof.checkpoint()));
        json!({ "prices": read.prices, "bytes": bytes(&read) })
    });
    (lines.into(), lists.into())
}
