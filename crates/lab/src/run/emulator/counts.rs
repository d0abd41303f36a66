//! What the emulator did, and whether it kept up.

use std::{fmt, fs, time::Duration};

use serde::{Deserialize, Serialize};

/// A packet that the emulator holds this much longer than it should counts as late.
pub(crate) const LATE: Duration = Duration::from_millis(5);
/// With more packets late than this, the emulator could be what a p99 measures.
const TOLERABLE_LATE_SHARE: f64 = 0.01;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    pub packets: u64,
    pub bytes: u64,
    /// By chance, alone or in a burst.
    pub lost: u64,
    /// Dropped at an uplink or a downlink whose queue was full, or by a policer.
    pub overflowed: u64,
    /// Dropped by a partition or an outage, or sent to an address that is no longer in use.
    pub cut: u64,
    /// Datagrams that arrived at a socket whose buffer was full. That is their receiver's doing.
    pub socket_drops: u64,
    // The rest are the emulator's own doing, and not the network's.
    /// Dropped by the kernel on the way to or from the emulator.
    pub kernel_drops: u64,
    pub late: u64,
    pub worst_lateness_us: u64,
    pub cpu_us: u64,
}

impl Counts {
    pub(crate) fn add(&mut self, other: Self) {
        self.packets += other.packets;
        self.bytes += other.bytes;
        self.lost += other.lost;
        self.overflowed += other.overflowed;
        self.cut += other.cut;
        self.socket_drops += other.socket_drops;
        self.kernel_drops += other.kernel_drops;
        self.late += other.late;
        self.worst_lateness_us = self.worst_lateness_us.max(other.worst_lateness_us);
        self.cpu_us += other.cpu_us;
    }

    pub(crate) fn kept_up(&self) -> bool {
        self.kernel_drops == 0 && self.late as f64 <= TOLERABLE_LATE_SHARE * self.packets as f64
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { packets, lost, overflowed, cut, socket_drops, kernel_drops, late, .. } = self;
        write!(
            f,
            "{packets} packets, {} MB: {lost} lost, {overflowed} dropped at full lines, {cut} cut \
             off, {socket_drops} dropped at full sockets",
            self.bytes / 1_000_000
        )?;
        if !self.kept_up() {
            write!(
                f,
                "\nWARNING the emulator fell behind, so the network was worse than asked for: the \
                 kernel dropped {kernel_drops} packets, and {late} were over {} ms late, the worst \
                 by {} ms",
                LATE.as_millis(),
                self.worst_lateness_us / 1_000
            )?;
        }
        Ok(())
    }
}

/// What the kernel has dropped in this network namespace since it was made.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct KernelDrops {
    pub at_devices: u64,
    pub at_sockets: u64,
}

impl KernelDrops {
    pub(crate) fn read() -> Self {
        let read = |name| fs::read_to_string(format!("/proc/self/net/{name}")).unwrap_or_default();
        Self::parse(&read("dev"), &read("snmp"))
    }

    fn parse(devices: &str, protocols: &str) -> Self {
        // Each device has eight columns for receiving and eight for sending, and drops are fourth.
        let rows = devices.lines().filter_map(|line| line.split_once(':'));
        let drops = rows.flat_map(|(_, row)| row.split_whitespace().skip(3).step_by(8));
        let mut udp = protocols.lines().filter(|line| line.starts_with("Udp:"));
        let [names, values] = [(); 2].map(|()| udp.next().unwrap_or_default().split_whitespace());
        let full = names.zip(values).find(|(name, _)| *name == "RcvbufErrors");
        Self {
            at_devices: drops.filter_map(|count| count.parse::<u64>().ok()).sum(),
            at_sockets: full.and_then(|(_, count)| count.parse().ok()).unwrap_or(0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drops_in_the_kernel_are_found_and_warned_of() {
        let devices = " face |bytes packets errs drop\n\
                       wan0: 9 9 9 1 9 9 9 9 9 9 9 20 9 9 9 9\n\
                       wan1: 9 9 9 0 9 9 9 9 9 9 9 300 9 9 9 9";
        let drops = KernelDrops::parse(devices, "Udp: InErrors RcvbufErrors\nUdp: 9 4");
        assert_eq!((drops.at_devices, drops.at_sockets), (321, 4));

        let fine = Counts { packets: 1_000, lost: 500, late: 10, ..Counts::default() };
        assert!(!fine.to_string().contains("WARNING"));
        assert!(Counts { kernel_drops: 1, ..fine }.to_string().contains("WARNING"));
        assert!(Counts { late: 11, ..fine }.to_string().contains("WARNING"));
    }
}
