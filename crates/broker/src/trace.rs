//! How a scan was answered, for `stats` and `EXPLAIN`.

use crate::{phases::ScanTimes, strategy::Strategy};
use baton_catalog::{ScanPlan, Table};
use baton_types::{ChoiceId, Interval, Intervals, Level, NodeId, SummaryId};
use baton_wire::RowsRead;
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};

/// What a query read and what it cost, summed over its scans.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Stats {
    /// Raw and summary rows, after pruning.
    pub rows_read: u64,
    pub pieces: u64,
    pub nodes: u64,
    /// The size of the partials that those nodes sent.
    pub received_bytes: u64,
    /// What the nodes spent on reading rows.
    pub cpu_us: u64,
    /// The size of the groups that nodes partitioned, because there were too many for one table.
    pub partitioned_bytes: u64,
}

impl Stats {
    pub(crate) fn of<'a>(traces: impl Iterator<Item = &'a Trace>) -> Self {
        let (mut stats, mut nodes) = (Self::default(), BTreeSet::<NodeId>::new());
        for trace in traces {
            stats.rows_read += trace.read.raw + trace.read.summarised;
            stats.pieces += trace.raw_files + trace.tails + trace.live + trace.key_ranges;
            stats.pieces += trace.summaries.values().sum::<u64>();
            stats.partitioned_bytes += trace.run_bytes;
            stats.received_bytes += trace.received_bytes;
            stats.cpu_us += trace.read.cpu_us;
            nodes.extend(&trace.nodes);
        }
        Self { nodes: nodes.len() as u64, ..stats }
    }
}

/// A record of how one scan was answered.
#[derive(Debug, Default)]
pub(crate) struct Trace {
    /// What the cache supplied.
    pub reused: Option<&'static str>,
    /// What the cache left to be read, if it was asked and had no whole result.
    pub uncached: Option<SmallVec<[Interval; 2]>>,
    /// Whether the window's start, or its end, moved through time that had been read ahead.
    pub is_start_read_ahead: bool,
    pub is_end_read_ahead: bool,
    /// How many periods the scan was divided into, if it was.
    periods: u64,
    /// Whether the cached partials came from another broker.
    pub is_borrowed: bool,
    /// Whether a later query had been answered first, so that the cache went back to an earlier state.
    pub is_overtaken: bool,
    pub second_tries: u64,
    /// Whether erased rows were subtracted from its summaries.
    pub is_corrected: bool,
    /// Whether erased rows were subtracted from what the cache supplied.
    pub is_cache_corrected: bool,
    /// If it was partitioned: its steps, the bytes of their runs, and how many of those were on disk.
    steps: u64,
    run_bytes: u64,
    spilled_bytes: u64,
    /// How many buckets of the last sieve were open, and how many it had in all.
    sieve: Option<(usize, usize)>,
    raw_files: u64,
    tails: u64,
    live: u64,
    /// Whether one of those was the digest.
    has_digest: bool,
    /// Whether no holder was left for a live piece, so that the scan was planned again.
    pub has_lost_live: bool,
    key_ranges: u64,
    received_bytes: u64,
    gone: Intervals,
    summaries: BTreeMap<(SummaryId, Option<Level>), u64>,
    read: RowsRead,
    nodes: Vec<NodeId>,
    pub times: ScanTimes,
}

impl Trace {
    pub fn planned(&mut self, plan: &ScanPlan) {
        self.gone = self.gone.union(&plan.gone);
        self.tails += plan.tails.len() as u64;
        self.live += plan.live.len() as u64;
        self.has_digest |= plan.live.iter().any(|piece| piece.shard == baton_types::live::Shard::DIGEST);
        self.key_ranges += plan.keys.len() as u64;
        for segment in &plan.segments {
            match segment.summary() {
                Some(section) => *self.summaries.entry((section.summary, section.level)).or_default() += 1,
                None => self.raw_files += 1,
            }
        }
        self.times.note_asking();
    }

    pub fn read(&self) -> RowsRead {
        self.read
    }

    pub fn summaries_read(&self) -> Vec<SummaryId> {
        let mut ids: Vec<_> = self.summaries.keys().map(|(id, _)| *id).collect();
        ids.dedup();
        ids
    }

    /// The cost of what has been read so far, as a number of rows that are scanned in order.
    pub fn effort(&self) -> u64 {
        /// A row that is found through an index costs about as much as this many rows that are scanned in order.
        const INDEXED_ROW: u64 = 20;
        self.read.raw + self.read.summarised + self.read.indexed * INDEXED_ROW
    }

    pub fn read_as(&mut self, strategy: &Strategy) {
        self.sieve = strategy.scan.sieve.as_ref().map(|sieve| (sieve.open.len(), 1 << sieve.bits));
    }

    pub fn received(&mut self, bytes: usize) {
        self.received_bytes += bytes as u64;
    }

    pub fn add_read(&mut self, read: RowsRead) {
        self.read.raw += read.raw;
        self.read.summarised += read.summarised;
        self.read.indexed += read.indexed;
        self.read.selected += read.selected;
        self.read.cpu_us += read.cpu_us;
    }

    pub fn answered(&mut self, node: NodeId, read: RowsRead) {
        self.times.note_reply(read.cpu_us);
        baton_types::cpu_usage::with_meter(|meter| meter.add(std::time::Duration::from_micros(read.cpu_us)));
        self.add_node(node, read);
    }

    fn add_node(&mut self, node: NodeId, read: RowsRead) {
        self.add_read(read);
        if !self.nodes.contains(&node) {
            self.nodes.push(node);
        }
    }

    pub fn kept(&mut self, run_bytes: u64, on_disk: u64) {
        self.run_bytes += run_bytes;
        self.spilled_bytes += on_disk;
    }

    /// Adds the trace of one step of a partitioned group-by.
    pub fn add_step(&mut self, step: &Self) {
        self.steps += 1;
        self.times.add(&step.times);
        self.kept(step.run_bytes, step.spilled_bytes);
        self.second_tries += step.second_tries;
        self.received_bytes += step.received_bytes;
        if !step.nodes.is_empty() {
            (self.raw_files, self.tails, self.summaries) = (step.raw_files, step.tails, step.summaries.clone());
            self.key_ranges = step.key_ranges;
        }
        for (position, &node) in step.nodes.iter().enumerate() {
            // `step.read` is the sum over all nodes, so it is added only once.
            self.add_node(node, if position == 0 { step.read } else { RowsRead::default() });
        }
    }

    /// Adds what another reader has read on this one's behalf.
    pub fn add_reads(&mut self, other: &Self) {
        self.second_tries += other.second_tries;
        self.received_bytes += other.received_bytes;
        self.raw_files += other.raw_files;
        self.tails += other.tails;
        self.live += other.live;
        self.has_digest |= other.has_digest;
        self.has_lost_live |= other.has_lost_live;
        self.key_ranges += other.key_ranges;
        self.is_corrected |= other.is_corrected;
        other.summaries.iter().for_each(|(summary, pieces)| *self.summaries.entry(*summary).or_default() += pieces);
        self.add_read(other.read);
        other.nodes.iter().for_each(|node| self.add_node(*node, RowsRead::default()));
        self.times.add(&other.times);
    }

    /// Adds the trace of one of the scan's periods.
    pub fn add_period(&mut self, period: Self) {
        self.add_reads(&period);
        self.periods += 1;
        let is_alike = self.periods == 1 || self.reused == period.reused;
        self.reused = if is_alike { period.reused } else { Some("some of its periods' rows") };
        self.is_start_read_ahead |= period.is_start_read_ahead;
        self.is_end_read_ahead |= period.is_end_read_ahead;
        self.is_borrowed |= period.is_borrowed;
        self.is_cache_corrected |= period.is_cache_corrected;
    }

    /// The lines that `EXPLAIN` shows. `ran` says whether the scan was run, or only planned.
    pub fn describe(&self, table: &Table, ran: bool, to_admin: bool) -> Vec<String> {
        let mut lines = Vec::from_iter(self.reused.map(|what| format!("cache: {what}")));
        if self.periods > 0 {
            lines.push(format!("periods: {}, each cached by itself", self.periods));
        }
        for (end, _) in [("start", self.is_start_read_ahead), ("end", self.is_end_read_ahead)].iter().filter(|it| it.1)
        {
            lines.push(format!("read ahead: the time at the window's {end}"));
        }
        if self.is_borrowed {
            lines.push("borrowed: the cached window was copied from another broker".into());
        }
        if self.is_overtaken {
            lines.push("overtaken: the cached window was taken back to an earlier state".into());
        }
        if self.steps > 0 {
            let Self { steps, run_bytes, spilled_bytes, .. } = self;
            lines.push(format!("partitioned: {steps} steps made {run_bytes} bytes of groups, {spilled_bytes} on disk"));
        }
        if let Some((open, all)) = self.sieve {
            lines.push(format!("sieve: groups made in {open} of {all} buckets, the rest bounded"));
        }
        for ((id, level), pieces) in &self.summaries {
            let summary = table.definition_of(*id).map(|it| table.summary_name(it, to_admin)).unwrap_or_default();
            let level = level.map(|level| format!(" per {}", level.name())).unwrap_or_default();
            lines.push(format!("{summary}{level}: {pieces} pieces"));
        }
        for note in
            self.summaries_read().into_iter().filter_map(|id| table.physical.choices.notes.note(&ChoiceId::Summary(id)))
        {
            lines.push(format!("chosen by tuning: {}", note.reason));
        }
        if self.is_cache_corrected {
            lines.push("cache corrected: erased rows were subtracted from it".into());
        }
        if self.is_corrected {
            lines.push("corrected: erased rows were subtracted from the summaries".into());
        }
        if !self.gone.is_empty() {
            lines.push(format!("rows gone: {}", self.gone));
        }
        lines.push(match self.key_ranges {
            0 => format!("raw: {} files, {} tails", self.raw_files, self.tails),
            ranges => format!("raw: the winners of {ranges} ranges of keys"),
        });
        if self.live > 0 {
            lines.push(format!("live: {} pieces of shards", self.live));
        }
        if self.has_digest {
            lines.push("digest: the newest rows were read from their sample".into());
        }
        if self.has_lost_live {
            lines.push("live shards given up: no holder could answer, so the tails were read".into());
        }
        if ran {
            let RowsRead { raw, summarised, indexed, .. } = self.read;
            lines.push(format!(
                "read: {raw} raw rows ({indexed} by an index), {summarised} summary rows, on {} nodes, {} second tries",
                self.nodes.len(),
                self.second_tries
            ));
        }
        lines
    }
}
