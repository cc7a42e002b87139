//! Keeping a fair sample of the answers, checking it once the load is over, and the last line of the output.

use super::{
    audience::Question,
    oracle::{self, Coverage},
    query::{CENSUS, CENSUS_OF_SUMMARIES, Query},
    reach,
};
use crate::{
    Shard,
    client::{self, Answer, Client, Request},
    in_parallel,
    ledger::Ledger,
    now,
    report::Step,
};
use anyhow::{bail, ensure};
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
    body: Bytes,
}

/// A reservoir for each panel of each class: every answer is as likely to be kept as any other of its kind.
pub struct Sampler {
    size: usize,
    reservoirs: BTreeMap<(usize, &'static str), (usize, Vec<Sample>)>,
}

impl Sampler {
    pub fn new(size: usize) -> Self {
        Self { size, reservoirs: BTreeMap::new() }
    }

    pub fn offer(&mut self, Question { class, query, .. }: Question, allows_estimate: bool, body: Bytes) {
        let (offered, kept) = self.reservoirs.entry((class as usize, query.panel.name)).or_default();
        *offered += 1;
        let sample = Sample { query, allows_estimate, body };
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
            let query = Query { panel, tests: Vec::new(), window };
            let request =
                Request { query: query.sql(&ledger.table.name), cache: true, summaries: true, ..Request::default() };
            let reply = client.sql(&request).await.and_then(|body| Ok((client::parse::<Answer>(&body)?, body)));
            let problem = match reply {
                Ok((answer, body)) if ledger.oldest_beyond(&answer.offsets(&ledger.table.name)).is_none() => {
                    self.samples.push(Sample { query, allows_estimate: false, body });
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
        let checked = self.samples.len();
        let check = move |Sample { query, allows_estimate, body }| {
            let table = &ledger.table.name;
            let mut coverage = Coverage::default();
            let problem = match client::parse::<Answer>(&body) {
                Ok(answer) => {
                    let offsets = answer.offsets(table);
                    let difference = match answer.bounds.filter(|_| allows_estimate) {
                        Some(bounds) => {
                            oracle::misestimate(&ledger, &query, &offsets, &answer.rows, &bounds, &mut coverage)
                        }
                        None => oracle::difference(&ledger, &query, &offsets, &answer.rows),
                    };
                    difference.map(|difference| format!("as of {offsets:?}, {difference}"))
                }
                Err(failure) => Some(failure.to_string()),
            };
            (problem.map(|problem| format!("{}\n  {problem}", query.sql(table))), coverage)
        };
        let (mut cells, mut covered) = (0, 0);
        for (problem, coverage) in in_parallel(self.samples, check).await? {
            self.wrong.extend(problem);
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
            "estimated_cells": cells, "covered_cells": covered,
        });
        println!("{summary}");
        ensure!(wrong == 0, "{wrong} wrong answers");
        Ok(())
    }
}
