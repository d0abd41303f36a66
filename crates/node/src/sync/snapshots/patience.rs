//! How long the download of a snapshot may take.

use std::time::Duration;

pub(super) const FIRST_PATIENCE: Duration = Duration::from_secs(60);

/// It doubles whenever a download runs out of time, since our own link may be slow, or all sources busy.
///
/// Downloads for which only liars may have offered have a patience of their own. What liars make of it then
/// costs nothing once others are heard, and a liar that offers now and then takes none from a lone slow source.
#[derive(Default)]
pub(super) struct Patience {
    doublings_in_isolation: u32,
    other_doublings: u32,
}

impl Patience {
    pub(super) fn get(&self, is_isolated: bool) -> Duration {
        let doublings =
            if is_isolated { self.doublings_in_isolation } else { self.other_doublings };
        FIRST_PATIENCE * (1 << doublings.min(10))
    }

    pub(super) fn double(&mut self, is_isolated: bool) {
        if is_isolated {
            self.doublings_in_isolation += 1;
        } else {
            self.other_doublings += 1;
        }
    }
}
