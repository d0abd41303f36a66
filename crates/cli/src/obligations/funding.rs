//! What a member's accounts must have for all of its obligations up to a date to settle.
//!
//! The list is read before the balances, and trades may settle in between. The member's notices say which have.
//! A trade that matches in between makes no notice, so the list is read once more. Nothing shows whether
//! such a trade came before the balances. It counts only in the member's favour, and the answer says so.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use serde_json::json;
use tallyrun_protocol::{
    AccountId, AssetId, Change, Digest, DuePlace, Height, Obligation, PartyId, Timestamp, What,
    api::{ListedObligation, ObligationFilter, PartyStatus},
};

use crate::{
    assets::Assets,
    instructions::show_time,
    output::{self, Output, table},
    session::Session,
};

#[derive(Default)]
struct Sums {
    gives: u128,
    gets: u128,
}

struct Reading {
    height: Height,
    /// Of the obligations.
    count: usize,
    /// What each gives, gets, has and needs.
    positions: BTreeMap<(AccountId, AssetId), [u128; 4]>,
    /// Otherwise the needs are the least that there were, unless a net has grown both ways.
    is_exact: bool,
}

/// Two sights of an obligation, between which it may have grown, and nothing of it has settled.
struct Gap {
    since: Height,
    before: Option<Obligation>,
    owed: Obligation,
    /// Unless it is from the second list.
    noticed_at: Option<Height>,
}

/// What remained of one obligation, from each of these heights on.
type States = BTreeMap<Height, Option<Obligation>>;

impl Gap {
    fn after(states: Option<&States>, owed: Obligation, noticed_at: Option<Height>) -> Self {
        let last = states.and_then(States::last_key_value);
        let (&since, &before) = last.unwrap_or((&Height(0), &None));
        Self { since, before, owed, noticed_at }
    }
}

/// For each account, what it owed at the height of its balances.
fn sum<'a>(
    obligations: impl Iterator<Item = &'a States>,
    heights: &HashMap<AccountId, Height>,
) -> BTreeMap<(AccountId, AssetId), Sums> {
    let mut sums = BTreeMap::<_, Sums>::new();
    for states in obligations {
        for (since, owed) in states.iter().filter_map(|(since, owed)| Some((since, owed.as_ref()?)))
        {
            let holds_at = |height: &Height| states.keys().rfind(|&it| it <= height) == Some(since);
            for (side, asset, gain) in owed.gains(owed.remaining()) {
                if heights.get(&side.account).is_some_and(holds_at) {
                    let Sums { gives, gets } = sums.entry((side.account, asset)).or_default();
                    let sum = if gain < 0 { gives } else { gets };
                    *sum = sum.saturating_add(gain.unsigned_abs());
                }
            }
        }
    }
    sums
}

/// Adds what trades would bring that may have matched before an account was read. Returns whether there are none.
fn add_possible_cover(
    sums: &mut BTreeMap<(AccountId, AssetId), Sums>,
    gap: &Gap,
    heights: &HashMap<AccountId, Height>,
) -> bool {
    let mut growth = BTreeMap::<_, i128>::new();
    for (owed, sign) in gap.before.map(|owed| (owed, -1)).into_iter().chain([(gap.owed, 1)]) {
        for (side, asset, gain) in owed.gains(owed.remaining()) {
            let sum = growth.entry((side.account, asset)).or_default();
            *sum = sum.saturating_add(gain.saturating_mul(sign));
        }
    }
    let is_unsure =
        |read: &Height| gap.since <= *read && gap.noticed_at.is_none_or(|noticed| noticed > *read);
    growth.retain(|(account, _), gain| *gain != 0 && heights.get(account).is_some_and(is_unsure));
    for (&position, gain) in growth.iter().filter(|&(_, &gain)| gain > 0) {
        let Sums { gets, .. } = sums.entry(position).or_default();
        *gets = gets.saturating_add(gain.unsigned_abs());
    }
    // Bookings in both directions can cancel out, and an account may have been read between them.
    let is_booked = gap.owed.trades > gap.before.map_or(0, |before| before.trades) + 1;
    let is_read = |account| heights.get(&account).is_some_and(is_unsure);
    growth.is_empty()
        && !(is_booked && (is_read(gap.owed.low.account) || is_read(gap.owed.high.account)))
}

async fn count_notices(member: PartyId, session: &Session) -> Result<u64> {
    let parties = session.client.list::<Vec<PartyStatus>>("/v1/parties", session.timeout).await?;
    let party = parties.list.get(member.0 as usize);
    Ok(party.with_context(|| format!("member {member} is not listed"))?.notices)
}

/// It may go beyond `until`.
async fn list(
    filter: ObligationFilter,
    until: Timestamp,
    session: &Session,
) -> Result<(Height, HashMap<Digest, Obligation>)> {
    let now = session.client.now();
    let mut all = HashMap::new();
    // A place is later than its date only if the trade matched late, which cannot be in the future.
    let is_past = |place: DuePlace| place.time > until.max(now + Timestamp::DAY_MS);
    let take = |page: Vec<ListedObligation>| {
        all.extend(page.iter().map(|listed| (listed.obligation.id, listed.obligation)));
    };
    let height =
        session.client.page_through_obligations(filter, is_past, take, session.timeout).await;
    Ok((height.context("cannot list the obligations; see `tallyrun status`")?, all))
}

async fn read(filter: ObligationFilter, until: Timestamp, session: &Session) -> Result<Reading> {
    let member = filter.member.expect("--funding requires a member");
    let is_summed = move |owed: &Obligation| {
        owed.settle_at <= until && filter.due.is_none_or(|due| due == owed.due_since.is_some())
    };
    let first_notice = count_notices(member, session).await?;
    let (height, mut first) = list(filter, until, session).await?;
    first.retain(|_, owed| is_summed(owed));
    let mut states: HashMap<_, _> =
        first.iter().map(|(&id, &owed)| (id, States::from([(Height(0), Some(owed))]))).collect();

    let sides = states.values().flat_map(States::values).flatten().flat_map(Obligation::sides);
    let own = sides.filter(|side| side.member == member).map(|side| side.account);
    let reads = super::read_accounts(own, session).await?;
    let (_, second) = list(filter, until, session).await?;
    let mut gaps = Vec::new();
    let mut notices = session.client.notices(member, first_notice);
    for _ in first_notice..count_notices(member, session).await? {
        let certified = notices.next(session.timeout).await?;
        for event in &certified.notice.events {
            if let What::Obligation { change, obligation } = &event.what {
                let is_owed = !change.ends(obligation) && is_summed(obligation);
                let state = is_owed.then(|| Obligation::clone(obligation));
                // One that settles was due when it was last seen, and could not grow.
                if *change != Change::Settled {
                    let (owed, height) = (Obligation::clone(obligation), certified.height());
                    gaps.push(Gap::after(states.get(&owed.id), owed, Some(height)));
                }
                states.entry(obligation.id).or_default().insert(certified.height(), state);
            }
        }
    }
    let count =
        states.values().filter(|it| it.values().next_back().is_some_and(Option::is_some)).count();
    let heights = reads.iter().map(|read| (read.state.id, read.height())).collect();
    let mut sums = sum(states.values(), &heights);
    gaps.extend(second.into_iter().map(|(id, owed)| Gap::after(states.get(&id), owed, None)));
    let mut is_exact = true;
    for gap in gaps.iter().filter(|gap| is_summed(&gap.owed)) {
        is_exact &= add_possible_cover(&mut sums, gap, &heights);
    }

    let accounts = super::by_id(reads);
    let positions = sums.into_iter().map(|((account, asset), Sums { gives, gets })| {
        let has = u128::from(accounts.get(&account).map_or(0, |read| read.available(asset)));
        ((account, asset), [gives, gets, has, gives.saturating_sub(gets).saturating_sub(has)])
    });
    Ok(Reading { height, count, positions: positions.collect(), is_exact })
}

pub(super) async fn show(
    filter: ObligationFilter,
    until: Option<Timestamp>,
    session: &Session,
    assets: &Assets,
    output: Output,
) -> Result<()> {
    let until =
        until.unwrap_or(Timestamp((session.client.now().day() + 1) * Timestamp::DAY_MS - 1));
    let Reading { height, count, positions, is_exact } = read(filter, until, session).await?;
    let mut rows = vec![["ACCOUNT", "GIVES", "GETS", "HAS", "NEEDS"].map(String::from)];
    let mut all = Vec::new();
    for ((account, asset), amounts) in positions {
        let [gives, gets, has, needs] = amounts.map(|amount| assets.show_wide(asset, amount));
        rows.push([account.to_string(), gives, gets, has, needs]);
        let [gives, gets, has, needs] = amounts.map(|amount| amount.to_string());
        all.push(json!({ "account": account, "asset": asset, "gives": gives, "gets": gets, "has": has, "needs": needs }));
    }
    output::note(format!("at height {height}, as one validator says"));
    if !is_exact {
        output::note(
            "trades matched during this reading, so it is not exact, and more may be needed",
        );
    }
    let text =
        format!("obligations that are due by {}: {count}\n{}", show_time(until), table(&rows));
    output.print(
        &json!({ "until": until, "obligations": count, "funding": all, "exact": is_exact }),
        text,
    );
    Ok(())
}
