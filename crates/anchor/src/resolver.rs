//! Looks up host names, so that one whose name server is silent holds up no other.
//!
//! The system's lookup blocks a thread, and cannot be cancelled. So each has a thread of its own, and
//! all who want that name meanwhile share it. Manifests bound the names that rules spell out. Those
//! that a program chooses under a wildcard count against its own and its app's share.

use std::collections::BTreeMap;
use std::fmt;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use driftwood_protocol::ProgramId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};

const PROGRAM_LOOKUPS_MAX: usize = 8;
const APP_LOOKUPS_MAX: usize = 512;

type Found = Result<Vec<IpAddr>, Arc<io::Error>>;
type LookUp = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

/// Who has chosen a name.
#[derive(Clone, Copy)]
pub struct Asker<'a> {
    pub program: ProgramId,
    pub app: &'a str,
}

pub struct Resolver {
    look_up: Arc<LookUp>,
    running: Arc<Mutex<BTreeMap<String, Arc<SetOnce<Found>>>>>,
    programs: Shares<ProgramId>,
    apps: Shares<String>,
}

impl Resolver {
    fn new(look_up: Arc<LookUp>) -> Self {
        let (programs, apps) = (Shares::new(PROGRAM_LOOKUPS_MAX), Shares::new(APP_LOOKUPS_MAX));
        Self { look_up, running: Arc::default(), programs, apps }
    }

    /// The addresses of `host:port`. With an `asker`, it waits until that one has room for a lookup.
    pub async fn resolve(
        &self,
        authority: &str,
        asker: Option<Asker<'_>>,
    ) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = authority.parse() {
            return Ok(vec![address]);
        }
        let parts =
            authority.rsplit_once(':').and_then(|(it, port)| Some((it, port.parse().ok()?)));
        let (host, port) = parts.ok_or(io::ErrorKind::InvalidInput)?;
        let mut permits = None;
        if let Some(Asker { program, app }) = asker {
            permits = Some([self.programs.take(program).await, self.apps.take(app.into()).await]);
        }
        match self.join_or_start(host, permits)?.wait().await {
            Ok(found) => Ok(found.iter().map(|ip| SocketAddr::new(*ip, port)).collect()),
            Err(error) => Err(io::Error::new(error.kind(), error.clone())),
        }
    }

    /// Forgets the programs and apps that are looking nothing up.
    pub fn forget_idle(&self) {
        self.programs.forget_idle();
        self.apps.forget_idle();
    }

    /// A new lookup keeps `permits` until its thread ends, whether or not anybody still waits.
    fn join_or_start(
        &self,
        host: &str,
        permits: impl Send + 'static,
    ) -> io::Result<Arc<SetOnce<Found>>> {
        let mut running = self.running.lock();
        if let Some(found) = running.get(host) {
            return Ok(found.clone());
        }
        let (look_up, all, name) = (self.look_up.clone(), self.running.clone(), host.to_owned());
        std::thread::Builder::new().name("lookup".into()).spawn(move || {
            let outcome = look_up(&name).map_err(Arc::new);
            let found = all.lock().remove(&name);
            _ = found.map(|found| found.set(outcome));
            drop(permits);
        })?;
        Ok(running.entry(host.to_owned()).or_default().clone())
    }
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(Arc::new(|host| Ok((host, 0).to_socket_addrs()?.map(|it| it.ip()).collect())))
    }
}

impl fmt::Debug for Resolver {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Resolver").finish_non_exhaustive()
    }
}

/// The same number of permits for each holder.
struct Shares<K> {
    size: usize,
    holders: Mutex<BTreeMap<K, Arc<Semaphore>>>,
}

impl<K: Ord> Shares<K> {
    fn new(size: usize) -> Self {
        Self { size, holders: Mutex::default() }
    }

    async fn take(&self, holder: K) -> OwnedSemaphorePermit {
        let new = || Arc::new(Semaphore::new(self.size));
        let share = self.holders.lock().entry(holder).or_insert_with(new).clone();
        share.acquire_owned().await.expect("it is never closed")
    }

    fn forget_idle(&self) {
        self.holders.lock().retain(|_, share| Arc::strong_count(share) > 1);
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use futures::FutureExt;
    use parking_lot::RwLock;

    use super::*;

    /// Names under `silent.test` hang for as long as `outage` is locked. Notes each that was asked for.
    fn resolver(outage: &'static RwLock<()>) -> (Resolver, Arc<Mutex<Vec<String>>>) {
        let asked = Arc::<Mutex<Vec<_>>>::default();
        let noted = asked.clone();
        let resolver = Resolver::new(Arc::new(move |host| {
            noted.lock().push(host.to_owned());
            if host.ends_with("silent.test") {
                drop(outage.read());
            }
            Ok(vec![Ipv4Addr::LOCALHOST.into()])
        }));
        (resolver, asked)
    }

    fn asker(program: u64, app: &str) -> Option<Asker<'_>> {
        Some(Asker { program: ProgramId(program), app })
    }

    fn resolve_now(resolver: &Resolver, authority: &str, asker: Option<Asker<'_>>) {
        let found = futures::executor::block_on(resolver.resolve(authority, asker));
        assert_eq!(found.unwrap(), [(Ipv4Addr::LOCALHOST, 80).into()]);
    }

    #[test]
    fn calls_to_a_host_whose_name_server_is_silent_share_one_lookup_and_hold_up_no_other() {
        static OUTAGE: RwLock<()> = RwLock::new(());
        let (outage, (resolver, asked)) = (OUTAGE.write(), resolver(&OUTAGE));
        for _ in 0..6000 {
            assert!(resolver.resolve("silent.test:80", None).now_or_never().is_none());
        }
        resolve_now(&resolver, "model.test:80", None);
        let mut last = Box::pin(resolver.resolve("silent.test:80", None));
        assert!((&mut last).now_or_never().is_none());
        drop(outage);
        futures::executor::block_on(last).unwrap();
        assert_eq!(asked.lock().len(), 2);
    }

    #[test]
    fn names_that_programs_choose_and_give_up_use_only_their_own_and_their_apps_share() {
        static OUTAGE: RwLock<()> = RwLock::new(());
        let (outage, (resolver, _)) = (OUTAGE.write(), resolver(&OUTAGE));
        let flood = |program| {
            for n in 0..100 {
                let name = format!("{program}.{n}.silent.test:80");
                assert!(resolver.resolve(&name, asker(program, "noisy")).now_or_never().is_none());
                resolver.forget_idle();
            }
        };
        flood(0);
        assert_eq!(resolver.running.lock().len(), PROGRAM_LOOKUPS_MAX);
        resolve_now(&resolver, "model.test:80", asker(1, "noisy"));
        (2..100).for_each(flood);
        assert!(resolver.running.lock().len() <= APP_LOOKUPS_MAX);
        resolve_now(&resolver, "model.test:80", asker(100, "other"));
        resolve_now(&resolver, "model.test:80", None);
        drop(outage);
        resolve_now(&resolver, "model.test:80", asker(0, "noisy"));
    }
}
