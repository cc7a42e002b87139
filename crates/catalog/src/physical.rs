//! A table's physical design: what its owner declared together with what tuning chose, and how far that is built.

use crate::{Refusal, Table, commit::require, rules::invalid};
use baton_types::{Choices, Content, Intervals, Layout, LayoutId, Summary, SummaryId, TableSpec, sample::Ladder};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// A file whose layout is older than so many changes is planned as if it were neither sorted nor indexed.
const LAYOUTS_KEPT: usize = 64;
/// The files of older samples than these are dropped at once. This is room for two or three large ladders.
const FORMER_SAMPLES_KEPT: usize = 256;

/// The layout, summaries and samples that a table's files should have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Physical {
    /// Rises whenever the choices or the declaration change.
    pub revision: u64,
    pub choices: Arc<Choices>,
    /// The declaration with the chosen sort columns and indexes added. Whoever writes raw files goes by this.
    pub spec: Arc<TableSpec>,
    /// The declared summaries, in order, and then the chosen ones.
    pub summaries: Vec<KeptSummary>,
    /// The declared samples, with the chosen ones added.
    pub ladder: Ladder,
    /// The samples of the ladder, in the order of [`Ladder::samples`].
    pub samples: Vec<KeptSummary>,
    /// The samples of earlier ladders, newest first. Their files serve until the current samples have been built, often
    /// from them.
    pub former_samples: Vec<KeptSummary>,
    /// The layouts that files may have, oldest first. The last is the current one.
    pub layouts: Arc<[(LayoutId, Layout)]>,
}

/// A summary, second copy or sample that a table keeps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptSummary {
    pub id: SummaryId,
    pub definition: Arc<Summary>,
    /// Whether the table file declares it. Otherwise Baton chose it.
    pub is_declared: bool,
}

impl Physical {
    pub(crate) fn of(declared: &Arc<TableSpec>) -> Result<Self, Refusal> {
        let empty = Self {
            revision: 0,
            choices: Arc::default(),
            spec: declared.clone(),
            summaries: Vec::new(),
            ladder: Ladder::default(),
            samples: Vec::new(),
            former_samples: Vec::new(),
            layouts: Arc::default(),
        };
        empty.redeclared(declared)
    }

    pub(crate) fn redeclared(&self, declared: &TableSpec) -> Result<Self, Refusal> {
        self.next(declared, if declared.tuning.is_auto() { self.choices.clone() } else { Arc::default() })
    }

    pub(crate) fn tuned(&self, declared: &TableSpec, revision: u64, choices: Arc<Choices>) -> Result<Self, Refusal> {
        require!(revision == self.revision, Stale, "the table's design is at revision {}", self.revision);
        require!(declared.tuning.is_auto(), Invalid, "the table's tuning is off");
        self.next(declared, choices)
    }

    fn next(&self, declared: &TableSpec, choices: Arc<Choices>) -> Result<Self, Refusal> {
        let definitions = declared.summaries.iter().map(|summary| summary.definition(declared));
        let definitions = definitions.collect::<Result<Option<Vec<_>>, _>>().map_err(invalid)?;
        let definitions = definitions.ok_or_else(|| Refusal::Invalid("a summary's SQL was not compiled".into()))?;
        let mut summaries = Vec::<KeptSummary>::new();
        for (position, definition) in definitions.iter().chain(&choices.summaries).enumerate() {
            let (id, is_declared) = (definition.id(), position < definitions.len());
            if summaries.iter().all(|earlier| earlier.id != id) {
                summaries.push(KeptSummary { id, definition: definition.clone(), is_declared });
            }
        }

        let ladder = declared.samples.extended_by(&choices.samples);
        let (layout, sorts_by_tenant) = match declared.has_key() {
            true => (TableSpec::layout_of_changes(), false),
            false => (choices.fixed_layout(declared).extended_by(&choices.layout), choices.tenant(declared).is_some()),
        };
        let spec = TableSpec { sorts_by_tenant, ..declared.with_layout(layout.clone()) };
        let is_declared = !declared.samples.is_empty();
        let kept = |sample: Summary| KeptSummary { id: sample.id(), definition: Arc::new(sample), is_declared };
        let samples: Vec<_> = ladder.samples(&spec).into_iter().map(kept).collect();
        let former = self.known_samples().filter(|known| samples.iter().all(|it| it.id != known.id));
        let former_samples = former.take(FORMER_SAMPLES_KEPT).cloned().collect();
        let mut layouts: Vec<_> = self.layouts.iter().filter(|(_, earlier)| *earlier != layout).cloned().collect();
        layouts.push((layout.id(), layout));
        layouts.drain(..layouts.len().saturating_sub(LAYOUTS_KEPT));
        // Ingesters are sent the spec anew whenever this `Arc` changes, so it is reused if only summaries were chosen.
        let spec = if spec == *self.spec { self.spec.clone() } else { Arc::new(spec) };
        Ok(Self {
            revision: self.revision.saturating_add(1),
            choices,
            spec,
            summaries,
            ladder,
            samples,
            former_samples,
            layouts: layouts.into(),
        })
    }

    pub fn summary(&self, id: SummaryId) -> Option<&KeptSummary> {
        self.summaries.iter().find(|summary| summary.id == id)
    }

    pub fn sample(&self, id: SummaryId) -> Option<&KeptSummary> {
        self.samples.iter().find(|sample| sample.id == id)
    }

    /// The current samples, and then the former ones.
    pub fn known_samples(&self) -> impl Iterator<Item = &KeptSummary> {
        self.samples.iter().chain(&self.former_samples)
    }

    pub fn summaries_and_samples(&self) -> impl Iterator<Item = &KeptSummary> {
        self.summaries.iter().chain(self.known_samples())
    }

    pub fn current_layout(&self) -> &(LayoutId, Layout) {
        self.layouts.last().expect("a table always has a layout")
    }

    pub fn layout(&self, id: LayoutId) -> Option<&Layout> {
        self.layouts.iter().rev().find(|(known, _)| *known == id).map(|(_, layout)| layout)
    }
}

/// How much of one summary exists.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Coverage {
    /// The size of one copy of all its sections.
    pub bytes: u64,
    pub rows: u64,
    /// The raw rows that some level of it stands for. Those that are in several levels count once.
    pub covered_rows: u64,
    /// The time that those rows are in. Other rows of the same time, such as late ones, may not be covered yet.
    pub intervals: Intervals,
}

impl Table {
    /// Its tenant column, whether that was declared or found.
    pub fn tenant(&self) -> Option<&String> {
        self.physical.choices.tenant(&self.spec)
    }

    /// The coverage of each summary that has any section, even if it has been dropped since. This looks at every
    /// segment.
    /// Rolled-up leaves do not count: they have no raw rows to be compared with, and no choice can drop them.
    pub fn coverage(&self) -> BTreeMap<SummaryId, Coverage> {
        let mut all = BTreeMap::<_, Coverage>::new();
        let mut spans = BTreeMap::<_, Vec<_>>::new();
        for segment in self.timeline.iter().filter(|segment| !segment.is_rolled_up()) {
            let Content::Summaries(sections) = &segment.file.content else { continue };
            for levels in sections.chunk_by(|a, b| a.summary == b.summary) {
                let id = levels[0].summary;
                let coverage = all.entry(id).or_default();
                coverage.bytes += levels.iter().map(|it| it.bytes).sum::<u64>();
                coverage.rows += levels.iter().map(|it| it.rows).sum::<u64>();
                if !self
                    .timeline
                    .ancestors(self.timeline.host(segment))
                    .any(|above| self.timeline.has_section(above, id))
                {
                    coverage.covered_rows += segment.rows();
                    spans.entry(id).or_default().extend(segment.file.spans.iter());
                }
            }
        }
        for (id, spans) in spans {
            all.entry(id).or_default().intervals = spans.into_iter().collect();
        }
        all
    }
}
