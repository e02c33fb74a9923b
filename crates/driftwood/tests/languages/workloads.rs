//! Workloads that are played by the lab's other harnesses.

use anyhow::Result;
use driftwood_lab::{Cluster, Language, Load, Options, Range, Target, Workload, guest};

use crate::DRIFTWOOD;

fn play_smoke(lang: Language) -> Result<()> {
    let workload = Workload::read(guest::repository().join("workloads/smoke.json"))?;
    let target = Target::Local(Cluster::builder(DRIFTWOOD));
    let options = Options { lang: Some(lang), ..Options::default() };
    let report = driftwood_lab::run(workload, target, &options)?;
    assert!(report.passed && report.checked.acks > 0, "{report}");
    Ok(())
}

#[test]
fn the_smoke_workload_breaks_no_promise_in_python() -> Result<()> {
    play_smoke(Language::Python)
}

#[test]
fn the_smoke_workload_breaks_no_promise_in_typescript() -> Result<()> {
    play_smoke(Language::Typescript)
}

#[test]
fn agents_on_the_sdks_keep_their_conversations_through_a_failover_and_failed_turns() -> Result<()> {
    let mut workload = Workload::read(guest::repository().join("workloads/sdk-agents.json"))?;
    (workload.programs, workload.events_per_turn) = (3, Range(10, 50));
    (workload.model_cut_share, workload.vanish_share) = (0.2, 0.2);
    workload.conversations.iter_mut().for_each(|it| it.turns = 8);
    let cluster = Cluster::builder(DRIFTWOOD).up()?;
    let load = Load::start(&cluster, workload)?;
    load.wait_until("first conversations", |it| it.prompts >= 15)?;
    cluster.kill(&cluster.executor_of(&load.program(1))?)?;
    load.wait_until_served()?;
    let before = load.counts().prompts;
    load.wait_until("more of them", |it| it.prompts >= before + 30 && it.failed_turns > 0)?;
    load.finish().map(drop)
}

#[test]
fn the_smoke_workload_breaks_no_promise_with_the_bare_relay() -> Result<()> {
    play_smoke(Language::C)
}
