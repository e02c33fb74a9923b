//! Whether a way to make drafts smaller pays for one program. One that does not is only tried now and then.

/// It is judged after so many captures, and if it fails, so many more are made without it.
const TRIAL_CAPTURES: u32 = 8;
const RESTING_CAPTURES: u32 = 56;
/// One large capture, such as the first, says little about the others.
const COUNTED_BYTES_MAX: usize = 16 << 20;

/// The default is of something that is never used.
#[derive(Clone, Copy, Default)]
pub(crate) struct Trial {
    /// It must save one byte in so many.
    bytes_per_saved: Option<usize>,
    /// How many more captures are to be made without it.
    resting: u32,
    /// Since it was last judged.
    captures: u32,
    bytes: usize,
    saved_bytes: usize,
}

impl Trial {
    pub fn saving_one_in(bytes: usize) -> Self {
        Self { bytes_per_saved: Some(bytes), ..Self::default() }
    }

    pub fn is_on(&self) -> bool {
        self.bytes_per_saved.is_some() && self.resting == 0
    }

    /// Ends a capture of so many `bytes`.
    pub fn handle_capture(&mut self, bytes: usize, saved_bytes: usize) {
        let Some(bytes_per_saved) = self.bytes_per_saved.filter(|_| self.resting == 0) else {
            self.resting = self.resting.saturating_sub(1);
            return;
        };
        let divisor = bytes.div_ceil(COUNTED_BYTES_MAX).max(1);
        self.captures += 1;
        self.bytes += bytes / divisor;
        self.saved_bytes += saved_bytes / divisor;
        if self.captures == TRIAL_CAPTURES {
            let has_failed = self.saved_bytes < self.bytes / bytes_per_saved;
            let resting = if has_failed { RESTING_CAPTURES } else { 0 };
            *self = Self { resting, ..Self::saving_one_in(bytes_per_saved) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many of 640 captures it is on, if the first is `first` and saves nothing.
    fn captures_on(first_bytes: usize, saved_percent: usize) -> usize {
        let mut trial = Trial::saving_one_in(4);
        let is_on = |capture: &usize| {
            let was_on = trial.is_on();
            match capture {
                0 => trial.handle_capture(first_bytes, 0),
                _ => trial.handle_capture(100 << 16, saved_percent << 16),
            }
            was_on
        };
        (0..640).filter(is_on).count()
    }

    #[test]
    fn what_saves_little_is_only_tried_now_and_then_and_a_large_first_capture_does_not_decide() {
        assert_eq!(
            [(0, 20), (0, 30), (4 << 30, 40)].map(|(a, b)| captures_on(a, b)),
            [80, 640, 640]
        );
    }
}
