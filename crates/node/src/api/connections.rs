//! The open connections: how many there may be, and when one has kept the validator waiting too long.

use std::{
    collections::HashMap,
    net::IpAddr,
    num::NonZeroU64,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::{sync::SetOnce, time::sleep_until};

use crate::{
    clients::{
        address::{Address, host_of},
        memory::{Held, Memory, Overdrawn},
    },
    metrics::ByReason,
    setup::config::Limits,
};

/// By default it takes so many addresses to use all connections.
const USUAL_SHARES: usize = 8;

/// Belongs to the task that accepts. A connection ends when the last reference to it is dropped.
pub(crate) struct Connections {
    limits: Arc<Limits>,
    pub memory: Arc<Memory>,
    limited: ByReason,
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

pub(crate) struct Connection {
    pub limits: Arc<Limits>,
    /// Each connection from a shared address has one to itself, with no limit on time.
    pub address: Arc<Address>,
    limited: ByReason,
    activity: Mutex<Activity>,
    evicted: SetOnce<()>,
    _counted: Option<Arc<()>>,
}

struct Activity {
    /// The requests that the validator is working on.
    owed: usize,
    /// The streams that wait for the next block.
    following: usize,
    last: Instant,
}

/// While this lives, the client is waiting for the validator and is not idle.
pub(crate) struct Owed<'a>(&'a Connection);

/// While this lives, the connection may be idle for as long as nobody needs its place. A stall has no
/// deadline, and the HTTP library does not always notice that a client has gone.
pub(crate) struct Following<'a>(&'a Connection);

impl Connections {
    pub(crate) fn new(mut limits: Limits, limited: ByReason) -> Self {
        // The store and the links need descriptors too, and the validator stops if they get none.
        let room =
            getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize / 2);
        if room < limits.connections {
            tracing::warn!("the limit on open files leaves room for only {room} clients; raise it");
            limits.connections = room;
            limits.address_connections = limits.address_connections.min(room / USUAL_SHARES);
        }
        // Whatever the settings, one address never has them all.
        limits.address_connections = limits.address_connections.min(limits.connections.div_ceil(2));
        let memory = Memory::new(limits.memory_mib.get().saturating_mul(1 << 20));
        let (open, hosts) = Default::default();
        Self { limits: limits.into(), memory, limited, open, hosts, sweep_at: 0 }
    }

    pub(crate) fn admit(&mut self, from: IpAddr) -> Option<Arc<Connection>> {
        let (from, limits) = (from.to_canonical(), self.limits.clone());
        let (address, counted) = if limits.shared_addresses.contains(&from) {
            (self.new_address(None), None)
        } else {
            let host = self.host(from);
            let has_its_share = Arc::strong_count(&host.count) > limits.address_connections;
            let (address, count) = (host.address.clone(), host.count.clone());
            if has_its_share {
                self.evict_the_idlest(|it| Arc::ptr_eq(&it.address, &address) && it.is_overdue())?;
            }
            (address, Some(count))
        };
        self.make_room()?;
        let activity = Mutex::new(Activity { owed: 0, following: 0, last: Instant::now() });
        let connection = Arc::new(Connection {
            limits,
            address,
            limited: self.limited.clone(),
            activity,
            evicted: SetOnce::new(),
            _counted: counted,
        });
        self.open.push(Arc::downgrade(&connection));
        Some(connection)
    }

    fn host(&mut self, address: IpAddr) -> &Host {
        if self.hosts.len() >= self.sweep_at {
            let now = Instant::now();
            self.hosts
                .retain(|_, it| Arc::strong_count(&it.count) > 1 || it.address.owes_anything(now));
            self.sweep_at = 2 * self.hosts.len() + 1;
        }
        let host = host_of(address);
        if !self.hosts.contains_key(&host) {
            let address = self.new_address(Some(self.limits.address_cpu_ms_per_second));
            self.hosts.insert(host, Host { address, count: Arc::default() });
        }
        &self.hosts[&host]
    }

    pub(crate) fn new_address(&self, cpu_ms_per_second: Option<NonZeroU64>) -> Arc<Address> {
        let waits = self.limited.counter("time_waited");
        Address::new(self.memory.share(), cpu_ms_per_second, &waits).into()
    }

    /// Those who filled their shares of memory while it was plentiful give way, so that coming first
    /// locks nobody out.
    pub(crate) fn cut_off_the_overdrawn(&self) {
        let open = self.open.iter().filter_map(Weak::upgrade);
        open.filter(|it| it.address.memory.is_overdrawn()).for_each(|it| it.cut_off());
    }

    pub(crate) fn is_full(&self) -> bool {
        self.open.len() >= self.limits.connections
    }

    /// Idle connections give way, so that holding sockets open locks nobody out.
    fn make_room(&mut self) -> Option<()> {
        if self.is_full() {
            self.open.retain(|connection| connection.strong_count() > 0);
        }
        if self.is_full() {
            self.evict_the_idlest(|_| true)?;
        }
        Some(())
    }

    fn evict_the_idlest(&mut self, may_go: impl Fn(&Arc<Connection>) -> bool) -> Option<()> {
        let idle = (self.open.iter().enumerate())
            .filter_map(|(place, it)| Some((it.upgrade().filter(&may_go)?.idle_since()?, place)));
        if let Some(idlest) = self.open.swap_remove(idle.min()?.1).upgrade() {
            let _ = idlest.evicted.set(());
        }
        Some(())
    }
}

impl Connection {
    pub(crate) fn owe(&self) -> Owed<'_> {
        self.activity.lock().owed += 1;
        Owed(self)
    }

    pub(crate) fn follow(&self) -> Following<'_> {
        self.activity.lock().following += 1;
        Following(self)
    }

    /// Holds memory that cannot be refused, or else closes the connection.
    pub(crate) fn overdraw(&self, bytes: usize) -> Result<Held, Overdrawn> {
        self.address.memory.overdraw(bytes).inspect_err(|_| self.cut_off())
    }

    fn cut_off(&self) {
        if self.evicted.set(()).is_ok() {
            self.count("memory_cut_off");
        }
    }

    pub(crate) fn is_evicted(&self) -> bool {
        self.evicted.initialized()
    }

    pub(crate) fn count(&self, reason: &'static str) {
        self.limited.counter(reason).inc();
    }

    /// The client has taken a part of a long answer.
    pub(crate) fn touch(&self) {
        self.activity.lock().last = Instant::now();
    }

    /// Ends when the connection is to be closed. One rule covers a handshake, a request and an
    /// answer that drag on: the validator has had nothing to do for this client for too long.
    pub(crate) async fn outstayed(&self) {
        let patience = self.limits.patience();
        let idle = async {
            while let Some(end) = self.patience_ends(patience) {
                sleep_until(end.into()).await;
            }
        };
        tokio::select! { () = idle => {}, _ = self.evicted.wait() => {} }
    }

    fn patience_ends(&self, patience: Duration) -> Option<Instant> {
        let now = Instant::now();
        let Activity { owed, following, last } = *self.activity.lock();
        let since = if owed + following == 0 { last } else { now };
        Some(since + patience).filter(|&end| end > now)
    }

    fn is_overdue(&self) -> bool {
        self.idle_since().is_some_and(|since| since.elapsed() >= self.limits.patience())
    }

    fn idle_since(&self) -> Option<Instant> {
        let activity = self.activity.lock();
        (activity.owed == 0).then_some(activity.last)
    }
}

impl Drop for Owed<'_> {
    fn drop(&mut self) {
        let mut activity = self.0.activity.lock();
        activity.owed -= 1;
        activity.last = Instant::now();
    }
}

impl Drop for Following<'_> {
    fn drop(&mut self) {
        self.0.activity.lock().following -= 1;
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
        let mut all = Connections::new(
            Limits { address_connections: 1, ..Limits::default() },
            ByReason::default(),
        );
        let first = [all.admit(ip("192.0.2.1")).unwrap(), all.admit(ip("2001:db8::1")).unwrap()];
        assert!(all.admit(ip("::ffff:192.0.2.1")).is_none());
        assert!(all.admit(ip("2001:db8::2")).is_none());
        assert!(all.admit(ip("192.0.2.2")).is_some());
        drop(first);
        assert!(all.admit(ip("192.0.2.1")).is_some());
    }

    #[test]
    fn an_idle_connection_gives_way_and_a_busy_one_does_not() {
        let mut all =
            Connections::new(Limits { connections: 2, ..Limits::default() }, ByReason::default());
        let [busy, idle] = [(); 2].map(|()| all.admit(ip("127.0.0.1")).unwrap());
        let _owed = busy.owe();
        let third = all.admit(ip("127.0.0.1")).unwrap();
        assert!(idle.is_evicted());
        assert!(!busy.is_evicted());
        let _owed = third.owe();
        assert!(all.admit(ip("127.0.0.1")).is_none());
    }

    #[test]
    fn the_first_to_fill_its_share_of_memory_gives_way_to_later_ones() {
        let mut all = Connections::new(Limits::default(), ByReason::default());
        let open = ["192.0.2.1", "192.0.2.2", "192.0.2.3"].map(|it| all.admit(ip(it)).unwrap());
        let fill = |it: &Arc<Connection>| {
            Vec::from_iter((0..).map_while(|_| it.address.hold(1 << 20).ok()))
        };
        let _held = open.each_ref().map(fill);
        all.cut_off_the_overdrawn();
        let evicted = open.each_ref().map(|it| it.is_evicted());
        assert_eq!(evicted, [true, false, false]);
    }

    #[tokio::test]
    async fn reconnecting_does_not_clear_a_debt() {
        let mut all = Connections::new(Limits::default(), ByReason::default());
        let mut address = |text| all.admit(ip(text)).unwrap().address.clone();
        address("192.0.2.1").charge(Duration::from_secs(3_600));
        assert!(address("192.0.2.2").pace(async {}).now_or_never().is_some());
        assert!(address("192.0.2.1").pace(async {}).now_or_never().is_none());
    }
}
