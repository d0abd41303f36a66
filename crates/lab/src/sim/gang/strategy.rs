//! The language in which the adversary's plans are written, and their account in plain words.
//!
//! A strategy names kinds of message and their fields by text alone, so nothing here has to change
//! when the protocol does.

use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use super::value::ITEM;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strategy {
    pub seconds: u64,
    pub timing: Timing,
    /// Whether the liars take no envelopes, so that their lanes hold only what they invent.
    pub idle: bool,
    pub rules: Vec<Rule>,
}

/// How long messages between honest validators take, where no rule says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Timing {
    /// This many percent of Δ.
    Even(u64),
    /// Each link has a delay of its own, which follows from this number.
    Uneven(u8),
    /// Each message takes either no time or all of Δ.
    Erratic,
}

/// What happens when `from` sends a message of this kind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    pub from: Who,
    /// Every kind if absent.
    pub kind: Option<String>,
    pub act: Act,
    pub to: Who,
    pub when: When,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    /// It takes this many milliseconds, or Δ if that is less and its sender is honest.
    Delay(u64),
    /// Only a liar's message can be withheld, replaced or doubled.
    Withhold,
    Replace(Forgery),
    /// A forgery goes out beside it.
    Double(Forgery),
    /// Once a view, every liar forges a message from the latest of this other kind.
    Invent(String, Forgery),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forgery {
    pub edits: Vec<Edit>,
    /// Whether the fields that follow from others are brought in line with them.
    pub mended: bool,
    pub signed: bool,
    pub after_ms: u64,
    /// How many more copies of it arrive with it.
    #[serde(default)]
    pub repeats: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    pub path: Vec<String>,
    /// Which items are meant, where the path leads through a list.
    pub items: Items,
    pub change: Change,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Items {
    All,
    First,
    Last,
    /// In a list with an item for each validator.
    Own,
    Victim(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Set(Anchor, i64),
    /// Of a flag, or of one bit.
    Flip,
    /// To nothing, or to zeros.
    Clear,
    /// A list or a string of bytes is cut or padded to this length.
    Resize(usize),
    /// To the id of the block that was proposed this many before the latest.
    BlockId(usize),
    /// To what it was this many messages ago, whoever sent that.
    Earlier(usize),
}

/// What a number is set near to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Anchor {
    Itself,
    Zero,
    Maximum,
    View,
    Height,
    Clock,
    Sender,
}

/// Validators are numbered within their camp, and leaders from the view of the message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Who {
    Everybody,
    Liars,
    Liar(u8),
    Honest,
    Victim(u8),
    AllButVictim(u8),
    /// The first so many percent of the honest.
    Some(u8),
    /// The honest from this percentile on.
    Rest(u8),
    Leader(u8),
    AllButLeader(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct When {
    pub from_ms: u64,
    pub until_ms: Option<u64>,
    /// Whether a liar leads the view before the message's, that view, and the next.
    pub liar_leads: [Option<bool>; 3],
    /// Only in views that leave the first number when divided by the second.
    pub views: Option<(u64, u64)>,
}

impl Act {
    pub fn forgery(&mut self) -> Option<&mut Forgery> {
        match self {
            Self::Replace(forgery) | Self::Double(forgery) | Self::Invent(_, forgery) => {
                Some(forgery)
            }
            Self::Delay(_) | Self::Withhold => None,
        }
    }
}

impl Display for Strategy {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "  For {} s, messages between the honest take ", self.seconds)?;
        match self.timing {
            Timing::Even(percent) => write!(f, "{percent}% of Δ."),
            Timing::Uneven(_) => write!(f, "up to Δ, depending on the link."),
            Timing::Erratic => write!(f, "either no time or all of Δ."),
        }?;
        if self.idle {
            write!(f, " The liars take no envelopes.")?;
        }
        self.rules.iter().try_for_each(|rule| write!(f, "\n  - {rule}"))
    }
}

impl Display for Rule {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { from, kind, act, to, when } = self;
        let kind = kind.as_deref().unwrap_or("message");
        match act {
            Act::Delay(ms) => write!(f, "Each {kind} from {from} to {to} takes {ms} ms{when}."),
            Act::Withhold => write!(f, "Each {kind} from {from} is kept from {to}{when}."),
            Act::Replace(it) => {
                write!(f, "Each {kind} from {from} is replaced for {to}{when}{it}.")
            }
            Act::Double(it) => write!(f, "Each {kind} from {from} is doubled for {to}{when}{it}."),
            Act::Invent(other, it) => {
                write!(
                    f,
                    "Upon each {kind} from {from}, the liars send {to} the latest {other}{when}{it}."
                )
            }
        }
    }
}

impl Display for Forgery {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, ": ")?;
        self.edits.iter().try_for_each(|edit| write!(f, "{edit}, "))?;
        if self.mended {
            write!(f, "the rest made to fit, ")?;
        }
        write!(f, "{}", if self.signed { "signed anew" } else { "not signed anew" })?;
        if self.repeats > 0 {
            write!(f, ", {} times over", self.repeats + 1)?;
        }
        if self.after_ms > 0 { write!(f, ", {} ms later", self.after_ms) } else { Ok(()) }
    }
}

impl Display for Edit {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let items = format!("[{:?}]", self.items).to_lowercase();
        match self.path.join(".").replace(&format!(".{ITEM}"), ITEM).replace(ITEM, &items) {
            path if path.is_empty() => write!(f, "all of it "),
            path => write!(f, "`{path}` "),
        }?;
        match self.change {
            Change::Set(anchor, 0) => write!(f, "set to {anchor}"),
            Change::Set(anchor, offset) => write!(f, "set to {anchor} {offset:+}"),
            Change::Flip => write!(f, "flipped"),
            Change::Clear => write!(f, "cleared"),
            Change::Resize(length) => write!(f, "given a length of {length}"),
            Change::BlockId(back) => write!(f, "set to the id of the latest block but {back}"),
            Change::Earlier(back) => write!(f, "as in the latest such message but {back}"),
        }
    }
}

impl Display for Anchor {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Itself => "its value",
            Self::Zero => "0",
            Self::Maximum => "its maximum",
            Self::View => "the view",
            Self::Height => "the height",
            Self::Clock => "the time",
            Self::Sender => "the sender's number",
        })
    }
}

impl Display for Who {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let leader = |ahead: &u8| match ahead {
            0 => "the view's leader".into(),
            1 => "the next leader".into(),
            _ => format!("the leader {ahead} views on"),
        };
        match self {
            Self::Everybody => write!(f, "anybody"),
            Self::Liars => write!(f, "a liar"),
            Self::Liar(nth) => write!(f, "liar {nth}"),
            Self::Honest => write!(f, "the honest"),
            Self::Victim(nth) => write!(f, "victim {nth}"),
            Self::AllButVictim(nth) => write!(f, "the honest but victim {nth}"),
            Self::Some(percent) => write!(f, "the first {percent}% of the honest"),
            Self::Rest(percent) => write!(f, "the last {}% of the honest", 100 - percent),
            Self::Leader(ahead) => write!(f, "{}", leader(ahead)),
            Self::AllButLeader(ahead) => write!(f, "the honest but {}", leader(ahead)),
        }
    }
}

impl Display for When {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.from_ms > 0 {
            write!(f, ", from {} ms", self.from_ms)?;
        }
        self.until_ms.iter().try_for_each(|ms| write!(f, ", until {ms} ms"))?;
        for (liar, view) in self.liar_leads.iter().zip(["the last", "this", "the next"]) {
            let who = liar.map(|liar| if liar { "a liar" } else { "no liar" });
            who.iter().try_for_each(|who| write!(f, ", if {who} leads {view} view"))?;
        }
        self.views.iter().try_for_each(|(rest, of)| write!(f, ", in views {of}k+{rest}"))
    }
}
