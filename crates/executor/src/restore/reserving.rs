//! Reserves the memory of a program that is started, restored or moved here, just before its worker is started.
//!
//! Only then is it known that the program is no sleeper, and how large it is. A wake has reserved already, and
//! other replays have a queue of their own.

use driftwood_protocol::Spec;
use driftwood_protocol::control::Occasion;
use tokio::time::sleep;

use super::Restorer;
use crate::admission::{Admission, Claimant, WINDOW};
use crate::progress::{Wait, waiting_for};

tokio::task_local!(static OCCASION: Option<Occasion>);

/// Runs a `restore` for that occasion, or else for a program that has been assigned here with no replica.
pub fn reserving<F: Future>(
    occasion: Option<Occasion>,
    restore: F,
) -> impl Future<Output = F::Output> {
    OCCASION.scope(occasion, restore)
}

impl Restorer {
    /// `bytes` is the size of the guest in its checkpoint, if it has one.
    pub(super) async fn reserve(&self, spec: &Spec, bytes: Option<u64>) {
        let Ok(occasion) = OCCASION.try_with(|it| *it) else { return };
        if occasion.is_none() {
            self.admission.with(|it, now| it.handle_arriving(now, spec.id, &spec.app, bytes));
        }
        let has_room = |it: &mut Admission, now| {
            let Some(occasion) = occasion else {
                return it.lodging.claim(now, spec.id, Claimant::Peer);
            };
            let bytes = bytes.unwrap_or_else(|| it.lodging.usual_bytes(&spec.app));
            let may_come = occasion == Occasion::Failure || it.lodging.has_room_for_move(bytes);
            if may_come {
                it.lodging.expect(now, spec.id, bytes);
            }
            may_come
        };
        let granted = async {
            while !self.admission.with(has_room) {
                sleep(WINDOW / 2).await;
            }
        };
        waiting_for(Wait::Memory, granted).await;
    }
}
