//! Reads lines and prices.

use std::time::Duration;

use tallyrun_protocol::{CertifiedLine, CertifiedPrices, Height, Line, LineFilter, PartyId};

use crate::{Client, Failure, Listed, ReadError, read::OPEN_QUESTIONS};

/// A liar could otherwise send pages without end. It is every line that 64 clearing houses can give.
const MAX_LINES: usize = 1 << 16;

impl Client {
    /// The line that `creditor` gives to `debtor`, or proof that there is none, as fresh as an
    /// [account](Self::account). It needs protocol version 3.
    pub async fn line(
        &self,
        creditor: PartyId,
        debtor: PartyId,
        within: Duration,
    ) -> Result<CertifiedLine, ReadError> {
        let ask = |validator, min_height| async move {
            self.if_fresh(self.ask_line(validator, (creditor, debtor), min_height).await?)
        };
        self.read_state(Height(0), OPEN_QUESTIONS, within, ask).await
    }

    /// The same for a member's prices and terms.
    pub async fn prices(
        &self,
        member: PartyId,
        within: Duration,
    ) -> Result<CertifiedPrices, ReadError> {
        let ask = |validator, min_height| async move {
            self.if_fresh(self.ask_prices(validator, member, min_height).await?)
        };
        self.read_state(Height(0), OPEN_QUESTIONS, within, ask).await
    }

    /// All lines, or those that a member gives or is given, on the word of whichever validator answers. The height
    /// is that of the first thousand, and later ones may be of a later state.
    pub async fn lines(
        &self,
        member: Option<PartyId>,
        within: Duration,
    ) -> Result<Listed<Vec<Line>>, ReadError> {
        let ask = |validator, mut min_height| async move {
            let (mut list, mut first) = (Vec::<Line>::new(), None);
            loop {
                let after = list.last().map(|line| (line.creditor, line.debtor));
                let page =
                    self.ask_lines(validator, LineFilter { member, after }, min_height).await?;
                let is_last = page.list.len() < Line::PAGE;
                list.extend(page.list);
                if list.len() > MAX_LINES {
                    return Err(Failure::TooManyLines(MAX_LINES));
                }
                min_height = page.height;
                let height = *first.get_or_insert(page.height);
                if is_last {
                    self.have_proven(validator, page.height).await?;
                    return Ok(Listed { height, list });
                }
            }
        };
        self.read_list(within, ask).await
    }
}
