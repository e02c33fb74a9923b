//! `driftwood up`

use std::path::Path;
use std::time::Duration;

use anstream::println;
use anyhow::bail;
use clap::builder::RangedU64ValueParser;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

use super::print::{counted, emit, spinner};
use crate::cluster_file::{ClusterFile, Node};
use crate::discovery::Discovery;
use crate::local::{self, Lifetime, Locked, Shape, Started, State};
use crate::report::failure;

const WATCH_EVERY: Duration = Duration::from_millis(50);

/// Start a cluster on this machine, or start the stopped nodes of one
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Return once the cluster serves, and leave it running. Otherwise it runs until Ctrl-C
    #[arg(long, short)]
    detach: bool,
    /// Keep data in BookKeeper and ZooKeeper, and run two controllers
    #[arg(long)]
    replicated: bool,
    /// Use mutual TLS between all the nodes, not only with the stores, and serve the API over https
    #[arg(long)]
    tls: bool,
    /// Run the replicated stores without TLS. Any user of this machine can then read and change all
    #[arg(long, conflicts_with = "tls")]
    // It saves the stores' TLS, about 12 µs an event, so it is for a machine with no other user.
    // See `journal/bugs/a-local-user-took-over-a-replicated-cluster.md`.
    insecure: bool,
    /// How many executors [default: 3]
    #[arg(long, value_name = "N", value_parser = count())]
    executors: Option<usize>,
    /// How many racks to deal the executors over [default: 3]
    #[arg(long, value_name = "N", value_parser = count())]
    racks: Option<usize>,
    /// How many zones to deal those racks over [default: 1]
    #[arg(long, value_name = "N", value_parser = count())]
    zones: Option<usize>,
    /// How many anchors [default: 2]
    #[arg(long, value_name = "N", value_parser = count())]
    anchors: Option<usize>,
    /// With --detach: start one stopped node again, even if its directory was deleted
    #[arg(long, value_name = "NODE", requires = "detach")]
    only: Option<String>,
    /// With --detach: replace a running anchor's process by this binary, and keep its connections and its
    /// `DRIFTWOOD_*` variables
    #[arg(long, value_name = "NODE", requires = "detach", conflicts_with = "only")]
    replace: Option<String>,
}

fn count() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..=1000)
}

impl Args {
    pub(super) async fn run(self, discovery: &Discovery) -> anyhow::Result<()> {
        let dir = discovery.dir()?;
        let mut interrupted = std::pin::pin!(interruption()?);
        if let Some(name) = &self.replace {
            let old = tokio::select! {
                biased;
                old = replace(discovery, name) => old?,
                () = &mut interrupted => {
                    bail!("interrupted; the old process of {name} goes on, unless it had just let go")
                }
            };
            tokio::select! {
                () = until_gone(&old) => {}
                () = interrupted => {}
            }
            println!("{name} has been replaced.");
            return Ok(());
        }
        let (cluster, mut started) = match &self.only {
            Some(name) => start_one(discovery, name)?,
            None => self.start_all(&dir)?,
        };
        let progress = spinner("starting".to_owned());
        let waiting_for = |node: &Node| progress.set_message(format!("waiting for {}", node.name));
        let wait = async {
            let lacking = local::wait_until_serving(&dir, &mut started, waiting_for).await?;
            if self.only.is_some() || lacking.is_some() {
                return anyhow::Ok((lacking, Vec::new()));
            }
            progress.set_message("waiting for a green status");
            Ok((None, local::wait_until_green(&discovery.local_endpoints()?.client()).await?))
        };
        let (lacking, problems) = tokio::select! {
            outcome = wait => outcome?,
            () = &mut interrupted => bail!("interrupted before the cluster was up"),
        };
        drop(progress);
        started.iter_mut().for_each(Started::release);
        let subject = self.only.as_deref().unwrap_or("The cluster");
        match lacking {
            Some(role) => println!("{subject} has started, and needs more {role} nodes to serve."),
            None if self.only.is_some() => println!("{subject} is up."),
            None => println!("{}", summary(&cluster, &dir)),
        }
        for problem in problems {
            emit(format!("problem: {problem}\n").as_bytes())?;
        }
        if self.detach {
            return Ok(());
        }
        println!("Press Ctrl-C to stop it.");
        tokio::select! {
            outcome = watch(&dir, started) => outcome,
            () = interrupted => super::down::run(discovery),
        }
    }

    fn start_all(&self, dir: &Path) -> anyhow::Result<(ClusterFile, Vec<Started>)> {
        let lifetime = if self.detach { Lifetime::Detached } else { Lifetime::Foreground };
        let locked = Locked::acquire(dir)?;
        let Some(mut cluster) = locked.read()? else {
            return locked.create(&self.shape(Shape::default()), lifetime);
        };
        let has = Shape::of(&cluster);
        let wants = self.shape(has);
        let racks = wants.racks.min(wants.executors);
        if (Shape { racks, zones: wants.zones.min(racks), ..wants }) != has {
            return Err(failure(
                format!("{} holds a cluster of another shape: {}", dir.display(), describe(has)),
                "resume it with a plain `driftwood up`, or choose another --dir",
            ));
        }
        let started = locked.start(&mut cluster, |_| true, lifetime)?;
        Ok((cluster, started))
    }

    fn shape(&self, otherwise: Shape) -> Shape {
        let replicated = self.replicated || otherwise.replicated;
        Shape {
            replicated,
            tls: self.tls || otherwise.tls,
            insecure: (self.insecure && replicated) || otherwise.insecure,
            executors: self.executors.unwrap_or(otherwise.executors),
            racks: self.racks.unwrap_or(otherwise.racks),
            zones: self.zones.unwrap_or(otherwise.zones),
            anchors: self.anchors.unwrap_or(otherwise.anchors),
        }
    }
}

/// The node's place in cluster.json, which never changes.
fn find(discovery: &Discovery, name: &str) -> anyhow::Result<usize> {
    let names: Vec<_> = discovery.local()?.nodes.into_iter().map(|node| node.name).collect();
    names.iter().position(|known| known == name).ok_or_else(|| {
        let advice = format!("its nodes are {}", names.join(", "));
        failure(format!("the cluster has no node `{name}`"), advice)
    })
}

async fn replace(discovery: &Discovery, name: &str) -> anyhow::Result<Node> {
    let index = find(discovery, name)?;
    let locked = Locked::acquire(&discovery.dir()?)?;
    locked.replace(&mut discovery.local()?, index).await
}

async fn until_gone(node: &Node) {
    while !matches!(local::state(node), State::Gone | State::Paused) {
        sleep(WATCH_EVERY / 10).await;
    }
}

fn start_one(discovery: &Discovery, name: &str) -> anyhow::Result<(ClusterFile, Vec<Started>)> {
    find(discovery, name)?;
    let locked = Locked::acquire(&discovery.dir()?)?;
    let mut cluster = discovery.local()?;
    let started = locked.start(&mut cluster, |node| node.name == name, Lifetime::Detached)?;
    if started.is_empty() {
        let advice = "kill it first, or send SIGCONT if it is paused; its pid is in cluster.json";
        return Err(failure(format!("{name} has not stopped"), advice));
    }
    Ok((cluster, started))
}

/// Resolves at the first SIGINT or SIGTERM. From this call on, neither kills the process.
fn interruption() -> anyhow::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Reports nodes as they end, until none is left.
async fn watch(dir: &Path, mut started: Vec<Started>) -> anyhow::Result<()> {
    let is_live =
        |cluster: ClusterFile| cluster.nodes.iter().any(|n| local::state(n) != State::Gone);
    while !started.is_empty() || ClusterFile::read(dir)?.is_some_and(is_live) {
        started.retain_mut(|node| {
            let Some(status) = node.exit_status() else { return true };
            let name = &node.node.name;
            if status.success() {
                println!("{name} has been replaced, or was told to end.");
                return false;
            }
            println!("{name} ended ({status}). To restart it: driftwood up --detach --only {name}");
            false
        });
        sleep(WATCH_EVERY).await;
    }
    Ok(())
}

fn summary(cluster: &ClusterFile, dir: &Path) -> String {
    let shape = Shape::of(cluster);
    let caveat = match shape.insecure {
        true => "\nThis machine's other users can change the stores, and so take over the cluster.",
        false => "",
    };
    format!(
        "The cluster is up: {}.\n  API   {}\n  logs  {}\n\
         `driftwood dashboard` prints a link that shows it in a browser.{caveat}",
        describe(shape),
        cluster.api,
        dir.join("logs").display(),
    )
}

fn describe(
    Shape { replicated, tls, insecure, executors, racks, zones, anchors }: Shape,
) -> String {
    let zones = if zones > 1 { format!(" and {zones} zones") } else { String::new() };
    format!(
        "{} in {}{zones}, {}, {} stores{}",
        counted(executors, "executor"),
        counted(racks, "rack"),
        counted(anchors, "anchor"),
        if replicated { "replicated" } else { "embedded" },
        match (tls, insecure) {
            (true, _) => ", mutual TLS",
            (_, true) => " without TLS",
            _ => "",
        },
    )
}
