//! A message as a list of paths with their texts, from which each is taken as it is understood.

use roxmltree::Node;
use tallyrun_protocol::{Reference, Side};

use super::Reason;

/// The schemas' longest has half of this.
const LONGEST_PATH: usize = 200;

pub(super) const YES_OR_NO: &[(&str, bool)] =
    &[("true", true), ("false", false), ("1", true), ("0", false)];

pub(super) struct Fields(Vec<Field>);

pub(super) struct Field {
    path: String,
    pub text: String,
    pub currency: Option<String>,
}

impl Fields {
    pub(super) fn of(body: Node) -> Result<Self, Reason> {
        let mut fields = Self(Vec::new());
        fields.add(body, &mut String::new())?;
        Ok(fields)
    }

    fn add(&mut self, element: Node, path: &mut String) -> Result<(), Reason> {
        // A comment may stand in the middle of a number.
        let mut texts = element.children().filter(Node::is_text).filter_map(|node| node.text());
        if element.first_element_child().is_none() {
            let text = String::from_iter(texts).trim_ascii().into();
            let currency = element.attribute("Ccy").map(String::from);
            self.0.push(Field { path: path.clone(), text, currency });
            return Ok(());
        }
        if path.len() > LONGEST_PATH || texts.any(|text| !text.trim_ascii().is_empty()) {
            return Err(Reason::other(format!(
                "{path}: it has text between its elements, or lies too deep"
            )));
        }
        let length = path.len();
        for child in element.children().filter(Node::is_element) {
            // The standard lets it hold anything, and lets a receiver ignore it.
            if length == 0 && child.has_tag_name("SplmtryData") {
                continue;
            }
            path.extend((length > 0).then_some('/'));
            path.push_str(child.tag_name().name());
            if child.tag_name().namespace() != element.tag_name().namespace() {
                return Err(not_honoured(path));
            }
            self.add(child, path)?;
            path.truncate(length);
        }
        Ok(())
    }

    /// Whether anything is at or below this path.
    pub(super) fn has(&self, path: &str) -> bool {
        let mut rests = self.0.iter().filter_map(|field| field.path.strip_prefix(path));
        rests.any(|rest| rest.is_empty() || rest.starts_with('/'))
    }

    pub(super) fn all(&mut self, path: &str) -> Vec<Field> {
        self.0.extract_if(.., |field| field.path == path).collect()
    }

    pub(super) fn field(&mut self, path: &str) -> Result<Option<Field>, Reason> {
        let mut found = self.all(path);
        match &found[..] {
            [_, _, ..] => Err(Reason::other(format!("{path}: it is given twice"))),
            [only] if only.text.is_empty() => Err(Reason::other(format!("{path}: it is empty"))),
            _ => Ok(found.pop()),
        }
    }

    pub(super) fn optional(&mut self, path: &str) -> Result<Option<String>, Reason> {
        Ok(self.field(path)?.map(|field| field.text))
    }

    pub(super) fn required(&mut self, path: &str, code: &str) -> Result<String, Reason> {
        self.optional(path)?.ok_or_else(|| missing(path, code))
    }

    pub(super) fn reference(&mut self, path: &str) -> Result<Option<Reference>, Reason> {
        let parsed = self.optional(path)?.map(|text| text.parse()).transpose();
        parsed.map_err(|error| Reason::new("REFE", format!("{path}: {error}")))
    }

    pub(super) fn code<T: Copy>(
        &mut self,
        path: &str,
        codes: &[(&str, T)],
    ) -> Result<Option<T>, Reason> {
        let Some(text) = self.optional(path)? else { return Ok(None) };
        let found = codes.iter().find(|(code, _)| *code == text);
        found.map(|&(_, meaning)| Some(meaning)).ok_or_else(|| {
            let codes = Vec::from_iter(codes.iter().map(|&(code, _)| code)).join(" or ");
            Reason::other(format!("{path}: `{text:.40}` is not honoured, only {codes}"))
        })
    }

    /// The side, and whether it is against payment.
    pub(super) fn movement(&mut self, parent: &str) -> Result<(Side, bool), Reason> {
        let path = format!("{parent}/SctiesMvmntTp");
        let side = self.code(&path, &[("DELI", Side::Deliver), ("RECE", Side::Receive)])?;
        let side = side.ok_or_else(|| missing(&path, "OTHR"))?;
        let path = format!("{parent}/Pmt");
        let is_paid = self.code(&path, &[("APMT", true), ("FREE", false)])?;
        Ok((side, is_paid.ok_or_else(|| missing(&path, "OTHR"))?))
    }

    /// Refuses whatever has not been taken, unless it is at or below one of these paths.
    pub(super) fn finish(self, remarks: &[&str]) -> Result<(), Reason> {
        let is_remark = |path: &str| {
            let mut rests = remarks.iter().filter_map(|remark| path.strip_prefix(remark));
            rests.any(|rest| rest.is_empty() || rest.starts_with('/'))
        };
        self.0
            .iter()
            .find(|field| !is_remark(&field.path))
            .map_or(Ok(()), |field| Err(not_honoured(&field.path)))
    }

    pub(super) fn skip_below(&mut self, parent: &str) {
        self.0.retain(|field| {
            !field.path.strip_prefix(parent).is_some_and(|rest| rest.starts_with('/'))
        });
    }
}

pub(super) fn missing(path: &str, code: &str) -> Reason {
    Reason::new(code, format!("{path}: it is missing"))
}

fn not_honoured(path: &str) -> Reason {
    Reason::other(format!(
        "{path}: this is not honoured; leave it out if the trade is to settle without it"
    ))
}
