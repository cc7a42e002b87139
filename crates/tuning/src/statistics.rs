//! What has been measured of a table's rows. The decisions ask for measurements here, and the broker takes them.

use baton_types::{Column, Layout, Summary, Value, scan::Expr, scan::Filter};
use foldhash::fast::FixedState;
use std::{
    cell::RefCell,
    collections::{BTreeMap, HashMap},
};

/// About this many rows are encoded to learn their size.
pub const ENCODED_ROWS: u64 = 100_000;

/// A measurement to take on a sample of the table.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum MeasurementRequest {
    /// How the rows that pass the filter fall into groups.
    Groups { filter: Filter, keys: Vec<Expr> },
    /// A column's most frequent values.
    FrequentValues(Column),
    /// How large a numeric column's values are.
    Magnitudes(Column),
    /// What the rows that pass the filter take when these columns of theirs are written in this layout.
    Size { filter: Filter, columns: Vec<Column>, layout: Layout },
    /// What a row of a summary takes. It has no sketches, whose size depends on the level.
    CellSize(Summary),
    /// What a row of a clustered copy takes.
    ClusteredSize(Summary),
}

/// The result of a [`MeasurementRequest`].
#[derive(Clone, Debug, PartialEq)]
pub enum Measurement {
    Groups(GroupSizes),
    /// With the share of all rows that each has, most frequent first.
    FrequentValues(Vec<(Value, f64)>),
    Magnitudes(Magnitudes),
    BytesPerRow(f64),
    /// It needs too much memory, or some row makes it fail. What depends on it is not chosen.
    Impossible,
}

/// A histogram of the sizes of groups. However many groups there are, it has few entries.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct GroupSizes {
    /// All rows of the sample, whether or not they passed the filter.
    pub sampled_rows: f64,
    /// A number of rows, and how many groups have that many.
    pub sizes: Vec<(f64, f64)>,
}

impl GroupSizes {
    fn sum(&self, of_size: impl Fn(f64) -> f64) -> f64 {
        self.sizes.iter().map(|(size, groups)| groups * of_size(*size)).sum()
    }

    /// The share of the rows that pass the filter.
    pub fn selectivity(&self) -> f64 {
        self.sum(|size| size).max(0.5) / self.sampled_rows
    }

    pub fn groups(&self) -> f64 {
        self.sum(|_| 1.0).max(1.0)
    }

    /// The share of the rows that are in the group of a row drawn at random. Busy values are asked for more often.
    pub fn typical_share(&self) -> f64 {
        self.sum(|size| size * size).max(1.0) / self.sum(|size| size).max(1.0) / self.sampled_rows
    }

    /// How many groups of equal size would be as varied.
    pub fn variety(&self) -> f64 {
        let rows = self.sum(|size| size);
        self.sum(|size| size / rows * (rows / size).ln()).exp()
    }

    /// How many groups to expect among so many rows of the table.
    pub fn groups_among(&self, rows: f64) -> f64 {
        /// The growth is compared between the whole sample and this share of it.
        const SMALLER: f64 = 0.25;
        let share = rows / self.sampled_rows;
        if share <= 1.0 || self.sizes.is_empty() {
            return self.groups_in_share(share.min(1.0));
        }
        // Groups grow as a power of the rows. The exponent is the share of the groups that have a single row, and it
        // falls as the keys run out. We take it to go on falling as fast as it does within the sample.
        let (exponent, earlier) = (self.exponent_at(1.0), self.exponent_at(SMALLER));
        if exponent == 0.0 {
            return self.groups();
        }
        let decay = ((earlier / exponent).ln() / -SMALLER.ln()).max(0.01);
        self.groups() * (exponent * (1.0 - share.powf(-decay)) / decay).exp()
    }

    fn groups_in_share(&self, share: f64) -> f64 {
        self.sum(|size| 1.0 - (1.0 - share).powf(size))
    }

    fn exponent_at(&self, share: f64) -> f64 {
        self.sum(|size| size * share * (1.0 - share).powf(size - 1.0)) / self.groups_in_share(share)
    }
}

/// A histogram of a column's absolute values, each rounded up to a power of two.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Magnitudes {
    /// A power of two, and the share of all rows that have it, smallest first. The other rows count as zero.
    shares: Vec<(f64, f64)>,
}

impl Magnitudes {
    /// Nulls, and what is not an ordinary number, count as zero.
    pub fn of(values: impl ExactSizeIterator<Item = Option<f64>>) -> Self {
        let (rows, mut counts) = (values.len() as f64, BTreeMap::<i32, f64>::new());
        for value in values.flatten().filter(|value| value.is_normal()) {
            *counts.entry(value.abs().log2().ceil() as i32).or_default() += 1.0;
        }
        Self { shares: counts.into_iter().map(|(log2, count)| (f64::from(log2).exp2(), count / rows)).collect() }
    }

    /// The mean of a function of the magnitude, over all rows.
    pub(crate) fn mean(&self, of: impl Fn(f64) -> f64) -> f64 {
        let zeros = 1.0 - self.shares.iter().map(|(_, share)| share).sum::<f64>();
        zeros * of(0.0) + self.shares.iter().map(|(magnitude, share)| share * of(*magnitude)).sum::<f64>()
    }

    /// The least magnitude above zero and the greatest, if there are any.
    pub(crate) fn range(&self) -> Option<(f64, f64)> {
        Some((self.shares.first()?.0, self.shares.last()?.0))
    }
}

/// The measurements of one table. Looking up a measurement that has not been taken notes it as missing.
#[derive(Debug, Default)]
pub struct Statistics {
    taken: HashMap<MeasurementRequest, Measurement, FixedState>,
    missing: RefCell<Vec<MeasurementRequest>>,
}

impl Statistics {
    pub fn insert(&mut self, request: MeasurementRequest, measurement: Measurement) {
        self.taken.insert(request, measurement);
    }

    pub fn measurements(&self) -> usize {
        self.taken.len()
    }

    /// Fails with the measurements that were looked up in vain since the last call.
    pub(crate) fn require_complete(&self) -> Result<(), Vec<MeasurementRequest>> {
        let missing = self.missing.take();
        if missing.is_empty() { Ok(()) } else { Err(missing) }
    }

    fn get(&self, request: MeasurementRequest) -> Option<&Measurement> {
        let found = self.taken.get(&request);
        if found.is_none() && !self.missing.borrow().contains(&request) {
            self.missing.borrow_mut().push(request);
        }
        found
    }

    pub(crate) fn groups(&self, filter: &Filter, keys: &[Expr]) -> Option<&GroupSizes> {
        let mut keys = keys.to_vec();
        keys.sort_by_cached_key(Expr::to_string);
        match self.get(MeasurementRequest::Groups { filter: filter.clone(), keys })? {
            Measurement::Groups(sizes) => Some(sizes),
            _ => None,
        }
    }

    /// How the rows in which a column is not null are spread over its values.
    pub(crate) fn values(&self, column: &Column) -> Option<&GroupSizes> {
        let value = Expr::Column(column.clone());
        self.groups(&Filter::Not(Box::new(Filter::IsNull(value.clone()))), &[value])
    }

    pub(crate) fn frequent_values(&self, column: &Column) -> &[(Value, f64)] {
        match self.get(MeasurementRequest::FrequentValues(column.clone())) {
            Some(Measurement::FrequentValues(values)) => values,
            _ => &[],
        }
    }

    pub(crate) fn magnitudes(&self, column: &Column) -> Option<&Magnitudes> {
        match self.get(MeasurementRequest::Magnitudes(column.clone()))? {
            Measurement::Magnitudes(magnitudes) => Some(magnitudes),
            _ => None,
        }
    }

    pub(crate) fn bytes_per_cell(&self, summary: Summary) -> Option<f64> {
        match self.get(MeasurementRequest::CellSize(summary))? {
            Measurement::BytesPerRow(bytes) => Some(*bytes),
            _ => None,
        }
    }

    pub(crate) fn bytes_per_clustered_row(&self, copy: &Summary) -> Option<f64> {
        match self.get(MeasurementRequest::ClusteredSize(copy.clone()))? {
            Measurement::BytesPerRow(bytes) => Some(*bytes),
            _ => None,
        }
    }

    pub(crate) fn bytes_per_row(&self, filter: &Filter, columns: &[Column], layout: Layout) -> Option<f64> {
        match self.get(MeasurementRequest::Size { filter: filter.clone(), columns: columns.to_vec(), layout })? {
            Measurement::BytesPerRow(bytes) => Some(*bytes),
            _ => None,
        }
    }
}
