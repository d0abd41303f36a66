//! The system calls that change a data folder, as seen from outside the process that makes them.

use std::{
    fmt,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use nix::{libc, unistd::Pid};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Create,
    Write,
    Truncate,
    Sync,
    Rename,
    Delete,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Call {
    pub kind: Kind,
    /// Within the data folder, with `N` for each number. For a rename it is the new name.
    pub file: String,
}

impl Call {
    /// The call that a stopped thread is about to make, if it changes something under `data`.
    pub(crate) fn of(thread: Pid, data: &Path) -> Option<Self> {
        let line = fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
        let (number, arguments) = line.split_once(' ')?;
        let hexadecimal = |word: &str| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok();
        let arguments: Vec<u64> =
            arguments.split_whitespace().map(hexadecimal).collect::<Option<_>>()?;
        let open = |at: usize| fs::read_link(format!("/proc/{thread}/fd/{}", arguments[at])).ok();
        let named = |at: usize| string_at(thread, arguments[at]);
        // The `*at` calls name a file relative to an open folder, unless the name is absolute.
        let within = |at: usize| Some(open(at).unwrap_or_default().join(named(at + 1)?));

        let (kind, path) = match number.parse().ok()? {
            libc::SYS_openat if arguments[2] & libc::O_CREAT as u64 != 0 => {
                (Kind::Create, within(0))
            }
            libc::SYS_mkdirat => (Kind::Create, within(0)),
            libc::SYS_write | libc::SYS_writev | libc::SYS_pwrite64 | libc::SYS_pwritev => {
                (Kind::Write, open(0))
            }
            libc::SYS_ftruncate | libc::SYS_fallocate => (Kind::Truncate, open(0)),
            libc::SYS_fsync | libc::SYS_fdatasync => (Kind::Sync, open(0)),
            libc::SYS_renameat | libc::SYS_renameat2 => (Kind::Rename, within(2)),
            libc::SYS_unlinkat => (Kind::Delete, within(0)),
            #[cfg(target_arch = "x86_64")]
            libc::SYS_mkdir => (Kind::Create, named(0)),
            #[cfg(target_arch = "x86_64")]
            libc::SYS_rename => (Kind::Rename, named(1)),
            #[cfg(target_arch = "x86_64")]
            libc::SYS_unlink | libc::SYS_rmdir => (Kind::Delete, named(0)),
            _ => return None,
        };
        Some(Self { kind, file: without_numbers(path?.strip_prefix(data).ok()?) })
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let file = if self.file.is_empty() { "the data folder" } else { &self.file };
        write!(f, "{} {file}", format!("{:?}", self.kind).to_lowercase())
    }
}

fn string_at(thread: Pid, address: u64) -> Option<PathBuf> {
    let mut bytes = [0; 1024];
    let read = File::open(format!("/proc/{thread}/mem")).ok()?.read_at(&mut bytes, address).ok()?;
    let string = bytes[..read].split(|&byte| byte == 0).next()?;
    Some(str::from_utf8(string).ok()?.into())
}

fn without_numbers(path: &Path) -> String {
    let mut letters = Vec::from_iter(path.to_string_lossy().chars());
    letters.iter_mut().filter(|letter| letter.is_ascii_digit()).for_each(|digit| *digit = 'N');
    letters.dedup_by(|a, b| (*a, *b) == ('N', 'N'));
    String::from_iter(letters)
}
