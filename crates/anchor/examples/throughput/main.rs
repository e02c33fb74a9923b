//! Streams events from a fake model through one anchor and fake executors to users.
//!
//! ```text
//! cargo run --release -p driftwood-anchor --example throughput -- --streams 133
//! ```
//!
//! The anchor is a process of its own, so that its CPU time and memory can be read from `/proc`.

mod executor;
mod peers;

use std::io::{BufRead, BufReader};
use std::num::NonZeroUsize;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use driftwood_anchor::{Alarms, Anchor, Config, Options, OutsideTcp, Trust, paced_runtime};
use driftwood_net::Tcp;
use driftwood_protocol::Boot;
use driftwood_protocol::control::AnchorSettings;
use tokio::io::AsyncReadExt;

const ANCHOR: Boot = Boot(u64::MAX);
const WARM_UP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Parser)]
struct Args {
    /// Programs, each with one user and one answer that never ends
    #[arg(long, default_value_t = 133)]
    streams: u64,
    /// Events per second on each stream. With 0, users idle and nothing is asked of the model
    #[arg(long, default_value_t = 200)]
    rate: u32,
    #[arg(long, default_value_t = 1)]
    executors: u64,
    /// Requests of 600 KB per second that each executor sends besides
    #[arg(long, default_value_t = 0)]
    prompts: u32,
    /// As in a manifest. With any, executors ask for the longest tick that it allows
    #[arg(long, default_value_t = 0)]
    max_delay_ms: u64,
    #[arg(long, default_value = "8")]
    threads: NonZeroUsize,
    #[arg(long, default_value_t = 250)]
    pace_us: u64,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    #[arg(long, hide = true)]
    be_anchor: bool,
}

fn main() -> Result<()> {
    let args = Args::parse();
    if args.be_anchor {
        return paced_runtime(Duration::from_micros(args.pace_us))?.block_on(serve(args));
    }
    let mut anchor = Command::new(std::env::current_exe()?)
        .args(std::env::args().skip(1))
        .arg("--be-anchor")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let mut line = String::new();
    BufReader::new(anchor.stdout.take().context("no pipe")?).read_line(&mut line)?;
    let (users, links) = line.trim().split_once(' ').context("the anchor did not start")?;
    let empty = Usage::of(anchor.id())?;

    let model = peers::model(args)?;
    for boot in 0..args.executors {
        let links = links.to_owned();
        on_thread(move || executor::run(args, boot, links, model));
    }
    let delays = peers::users(args, users)?;
    std::thread::sleep(WARM_UP);
    delays.take();
    let before = Usage::of(anchor.id())?;
    std::thread::sleep(Duration::from_secs(args.seconds));
    let (after, mut delays_us) = (Usage::of(anchor.id())?, delays.take());

    print!("{:.1} KB per stream", (after.resident_kb - empty.resident_kb) / args.streams as f64);
    if !delays_us.is_empty() {
        delays_us.sort_unstable();
        let [p50, p99, p999] = [500, 990, 999].map(|rank| delays_us[delays_us.len() * rank / 1000]);
        let events = delays_us.len() as f64;
        print!(", {:.0} events/s", events / args.seconds as f64);
        print!(", {:.1} CPU µs/event", (after.cpu_us - before.cpu_us) / events);
        print!(", both crossings p50 {p50} p99 {p99} p99.9 {p999} µs");
    }
    println!();
    Ok(())
}

/// Serves until the parent is gone.
async fn serve(args: Args) -> Result<()> {
    let config = Config {
        boot: ANCHOR,
        listen: "127.0.0.1:0".into(),
        link_listen: "127.0.0.1:0".into(),
        advertise: None,
        cluster: Arc::new(Tcp),
        outside: Arc::new(OutsideTcp),
        trust: Trust::nobody(),
    };
    let options = Options { alarms: Alarms::precise()?, ..Options::default() };
    let anchor = Anchor::bind_with(config, options).await?;
    anchor.spread_over(args.threads)?;
    println!("{} {}", anchor.url().trim_start_matches("ws://"), anchor.link_address());
    let executors = (0..args.executors).map(Boot).collect();
    let settings = AnchorSettings { executors, ..AnchorSettings::default() };
    Ok(anchor.serve_standalone(settings, async { _ = tokio::io::stdin().read_u8().await }).await?)
}

/// Runs a peer on a thread of its own. If it fails, the figures mean nothing.
fn on_thread<F: Future<Output = Result<()>>>(peer: impl FnOnce() -> F + Send + 'static) {
    std::thread::spawn(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        if let Err(error) = runtime.map_err(Into::into).and_then(|rt| rt.block_on(peer())) {
            eprintln!("error: {error:#}");
            std::process::exit(1);
        }
    });
}

struct Usage {
    cpu_us: f64,
    resident_kb: f64,
}

impl Usage {
    fn of(pid: u32) -> Result<Self> {
        const TICK_US: f64 = 10_000.0;
        const PAGE_KB: f64 = 4.0;
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let fields: Vec<f64> = stat.split(' ').map(|field| field.parse().unwrap_or(0.0)).collect();
        Ok(Self { cpu_us: (fields[13] + fields[14]) * TICK_US, resident_kb: fields[23] * PAGE_KB })
    }
}
