//! Variances, covariances and correlations above the scans. They use the scans' own state, so they are as exact wherever
//! they are computed, and can merge the groups of a scan.

use baton_scan::Moments;
use baton_types::scan::Statistic;
use datafusion::{
    arrow::{
        array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, StringArray},
        datatypes::{DataType, Field, FieldRef, Float64Type, Int64Type},
    },
    common::{ScalarValue, internal_datafusion_err},
    error::Result,
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
};
use std::{array::from_fn, sync::Arc};

/// The aggregate for a statistic of one or two `columns`. It takes either so many doubles or longs, or the one string that a scan
/// gives for their [`Statistic::State`].
pub fn aggregate(statistic: Statistic, columns: usize) -> Arc<AggregateUDF> {
    Arc::new(OfMoments { statistic, columns, signature: Signature::variadic_any(Volatility::Immutable) }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OfMoments {
    statistic: Statistic,
    columns: usize,
    signature: Signature,
}

impl OfMoments {
    fn groups<const N: usize>(&self, groups: usize) -> Box<Groups<N>> {
        Box::new(Groups { statistic: self.statistic, each: vec![Moments::default(); groups] })
    }
}

impl AggregateUDFImpl for OfMoments {
    fn name(&self) -> &str {
        self.statistic.name(self.columns)
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(format!("{}[moments]", arguments.name), DataType::Utf8, true).into()])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(if self.columns == 1 { self.groups::<1>(1) } else { self.groups::<2>(1) })
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(if self.columns == 1 { self.groups::<1>(0) } else { self.groups::<2>(0) })
    }
}

/// A column's values, whether they are null or not.
#[derive(Clone, Copy)]
pub(super) enum Numbers<'a> {
    Longs(&'a [i64]),
    Doubles(&'a [f64]),
}

impl<'a> Numbers<'a> {
    pub fn of(column: &'a ArrayRef) -> Self {
        match column.as_primitive_opt::<Int64Type>() {
            Some(longs) => Self::Longs(longs.values()),
            None => Self::Doubles(column.as_primitive::<Float64Type>().values()),
        }
    }

    /// See [`Moments::split`].
    pub fn split(self, row: usize) -> (f64, f64) {
        match self {
            Self::Longs(longs) => Moments::<1>::split(longs[row]),
            Self::Doubles(doubles) => (doubles[row], 0.0),
        }
    }
}

/// The moments of each group. As a plain accumulator it has one group.
#[derive(Debug)]
struct Groups<const N: usize> {
    statistic: Statistic,
    each: Vec<Moments<N>>,
}

impl<const N: usize> Groups<N> {
    /// Adds numbers or states. `group` gives a row's group, or `None` to skip the row.
    fn add(&mut self, columns: &[ArrayRef], group: impl Fn(usize) -> Option<usize>) -> Result<()> {
        let has_nulls = columns.iter().any(|it| it.null_count() > 0);
        let present = (0..columns[0].len()).filter(|&row| !has_nulls || columns.iter().all(|it| it.is_valid(row)));
        let mut rows = present.filter_map(|row| Some((row, group(row)?)));
        if let Some(states) = columns[0].as_string_opt::<i32>() {
            let merged = rows.try_for_each(|(row, group)| self.each[group].merge_text(states.value(row)));
            return merged.map_err(|it| internal_datafusion_err!("{it}"));
        }
        let numbers: [_; N] = from_fn(|i| Numbers::of(&columns[i]));
        rows.for_each(|(row, group)| self.each[group].add_split(numbers.map(|it| it.split(row))));
        Ok(())
    }
}

impl<const N: usize> Accumulator for Groups<N> {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.add(columns, |_| Some(0))
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.add(states, |_| Some(0))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.each[0].statistic(self.statistic).into())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.each[0].to_text().into()])
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}

impl<const N: usize> GroupsAccumulator for Groups<N> {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.each.resize(count, Moments::default());
        self.add(columns, |row| filter.is_none_or(|it| it.is_valid(row) && it.value(row)).then_some(groups[row]))
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        GroupsAccumulator::update_batch(self, states, groups, None, count)
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let emitted = emit.take_needed(&mut self.each);
        Ok(Arc::new(Float64Array::from_iter(emitted.iter().map(|it| it.statistic(self.statistic)))))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let emitted = emit.take_needed(&mut self.each);
        Ok(vec![Arc::new(StringArray::from_iter_values(emitted.iter().map(Moments::to_text)))])
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (mut apart, groups) =
            (Self { statistic: self.statistic, each: Vec::new() }, Vec::from_iter(0..columns[0].len()));
        GroupsAccumulator::update_batch(&mut apart, columns, &groups, filter, groups.len())?;
        GroupsAccumulator::state(&mut apart, EmitTo::All)
    }

    fn size(&self) -> usize {
        self.each.capacity() * size_of::<Moments<N>>()
    }
}
