//! What a capture costs if its worker keeps the buffer of the last. Run it with `--ignored --nocapture`.

use driftwood_image::{Buffer, Mode, PAGE_BYTES};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::level_2::random_memory;

fn thread_us() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time) };
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

#[test]
#[ignore = "a measurement"]
fn captures_with_and_without_a_kept_buffer() {
    let (mut memory, mut random) = (random_memory(4_000, 0, Mode::Fastest), SmallRng::seed_from_u64(1));
    memory.tracker().store_words_of(1_024);
    for spare_bytes in [0, 16 << 20].repeat(4) {
        Buffer::keep_spare(spare_bytes);
        [(); 2].map(|()| Buffer::release_idle());
        let mut times = Vec::from_iter((0..101).map(|_| {
            (0..500).for_each(|page| memory[page * PAGE_BYTES + random.random_range(0..PAGE_BYTES)] ^= 1);
            let began = thread_us();
            memory.precopy().into_iter().for_each(|precopy| precopy.run());
            drop(memory.capture(b"state").encode());
            thread_us() - began
        }));
        times.sort_by(f64::total_cmp);
        println!("spare {spare_bytes}: {:.0} µs a capture", times[50]);
    }
}
