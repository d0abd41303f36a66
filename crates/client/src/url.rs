//! A URL that may hold a password.

use std::fmt;

use http::Uri;
use serde::Deserialize;

/// That of a validator or a proxy, as it was given. It is printed without its user, its password and its query,
/// and not at all if it is malformed, since a slip can put the password anywhere.
#[derive(Clone, Deserialize)]
pub struct Url(String);

impl Url {
    /// With the password.
    pub fn reveal(&self) -> &str {
        &self.0
    }

    pub(crate) fn parse(&self) -> Option<Uri> {
        let uri: Uri = self.0.parse().ok()?;
        let authority = uri.authority()?;
        // A `/`, `?` or `#` in a password ends the authority, and makes a host and a port of what came before.
        let is_whole = authority.as_str().matches('@').count() == self.0.matches('@').count();
        let port = host_and_port(&uri).strip_prefix(authority.host())?;
        (is_whole && (matches!(port, "" | ":") || authority.port().is_some())).then_some(uri)
    }

    /// As it is printed, unless it is malformed. A pass names a validator by this.
    pub fn public(&self) -> Option<String> {
        let uri = self.parse()?;
        let path = uri.path().trim_end_matches('/');
        Some(format!("{}://{}{path}", uri.scheme_str()?, host_and_port(&uri)))
    }
}

fn host_and_port(uri: &Uri) -> &str {
    uri.authority().and_then(|authority| authority.as_str().rsplit('@').next()).unwrap_or_default()
}

impl From<String> for Url {
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.public().as_deref().unwrap_or("(a malformed URL)"))
    }
}

impl fmt::Debug for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_surely_no_password_is_public() {
        for (given, public) in [
            ("https://ann:word@host:8640/api/?token=word", Some("https://host:8640/api")),
            ("http://ann:wo@rd@[::1]", Some("http://[::1]")),
            ("http://ann:1234/word@host", None),
            ("http://ann:1234#word@host", None),
            ("http://ann:word", None),
            ("ann:word@host", None),
        ] {
            assert_eq!(Url::from(given.to_owned()).public().as_deref(), public, "{given}");
        }
    }
}
