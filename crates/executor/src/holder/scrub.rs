//! Reads this executor's own files, since a standby's may lie unread until the day that they are needed.

use std::convert::Infallible;
use std::time::Duration;

use driftwood_image::Layer;
use driftwood_protocol::ProgramId;
use driftwood_protocol::feed::{Label, ToOwner};
use tokio::time::sleep;

use super::held::Duty;
use super::part::{self, total_bytes};
use super::{Entry, Holders};

const BETWEEN_PASSES: Duration = Duration::from_secs(60);
const BYTES_PER_MS: u64 = 4 << 10;
/// What a program counts as at least, so that thousands of small ones take minutes.
const PROGRAM_BYTES_MIN: u64 = 256 << 10;
/// A restore first verifies the files that an earlier boot left. For so many bytes that is a stall of 20 ms.
pub(super) const VERIFIED_AT_BOOT_BYTES: u64 = 32 << 20;

impl Holders {
    /// A bad file is dropped, which lowers the level that this holder reports, and has the part sent again.
    pub(super) async fn scrub(&self) -> Infallible {
        let programs = || Vec::from_iter(self.shared.book.lock().entries.keys().copied());
        // No file opens before the controller has sent the data keys.
        self.layers.cache.store().keys().wait_for_writing().await;
        for program in programs() {
            let parts = self.look(program, |held| held.chain.parts().to_vec());
            for part in parts.iter().filter(|_| total_bytes(&parts) >= VERIFIED_AT_BOOT_BYTES) {
                let key = part::key(program, &part.label);
                self.layers.cache.verify_copy(&key, |it| Layer::open(it).map(drop)).await;
            }
        }
        loop {
            sleep(BETWEEN_PASSES).await;
            for program in programs() {
                let is_sound = self.verify(program).await;
                let unreadable = if is_sound { Vec::new() } else { self.unreadable(program).await };
                self.replace(program, unreadable);
                let bytes = self.look(program, |held| total_bytes(held.chain.parts()));
                sleep(Duration::from_millis(bytes.max(PROGRAM_BYTES_MIN) / BYTES_PER_MS)).await;
            }
        }
    }

    async fn unreadable(&self, program: ProgramId) -> Vec<Label> {
        let labels = self.look(program, |held| {
            let files = held.chain.parts().iter().filter(|part| part.is_on_disk());
            Vec::from_iter(files.map(|part| part.label))
        });
        let mut unreadable = Vec::new();
        for label in labels {
            let key = [part::key(program, &label)];
            if self.layers.cache.open_copies(&key, |it, _| Layer::open(it)).await[0].is_none() {
                unreadable.push(label);
            }
        }
        unreadable
    }

    /// A standby has them sent again. An owner begins a new chain, unless the whole disk hangs.
    fn replace(&self, program: ProgramId, unreadable: Vec<Label>) {
        let hangs = self.layers.cache.hangs();
        self.change(program, |Entry { held, .. }| match &mut held.duty {
            Duty::Owner(owner) => {
                let earlier = std::mem::take(&mut owner.unreadable[1]);
                owner.unreadable = [earlier, if hangs { Vec::new() } else { unreadable }];
            }
            _ => {
                let lines = unreadable.into_iter().filter_map(|it| held.handle_unreadable(it));
                lines.for_each(|line| _ = line.send(ToOwner::Changed(program)));
            }
        });
    }
}
