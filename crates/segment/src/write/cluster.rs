//! Puts rows into blocks that each have a narrow range of several columns, so that the blocks' bounds prune by any of them.
//!
//! It is a k-d tree. Each cut is made between two values of one column, so no value is on both sides. Blocks have a fixed
//! number of rows, so a leaf fills as many as it can and leaves its other rows to its parent. See journal/clustering.md.

use crate::{BLOCK, Error, Result, Rows, rows::Keys};
use baton_types::{Clustering, Interval, Level, Millis};
use std::hint::select_unpredictable;

/// A *class* is a range of a column's keys. It has at most this share of the rows, unless it is a single key. Any two
/// neighbours together have more, so there are fewer than [`CLASSES`].
const CLASS_SHARE: f64 = 1.0 / 120.0;
const CLASSES: usize = 256;
/// The classes are found from about so many rows.
const CLASSIFIED_SAMPLE: usize = 1 << 15;
/// A cut is chosen by about so many of the rows that it divides.
const CUT_SAMPLE: usize = 512;

/// A row, with its class in each column.
#[derive(Clone, Copy)]
struct Point {
    classes: [u8; Clustering::MAX_COLUMNS],
    row: u32,
}

#[derive(Clone, Copy)]
struct Cut {
    column: usize,
    /// The last class of the lower side.
    last: u8,
    is_lower_side_larger: bool,
}

struct Tree {
    /// For each column and class, the share of the file's rows that are in earlier classes.
    shares_before: Vec<[f32; CLASSES + 1]>,
    /// The rows that the nodes on the path from the root have not yet put into a block.
    left_over: Vec<Point>,
    /// Each row's cell.
    cells: Vec<u32>,
    next_cell: u32,
}

impl Rows {
    /// Numbers each row's *cell*. Each cell but the last fills whole blocks, and neighbouring cells are alike.
    pub(super) fn cells_by(&self, columns: &[String]) -> Result<Vec<u32>> {
        if columns.len() > Clustering::MAX_COLUMNS {
            return Err(Error::Input(format!("rows are clustered by at most {} columns", Clustering::MAX_COLUMNS)));
        }
        let mut points: Vec<_> = (0..self.len() as u32).map(|row| Point { classes: Default::default(), row }).collect();
        let mut shares_before = Vec::new();
        for (column, name) in columns.iter().enumerate() {
            shares_before.push(match &self.load(self.position(name)?)?.keys {
                Keys::Codes(codes) => classify(&mut points, column, |row| codes[row].into()),
                Keys::Numbers { keys, valid } => {
                    let is_valid = |row: usize| valid.as_ref().is_none_or(|valid| valid[row]);
                    classify(&mut points, column, |row| if is_valid(row) { keys[row] } else { i64::MIN })
                }
            });
        }
        let mut tree = Tree { shares_before, left_over: Vec::new(), cells: vec![u32::MAX; self.len()], next_cell: 0 };
        tree.divide(&mut points);
        tree.left_over.iter().for_each(|point| tree.cells[point.row as usize] = tree.next_cell);
        Ok(tree.cells)
    }
}

/// Gives each point its class in one column. Returns the share of the rows that come before each class.
fn classify(points: &mut [Point], column: usize, key: impl Fn(usize) -> i64) -> [f32; CLASSES + 1] {
    let mut sample: Vec<_> = (0..points.len()).step_by(points.len().div_ceil(CLASSIFIED_SAMPLE)).map(&key).collect();
    sample.sort_unstable();
    let most = (CLASS_SHARE * sample.len() as f64).ceil() as usize;
    // The greatest key of each class. The last class also has all greater keys.
    let (mut ends, mut shares_before) = ([i64::MAX; CLASSES], [1.0; CLASSES + 1]);
    let (mut class, mut start, mut seen) = (0, 0, 0);
    shares_before[0] = 0.0;
    for equal in sample.chunk_by(|a, b| a == b) {
        if seen > start && seen - start + equal.len() > most {
            // The keys that the sample lacks are rare, and must not share the class of a busy one.
            ends[class] = if equal.len() > seen - start { equal[0] - 1 } else { sample[seen - 1] };
            (class, start) = (class + 1, seen);
            shares_before[class] = seen as f32 / sample.len() as f32;
        }
        seen += equal.len();
    }
    for (row, point) in points.iter_mut().enumerate() {
        let key = key(row);
        point.classes[column] = ends[..=class].partition_point(|&end| end < key) as u8;
    }
    shares_before
}

impl Tree {
    fn divide(&mut self, points: &mut [Point]) {
        let first = self.left_over.len();
        match (points.len() >= 2 * BLOCK).then(|| self.best_cut(points)).flatten() {
            Some(cut) => {
                let lower = partition(points, cut);
                let (lower, upper) = points.split_at_mut(lower);
                self.divide(lower);
                self.divide(upper);
            }
            None => self.left_over.extend_from_slice(points),
        }
        self.fill_blocks(first);
    }

    /// Makes a cell of as many whole blocks as the rows that are left over, from `first` on, can fill.
    fn fill_blocks(&mut self, first: usize) {
        let open = self.left_over.len() - first;
        if open < BLOCK {
            return;
        }
        let staying = open % BLOCK;
        // The rows that stay are the outermost of the smaller side, so that the cell's range is as narrow as it can be.
        if let Some(Cut { column, is_lower_side_larger, .. }) = self.best_cut(&self.left_over[first..]) {
            let flip = if is_lower_side_larger { u8::MAX } else { 0 };
            let place = |point: &Point| u64::from(point.classes[column] ^ flip) << 32 | u64::from(point.row);
            self.left_over[first..].select_nth_unstable_by_key(staying, place);
        }
        self.left_over.drain(first + staying..).for_each(|point| self.cells[point.row as usize] = self.next_cell);
        self.next_cell += 1;
    }

    /// The cut that spares most rows for each bit that it takes of the tree's depth. `None` if the points seem all alike.
    ///
    /// It assumes that each column is filtered equally often, and a value as often as it occurs. A query then reads these
    /// points with a chance that equals the share of the file's rows which lie in their range.
    fn best_cut(&self, points: &[Point]) -> Option<Cut> {
        let mut counts = [[0u16; CLASSES]; Clustering::MAX_COLUMNS];
        let (counts, sample) =
            (&mut counts[..self.shares_before.len()], points.iter().step_by(points.len().div_ceil(CUT_SAMPLE)));
        let sampled = sample.len() as f32;
        for point in sample {
            counts.iter_mut().zip(point.classes).for_each(|(counts, class)| counts[usize::from(class)] += 1);
        }
        let (mut best, mut present) = (None::<(f32, Cut)>, Vec::with_capacity(CLASSES));
        for (column, (counts, before)) in counts.iter().zip(&self.shares_before).enumerate() {
            present.clear();
            present.extend((0..CLASSES).filter(|&class| counts[class] > 0));
            let chance = |first: usize, last: usize| before[last + 1] - before[first];
            let (least, greatest, mut below) = (present[0], present[present.len() - 1], 0);
            for &[last, next] in present.array_windows() {
                below += counts[last];
                let lower = f32::from(below) / sampled;
                let after = lower * chance(least, last) + (1.0 - lower) * chance(next, greatest);
                let worth = (chance(least, greatest) - after) / bits_of_cut(lower);
                if best.is_none_or(|(most, _)| worth > most) {
                    best = Some((worth, Cut { column, last: last as u8, is_lower_side_larger: lower >= 0.5 }));
                }
            }
        }
        best.map(|(_, cut)| cut)
    }
}

/// About the entropy of a cut that has this share of the rows on one side. It takes no logarithm, since that may be
/// rounded otherwise on another machine, and the same rows must give the same bytes.
fn bits_of_cut(share: f32) -> f32 {
    let root = (4.0 * share * (1.0 - share)).sqrt();
    root * root.sqrt()
}

/// Moves the points of the lower side to the front, and counts them.
fn partition(points: &mut [Point], Cut { column, last, .. }: Cut) -> usize {
    let mut lower = 0;
    for next in 0..points.len() {
        let is_lower = points[next].classes[column % Clustering::MAX_COLUMNS] <= last;
        // Without a branch, which would be mispredicted half of the time.
        points.swap(lower, next);
        lower = select_unpredictable(is_lower, lower + 1, lower);
    }
    lower
}

/// Replaces each time with the start of its bucket.
pub(super) fn round_down(times: &mut [Millis], level: Level) {
    let (grain, mut bucket) = (level.grain(), Interval::new(0, 0));
    for time in times {
        if !bucket.contains(*time) {
            bucket = grain.bucket(*time);
        }
        *time = bucket.from;
    }
}
