//! Each of libpq's options, from the URL or else from its variable. The driver knows few of them, and no variable.
//!
//! A wish that is passed over sends the books elsewhere, or in the clear. So each is honoured or refused.

use std::{collections::BTreeMap, env, str::FromStr};

use super::syntax;
use crate::Error;

#[derive(Clone, Copy)]
enum Support {
    Honoured,
    /// No value changes where or how safely the books arrive.
    Immaterial,
    /// Any other value is refused.
    Only(&'static [&'static str]),
    /// It is refused where it would apply, which [`super::protection`] knows.
    Depends,
}

use Support::{Depends, Honoured, Immaterial, Only};

/// Those of PostgreSQL 18, each with its variable if it has one.
const OPTIONS: &[(&str, Option<&str>, Support)] = &[
    ("host", Some("PGHOST"), Honoured),
    ("hostaddr", Some("PGHOSTADDR"), Honoured),
    ("port", Some("PGPORT"), Honoured),
    ("dbname", Some("PGDATABASE"), Honoured),
    ("user", Some("PGUSER"), Honoured),
    ("password", Some("PGPASSWORD"), Honoured),
    ("passfile", Some("PGPASSFILE"), Honoured),
    ("options", Some("PGOPTIONS"), Honoured),
    ("application_name", Some("PGAPPNAME"), Honoured),
    ("fallback_application_name", None, Honoured),
    ("connect_timeout", Some("PGCONNECT_TIMEOUT"), Honoured),
    ("keepalives", None, Honoured),
    ("keepalives_idle", None, Honoured),
    ("keepalives_interval", None, Honoured),
    ("keepalives_count", None, Honoured),
    ("tcp_user_timeout", None, Honoured),
    ("target_session_attrs", Some("PGTARGETSESSIONATTRS"), Honoured),
    ("load_balance_hosts", Some("PGLOADBALANCEHOSTS"), Honoured),
    ("channel_binding", Some("PGCHANNELBINDING"), Honoured),
    ("sslmode", Some("PGSSLMODE"), Honoured),
    ("sslnegotiation", Some("PGSSLNEGOTIATION"), Honoured),
    ("sslrootcert", Some("PGSSLROOTCERT"), Honoured),
    ("sslsni", Some("PGSSLSNI"), Honoured),
    ("ssl_min_protocol_version", Some("PGSSLMINPROTOCOLVERSION"), Honoured),
    ("ssl_max_protocol_version", Some("PGSSLMAXPROTOCOLVERSION"), Honoured),
    ("sslcert", Some("PGSSLCERT"), Depends),
    ("sslkey", Some("PGSSLKEY"), Depends),
    ("sslcrl", Some("PGSSLCRL"), Depends),
    ("sslcrldir", Some("PGSSLCRLDIR"), Depends),
    ("requirepeer", Some("PGREQUIREPEER"), Depends),
    ("sslcertmode", Some("PGSSLCERTMODE"), Only(&["disable", "allow"])),
    ("gssencmode", Some("PGGSSENCMODE"), Only(&["disable", "prefer"])),
    ("min_protocol_version", Some("PGMINPROTOCOLVERSION"), Only(&["3.0"])),
    ("replication", None, Only(&["0", "false", "no", "off"])),
    ("service", Some("PGSERVICE"), Only(&[])),
    ("require_auth", Some("PGREQUIREAUTH"), Only(&[])),
    ("sslpassword", None, Only(&[])),
    ("sslkeylogfile", None, Only(&[])),
    ("scram_client_key", None, Only(&[])),
    ("scram_server_key", None, Only(&[])),
    ("oauth_issuer", None, Only(&[])),
    ("oauth_client_id", None, Only(&[])),
    ("oauth_client_secret", None, Only(&[])),
    ("oauth_scope", None, Only(&[])),
    ("client_encoding", Some("PGCLIENTENCODING"), Immaterial),
    ("max_protocol_version", Some("PGMAXPROTOCOLVERSION"), Immaterial),
    ("sslcompression", Some("PGSSLCOMPRESSION"), Immaterial),
    ("krbsrvname", Some("PGKRBSRVNAME"), Immaterial),
    ("gsslib", Some("PGGSSLIB"), Immaterial),
    ("gssdelegation", Some("PGGSSDELEGATION"), Immaterial),
];

pub(super) struct Options(BTreeMap<&'static str, Setting>);

pub(super) struct Setting {
    /// The option or the variable that gave it.
    pub source: &'static str,
    pub value: String,
}

impl Options {
    pub(super) fn read(url: &str) -> Result<Self, Error> {
        let mut given = BTreeMap::new();
        for (name, value) in syntax::parse(url).map_err(|flaw| Error::Url(flaw.into()))? {
            let (name, value) = match (name.as_str(), value.as_str()) {
                ("ssl", "true") | ("requiressl", "1") => ("sslmode", "require"),
                ("requiressl", "0") => ("sslmode", "prefer"),
                ("keepalives_retries", count) => ("keepalives_count", count),
                other => other,
            };
            given.insert(name.to_owned(), value.to_owned());
        }
        let mut options = BTreeMap::new();
        for &(name, its_variable, support) in OPTIONS {
            let stated = given.remove(name).map(|value| Setting { source: name, value });
            let setting = stated.or_else(|| Setting::of_variable(its_variable?));
            let Some(setting) = setting.filter(|it| !it.value.is_empty()) else { continue };
            // Errors repeat some values, and so does the server's log.
            if name != "password" && has_swallowed_a_password(&setting.value) {
                return Err(Error::Url("has a password within another of its parts".into()));
            }
            if matches!(support, Only(values) if !values.contains(&setting.value.as_str())) {
                return Err(setting.refusal());
            }
            options.insert(name, setting);
        }
        if !given.is_empty() {
            return Err(Error::Url("has an unknown option".into()));
        }
        Ok(Self(options))
    }

    pub(super) fn get(&self, name: &str) -> Option<&Setting> {
        debug_assert!(OPTIONS.iter().any(|&(known, ..)| known == name));
        self.0.get(name)
    }

    pub(super) fn text(&self, name: &str) -> Option<&str> {
        Some(&self.get(name)?.value)
    }

    pub(super) fn number(&self, name: &str) -> Result<Option<u32>, Error> {
        let Some(setting) = self.get(name) else { return Ok(None) };
        let number: i32 = setting.value.trim().parse().map_err(|_| setting.invalid("a number"))?;
        Ok(Some(number.max(0).cast_unsigned()))
    }

    /// One item for each server, of which an empty one asks for the default.
    pub(super) fn list<T: FromStr>(&self, name: &str, what: &str) -> Result<Vec<Option<T>>, Error> {
        let Some(setting) = self.get(name) else { return Ok(Vec::new()) };
        let parse = |item: &str| (!item.is_empty()).then(|| item.parse()).transpose();
        let items = setting.value.split(',').map(str::trim).map(parse);
        items.collect::<Result<_, _>>().map_err(|_| setting.invalid(what))
    }

    pub(super) fn choice<T: Copy>(
        &self,
        name: &str,
        choices: &[(&str, T)],
    ) -> Result<Option<T>, Error> {
        self.get(name).map(|setting| setting.among(choices)).transpose()
    }

    /// Fails if it is set.
    pub(super) fn refuse(&self, name: &str) -> Result<(), Error> {
        self.get(name).map_or(Ok(()), |setting| Err(setting.refusal()))
    }
}

impl Setting {
    pub(super) fn of_variable(source: &'static str) -> Option<Self> {
        let value = env::var_os(source).filter(|value| !value.is_empty())?;
        Some(Self { source, value: value.to_string_lossy().into_owned() })
    }

    pub(super) fn among<T: Copy>(&self, choices: &[(&str, T)]) -> Result<T, Error> {
        let found = choices.iter().find(|(name, _)| name.eq_ignore_ascii_case(&self.value));
        found.map(|&(_, choice)| choice).ok_or_else(|| {
            let names = Vec::from_iter(choices.iter().map(|&(name, _)| name));
            self.invalid(&format!("one of {}", names.join(", ")))
        })
    }

    /// It does not quote the value, into which a wrong separator can put a password.
    pub(super) fn invalid(&self, expected: &str) -> Error {
        Error::Setting(format!("{} has an invalid value; set it to {expected}", self.source))
    }

    fn refusal(&self) -> Error {
        Error::Setting(format!(
            "{} is set, and the export cannot do what it asks; unset it, and see \"Connecting\" in \
             docs/connect/export.md for what to use instead",
            self.source
        ))
    }
}

fn has_swallowed_a_password(name: &str) -> bool {
    let name = name.to_lowercase();
    let mut words = name.split_inclusive(|it: char| !it.is_alphanumeric() && !"._".contains(it));
    name.contains("password=")
        || name.contains("://")
        || words.any(|word| ["pwd=", "pass=", "passwd="].contains(&word))
}
