//! What a member's message asks for, in the message's own words.
//!
//! Each element is read, or is known to be a mere remark, or gets the message refused. So no condition is dropped
//! without a word.

mod cancellation;
mod fields;
mod identity;
mod instruction;
mod modification;
#[cfg(test)]
mod tests;

use std::fmt::Display;

use roxmltree::{Document, Node, ParsingOptions};
use serde::{Deserialize, Serialize};
use tallyrun_protocol::{Reference, Timestamp};

use self::fields::Fields;
pub use self::{
    cancellation::{CancellationRequest, Details},
    instruction::{Payment, SettlementInstruction, When},
    modification::HoldRequest,
};

/// A message with every element filled in is under a tenth of this.
pub const MAX_BYTES: usize = 256 << 10;
/// Counted before parsing, since the parser recurses into each element.
const MAX_TAGS: usize = 2_000;
const MAX_ATTRIBUTES: usize = 1_000;
const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    Instruct(Box<SettlementInstruction>),
    Cancel(CancellationRequest),
    Hold(HoldRequest),
}

/// What an answer is about: the instruction with this `TxId`, or a request to cancel it, or one to hold or release it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    Instruction(Reference),
    Cancellation(Reference),
    Modification(Reference),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{text}")]
pub struct Reason {
    /// One of the standard's codes for a rejection.
    pub code: String,
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// If that much could be read.
    pub subject: Option<Subject>,
    /// The `TxId`s that it was meant to correct. Its own correction may name only it.
    pub earlier: Box<[Reference]>,
    /// It names an instruction with a position, as a trade of its own would, or a correction by mistake. Or its links
    /// cannot all be read.
    pub has_unclear_link: bool,
    pub trade_date: Option<Timestamp>,
    /// It ends before its last tag, so the rest may be yet to be written.
    pub is_cut_off: bool,
    pub reason: Reason,
}

impl Reason {
    pub fn new(code: &str, text: impl Display) -> Self {
        Self { code: code.into(), text: format!("{:.600}", text.to_string()) }
    }

    pub fn other(text: impl Display) -> Self {
        Self::new("OTHR", text)
    }
}

impl Subject {
    pub fn reference(self) -> Reference {
        let (Self::Instruction(reference)
        | Self::Cancellation(reference)
        | Self::Modification(reference)) = self;
        reference
    }
}

impl Request {
    /// One `Document`, alone or within any wrapper, with or without a business header.
    pub fn parse(bytes: &[u8]) -> Result<Self, Refusal> {
        let (text, _, is_damaged) = encoding_rs::UTF_8.decode(bytes);
        let identified = |reason| identity::refusal(&text, reason);
        check_size(bytes, &text).map_err(identified)?;
        let options = ParsingOptions { allow_dtd: false, ..ParsingOptions::default() };
        let tree = Document::parse_with_options(&text, options).map_err(|error| {
            identified(Reason::other(match error {
                roxmltree::Error::DtdDetected => {
                    "it has a DTD, which ISO 20022 does not allow".into()
                }
                error => format!("it is not well-formed XML: {error}"),
            }))
        })?;
        if is_a_copy(&tree) {
            // It speaks for no trade, so it neither holds one back nor is answered.
            let reason = Reason::other("CpyDplct: it is a copy, which is only for information");
            return Err(identity::refusal("", reason));
        }
        if is_damaged {
            let text = "it is neither UTF-8 nor UTF-16 with a byte order mark";
            return Err(identified(Reason::other(text)));
        }
        Self::read(&tree).map_err(identified)
    }

    fn read(tree: &Document) -> Result<Self, Reason> {
        let (name, body) = message(tree)?;
        let version =
            |family| name.strip_prefix(family).and_then(|number: &str| number.parse::<u8>().ok());
        match body.tag_name().name() {
            "SctiesSttlmTxInstr" if version("sese.023.001.") >= Some(9) => {
                Ok(Self::Instruct(SettlementInstruction::read(Fields::of(body)?)?.into()))
            }
            "SctiesTxCxlReq" if version("sese.020.001.") >= Some(6) => {
                Ok(Self::Cancel(CancellationRequest::read(Fields::of(body)?)?))
            }
            "SctiesSttlmCondsModReq" if version("sese.030.001.") >= Some(8) => {
                Ok(Self::Hold(HoldRequest::read(Fields::of(body)?)?))
            }
            _ => Err(Reason::other(format!(
                "it is a `{name:.40}`, and only sese.023.001.09, sese.020.001.06, sese.030.001.08 and their later versions are taken"
            ))),
        }
    }

    pub fn cancellation(&self) -> Option<&CancellationRequest> {
        match self {
            Self::Instruct(_) | Self::Hold(_) => None,
            Self::Cancel(request) => Some(request),
        }
    }

    pub fn subject(&self) -> Subject {
        match self {
            Self::Instruct(instruction) => Subject::Instruction(instruction.reference),
            Self::Cancel(request) => Subject::Cancellation(request.reference),
            Self::Hold(request) => Subject::Modification(request.reference),
        }
    }
}

fn check_size(bytes: &[u8], text: &str) -> Result<(), Reason> {
    if bytes.len() > MAX_BYTES {
        return Err(Reason::other(format!("it has over {} KiB", MAX_BYTES >> 10)));
    }
    let count = |wanted| text.bytes().filter(|&byte| byte == wanted).count();
    if count(b'<') > MAX_TAGS || count(b'=') > MAX_ATTRIBUTES {
        return Err(Reason::other(format!(
            "it has over {MAX_TAGS} tags or {MAX_ATTRIBUTES} attributes"
        )));
    }
    Ok(())
}

/// The name of the message that this element is the `Document` of.
fn name_of<'a>(node: Node<'a, '_>) -> Option<&'a str> {
    node.tag_name().namespace()?.strip_prefix(NAMESPACE).filter(|_| node.has_tag_name("Document"))
}

/// Supplementary data may hold any element, even another message.
fn is_within_a_message(node: Node) -> bool {
    node.ancestors().skip(1).any(|ancestor| name_of(ancestor).is_some())
}

/// By its own header. `Rltd` is that of another message.
fn is_a_copy(tree: &Document) -> bool {
    let marks = tree.descendants().filter(|node| node.has_tag_name("CpyDplct"));
    marks.filter(|mark| mark.text().map(str::trim_ascii) != Some("DUPL")).any(|mark| {
        !is_within_a_message(mark) && !mark.ancestors().any(|node| node.has_tag_name("Rltd"))
    })
}

/// Its name, such as `sese.023.001.11`, and the one element within its `Document`.
fn message<'a>(tree: &'a Document) -> Result<(&'a str, Node<'a, 'a>), Reason> {
    let outermost = tree.descendants().filter_map(|node| Some((name_of(node)?, node)));
    let documents = Vec::from_iter(outermost.filter(|&(_, node)| !is_within_a_message(node)));
    let [(name, document)] = documents[..] else {
        return Err(Reason::other(format!(
            "it has {} `Document`s in a namespace under {NAMESPACE}; put one into each file",
            documents.len()
        )));
    };
    let namespace = document.tag_name().namespace();
    match Vec::from_iter(document.children().filter(Node::is_element))[..] {
        [body] if body.tag_name().namespace() == namespace => Ok((name, body)),
        _ => Err(Reason::other("its `Document` must hold one message")),
    }
}
