//! `driftwood node anchor`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use driftwood_anchor::{
    Anchor, Config, Domain, FilteredTcp, LINGER_DEFAULT, Membership, Options,
    REQUEST_BYTES_DEFAULT, Reserved, Trust, paced_runtime,
};
use driftwood_protocol::Boot;
use driftwood_tls::Acceptor;
use tokio::signal::unix::{SignalKind, signal};

use super::flags::{Controllers, Identity};
use crate::metrics::Metrics;
use crate::ports;
use crate::security::Security;

/// Hold programs' connections, so that they outlive executors
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    identity: Identity,
    #[command(flatten)]
    metrics: Metrics,
    /// Where users connect
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// Serve users over wss:// and https://, with the chain of certificates in this PEM file
    #[arg(long, env = "DRIFTWOOD_USER_CERT", value_name = "FILE", requires = "user_key")]
    user_cert: Option<PathBuf>,
    /// The PEM file with the key of --user-cert
    #[arg(long, env = "DRIFTWOOD_USER_KEY", value_name = "FILE", requires = "user_cert")]
    user_key: Option<PathBuf>,
    /// Give each program a host name under this domain, so that its pages can have cookies and
    /// storage. All of *.DOMAIN must lead to this anchor
    #[arg(long, env = "DRIFTWOOD_DOMAIN")]
    domain: Option<Domain>,
    /// Where executors connect
    #[arg(long, value_name = "HOST:PORT")]
    link_listen: String,
    /// The name or address by which others reach this machine, if it listens on a wildcard
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
    #[command(flatten)]
    controllers: Controllers,
    /// Also trust upstream servers that are signed by a certificate in this PEM file
    #[arg(long, env = "DRIFTWOOD_UPSTREAM_CA", value_name = "FILE")]
    upstream_ca: Vec<PathBuf>,
    /// Ports that no egress rule may lead to, beside the cluster's own: HOST:PORT or *:PORT, with
    /// commas between
    #[arg(long, env = "DRIFTWOOD_RESERVED", value_name = "HOST:PORT", value_delimiter = ',')]
    reserved: Vec<Reserved>,
    /// Drop a peer that takes no output for this long, once its program has closed the connection
    #[arg(long, env = "DRIFTWOOD_LINGER_S", default_value_t = LINGER_DEFAULT.as_secs())]
    linger_s: u64,
    /// The memory that all programs share for requests that have not been sent yet
    #[arg(long, env = "DRIFTWOOD_REQUESTS_MIB", default_value_t = REQUEST_BYTES_DEFAULT >> 20)]
    requests_mib: usize,
    /// The most cores to use. Only one is used until that one falls behind
    #[arg(long, env = "DRIFTWOOD_ANCHOR_THREADS", default_value = "8")]
    threads: NonZeroUsize,
    /// How long events may gather under load, to share a wake-up. It adds about twice as much delay
    #[arg(long, env = "DRIFTWOOD_ANCHOR_PACE_US", default_value_t = 0)]
    pace_us: u64,
}

impl Args {
    /// Runs the anchor until it is evicted, or told to end.
    pub fn run(self, security: &Security) -> anyhow::Result<()> {
        security.check_listener(&self.link_listen)?;
        if self.user_cert.is_none() {
            security.check_plaintext(&self.listen, "pass --user-cert and --user-key")?;
        }
        self.identity.create_dir()?;
        let runtime = paced_runtime(Duration::from_micros(self.pace_us))?;
        let outcome = runtime.block_on(self.serve(security));
        // A name lookup that hangs must not keep an evicted anchor from exiting.
        runtime.shutdown_background();
        outcome
    }

    async fn serve(self, security: &Security) -> anyhow::Result<()> {
        let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
        let mut reserved = self.reserved;
        for address in self.controllers.controllers.iter().chain([&self.link_listen]) {
            reserved.push(address.parse().map_err(anyhow::Error::msg)?);
        }
        let outside = Arc::new(FilteredTcp::new(reserved));
        let advertise = self.advertise.as_deref();
        let own =
            [ports::address_aliases(&self.link_listen, advertise), self.metrics.ports(advertise)];
        ports::announce(security.network(), self.controllers.controllers.clone(), own.concat());
        let files = self.user_cert.zip(self.user_key);
        let user_tls = files.map(|(chain, key)| Acceptor::public(&chain, &key)).transpose()?;
        let config = Config {
            boot: Boot(rand::random()),
            listen: self.listen,
            link_listen: self.link_listen,
            advertise: self.advertise,
            cluster: security.network(),
            outside: outside.clone(),
            trust: Trust::system_and(&self.upstream_ca)?,
        };
        let options = Options {
            tls: user_tls,
            domain: self.domain,
            linger: Duration::from_secs(self.linger_s),
            request_bytes: self.requests_mib.saturating_mul(1 << 20),
        };
        let mut anchor = Anchor::bind_with(config, options).await?;
        anchor.set_egress_filter(outside);
        anchor.spread_over(self.threads.min(std::thread::available_parallelism()?))?;
        self.metrics.serve(security, anchor.monitor()).await?;
        let Identity { name, rack, .. } = self.identity;
        let membership = Membership { name, rack, controllers: self.controllers.controllers };
        Ok(anchor.serve(membership, async { _ = terminate.recv().await }).await?)
    }
}
