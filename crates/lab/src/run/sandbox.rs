//! What only the kernel can give: network devices for the emulator, and disks that fill up.
//!
//! The lab first moves into network and mount namespaces of its own, so that its devices, routes and
//! mounts touch nothing else on the machine and vanish with it.

use std::{
    env,
    ffi::OsStr,
    fs::File,
    io::Write as _,
    os::unix::process::CommandExt,
    path::Path,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};

const INSIDE: &str = "TALLYRUN_LAB_SANDBOX";
/// The arguments of `unshare`: for root, and for others where they may have a user namespace.
const WAYS_IN: [&[&str]; 2] = [&["--net", "--mount"], &["--map-root-user", "--net", "--mount"]];
/// Room for the writes that land while a disk is being shrunk.
const SLACK_BYTES: u64 = 64 << 10;

/// Proof of being inside the namespaces.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sandbox(());

impl Sandbox {
    /// Starts this program afresh inside the namespaces, unless it is there already or may not be.
    pub(crate) fn enter() -> Result<Option<Self>> {
        if env::var_os(INSIDE).is_some() {
            run("ip", ["link", "set", "lo", "up"], "")?;
            return Ok(Some(Self(())));
        }
        let works = |way: &&[&str]| run("unshare", way.iter().chain(&["true"]), "").is_ok();
        let Some(way) = WAYS_IN.into_iter().find(works) else { return Ok(None) };
        let mut again = Command::new("unshare");
        again.args(way).arg(env::current_exe()?).args(env::args_os().skip(1));
        Err(again.env(INSIDE, "1").exec()).context("cannot run unshare")
    }

    /// Some machines keep TUN devices from all but root, and some containers have none.
    pub(crate) fn has_tun(self) -> bool {
        File::options().read(true).write(true).open("/dev/net/tun").is_ok()
    }

    /// Gives commands, one on each line, to `ip` or `tc`.
    pub(crate) fn configure(self, program: &str, commands: &str) -> Result<()> {
        run(program, ["-batch", "-"], commands)
    }

    /// Gives a folder a file system of its own, in memory.
    pub(crate) fn mount_disk(self, folder: &Path) -> Result<()> {
        run(
            "mount",
            ["-t", "tmpfs", "lab"].map(OsStr::new).into_iter().chain([folder.as_ref()]),
            "",
        )
    }

    pub(crate) fn unmount_disk(self, folder: &Path) -> Result<()> {
        run("umount", [folder], "")
    }

    /// Shrinks the disk to what it holds, or gives it its room back.
    pub(crate) fn set_full(self, folder: &Path, full: bool) -> Result<()> {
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
    // An ordinary user's path may lack the administrator's programs.
    command.env("PATH", env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin");
    command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run {program}; install it"))?;
    child.stdin.take().expect("it is piped").write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program}: {}", complaint.lines().next().unwrap_or("failed"));
    Ok(())
}
