//! What a member's accounts must have for all of its obligations up to a date to settle.
//!
//! The list is read before the balances, and trades may settle in between. The member's notices say which have.
//! A trade that matches in between makes no notice, and can feign a need. So a need is read again.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use serde_json::json;
use tallyrun_client::Listed;
use tallyrun_protocol::{
    AccountId, AssetId, Digest, Height, Obligation, PartyId, Timestamp, What,
    api::{ListedObligation, ObligationFilter, PartyStatus},
};

use crate::{
    assets::Assets,
    instructions::show_time,
    output::{self, Output, table},
    session::Session,
};

const MOST_READINGS: usize = 3;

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
}

impl Reading {
    fn needs(&self) -> Vec<((AccountId, AssetId), u128)> {
        let all = self.positions.iter().map(|(&position, &[.., needs])| (position, needs));
        all.filter(|&(_, needs)| needs > 0).collect()
    }

    /// The first that has no need or those of the one before, or else the last.
    async fn confirmed<F: Future<Output = Result<Self>>>(
        mut read: impl FnMut() -> F,
    ) -> Result<Self> {
        let (mut reading, mut earlier) = (read().await?, Vec::new());
        for _ in 1..MOST_READINGS {
            let needs = reading.needs();
            if needs.is_empty() || needs == earlier {
                break;
            }
            earlier = needs;
            reading = read().await?;
        }
        Ok(reading)
    }
}

/// What remained of one obligation, from each of these heights on.
type States = BTreeMap<Height, Option<Obligation>>;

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

async fn count_notices(member: PartyId, session: &Session) -> Result<u64> {
    let parties = session.client.list::<Vec<PartyStatus>>("/v1/parties", session.timeout).await?;
    let party = parties.list.get(member.0 as usize);
    Ok(party.with_context(|| format!("member {member} is not listed"))?.notices)
}

async fn read(
    mut filter: ObligationFilter,
    until: Timestamp,
    session: &Session,
) -> Result<Reading> {
    let now = session.client.now();
    let member = filter.member.expect("--funding requires a member");
    let is_summed = move |owed: &Obligation| {
        owed.settle_at <= until && filter.due.is_none_or(|due| due == owed.due_since.is_some())
    };
    let first_notice = count_notices(member, session).await?;
    let mut states = HashMap::<Digest, States>::new();
    let height = loop {
        let Listed { height, list } = super::page(filter, session).await?;
        let summed = list.iter().map(|listed| listed.obligation).filter(is_summed);
        states.extend(summed.map(|owed| (owed.id, States::from([(Height(0), Some(owed))]))));
        filter.after = list.last().map(|last| last.place);
        // A place is later than its date only if the trade matched late, which cannot be in the future.
        let is_past =
            filter.after.is_some_and(|place| place.time > until.max(now + Timestamp::DAY_MS));
        if list.len() < ListedObligation::PAGE || is_past {
            break height;
        }
    };

    let sides = states.values().flat_map(States::values).flatten().flat_map(Obligation::sides);
    let own = sides.filter(|side| side.member == member).map(|side| side.account);
    let reads = super::read_accounts(own, session).await?;
    let mut notices = session.client.notices(member, first_notice);
    for _ in first_notice..count_notices(member, session).await? {
        let certified = notices.next(session.timeout).await?;
        for event in &certified.notice.events {
            if let What::Obligation { change, obligation } = &event.what {
                let is_owed = !change.ends(obligation) && is_summed(obligation);
                let state = is_owed.then(|| Obligation::clone(obligation));
                states.entry(obligation.id).or_default().insert(certified.height(), state);
            }
        }
    }
    let count =
        states.values().filter(|it| it.values().next_back().is_some_and(Option::is_some)).count();
    let heights = reads.iter().map(|read| (read.state.id, read.height())).collect();
    let sums = sum(states.values(), &heights);

    let accounts = super::by_id(reads);
    let positions = sums.into_iter().map(|((account, asset), Sums { gives, gets })| {
        let has = u128::from(accounts.get(&account).map_or(0, |read| read.available(asset)));
        ((account, asset), [gives, gets, has, gives.saturating_sub(gets).saturating_sub(has)])
    });
    Ok(Reading { height, count, positions: positions.collect() })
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
    let Reading { height, count, positions } =
        Reading::confirmed(|| read(filter, until, session)).await?;
    let mut rows = vec![["ACCOUNT", "GIVES", "GETS", "HAS", "NEEDS"].map(String::from)];
    let mut all = Vec::new();
    for ((account, asset), amounts) in positions {
        let [gives, gets, has, needs] = amounts.map(|amount| assets.show_wide(asset, amount));
        rows.push([account.to_string(), gives, gets, has, needs]);
        let [gives, gets, has, needs] = amounts.map(|amount| amount.to_string());
        all.push(json!({ "account": account, "asset": asset, "gives": gives, "gets": gets, "has": has, "needs": needs }));
    }
    output::note(format!("at height {height}, as one validator says"));
    let text =
        format!("obligations that are due by {}: {count}\n{}", show_time(until), table(&rows));
    output.print(&json!({ "until": until, "obligations": count, "funding": all }), text);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_need_is_read_again_until_it_is_gone_or_the_same() {
        for needs in [&[0][..], &[10, 0], &[10, 10], &[20, 10, 10], &[1, 2, 3]] {
            let mut unread = needs.iter();
            let read = || {
                let amounts = [0, 0, 0, *unread.next().unwrap()];
                let positions = BTreeMap::from([((AccountId(1), AssetId(0)), amounts)]);
                std::future::ready(Ok(Reading { height: Height(1), count: 1, positions }))
            };
            let shown = Reading::confirmed(read).await.unwrap();
            assert_eq!(shown.positions.values().next().unwrap().last(), needs.last());
            assert_eq!(unread.next(), None);
        }
    }
}
