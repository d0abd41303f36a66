//! libpq's two ways to write options: a URL, and `key=value` pairs. The driver reads a URL differently.

use percent_encoding::percent_decode_str;

/// What is wrong, without a word of the text.
type Flaw = &'static str;
type Pairs = Vec<(String, String)>;

const MALFORMED: Flaw = "is malformed";
const AMBIGUOUS: Flaw =
    "can be read in two ways; within its parts, write @ as %40, / as %2F and ? as %3F";

/// In their order. Of two with one name, the later counts.
pub(super) fn parse(text: &str) -> Result<Pairs, Flaw> {
    match ["postgresql://", "postgres://"].iter().find_map(|scheme| text.strip_prefix(scheme)) {
        Some(url) => from_url(url),
        None => from_pairs(text).ok_or(MALFORMED),
    }
}

fn from_url(url: &str) -> Result<Pairs, Flaw> {
    let (login, rest) =
        url.split_once('@').filter(|(login, _)| !login.contains('/')).unwrap_or(("", url));
    let (user, password) = split(login, ':');
    let (place, query) = split(rest, '?');
    if place.contains('@') || split(login, '?').1.contains('=') {
        return Err(AMBIGUOUS);
    }
    let (servers, database) = split(place, '/');
    let servers = servers.split(',').map(host_and_port);
    let (hosts, ports): (Vec<_>, Vec<_>) = servers.collect::<Option<_>>().ok_or(MALFORMED)?;
    let (hosts, ports) = (hosts.join(","), ports.join(","));
    let parts = [
        ("user", user),
        ("password", password),
        ("host", &hosts),
        ("port", &ports),
        ("dbname", database),
    ];
    let parts = parts.into_iter().filter(|(_, value)| !value.is_empty()).map(Some);
    let options = query.split_terminator('&').map(|option| option.split_once('='));
    let decode = |text| Some(percent_decode_str(text).decode_utf8().ok()?.into_owned());
    let pairs = parts
        .chain(options)
        .map(|pair| pair.and_then(|(name, value)| decode(name).zip(decode(value))));
    pairs.collect::<Option<_>>().ok_or(MALFORMED)
}

fn split(text: &str, separator: char) -> (&str, &str) {
    text.split_once(separator).unwrap_or((text, ""))
}

fn host_and_port(server: &str) -> Option<(&str, &str)> {
    let Some(bracketed) = server.strip_prefix('[') else { return Some(split(server, ':')) };
    let (address, rest) = bracketed.split_once(']')?;
    let (between, port) = split(rest, ':');
    between.is_empty().then_some((address, port))
}

fn from_pairs(mut rest: &str) -> Option<Pairs> {
    let mut pairs = Vec::new();
    while !rest.trim().is_empty() {
        let (name, after) = rest.split_once('=')?;
        let (value, after) = first_value(after.trim_start())?;
        pairs.push((name.trim().into(), value));
        rest = after;
    }
    Some(pairs)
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
    fn both_forms_are_read_as_libpq_reads_them() {
        for (given, expected) in [
            ("postgres://h/d?x=b%2Fc&x=2", "host=h|dbname=d|x=b/c|x=2"),
            ("postgres://u:p?:@h:1", "user=u|password=p?:|host=h|port=1"),
            ("postgres://h/d?user=ann@corp", "host=h|dbname=d|user=ann@corp"),
            ("postgresql://[::1]:1,two,%2Frun", "host=::1,two,/run|port=1,,"),
            ("postgresql:///?host=a,b", "host=a,b"),
            (r"a=1 x = 'b \' c' e=''", "a=1|x=b ' c|e="),
        ] {
            let pairs =
                parse(given).unwrap().into_iter().map(|(name, value)| format!("{name}={value}"));
            assert_eq!(Vec::from_iter(pairs).join("|"), expected);
        }
    }

    #[test]
    fn what_could_send_a_password_or_the_books_elsewhere_is_refused() {
        for url in ["u:1/2@h/d", "u:p@ss@h/d", "h:1?sslmode=require&user=ann@corp"] {
            assert_eq!(parse(&format!("postgres://{url}")), Err(AMBIGUOUS));
        }
        for text in ["x='open", "x=1 y", "postgres://[::1", "postgres://h?x"] {
            assert_eq!(parse(text), Err(MALFORMED));
        }
    }
}
