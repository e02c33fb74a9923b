//! A second memory of several regions, against a list of what each page should hold.

use bytes::Bytes;
use driftwood_image::{Backing, Image, Layer, Mode, OwnedMemory, PAGE_BYTES, Source, merge};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const RESERVED_BYTES: usize = 1 << 30;

struct Chain {
    heap: OwnedMemory,
    files: OwnedMemory,
    layers: Vec<Bytes>,
    sums: Vec<u32>,
    /// The first byte of each page.
    expected: Vec<u8>,
}

impl Chain {
    fn new(pages: usize) -> Self {
        let [heap, files] = [(); 2].map(|()| OwnedMemory::new(RESERVED_BYTES, Mode::Fastest));
        let mut chain =
            Self { heap, files, layers: Vec::new(), sums: Vec::new(), expected: Vec::new() };
        chain.grow(pages);
        (0..pages).for_each(|page| chain.write(page, 1));
        chain
    }

    fn grow(&mut self, pages: usize) {
        self.expected.resize(self.expected.len() + pages, 0);
        self.files.grow_to(self.expected.len() * PAGE_BYTES);
    }

    fn write(&mut self, page: usize, byte: u8) {
        (self.files.bytes_mut()[page * PAGE_BYTES], self.expected[page]) = (byte, byte);
    }

    fn capture(&mut self) {
        let files;
        (files, self.sums) = self.files.capture();
        self.layers.push(self.heap.capture().0.and(files).encode());
    }

    /// This checks the sum of all pages.
    fn backing(&self) -> Backing {
        Backing::open(self.layers.iter().cloned().map(Source::from).collect()).unwrap().remove(1)
    }

    fn load(&self, image: &Image) -> OwnedMemory {
        OwnedMemory::load(&image.of_memory(1).unwrap(), &self.sums, RESERVED_BYTES, Mode::Fastest)
            .unwrap()
    }

    fn assert_holds(&self, mut pages: impl Iterator<Item = usize>) {
        let wrong =
            pages.find(|page| self.files.bytes()[page * PAGE_BYTES] != self.expected[*page]);
        assert_eq!((wrong, self.files.check()), (None, Ok(())));
    }

    fn change(&mut self, random: &mut SmallRng) {
        let start = random.random_range(0..self.expected.len());
        let pages = start..self.expected.len().min(start + random.random_range(1..300));
        if random.random() {
            pages.step_by(3).for_each(|page| self.write(page, random.random()));
        } else {
            self.expected[pages.clone()].fill(0);
            self.files.clear(pages);
        }
    }

    fn step(&mut self, random: &mut SmallRng) {
        let start = random.random_range(0..self.expected.len());
        let pages = start..self.expected.len().min(start + random.random_range(1..300));
        let choice = random.random_range(0..14);
        if choice >= 9 {
            self.capture();
        }
        match choice {
            0..5 => self.change(random),
            5 => self.grow(pages.len()),
            6 => self.assert_holds(pages),
            7 => self.files.precopy().into_iter().for_each(|it| it.run()),
            8 if start % 2 == 0 => {
                self.layers.clear();
                self.heap.rebase();
                self.files.rebase();
                let precopy = self.files.precopy();
                std::thread::scope(|scope| {
                    scope.spawn(|| precopy.into_iter().for_each(|it| it.run()));
                    (0..5).for_each(|_| self.change(random));
                });
            }
            8 => self.files.prefetch().into_iter().for_each(|it| it.load()),
            9 => {
                let merged = self.layers.split_off(random.random_range(0..self.layers.len()));
                self.layers.push(merge(&merged).unwrap());
            }
            10 | 11 => {
                self.files.back_with(self.backing(), true);
                while self.files.is_evicting() {
                    self.files.evict();
                }
            }
            _ => self.files = self.load(&Image::open(self.layers.clone()).unwrap()),
        }
    }
}

#[test]
fn it_holds_what_was_written_or_cleared_through_restores_evictions_and_merges() {
    for seed in 0..12 {
        let (mut chain, mut random) = (Chain::new(6000), SmallRng::seed_from_u64(seed));
        (0..60).for_each(|_| chain.step(&mut random));
        chain.capture();
        chain.backing();
        chain.assert_holds(0..chain.expected.len());
    }
}

#[test]
fn a_damaged_section_is_found_by_a_verification_and_by_a_touch_of_its_region() {
    let mut chain = Chain::new(4096);
    chain.capture();
    let mut bytes = chain.layers[0].to_vec();
    // The second region's section ends a few hundred bytes before the layer does.
    *bytes.iter_mut().nth_back(2000).unwrap() ^= 1;
    let bytes = Bytes::from(bytes);
    assert!(Layer::open(bytes.clone()).is_err());

    chain.files = chain.load(&Image::chain(vec![Layer::reopen(bytes).unwrap()]).unwrap());
    chain.assert_holds(0..2048);
    assert!(chain.files.bytes()[2048 * PAGE_BYTES] == 0 && chain.files.check().is_err());
}
