//! `driftwood nodes`, `status`, `drain` and `raise-format`.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Context;
use driftwood_controller::api::Client;
use driftwood_controller::view::{self, NodeRole, NodeView, Refusal, RefusalKind, StatusView};
use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};

use crate::commands::print::{self, emit, or_dash};
use crate::discovery::Discovery;
use crate::local::{self, State};

const PROGRESS_EVERY: Duration = Duration::from_millis(200);

/// Empty an executor or an anchor, and return once it is safe to kill. It stays empty until `undrain`
#[derive(Debug, clap::Args)]
pub struct Drain {
    /// The executor or anchor
    node: String,
    /// How long an anchor's connections may last before it closes them [default: 30]
    #[arg(long, value_name = "SECONDS")]
    deadline: Option<u64>,
    /// Drain an executor even if `capacity` would show no headroom without it
    #[arg(long)]
    force: bool,
}

impl Drain {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let drain = view::Drain {
            deadline_ms: self.deadline.map(|s| s.saturating_mul(1_000)),
            force: self.force,
        };
        tokio::select! {
            biased;
            drained = client.drain(&self.node, &drain) => drained?,
            never = self.show_progress(client) => match never {},
        }
        emit(format!("{} is empty and safe to kill\n", self.node).as_bytes()).map(drop)
    }

    async fn show_progress(&self, client: &Client) -> Infallible {
        let style = ProgressStyle::with_template("{prefix} [{bar:30}] {msg} left, {elapsed}");
        let bar = ProgressBar::new(0)
            .with_style(style.expect("the template is well formed").progress_chars("=> "))
            .with_prefix(format!("draining {}", self.node))
            .with_finish(ProgressFinish::AndClear);
        while !bar.is_hidden() {
            let nodes = client.nodes().await.unwrap_or_default();
            if let Some(node) = nodes.iter().find(|node| node.name == self.node) {
                let left = node.programs as u64 + node.connections;
                let total = left.max(bar.length().unwrap_or(0));
                let unit = if node.role == NodeRole::Anchor { "connections" } else { "programs" };
                bar.set_length(total);
                bar.set_position(total - left);
                bar.set_message(format!("{left} {unit}"));
            }
            tokio::time::sleep(PROGRESS_EVERY).await;
        }
        std::future::pending().await
    }
}

pub async fn raise_format(client: &Client) -> anyhow::Result<()> {
    client.raise_format().await?;
    let level = client.status().await?.format.context("no controller leads any more")?.level;
    emit(format!("the cluster is at format level {level}\n").as_bytes()).map(drop)
}

pub fn table(nodes: &[NodeView]) -> String {
    let row = |node: &NodeView| {
        let vitals = node.vitals.as_ref();
        let zone = node.zone.as_ref().map(|zone| format!("{zone}/")).unwrap_or_default();
        let labels = node.machine.labels.iter().map(|(key, value)| format!("{key}={value}"));
        [
            node.name.clone(),
            node.role.to_string(),
            format!("{zone}{}", or_dash(node.rack.as_ref())),
            format!("{}{}", node.state, if node.is_cordoned { ",cordoned" } else { "" }),
            or_dash(vitals.map(|_| node.programs)),
            or_dash(vitals.map(|_| node.standby_for)),
            or_dash(vitals.map(|vitals| HumanBytes(vitals.memory.used_bytes))),
            or_dash(vitals.map(|vitals| format!("{:.2}", vitals.pressure.load.ratio()))),
            or_dash((node.role == NodeRole::Anchor).then_some(node.connections)),
            or_dash(labels.reduce(|all, next| format!("{all},{next}"))),
        ]
    };
    let header = [
        "NAME",
        "ROLE",
        "RACK",
        "STATE",
        "PROGRAMS",
        "STANDBY FOR",
        "MEMORY",
        "LOAD",
        "CONNECTIONS",
        "LABELS",
    ];
    print::table(header, nodes.iter().map(row))
}

/// When no controller answers, a local cluster's directory can still say which nodes are missing.
pub async fn ask_status(client: &Client, cluster: &Discovery) -> Result<StatusView, Refusal> {
    client.status().await.map_err(|refusal| {
        let local = cluster.is_local().then(|| cluster.local().ok()).flatten();
        let nodes = local.into_iter().flat_map(|cluster| cluster.nodes);
        let absent = nodes.filter(|node| local::state(node) != State::Running);
        let absent: Vec<_> = absent.map(|node| node.name).collect();
        if absent.is_empty() || refusal.kind != RefusalKind::Unavailable {
            return refusal;
        }
        refusal.help(format!("`driftwood up` starts what is not running: {}", absent.join(", ")))
    })
}

pub fn status(status: &StatusView) -> String {
    let programs: Vec<_> =
        status.programs.iter().map(|(state, n)| format!("{n} {state}")).collect();
    let programs = if programs.is_empty() { "none".to_owned() } else { programs.join(", ") };
    let mut facts = match status.leader.as_ref().zip(status.format.as_ref()) {
        None => vec![("leader", "none".to_owned())],
        Some((leader, format)) => vec![
            ("leader", format!("{leader}, in term {}", status.term)),
            ("format", format!("level {}", format.level)),
            ("executors", format!("{} up", status.executors_up)),
            ("anchors", format!("{} up", status.anchors_up)),
            ("programs", programs),
        ],
    };
    if status.waiting_turns > 0 {
        let (turns, longest_s) = (status.waiting_turns, status.longest_wait_ms as f64 / 1e3);
        facts.push(("turns", format!("{turns} waiting, the longest for {longest_s:.1} s")));
    }
    if status.problems.is_empty() {
        facts.push(("problems", "none".to_owned()));
    }
    facts.extend(status.problems.iter().map(|problem| ("problem", problem.clone())));
    print::columns(facts.into_iter().map(|(name, value)| [name.to_owned(), value]))
}
