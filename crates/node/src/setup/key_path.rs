//! How an error names the place of a secret key.

use std::{fmt, path::Path};

/// A word of a path is shorter than this, and a key in any spelling is longer.
const LONG_WORD: usize = 24;

/// It is shown only if it surely is a path, since a slip can put the key itself, or a PIN, in its place.
#[derive(Clone, Copy)]
pub(crate) struct KeyPath<'a>(pub &'a Path);

impl fmt::Display for KeyPath<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = self.0.to_string_lossy();
        let is_word =
            |word: &str| word.len() < LONG_WORD && word.chars().all(char::is_alphanumeric);
        let is_plain =
            text.contains(['.', '/']) && text.split(['/', '.', '-', '_', '~']).all(is_word);
        f.write_str(if is_plain || self.0.exists() {
            &text
        } else {
            "(its name is hidden, as it may be a secret)"
        })
    }
}
