//! The export's settings for PostgreSQL, as a URL or as pairs.

#![no_main]

use libfuzzer_sys::fuzz_target;

#[path = "../../crates/export/src/database/options.rs"]
mod options;

fuzz_target!(|input: (bool, &str)| {
    let given = if input.0 { format!("postgres://{}", input.1) } else { input.1.into() };
    let mut settings = given.clone();
    let was_there = options::take(&mut settings, "x").is_some();
    assert_eq!(was_there, settings != given);
    assert_eq!(options::take(&mut settings, "x"), None);
});
