//! The export's settings for PostgreSQL, as a URL or as pairs.

#![no_main]

use libfuzzer_sys::fuzz_target;

#[path = "../../crates/export/src/database/syntax.rs"]
mod syntax;

fuzz_target!(|text: &str| {
    syntax::parse(text).ok();
    syntax::parse(&format!("postgres://{text}")).ok();

    // No value reaches beyond its own option.
    let expected = Ok(vec![("host".into(), "h".into()), ("x".into(), text.into())]);
    let escaped = text.replace('%', "%25").replace('&', "%26");
    assert_eq!(syntax::parse(&format!("postgres://h/?x={escaped}")), expected);
    let quoted = text.replace('\\', r"\\").replace('\'', r"\'");
    assert_eq!(syntax::parse(&format!("host=h x='{quoted}'")), expected);
});
