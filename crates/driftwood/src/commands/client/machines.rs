//! `driftwood cordon`, `uncordon` and `capacity`.

use anyhow::Context;
use driftwood_controller::api::Client;
use driftwood_controller::view::{Capacity, parse_selectors};
use indicatif::HumanBytes;

use crate::commands::print::{self, emit};

#[derive(Debug, clap::Args)]
pub struct Executors {
    /// The executors
    #[arg(value_name = "NODE", required_unless_present = "label", conflicts_with = "label")]
    nodes: Vec<String>,
    /// Or all that have this label. May be repeated
    #[arg(short, long, value_name = "KEY=VALUE")]
    label: Vec<String>,
}

impl Executors {
    pub async fn set_cordon(mut self, client: &Client, is_cordoned: bool) -> anyhow::Result<()> {
        if self.nodes.is_empty() {
            let wanted = parse_selectors(&self.label)?;
            let matching = client.nodes().await?.into_iter().filter(|node| {
                let has = |key| node.machine.labels.get(key).map(String::as_str);
                wanted.iter().all(|&(key, value)| has(key) == Some(value))
            });
            self.nodes.extend(matching.map(|it| it.name));
            anyhow::ensure!(!self.nodes.is_empty(), "no executor has those labels");
        }
        for (done, node) in self.nodes.iter().enumerate() {
            let rest = || format!("not done for {}", self.nodes[done..].join(", "));
            client.set_cordon(node, is_cordoned).await.with_context(rest)?;
            let state = if is_cordoned { "is cordoned" } else { "is not cordoned" };
            emit(format!("{node} {state}\n").as_bytes())?;
        }
        Ok(())
    }
}

pub fn capacity(it: &Capacity) -> String {
    let size = |bytes| HumanBytes(bytes).to_string();
    let cores = |millicores: f64| format!("{:.2}", millicores / 1e3);
    let sign = if it.headroom_bytes < 0 { "-" } else { "" };
    let facts = [
        ("usable", size(it.usable_bytes)),
        ("largest zone", size(it.largest_zone_bytes)),
        ("awake", size(it.awake_bytes)),
        ("asleep", size(it.asleep_bytes)),
        ("headroom", format!("{sign}{}", size(it.headroom_bytes.unsigned_abs()))),
        ("usable cores", cores(it.usable_millicores as f64)),
        ("largest zone's cores", cores(it.largest_zone_millicores as f64)),
        ("cores in demand", cores(it.demand_millicores as f64)),
        ("headroom in cores", cores(it.headroom_millicores as f64)),
        ("load", format!("{:.2}", it.load)),
        ("busy executors", it.busy_executors.to_string()),
        ("cost an hour", (it.cost_micros as f64 / 1e6).to_string()),
    ];
    print::columns(facts.into_iter().map(|(name, value)| [name.to_owned(), value]))
}
