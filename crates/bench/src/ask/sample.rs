//! Keeping a fair sample of the answers, each with all that is needed to judge it later.

use super::{
    oracle::{self, Coverage},
    query::Query,
    question::Question,
    sightings::Sightings,
    totals::Totals,
};
use crate::{
    client::{self, Answer, Reply},
    generate::Mix,
    ledger::{Ledger, Offsets},
    report::Line,
};
use anyhow::{Context, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::RangeInclusive};

/// A line of the report, and the address of a panel.
pub type Kind = (Line, usize);

#[derive(Serialize, Deserialize)]
pub struct Sample {
    pub line: Line,
    pub query: Query,
    allows_estimate: bool,
    /// The newest version that any probe had seen when it was asked.
    least_version: u64,
    body: String,
    /// What the probes saw nearest before and after its version.
    offsets: Option<[Offsets; 2]>,
    revisions: Option<RangeInclusive<u64>>,
}

/// How closely a right answer could be checked.
#[derive(Debug, PartialEq)]
pub enum Checked {
    Fully,
    /// No probe saw its offsets, so each value is only known to lie between those of two states.
    BetweenProbes,
}

fn kind(line: Line, query: &Query) -> Kind {
    (line, std::ptr::from_ref(query.panel).addr())
}

impl Sample {
    pub fn new(line: Line, query: Query, allows_estimate: bool, least_version: u64, reply: &Reply) -> Self {
        let body = String::from_utf8_lossy(&reply.body).into_owned();
        Self { line, query, allows_estimate, least_version, body, offsets: None, revisions: None }
    }

    pub fn kind(&self) -> Kind {
        kind(self.line, &self.query)
    }

    pub fn placed(self, seen: &Sightings) -> Self {
        let version = client::parse::<Answer>(self.body.as_bytes()).ok().map(|answer| answer.version());
        let offsets = version.filter(|_| self.query.token.is_some()).and_then(|version| seen.offsets_around(version));
        Self { offsets, revisions: version.and_then(|version| seen.revisions_around(version)), ..self }
    }

    pub fn judge(&self, ledger: &Ledger, coverage: &mut Coverage) -> anyhow::Result<Checked> {
        let Self { query, least_version, .. } = self;
        let answer: Answer = client::parse(self.body.as_bytes())?;
        let (version, own_offsets, rows) = (answer.version(), answer.offsets(&ledger.table.name), &answer.rows);
        ensure!(version >= *least_version, "it is of version {version}, but {least_version} had been seen");
        if let Some(bounds) = answer.bounds.as_ref().filter(|_| self.allows_estimate) {
            let groups = Totals { ledger, query, revision: 0 }.below(&own_offsets);
            let problem = oracle::misestimate(ledger, query, &groups, rows, bounds, coverage);
            return problem.map_or(Ok(Checked::Fully), |problem| Err(anyhow!("as of {own_offsets:?}, {problem}")));
        }
        let unseen = || format!("no probes were answered before and after its version {version}");
        let offsets = match query.token {
            Some(_) => self.offsets.clone().with_context(unseen)?,
            None => [own_offsets.clone(), own_offsets],
        };
        let revisions = query.panel.joined.map_or(Some(0..=0), |_| self.revisions.clone());
        let mut problems = Vec::new();
        for revision in revisions.with_context(unseen)? {
            let totals = Totals { ledger, query, revision };
            let early = totals.below(&offsets[0]);
            let late = (offsets[0] != offsets[1]).then(|| totals.advance(early.clone(), &offsets));
            match oracle::mistake(query.panel, [&early, late.as_ref().unwrap_or(&early)], rows) {
                None => return Ok(late.map_or(Checked::Fully, |_| Checked::BetweenProbes)),
                Some(problem) => problems.push(format!("with the labels of revision {revision}, {problem}")),
            }
        }
        bail!("with the tests {:?}, at version {version} and as of {offsets:?}: {}", query.tests, problems.join("; "))
    }
}

/// A reservoir for each panel of each line: every answer is as likely to be kept as any other of its kind.
pub struct Sampler {
    mix: Mix,
    size: usize,
    reservoirs: BTreeMap<Kind, (usize, Vec<Sample>)>,
}

impl Sampler {
    pub fn new(mix: Mix, size: usize) -> Self {
        Self { mix, size, reservoirs: BTreeMap::new() }
    }

    pub fn offer(&mut self, question: Question, allows_estimate: bool, least_version: u64, reply: Reply) {
        let line = question.narrowest_line(self.mix, Some(&reply));
        let (offered, kept) = self.reservoirs.entry(kind(line, &question.query)).or_default();
        *offered += 1;
        let sample = || Sample::new(line, question.query, allows_estimate, least_version, &reply);
        if kept.len() < self.size {
            kept.push(sample());
        } else if let Some(place) = kept.get_mut(rand::random_range(0..*offered)) {
            *place = sample();
        }
    }

    pub fn take(&mut self) -> Vec<Sample> {
        std::mem::take(&mut self.reservoirs).into_values().flat_map(|(_, kept)| kept).collect()
    }
}
