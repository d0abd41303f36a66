//! How a member times its instructions, which end later than their envelopes are answered.
//!
//! An instruction that the ledger kept is answered once its member has verified both its outcome and
//! its notice, and those come in either order. The wait of either side of a trade starts when the later
//! instruction was meant to be sent. It ends with the outcome `settled` for the side that arrived
//! second, and with the notice for the other. One that ends otherwise counts with the wait for `pending`.

use std::collections::HashMap;

use tallyrun_protocol::{Cancellation, End, Instruction, Outcome, PartyId, TradeId};

use crate::matched;

/// The member's instructions of which it has heard one half.
#[derive(Debug, Default)]
pub(crate) struct Endings {
    /// Each with its member and its counterparty.
    outcomes: HashMap<TradeId, (Heard, [PartyId; 2]), foldhash::fast::RandomState>,
    /// Whether it settled, and when the notice came.
    notices: HashMap<TradeId, (bool, u64), foldhash::fast::RandomState>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Heard {
    pub intended_us: u64,
    pub outcome: Outcome,
    pub at_us: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Answered {
    pub intended_us: u64,
    pub wait_us: u64,
    pub settled: bool,
}

impl Endings {
    pub(crate) fn outcome(&mut self, instruction: &Instruction, heard: Heard) -> Option<Answered> {
        let notice = self.notices.remove(&instruction.trade);
        if notice.is_none() {
            self.outcomes
                .insert(instruction.trade, (heard, [instruction.member, instruction.counterparty]));
        }
        Some(answered(instruction, heard, notice?))
    }

    pub(crate) fn notice(
        &mut self,
        instruction: &Instruction,
        end: End,
        at_us: u64,
    ) -> Option<Answered> {
        let notice = (matches!(end, End::Settled { .. }), at_us);
        let heard = self.outcomes.remove(&instruction.trade);
        if heard.is_none() {
            self.notices.insert(instruction.trade, notice);
        }
        Some(answered(instruction, heard?.0, notice))
    }

    /// How many were kept, and are not known to have ended.
    pub(crate) fn open(&self) -> usize {
        self.outcomes.len()
    }

    /// For each of those.
    pub(crate) fn cancellations(&self) -> Vec<Cancellation> {
        let open = self.outcomes.iter();
        open.map(|(&trade, &(_, [member, counterparty]))| Cancellation {
            member,
            counterparty,
            trade,
        })
        .collect()
    }
}

fn answered(
    instruction: &Instruction,
    heard: Heard,
    (settled, notice_us): (bool, u64),
) -> Answered {
    let Heard { intended_us, outcome, at_us } = heard;
    let later_us = matched::later_us(&instruction.trade).unwrap_or(intended_us);
    let wait_us = match (settled, outcome) {
        (true, Outcome::Settled) => at_us.saturating_sub(later_us),
        (true, _) => notice_us.saturating_sub(later_us),
        (false, _) => at_us - intended_us,
    };
    Answered { intended_us, wait_us, settled }
}

#[cfg(test)]
mod tests {
    use tallyrun_protocol::{AccountId, AssetId, Side, Timestamp};

    use super::*;

    #[test]
    fn the_first_side_waits_from_the_later_instruction_to_its_notice() {
        let instruction = Instruction {
            member: PartyId(0),
            side: Side::Deliver,
            account: AccountId(0),
            counterparty: PartyId(1),
            asset: AssetId(1),
            quantity: 1,
            cash: 1,
            trade: "7-2000".parse().unwrap(),
            valid_until: Timestamp(0),
            hold: false,
        };
        let heard = Heard { intended_us: 100, outcome: Outcome::Pending, at_us: 900 };
        let (end, mut endings) =
            (End::Settled { index: 0, other_account: AccountId(1) }, Endings::default());
        assert_eq!((endings.outcome(&instruction, heard), endings.open()), (None, 1));
        let answered = endings.notice(&instruction, end, 2_750);
        assert_eq!(answered, Some(Answered { intended_us: 100, wait_us: 750, settled: true }));

        assert_eq!((endings.notice(&instruction, End::Expired, 9_000), endings.open()), (None, 0));
        let answered = endings.outcome(&instruction, heard);
        assert_eq!(answered, Some(Answered { intended_us: 100, wait_us: 800, settled: false }));
    }
}
