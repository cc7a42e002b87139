//! Which samples a table keeps.

use super::{FIRST_LEVEL, Method, Sampling, Weight};
use crate::{ColumnType, Layout, SpecError, Summary, TableSpec, table::require};
use serde::{Deserialize, Serialize};

/// The samples that a table file declares, or that tuning has chosen. Each is kept at every level that has enough rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Ladder {
    /// The sample of rows favours those with large values in these columns, which makes their sums more precise.
    pub weights: Vec<WeightedColumn>,
    /// Each sample is kept once in each of these layouts, but its densest level only in the first. Without any, it has the table's own.
    pub orders: Vec<Layout>,
    /// The columns that are sampled by value, for counts of their distinct values.
    pub distinct: Vec<String>,
}

/// A numeric column whose large values make a row likelier to be sampled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WeightedColumn {
    pub column: String,
    /// Values up to this magnitude have the ordinary weight. It counts as the next power of two at or above it.
    pub scale: f64,
}

impl Ladder {
    /// The most weights, orders or distinct columns that a ladder may have. Every order and distinct column multiplies
    /// the bytes.
    pub const MAX_ENTRIES: usize = 4;
    /// A scale lies between two to this power and its inverse.
    const MAX_SCALE_LOG2: i16 = 900;

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// This ladder, followed by those entries of `more` that it lacks.
    pub fn extended_by(&self, more: &Self) -> Self {
        fn joined<T: Clone>(first: &[T], second: &[T], is_same: impl Fn(&T, &T) -> bool) -> Vec<T> {
            let added = second.iter().filter(|new| !first.iter().any(|old| is_same(old, new)));
            first.iter().chain(added).cloned().collect()
        }
        Self {
            weights: joined(&self.weights, &more.weights, |a, b| a.column == b.column),
            orders: joined(&self.orders, &more.orders, Layout::eq),
            distinct: joined(&self.distinct, &more.distinct, String::eq),
        }
    }

    /// The method for rows, and then one for each distinct column.
    pub fn methods(&self, table: &TableSpec) -> Vec<Method> {
        let weight = |it: &WeightedColumn| {
            let scale_log2 = super::weight_of(it.scale, -Self::MAX_SCALE_LOG2) as i16 - Self::MAX_SCALE_LOG2;
            Some(Weight { column: table.column(&it.column)?.clone(), scale_log2 })
        };
        let mut weights: Vec<_> = self.weights.iter().filter_map(weight).collect();
        weights.sort_by(|a, b| a.column.name.cmp(&b.column.name));
        let distinct = self.distinct.iter().filter_map(|name| table.column(name).cloned());
        [Method::Rows { weights }].into_iter().chain(distinct.map(|column| Method::Values { column })).collect()
    }

    /// The definitions of all its samples, by method and then from dense to sparse. `table` has the layout of raw rows.
    /// The densest level adds an eighth to the table's bytes, so it is kept in the first order alone, and an empty ladder lacks it.
    pub fn samples(&self, table: &TableSpec) -> Vec<Summary> {
        let orders = if self.orders.is_empty() { vec![table.layout()] } else { self.orders.clone() };
        let mut samples = Vec::new();
        for method in self.methods(table) {
            for level in super::levels().filter(|level| *level > FIRST_LEVEL || !self.is_empty()) {
                let sampling = Sampling { method: method.clone(), level };
                let kept = if level == FIRST_LEVEL { &orders[..1] } else { &orders };
                samples.extend(kept.iter().map(|layout| Summary::sample(&sampling, layout.clone())));
            }
        }
        samples
    }

    pub fn validate(&self, table: &TableSpec) -> Result<(), SpecError> {
        let most = self.weights.len().max(self.orders.len()).max(self.distinct.len());
        require!(most <= Self::MAX_ENTRIES, "samples: keep at most {} entries in each list", Self::MAX_ENTRIES);
        let weighted: Vec<_> = self.weights.iter().map(|it| it.column.clone()).collect();
        table.validate_dimensions("samples.weights", &weighted)?;
        for WeightedColumn { column, scale } in &self.weights {
            let is_number = table.column(column).is_some_and(|it| it.kind.is_number());
            require!(is_number, "samples.weights: {column:?} must be a long or double column");
            let is_usable = Self::is_usable_scale(*scale);
            require!(is_usable, "samples.weights: the scale of {column:?} must be positive; use about its mean");
        }
        for (position, order) in self.orders.iter().enumerate() {
            table.validate_dimensions("samples.orders", &order.sort_by)?;
            table.validate_dimensions("samples.orders", &order.indexes)?;
            require!(!self.orders[..position].contains(order), "samples.orders[{position}]: repeats an earlier one");
        }
        table.validate_dimensions("samples.distinct", &self.distinct)?;
        for name in &self.distinct {
            let is_hashable = table.column(name).is_some_and(|it| Self::can_sample_values_of(it.kind));
            require!(is_hashable, "samples.distinct: {name:?} must be a long or string column");
        }
        Ok(())
    }

    pub fn is_usable_scale(scale: f64) -> bool {
        scale.log2().abs() <= Self::MAX_SCALE_LOG2.into()
    }

    pub fn can_sample_values_of(kind: ColumnType) -> bool {
        matches!(kind, ColumnType::Long | ColumnType::String)
    }
}
