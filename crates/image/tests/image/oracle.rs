//! Random sequences of operations on a memory, compared with a plain vector.

use bytes::Bytes;
use driftwood_image::{Image, Merger, Mode, PAGE_BYTES, Precopy, Prefetch, Snapshot, merge};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use rand::rngs::SmallRng;
use rand::{Rng as _, RngCore, SeedableRng};

use crate::dissection::Dissection;
use crate::memory::Memory;
use crate::{MODES, module_data};

#[derive(Clone, Debug)]
enum Step {
    Fill { at: Index, bytes: usize, with: u8 },
    Scramble { at: Index, bytes: usize, seed: u64 },
    Copy { from: Index, to: Index, bytes: usize },
    Read { at: Index },
    Grow { pages: usize },
    Precopy,
    Capture,
    Merge { from: Index, length: Index },
    Restore(Mode),
    Back { layers: Index, evict: bool },
    Evict,
    BeginPrefetch,
    FinishPrefetch,
    PrefetchNewest,
    Rebase,
    StoreWords { pages: usize },
    StoreReferences,
    Turns { seed: u64, finishes: Vec<Finish> },
}

/// How a turn's capture becomes a layer.
#[derive(Clone, Copy, Debug)]
enum Finish {
    AtOnce,
    AtLevel3,
    /// After the next turn's pages have been read.
    Late,
}

/// A few words or lines of the same few pages, capture after capture.
fn take_turns(
    memory: &mut Memory,
    oracle: &mut [u8],
    seeds: [u64; 2],
    finishes: &[Finish],
) -> Vec<Bytes> {
    let (mut layers, mut late, mut bytes) = (Vec::new(), None, SmallRng::seed_from_u64(seeds[1]));
    for finish in finishes {
        let mut pages = SmallRng::seed_from_u64(seeds[0]);
        for _ in 0..8 {
            let page = pages.random_range(0..100) % (oracle.len() / PAGE_BYTES);
            let at = page * PAGE_BYTES + bytes.random_range(0..8) * 500;
            let span = at..at + [1, 1, 1, 200][bytes.random_range(0..4)];
            oracle[span.clone()].fill_with(|| bytes.random_range(0..2));
            memory[span.clone()].copy_from_slice(&oracle[span]);
        }
        if bytes.random() {
            memory.precopy().into_iter().for_each(Precopy::run);
        }
        let (earlier, snapshot) = (late.take(), memory.capture(&[]));
        layers.extend(earlier.map(Snapshot::encode));
        match finish {
            Finish::AtOnce => layers.push(snapshot.encode()),
            Finish::AtLevel3 => {
                layers.push(Dissection::of(&snapshot.encode()).at_level_3(oracle).assemble())
            }
            Finish::Late => late = Some(snapshot),
        }
    }
    layers.into_iter().chain(late.map(Snapshot::encode)).collect()
}

fn step() -> impl Strategy<Value = Step> {
    let place =
        || (any::<Index>(), prop_oneof![1..16usize, 1..50 * PAGE_BYTES, 1..500 * PAGE_BYTES]);
    let finish =
        select(&[Finish::AtOnce, Finish::AtOnce, Finish::AtLevel3, Finish::AtLevel3, Finish::Late]);
    prop_oneof![
        3 => (place(), 0..3u8).prop_map(|((at, bytes), with)| Step::Fill { at, bytes, with }),
        3 => (place(), any::<u64>())
            .prop_map(|((at, bytes), seed)| Step::Scramble { at, bytes, seed }),
        3 => (place(), any::<Index>()).prop_map(|((from, bytes), to)| Step::Copy { from, to, bytes }),
        2 => any::<Index>().prop_map(|at| Step::Read { at }),
        1 => (1..200usize).prop_map(|pages| Step::Grow { pages }),
        2 => Just(Step::Precopy),
        2 => Just(Step::Capture),
        1 => any::<(Index, Index)>().prop_map(|(from, length)| Step::Merge { from, length }),
        1 => select(&MODES).prop_map(Step::Restore),
        2 => (any::<Index>(), prop::bool::weighted(0.8))
            .prop_map(|(layers, evict)| Step::Back { layers, evict }),
        2 => Just(Step::Evict),
        2 => select(&[0, 3, 64, 1024]).prop_map(|pages| Step::StoreWords { pages }),
        2 => Just(Step::StoreReferences),
        3 => (0..3u64, prop::collection::vec(finish, 1..8)).prop_map(|(seed, finishes)| Step::Turns { seed, finishes }),
        1 => select(&[Step::BeginPrefetch, Step::FinishPrefetch, Step::PrefetchNewest, Step::Rebase]),
    ]
}

fn run_steps(data_pages: usize, mode: Mode, steps: Vec<Step>) {
    let data = module_data(data_pages);
    let mut memory = Memory::start(&data, mode);
    // Taken from another instance, so as to leave this one's pages untouched.
    let mut oracle = Memory::start(&data, mode).to_vec();
    let mut layers: Vec<Bytes> = Vec::new();
    let mut prefetch = None;
    let span = |at: Index, bytes: usize, len: usize| at.index(len)..len.min(at.index(len) + bytes);

    let first = [Step::Capture, Step::Grow { pages: 1 }];
    let steps = first.into_iter().chain(steps).chain([Step::Restore(mode)]);
    for (number, step) in steps.enumerate() {
        let state = number.to_string().into_bytes();
        match step {
            Step::Fill { at, bytes, with } => {
                let span = span(at, bytes, oracle.len());
                oracle[span.clone()].fill(with);
                memory[span].fill(with);
            }
            Step::Scramble { at, bytes, seed } => {
                let span = span(at, bytes, oracle.len());
                SmallRng::seed_from_u64(seed).fill_bytes(&mut oracle[span.clone()]);
                memory[span.clone()].copy_from_slice(&oracle[span]);
            }
            Step::Copy { from, to, bytes } => {
                let to = span(to, span(from, bytes, oracle.len()).len(), oracle.len());
                let from = span(from, to.len(), oracle.len());
                oracle.copy_within(from, to.start);
                memory[to.clone()].copy_from_slice(&oracle[to]);
            }
            Step::Read { at } => assert_eq!(at.get(&memory), at.get(&oracle)),
            Step::Grow { pages } => {
                memory.grow(pages * PAGE_BYTES);
                oracle.resize(memory.len(), 0);
            }
            Step::Precopy => memory.precopy().into_iter().for_each(Precopy::run),
            Step::Capture => layers.push(memory.capture(&state).encode()),
            Step::Merge { from, length } => {
                let from = from.index(layers.len());
                let range = from..=from + length.index(layers.len() - from);
                let merged = match layers[range.clone()].split_last() {
                    Some((top, below)) if number % 2 == 0 => {
                        let merger = Merger::new(std::slice::from_ref(top));
                        let merger = below.rchunks(2).try_fold(merger.unwrap(), Merger::add_below);
                        merger.unwrap().finish().unwrap()
                    }
                    _ => merge(&layers[range.clone()]).unwrap(),
                };
                layers.splice(range, [merged]);
            }
            Step::Back { layers: last, evict } => {
                memory.back_with(&layers[..=last.index(layers.len())], evict);
            }
            Step::Evict => memory.evict(),
            Step::StoreWords { pages } => memory.tracker().store_words_of(pages),
            Step::StoreReferences => memory.tracker().store_references(0),
            Step::Turns { seed, finishes } => {
                layers.extend(take_turns(
                    &mut memory,
                    &mut oracle,
                    [seed, number as u64],
                    &finishes,
                ));
            }
            Step::BeginPrefetch => prefetch = memory.tracker().prefetch(),
            Step::FinishPrefetch => prefetch.take().into_iter().for_each(Prefetch::load),
            Step::PrefetchNewest => prefetch.take().into_iter().for_each(Prefetch::load_newest),
            Step::Rebase => {
                memory.tracker().rebase();
                layers = vec![memory.capture(&state).encode()];
            }
            Step::Restore(mode) => {
                layers.push(memory.capture(&state).encode());
                let image = Image::open(layers.clone()).unwrap();
                assert_eq!(image.state(), state);
                memory = Memory::restore(&data, &image, mode).unwrap();
            }
        }
    }
    assert!(*memory == *oracle, "the restored memory differs from the oracle");
    memory.tracker().check().unwrap();
}

#[test]
fn a_page_that_was_grown_before_an_eager_restore_is_not_lost_to_eviction() {
    let data = module_data(1);
    let mut memory = Memory::start(&data, Mode::Fastest);
    memory.grow(PAGE_BYTES);
    let base = memory.capture(&[]).encode();
    let image = Image::open(vec![base.clone()]).unwrap();
    let mut memory = Memory::restore(&data, &image, Mode::Fastest).unwrap();
    memory.fill(7);
    let top = memory.capture(&[]).encode();
    memory.back_with(&[base, top], true);
    memory.evict();
    assert!(memory.iter().all(|byte| *byte == 7));
}

proptest! {
    #[test]
    fn a_memory_survives_any_mix_of_writes_growth_merges_evictions_and_restores(
        data_pages in 0..40usize,
        mode in select(&[Mode::Fastest, Mode::Fastest, Mode::Eager, Mode::Portable]),
        steps in prop::collection::vec(step(), 0..80),
    ) {
        run_steps(data_pages, mode, steps);
    }
}
