//! `driftwood node anchor`.

mod channel;
mod succession;
mod welcome;

use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use driftwood_anchor::{
    Alarms, Anchor, Config, DESCRIPTORS_DEFAULT, Domain, FilteredTcp, LINGER_DEFAULT,
    LOCAL_PORTS_DEFAULT, Listeners, Membership, Options, OutsideTcp, Proxies, PublicUrl,
    REQUEST_BYTES_DEFAULT, Reserved, Trust, paced_runtime,
};
use driftwood_protocol::Boot;
use driftwood_protocol::control::HostPattern;
use driftwood_tls::{Acceptor, Credentials};
use rustix::process::{Resource, getrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;

pub use self::channel::is_listened_to;
pub use self::succession::is_serving;
use self::succession::{Incumbent, Ports, Predecessor};
use super::flags::{Controllers, Identity};
use super::{membership, reload};
use crate::metrics::{self, Metrics};
use crate::security::Security;
use crate::{ports, replacement};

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
    /// The start of programs' URLs, such as wss://agents.example.com, if a load balancer stands in
    /// front of the anchors. It can check GET /healthz on --listen
    #[arg(long, env = "DRIFTWOOD_PUBLIC_URL", value_name = "URL")]
    public_url: Option<PublicUrl>,
    /// The load balancers whose X-Forwarded-For and X-Forwarded-Proto are believed: addresses or
    /// ranges, with commas between
    #[arg(long, env = "DRIFTWOOD_TRUSTED_PROXIES", value_name = "CIDR", value_delimiter = ',')]
    trusted_proxies: Vec<Proxies>,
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
    /// Hosts from which apps' `jwks` may be fetched although they are private, or have no TLS: HOST or
    /// HOST:PORT, with commas between
    #[arg(long, env = "DRIFTWOOD_JWKS_HOSTS", value_name = "HOST", value_delimiter = ',')]
    jwks_hosts: Vec<HostPattern>,
    /// Ports that no egress rule may lead to, beside the cluster's own: HOST:PORT or *:PORT, with
    /// commas between
    #[arg(long, env = "DRIFTWOOD_RESERVED", value_name = "HOST:PORT", value_delimiter = ',')]
    reserved: Vec<Reserved>,
    /// Drop a peer that takes no output for this long, once its program has closed the connection
    #[arg(long, env = "DRIFTWOOD_LINGER_S", default_value_t = LINGER_DEFAULT.as_secs())]
    linger_s: u64,
    /// The memory that all programs share for requests that have not been sent yet. They share as
    /// much again for input and output that wait
    #[arg(long, env = "DRIFTWOOD_REQUESTS_MIB", default_value_t = REQUEST_BYTES_DEFAULT >> 20)]
    requests_mib: usize,
    /// The most cores to use. Only one is used until that one falls behind
    #[arg(long, env = "DRIFTWOOD_ANCHOR_THREADS", default_value = "8")]
    threads: NonZeroUsize,
    /// How long events may gather under load, to share a wake-up. It adds about twice as much delay
    #[arg(long, env = "DRIFTWOOD_ANCHOR_PACE_US", default_value_t = 0)]
    // 200 takes a third off the CPU of an anchor that is measured alone, but only 2 µs an event in a cluster.
    // Try it if anchors are short of cores. See `journal/where-the-delay-goes.md`.
    pace_us: u64,
    /// Take over from the anchor that runs in --dir, with all its connections. That one then exits
    #[arg(long)]
    replace: bool,
}

impl Args {
    /// Runs the anchor until it is evicted, replaced, or told to end.
    pub fn run(self, security: &Security) -> anyhow::Result<()> {
        security.check_listener(&self.link_listen)?;
        if self.user_cert.is_none() {
            security.check_plaintext(&self.listen, "pass --user-cert and --user-key")?;
        }
        self.metrics.address().map(|address| security.check_listener(address)).transpose()?;
        let dir = self.identity.create_dir()?;
        let runtime = paced_runtime(Duration::from_micros(self.pace_us))?;
        let outcome = runtime.block_on(self.serve(&dir, security));
        // A name lookup that hangs must not keep an evicted anchor from exiting.
        runtime.shutdown_background();
        outcome
    }

    async fn serve(self, dir: &Path, security: &Security) -> anyhow::Result<()> {
        let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
        let (tls, trust) = self.certificates(security)?;
        let cluster = membership::recall(dir).first().copied();
        let (predecessor, ports) = if self.replace {
            let call = async {
                let controllers = &self.controllers.controllers;
                let welcome = welcome::check(&*security.network(), controllers, cluster).await;
                welcome.context("cannot take over: no controller lets us in")?;
                Predecessor::call(dir).await
            };
            tokio::select! {
                biased;
                why = called_off(&mut terminate) => return Err(why.context("cannot take over")),
                called = call => called.map(|(predecessor, ports)| (Some(predecessor), ports))?,
            }
        } else {
            (None, Ports::bind(dir, &self.listen, &self.link_listen, self.metrics.address())?)
        };
        let boot = predecessor.as_ref().map_or_else(|| Boot(rand::random()), Predecessor::boot);
        let mut anchor = self.build(boot, &ports, tls, trust, security)?;
        let (handover, identity) = (anchor.handover(), self.lasting_identity(&anchor));
        if let Some(port) = &ports.metrics {
            let port = security.for_anyone(handover.gate(Box::new(share(port)?)));
            tokio::spawn(metrics::answer(port, anchor.monitor()));
        }
        // Nothing that can fail may come after this.
        if let Some(predecessor) = predecessor {
            let replaced = predecessor.replace(&mut anchor, &identity, called_off(&mut terminate));
            replaced.await.context("cannot take over")?;
            replacement::report_success();
        }

        let (advertise, controllers) = (self.advertise.as_deref(), self.controllers.controllers);
        let own =
            [ports::address_aliases(&self.link_listen, advertise), self.metrics.ports(advertise)];
        let Identity { name, rack, .. } = self.identity;
        ports::announce(security.network(), controllers.clone(), Some(name.clone()), own.concat());
        let (cluster, mut joined) = watch::channel(cluster);
        let dir = dir.to_owned();
        tokio::spawn(async move {
            if let Ok(Some(cluster)) = joined.wait_for(Option::is_some).await.map(|it| *it) {
                tokio::task::spawn_blocking(move || membership::remember(&dir, cluster));
            }
        });
        let membership = Membership { cluster, name, rack, controllers };
        tokio::select! {
            served = anchor.serve(membership, async { _ = terminate.recv().await }) => Ok(served?),
            () = Incumbent { handover, ports, boot, identity }.await_successor() => Ok(()),
        }
    }

    /// What users are shown and servers are judged by, kept up to date on `SIGHUP`.
    fn certificates(&self, security: &Security) -> anyhow::Result<(Option<Acceptor>, Trust)> {
        let (files, authorities) =
            (self.user_cert.clone().zip(self.user_key.clone()), self.upstream_ca.clone());
        let read = move || {
            let tls =
                files.as_ref().map(|(chain, key)| Acceptor::public(chain, key)).transpose()?;
            anyhow::Ok((tls, Trust::system_and(&authorities)?))
        };
        let in_use = read()?;
        let ((tls, trust), cluster) = (in_use.clone(), security.tls().cloned());
        reload::on_hangup(Duration::MAX, move || {
            let (newer_tls, newer_trust) = read()?;
            cluster.iter().try_for_each(Credentials::reload)?;
            tls.iter().zip(&newer_tls).for_each(|(tls, newer)| tls.replace_with(newer));
            trust.replace_with(&newer_trust);
            Ok(())
        })?;
        Ok(in_use)
    }

    fn build(
        &self,
        boot: Boot,
        ports: &Ports,
        tls: Option<Acceptor>,
        trust: Trust,
        security: &Security,
    ) -> anyhow::Result<Anchor> {
        let mut reserved = self.reserved.clone();
        for address in self.controllers.controllers.iter().chain([&self.link_listen]) {
            reserved.push(address.parse().map_err(anyhow::Error::msg)?);
        }
        let outside = Arc::new(FilteredTcp::new(reserved));
        let config = Config {
            boot,
            listen: self.listen.clone(),
            link_listen: self.link_listen.clone(),
            advertise: self.advertise.clone(),
            cluster: security.network(),
            outside: outside.clone(),
            trust,
        };
        let options = Options {
            tls,
            domain: self.domain.clone(),
            public_url: self.public_url.clone(),
            proxies: self.trusted_proxies.clone(),
            jwks_hosts: self.jwks_hosts.clone(),
            linger: Duration::from_secs(self.linger_s),
            request_bytes: self.requests_mib.saturating_mul(1 << 20),
            local_ports: local_ports().unwrap_or(LOCAL_PORTS_DEFAULT),
            descriptors: descriptors().unwrap_or(DESCRIPTORS_DEFAULT),
            alarms: Alarms::precise().context("cannot make a timer")?,
        };
        let listeners = Listeners {
            users: OutsideTcp::listener(share(&ports.users)?),
            links: config.cluster.protect(Box::new(share(&ports.links)?)),
        };
        let make = if self.replace { Anchor::succeed } else { Anchor::on };
        let mut anchor = make(listeners, config, options)?;
        anchor.set_egress_filter(outside);
        anchor.spread_over(self.threads.min(std::thread::available_parallelism()?))?;
        Ok(anchor)
    }

    fn lasting_identity(&self, anchor: &Anchor) -> succession::Identity {
        let parts = [
            ("--name", &*self.identity.name),
            ("--rack", &self.identity.rack),
            ("--listen", &self.listen),
            ("--link-listen", &self.link_listen),
            ("--metrics-listen", self.metrics.address().unwrap_or_default()),
            ("URL", anchor.url()),
            ("address for executors", anchor.link_address()),
        ];
        parts.map(|(what, value)| (what.into(), value.into())).into()
    }
}

/// A successor that took over only to end would close every connection.
async fn called_off(terminate: &mut Signal) -> anyhow::Error {
    tokio::select! {
        _ = terminate.recv() => anyhow!("this process was told to end"),
        () = replacement::until_abandoned() => anyhow!("the command that started it has ended"),
    }
}

fn descriptors() -> Option<usize> {
    getrlimit(Resource::Nofile).current?.try_into().ok()
}

/// How many ports the kernel chooses from for a connection.
fn local_ports() -> Option<usize> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut ends = range.split_whitespace().map(|port| port.parse::<usize>().ok());
    let (first, last) = (ends.next()??, ends.next()??);
    Some(last.checked_sub(first)? + 1)
}

/// The original is kept for a successor.
fn share(listener: &TcpListener) -> std::io::Result<tokio::net::TcpListener> {
    tokio::net::TcpListener::from_std(listener.try_clone()?)
}
