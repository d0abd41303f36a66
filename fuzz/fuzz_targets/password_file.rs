//! A line of `.pgpass` gives back the password that was written into it, and only for its own server and user.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tokio_postgres::Config;

#[expect(dead_code, reason = "the lines come from no file")]
#[path = "../../crates/export/src/database/password.rs"]
mod password;

fuzz_target!(|input: ([&str; 3], u16, [Option<&str>; 4], &str)| {
    let ([host, database, user], port, others, secret) = input;
    let mut config = Config::new();
    config.host(host).port(port).dbname(database).user(user);
    if let Some(found) = password::in_line(secret.as_bytes(), &config) {
        assert!(found.len() + 4 <= secret.len());
    }

    let port = port.to_string();
    let ours = [if host.starts_with('/') { "localhost" } else { host }, &port, database, user];
    let mut fields =
        Vec::from_iter(others.iter().zip(ours).map(|(other, own)| other.unwrap_or(own)));
    // A socket's folder can also be named as it is.
    let mut compared = fields.iter().zip(ours).skip(usize::from(fields[0] == host));
    let is_ours = compared.all(|(&field, own)| field == own || field == "*");
    fields.push(secret);
    let escaped = fields.iter().map(|field| field.replace('\\', r"\\").replace(':', r"\:"));
    let line = Vec::from_iter(escaped).join(":");
    assert_eq!(
        password::in_line(line.as_bytes(), &config).as_deref(),
        is_ours.then_some(secret.as_bytes())
    );
});
