//! Keeping a fair sample of the answers, checking it once the load is over, and the last line of the output.

use super::{
    audience::Question,
    oracle::{self, Coverage, State},
    query::{CENSUS, CENSUS_OF_SUMMARIES, Query},
    reach,
    sightings::Sightings,
};
use crate::{
    Shard,
    client::{self, Answer, Client, Request},
    in_parallel,
    ledger::Ledger,
    now,
    report::Step,
};
use anyhow::{Context, anyhow, bail, ensure};
use baton_types::{
    Interval, Millis,
    time::{DAY, HOUR},
};
use bytes::Bytes;
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

const LONGEST_DRAIN: Duration = Duration::from_secs(120);
const WRONG_ANSWERS_SHOWN: usize = 10;

pub(super) struct Sample {
    query: Query,
    allows_estimate: bool,
    /// The newest version that any probe had seen when it was asked.
    least_version: u64,
    body: Bytes,
}

/// How closely a right answer could be checked.
#[derive(PartialEq)]
enum Checked {
    Fully,
    /// No probe saw its offsets, so each value is only known to lie between those of two states.
    BetweenProbes,
}

impl Sample {
    fn judge(&self, ledger: &Ledger, seen: &Sightings, coverage: &mut Coverage) -> anyhow::Result<Checked> {
        let Self { query, least_version, .. } = self;
        let answer: Answer = client::parse(&self.body)?;
        let (version, own_offsets, rows) = (answer.version(), answer.offsets(&ledger.table.name), &answer.rows);
        ensure!(version >= *least_version, "it is of version {version}, but {least_version} had been seen");
        if let Some(bounds) = answer.bounds.as_ref().filter(|_| self.allows_estimate) {
            let state = State { offsets: own_offsets, revision: 0 };
            let problem = oracle::misestimate(ledger, query, &state, rows, bounds, coverage);
            return problem.map_or(Ok(Checked::Fully), |problem| Err(anyhow!("as of {state:?}, {problem}")));
        }
        let unseen = || format!("no probes were answered before and after its version {version}");
        let offsets = match query.token {
            Some(_) => seen.offsets_around(version).with_context(unseen)?,
            None => [own_offsets.clone(), own_offsets],
        };
        let revisions = query.panel.joined.map_or(Some(0..=0), |_| seen.revisions_around(version));
        let mut problems = Vec::new();
        for revision in revisions.with_context(unseen)? {
            let [early, late] = offsets.clone().map(|offsets| State { offsets, revision });
            let (checked, problem) = match early.offsets == late.offsets {
                true => (Checked::Fully, oracle::difference(ledger, query, &early, rows)),
                false => (Checked::BetweenProbes, oracle::beyond(ledger, query, [&early, &late], rows)),
            };
            let Some(problem) = problem else { return Ok(checked) };
            problems.push(format!("as of {early:?}, {problem}"));
        }
        bail!("with the tests {:?} and at version {version}: {}", query.tests, problems.join("; "))
    }
}

/// A reservoir for each panel of each class: every answer is as likely to be kept as any other of its kind.
pub struct Sampler {
    size: usize,
    reservoirs: BTreeMap<(usize, bool, &'static str), (usize, Vec<Sample>)>,
}

impl Sampler {
    pub fn new(size: usize) -> Self {
        Self { size, reservoirs: BTreeMap::new() }
    }

    pub fn offer(
        &mut self,
        Question { class, query, floods, .. }: Question,
        allows_estimate: bool,
        least_version: u64,
        body: Bytes,
    ) {
        let (offered, kept) = self.reservoirs.entry((class as usize, floods, query.panel.name)).or_default();
        *offered += 1;
        let sample = Sample { query, allows_estimate, least_version, body };
        if kept.len() < self.size {
            kept.push(sample);
        } else if let Some(place) = kept.get_mut(rand::random_range(0..*offered)) {
            *place = sample;
        }
    }

    pub(super) fn take(&mut self) -> Vec<Sample> {
        std::mem::take(&mut self.reservoirs).into_values().flat_map(|(_, kept)| kept).collect()
    }
}

#[derive(Default)]
pub struct Results {
    pub(super) steps: Vec<Step>,
    pub(super) samples: Vec<Sample>,
    pub(super) wrong: Vec<String>,
    pub(super) sightings: Sightings,
}

/// The shards share out the history's hours. The first and the last also have all the time before and after those.
fn hours_of(shard: Shard, ledger: &Ledger) -> Interval {
    let (first, end) = (ledger.history.from.div_euclid(HOUR), ledger.history.to.div_euclid(HOUR));
    let hours = shard.stretch_of(0..(end - first) as u64);
    let time = |hour: u64| (first + hour as Millis) * HOUR;
    let from = if shard.index == 0 { Interval::ALL.from } else { time(hours.start) };
    Interval::new(from, if shard.index + 1 == shard.count { Interval::ALL.to } else { time(hours.end) })
}

impl Results {
    /// Waits until answers reach the end of the last stream, and adds a count of the table, or of one shard of it, to the sample.
    pub async fn count_everything(&mut self, client: &Client, ledger: &Ledger, shard: Shard) -> anyhow::Result<()> {
        let started = Instant::now();
        loop {
            let from = reach(ledger).map_or(0, |reach| now() - reach).max(ledger.complete_from());
            let panel = if ledger.table.keep.raw.is_some() { &CENSUS_OF_SUMMARIES } else { &CENSUS };
            let window = Interval::new(from, now() + DAY).intersect(hours_of(shard, ledger));
            let query = Query::new(panel, Vec::new(), window);
            let request =
                Request { query: query.sql(&ledger.table.name), cache: true, summaries: true, ..Request::default() };
            let reply = client.sql(&request).await.and_then(|body| Ok((client::parse::<Answer>(&body)?, body)));
            let problem = match reply {
                Ok((answer, body)) if ledger.oldest_beyond(&answer.offsets(&ledger.table.name)).is_none() => {
                    self.samples.push(Sample { query, allows_estimate: false, least_version: 0, body });
                    return Ok(());
                }
                Ok(_) => "some events are still not visible".to_owned(),
                Err(failure) => failure.to_string(),
            };
            if started.elapsed() > LONGEST_DRAIN {
                bail!("cannot count the table, {LONGEST_DRAIN:?} after the feed ended: {problem}");
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    pub async fn check(mut self, ledger: Ledger) -> anyhow::Result<()> {
        let (checked, changes) = (self.samples.len(), self.sightings.changes());
        let count = |is_it: fn(&Query) -> bool| self.samples.iter().filter(|it| is_it(&it.query)).count();
        let (joined, filtered) = (count(|it| it.panel.joined.is_some()), count(|it| it.token.is_some()));
        let check = move |sample: Sample| {
            let mut coverage = Coverage::default();
            let verdict = sample.judge(&ledger, &self.sightings, &mut coverage);
            (verdict.map_err(|problem| format!("{}\n  {problem}", sample.query.sql(&ledger.table.name))), coverage)
        };
        let (mut cells, mut covered, mut between_probes) = (0, 0, 0);
        for (verdict, coverage) in in_parallel(self.samples, check).await? {
            between_probes += usize::from(verdict == Ok(Checked::BetweenProbes));
            self.wrong.extend(verdict.err());
            (cells, covered) = (cells + coverage.cells, covered + coverage.covered);
        }
        if cells > 0 {
            println!("the bounds of {covered} of {cells} estimated cells hold the truth");
        }
        self.wrong.iter().take(WRONG_ANSWERS_SHOWN).for_each(|problem| println!("WRONG: {problem}"));
        let wrong = self.wrong.len();
        let best = self.steps.iter().filter(|step| step.within_limits && wrong == 0).map(|step| step.qps).max();
        println!("checked {checked} answers: {wrong} wrong");
        let summary = serde_json::json!({
            "max_qps_within_limits": best.unwrap_or(0), "checked": checked, "wrong": wrong, "steps": self.steps,
            "estimated_cells": cells, "covered_cells": covered, "changes_of_labels": changes, "checked_joins": joined,
            "checked_under_row_filter": filtered, "checked_between_probes": between_probes,
        });
        println!("{summary}");
        ensure!(wrong == 0, "{wrong} wrong answers");
        Ok(())
    }
}
