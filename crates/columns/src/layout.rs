//! The fields of an envelope or a notice in the order of its bytes, and the column that each goes to.
//!
//! It describes bytes and knows no type, so whatever it splits is joined exactly as it was, well formed or
//! not. It is part of the formats: another layout needs another kind of frame, or of page.

/// Splits a row's bytes into columns, or joins them from there. Each call moves one field.
pub(crate) trait Mover {
    /// A variable-length integer.
    fn number(&mut self, column: Column) -> Option<u64>;
    /// Eight bytes.
    fn word(&mut self, column: Column) -> Option<()>;
    /// A length, and up to [`LONGEST_TEXT`] bytes.
    fn text(&mut self, columns: Text) -> Option<()>;
    /// Bytes that no column would shorten.
    fn opaque(&mut self, length: u64) -> Option<()>;
}

pub(crate) type Column = usize;

const NETWORK: Column = 0;
const EXPIRY: Column = NETWORK + KEY_WORDS;
const NONCE: Column = EXPIRY + 1;
const SIGNERS: Column = NONCE + 1;
const KEY: Column = SIGNERS + 1;
const ENTRIES: Column = KEY + KEY_WORDS;
const FLAGS: Column = ENTRIES + 1;
const KIND: Column = FLAGS + 1;
const LENGTH: Column = KIND + 1;
/// From, to, asset, quantity and cash.
const MOVEMENT: Column = LENGTH + 1;
/// Member, side, account, counterparty, asset, quantity and cash, and then validity and hold.
const INSTRUCTION: Column = MOVEMENT + 5;
/// The time of settlement, the currency, and three flags.
const DATED: Column = INSTRUCTION + 9;
const BOOKING: Column = DATED + 5;
const SUBJECT: Column = BOOKING + 7;
/// Its member, its number and how many endings it has.
const NOTICE: Column = SUBJECT + 1;
/// The kind of an end, its index and the other account.
const END: Column = NOTICE + 3;
const REFERENCE: Text = Text(END + 3);
const TO_REFERENCE: Text = Text(REFERENCE.0 + Text::COLUMNS);
const TRADE: Text = Text(TO_REFERENCE.0 + Text::COLUMNS);
pub(crate) const COLUMNS: usize = TRADE.0 + Text::COLUMNS;

const KEY_WORDS: usize = 4;
const HAS_TO_REFERENCE: u64 = 2;
const SIGNATURE_BYTES: u64 = 64;
pub(crate) const LONGEST_TEXT: usize = 52;

/// The columns of a text, which is a row of *symbols*: characters, and runs of digits.
#[derive(Clone, Copy)]
pub(crate) struct Text(Column);

impl Text {
    /// Further runs of digits share the last of their columns.
    pub(crate) const RUNS: usize = 4;
    const COLUMNS: usize = 1 + Self::RUNS + LONGEST_TEXT;

    /// Of how many symbols it has.
    pub(crate) fn count(self) -> Column {
        self.0
    }

    /// Of the numbers that the runs spell.
    pub(crate) fn run(self, nth: usize) -> Column {
        self.0 + 1 + nth.min(Self::RUNS - 1)
    }

    pub(crate) fn symbol(self, place: usize) -> Option<Column> {
        (place < LONGEST_TEXT).then_some(self.0 + 1 + Self::RUNS + place)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Layout {
    /// Without the rare transactions that change keys or the registry.
    Envelope,
    /// Without events.
    Notice,
}

impl Layout {
    /// Nothing if the mover fails, or meets what the layout leaves out.
    pub(crate) fn move_row(self, mover: &mut impl Mover) -> Option<()> {
        match self {
            Self::Envelope => envelope(mover),
            Self::Notice => notice(mover),
        }
    }
}

fn notice(mover: &mut impl Mover) -> Option<()> {
    const SETTLED: u64 = 0;
    const CANCELLED: u64 = 1;

    numbers(mover, NOTICE, 2)?;
    for _ in 0..mover.number(NOTICE + 2).filter(|&endings| endings > 0)? {
        instruction(mover)?;
        mover.text(REFERENCE)?;
        match mover.number(END)? {
            SETTLED => numbers(mover, END + 1, 2)?,
            CANCELLED => numbers(mover, END + 1, 1)?,
            _ => {}
        }
    }
    Some(())
}

fn envelope(mover: &mut impl Mover) -> Option<()> {
    key(mover, NETWORK)?;
    numbers(mover, EXPIRY, 2)?;
    for _ in 0..mover.number(SIGNERS)? {
        key(mover, KEY)?;
    }
    for _ in 0..mover.number(ENTRIES)? {
        mover.text(REFERENCE)?;
        if mover.number(FLAGS)? & HAS_TO_REFERENCE != 0 {
            mover.text(TO_REFERENCE)?;
        }
        transaction(mover)?;
    }
    let signatures = mover.number(SIGNERS)?;
    mover.opaque(signatures.checked_mul(SIGNATURE_BYTES)?)
}

fn transaction(mover: &mut impl Mover) -> Option<()> {
    const TRANSFER: u64 = 0;
    const WHOLE_TRADE: u64 = 1;
    const SWEEP: u64 = 2;
    const INSTRUCT: u64 = 3;
    const CANCEL: u64 = 4;
    const OPEN_ACCOUNT: u64 = 5;
    const UNFREEZE: u64 = 7;
    const ISSUE: u64 = 9;
    const REDEEM: u64 = 10;
    /// From this kind on, a transaction begins with its length.
    const BOOK: u64 = 20;
    const INSTRUCT_DATED: u64 = 24;

    match mover.number(KIND)? {
        TRANSFER => numbers(mover, MOVEMENT, 4),
        WHOLE_TRADE => numbers(mover, MOVEMENT, 5),
        SWEEP => numbers(mover, MOVEMENT, 3),
        INSTRUCT => instruction(mover),
        CANCEL => {
            mover.number(INSTRUCTION)?;
            mover.number(INSTRUCTION + 3)?;
            mover.text(TRADE)
        }
        OPEN_ACCOUNT..=UNFREEZE => numbers(mover, SUBJECT, 1),
        ISSUE | REDEEM => numbers(mover, MOVEMENT + 1, 3),
        BOOK => {
            mover.number(LENGTH)?;
            numbers(mover, BOOKING, 7)
        }
        INSTRUCT_DATED => {
            mover.number(LENGTH)?;
            instruction(mover)?;
            numbers(mover, DATED, 5)
        }
        kind if kind > BOOK => {
            let length = mover.number(LENGTH)?;
            mover.opaque(length)
        }
        _ => None,
    }
}

fn instruction(mover: &mut impl Mover) -> Option<()> {
    numbers(mover, INSTRUCTION, 7)?;
    mover.text(TRADE)?;
    numbers(mover, INSTRUCTION + 7, 2)
}

fn key(mover: &mut impl Mover, first: Column) -> Option<()> {
    (first..first + KEY_WORDS).try_for_each(|column| mover.word(column))
}

#[inline(always)]
fn numbers(mover: &mut impl Mover, first: Column, count: usize) -> Option<()> {
    for column in first..first + count {
        mover.number(column)?;
    }
    Some(())
}
