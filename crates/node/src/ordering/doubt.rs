//! Rule 12 in a real validator: judging its data folder, and saying what its operator is to do.

use std::{fmt::Display, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use tallyrun_consensus::{Doubt, Now, Provenance};
use tallyrun_protocol::Timestamp;

use crate::setup::{
    config::Config,
    origin::{self, Note, Origin},
};

/// The system clock, and by how much the core takes it to be fast.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub now: Now,
    pub fast_ms: i64,
}

impl Reading {
    fn kept(self) -> Timestamp {
        Timestamp(self.now.wall.0.saturating_sub_signed(self.fast_ms))
    }

    /// It changes only when a jump is believed.
    fn offset(self) -> i64 {
        self.kept().0.wrapping_sub(self.now.ms).cast_signed()
    }
}

pub(crate) struct Judge {
    config: Arc<Config>,
    /// The date of the last block that the folder held at the start, or of when a jump put it in doubt.
    first_block: Option<Timestamp>,
    doubt: Option<Doubt>,
    offset: i64,
    /// The offset of the clock by which the folder was last found to be beyond doubt.
    cleared_by: Option<i64>,
    has_fetched_ahead: bool,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Starting,
    /// Rule 6 is met, but the folder does not say so yet.
    Joined,
    Noted,
}

impl Judge {
    /// Comes before the first block is fetched.
    pub(crate) fn new(
        config: Arc<Config>,
        first_block: Option<Timestamp>,
        clock: Reading,
    ) -> Result<Self> {
        let mut judge = Self {
            config,
            first_block,
            doubt: None,
            offset: clock.offset(),
            cleared_by: None,
            has_fetched_ahead: false,
            stage: Stage::Starting,
        };
        judge.open_the_case(clock)?;
        Ok(judge)
    }

    /// Notes a doubt in the folder. Any peer can give a node in doubt recent blocks, and its next start
    /// must not go by those.
    fn open_the_case(&mut self, clock: Reading) -> Result<()> {
        self.decide(clock);
        let config = &self.config;
        let Some(doubt) = self.doubt else { return Ok(()) };
        tracing::warn!("{}", explain(doubt, "f+1", config));
        match (Origin::read(&config.data), self.first_block) {
            (Origin::Copy | Origin::Original(Note::Doubted(_)), Some(_)) => Ok(()),
            (_, Some(date)) if doubt != Doubt::Copy => keep_in_doubt(config, date),
            _ => origin::void(&config.data),
        }
    }

    fn decide(&mut self, clock: Reading) {
        self.doubt = judge(&self.config, self.first_block, clock);
        if self.doubt.is_none() {
            self.cleared_by = Some(clock.offset());
        }
    }

    /// What the clock that cleared the folder would show, had it not jumped since.
    fn cleared_time(&self, now: Now) -> Option<Timestamp> {
        self.cleared_by.map(|offset| Timestamp(now.ms.wrapping_add_signed(offset)))
    }

    pub(crate) fn doubt(&self) -> Option<Doubt> {
        self.doubt
    }

    /// The present time, if the folder is beyond doubt. No jump ahead counts before [`Self::follow`] has judged it.
    pub(crate) fn cleared_until(&self, clock: Reading) -> Option<Timestamp> {
        let judged = Timestamp(clock.now.ms.wrapping_add_signed(self.offset));
        self.doubt.is_none().then(|| judged.min(clock.kept()).min(clock.now.wall))
    }

    /// The clock may yet be put right, and the operator may yet confirm the folder. A clock that went back
    /// with the disk shows the folder's age only once it is put right.
    pub(crate) fn review(&mut self, clock: Reading) -> Result<()> {
        if self.stage != Stage::Starting {
            return Ok(());
        }
        let was_in_doubt = self.doubt.is_some();
        match self.cleared_time(clock.now) {
            Some(time) if clock.now.wall.since(time) <= self.config.peers.max_absence_ms => {
                self.doubt = None;
            }
            // It has been beyond doubt until now, which counts as a block of this date would.
            Some(time) if !was_in_doubt => {
                self.first_block = Some(time);
                self.decide(clock);
                if let Some(doubt) = self.doubt {
                    tracing::warn!("{}", explain(doubt, "f+1", &self.config));
                    keep_in_doubt(&self.config, time)?;
                }
            }
            _ => self.decide(clock),
        }
        if was_in_doubt && self.doubt.is_none() {
            tracing::info!("no longer in doubt: the folder is confirmed, or the clock is right");
        }
        Ok(())
    }

    /// Comes before a block of this date is stored. If the clock went back with the disk, a block that is
    /// ahead of it would make the folder look recent to a start with the right time.
    pub(crate) fn fetching(&mut self, date: Timestamp, now: Now) -> Result<()> {
        if self.stage == Stage::Starting
            && self.doubt.is_none()
            && !self.has_fetched_ahead
            && Duration::from_millis(date.since(now.wall)) > origin::SKEW
            && let Some(time) = self.cleared_time(now)
        {
            keep_in_doubt(&self.config, time)?;
            self.has_fetched_ahead = true;
        }
        Ok(())
    }

    /// Rule 6 is met, so the doubt is over.
    pub(crate) fn joined(&mut self) {
        if self.doubt.take().is_some() {
            tracing::info!("no longer in doubt: enough others have answered");
        }
        self.stage = match Origin::read(&self.config.data) {
            Origin::Original(Note::Joined | Note::Confirmed(_)) => Stage::Noted,
            _ => Stage::Joined,
        };
    }

    /// Whether [`Self::adopt`] has anything to write. Until it has, the next start is judged as this one was.
    pub(crate) fn owes_a_note(&self) -> bool {
        self.stage == Stage::Joined
    }

    /// Makes a copy the original, once it holds what the quorum has said.
    pub(crate) fn adopt(&mut self) {
        match Note::Joined.write(&self.config.data) {
            Ok(()) => self.stage = Stage::Noted,
            Err(error) => tracing::warn!("{error:#}"),
        }
    }

    /// Fails if the core has just believed a jump ahead that a start would doubt. Either the clock is wrong, or
    /// this machine has been asleep or rolled back. Call it before anything that the core asks for is done.
    pub(crate) fn follow(&mut self, clock: Reading, last_block: Timestamp) -> Result<()> {
        let before = std::mem::replace(&mut self.offset, clock.offset());
        let jump_ms = u64::try_from(self.offset.saturating_sub(before)).unwrap_or(0);
        if jump_ms <= self.config.peers.max_absence_ms {
            return Ok(());
        }
        // Until rule 6 is met, a fetched block must not speak for the folder.
        if Some(last_block) > self.first_block {
            self.review(clock)?;
        }
        if self.doubt.is_some() {
            return Ok(());
        }
        let Some(Doubt::Old { .. } | Doubt::Copy) = judge(&self.config, Some(last_block), clock)
        else {
            return Ok(());
        };
        // The next start keeps to the old time too. Otherwise validators that exit one by one would vouch
        // for each other, and in the end all have the false time.
        keep_in_doubt(&self.config, last_block)?;
        bail!(
            "the system clock has jumped ahead by {} s, which is more than `peers.max_absence_ms`, so this \
             validator exits instead of believing it. Put the clock right, and start it again. If the new \
             time is the right one, first run `{}`",
            jump_ms / 1_000,
            command(&self.config)
        )
    }
}

/// On a full disk the date is lost, so that a clock which is put right no longer ends the doubt.
fn keep_in_doubt(config: &Config, last_block: Timestamp) -> Result<()> {
    Note::Doubted(last_block).write(&config.data).or_else(|_| origin::void(&config.data))
}

fn judge(config: &Config, last_block: Option<Timestamp>, clock: Reading) -> Option<Doubt> {
    let mut provenance = Provenance { last_block, ..Provenance::default() };
    match Origin::read(&config.data) {
        Origin::Original(Note::Joined) => {}
        Origin::Missing => {
            provenance.is_copy =
                !last_block.is_some_and(|date| origin::has_grown_here(&config.data, date));
        }
        Origin::Copy => provenance.is_copy = true,
        Origin::Original(Note::Confirmed(time)) => provenance.confirmed = Some(time),
        Origin::Original(Note::Doubted(date)) => provenance.last_block = last_block.and(Some(date)),
    }
    provenance.doubt(clock.now.wall, clock.kept(), config.peers.max_absence_ms)
}

/// `lacking` is how many answers it waits for. Clients cut a reason at 300 characters, so this leaves
/// room for the path.
pub(crate) fn explain(doubt: Doubt, lacking: impl Display, config: &Config) -> String {
    let reason = match doubt {
        Doubt::Empty => "the data folder is empty".into(),
        Doubt::Copy => "the data folder is a copy".into(),
        Doubt::Old { ms } => format!("its last block is {} s old", ms / 1_000),
        Doubt::Ahead { ms } => format!("its last block is {} s ahead", ms / 1_000),
    };
    format!(
        "in doubt: {reason}, so {lacking} more must answer. If they cannot, and the clock is right, and no \
         validator has gone on or has a later disk, run `{}`",
        command(config)
    )
}

fn command(config: &Config) -> String {
    let file = config.file.to_string_lossy();
    format!("tallyrun confirm --config {}", shlex::try_quote(&file).unwrap_or(file.clone()))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tempfile::TempDir;

    use super::*;

    const TIME: Timestamp = Timestamp(1 << 40);
    const DAY_MS: i64 = Timestamp::DAY_MS as i64;

    fn folder() -> (TempDir, Arc<Config>) {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("my config.toml");
        let text = "genesis = 'genesis.json'\nkey = 'key'\ndata = '.'\n\
                    [peers]\nlisten = '0.0.0.0:7640'\naddresses = []\n";
        fs::write(&file, text).unwrap();
        (folder, Config::read(&file).unwrap().into())
    }

    /// The system clock is so far ahead of the true time, and the core takes it to be `fast_ms` fast.
    fn clock(ahead_ms: i64, fast_ms: i64) -> Reading {
        let wall = Timestamp(TIME.0.saturating_add_signed(ahead_ms));
        Reading { now: Now { ms: 0, wall }, fast_ms }
    }

    #[test]
    fn the_start_after_an_exit_is_in_doubt_although_it_keeps_to_the_old_time() {
        let (folder, config) = folder();
        Note::Joined.write(&config.data).unwrap();
        let start = |clock| Judge::new(config.clone(), Some(TIME), clock).unwrap();
        let mut first = start(clock(0, 0));
        assert_eq!(first.doubt(), None);
        first.follow(clock(DAY_MS, DAY_MS), TIME).unwrap();
        let error = first.follow(clock(DAY_MS, 0), TIME).unwrap_err().to_string();
        let command = format!("confirm --config '{}/my config.toml'`", folder.path().display());
        assert!(error.contains("by 86400 s") && error.ends_with(&command), "{error}");

        let mut second = start(clock(DAY_MS, DAY_MS));
        assert_eq!(second.doubt(), Some(Doubt::Old { ms: Timestamp::DAY_MS }));
        second.review(clock(0, 0)).unwrap();
        assert_eq!(second.doubt(), None);
    }

    #[test]
    fn blocks_that_were_fetched_in_doubt_do_not_end_it_at_the_next_start() {
        let old = Some(Timestamp(TIME.0 - Timestamp::DAY_MS));
        for note in [None, Some(Note::Joined), old.map(Note::Confirmed)] {
            for first_block in [old, None] {
                let (_folder, config) = folder();
                note.into_iter().for_each(|note| note.write(&config.data).unwrap());
                for last_block in [first_block, Some(TIME), Some(TIME)] {
                    let judge = Judge::new(config.clone(), last_block, clock(0, 0)).unwrap();
                    assert!(judge.doubt().is_some(), "{note:?} {first_block:?}");
                }
            }
        }
    }

    #[test]
    fn blocks_that_were_fetched_under_a_slow_clock_do_not_hide_the_age_of_a_folder() {
        let fetched = TIME + Timestamp::DAY_MS;
        for restarts in [false, true] {
            let (_folder, config) = folder();
            Note::Confirmed(TIME).write(&config.data).unwrap();
            let mut judge = Judge::new(config.clone(), Some(TIME), clock(0, 0)).unwrap();
            judge.fetching(fetched, clock(0, 0).now).unwrap();
            if restarts {
                judge = Judge::new(config, Some(fetched), clock(DAY_MS, 0)).unwrap();
            }
            judge.follow(clock(DAY_MS, 0), fetched).unwrap();
            assert_eq!(judge.doubt(), Some(Doubt::Old { ms: Timestamp::DAY_MS }), "{restarts}");
        }
    }

    #[test]
    fn neither_a_doubt_nor_a_jump_ahead_adds_to_the_time_for_which_it_has_run() {
        let (_folder, config) = folder();
        Note::Joined.write(&config.data).unwrap();
        let running = Judge::new(config.clone(), Some(TIME), clock(0, 0)).unwrap();
        for clock in [clock(0, 0), clock(DAY_MS, DAY_MS), clock(DAY_MS, 0)] {
            assert_eq!(running.cleared_until(clock), Some(TIME));
        }
        let in_doubt = Judge::new(config, Some(TIME), clock(DAY_MS, 0)).unwrap();
        assert_eq!(in_doubt.cleared_until(clock(DAY_MS, 0)), None);
    }

    #[test]
    fn a_glitch_during_a_long_wait_leaves_no_doubt() {
        let after = |days: i64, fast_ms| {
            let wall = clock(days * DAY_MS + fast_ms, 0).now.wall;
            Reading { now: Now { ms: (days * DAY_MS) as u64, wall }, fast_ms }
        };
        let old = Some(Timestamp(TIME.0 - Timestamp::DAY_MS));
        for (note, block) in [(Note::Joined, Some(TIME)), (Note::Confirmed(TIME), old)] {
            let (_folder, config) = folder();
            note.write(&config.data).unwrap();
            let mut judge = Judge::new(config.clone(), block, after(0, 0)).unwrap();
            for (begins, ends) in [(1, 1), (2, 3), (4, 4)] {
                judge.review(after(begins, DAY_MS)).unwrap();
                assert!(judge.doubt().is_some());
                judge.review(after(ends, 0)).unwrap();
                assert_eq!(judge.doubt(), None, "{note:?} {begins}");
            }
            assert_eq!(Judge::new(config, block, after(4, 0)).unwrap().doubt(), None);
        }
    }

    #[test]
    fn a_folder_without_an_origin_is_a_copy_for_good_unless_it_is_older_than_its_last_block() {
        let (_folder, config) = folder();
        fs::write(config.data.join("FORMAT"), "").unwrap();
        let born = crate::runtime::clock::wall();
        let later = Reading { now: Now { ms: 0, wall: born + 60_000 }, fast_ms: 0 };
        let start = |date| Judge::new(config.clone(), Some(date), later).unwrap().doubt();
        assert_eq!(start(later.now.wall), None);
        assert_eq!(start(Timestamp(born.0 - 60_000)), Some(Doubt::Copy));
        assert_eq!(start(later.now.wall), Some(Doubt::Copy));
    }

    #[test]
    fn a_slow_clock_that_is_put_right_is_no_reason_to_exit_nor_is_any_jump_while_in_doubt() {
        let (_folder, config) = folder();
        Note::Joined.write(&config.data).unwrap();
        let mut running = Judge::new(config.clone(), Some(TIME), clock(0, 0)).unwrap();
        running.follow(clock(-DAY_MS, 0), TIME).unwrap();
        running.follow(clock(0, 0), TIME).unwrap();
        let mut in_doubt = Judge::new(config, Some(TIME), clock(-DAY_MS, 0)).unwrap();
        in_doubt.follow(clock(DAY_MS, 0), TIME).unwrap();
        assert!(in_doubt.doubt().is_some());
    }
}
