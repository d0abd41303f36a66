//! The validators that run on this machine: their folders and their processes.

use std::{
    env, fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use rustix::process::Signal;
use tallyrun_net::DelayProfile;
use tallyrun_node::{
    Config,
    devnet::{self, Seat},
    genesis_file,
};
use tallyrun_protocol::{Genesis, ValidatorId, development};
use toml::Table;

use super::{
    emulator::{Emulator, Host, Nat},
    folder::remove_folder,
    plan::Plan,
    process::Process,
    sandbox::Sandbox,
    scenario::{Effect, one_line, overlay},
};

/// Where a validator is reached.
#[derive(Clone, Debug)]
pub(crate) struct Address {
    pub host: String,
    pub api_port: u16,
    pub peer_port: u16,
}

impl Address {
    pub(crate) fn api_url(&self) -> String {
        format!("http://{}:{}", self.host, self.api_port)
    }
}

/// Where on this machine, and in what network, a fleet is to stand.
pub(crate) struct Ground<'a> {
    pub genesis: &'a Genesis,
    /// Of all validators.
    pub addresses: &'a [Address],
    pub own: &'a [ValidatorId],
    pub listen: Ipv4Addr,
    /// A folder for this run alone.
    pub data: &'a Path,
    pub logs: &'a Path,
    pub sandbox: Option<Sandbox>,
    pub emulator: Option<Arc<Emulator>>,
}

pub(crate) struct Fleet {
    pub sites: Vec<Site>,
    /// The folders were there already: this machine has been restarted during the run.
    pub resumed: bool,
    pub emulator: Option<Arc<Emulator>>,
    validators: usize,
    data: PathBuf,
    sandbox: Option<Sandbox>,
}

pub(crate) struct Site {
    pub id: ValidatorId,
    /// Where its peers reach it.
    pub address: String,
    pub config: Config,
    config_path: PathBuf,
    pub process: Mutex<Process>,
    /// Its data is on a file system of its own, which can be filled.
    pub own_disk: bool,
}

impl Site {
    pub(crate) fn backup(&self) -> PathBuf {
        self.config.data.with_file_name("backup")
    }
}

impl Fleet {
    /// Writes all but the data afresh, because a loss of power may have taken it.
    pub(crate) fn lay_out(plan: &Plan, ground: &Ground) -> Result<Self> {
        let resumed = ground.data.exists();
        for folder in [ground.data, ground.logs] {
            fs::create_dir_all(folder)
                .with_context(|| format!("cannot create {}", folder.display()))?;
        }
        genesis_file::write(ground.genesis, &ground.data.join("genesis.json"))?;
        let sites = ground.own.iter().map(|&id| Site::lay_out(plan, ground, id, resumed));
        Ok(Self {
            sites: sites.collect::<Result<_>>()?,
            resumed,
            emulator: ground.emulator.clone(),
            validators: ground.addresses.len(),
            data: ground.data.into(),
            sandbox: ground.sandbox,
        })
    }

    /// Whether the whole network is on this machine.
    pub(crate) fn is_whole(&self) -> bool {
        self.sites.len() == self.validators
    }

    /// Those that run from the start.
    pub(crate) fn founders<'a>(&'a self, plan: &Plan) -> impl Iterator<Item = &'a Site> + use<'a> {
        let founders = plan.scenario.network.validators;
        self.sites.iter().filter(move |site| site.id.0 < founders)
    }

    pub(crate) fn among<'a>(&'a self, ids: &'a [ValidatorId]) -> impl Iterator<Item = &'a Site> {
        self.sites.iter().filter(|site| ids.contains(&site.id))
    }

    pub(crate) fn up(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        let up = self.sites.iter().filter(|site| site.process.lock().is_up());
        Vec::from_iter(up.map(|site| site.id)).into_iter()
    }

    /// From now on, what goes from one validator to another is lost if and only if `is_lost`.
    pub(crate) fn cut(&self, is_lost: impl Fn(ValidatorId, ValidatorId) -> bool) {
        let all = (0..self.validators as u16).map(ValidatorId);
        if let Some(emulator) = &self.emulator {
            let pairs = all.clone().flat_map(|from| all.clone().map(move |to| (from, to)));
            let lost = pairs.filter(|&(from, to)| is_lost(from, to)).collect();
            return emulator.change(|conditions| conditions.partitioned = lost);
        }
        for site in &self.sites {
            let unreachable = all.clone().filter(|&to| is_lost(site.id, to)).collect();
            site.process.lock().order(|orders| orders.unreachable = unreachable);
        }
    }

    /// Does what the operators do when a validator has moved: each edits its config, and has it reloaded.
    pub(crate) fn announce_addresses(&self, emulator: &Emulator) -> Result<()> {
        for site in &self.sites {
            let (process, mut config) = (site.process.lock(), site.config.clone());
            for (address, peer) in config.peers.addresses.iter_mut().zip(&self.sites) {
                let host = emulator.public_address(Host::validator(peer.id));
                *address = format!("{host}:{}", peer.config.peers.listen.port());
            }
            config.write(&site.config_path)?;
            process.signal(Signal::HUP);
        }
        Ok(())
    }

    pub(crate) fn set_full(&self, site: &Site, full: bool) -> Result<()> {
        self.sandbox.expect("laying out has checked").set_full(&site.config.data, full)
    }

    pub(crate) fn stop(&self) {
        let dying = Vec::from_iter(self.sites.iter().filter_map(|site| site.process.lock().kill()));
        dying.into_iter().for_each(|mut child| drop(child.wait()));
    }

    pub(crate) fn remove_data(&self) -> Result<()> {
        for site in self.sites.iter().filter(|site| site.own_disk) {
            self.sandbox.iter().try_for_each(|sandbox| sandbox.unmount_disk(&site.config.data))?;
        }
        remove_folder(&self.data).with_context(|| format!("cannot remove {}", self.data.display()))
    }
}

impl Site {
    fn lay_out(plan: &Plan, ground: &Ground, id: ValidatorId, resumed: bool) -> Result<Self> {
        let (network, own) = (&plan.scenario.network, &ground.addresses[id.index()]);
        let emulated = ground.emulator.as_ref().map(|emulator| emulator.addresses);
        let peer = |(peer, Address { host, peer_port, .. }): (_, &Address)| match emulated {
            Some(addresses) => format!("{}:{peer_port}", addresses.far(Host::validator(peer))),
            None => format!("{host}:{peer_port}"),
        };
        let listen =
            emulated.map_or(ground.listen, |addresses| addresses.near(Host::validator(id)));
        let seat = Seat {
            id,
            api: SocketAddr::from((ground.listen, own.api_port)),
            listen: SocketAddr::from((listen, own.peer_port)),
            peers: plan.validators().zip(ground.addresses).map(peer).collect(),
            delays: if emulated.is_some() { DelayProfile::None } else { network.delays },
            neighbours: ground.own.len(),
        };
        let (path, mut config) = seat.furnish(ground.data)?;
        config.api.urls = vec![own.api_url()];
        // The members of one machine share its address, so it gets the time of all of theirs.
        let members =
            (development::MEMBERS * plan.scenario.desks()).div_ceil(ground.addresses.len() as u64);
        let time = &mut config.api.limits.address_cpu_ms_per_second;
        *time = time.saturating_mul(members.try_into()?);
        let mut table = Table::try_from(config)?;
        overlay(&mut table, &network.config);
        if let Some(variant) = network.variants.iter().cycle().nth(id.index()) {
            overlay(&mut table, variant);
        }
        let config: Config =
            table.try_into().map_err(one_line).context("the validators' configuration")?;
        config.write(&path)?;
        let config = Config::read(&path)?;

        let will_suffer = |effect| {
            let episodes = plan.episodes.iter().filter(|episode| episode.fault.effect == effect);
            episodes.flat_map(|episode| &episode.victims).any(|&victim| victim == id)
        };
        if let Some(emulator) = ground.emulator.as_ref().filter(|_| will_suffer(Effect::Rebind)) {
            let nat = Mutex::new(Nat::new(own.peer_port));
            emulator.change(|conditions| conditions.gateways[id.index()].nat = Some(nat));
        }
        let own_disk = will_suffer(Effect::FullDisk);
        if own_disk {
            let remedy = "run it on one Linux machine, as root or with user namespaces";
            let sandbox = ground.sandbox.ok_or(anyhow!("a full disk needs mounts: {remedy}"))?;
            fs::create_dir_all(&config.data)?;
            sandbox.mount_disk(&config.data)?;
        }
        if !resumed && id.0 < network.validators {
            devnet::create_store(&config, ground.genesis, id)?;
        }

        let mut arguments = vec!["validator".into(), path.display().to_string(), id.to_string()];
        if let Some(kind) = plan.liars.get(&id) {
            arguments.push(format!("--liar={kind}"));
            arguments.extend(plan.liars.keys().map(|liar| format!("--gang={liar}")));
            arguments.extend(ground.addresses.iter().map(|to| format!("--api={}", to.api_url())));
        } else if plan.liars.values().any(|kind| kind.cuts_links()) {
            arguments.push("--severable".into());
        }
        let log = ground.logs.join(format!("validator-{id}.log"));
        if !resumed {
            fs::write(&log, "")?;
        }
        let process = Mutex::new(Process::new(env::current_exe()?, arguments, log));
        Ok(Self { id, address: peer((id, own)), config, config_path: path, process, own_disk })
    }
}
