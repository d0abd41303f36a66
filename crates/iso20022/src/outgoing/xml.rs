//! Writes a message by the paths of its elements. All text is escaped here, so none can become markup.

use std::fmt::Display;

use quick_xml::{
    Writer,
    events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event},
};
use tallyrun_protocol::{Digest, Reference, Side, Timestamp};

pub struct Message {
    /// Such as `sese.024`.
    pub kind: &'static str,
    pub bytes: Vec<u8>,
}

pub(super) struct Xml(Writer<Vec<u8>>);

impl Message {
    /// `name` is such as `sese.024.001.12`.
    pub(super) fn new(name: &'static str, root: &str, content: impl FnOnce(&mut Xml)) -> Self {
        let mut xml = Xml(Writer::new_with_indent(Vec::with_capacity(2_048), ' ', 2));
        xml.put(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)));
        let namespace = format!("urn:iso:std:iso:20022:tech:xsd:{name}");
        xml.put(Event::Start(
            BytesStart::new("Document").with_attributes([("xmlns", &*namespace)]),
        ));
        xml.within(root, content);
        xml.put(Event::End(BytesEnd::new("Document")));
        let mut bytes = xml.0.into_inner();
        bytes.push(b'\n');
        Self { kind: &name[..8], bytes }
    }
}

impl Xml {
    fn put(&mut self, event: Event) {
        self.0.write_event(event).expect("a vector takes any bytes");
    }

    pub(super) fn within(&mut self, path: &str, content: impl FnOnce(&mut Self)) {
        path.split('/').for_each(|name| self.put(Event::Start(BytesStart::new(name))));
        content(self);
        path.rsplit('/').for_each(|name| self.put(Event::End(BytesEnd::new(name))));
    }

    pub(super) fn text(&mut self, path: &str, text: impl Display) {
        self.within(path, |xml| xml.put(Event::Text(BytesText::new(&text.to_string()))));
    }

    pub(super) fn optional(&mut self, path: &str, text: Option<impl Display>) {
        if let Some(text) = text {
            self.text(path, text);
        }
    }

    pub(super) fn amount(&mut self, currency: &str, digits: &str) {
        self.put(Event::Start(BytesStart::new("Amt").with_attributes([("Ccy", currency)])));
        self.put(Event::Text(BytesText::new(digits)));
        self.put(Event::End(BytesEnd::new("Amt")));
    }

    pub(super) fn reference(&mut self, path: &str, reference: Option<Reference>) {
        self.text(
            path,
            reference
                .as_ref()
                .map(Reference::as_str)
                .filter(|text| !text.is_empty())
                .unwrap_or("NONREF"),
        );
    }

    /// An id has 35 characters, which is room for half of a hash.
    pub(super) fn obligation(&mut self, id: Option<Digest>) {
        self.optional("MktInfrstrctrTxId", id.map(|id| id.to_string()[..32].to_owned()));
    }

    pub(super) fn movement(&mut self, side: Side, is_against_payment: bool) {
        self.text("SctiesMvmntTp", if side == Side::Deliver { "DELI" } else { "RECE" });
        self.text("Pmt", if is_against_payment { "APMT" } else { "FREE" });
    }
}

pub(super) fn show(time: Timestamp) -> String {
    let ms = i64::try_from(time.0).unwrap_or(i64::MAX);
    format!("{:.3}", jiff::Timestamp::from_millisecond(ms).unwrap_or(jiff::Timestamp::MAX))
}
