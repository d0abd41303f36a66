//! Makes text from others fit for a terminal or a log.

/// Escapes whatever could begin a line, move the cursor or turn text around. The escapes are those
/// of JSON, so a line of JSON means the same afterwards.
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for char in text.chars() {
        if matches!(char, ' '..='~') || char.escape_debug().len() == 1 {
            shown.push(char);
        } else {
            shown
                .extend(char.encode_utf16(&mut [0; 2]).iter().map(|unit| format!("\\u{unit:04x}")));
        }
    }
    shown
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn letters_stay_and_what_steers_a_terminal_is_escaped() {
        assert_eq!(
            printable("Jörg \"\\\n\u{1b}\u{9b}\u{202e}"),
            r#"Jörg "\\u000a\u001b\u009b\u202e"#
        );
    }
}
