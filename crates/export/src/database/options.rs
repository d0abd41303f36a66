//! The options of libpq that the driver's parser does not know.

use percent_encoding::percent_decode_str;

/// Removes an option from a URL or from `key=value` pairs, and returns its last value.
pub(super) fn take(settings: &mut String, name: &str) -> Option<String> {
    let is_url = ["postgresql://", "postgres://"].iter().any(|scheme| settings.starts_with(scheme));
    let (rest, value) =
        if is_url { from_url(settings, name)? } else { from_pairs(settings, name)? };
    *settings = rest;
    take(settings, name).or(Some(value))
}

fn from_url(url: &str, name: &str) -> Option<(String, String)> {
    // A password may have a question mark.
    let host = url.find('@').unwrap_or(0);
    let (base, query) = url.split_at(host + url[host..].find('?')? + 1);
    let mut options = Vec::from_iter(query.split('&'));
    let place = options.iter().position(|option| option.split('=').next() == Some(name))?;
    let (_, escaped) = options.remove(place).split_once('=')?;
    let value = percent_decode_str(escaped).decode_utf8_lossy();
    Some((format!("{base}{}", options.join("&")), value.into()))
}

fn from_pairs(pairs: &str, name: &str) -> Option<(String, String)> {
    let mut rest = pairs;
    loop {
        let (key, after) = rest.split_once('=')?;
        let (value, after) = first_value(after.trim_start())?;
        if key.trim() == name {
            return Some((format!("{} {after}", &pairs[..pairs.len() - rest.len()]), value));
        }
        rest = after;
    }
}

/// With what follows it.
fn first_value(text: &str) -> Option<(String, &str)> {
    let quoted = text.strip_prefix('\'');
    let mut characters = quoted.unwrap_or(text).chars();
    let mut value = String::new();
    loop {
        match (characters.next(), quoted) {
            (None, Some(_)) => return None,
            (None, None) | (Some('\''), Some(_)) => break,
            (Some(space), None) if space.is_whitespace() => break,
            (Some('\\'), _) => value.extend(characters.next()),
            (Some(character), _) => value.push(character),
        }
    }
    Some((value, characters.as_str()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_option_is_taken_out_and_nothing_that_only_looks_like_it() {
        for (given, value, left) in [
            ("postgres://h/d?a=1&x=b%2Fc&e=2", Some("b/c"), "postgres://h/d?a=1&e=2"),
            ("postgres://h/d?x=1&x=2", Some("2"), "postgres://h/d?"),
            ("postgres://u:?x=1@h/d", None, "postgres://u:?x=1@h/d"),
            (r"a=1 x = 'b \' c' e=2", Some("b ' c"), "a=1   e=2"),
            ("password='a x=1' xx=2", None, "password='a x=1' xx=2"),
            ("x='open", None, "x='open"),
        ] {
            let mut settings = given.to_owned();
            assert_eq!((take(&mut settings, "x").as_deref(), &*settings), (value, left));
        }
    }
}
