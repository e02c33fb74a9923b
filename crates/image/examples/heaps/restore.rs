//! The time from a cache full of layers to programs that have replayed their tails.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use driftwood_checkpoint::{Cache, Store};
use driftwood_image::{Image, Layer, Source};
use tokio::runtime::Runtime;

use crate::harness::{Harness, scatter};
use crate::memory::Memory;
use crate::{Shape, cpu_time, spread, status};

const LAYERS: usize = 13;

/// Programs share this many copies of the chain: more than a CPU's cache, yet little disk.
const COPIES: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 50)]
    programs: usize,
    /// The share of pages that replay touches.
    #[arg(long, default_value_t = 5)]
    percent: usize,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Drop the layers from the page cache first.
    #[arg(long)]
    cold: bool,
    /// Also wait for the background to load the rest.
    #[arg(long)]
    settle: bool,
    /// Read plain files, to see what encryption costs.
    #[arg(long)]
    plain: bool,
}

struct Bench<'a> {
    args: &'a Args,
    shape: Shape,
    runtime: Runtime,
    cache: Cache,
    dir: &'a Path,
    data: File,
}

/// A running program, and how long it spent in verifying, loading and touching.
type Restored = (Memory, [Duration; 3]);

pub fn run(args: &Args, shape: Shape) {
    let (dir, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
    let cache = Cache::open(dir.path(), Store::memory(), u64::MAX);
    let mut harness = Harness::new(shape.memory_mb << 20, shape.mode);
    for layer in 0..LAYERS {
        let bytes = harness.memory.capture(&[]).encode();
        for copy in 0..COPIES.min(args.programs) {
            if args.plain {
                fs::write(dir.path().join(format!("{copy}-{layer}")), &bytes).unwrap();
                continue;
            }
            runtime.block_on(cache.insert(
                &format!("{copy}-{layer}"),
                bytes.clone(),
                driftwood_checkpoint::Trust::Unknown,
            ));
        }
        harness.churn(1, shape.run_pages);
    }
    drop(harness.memory);
    let bench = Bench { args, shape, runtime, cache, dir: dir.path(), data: harness.data };
    for _ in 0..args.rounds {
        if args.cold {
            drop_page_cache(dir.path());
        }
        bench.round();
    }
    println!("at the end, {}", status("RssAnon"));
}

impl Bench<'_> {
    fn round(&self) {
        let (started, cpu) = (Instant::now(), cpu_time());
        let next = AtomicUsize::new(0);
        let work = || {
            let programs = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            let mine = programs.take_while(|program| *program < self.args.programs);
            mine.map(|program| self.restore(program)).collect::<Vec<_>>()
        };
        let mut restored: Vec<Restored> = std::thread::scope(|scope| {
            let cores = std::thread::available_parallelism().unwrap().get();
            let threads: Vec<_> = (0..cores).map(|_| scope.spawn(work)).collect();
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        print!("all running after {:.2?}, {:.2?} of CPU", started.elapsed(), cpu_time() - cpu);
        for (index, phase) in ["verify", "load", "touch"].into_iter().enumerate() {
            print!("; {phase} {}", spread(restored.iter().map(|(_, took)| took[index]).collect()));
        }
        println!();
        if self.args.settle {
            let prefetches =
                restored.iter_mut().filter_map(|(memory, _)| memory.tracker().prefetch());
            prefetches.for_each(driftwood_image::Prefetch::load);
            println!("all loaded after {:.1?}, {:.2?} of CPU", started.elapsed(), cpu_time() - cpu);
        }
    }

    fn restore(&self, program: usize) -> Restored {
        let started = Instant::now();
        let keys = (0..LAYERS).map(|layer| format!("{}-{layer}", program % COPIES));
        let (keys, open): (Vec<_>, _) = (keys.collect(), |bytes, _| Layer::open(bytes));
        let open_plain = |key| {
            let file = File::open(self.dir.join(key)).ok()?;
            let bytes = file.metadata().ok()?.len().try_into().ok()?;
            Layer::open(Source::File { file: file.into(), bytes }).ok()
        };
        let layers = match self.args.plain {
            true => keys.iter().map(open_plain).collect(),
            false => self.runtime.block_on(self.cache.open_copies(&keys, open)),
        };
        let image = Image::chain(layers.into_iter().flatten().collect()).unwrap();
        let verified = started.elapsed();
        let mut memory = Memory::restore(&self.data, &image, self.shape.mode).unwrap();
        let loaded = started.elapsed();
        for offset in scatter(memory.len(), self.args.percent, self.shape.run_pages, program as u64)
        {
            memory[offset] ^= 1;
        }
        (memory, [verified, loaded - verified, started.elapsed() - loaded])
    }
}

fn drop_page_cache(dir: &Path) {
    for entry in fs::read_dir(dir).unwrap() {
        let file = File::open(entry.unwrap().path()).unwrap();
        file.sync_all().unwrap();
        // SAFETY: takes no pointers.
        unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
    }
}
