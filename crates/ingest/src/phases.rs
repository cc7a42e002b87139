//! Where an event's time goes until it is saved, as histograms with a sample for each fetch or checkpoint.
//! docs/guides/bench.md lists them.

use baton_log::Fetched;
use baton_types::Millis;
use std::time::Duration;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub enum Phase {
    /// From the log's stamp on a fetch's first record until that fetch has ended.
    Log,
    /// From a checkpoint's first fetch until it is due.
    Reading,
    Encoding,
    /// The part of encoding in which it waits for memory and for a thread.
    Queued,
    Writing,
    Commit,
}

impl Phase {
    pub fn record(self, took: Duration) {
        let name = match self {
            Self::Log => "log",
            Self::Reading => "reading",
            Self::Encoding => "encoding",
            Self::Queued => "queued",
            Self::Writing => "writing",
            Self::Commit => "commit",
        };
        metrics::histogram!("baton_event_phase_seconds", "phase" => name).record(took);
    }
}

/// Times phases that follow each other. By default it stands still until something is fetched.
#[derive(Default)]
pub struct Stopwatch(Option<Instant>);

impl Stopwatch {
    pub fn start() -> Self {
        Self(Some(Instant::now()))
    }

    pub fn note_fetch(&mut self, fetched: &Fetched, now: Millis) {
        self.0.get_or_insert_with(Instant::now);
        if let Some((_, logged)) = fetched.times.first().filter(|(_, logged)| *logged > 0) {
            Phase::Log.record(Duration::from_millis(now.saturating_sub(*logged).max(0) as u64));
        }
    }

    /// Ends `phase`, and begins the next.
    pub fn lap(&mut self, phase: Phase) {
        if let Some(began) = self.0.replace(Instant::now()) {
            phase.record(began.elapsed());
        }
    }
}
