//! How a table's rows are spread over time, from the catalog alone.

use baton_catalog::Table;
use baton_segment::bucket_rows;
use baton_types::{
    Interval, Millis, SegmentMeta,
    time::{DAY, HOUR, MINUTE},
};

/// Rows younger than this are in the tail or in fresh seals, which no summary covers yet.
pub(crate) const LIVE: Millis = 3 * MINUTE;
/// The ages at which one era ends and the next begins. A live stream can be thousands of times as dense as a history
/// that was loaded, so the recent past is told apart more finely.
const ERA_AGES: [Millis; 6] = [LIVE, 15 * MINUTE, HOUR, 6 * HOUR, DAY, 7 * DAY];
/// Neighbouring eras count as one if their densities are within this factor.
const ALIKE_DENSITY_FACTOR: f64 = 1.5;

/// An interval in which rows are taken to be evenly spread.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Era {
    pub interval: Interval,
    pub rows_per_ms: f64,
    /// The newest rows have no summaries yet.
    pub is_summarised: bool,
}

impl Era {
    pub fn rows(&self) -> f64 {
        self.rows_in(Interval::ALL)
    }

    pub fn rows_in(&self, window: Interval) -> f64 {
        self.interval.intersect(window).length() as f64 * self.rows_per_ms
    }

    /// How many rows are sorted together.
    pub fn bucket_rows(&self) -> f64 {
        bucket_rows(self.rows_per_ms).min(self.rows()).max(1.0)
    }
}

/// A table's raw files, with those of its tails.
pub fn raw_files(table: &Table) -> impl Iterator<Item = &SegmentMeta> {
    let tails = table.tails.iter().flat_map(|tail| &tail.entries).flat_map(|entry| &entry.files);
    table.timeline.iter().map(|segment| &segment.file).chain(tails).filter(|file| file.rows() > 0)
}

/// Divides the table's time into eras, newest first.
pub fn eras(table: &Table, now: Millis) -> Vec<Era> {
    let edges = ERA_AGES.map(|age| now - age);
    let (ends, starts) = ([Interval::ALL.to].into_iter().chain(edges), edges.into_iter().chain([Interval::ALL.from]));
    let mut eras = Vec::<Era>::new();
    for (to, from) in ends.zip(starts) {
        let Some((interval, rows)) = occupied(raw_files(table), Interval::new(from, to)) else { continue };
        let is_live = to == Interval::ALL.to && interval.to < now + HOUR;
        let era = Era { interval, rows_per_ms: rows / interval.length() as f64, is_summarised: !is_live };
        let is_alike = |newer: &Era| {
            (1.0 / ALIKE_DENSITY_FACTOR..ALIKE_DENSITY_FACTOR).contains(&(newer.rows_per_ms / era.rows_per_ms))
        };
        match eras.last_mut() {
            Some(newer) if newer.is_summarised && newer.interval.from <= interval.to && is_alike(newer) => {
                let rows = newer.rows() + rows;
                newer.interval.from = interval.from;
                newer.rows_per_ms = rows / newer.interval.length() as f64;
            }
            _ => eras.push(era),
        }
    }
    eras
}

/// The part of `bounds` that holds the bulk of the files' rows in it, and how many those are. A few rows with stray
/// times do not stretch it.
fn occupied<'a>(files: impl Iterator<Item = &'a SegmentMeta>, bounds: Interval) -> Option<(Interval, f64)> {
    /// The share of the rows at each end that does not count towards the interval.
    const STRAYS: f64 = 0.002;
    let mut pieces = Vec::new();
    for file in files.filter(|file| file.spans.overlaps(bounds)) {
        let rows_per_ms = file.rows() as f64 / file.spans.length() as f64;
        let inside = file.spans.iter().map(|span| span.intersect(bounds)).filter(|span| !span.is_empty());
        pieces.extend(inside.map(|span| (span, span.length() as f64 * rows_per_ms)));
    }
    let rows: f64 = pieces.iter().map(|(_, rows)| rows).sum();
    let first_of_bulk = |pieces: &[(Interval, f64)]| {
        let mut passed = 0.0;
        let is_past_strays = |(_, more): &&(Interval, f64)| {
            passed += more;
            passed > rows * STRAYS
        };
        pieces.iter().find(is_past_strays).map(|(span, _)| *span)
    };
    pieces.sort_by_key(|(span, _)| span.from);
    let from = first_of_bulk(&pieces)?.from;
    pieces.sort_by_key(|(span, _)| std::cmp::Reverse(span.to));
    Some((Interval::new(from, first_of_bulk(&pieces)?.to.max(from + 1)), rows))
}

/// An interval with about `rows` rows that is typical of the table: it lies in the table's largest file.
pub fn sample_window(table: &Table, rows: u64) -> Option<Interval> {
    let largest = raw_files(table).max_by_key(|file| (file.rows(), file.spans.hull()))?;
    let span = largest.spans.iter().max_by_key(|span| span.length())?;
    let (_, present) = occupied(raw_files(table), span)?;
    let length = (span.length() as f64 * rows as f64 / present).min(Interval::ALL.length() as f64);
    Some(Interval::new(span.to - (length as Millis).max(1), span.to).intersect(Interval::ALL))
}
