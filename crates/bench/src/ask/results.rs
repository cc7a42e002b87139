//! What a driver keeps of a run, judging that once the load is over, and the last line of the output.

use super::{
    oracle::Coverage,
    panels::{CENSUS, CENSUS_OF_SUMMARIES},
    query::Query,
    reach,
    sample::{Checked, Sample},
};
use crate::{
    Shard,
    client::{self, Answer, Client, Request},
    ledger::Ledger,
    now,
    report::{Line, Measured, Step},
};
use anyhow::{Context, bail, ensure};
use baton_types::{
    Interval, Millis, Span,
    time::{DAY, HOUR},
};
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::{
    collections::BTreeMap,
    fs::File,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

const LONGEST_DRAIN: Duration = Duration::from_secs(120);
const WRONG_ANSWERS_SHOWN: usize = 10;

/// All that is needed to report and to judge, without the cluster.
#[derive(Serialize, Deserialize)]
pub struct Results {
    pub ledger: Arc<Ledger>,
    #[serde(skip)]
    pub(super) steps: Vec<Step>,
    pub(super) measured: Vec<Measured>,
    pub(super) samples: Vec<Sample>,
    /// What the probes found.
    pub(super) wrong: Vec<String>,
    /// How often the labels were seen to change.
    pub(super) changes: u64,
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
    pub fn new(ledger: &Ledger) -> Self {
        let (ledger, steps, measured) = (ledger.clone().into(), Vec::new(), Vec::new());
        Self { ledger, steps, measured, samples: Vec::new(), wrong: Vec::new(), changes: 0 }
    }

    /// Replaces the file whole, so that a driver that is killed leaves its earlier steps.
    pub(super) fn save(&self, path: &Path) -> anyhow::Result<()> {
        let (draft, bytes) = (path.with_added_extension("new"), zstd::encode_all(&*serde_json::to_vec(self)?, 3)?);
        let saved = std::fs::write(&draft, bytes).and_then(|()| std::fs::rename(draft, path));
        saved.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads what drivers have saved, and prints their steps as those of one.
    pub fn report(paths: &[PathBuf], every: Option<Span>) -> anyhow::Result<Vec<Self>> {
        let read =
            |path| -> anyhow::Result<Self> { Ok(serde_json::from_slice(&zstd::decode_all(File::open(path)?)?)?) };
        let read = |path| read(path).with_context(|| format!("cannot read {path:?} as a file of --save"));
        let mut drivers: Vec<Self> = paths.iter().map(read).collect::<Result<_, _>>()?;
        for measured in Measured::merge(drivers.iter().map(|driver| &*driver.measured)) {
            every.into_iter().for_each(|every| measured.print_series(every));
            let step = measured.step();
            println!("{step}");
            drivers[0].steps.push(step);
        }
        Ok(drivers)
    }

    pub fn print_steps(drivers: &[Self]) {
        println!("{}", json!({"steps": Vec::from_iter(drivers.iter().flat_map(|driver| &driver.steps))}));
    }

    /// Waits until answers reach the end of the last stream, and adds a count of the table, or of one shard of it, to the sample.
    pub async fn count_everything(&mut self, client: &Client, shard: Shard) -> anyhow::Result<()> {
        let (started, ledger) = (Instant::now(), &*self.ledger);
        loop {
            let from = reach(ledger).map_or(0, |reach| now() - reach).max(ledger.complete_from());
            let panel = if ledger.table.keep.raw.is_some() { &CENSUS_OF_SUMMARIES } else { &CENSUS };
            let window = Interval::new(from, now() + DAY).intersect(hours_of(shard, ledger));
            let query = Query::new(panel, Vec::new(), window);
            let request =
                Request { query: query.sql(&ledger.table.name), cache: true, summaries: true, ..Request::default() };
            let reply = client.sql(&request).await.and_then(|reply| Ok((client::parse::<Answer>(&reply.body)?, reply)));
            let problem = match reply {
                Ok((answer, reply)) if ledger.oldest_beyond(&answer.offsets(&ledger.table.name)).is_none() => {
                    self.samples.push(Sample::new(Line::All, query, false, 0, &reply));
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

    /// Saves it all if there is a `path`, and else judges it.
    pub async fn finish(self, path: Option<&Path>) -> anyhow::Result<()> {
        let Some(path) = path else { return Self::judge(vec![self], None).await };
        self.save(path)?;
        println!(
            "{} answers are saved and not yet checked; run `baton bench judge {}`",
            self.samples.len(),
            path.display()
        );
        Self::print_steps(&[self]);
        Ok(())
    }

    /// Judges one answer of each kind, then a second, and so on. Only the first are still begun once `within` has passed.
    pub async fn judge(drivers: Vec<Self>, within: Option<Span>) -> anyhow::Result<()> {
        let (started, changes) = (Instant::now(), drivers.iter().map(|driver| driver.changes).max());
        let (mut steps, mut wrong, mut samples, mut of_kind) = (Vec::new(), Vec::new(), Vec::new(), BTreeMap::new());
        for driver in drivers {
            steps.extend(driver.steps);
            wrong.extend(driver.wrong);
            for sample in driver.samples {
                let round = *of_kind.entry(sample.kind()).and_modify(|it| *it += 1).or_insert(0);
                samples.push((round, driver.ledger.clone(), sample));
            }
        }
        samples.sort_by_key(|(round, ..)| *round);
        let sampled = samples.len();
        let in_time =
            samples.into_iter().take_while(|it| it.0 == 0 || within.is_none_or(|it| started.elapsed() < it.duration()));
        let judge = |(_, ledger, sample): (u32, Arc<Ledger>, Sample)| {
            tokio::task::spawn_blocking(move || {
                let mut coverage = Coverage::default();
                let verdict = sample.judge(&ledger, &mut coverage);
                (
                    verdict.map_err(|problem| format!("{}\n  {problem}", sample.query.sql(&ledger.table.name))),
                    coverage,
                    sample,
                )
            })
        };
        let mut verdicts = futures::stream::iter(in_time).map(judge).buffer_unordered(rayon::current_num_threads());
        let (mut cells, mut covered, mut between_probes, mut joined, mut filtered) = (0, 0, 0, 0, 0);
        let mut by_line = BTreeMap::<Line, usize>::new();
        while let Some((verdict, coverage, sample)) = verdicts.next().await.transpose()? {
            between_probes += usize::from(verdict == Ok(Checked::BetweenProbes));
            wrong.extend(verdict.err());
            (cells, covered) = (cells + coverage.cells, covered + coverage.covered);
            joined += usize::from(sample.query.panel.joined.is_some());
            filtered += usize::from(sample.query.token.is_some());
            *by_line.entry(sample.line).or_default() += 1;
        }
        if cells > 0 {
            println!("the bounds of {covered} of {cells} estimated cells hold the truth");
        }
        wrong.iter().take(WRONG_ANSWERS_SHOWN).for_each(|problem| println!("WRONG: {problem}"));
        let (checked, wrong, seconds) = (by_line.values().sum::<usize>(), wrong.len(), started.elapsed().as_secs());
        let best = steps.iter().filter(|step| step.within_limits && wrong == 0).map(|step| step.qps).max();
        println!("checked {checked} answers: {wrong} wrong; that took {seconds} s, and left out {}", sampled - checked);
        let summary = json!({
            "max_qps_within_limits": best.unwrap_or(0), "checked": checked, "wrong": wrong, "steps": steps,
            "estimated_cells": cells, "covered_cells": covered, "changes_of_labels": changes, "checked_joins": joined,
            "checked_under_row_filter": filtered, "checked_between_probes": between_probes, "checked_by_line": by_line,
            "left_unchecked": sampled - checked,
        });
        println!("{summary}");
        ensure!(wrong == 0, "{wrong} wrong answers");
        Ok(())
    }
}
