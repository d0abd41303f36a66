//! The open connections: how many there may be, and when one has kept the validator waiting too long.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep_until};

use crate::{
    api::address::{Address, host_of},
    setup::config::Limits,
};

/// Belongs to the task that accepts. A connection ends when the last reference to it is dropped.
pub struct Connections {
    limits: Arc<Limits>,
    open: Vec<Weak<Connection>>,
    hosts: HashMap<IpAddr, Host>,
    /// Hosts are forgotten when there are this many, which keeps the cost of that constant.
    sweep_at: usize,
}

struct Host {
    address: Arc<Address>,
    /// Cloned by each of its connections.
    count: Arc<()>,
}

pub struct Connection {
    pub limits: Arc<Limits>,
    /// None for a shared address, which has no limits of its own.
    pub address: Option<Arc<Address>>,
    activity: Mutex<Activity>,
    evicted: Notify,
    _counted: Option<Arc<()>>,
}

struct Activity {
    /// The requests that the validator is working on.
    owed: usize,
    last: Instant,
}

/// While this lives, the client is waiting for the validator and is not idle.
pub struct Owed<'a>(&'a Connection);

impl Connections {
    pub fn new(limits: Limits) -> Self {
        Self { limits: limits.into(), open: Vec::new(), hosts: HashMap::new(), sweep_at: 0 }
    }

    pub fn admit(&mut self, from: IpAddr) -> Option<Arc<Connection>> {
        let (from, limits) = (from.to_canonical(), self.limits.clone());
        let (mut address, mut counted) = (None, None);
        if !limits.shared_addresses.contains(&from) {
            let host = self.host(from);
            if Arc::strong_count(&host.count) > limits.address_connections {
                return None;
            }
            (address, counted) = (Some(host.address.clone()), Some(host.count.clone()));
        }
        self.make_room()?;
        let activity = Mutex::new(Activity { owed: 0, last: Instant::now() });
        let connection = Arc::new(Connection {
            limits,
            address,
            activity,
            evicted: Notify::new(),
            _counted: counted,
        });
        self.open.push(Arc::downgrade(&connection));
        Some(connection)
    }

    fn host(&mut self, address: IpAddr) -> &Host {
        if self.hosts.len() >= self.sweep_at {
            let now = Instant::now();
            self.hosts
                .retain(|_, it| Arc::strong_count(&it.count) > 1 || it.address.is_in_debt(now));
            self.sweep_at = 2 * self.hosts.len() + 1;
        }
        let new = || Host { address: Address::new(&self.limits).into(), count: Arc::default() };
        self.hosts.entry(host_of(address)).or_insert_with(new)
    }

    /// Idle connections give way, so that holding sockets open locks nobody out.
    fn make_room(&mut self) -> Option<()> {
        if self.open.len() >= self.limits.connections {
            self.open.retain(|connection| connection.strong_count() > 0);
        }
        if self.open.len() >= self.limits.connections {
            let idle = (self.open.iter().enumerate())
                .filter_map(|(place, open)| Some((open.upgrade()?.idle_since()?, place)));
            if let Some(idlest) = self.open.swap_remove(idle.min()?.1).upgrade() {
                idlest.evicted.notify_one();
            }
        }
        Some(())
    }
}

impl Connection {
    pub fn owe(&self) -> Owed<'_> {
        self.activity.lock().owed += 1;
        Owed(self)
    }

    /// The client has taken a part of a long answer.
    pub fn touch(&self) {
        self.activity.lock().last = Instant::now();
    }

    /// Ends when the connection is to be closed. One rule covers a handshake, a request and an
    /// answer that drag on: the validator has had nothing to do for this client for too long.
    pub async fn outstayed(&self) {
        let patience = self.limits.patience();
        let idle = async {
            while let Some(end) = self.patience_ends(patience) {
                sleep_until(end.into()).await;
            }
        };
        tokio::select! { () = idle => {}, () = self.evicted.notified() => {} }
    }

    fn patience_ends(&self, patience: Duration) -> Option<Instant> {
        let now = Instant::now();
        Some(self.idle_since().unwrap_or(now) + patience).filter(|&end| end > now)
    }

    fn idle_since(&self) -> Option<Instant> {
        let activity = self.activity.lock();
        (activity.owed == 0).then_some(activity.last)
    }
}

impl Drop for Owed<'_> {
    fn drop(&mut self) {
        let mut activity = self.0.activity.lock();
        *activity = Activity { owed: activity.owed - 1, last: Instant::now() };
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn ip(text: &str) -> IpAddr {
        text.parse().unwrap()
    }

    #[test]
    fn a_host_has_its_share_of_connections_under_all_its_addresses() {
        let mut all = Connections::new(Limits { address_connections: 1, ..Limits::default() });
        let first = [all.admit(ip("192.0.2.1")).unwrap(), all.admit(ip("2001:db8::1")).unwrap()];
        assert!(all.admit(ip("::ffff:192.0.2.1")).is_none());
        assert!(all.admit(ip("2001:db8::2")).is_none());
        assert!(all.admit(ip("192.0.2.2")).is_some());
        drop(first);
        assert!(all.admit(ip("192.0.2.1")).is_some());
    }

    #[test]
    fn an_idle_connection_gives_way_and_a_busy_one_does_not() {
        let mut all = Connections::new(Limits { connections: 2, ..Limits::default() });
        let [busy, idle] = [(); 2].map(|()| all.admit(ip("127.0.0.1")).unwrap());
        let _owed = busy.owe();
        let third = all.admit(ip("127.0.0.1")).unwrap();
        assert!(idle.evicted.notified().now_or_never().is_some());
        assert!(busy.evicted.notified().now_or_never().is_none());
        let _owed = third.owe();
        assert!(all.admit(ip("127.0.0.1")).is_none());
    }

    #[test]
    fn reconnecting_does_not_clear_a_debt() {
        let mut all = Connections::new(Limits::default());
        let mut address = |text| all.admit(ip(text)).unwrap().address.clone().unwrap();
        let forger = address("192.0.2.1");
        (0..100_000).for_each(|_| forger.charge_forgery());
        drop(forger);
        assert!(address("192.0.2.2").open_request(false).is_ok());
        assert!(address("192.0.2.1").open_request(false).is_err());
    }
}
