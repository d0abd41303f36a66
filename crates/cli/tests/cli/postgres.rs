//! A real PostgreSQL server of a test's own, so that the test can crash it.

use std::{
    fs,
    os::unix::{fs::chown, process::CommandExt},
    process::Command,
};

use tempfile::TempDir;

pub(crate) struct Postgres {
    folder: TempDir,
    /// The server refuses to run as root.
    user: Option<u32>,
}

impl Postgres {
    pub(crate) fn new() -> Self {
        let user = rustix::process::geteuid().is_root().then(|| {
            let id = Command::new("id").args(["-u", "postgres"]).output().unwrap().stdout;
            String::from_utf8(id).unwrap().trim().parse().expect("install PostgreSQL")
        });
        let server = Self { folder: tempfile::tempdir().unwrap(), user };
        chown(&server.folder, user, None).unwrap();
        server
            .run("initdb", &["-D", "data", "-U", "postgres", "-A", "trust", "--no-sync"])
            .unwrap();
        server.start();
        server
    }

    pub(crate) fn url(&self) -> String {
        format!("postgresql:///postgres?user=postgres&host={}", self.folder.path().display())
    }

    pub(crate) fn start(&self) {
        let options = format!("-h '' -k {}", self.folder.path().display());
        self.run("pg_ctl", &["start", "-D", "data", "-l", "log", "-o", &options]).unwrap();
    }

    /// Stops without a checkpoint, so that the next start recovers from the log.
    pub(crate) fn crash(&self) {
        self.run("pg_ctl", &["stop", "-D", "data", "-m", "immediate"]).ok();
    }

    /// A line for each row, with `|` between the columns.
    pub(crate) fn query(&self, sql: &str) -> Result<String, String> {
        self.run("psql", &[&self.url(), "-XAtc", sql])
    }

    fn run(&self, program: &str, arguments: &[&str]) -> Result<String, String> {
        // Debian keeps the server's programs off the path.
        let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let newest = versions.map(|version| version.path().join("bin")).max();
        let mut command = Command::new(newest.unwrap_or_default().join(program));
        if let Some(user) = self.user {
            command.uid(user);
        }
        let output = command.args(arguments).current_dir(&self.folder).output();
        let output = output.map_err(|error| format!("{program}: {error}; install PostgreSQL"))?;
        let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
        if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.crash();
    }
}
