//! What the transform costs. Build the guests with `benches/guests/build`, and then:
//!
//! ```text
//! cargo bench -p driftwood-continuation -- run GUEST.wasm...       time per round of its workload
//! cargo bench -p driftwood-continuation -- compile GUEST.wasm...   time and size to get it ready
//! cargo bench -p driftwood-continuation -- suspend GUEST.wasm...   time and size of a continuation
//! cargo bench -p driftwood-continuation -- compare GUEST.wasm...   builds of one guest, as they are run
//! ```
//!
//! For `compare`, `:no-ticks` after a name leaves the ticks out.
//!
//! A guest calls `bench.next_round(checksum)` between rounds. The variants take turns, a round
//! each, and are compared round by round in CPU time, so a busy machine slows them all alike.

use std::pin::Pin;
use std::sync::mpsc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use driftwood_continuation::{self as continuation, Stack};
use futures::executor::block_on;
use wasmtime::{Caller, Config, Engine, Instance, Linker, Module, Result, Store, bail, ensure};

const ROUNDS: usize = 100;
const WASI: &str = "wasi_snapshot_preview1";

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let (measure, guests) = match arguments.split_first() {
        Some((mode, guests)) if mode == "run" => (run as fn(&[u8]) -> Result<()>, guests),
        Some((mode, guests)) if mode == "compile" => (compile as _, guests),
        Some((mode, guests)) if mode == "suspend" => (suspend as _, guests),
        Some((mode, guests)) if mode == "compare" => return compare(&root, guests),
        _ => bail!("usage: (run | compile | suspend | compare) GUEST.wasm..."),
    };
    for guest in guests {
        println!("{guest}");
        measure(&std::fs::read(root.join(guest))?)?;
    }
    Ok(())
}

/// Every import may suspend, which is the most that a host can ask for.
fn transform(wasm: &[u8]) -> Result<Vec<u8>> {
    Ok(continuation::transform(wasm, |_, _| true)?)
}

fn engine(epochs: bool, canonical_nans: bool) -> Result<Engine> {
    let mut config = Config::new();
    config.epoch_interruption(epochs).cranelift_nan_canonicalization(canonical_nans);
    Engine::new(continuation::configure(&mut config))
}

fn compile(wasm: &[u8]) -> Result<()> {
    let engine = engine(true, true)?;
    let report = |what: &str, work: &dyn Fn() -> Result<Vec<u8>>| {
        let (wall, cpu) = (Instant::now(), cpu_time(libc::CLOCK_PROCESS_CPUTIME_ID));
        let output = work()?;
        let (wall, cpu) = (wall.elapsed(), cpu_time(libc::CLOCK_PROCESS_CPUTIME_ID) - cpu);
        println!("  {what:20} {wall:>8.2?} wall {cpu:>8.2?} CPU {:>10} bytes", output.len());
        Result::<_>::Ok(output)
    };
    println!("  {:48} {:>10} bytes", "original", wasm.len());
    let transformed = report("transform", &|| transform(wasm))?;
    report("compile original", &|| engine.precompile_module(wasm))?;
    report("compile transformed", &|| engine.precompile_module(&transformed))?;
    Ok(())
}

fn run(wasm: &[u8]) -> Result<()> {
    let transformed = transform(wasm)?;
    let settings = [
        ("plain", false, false),
        ("NaNs", false, true),
        ("epochs", true, false),
        ("both", true, true),
    ];
    let mut variants = Vec::new();
    for (_, epochs, canonical_nans) in settings {
        let engine = engine(epochs, canonical_nans)?;
        let (original, module) = (Module::new(&engine, wasm)?, Module::new(&engine, &transformed)?);
        for (module, resumes) in [(&original, false), (&module, false), (&module, true)] {
            variants.push(Variant::start(module, resumes)?);
        }
    }
    for _ in 0..ROUNDS {
        let checksums = variants.iter_mut().map(Variant::round).collect::<Result<Vec<_>>>()?;
        ensure!(checksums.iter().all(|&sum| sum == checksums[0]), "the variants disagree");
    }
    println!("  engine   original  ÷ plain   transformed ÷ original   resumed ÷ original");
    for ((name, ..), group) in settings.iter().zip(variants.chunks(3)) {
        println!(
            "  {name:7} {:6.2} ms {:8.3} {:24.3} {:20.3}",
            median(group[0].seconds.clone()) * 1e3,
            group[0].against(&variants[0]),
            group[1].against(&group[0]),
            group[2].against(&group[0]),
        );
    }
    Ok(())
}

fn compare(root: &std::path::Path, guests: &[String]) -> Result<()> {
    let (engine, mut variants, mut sizes) = (engine(true, true)?, Vec::new(), Vec::new());
    for guest in guests {
        let (path, has_ticks) =
            guest.strip_suffix(":no-ticks").map_or((&**guest, true), |it| (it, false));
        let suspends = |module: &str, name: &str| has_ticks || (module, name) != continuation::TICK;
        let wasm = std::fs::read(root.join(path))?;
        let wasm = continuation::transform(&continuation::straighten_go(&wasm), suspends)?;
        let module = Module::new(&engine, wasm)?;
        sizes.push(module.text().len());
        variants.push(Variant::start(&module, false)?);
    }
    for _ in 0..ROUNDS {
        let checksums = variants.iter_mut().map(Variant::round).collect::<Result<Vec<_>>>()?;
        ensure!(checksums.iter().all(|&sum| sum == checksums[0]), "the builds disagree");
    }
    for ((guest, variant), bytes) in guests.iter().zip(&variants).zip(sizes) {
        let (ms, ratio) = (median(variant.seconds.clone()) * 1e3, variant.against(&variants[0]));
        println!("{ms:8.2} ms {ratio:6.3} ÷ the first {bytes:>10} bytes of code  {guest}");
    }
    Ok(())
}

fn suspend(wasm: &[u8]) -> Result<()> {
    const TIMES: u32 = 10_000;
    let module = Module::new(&engine(true, true)?, transform(wasm)?)?;
    let (mut store, instance, _checksums) = instantiate(&module, true)?;
    block_on(enter(&mut store, instance))?;
    let start = Instant::now();
    for _ in 0..TIMES {
        let saved = continuation::capture(&mut store, instance)?;
        continuation::restore(&mut store, instance, &saved)?;
        store.data_mut().unwind_next = true;
        block_on(continuation::resume(&mut store, instance))?;
    }
    println!(
        "  {} frames; {:.0?} to capture, restore, rewind and unwind; {} globals",
        continuation::capture(&mut store, instance)?.depth(),
        start.elapsed() / TIMES,
        module.exports().filter(|export| export.ty().global().is_some()).count(),
    );
    Ok(())
}

/// A guest on its fiber, which runs one round each time it is polled.
struct Variant {
    guest: Pin<Box<dyn Future<Output = Result<()>>>>,
    checksums: mpsc::Receiver<u32>,
    seconds: Vec<f64>,
}

struct Host {
    stack: Stack,
    unwind_next: bool,
    checksums: mpsc::SyncSender<u32>,
}

impl AsMut<Stack> for Host {
    fn as_mut(&mut self) -> &mut Stack {
        &mut self.stack
    }
}

impl Variant {
    /// With `resumes`, the guest is unwound and resumed once, before its first round.
    fn start(module: &Module, resumes: bool) -> Result<Self> {
        let (mut store, instance, checksums) = instantiate(module, resumes)?;
        let guest = Box::pin(async move {
            enter(&mut store, instance).await?;
            continuation::resume(&mut store, instance).await.map(drop)
        });
        Ok(Self { guest, checksums, seconds: Vec::new() })
    }

    fn round(&mut self) -> Result<u32> {
        let start = cpu_time(libc::CLOCK_THREAD_CPUTIME_ID);
        if let Poll::Ready(end) = self.guest.as_mut().poll(&mut Context::from_waker(Waker::noop()))
        {
            bail!("the guest ended: {end:?}");
        }
        self.seconds.push((cpu_time(libc::CLOCK_THREAD_CPUTIME_ID) - start).as_secs_f64());
        Ok(self.checksums.try_recv()?)
    }

    fn against(&self, base: &Self) -> f64 {
        median(self.seconds.iter().zip(&base.seconds).map(|(ours, base)| ours / base).collect())
    }
}

fn instantiate(
    module: &Module,
    unwind_next: bool,
) -> Result<(Store<Host>, Instance, mpsc::Receiver<u32>)> {
    let (checksums, receiver) = mpsc::sync_channel(1);
    let mut store =
        Store::new(module.engine(), Host { stack: Stack::default(), unwind_next, checksums });
    store.set_epoch_deadline(1);
    let mut linker = linker(module.engine())?;
    linker.define_unknown_imports_as_default_values(&mut store, module)?;
    let instance = block_on(linker.instantiate_async(&mut store, module))?;
    Ok((store, instance, receiver))
}

async fn enter(store: &mut Store<Host>, instance: Instance) -> Result<()> {
    instance.get_typed_func(&mut *store, "_start")?.call_async(store, ()).await
}

/// Just enough WASI to start: every other call succeeds and leaves its outputs alone.
fn linker(engine: &Engine) -> Result<Linker<Host>> {
    const BAD_DESCRIPTOR: u32 = 8;
    let mut linker = Linker::new(engine);
    continuation::add_to_linker(&mut linker)?;
    linker.func_wrap(WASI, "fd_prestat_get", |_: u32, _: u32| BAD_DESCRIPTOR)?;
    linker.func_wrap(
        WASI,
        "clock_time_get",
        |mut caller: Caller<Host>, _: u32, _: u64, to: u32| {
            let Some(wasmtime::Extern::Memory(memory)) = caller.get_export("memory") else {
                bail!("the guest exports no memory");
            };
            memory.write(&mut caller, to as usize, &1_u64.to_le_bytes())?;
            Ok(0)
        },
    )?;
    linker.func_wrap_async("bench", "next_round", |mut caller: Caller<Host>, (sum,): (u32,)| {
        Box::new(async move {
            if std::mem::take(&mut caller.data_mut().unwind_next) {
                continuation::unwind(&mut caller)?;
            } else {
                caller.data().checksums.send(sum)?;
                futures::pending!();
            }
            Ok(1)
        })
    })?;
    Ok(linker)
}

fn median(mut samples: Vec<f64>) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[samples.len() / 2]
}

fn cpu_time(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid place for the call to write to.
    assert_eq!(unsafe { libc::clock_gettime(clock, &raw mut time) }, 0);
    Duration::from_secs(time.tv_sec.cast_unsigned())
        + Duration::from_nanos(time.tv_nsec.cast_unsigned())
}
