//! Finds a password where libpq would, so that it need not be on a command line.

use std::{env, fs, os::unix::fs::PermissionsExt, path::PathBuf};

use tokio_postgres::{Config, config::Host};

use super::protection::variable;

/// It is read for each connection, since some hosted databases replace their passwords every few minutes.
pub(super) fn find(config: &Config) -> Option<String> {
    variable("PGPASSWORD").or_else(|| {
        let usual = || Some(env::home_dir()?.join(".pgpass"));
        let path = variable("PGPASSFILE").map(PathBuf::from).or_else(usual)?;
        let is_private = fs::metadata(&path).ok()?.permissions().mode() & 0o077 == 0;
        let text = fs::read_to_string(path).ok().filter(|_| is_private)?;
        text.lines().find_map(|line| in_line(line, config))
    })
}

pub(super) fn in_line(line: &str, config: &Config) -> Option<String> {
    let [host, port, database, user, password, ..] = &fields(line)[..] else { return None };
    let fits = |field: &str, value: Option<&str>| field == "*" || Some(field) == value;
    let own_user = config.get_user().map(String::from).or_else(|| variable("USER"));
    let ports = config.get_ports();
    let names_server = |(place, server): (usize, &Host)| {
        let name = if let Host::Tcp(name) = server { name } else { "localhost" };
        let own_port = ports.get(place).or(ports.first()).unwrap_or(&5432);
        fits(host, Some(name)) && fits(port, Some(&own_port.to_string()))
    };
    let is_ours = config.get_hosts().iter().enumerate().any(names_server)
        && fits(database, config.get_dbname().or(own_user.as_deref()))
        && fits(user, own_user.as_deref());
    is_ours.then(|| password.clone())
}

fn fields(line: &str) -> Vec<String> {
    let mut fields = Vec::new();
    let mut field = String::new();
    let mut characters = line.chars();
    while let Some(character) = characters.next() {
        match character {
            ':' => fields.push(std::mem::take(&mut field)),
            '\\' => field.push(characters.next().unwrap_or('\\')),
            _ => field.push(character),
        }
    }
    fields.push(field);
    fields
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_gives_its_password_only_for_its_own_server_database_and_user() {
        let config = "postgresql://ann@db:6432/books".parse().unwrap();
        for (line, password) in [
            (r"db:6432:books:ann:a\:b\\", Some(r"a:b\")),
            ("*:*:*:*:word", Some("word")),
            ("#*:*:*:*:word", None),
            ("other:*:*:*:word", None),
            ("*:5432:*:*:word", None),
            ("*:*:other:*:word", None),
            ("*:*:*:bob:word", None),
            ("*:*:*:*", None),
        ] {
            assert_eq!(in_line(line, &config).as_deref(), password, "{line}");
        }
    }
}
