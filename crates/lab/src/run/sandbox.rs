//! Faults that only the kernel can make: dropped packets and full disks.
//!
//! The lab first moves into network and mount namespaces of its own, so that its firewall rules and
//! mounts touch nothing else on the machine and vanish with it.

use std::{
    env,
    ffi::OsStr,
    fmt::Write as _,
    io::Write as _,
    net::Ipv4Addr,
    os::unix::process::CommandExt,
    path::Path,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use tallyrun_protocol::ValidatorId;

const INSIDE: &str = "TALLYRUN_LAB_SANDBOX";
const UNSHARE: [&str; 2] = ["--net", "--mount"];
/// Room for the writes that land while a disk is being shrunk.
const SLACK_BYTES: u64 = 64 << 10;

/// Proof of being inside the namespaces.
#[derive(Clone, Copy, Debug)]
pub struct Sandbox(());

impl Sandbox {
    /// Starts this program afresh inside the namespaces, unless it is there already or may not be.
    pub fn enter() -> Result<Option<Self>> {
        if env::var_os(INSIDE).is_some() {
            run("ip", ["link", "set", "lo", "up"], "")?;
            return Ok(Some(Self(())));
        }
        if run("unshare", UNSHARE.iter().chain(&["true"]), "").is_err() {
            return Ok(None);
        }
        let mut again = Command::new("unshare");
        again.args(UNSHARE).arg(env::current_exe()?).args(env::args_os().skip(1));
        Err(again.env(INSIDE, "1").exec()).context("cannot run unshare")
    }

    /// The loopback address at which `dialler` reaches all its peers. It tells the firewall whose
    /// connection a packet belongs to.
    pub fn route_of(self, dialler: ValidatorId) -> Ipv4Addr {
        let [high, low] = dialler.0.to_be_bytes();
        Ipv4Addr::new(127, 1 + high, low, 1)
    }

    /// Drops on arrival, so that the sender is told nothing, every packet that goes from one to the
    /// other of a pair. It replaces the last call's rules.
    pub fn drop_packets(
        self,
        pairs: impl Iterator<Item = (ValidatorId, ValidatorId)>,
        port_of: impl Fn(ValidatorId) -> u16,
    ) -> Result<()> {
        let mut rules = String::from(
            "flush ruleset
            table ip lab {
                set dialled { type ipv4_addr . inet_service; }
                set accepted { type ipv4_addr . inet_service; }
                chain input {
                    type filter hook input priority 0;
                    ip daddr . tcp dport @dialled drop
                    ip saddr . tcp sport @accepted drop
                }
            }\n",
        );
        let (mut dialled, mut accepted) = (String::new(), String::new());
        for (from, to) in pairs {
            write!(dialled, "{} . {},", self.route_of(from), port_of(to))?;
            write!(accepted, "{} . {},", self.route_of(to), port_of(from))?;
        }
        if !dialled.is_empty() {
            writeln!(rules, "add element ip lab dialled {{ {dialled} }}")?;
            writeln!(rules, "add element ip lab accepted {{ {accepted} }}")?;
        }
        run("nft", ["--file", "-"], &rules)
    }

    /// Gives a folder a file system of its own, in memory.
    pub fn mount_disk(self, folder: &Path) -> Result<()> {
        run(
            "mount",
            ["-t", "tmpfs", "lab"].map(OsStr::new).into_iter().chain([folder.as_ref()]),
            "",
        )
    }

    pub fn unmount_disk(self, folder: &Path) -> Result<()> {
        run("umount", [folder], "")
    }

    /// Shrinks the disk to what it holds, or gives it its room back.
    pub fn set_full(self, folder: &Path, full: bool) -> Result<()> {
        let resize = || {
            let disk = rustix::fs::statvfs(folder)?;
            let used = (disk.f_blocks - disk.f_bfree) * disk.f_frsize;
            let size = if full { (used + SLACK_BYTES).to_string() } else { "50%".into() };
            let options = format!("remount,size={size}");
            run("mount", ["-o".as_ref(), options.as_ref(), folder.as_os_str()], "")
        };
        // It fails if the validator has written more than the slack since the measurement.
        (0..10).fold(resize(), |result, _| result.or_else(|_| resize()))
    }
}

fn run(program: &str, arguments: impl IntoIterator<Item: AsRef<OsStr>>, input: &str) -> Result<()> {
    let mut command = Command::new(program);
    command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run {program}; install it"))?;
    child.stdin.take().expect("it is piped").write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program}: {}", complaint.lines().next().unwrap_or("failed"));
    Ok(())
}
