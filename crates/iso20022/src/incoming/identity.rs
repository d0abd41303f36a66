//! Which trade a refused file speaks of.
//!
//! A correction holds its original back even if it is refused itself. So its `TxId` and links are read apart from the
//! rest, as a stream, from any text and as far as that can be read.

use quick_xml::{Reader, errors::Error, escape::resolve_xml_entity, events::Event};
use tallyrun_protocol::{Reference, Timestamp};

use super::{Reason, Refusal, Subject, instruction::midnight};

const INSTRUCTION: &str = "SctiesSttlmTxInstr";
const CANCELLATION: &str = "SctiesTxCxlReq";
const MODIFICATION: &str = "SctiesSttlmCondsModReq";
/// No message within the limit on tags has more.
const MOST_LINKS: usize = super::MAX_TAGS / 2;

#[derive(Default)]
struct Scan {
    /// The elements that are open, each with its text so far.
    open: Vec<(String, String)>,
    /// How many of them lie around the message's own elements, while one is being read.
    body_depth: Option<usize>,
    subjects: Vec<Option<Subject>>,
    trade_date: Option<Timestamp>,
    earlier: Vec<Reference>,
    /// The `TxId`s and the positions of the `Lnkgs` that is being read.
    linked: Vec<Reference>,
    has_position: bool,
    has_unclear_link: bool,
}

pub(super) fn refusal(text: &str, reason: Reason) -> Refusal {
    let mut reader = Reader::from_str(text);
    reader.config_mut().expand_empty_elements = true;
    reader.config_mut().allow_dangling_amp = true;
    let mut scan = Scan::default();
    let mut has_passed_the_links = false;
    let is_cut_off = loop {
        match reader.read_event() {
            Ok(Event::Start(element)) => {
                scan.enter(element.local_name().as_ref());
                has_passed_the_links |= scan.path() == [INSTRUCTION, "TradDtls"];
            }
            Ok(Event::End(_)) => scan.leave(),
            Ok(Event::Text(text)) => scan.add(&text.xml10_content()),
            Ok(Event::CData(text)) => scan.add(&text.xml10_content()),
            Ok(Event::GeneralRef(name)) => match name.resolve_char_ref() {
                Ok(Some(character)) => scan.add(character.encode_utf8(&mut [0; 4])),
                // No reference can have a control character.
                _ => scan.add(resolve_xml_entity(&name.xml10_content()).unwrap_or("\0")),
            },
            Ok(Event::Eof) => break !scan.open.is_empty(),
            Ok(_) => {}
            Err(error) => break matches!(error, Error::Syntax(_)),
        }
    };
    let subject = match scan.subjects[..] {
        [only] => only,
        _ => None,
    };
    let may_have_more_links =
        scan.body_depth.is_some() && !has_passed_the_links || scan.earlier.len() > MOST_LINKS;
    scan.earlier.truncate(MOST_LINKS);
    Refusal {
        subject,
        earlier: scan.earlier.into(),
        has_unclear_link: scan.has_unclear_link || may_have_more_links,
        trade_date: scan.trade_date,
        is_cut_off,
        reason,
    }
}

impl Scan {
    fn enter(&mut self, name: &str) {
        let is_in_a_document = self.open.last().is_some_and(|(parent, _)| parent == "Document");
        if self.body_depth.is_none()
            && is_in_a_document
            && [INSTRUCTION, CANCELLATION, MODIFICATION].contains(&name)
        {
            self.body_depth = Some(self.open.len());
        }
        self.open.push((name.into(), String::new()));
    }

    fn add(&mut self, more: &str) {
        if let Some((_, text)) = self.open.last_mut() {
            text.push_str(more);
        }
    }

    /// From the message's own element on. It is cut short where it is longer than any that is looked for.
    fn path(&self) -> Vec<&str> {
        let within = self.open.iter().skip(self.body_depth.unwrap_or(usize::MAX));
        within.take(6).map(|(name, _)| name.as_str()).collect()
    }

    fn leave(&mut self) {
        let text = self.open.last().map_or("", |(_, text)| text.trim_ascii());
        let reference = text.parse::<Reference>().ok().filter(|_| !text.is_empty());
        match self.path()[..] {
            [INSTRUCTION, "TxId"] => self.subjects.push(reference.map(Subject::Instruction)),
            [CANCELLATION, "AcctOwnrTxId", "SctiesSttlmTxId", "TxId"] => {
                self.subjects.push(reference.map(Subject::Cancellation));
            }
            [MODIFICATION, "ReqDtls", "Ref", "AcctOwnrTxId"] => {
                self.subjects.push(reference.map(Subject::Modification));
            }
            [INSTRUCTION, "TradDtls", "TradDt", "Dt", _] => {
                self.trade_date = text.get(..10).and_then(midnight);
            }
            [INSTRUCTION, "Lnkgs", "Ref", "SctiesSttlmTxId"] if text != "NONREF" => {
                self.linked.extend(reference);
            }
            [INSTRUCTION, "Lnkgs", "PrcgPos", form] => {
                self.has_position |= (form, text) != ("Cd", "INFO");
            }
            [INSTRUCTION, "Lnkgs"] => {
                let linked = std::mem::take(&mut self.linked);
                // One that is to settle with another, or after it, may be a trade of its own.
                if std::mem::take(&mut self.has_position) {
                    self.has_unclear_link |= !linked.is_empty();
                } else {
                    self.earlier.extend(linked);
                }
            }
            [_] => self.body_depth = None,
            _ => {}
        }
        self.open.pop();
    }
}
