//! How much each machine's line carries during the load, in whole IP packets.
//!
//! The emulator tells the validator's packets from its members'. On separate machines the figures are those
//! of the network device that leads to the others, and all that it sends counts as sent to peers.

use std::{fs, mem, net::ToSocketAddrs, process::Command, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{
    breakdown::Slice,
    emulator::Emulator,
    scenario::{FullSize, Scenario},
};

/// In bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Carried {
    pub to_peers: u64,
    pub to_members: u64,
    /// From the member that a phase can make dominant, which is the busiest in any case.
    pub from_dominant: u64,
    pub from_others: u64,
    pub received: u64,
}

impl Carried {
    fn by_validator(self) -> u64 {
        self.to_peers + self.to_members
    }

    fn sent(self) -> u64 {
        self.by_validator() + self.from_dominant + self.from_others
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Line {
    has_validator: bool,
    has_dominant: bool,
    total: Carried,
    /// The most bytes in one second.
    peak_sent: u64,
    peak_received: u64,
}

impl Line {
    fn add_second(&mut self, second: Carried) {
        self.total.to_peers += second.to_peers;
        self.total.to_members += second.to_members;
        self.total.from_dominant += second.from_dominant;
        self.total.from_others += second.from_others;
        self.total.received += second.received;
        self.peak_sent = self.peak_sent.max(second.sent());
        self.peak_received = self.peak_received.max(second.received);
    }
}

enum Source {
    Emulator(Arc<Emulator>),
    /// With its last reading.
    Device(String, Carried),
}

/// The lines of this machine, or of all that it emulates.
#[derive(Default)]
pub(crate) struct Meter {
    source: Option<Source>,
    pub lines: Vec<Line>,
}

impl Meter {
    pub(crate) fn of_emulator(emulator: Arc<Emulator>) -> Self {
        let line =
            |machine| Line { has_validator: true, has_dominant: machine == 0, ..Line::default() };
        let lines = (0..emulator.addresses.machines).map(line).collect();
        Self { source: Some(Source::Emulator(emulator)), lines }
    }

    /// It measures nothing if the system does not say which device leads to that host.
    pub(crate) fn toward(host: &str, has_validator: bool, has_dominant: bool) -> Self {
        device_toward(host).map_or_else(Self::default, |device| Self {
            source: Some(Source::Device(device, Carried::default())),
            lines: vec![Line { has_validator, has_dominant, ..Line::default() }],
        })
    }

    /// Leaves out all that has been carried so far.
    pub(crate) fn start(&mut self) {
        self.take();
    }

    pub(crate) fn end_second(&mut self) {
        let carried = self.take();
        self.lines.iter_mut().zip(carried).for_each(|(line, second)| line.add_second(second));
    }

    fn take(&mut self) -> Vec<Carried> {
        match &mut self.source {
            None => Vec::new(),
            Some(Source::Emulator(emulator)) => emulator.take_carried(),
            Some(Source::Device(name, last)) => {
                let now = read_device(name).unwrap_or(*last);
                let before = mem::replace(last, now);
                let to_peers = now.to_peers.saturating_sub(before.to_peers);
                let received = now.received.saturating_sub(before.received);
                vec![Carried { to_peers, received, ..Carried::default() }]
            }
        }
    }
}

fn device_toward(host: &str) -> Option<String> {
    let address = (host, 0).to_socket_addrs().ok()?.next()?.ip().to_string();
    let route = Command::new("ip").args(["route", "get", &address]).output().ok()?;
    let route = String::from_utf8(route.stdout).ok()?;
    route.split_whitespace().skip_while(|word| *word != "dev").nth(1).map(String::from)
}

/// A device has eight columns for receiving and eight for sending, and bytes are first.
fn read_device(name: &str) -> Option<Carried> {
    let devices = fs::read_to_string("/proc/self/net/dev").ok()?;
    let mut rows = devices.lines().filter_map(|line| line.split_once(':'));
    let (_, row) = rows.find(|(device, _)| device.trim() == name)?;
    let mut counts = row.split_whitespace().step_by(8).map(|count| count.parse().ok());
    Some(Carried { received: counts.next()??, to_peers: counts.next()??, ..Carried::default() })
}

/// In Mbit/s. All are averages over the load, except for the two that name a second.
pub(crate) fn lines_mbit(lines: &[Line], seconds: u64) -> Vec<Slice> {
    let validators = || lines.iter().filter(|line| line.has_validator).map(|line| line.total);
    let mean = |bytes: fn(Carried) -> u64| {
        validators().map(bytes).sum::<u64>().checked_div(validators().count() as u64)
    };
    let heaviest = lines.iter().find(|line| line.has_dominant).map(|line| line.total);
    let peak = |bytes: fn(&Line) -> u64| lines.iter().map(bytes).max().map(|most| most * seconds);
    let figures = [
        ("mean validator", mean(Carried::by_validator)),
        ("busiest validator", validators().map(Carried::by_validator).max()),
        ("heaviest member's machine", heaviest.map(Carried::sent)),
        ("mean downlink", mean(|carried| carried.received)),
        ("fullest second up", peak(|line| line.peak_sent)),
        ("fullest second down", peak(|line| line.peak_received)),
    ];
    let slice = |(name, bytes): (&str, Option<u64>)| Some(in_mbit(name, bytes? as f64, seconds));
    figures.into_iter().filter_map(slice).collect()
}

/// What the uplinks would carry in the network that a scaled scenario stands for, with a member on each machine.
///
/// A validator sends its part of the load to each peer, and answers its part of the members' requests. Votes
/// and proposals are scaled as if they were batches.
pub(crate) fn full_size_mbit(lines: &[Line], scenario: &Scenario) -> Vec<Slice> {
    let home = lines.iter().find(|line| line.has_dominant);
    let Some((FullSize { validators, rate }, home)) = scenario.stands_for.zip(home) else {
        return Vec::new();
    };
    let (small, large) = (f64::from(scenario.network.validators), f64::from(validators));
    let load = rate as f64 / scenario.load.rate as f64;
    let links = load * (1.0 - 1.0 / large) / (1.0 - 1.0 / small);
    let sum = |bytes: fn(&Line) -> u64| lines.iter().map(bytes).sum::<u64>() as f64;
    let to_peers = links * sum(|line| line.total.to_peers) / small;
    let to_members = load * sum(|line| line.total.to_members) / large;
    let (member, its_home) =
        (load * home.total.from_dominant as f64, links * home.total.to_peers as f64 + to_members);
    let figures = [
        ("mean validator", to_peers + to_members),
        ("of that to members", to_members),
        ("heaviest member's machine", member + its_home),
        ("of that the member", member),
    ];
    figures.map(|(name, bytes)| in_mbit(name, bytes, scenario.load.seconds)).into()
}

fn in_mbit(name: &str, bytes: f64, seconds: u64) -> Slice {
    Slice { name: name.into(), value: 8.0 * bytes / 1e6 / seconds as f64 }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MBIT: u64 = 125_000;

    /// Two seconds, in the second of which the first machine sends and receives nothing.
    fn lines() -> [Line; 2] {
        let mut lines = [true, false].map(|has_dominant| Line {
            has_validator: true,
            has_dominant,
            ..Line::default()
        });
        let usual = Carried { to_peers: 10 * MBIT, to_members: MBIT, ..Carried::default() };
        lines[0].add_second(Carried { from_dominant: 8 * MBIT, received: 40 * MBIT, ..usual });
        lines[1].add_second(usual);
        lines[1].add_second(usual);
        lines
    }

    fn values(slices: Vec<Slice>) -> Vec<f64> {
        slices.iter().map(|slice| slice.value).collect()
    }

    #[test]
    fn a_machine_counts_its_members_and_a_validator_does_not() {
        assert_eq!(values(lines_mbit(&lines(), 2)), [8.25, 11.0, 9.5, 10.0, 19.0, 40.0]);
        assert!(lines_mbit(&[], 2).is_empty());
    }

    #[test]
    fn at_full_size_batches_go_to_more_peers_and_answers_are_shared_among_more_validators() {
        let scenario = toml::from_str(
            "name = 'test'\nstands_for = { validators = 4, rate = 20 }\n\
             network = { validators = 2, accounts = 1000 }\nload = { rate = 10, seconds = 2 }",
        );
        assert_eq!(values(full_size_mbit(&lines(), &scenario.unwrap())), [23.25, 0.75, 23.75, 8.0]);
    }
}
