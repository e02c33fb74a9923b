//! Harnesses with their users and servers, running in the background and checked as they go.

use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Runtime;

use crate::check::{Counts, Quorum, Rules};
use crate::client::Client;
use crate::cpus::Cpus;
use crate::guest::Language;
use crate::harnesses::{Launch, Process, Urls, program_name};
use crate::meter::Meter;
use crate::observer::Observer;
use crate::record::Record;
use crate::report::{Percentiles, Second};
use crate::server::timer::Timer;
use crate::server::{self, model, tool};
use crate::user::User;
use crate::workload::Workload;
use crate::{corpus, wait};

/// Building or auditing tens of gigabytes of heap takes minutes on a small machine.
pub const HEAP_LIMIT: Duration = Duration::from_secs(600);
/// A user may still reach an anchor for this long after the lab has decided to kill it.
const SIGNAL_DELAY: Duration = Duration::from_millis(250);
/// One thread moves about this many events a second without falling behind.
const EVENTS_PER_THREAD: usize = 12_000;
/// The same with the coarse timer, with which a thread works in batches.
const BATCHED_EVENTS_PER_THREAD: usize = 40_000;
/// With that timer, a thread that has run out of work takes none for this long, so that no event has to wake it.
const BATCH_REST: Duration = Duration::from_micros(700);
const READ_PACE_EVERY: Duration = Duration::from_secs(1);

/// How the harnesses are deployed, and where they find the lab's servers.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The app's name, and the prefix of its programs' names. Labs that share a cluster need one each
    #[arg(long, default_value = "lab")]
    pub app: String,
    /// Which of the lab's harnesses to build [default: go, or those of the workload's conversations]
    #[arg(long, value_enum)]
    pub lang: Option<Language>,
    /// A harness to deploy instead of building one, or a folder with a LANGUAGE.wasm for each
    #[arg(long, value_name = "FILE.wasm")]
    pub module: Option<PathBuf>,
    /// Deploy with `journal = "strict"`
    #[arg(long)]
    pub strict: bool,
    /// Deploy with a `[history]` that is kept for so long
    #[arg(long, value_name = "TIME", num_args = 0..=1, default_missing_value = "7d")]
    pub history: Option<String>,
    /// Deploy with this `max_delay`, such as `0ms`
    #[arg(long, value_name = "TIME")]
    pub max_delay: Option<String>,
    /// Deploy with `retry = "never"` for the tool server
    #[arg(long)]
    pub never_retry_tools: bool,
    /// Accept what an anchor's death may cause at any time, for faults made from outside the lab
    #[arg(long)]
    pub anchors_may_die: bool,
    /// Write down all that users and servers send and get, for `audit.py`
    #[arg(long, value_name = "FILE.jsonl")]
    pub record: Option<PathBuf>,
    /// Run guests that spin, trap, allocate, flood and hoard sockets beside the harnesses
    #[arg(long, conflicts_with_all = ["native", "api"])]
    pub hostile: bool,
    /// The address that the model and tool servers listen on
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    pub bind: IpAddr,
    /// The name by which anchors reach those servers [default: the address they listen on]
    #[arg(long, value_name = "HOST")]
    pub advertise: Option<String>,
    /// Connect users through these anchors only, such as those on the lab's own machine
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub anchor: Vec<String>,
    /// A file whose number, from 0.01 to 100, multiplies the pace of new answers. It may change during the run, and each second is then logged
    #[arg(long, value_name = "FILE")]
    pub pace: Option<PathBuf>,
    /// Take the text of conversations from a folder that `build` has made [default: from the repository]
    #[arg(long, value_name = "FOLDER")]
    pub corpus: Option<PathBuf>,
    /// Send and read events in batches, about once a millisecond. It saves the lab most of its CPU, and adds up to 2 ms of delay
    #[arg(long, conflicts_with = "native")]
    pub coarse_timer: bool,
    /// Have users speak wss://, and the model and tool servers https://
    #[arg(long, conflicts_with_all = ["native", "api", "hostile"])]
    pub outside_tls: bool,
    /// Leave the programs on the cluster afterwards
    #[arg(long, requires = "api")]
    pub keep_programs: bool,
    /// Do not ask which harnesses have stored a checkpoint. That takes a call for each, and many labs' calls would load the leader
    #[arg(long, requires = "api")]
    pub never_settle: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            app: "lab".into(),
            lang: None,
            module: None,
            strict: false,
            history: None,
            max_delay: None,
            never_retry_tools: false,
            anchors_may_die: false,
            record: None,
            hostile: false,
            bind: Ipv4Addr::LOCALHOST.into(),
            advertise: None,
            anchor: Vec::new(),
            pace: None,
            corpus: None,
            coarse_timer: false,
            outside_tls: false,
            keep_programs: false,
            never_settle: false,
        }
    }
}

/// A workload being played, apart from its duration and faults, which are up to the caller.
///
/// Every method that waits fails as soon as any promise is broken.
pub struct Load {
    /// Declared first, so that users leave before their harnesses do.
    runtime: Runtime,
    pub(crate) observer: Arc<Observer>,
    pub(crate) processes: Vec<Process>,
    pub(crate) app: String,
    /// As it was first deployed.
    pub(crate) manifest: String,
}

impl Load {
    /// Deploys and starts the harnesses. Returns once each has greeted its user.
    pub fn start(client: &Client, workload: Workload) -> Result<Self> {
        Self::start_with(client, workload, &Options::default())
    }

    /// Like [`start`](Self::start), with options.
    pub fn start_with(client: &Client, workload: Workload, options: &Options) -> Result<Self> {
        let Options { never_retry_tools: at_most_once, anchors_may_die, .. } = *options;
        let users_resume = workload.socket_life_ms.is_some();
        let answers_resume = workload.model_resumes;
        let rules = Rules {
            at_most_once,
            anchors_may_die,
            users_resume,
            answers_resume,
            ..Rules::default()
        };
        let mut load = Self::new(workload, rules, options)?;
        let launch = load.serve(options)?;
        let manifest = launch.deploy(client, options)?;
        let urls = launch.on_cluster(client, options)?;
        load.manifest = manifest;
        load.begin(urls)
    }

    /// Runs the harnesses as plain processes. Nothing would retry a tool call, so none is dropped.
    pub fn start_natively(workload: Workload, lang: Language, cpus: Option<Cpus>) -> Result<Self> {
        ensure!(workload.conversations.is_none(), "agents with `conversations` need a cluster");
        let workload = Workload { tool_fail_share: 0.0, ..workload };
        let options = Options::default();
        let mut load = Self::new(workload, Rules { keyless: true, ..Rules::default() }, &options)?;
        let (processes, urls) = load.serve(&options)?.natively(lang, cpus)?;
        load.processes = processes;
        load.begin(urls)
    }

    fn new(workload: Workload, rules: Rules, options: &Options) -> Result<Self> {
        workload.validate()?;
        if workload.conversations.is_some() {
            corpus::load(options.corpus.as_deref())?;
        }
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        // Threads beyond those needed only wake each other.
        let peak_rate = workload.programs as f64 * workload.events_per_s;
        let cores = std::thread::available_parallelism()?.get();
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let (least, per_thread) = if options.coarse_timer {
            runtime.on_thread_park(|| std::thread::sleep(BATCH_REST));
            (1, BATCHED_EVENTS_PER_THREAD)
        } else {
            (2, EVENTS_PER_THREAD)
        };
        let threads = (least..cores).find(|n| (n * per_thread) as f64 >= peak_rate);
        let runtime = runtime.worker_threads(threads.unwrap_or(cores)).enable_all().build()?;
        let record = Record::create(options.record.as_deref())?;
        let observer = Arc::new(Observer::new(workload, rules, record));
        if let Some(file) = &options.pace {
            *observer.pace.lock() = read_pace(file)?;
            runtime.spawn(follow_pace(observer.clone(), file.clone()));
        }
        Ok(Self {
            runtime,
            observer,
            processes: Vec::new(),
            app: options.app.clone(),
            manifest: String::new(),
        })
    }

    fn serve(&self, options: &Options) -> Result<Launch<'_>> {
        let _context = self.runtime.enter();
        let listen = || {
            let listener = server::listen((options.bind, 0).into())?;
            let address = listener.local_addr()?;
            let scheme = if options.outside_tls { "https" } else { "http" };
            let url = match &options.advertise {
                Some(host) => format!("{scheme}://{host}:{}", address.port()),
                None => format!("{scheme}://{address}"),
            };
            anyhow::Ok((listener, url, self.observer.clone()))
        };
        let (listener, model_url, observer) = listen()?;
        let new_timer = if options.coarse_timer { Timer::coarse } else { Timer::precise };
        let answer = move |request| model::handle(&observer, &request, new_timer()?);
        tokio::spawn(server::serve_with(listener, options.outside_tls, answer));
        let (listener, tool_url, observer) = listen()?;
        tokio::spawn(server::serve_with(listener, options.outside_tls, move |request| {
            tool::handle(&observer, &request)
        }));
        Ok(Launch { workload: &self.observer.workload, model_url, tool_url })
    }

    fn begin(self, urls: Vec<Urls>) -> Result<Self> {
        for (harness, urls) in urls.into_iter().enumerate() {
            self.runtime.spawn(User::new(self.observer.clone(), harness).run(urls));
        }
        wait::for_value("every harness to greet its user", HEAP_LIMIT, || {
            self.check()?;
            let mut harnesses = self.observer.harnesses.iter();
            Ok(harnesses.all(|observed| observed.history().has_greeted()).then_some(()))
        })?;
        *self.observer.meter.lock() = Meter::new(Instant::now());
        self.observer.begun.set(true);
        self.runtime.spawn(watch_for_stalls(self.observer.clone()));
        Ok(self)
    }

    /// The name of a harness's program. Its user starts at anchor `harness % anchors`.
    pub fn program(&self, harness: usize) -> String {
        program_name(&self.app, harness)
    }

    /// The names of all the programs, in order.
    pub fn programs(&self) -> Vec<String> {
        (0..self.observer.harnesses.len()).map(|harness| self.program(harness)).collect()
    }

    /// How much has been checked so far.
    pub fn counts(&self) -> Counts {
        self.observer.harnesses.iter().map(|observed| observed.history().counts).sum()
    }

    /// Fails if a promise has been broken.
    pub fn check(&self) -> Result<()> {
        match self.observer.findings().next() {
            Some(finding) => bail!("{finding}"),
            None => Ok(()),
        }
    }

    /// Accepts what the death of an anchor, now or `within` this time, does to its own users.
    pub fn expect_death_of(&self, anchor: &str, within: Duration) {
        let by = Instant::now() + within + SIGNAL_DELAY;
        for observed in &self.observer.harnesses {
            observed.history().handle_expected_death(anchor, by);
        }
    }

    /// Counts stalls only from the end of `outage`, which leaves too few journal or metadata nodes up until then.
    pub fn without_quorum(&self, outage: impl FnOnce() -> Result<()>) -> Result<()> {
        let tell = |quorum| {
            self.observer.harnesses.iter().for_each(|it| it.history().handle_quorum(quorum));
        };
        tell(Quorum::Lost);
        outage().map(|()| tell(Quorum::BackSince(Instant::now())))
    }

    /// How many harnesses have sent any output that was caused after `moment`.
    pub fn served_since(&self, moment: Instant) -> usize {
        let harnesses = self.observer.harnesses.iter();
        harnesses.filter(|observed| observed.history().served_upto > Some(moment)).count()
    }

    /// Waits until every harness has responded to something that happens after this call.
    pub fn wait_until_served(&self) -> Result<()> {
        let (now, all) = (Instant::now(), self.observer.harnesses.len());
        self.wait_until("every user to be served", |_| self.served_since(now) == all)
    }

    /// Waits until the counts satisfy `enough`.
    pub fn wait_until(&self, what: &str, mut enough: impl FnMut(Counts) -> bool) -> Result<()> {
        wait::until(what, || self.check().map(|()| enough(self.counts())))
    }

    /// Ends the conversations, has each harness verify its heap, and fails on any broken promise.
    pub fn finish(self) -> Result<Counts> {
        self.wind_down()?;
        self.check()?;
        let counts = self.counts();
        ensure!(self.unexpected_refusals() == 0, "{} first connections got a 503", counts.refusals);
        Ok(counts)
    }

    /// They break no promise, so the run goes on. But a cluster that has room must make none.
    pub(crate) fn unexpected_refusals(&self) -> u64 {
        if self.observer.workload.starts_overload { 0 } else { self.counts().refusals }
    }

    pub(crate) fn wind_down(&self) -> Result<()> {
        self.observer.meter.lock().handle_end(Instant::now());
        self.observer.ending.set(true);
        wait::for_value("every harness to audit its heap", HEAP_LIMIT, || {
            Ok(self.observer.harnesses.iter().all(|observed| observed.is_done()).then_some(()))
        })?;
        self.observer.record.finish()
    }
}

fn read_pace(file: &Path) -> Result<f64> {
    let read = || {
        let pace = std::fs::read_to_string(file)?.trim().parse()?;
        ensure!((0.01..=100.0).contains(&pace), "it must be from 0.01 to 100");
        Ok(pace)
    };
    read().with_context(|| format!("cannot read a pace from {}", file.display()))
}

/// Also says how the run goes, for whoever sets the pace. A file that is being rewritten changes nothing yet.
async fn follow_pace(observer: Arc<Observer>, file: PathBuf) {
    loop {
        tokio::time::sleep(READ_PACE_EVERY).await;
        if let Ok(pace) = read_pace(&file) {
            *observer.pace.lock() = pace;
        }
        let last = observer.meter.lock().last_second().cloned();
        if let Some(Second { at_s, events, delay, .. }) = last {
            let Percentiles { p50_ms: p50, p99_ms: p99, max_ms: max, .. } = delay;
            eprintln!("second {at_s}: {events} events, p50 {p50} p99 {p99} max {max} ms");
        }
    }
}

async fn watch_for_stalls(observer: Arc<Observer>) {
    loop {
        tokio::time::sleep(Duration::from_millis(500)).await;
        for (harness, observed) in observer.harnesses.iter().enumerate() {
            if !observed.is_done() {
                observer.judge(harness, |history| history.handle_tick(Instant::now()));
            }
        }
    }
}
