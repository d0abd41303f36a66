//! Keeps an argument that holds a secret out of errors, when it was given where none belongs.
//!
//! The options that take a secret have types that cannot print it. Any other repeats a value that it refuses, and
//! so does the parser if an option's name or the quotes were forgotten. The parser of a file repeats what it did not
//! expect there, which may be a PIN.

use std::{cmp::Reverse, env, fs};

const HIDDEN: &str = "(hidden)";
/// No token takes a longer PIN.
const MAX_PIN_BYTES: u64 = 256;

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
    let text = Vec::from_iter(quoted).join("\"");
    let pins = Vec::from_iter(given.iter().filter_map(|word| pin_in(value_of(word))));
    let begins_a_pin = |part: &str| {
        !part.is_empty() && pins.iter().any(|pin| pin.starts_with(&part.to_lowercase()))
    };
    Vec::from_iter(text.split('`').map(|part| if begins_a_pin(part) { HIDDEN } else { part }))
        .join("`")
}

/// The file's text in lower case, if that is one short line, and neither a table's header nor JSON.
fn pin_in(path: &str) -> Option<String> {
    fs::metadata(path).ok().filter(|file| file.is_file() && file.len() <= MAX_PIN_BYTES)?;
    let text = fs::read_to_string(path).ok()?.trim().to_lowercase();
    (!text.contains(['\n', ',']) && !text.starts_with('{')).then_some(text)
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
        || ["password=", "passwd=", "pwd=", "pin-value=", "seed=\""]
            .iter()
            .any(|sign| plain.contains(sign))
}

fn is_url_with_password(text: &str) -> bool {
    let user = text.split_once("://").and_then(|(_, rest)| rest.rsplit_once('@'));
    user.is_some_and(|(user, _)| user.contains(':'))
}
