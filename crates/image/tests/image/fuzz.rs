//! Layers whose words and references have been changed at random, under right checksums, must be refused or give
//! the memory that was captured. For a longer run, set `DRIFTWOOD_FUZZ_SEEDS` to a range such as `0..100000`.

use std::ops::Range;

use bytes::Bytes;
use driftwood_image::{Corrupt, Image, Layer, Merger, Mode};
use rand::rngs::SmallRng;
use rand::seq::{IndexedMutRandom, IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::MODES;
use crate::dissection::{Dissection, REFERRING, SOURCE};
use crate::level_2::contents;
use crate::level_4::conversation;

#[test]
fn forged_words_and_references_are_refused_or_change_nothing() {
    let (layers, memory) = conversation(Mode::Portable);
    let (memory, seeds) = (memory.to_vec(), seeds());
    let refusals = seeds.clone().filter(|seed| {
        let outcome = std::panic::catch_unwind(|| is_refused(*seed, layers.clone(), &memory));
        outcome.unwrap_or_else(|_| panic!("seed {seed}"))
    });
    assert!(refusals.count() > seeds.count() / 4, "the forgeries do not reach the reader");
}

fn seeds() -> Range<u64> {
    let range = std::env::var("DRIFTWOOD_FUZZ_SEEDS").unwrap_or("0..3000".into());
    let (start, end) = range.split_once("..").expect("a range such as 0..1000");
    start.parse().unwrap()..end.parse().unwrap()
}

fn is_refused(seed: u64, mut layers: Vec<Bytes>, captured: &[u8]) -> bool {
    let random = &mut SmallRng::seed_from_u64(seed);
    let index = *[1, 2, 3, 3, 3].choose(random).unwrap();
    layers[index] = forge(Dissection::of(&layers[index]), random).assemble();
    _ = Layer::open(layers[index].clone());
    let (mode, merged_from) = (*MODES.choose(random).unwrap(), random.random_range(0..8));
    // A worker and a merge trust that others have opened the layers, so they must be safe without that.
    let restore = || -> Result<Vec<u8>, Corrupt> {
        if merged_from < layers.len() {
            let merged = Merger::new(&layers.split_off(merged_from))?.finish()?;
            layers.push(merged);
        }
        let layers = layers.into_iter().map(Layer::reopen).collect::<Result<_, _>>()?;
        contents(&Image::chain(layers)?, mode)
    };
    restore().map(|memory| assert!(memory == captured, "it has other contents")).is_err()
}

fn forge(mut layer: Dissection, random: &mut SmallRng) -> Dissection {
    let referring =
        layer.blocks.iter_mut().filter(|it| it.memory == REFERRING).choose(random).unwrap();
    match random.random_range(0..7) {
        0 => referring.edit(|sources, _| mutate(sources, random)),
        1 | 2 => referring.edit(|_, pieces| mutate(pieces, random)),
        3 => {
            layer.blocks.choose_mut(random).unwrap().memory =
                *[0, SOURCE, REFERRING].choose(random).unwrap()
        }
        4 => {
            let [one, other] = [(); 2].map(|()| random.random_range(0..layer.blocks.len()));
            layer.blocks.swap(one, other);
        }
        _ => mutate(&mut layer.words, random),
    }
    layer
}

fn mutate(bytes: &mut Vec<u8>, random: &mut SmallRng) {
    for _ in 0..random.random_range(1..4) {
        let at = random.random_range(0..=bytes.len());
        match (random.random_range(0..8), bytes.get_mut(at)) {
            (0..3, Some(byte)) => *byte ^= 1 << random.random_range(0..8),
            (3 | 4, Some(byte)) => *byte = *[0, 1, 0x10, 0x40, 0x7f, 0xff].choose(random).unwrap(),
            (5, Some(_)) => _ = bytes.remove(at),
            (6, _) => bytes.truncate(at),
            _ => bytes.extend_from_within(at / 2..at),
        }
    }
}
