//! Where a key is, as a PKCS#11 URI (RFC 7512).

use std::{collections::BTreeSet, path::PathBuf, str::FromStr, time::Duration};

use percent_encoding::percent_decode_str;

/// Long enough for a token that waits for a person's touch.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(20);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(3_600);

/// Such as `pkcs11:token=broker;object=settlement?module-path=/usr/lib/hsm.so&pin-source=file:/run/pin`.
///
/// What is left out matches anything, but exactly one token and one key must match. It has no `Debug`, since it
/// may hold a PIN.
#[derive(Clone, Default)]
pub struct Uri {
    /// The token's label.
    pub token: Option<String>,
    pub manufacturer: Option<String>,
    pub model: Option<String>,
    pub serial: Option<String>,
    pub slot: Option<u64>,
    /// The label of both the private and the public key.
    pub object: Option<String>,
    pub id: Option<Vec<u8>>,
    /// The vendor's library. By default it is that of `TALLYRUN_PKCS11_MODULE`.
    pub module: Option<PathBuf>,
    /// By default it is that of `TALLYRUN_PKCS11_PIN`.
    pub pin: Option<Pin>,
    /// For each call to the token. It is 20 s by default.
    pub timeout: Option<Duration>,
}

#[derive(Clone)]
pub enum Pin {
    Value(String),
    /// The first line of this file.
    File(PathBuf),
}

/// It quotes nothing of the URI, since a slip can put the PIN anywhere in it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("in the PKCS#11 URI, {0}")]
pub struct UriError(&'static str);

impl Uri {
    pub const SCHEME: &str = "pkcs11:";

    pub(crate) fn time_limit(&self) -> Duration {
        self.timeout.unwrap_or(DEFAULT_TIMEOUT).min(LONGEST_TIMEOUT)
    }

    fn set(&mut self, name: &str, value: Vec<u8>) -> Result<(), UriError> {
        if name == "id" {
            self.id = Some(value);
            return Ok(());
        }
        let value = String::from_utf8(value).map_err(|_| UriError("a value is not UTF-8"))?;
        match name {
            "token" => self.token = Some(value),
            "manufacturer" => self.manufacturer = Some(value),
            "model" => self.model = Some(value),
            "serial" => self.serial = Some(value),
            "slot-id" => {
                self.slot = Some(value.parse().map_err(|_| UriError("`slot-id` is no number"))?);
            }
            "object" => self.object = Some(value),
            "type" if value == "private" || value == "public" => {}
            "type" => return Err(UriError("`type` is neither `private` nor `public`")),
            "module-path" => self.module = Some(value.into()),
            "pin-value" | "pin-source" if self.pin.is_some() => {
                return Err(UriError("both `pin-value` and `pin-source` are given"));
            }
            "pin-value" => self.pin = Some(Pin::Value(value)),
            "pin-source" => {
                let path = value.strip_prefix("file://").or(value.strip_prefix("file:"));
                self.pin = Some(Pin::File(path.unwrap_or(&value).into()));
            }
            "timeout" => {
                let time = humantime::parse_duration(&value).ok();
                let time = time.filter(|time| !time.is_zero() && *time <= LONGEST_TIMEOUT);
                self.timeout =
                    Some(time.ok_or(UriError("`timeout` is not a time such as 5s, of up to 1h"))?);
            }
            _ => {
                return Err(UriError(
                    "an attribute is none of token, manufacturer, model, serial, slot-id, object, id, \
                     type, module-path, pin-source, pin-value and timeout",
                ));
            }
        }
        Ok(())
    }
}

impl FromStr for Uri {
    type Err = UriError;

    fn from_str(text: &str) -> Result<Self, UriError> {
        let rest = text.strip_prefix(Self::SCHEME).ok_or(UriError("`pkcs11:` must come first"))?;
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let mut uri = Self::default();
        let mut seen = BTreeSet::new();
        for attribute in path.split(';').chain(query.split('&')).filter(|part| !part.is_empty()) {
            let (name, value) =
                attribute.split_once('=').ok_or(UriError("an attribute has no `=`"))?;
            // As part of a label or a path it would be shown in errors.
            if name != "pin-value" && has_swallowed_a_pin(value) {
                return Err(UriError(
                    "attributes are separated by `;` before the `?`, and by `&` after it; a `=` that \
                     belongs to a value can be written `%3D`",
                ));
            }
            if !seen.insert(name) {
                return Err(UriError("an attribute is given twice"));
            }
            uri.set(name, percent_decode_str(value).collect())?;
        }
        Ok(uri)
    }
}

/// Whether a PIN's attribute follows a wrong separator, or none.
fn has_swallowed_a_pin(value: &str) -> bool {
    value.to_lowercase().rsplit('=').skip(1).any(|before| {
        let word = before.trim_end().rsplit([';', '&', '?', ',', ':', '#', ' ']).next();
        let name = word.unwrap_or_default().replace(['-', '_'], "");
        name == "pin" || name.ends_with("pinvalue") || name.ends_with("pinsource")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_uri_is_read_as_other_tools_print_it() {
        let text = "pkcs11:model=SoftHSM%20v2;token=our%3Bbroker;id=%00%ff;object=k;type=private\
                    ?module-path=/lib/hsm.so&pin-source=file:///run/pin&timeout=2s";
        let uri: Uri = text.parse().unwrap();
        assert_eq!(uri.time_limit(), Duration::from_secs(2));
        assert_eq!(uri.model.unwrap(), "SoftHSM v2");
        assert_eq!(uri.token.unwrap(), "our;broker");
        assert_eq!(uri.id.unwrap(), [0, 255]);
        assert!(matches!(uri.pin, Some(Pin::File(path)) if path.as_os_str() == "/run/pin"));
    }

    #[test]
    fn a_value_may_have_the_letters_pin_before_an_equals_sign() {
        let read = |rest| format!("pkcs11:{rest}").parse::<Uri>().unwrap();
        assert_eq!(read("object=O=Alpine,CN=k").object.unwrap(), "O=Alpine,CN=k");
        assert_eq!(read("object=O=Pine,pinned=1").object.unwrap(), "O=Pine,pinned=1");
        let pin = read("?pin-source=file:/pin/env=prod/k").pin;
        assert!(matches!(pin, Some(Pin::File(path)) if path.as_os_str() == "/pin/env=prod/k"));
        assert!(matches!(read("?pin-value=7,pin==").pin, Some(Pin::Value(it)) if it == "7,pin=="));
    }

    #[test]
    fn a_pin_after_a_wrong_separator_does_not_become_part_of_a_label() {
        for slip in ["&PIN-VALUE", ",pin", " pin ", "pin-value", "/pin_value", "&pin-source"] {
            assert!(format!("pkcs11:token=a{slip}=271828==").parse::<Uri>().is_err(), "{slip}");
        }
    }

    #[test]
    fn what_could_name_another_key_is_refused_without_showing_the_pin() {
        for wrong in
            ["objekt=a", "object=a;object=b", "?pin-value=a&271828=", "271828", "type=cert"]
        {
            let error = format!("pkcs11:{wrong}").parse::<Uri>().err().expect(wrong);
            assert!(!error.to_string().contains("271828"));
        }
    }
}
