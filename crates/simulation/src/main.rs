//! Plays a range of seeds, or one seed with its log.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use driftwood_simulation::{Scenario, Timeline, simulate, simulate_scenario};
use tracing_subscriber::EnvFilter;

/// Runs a Driftwood cluster through faults, deterministically. For more cores, start more of these.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    seed: u64,
    /// How many seeds to play. With one, the nodes' logs are shown, as `RUST_LOG` filters them.
    #[arg(default_value_t = 1)]
    count: u64,
    /// Play upgrades and forks, with faults at their steps.
    #[arg(long)]
    changes: bool,
    /// Play only this scenario, such as `Replacements` or `Sustained(RackLoss)`.
    #[arg(long, conflicts_with = "changes")]
    scenario: Option<Scenario>,
}

fn main() -> ExitCode {
    let Arguments { seed, count, changes, scenario } = Arguments::parse();
    let scenario = scenario.or(changes.then_some(Scenario::Changes));
    if count == 1 {
        let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into());
        let log =
            tracing_subscriber::fmt().with_timer(Timeline).with_target(false).with_ansi(false);
        log.with_env_filter(filter).init();
    }
    let (began, mut elapsed, mut failures) = (Instant::now(), Duration::ZERO, 0);
    let mut tally = BTreeMap::<_, u64>::new();
    for seed in seed..seed.saturating_add(count) {
        let report = scenario.map_or_else(|| simulate(seed), |it| simulate_scenario(it, seed));
        elapsed += report.elapsed;
        report.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_default() += count);
        if let Some(violation) = report.violation {
            println!("seed {seed} {violation}");
            failures += 1;
        }
    }
    for (what, count) in tally {
        println!("{count:>10} {what}");
    }
    println!(
        "{count} seeds, {failures} failed; {elapsed:.0?} simulated in {:.1?}",
        began.elapsed()
    );
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
