//! Keeps an argument that holds a secret out of errors, when it was given where none belongs.
//!
//! The options that take a secret have types that cannot print it. Any other repeats a value that it refuses, and
//! so does the parser if an option's name or the quotes were forgotten.

use std::{cmp::Reverse, env};

const HIDDEN: &str = "(hidden)";

pub(crate) fn hide(text: &str) -> String {
    let variables =
        env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("TALLYRUN_"));
    let given = env::args_os().chain(variables.map(|(_, value)| value));
    let given = Vec::from_iter(given.map(|word| word.to_string_lossy().into_owned()));
    // The help indents each line of a variable.
    let lines = given.iter().flat_map(|word| value_of(word).lines());
    let mut secrets = Vec::from_iter(lines.filter(|line| holds_one(line)));
    secrets.sort_by_key(|secret| Reverse(secret.len()));
    let text =
        secrets.into_iter().fold(text.to_owned(), |text, secret| text.replace(secret, HIDDEN));
    // A parser of a file quotes what it did not expect.
    let quoted = text
        .split('"')
        .map(|part| if is_url_with_password(part) && !part.contains(": ") { HIDDEN } else { part });
    Vec::from_iter(quoted).join("\"")
}

/// That of `--option=value`, or else the whole word.
fn value_of(word: &str) -> &str {
    word.strip_prefix("--")
        .and_then(|option| option.split_once('='))
        .map_or(word, |(_, value)| value)
}

fn holds_one(value: &str) -> bool {
    let plain = value.to_lowercase().replace(' ', "");
    is_url_with_password(value)
        || ["password=", "pin-value=", "seed=\""].iter().any(|sign| plain.contains(sign))
}

fn is_url_with_password(text: &str) -> bool {
    let user = text.split_once("://").and_then(|(_, rest)| rest.rsplit_once('@'));
    user.is_some_and(|(user, _)| user.contains(':'))
}
