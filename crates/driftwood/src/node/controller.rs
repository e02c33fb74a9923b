//! `driftwood node controller`.

use std::future::pending;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use driftwood_controller::api::{self, Access, Owner};
use driftwood_controller::{Config, Controller, Policy, Vault};
use driftwood_encryption::Keys;
use driftwood_net::socket_owner;
use driftwood_protocol::control::{Secret, millis};
use driftwood_protocol::timeouts::{EVICT_AFTER, EVICT_AFTER_MIN};
use driftwood_runtime::Engine;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::compiler::{CompileLimits, Compiler};
use super::flags::{Identity, Stores, public_host};
use super::membership::{Joining, marks};
use super::shared_port;
use super::store_health::StoreNodes;
use crate::commands::assignment;
use crate::metrics::Metrics;
use crate::ports;
use crate::report::failure;
use crate::security::Security;

const KEY_BYTES_MIN: usize = 32;

/// Place programs, fail them over, and serve the API. Run two or more: one leads
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    identity: Identity,
    #[command(flatten)]
    metrics: Metrics,
    /// Where the API listens. It asks for the token in DRIFTWOOD_TOKEN
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// Also serve the API on a port that this machine's controllers hold together, and which so
    /// answers while any of them does
    #[arg(long, value_name = "ADDR")]
    shared_listen: Option<SocketAddr>,
    /// Take the token only from this user's and root's processes. The API must be on a loopback address
    #[arg(long)]
    // It makes a stolen token useless to the machine's other users, but shuts out remote clients too. `up` turns
    // it on. See `journal/bugs/a-local-user-got-the-token-from-a-stopped-cluster.md`.
    own_user_only: bool,
    /// Where executors, anchors and other controllers connect
    #[arg(long, value_name = "HOST:PORT")]
    control_listen: String,
    /// The name or address by which others reach this machine, if it listens on a wildcard
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
    #[command(flatten)]
    stores: Stores,
    #[command(flatten)]
    compile_limits: CompileLimits,
    /// What `status` should call the journal, metadata or store node at an address [default: that
    /// address]
    #[arg(long = "node-name", value_name = "HOST:PORT=NAME", value_parser = assignment)]
    node_names: Vec<(String, String)>,
    /// Encrypt secrets and the cluster's keys, and sign compiled code, with the random bytes in this
    /// file, the same on every controller
    #[arg(long, env = "DRIFTWOOD_SECRETS_KEY_FILE", value_name = "FILE")]
    secrets_key_file: PathBuf,
    /// The file that --secrets-key-file replaces. It is needed until `status` stops asking for it
    #[arg(long, env = "DRIFTWOOD_OLD_SECRETS_KEY_FILE", value_name = "FILE")]
    old_secrets_key_file: Option<PathBuf>,
    /// Give certificates to executors that show a join token, from the ca.key and ca.pem in this folder
    #[arg(long, env = "DRIFTWOOD_AUTHORITY", value_name = "DIR")]
    // It lets machines join with no operator, but puts a key that can admit anybody on the controllers. It is
    // for clusters that scale by themselves. See `journal/spot-machines.md`.
    authority: Option<PathBuf>,
    /// How long an executor may be silent before its programs are failed over. At least 200
    #[arg(long, env = "DRIFTWOOD_EVICT_AFTER_MS", value_name = "MS", default_value_t = millis(EVICT_AFTER))]
    #[arg(value_parser = clap::value_parser!(u64).range(millis(EVICT_AFTER_MIN)..))]
    evict_after_ms: u64,
    /// Never move a program just to even out the load, to save cost, or for want of CPU
    #[arg(long, env = "DRIFTWOOD_NO_REBALANCE")]
    // It spares users those moves' short stalls, but a new executor fills only slowly. It is for those who
    // place programs by hand. See `journal/controller-parts-and-one-placer.md`.
    no_rebalance: bool,
    /// Lead even if the metadata lacks records, or is a copy that not all journal and store nodes
    /// have joined; what it does not name is then deleted
    #[arg(long, env = "DRIFTWOOD_TRUST_METADATA")]
    // It gets a cluster going again once records are known to be lost for good, and is for that one start.
    // See `journal/bugs/data-was-deleted-on-one-servers-word.md`.
    trust_metadata: bool,
    // Fewer let a soak see them level off. See `journal/a-soak-by-bounds.md`.
    #[arg(long, env = "DRIFTWOOD_RECEIPTS_KEPT", hide = true)]
    #[arg(default_value_t = Policy::default().receipts_kept)]
    receipts_kept: u32,
}

/// The API has threads of its own. On the controller's, its handshakes and long answers would keep the leader from its
/// nodes and followers, who would take that for its death.
async fn serve_api(
    listener: Box<dyn driftwood_net::Listener>,
    router: axum::Router,
    access: Access,
) -> anyhow::Result<()> {
    let serve = async { match api::serve(listener, router, access).await {} };
    tokio::task::spawn_blocking(|| super::serve(serve)).await.context("the API has panicked")?
}

impl Args {
    /// Runs the controller until it is killed.
    pub fn run(self, security: &Security, token: Option<&str>) -> anyhow::Result<()> {
        security.check_listener(&self.control_listen)?;
        self.apis().try_for_each(|api| security.check_listener(&api))?;
        let token = token.filter(|token| !token.is_empty()).ok_or_else(|| {
            failure(
                "the API has no token",
                "make one with `openssl rand -hex 16`, and set DRIFTWOOD_TOKEN on every controller",
            )
        })?;
        self.identity.create_dir()?;
        super::serve(self.serve(security, Access::token(Secret(token.to_owned()))))
    }

    async fn serve(self, security: &Security, access: Access) -> anyhow::Result<()> {
        let joining = Joining::begin(&self.identity.dir, &self.stores, security)?;
        let metadata = self.stores.open_metadata(security)?;
        let keys = Keys::new(StdRng::from_os_rng());
        let journal = self.stores.open_journal(metadata.clone(), security, &keys)?;
        let store = joining.guard(self.stores.open_store(security, &keys)?);

        // First, so that a controller whose own port is open can stand in for the others.
        let shared = self.shared_listen.map(shared_port::join);
        let listener = security.listen_for_anyone(&self.listen).await?;
        let api_url = format!(
            "{}://{}:{}",
            security.http_scheme(),
            public_host(self.advertise.as_deref(), &self.listen)?,
            listener.port()
        );
        let user = self.only_user()?;
        let access_at = |address| access.clone().only_for(user.map(|user| Owner { user, address }));
        let own_access = match self.listen.parse::<SocketAddr>() {
            Ok(address) => access_at(SocketAddr::new(address.ip(), listener.port())),
            Err(_) => access.clone(),
        };
        let config = self.config(api_url.clone(), security)?;
        let compiler = Arc::new(Compiler {
            confined: self.compile_limits.compiler(),
            engine: Engine::new().with_key(config.vault.code_key().clone()),
        });
        let metadata_disks = super::metadata_disks::open(&self.stores, security);
        let stores =
            driftwood_controller::Stores { metadata, journal, store, keys, metadata_disks };
        tokio::spawn(super::heap::keep_trimmed());
        let controller = Controller::bind(config, stores.clone()).await;
        let controller =
            controller.with_context(|| format!("cannot listen on {}", self.control_listen))?;
        tracing::info!(api_url, control_address = controller.control_address(), "listening");

        let names = self.node_names.iter().cloned().collect();
        let store_nodes = StoreNodes::new(&self.stores, &stores, names, security);
        self.metrics.serve(security, (controller.handle(), store_nodes.clone())).await?;
        let tls = security.tls().map(|tls| tls.to_controllers()).unwrap_or_default();
        let router = api::router(
            controller.handle(),
            stores.clone(),
            store_nodes,
            compiler,
            access.clone(),
            &tls,
            security.node_key(),
        );
        let router = match &self.authority {
            Some(dir) => {
                anyhow::ensure!(security.own_tls().is_some(), "--authority needs --certs");
                router.layer(axum::Extension(Arc::new(driftwood_tls::Authority::read(dir)?)))
            }
            None => router,
        };
        let own_router = match security.node_key() {
            Some(key) => api::with_proof(router.clone(), key, listener.port()),
            None => router.clone(),
        };
        let serve_shared = async {
            let Some((port, address)) = shared.zip(self.shared_listen) else {
                return pending().await;
            };
            let port = security.for_anyone(Box::new(port.await.context("cannot share a port")?));
            serve_api(port, router.clone(), access_at(address)).await
        };
        let leader = (controller.handle(), controller.control_address());
        // The API answers meanwhile, so that `status` can name the metadata nodes that are down.
        let run = async {
            let cluster = joining.join_or_found(&stores.metadata, &stores.store).await?;
            tokio::spawn(stores.store.clone().keep_trying());
            stores.journal.require_marker(&marks::name(cluster));
            tokio::spawn(stores.journal.clone().stay_connected());
            tokio::spawn(stores.journal.clone().warm_up(rand::random()));
            // As a task it shares a thread with its sessions, which then need not wake this one.
            let ended = tokio::spawn(controller.run(cluster)).await;
            let Err(error) = ended.context("the controller has panicked")?;
            Err(error.into())
        };
        let own = (&*self.identity.name, self.ports());
        tokio::select! {
            never = ports::announce_with_stores(leader, own, &self.stores, security) => {
                match never {}
            }
            failure = serve_shared => failure,
            failure = run => failure,
            failure = serve_api(listener, own_router, own_access) => failure,
        }
    }

    /// The user to whom the token is tied, if it is.
    fn only_user(&self) -> anyhow::Result<Option<u32>> {
        if !self.own_user_only {
            return Ok(None);
        }
        let is_loopback =
            |api: String| api.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
        anyhow::ensure!(self.apis().all(is_loopback), "--own-user-only needs loopback addresses");
        let user = socket_owner::own_user().inspect_err(|error| {
            tracing::warn!(%error, "this kernel cannot tell who calls, so any user may use the token");
        });
        Ok(user.ok())
    }

    fn config(&self, api_url: String, security: &Security) -> anyhow::Result<Config> {
        Ok(Config {
            name: self.identity.name.clone(),
            control_listen: self.control_listen.clone(),
            advertise: public_host(self.advertise.as_deref(), &self.control_listen)?,
            api_url,
            policy: Policy {
                evict_after: Duration::from_millis(self.evict_after_ms),
                rebalance: !self.no_rebalance,
                trust_metadata: self.trust_metadata,
                receipts_kept: self.receipts_kept,
                ..Policy::default()
            },
            vault: self.vault()?,
            network: security.network(),
            rng: StdRng::from_os_rng(),
            wall: Arc::new(|| SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()),
        })
    }

    fn vault(&self) -> anyhow::Result<Vault> {
        let vault = Vault::new(&read_key(&self.secrets_key_file)?);
        Ok(match &self.old_secrets_key_file {
            Some(old) => vault.replacing(&read_key(old)?),
            None => vault,
        })
    }

    fn apis(&self) -> impl Iterator<Item = String> {
        self.shared_listen.iter().map(ToString::to_string).chain([self.listen.clone()])
    }

    fn ports(&self) -> Vec<String> {
        let advertise = self.advertise.as_deref();
        let listeners = self.apis().chain([self.control_listen.clone()]);
        let ports = listeners.flat_map(|listen| ports::address_aliases(&listen, advertise));
        ports.chain(self.metrics.ports(advertise)).collect()
    }
}

pub(crate) fn read_key(path: &Path) -> anyhow::Result<Vec<u8>> {
    let key = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    if key.len() < KEY_BYTES_MIN {
        return Err(failure(
            format!("{} is too short to be a key", path.display()),
            format!("make one with `head -c {KEY_BYTES_MIN} /dev/urandom`"),
        ));
    }
    Ok(key)
}
