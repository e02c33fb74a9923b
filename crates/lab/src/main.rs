//! The `driftwood-lab` command.

use std::io::{IsTerminal, stdin};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use driftwood_lab::{
    Client, Cluster, Cpus, Language, Options, Range, Target, Workload, add_chaos, add_kills, wait,
};

/// Puts Driftwood under load and faults, and checks its promises from outside
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Play a workload. Exits with 1 if a promise is broken, and 2 if the run cannot be made
    Run(Box<RunArgs>),
    /// Like `run`, with random, overlapping faults on every role in place of the workload's own
    Chaos {
        /// The mean time between faults
        #[arg(long, value_name = "MS", default_value = "1500")]
        gap_ms: NonZeroU32,
        /// Only kill anchors and executors, often together
        #[arg(long)]
        kills: bool,
        #[command(flatten)]
        run: Box<RunArgs>,
    },
    /// Build a workload's harnesses into a folder, for `--module` and `--corpus` on other machines
    Build {
        #[arg(value_name = "WORKLOAD.json")]
        workload: PathBuf,
        folder: PathBuf,
        /// As for `run`
        #[arg(long, value_enum)]
        lang: Option<Language>,
    },
    /// Kill the chat example's executor mid-sentence. On a terminal, stay up afterwards
    Demo,
}

#[derive(Args)]
struct RunArgs {
    #[arg(value_name = "WORKLOAD.json")]
    workload: PathBuf,
    /// Start the cluster with replicated stores
    #[arg(long, group = "target")]
    replicated: bool,
    /// Start the cluster with mutual TLS between its nodes
    #[arg(long, conflicts_with_all = ["native", "api"])]
    tls: bool,
    /// Run the harnesses as plain processes, with no durability and no faults
    #[arg(long, group = "target")]
    native: bool,
    /// Use a running cluster, with the token in DRIFTWOOD_TOKEN. Plays only moves and drains
    #[arg(long, group = "target", value_name = "URL")]
    api: Option<String>,
    /// Print the report as JSON, with a timeline
    #[arg(long)]
    json: bool,
    /// Confine the cluster or the native harnesses to these cores, and the lab to the others
    #[arg(long, value_name = "LIST", conflicts_with = "api")]
    cpus: Option<Cpus>,
    /// The binary to drive [default: the one beside this]
    #[arg(long, value_name = "PATH")]
    driftwood: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    overrides: Overrides,
}

#[derive(Args)]
#[command(next_help_heading = "Changes to the workload")]
struct Overrides {
    /// Faults after the end are left out
    #[arg(long, value_name = "SECONDS")]
    duration: Option<f64>,
    /// Go on for at least this long after the last fault
    #[arg(long, value_name = "SECONDS")]
    follow: Option<f64>,
    /// The number of harnesses
    #[arg(long, value_name = "N")]
    programs: Option<usize>,
    /// One size for every heap, or a range
    #[arg(long, value_name = "MB[-MB]", value_parser = parse_range)]
    heap_mb: Option<Range>,
    /// The pace of one answer
    #[arg(long, value_name = "RATE")]
    events_per_s: Option<f64>,
    /// The number of executors
    #[arg(long, value_name = "N")]
    executors: Option<usize>,
    /// Give each executor a rack of its own, and deal those over so many zones
    #[arg(long, value_name = "N")]
    zones: Option<usize>,
    /// The number of anchors
    #[arg(long, value_name = "N")]
    anchors: Option<usize>,
    /// Draw other sizes, pauses and victims
    #[arg(long)]
    seed: Option<u64>,
    /// Leave every fault out
    #[arg(long)]
    no_faults: bool,
}

impl Overrides {
    fn apply(self, workload: &mut Workload) {
        workload.duration_s = self.duration.unwrap_or(workload.duration_s);
        workload.programs = self.programs.unwrap_or(workload.programs);
        workload.heap_mb = self.heap_mb.unwrap_or(workload.heap_mb);
        workload.events_per_s = self.events_per_s.unwrap_or(workload.events_per_s);
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.faults.retain(|_| !self.no_faults);
        let last_fault_s = workload.faults.iter().map(|fault| fault.at_s).reduce(f64::max);
        if let Some((at_s, follow_s)) = last_fault_s.zip(self.follow) {
            workload.duration_s = workload.duration_s.max(at_s + follow_s);
        }
        let shape = &mut workload.cluster;
        shape.executors = self.executors.unwrap_or(shape.executors);
        shape.racks = shape.racks.min(shape.executors);
        if self.zones.is_some() {
            (shape.racks, shape.zones) = (shape.executors, self.zones);
        }
        shape.anchors = self.anchors.unwrap_or(shape.anchors);
    }
}

fn parse_range(text: &str) -> Result<Range> {
    let (low, high) = text.split_once('-').unwrap_or((text, text));
    Ok(Range(low.parse()?, high.parse()?))
}

fn main() -> ExitCode {
    let command = Command::parse();
    let outcome = wait::catch_interrupts().and_then(|()| match command {
        Command::Run(args) => run(*args, |_| {}),
        Command::Chaos { gap_ms, kills, run: args } => {
            let (gap_s, replicated) = (f64::from(gap_ms.get()) / 1000.0, args.replicated);
            run(*args, |workload| match kills {
                true => add_kills(workload, gap_s),
                false => add_chaos(workload, replicated, gap_s),
            })
        }
        Command::Build { workload, folder, lang } => build(&workload, &folder, lang),
        Command::Demo => demo(),
    });
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn run(args: RunArgs, add_faults: impl FnOnce(&mut Workload)) -> Result<ExitCode> {
    driftwood_lab::stop_clock_on_signal()?;
    let mut workload = Workload::read(&args.workload)?;
    args.overrides.apply(&mut workload);
    add_faults(&mut workload);
    args.cpus.map(Cpus::vacate).transpose()?;
    let binary = || args.driftwood.map_or_else(driftwood_beside_us, Ok);
    let target = match args.api {
        Some(api) => Target::Remote(Client::remote(binary()?, &api)),
        None if args.native => Target::Native(args.cpus),
        None => Target::Local(
            Cluster::builder(binary()?)
                .as_shipped()
                .replicated(args.replicated)
                .tls(args.tls)
                .cpus(args.cpus),
        ),
    };
    let report = driftwood_lab::run(workload, target, &args.options)?;
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{report}");
    }
    Ok(if report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn build(workload: &Path, folder: &Path, language: Option<Language>) -> Result<ExitCode> {
    let client = Client::without_cluster(driftwood_beside_us()?);
    driftwood_lab::build_into(folder, &client, &Workload::read(workload)?, language)?;
    Ok(ExitCode::SUCCESS)
}

fn demo() -> Result<ExitCode> {
    driftwood_lab::demo(&driftwood_beside_us()?, stdin().is_terminal())?;
    Ok(ExitCode::SUCCESS)
}

fn driftwood_beside_us() -> Result<PathBuf> {
    let lab = std::env::current_exe().context("cannot find this executable")?;
    let binary = lab.with_file_name("driftwood");
    ensure!(binary.exists(), "there is no {}\n  help: run `make build`", binary.display());
    Ok(binary)
}
