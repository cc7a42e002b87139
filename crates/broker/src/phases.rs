//! Where a query's time goes, and how soon this broker learns of a commit, as histograms. docs/guides/bench.md lists them.
//! Each query's own phases also go to `sys.queries`.

use crate::{Broker, pinned::Pinned, trace::Trace};
use baton_wire::{CacheShare, QueryRun};
use futures::FutureExt;
use metrics::{Histogram, histogram};
use smallvec::SmallVec;
use std::{
    cell::RefCell,
    sync::{Arc, LazyLock},
    time::Duration,
};
use tokio::time::Instant;

const PHASES: [&str; 13] = [
    "all",
    "door",
    "pin",
    "planning",
    "scans",
    "finishing", // Every query has these.
    "half_answered",
    "most_answered",
    "last_answered",
    "last_request",
    "last_cpu",
    "last_waiting",
    "merging",
];
const KINDS: [&str; 3] = ["none", "few", "many"];
/// The most requests that count as few.
const FEW: usize = 12;
/// A slow query's plan is cut after so many bytes.
const MAX_PLAN_BYTES: usize = 2_000;

static HISTOGRAMS: LazyLock<[[Histogram; PHASES.len()]; KINDS.len()]> = LazyLock::new(|| {
    KINDS.map(|kind| PHASES.map(|phase| histogram!("baton_query_phase_seconds", "phase" => phase, "requests" => kind)))
});

tokio::task_local! {
    static MARKS: RefCell<Marks>;
}

/// When a query passed each point. If it was run more than once, they are those of its last run.
#[derive(Default)]
struct Marks {
    admitted: Option<Instant>,
    run_began: Option<Instant>,
    run_ended: Option<(Instant, Option<ScanTimes>)>,
    cache: Option<CacheShare>,
    plan: Option<Arc<str>>,
}

/// When a scan began and ended, and when its requests were answered.
#[derive(Clone, Debug)]
pub(crate) struct ScanTimes {
    began: Instant,
    /// When requests were last sent.
    asked: Instant,
    ended: Instant,
    replies: SmallVec<[Reply; 1]>,
}

#[derive(Clone, Copy, Debug)]
struct Reply {
    at: Instant,
    took: Duration,
    cpu: Duration,
}

impl Default for ScanTimes {
    fn default() -> Self {
        let now = Instant::now();
        Self { began: now, asked: now, ended: now, replies: SmallVec::new() }
    }
}

impl ScanTimes {
    pub fn note_asking(&mut self) {
        self.asked = Instant::now();
    }

    pub fn note_reply(&mut self, cpu_us: u64) {
        self.note_end();
        self.replies.push(Reply { at: self.ended, took: self.ended - self.asked, cpu: Duration::from_micros(cpu_us) });
    }

    pub fn note_end(&mut self) {
        self.ended = Instant::now();
    }

    pub fn add(&mut self, other: &Self) {
        (self.began, self.ended) = (self.began.min(other.began), self.ended.max(other.ended));
        self.replies.extend_from_slice(&other.replies);
    }
}

fn mark(change: impl FnOnce(&mut Marks)) {
    // Only clients' queries are timed.
    _ = MARKS.try_with(|marks| change(&mut marks.borrow_mut()));
}

pub(crate) fn note_admission() {
    mark(|marks| marks.admitted = Some(Instant::now()));
}

pub(crate) fn note_run() {
    mark(|marks| marks.run_began = Some(Instant::now()));
}

pub(crate) fn note_end_of_run(pinned: &Pinned, arrived: Instant) {
    mark(|marks| {
        let (finished, now) = (pinned.finished.lock(), Instant::now());
        let traces = || finished.iter().map(|(_, trace)| trace);
        let mut scans = traces().map(|trace| &trace.times);
        let mut all = scans.next().cloned();
        all.iter_mut().for_each(|all| scans.by_ref().for_each(|scan| all.add(scan)));
        marks.run_ended = Some((now, all));
        marks.cache = traces().map(cache_share).reduce(|all, it| if all == it { all } else { CacheShare::Partial });
        marks.plan = (now - arrived >= QueryRun::SLOW).then(|| {
            let mut plan = String::new();
            for (table, trace) in
                finished.iter().filter_map(|(it, trace)| Some((pinned.catalog.table(&it.table)?, trace)))
            {
                let lines = trace.describe(table, true, pinned.options.is_admin).join("\n  ");
                plan += &format!("Scan: {}\n  {lines}\n", table.spec.name);
            }
            plan[..plan.floor_char_boundary(MAX_PLAN_BYTES)].trim_end().into()
        });
    });
}

fn cache_share(trace: &Trace) -> CacheShare {
    match trace.reused {
        None => CacheShare::Miss,
        Some(_) if trace.times.replies.is_empty() => CacheShare::Hit,
        Some(_) => CacheShare::Partial,
    }
}

/// Awaits a call of [`Broker::query_with_catalog`], and adds how it was run. Its phases go into the histograms if it gives an answer
/// and `is_timed`.
pub fn timed<T, E>(
    is_timed: bool,
    query: impl Future<Output = Result<T, E>>,
) -> impl Future<Output = (Result<T, E>, QueryRun)> {
    let arrived = Instant::now();
    // An `async` block would hold the query's large future twice.
    let recording = query.map(move |answer| {
        let (mut marks, now) = (MARKS.with(RefCell::take), Instant::now());
        let (mut run, micros) = (QueryRun::default(), |time: Duration| time.as_micros() as u64);
        run.phases_us[0] = Some(micros(marks.admitted.unwrap_or(now) - arrived));
        run.phases_us[1] = marks.admitted.map(|admitted| micros(marks.run_began.unwrap_or(now) - admitted));
        let (cache, plan) = (marks.cache, marks.plan.take());
        let requests = marks.run_ended.as_ref().and_then(|(_, scans)| scans.as_ref()).map_or(0, |it| it.replies.len());
        if let Some((kind, phases)) = marks.phases(arrived, now).filter(|_| answer.is_ok()) {
            let phases_us = std::array::from_fn(|nth| Some(micros(phases[1 + nth])));
            run = QueryRun { phases_us, requests: Some(requests as u64), cache, plan };
            if is_timed {
                HISTOGRAMS[kind].iter().zip(phases).for_each(|(histogram, phase)| histogram.record(phase));
            }
        }
        (answer, run)
    });
    MARKS.scope(RefCell::default(), recording)
}

impl Marks {
    /// The position of its kind in [`KINDS`], and its [`PHASES`]. The five after the first add up to the first.
    fn phases(self, arrived: Instant, now: Instant) -> Option<(usize, SmallVec<[Duration; PHASES.len()]>)> {
        let (admitted, run_began, (run_ended, scans)) = (self.admitted?, self.run_began?, self.run_ended?);
        let (began, ended, mut replies) =
            scans.map_or((run_ended, run_ended, SmallVec::new()), |it| (it.began, it.ended, it.replies));
        // What a pin adds to a query may come before its run or after it.
        let pin = (run_began - admitted) + (now - run_ended);
        let always = [now - arrived, admitted - arrived, pin, began - run_began, ended - began, run_ended - ended];
        let mut phases = SmallVec::from_slice(&always);
        replies.sort_unstable_by_key(|reply| reply.at);
        let Some(last) = replies.last() else { return Some((0, phases)) };
        phases.extend([50, 90, 100].map(|percent| replies[(replies.len() * percent).div_ceil(100) - 1].at - began));
        phases.extend([last.took, last.cpu, last.took.saturating_sub(last.cpu), ended - last.at]);
        Some((if replies.len() <= FEW { 1 } else { 2 }, phases))
    }
}

/// Records how old each version is when this broker first has it. That is by two machines' clocks.
pub async fn keep_timing_commits(broker: Arc<Broker>) {
    let (mut versions, learning) =
        (broker.replica.watch(), histogram!("baton_event_phase_seconds", "phase" => "learning"));
    // The first version that a broker reads may be of any age.
    _ = versions.wait_for(|catalog| catalog.version > Default::default()).await;
    while versions.changed().await.is_ok() {
        learning.record((broker.env.now() - versions.borrow_and_update().at).max(0) as f64 / 1e3);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_is_divided_at_its_marks() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let at = |time| start + ms(time);
        let marks = |requests: u64| {
            let replies = (1..=requests).rev().map(|i| Reply { at: at(10 + i), took: ms(i), cpu: ms(3) }).collect();
            let scans = ScanTimes { began: at(7), asked: at(10), ended: at(40), replies };
            let run_ended = Some((at(45), Some(scans)));
            Marks { admitted: Some(at(1)), run_began: Some(at(3)), run_ended, ..Marks::default() }
        };
        let phases =
            |requests| marks(requests).phases(start, at(51)).map(|(kind, it)| (KINDS[kind], it.to_vec())).unwrap();
        assert_eq!(phases(0), ("none", [51, 1, 8, 4, 33, 5].map(ms).to_vec()));
        assert_eq!(phases(20), ("many", [51, 1, 8, 4, 33, 5, 13, 21, 23, 20, 3, 17, 10].map(ms).to_vec()));
        assert_eq!(phases(12).0, "few");
    }
}
