//! What an anchor's tasks share.
//!
//! One lock guards the switchboard. It is held for copies and bookkeeping, never across a system
//! call, so threads spend their time outside it.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::{AnchorSettings, BoundSecret, UrlKey};
use driftwood_protocol::credentials::{Credentials, CredentialsVersion, EncryptedCredentials};
use driftwood_tasks::{Alarms, Scheduler};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, SetOnce};

use crate::budget::idle_connections_max;
use crate::door::{Directory, KeySets, Login};
use crate::egress::{Children, Upstreams};
use crate::handover::{Gate, Parked, Stage, Task};
use crate::ingress::{Front, IdleUsers};
use crate::questions::Questions;
use crate::switchboard::{Phase, Slot, Stream, Switchboard};
use crate::wire::Wire;
use crate::{Domain, Options};

pub struct Hub {
    pub boot: Boot,
    /// See [`Options::linger`](crate::Options::linger).
    pub linger: Duration,
    pub domain: Option<Domain>,
    pub front: Front,
    pub idle_users: IdleUsers,
    pub scheduler: Arc<Scheduler>,
    pub alarms: Alarms,
    pub upstreams: Upstreams,
    pub children: Children,
    pub directory: Directory,
    pub questions: Questions,
    pub key_sets: KeySets,
    pub gate: Gate,
    /// Whether it has gone for a while without a link to any executor.
    pub is_cut_off: AtomicBool,
    /// The latest settings from the controller. They stay in force while it is down.
    settings: Mutex<Arc<AnchorSettings>>,
    /// That of their secrets and logins. It is locked while they change.
    credentials_version: Mutex<CredentialsVersion>,
    /// Not a `watch`, which wakes its waiters in a random order that no simulation could repeat.
    has_settings: SetOnce<()>,
    logins_changed: Notify,
    switchboard: Mutex<Switchboard>,
}

impl Hub {
    pub fn new(
        boot: Boot,
        scheduler: Arc<Scheduler>,
        upstreams: Upstreams,
        options: Options,
        has_tls: bool,
        stage: Stage,
    ) -> Arc<Self> {
        Arc::new(Self {
            boot,
            linger: options.linger,
            domain: options.domain,
            front: Front { has_tls, proxies: options.proxies },
            idle_users: IdleUsers::new(idle_connections_max(options.descriptors)),
            scheduler,
            alarms: options.alarms,
            upstreams,
            children: Children::default(),
            directory: Directory::default(),
            questions: Questions::new(),
            key_sets: KeySets::new(options.jwks_hosts),
            gate: Gate::new(stage),
            is_cut_off: AtomicBool::new(false),
            settings: Mutex::default(),
            credentials_version: Mutex::default(),
            has_settings: SetOnce::new(),
            logins_changed: Notify::new(),
            switchboard: Mutex::new(Switchboard::new(options.request_bytes, options.descriptors)),
        })
    }

    pub fn switchboard(&self) -> MutexGuard<'_, Switchboard> {
        self.switchboard.lock()
    }

    /// Waits for the first settings.
    pub async fn settings(&self) -> Arc<AnchorSettings> {
        self.has_settings.wait().await;
        self.settings.lock().clone()
    }

    pub fn current_settings(&self) -> Option<Arc<AnchorSettings>> {
        self.has_settings().then(|| self.settings.lock().clone())
    }

    pub fn has_settings(&self) -> bool {
        self.has_settings.initialized()
    }

    /// Why a load balancer should send it no more users.
    pub fn problem(&self) -> Option<&'static str> {
        match self.switchboard().phase() {
            _ if !self.has_settings() => Some("it has not heard from a controller yet"),
            Phase::Draining | Phase::Closed => Some("it is draining"),
            Phase::Serving => {
                self.is_cut_off.load(Ordering::Relaxed).then_some("no executor reaches it")
            }
        }
    }

    /// Newer secrets and logins, which an executor has brought, stay.
    pub fn adopt(&self, mut settings: AnchorSettings) {
        let mut newest = self.credentials_version.lock();
        if settings.credentials_version < *newest {
            let old = self.settings.lock();
            (settings.secrets, settings.logins) = (old.secrets.clone(), old.logins.clone());
            settings.credentials_version = *newest;
        }
        *newest = settings.credentials_version;
        self.replace_settings(settings);
    }

    pub fn adopt_credentials(&self, encrypted: &EncryptedCredentials) {
        let mut newest = self.credentials_version.lock();
        if let Some(old) = self.current_settings().filter(|_| *newest < encrypted.version)
            && let Some(Credentials { secrets, logins }) = encrypted.open(&old.url_key)
        {
            *newest = encrypted.version;
            let (credentials_version, old) = (encrypted.version, (*old).clone());
            self.replace_settings(AnchorSettings { secrets, logins, credentials_version, ..old });
        }
    }

    pub fn is_in_force(&self, login: &Login) -> bool {
        login.is_among(&self.settings.lock().logins)
    }

    /// Cancel safe.
    pub async fn until_withdrawn(&self, login: Option<&Login>) {
        loop {
            let changed = self.logins_changed.notified();
            if login.is_some_and(|it| !self.is_in_force(it)) {
                return;
            }
            changed.await;
        }
    }

    fn replace_settings(&self, settings: AnchorSettings) {
        self.key_sets.retain(&settings.logins);
        let new = Arc::new(settings);
        let old = std::mem::replace(&mut *self.settings.lock(), new.clone());
        if old.logins != new.logins {
            self.logins_changed.notify_waiters();
            self.switchboard().revoke_logins_except(&new.logins);
        }
        _ = self.has_settings.set(());
    }
}

/// A task's handle on its stream. Dropping it fails any direction that has not ended.
pub struct Port {
    pub hub: Arc<Hub>,
    slot: Slot,
}

impl Port {
    pub fn new(hub: Arc<Hub>, slot: Slot) -> Self {
        Self { hub, slot }
    }

    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// Ends the task, which the anchor has [frozen](Gate::unless_frozen), and keeps its stream.
    pub fn park(self, wire: Option<Wire>, task: Task) {
        self.hub.clone().gate.park(Parked { port: self, wire, task });
    }

    pub fn with<T>(&self, act: impl FnOnce(&mut Stream) -> T) -> T {
        self.hub.switchboard().with(self.slot, act)
    }

    /// Waits until `look` finds something. Cancel safe.
    pub async fn until<T>(&self, mut look: impl FnMut(&mut Stream) -> Option<T>) -> T {
        poll_fn(|cx| {
            self.with(|stream| {
                stream.watch(cx.waker());
                look(stream).map_or(Poll::Pending, Poll::Ready)
            })
        })
        .await
    }

    pub fn app(&self) -> String {
        self.hub.switchboard().app(self.slot).to_owned()
    }

    /// How many of its program's requests and dials have been refused, with this one.
    pub fn count_refusal(&self) -> u64 {
        self.hub.switchboard().count_refusal(self.slot)
    }

    /// Its program's own secrets, unless they cannot be decrypted.
    pub fn own_secrets(&self, key: &UrlKey) -> Option<BTreeMap<String, BoundSecret>> {
        let (program, access) = self.hub.switchboard().access(self.slot);
        access.secrets(key, program)
    }

    pub fn read_ahead_bytes(&self) -> usize {
        self.hub.switchboard().read_ahead_bytes(self.slot)
    }

    /// Sets how many bytes of a request the task holds, unless that is more than its share.
    pub fn charge(&self, bytes: usize) -> bool {
        self.hub.switchboard().charge(self.slot, bytes)
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.hub.switchboard().hang_up(self.slot);
        self.hub.gate.handle_task_stopped();
    }
}
