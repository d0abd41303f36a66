//! The transactions of cover in words.

use tallyrun_protocol::{
    LineRule, LineTerms, Outcome, Pledge, PledgeRelease, PosterAppointment, PriceUpdate, Worth,
};

use super::scale::show_plain;
use crate::{assets::Assets, instructions::show_time};

pub(crate) fn line(
    &LineTerms { member, other, credit, existing }: &LineTerms,
    assets: &Assets,
) -> String {
    let line = format!("line from {} to {}", assets.member(member), assets.member(other));
    let Some(credit) = credit.map(Worth::from) else { return format!("remove the {line}") };
    let scale = assets.scales.get(&member);
    let credit = scale.map_or_else(|| show_plain(credit), |scale| scale.show(credit, assets));
    format!("{} {line}, with a credit of {credit}", if existing { "change the" } else { "give a" })
}

pub(crate) fn line_rule(LineRule { member, on }: LineRule, assets: &Assets) -> String {
    let whom =
        if on { "only from members with its line" } else { "from members without its line too" };
    format!("{} takes dated trades {whom}", assets.member(member))
}

pub(crate) fn poster(
    PosterAppointment { member, poster }: PosterAppointment,
    assets: &Assets,
) -> String {
    let venue = poster.map_or("no venue".into(), |venue| format!("venue {venue}"));
    format!("let {venue} post the prices of {}", assets.member(member))
}

pub(crate) fn prices(update: &PriceUpdate, assets: &Assets) -> String {
    let PriceUpdate { member, number, good_until, quotes, remove } = update;
    format!(
        "update {number} of the prices of {}: {} posted and {} removed, and all are current until {}",
        assets.member(*member),
        quotes.len(),
        remove.len(),
        show_time(*good_until)
    )
}

pub(crate) fn pledge(
    &Pledge { account, creditor, asset, quantity }: &Pledge,
    assets: &Assets,
) -> String {
    format!(
        "pledge {} in account {account} to {}",
        assets.show(asset, quantity),
        assets.member(creditor)
    )
}

pub(crate) fn release(release: &PledgeRelease, assets: &Assets) -> String {
    let &PledgeRelease { account, creditor, asset, quantity, to } = release;
    let (amount, creditor) = (assets.show(asset, quantity), assets.member(creditor));
    let moved =
        if to == account { String::new() } else { format!(", and move it to account {to}") };
    format!("release {amount} that account {account} has pledged to {creditor}{moved}")
}

/// What to do about an outcome that only a line can bring about.
pub(crate) fn advice(outcome: Outcome) -> Option<&'static str> {
    Some(match outcome {
        Outcome::Uncovered => "the line has too little cover for this; see `tallyrun cover`",
        Outcome::NoLine => "this needs a line between the two members; see `tallyrun cover`",
        Outcome::PricesExpired => "the creditor's prices are not current; it must post new ones",
        Outcome::PricesOutOfOrder => {
            "another update has come first; run this again if it is still the latest"
        }
        Outcome::PledgeLimit => {
            "the creditor takes no more of this asset; see `tallyrun cover CREDITOR --prices`"
        }
        Outcome::NotPledged => "the account has not pledged so much; see `tallyrun cover`",
        Outcome::ClosedOut => "the governors have closed out the two members",
        _ => return None,
    })
}
