//! The file of hosts: which machine runs which validators and members, and which one replays.
//!
//! ```text
//! alpha.example                                  # one validator, and its members
//! beta.example validators=3
//! giant.example validators=0 member=0            # the heaviest member
//! load.example validators=0 members replays      # all other members
//! ```

use std::{collections::BTreeSet, fs, path::Path};

use anyhow::{Context, Result, bail, ensure};
use tallyrun_protocol::{Genesis, PartyId, ValidatorId};

use super::scenario::MOST_MEMBERS;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Host {
    pub name: String,
    pub validators: Vec<ValidatorId>,
    /// As if the run had the most that any can.
    pub members: Vec<PartyId>,
    pub replays: bool,
}

/// So many of the seats, the last, are those of newcomers. Members are beside the others.
pub(crate) fn read(path: &Path, newcomers: u16) -> Result<Vec<Host>> {
    let hosts =
        fs::read_to_string(path).map_err(Into::into).and_then(|text| parse(&text, newcomers));
    hosts.with_context(|| format!("hosts file {}", path.display()))
}

fn parse(text: &str, newcomers: u16) -> Result<Vec<Host>> {
    let (mut hosts, mut room, mut drivers) = (Vec::new(), Vec::new(), Vec::new());
    let mut placed = BTreeSet::new();
    for (line, number) in text.lines().zip(1..) {
        let mut words = line.split('#').next().unwrap_or_default().split_whitespace();
        let Some(name) = words.next() else { continue };
        let (mut host, mut validators) = (Host { name: name.into(), ..Host::default() }, 1_u16);
        for word in words {
            match word.split_once('=') {
                None if word == "members" => drivers.push(hosts.len()),
                None if word == "replays" => host.replays = true,
                Some(("validators", count)) if let Ok(count) = count.parse() => validators = count,
                Some(("member", id)) if let Ok(id @ ..MOST_MEMBERS) = id.parse() => {
                    ensure!(placed.insert(id), "line {number}: member {id} has a machine already");
                    host.members.push(PartyId(id));
                }
                _ => bail!(
                    "line {number}: `{word}` is not validators=N, members, member=M or replays"
                ),
            }
        }
        hosts.push(host);
        room.push(validators);
    }

    // Dealt like cards, so that a machine's validators share a region if five divides the machines.
    let rounds = 0..room.iter().copied().max().unwrap_or(0);
    let seats =
        rounds.flat_map(|round| (0..room.len()).zip(&room).filter(move |(_, has)| **has > round));
    let seats = Vec::from_iter(seats.map(|(host, _)| host));
    let (least, most) = (1 + usize::from(newcomers), Genesis::MAX_VALIDATORS);
    ensure!(
        (least..=most).contains(&seats.len()),
        "the hosts must have {least} to {most} validators in all"
    );
    for (&host, validator) in seats.iter().zip(0..) {
        hosts[host].validators.push(ValidatorId(validator));
    }
    let drivers = if drivers.is_empty() { &seats[..=seats.len() - least] } else { &drivers };
    for (member, &host) in (0..MOST_MEMBERS).zip(drivers.iter().cycle()) {
        hosts[host].members.extend((!placed.contains(&member)).then_some(PartyId(member)));
    }
    if !hosts.iter().any(|host| host.replays) {
        hosts.last_mut().expect("there are seats").replays = true;
    }
    Ok(hosts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_is_beside_its_validator_and_the_last_machine_replays() {
        let hosts = parse("a validators=3\n\nb # one\nc validators=0", 0).unwrap();
        assert_eq!(hosts[0].validators, [0, 2, 3].map(ValidatorId));
        assert!(hosts[1].members.iter().copied().eq((1..MOST_MEMBERS).step_by(4).map(PartyId)));
        assert_eq!(Vec::from_iter(hosts.iter().map(|host| host.replays)), [false, false, true]);
    }

    #[test]
    fn a_member_with_a_machine_of_its_own_is_on_no_other_and_moves_nobody() {
        let hosts = parse("a\nb\nc validators=0 member=0", 0).unwrap();
        assert_eq!(hosts[2].members, [PartyId(0)]);
        assert_eq!([hosts[0].members[0], hosts[1].members[0]], [2, 1].map(PartyId));
        for bad in ["a member=0\nb member=0", "a member=99999", "a member="] {
            assert!(parse(bad, 0).unwrap_err().to_string().starts_with("line"), "{bad}");
        }
    }

    #[test]
    fn machines_marked_for_members_get_them_all() {
        let hosts = parse("a replays\nb validators=0 members", 0).unwrap();
        assert_eq!((hosts[0].members.len(), hosts[1].members.len()), (0, MOST_MEMBERS as usize));
        assert!(hosts[0].replays && !hosts[1].replays);
        assert!(parse("a validator=2", 0).unwrap_err().to_string().starts_with("line 1"));
    }
}
