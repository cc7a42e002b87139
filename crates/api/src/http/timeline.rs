//! Summarises a table's segments and tail entries over time, in a reply whose size does not depend on how many there
//! are.
//!
//! `sys.segments` has the same facts, but builds a row of text for every segment of every table, for each query.

use super::{
    guard::TableAdmin,
    message::{self, Options, Reply},
};
use baton_catalog::{Catalog, SegmentEntry, Table};
use baton_types::{EnvExt, Interval, Millis, SegmentMeta, SystemEnv};
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// The number of steps that the shown time is divided into. Files of one origin that start in the same step and end in
/// the same step are merged into one bar.
const STEPS: Millis = 64;
const PAGE: usize = 25;

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimelineOptions {
    interval: Option<String>,
    #[serde(default)]
    page: u16,
}

pub async fn show(TableAdmin { by, table, .. }: TableAdmin, Options(view): Options<TimelineOptions>) -> Reply {
    let asked = view.interval.as_deref().map(message::interval).transpose()?;
    let window = asked.map_or(Interval::ALL, |asked| asked.intersect(Interval::ALL));
    let catalog = by.caller.catalog.clone();
    Ok(SystemEnv.compute(move || describe(&catalog, &table, window, view.page.into())).await.into())
}

/// One bar of the timeline: a single file, or the sum of several.
#[derive(Clone, Copy)]
struct Bar {
    origin: &'static str,
    interval: Interval,
    files: u64,
    rows: u64,
    bytes: u64,
}

impl Bar {
    fn of(origin: &'static str, file: &SegmentMeta, rows: u64) -> Self {
        Self { origin, interval: file.spans.hull(), files: 1, rows, bytes: file.file.bytes }
    }

    fn of_segment(segment: &SegmentEntry) -> Self {
        Self::of(if segment.is_summary() { "summary" } else { segment.origin.name() }, &segment.file, segment.rows())
    }

    fn add(&mut self, other: &Self) {
        self.interval = hull(self.interval, other.interval);
        self.files += other.files;
        self.rows += other.rows;
        self.bytes += other.bytes;
    }

    fn json(&self) -> Value {
        let Self { origin, interval, files, rows, bytes } = self;
        json!({"origin": origin, "interval": interval.to_string(), "files": files, "rows": rows, "bytes": bytes})
    }
}

fn hull(a: Interval, b: Interval) -> Interval {
    Interval::new(a.from.min(b.from), a.to.max(b.to))
}

fn tail_files(table: &Table, window: Interval) -> impl Iterator<Item = Bar> {
    let entries = table.tails.iter().flat_map(|tail| tail.entries.iter().map(|it| (tail.sealed, it)));
    entries.flat_map(move |(sealed, entry)| {
        let origin = if entry.offsets.end <= sealed { "seal" } else { "checkpoint" };
        let files = entry.files.iter().filter(move |file| file.spans.overlaps(window));
        files.map(move |file| Bar::of(origin, file, file.rows()))
    })
}

fn describe(catalog: &Catalog, table: &Table, window: Interval, page: usize) -> Value {
    let segments = table.timeline.descendants(None, window).into_iter();
    let mut segments: Vec<_> = segments.map(|segment| (Bar::of_segment(segment), &**segment)).collect();
    let tails: Vec<_> = tail_files(table, window).collect();
    let files = || segments.iter().map(|(bar, _)| bar).chain(&tails);
    let filled = files().map(|file| file.interval).reduce(hull).map(|all| all.intersect(window));

    let mut bars = BTreeMap::<_, Bar>::new();
    if let Some(filled) = filled {
        let step = |time: Millis| (time.clamp(filled.from, filled.to) - filled.from) * STEPS / filled.length().max(1);
        for file in files() {
            let place = (step(file.interval.from), step(file.interval.to), file.origin);
            bars.entry(place).and_modify(|bar| bar.add(file)).or_insert(*file);
        }
    }

    let (total, end) = (segments.len(), (page + 1) * PAGE);
    let latest_first = |a: &(Bar, &SegmentEntry), b: &(Bar, &SegmentEntry)| {
        b.0.interval.cmp(&a.0.interval).then_with(|| a.1.id().cmp(&b.1.id()))
    };
    if total > end {
        segments.select_nth_unstable_by(end, latest_first);
        segments.truncate(end);
    }
    segments.sort_unstable_by(latest_first);
    json!({
        "version": catalog.version,
        "filled": filled.map(|filled| filled.to_string()),
        "bars": bars.values().map(Bar::json).collect::<Value>(),
        "expired_before": super::cluster::horizon(table.retained().from),
        "total": total,
        "segments": segments.iter().skip(page * PAGE).map(|(bar, segment)| describe_segment(catalog, table, bar, segment)).collect::<Value>(),
    })
}

fn describe_segment(catalog: &Catalog, table: &Table, bar: &Bar, segment: &SegmentEntry) -> Value {
    let servers = segment.holders.iter().filter_map(|id| Some(&catalog.nodes.get(id)?.name));
    let tombstones = table
        .tombstones
        .iter()
        .filter(|tombstone| tombstone.over(segment).is_some())
        .map(|tombstone| tombstone.version);
    json!({
        "segment": segment.id().to_string(), "origin": bar.origin, "interval": bar.interval.to_string(),
        "version": segment.as_of, "rows": bar.rows, "bytes": bar.bytes,
        "servers": servers.collect::<Vec<_>>(), "overshadowed_by": tombstones.collect::<Vec<_>>(),
    })
}
