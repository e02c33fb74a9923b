//! Tells speech from other input, by its pace alone.

use std::time::Duration;

/// A piece of speech follows the last within this time.
pub const PIECE_GAP_MAX: Duration = Duration::from_millis(150);
/// Pieces are speech once they have gone on for this long. A message, or a few, have arrived by then.
const SPEECH_AFTER: Duration = Duration::from_millis(200);

/// The data that keeps arriving for a program while its turn waits. Times are the machine's uptime.
#[derive(Default)]
pub struct Speech {
    /// When the present row of pieces began, and when its last one came.
    row: Option<(Duration, Duration)>,
}

impl Speech {
    /// Returns whether a user is speaking, and must wait no longer.
    pub fn handle_piece(&mut self, now: Duration) -> bool {
        let row = self.row.filter(|(_, last)| now < *last + PIECE_GAP_MAX);
        let since = row.map_or(now, |(since, _)| since);
        self.row = Some((since, now));
        now >= since + SPEECH_AFTER
    }
}
