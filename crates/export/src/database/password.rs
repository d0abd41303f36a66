//! Finds a password where libpq would, so that it need not be on a command line.

use std::{
    env, fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use tokio_postgres::{Config, config::Host};

/// It is read for each connection, since some hosted databases replace their passwords every few minutes.
pub(super) fn find(file: Option<&Path>, config: &Config) -> Option<Vec<u8>> {
    let path = file.map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".pgpass")))?;
    let is_private = fs::metadata(&path).ok()?.permissions().mode() & 0o077 == 0;
    let bytes = fs::read(path).ok().filter(|_| is_private)?;
    bytes.split(|byte| b"\r\n".contains(byte)).find_map(|line| in_line(line, config))
}

/// `config` names one server. The line may be in any encoding.
pub(super) fn in_line(line: &[u8], config: &Config) -> Option<Vec<u8>> {
    let [host, port, database, user, password, ..] = &fields(line)[..] else { return None };
    let fits = |field: &[u8], value: Option<&str>| {
        field == b"*" || Some(field) == value.map(str::as_bytes)
    };
    let own_user = config.get_user().map(String::from).or_else(|| whoami::username().ok());
    let names_host = match config.get_hosts().first()? {
        Host::Tcp(name) => fits(host, Some(name)),
        Host::Unix(folder) => host == b"localhost" || fits(host, folder.to_str()),
    };
    let is_ours = names_host
        && fits(port, Some(&config.get_ports().first()?.to_string()))
        && fits(database, config.get_dbname().or(own_user.as_deref()))
        && fits(user, own_user.as_deref());
    is_ours.then(|| password.clone())
}

fn fields(line: &[u8]) -> Vec<Vec<u8>> {
    let mut fields = Vec::new();
    let mut field = Vec::new();
    let mut bytes = line.iter().copied();
    while let Some(byte) = bytes.next() {
        match byte {
            b':' => fields.push(std::mem::take(&mut field)),
            b'\\' => field.push(bytes.next().unwrap_or(b'\\')),
            _ => field.push(byte),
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
            assert_eq!(
                in_line(line.as_bytes(), &config).as_deref(),
                password.map(str::as_bytes),
                "{line}"
            );
        }
    }
}
