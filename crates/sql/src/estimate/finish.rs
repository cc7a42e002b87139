//! Turns the results of an estimated query's scans into its final rows and their confidence bounds.

use super::{
    Accuracy, Estimate, doubles,
    estimator::Evidence,
    evaluate,
    formula::Formula,
    marks::Mark,
    query::{Computed, Estimable, SortKey},
    reading::Reading,
    span::Span,
    span_at,
    statistics::{ORDINARY_Z, SIMULTANEOUS_Z, UNSEEN_Z, z_after_selection},
};
use crate::Rows;
use baton_types::Value;
use datafusion::{
    arrow::{
        array::{Array, ArrayRef, AsArray, Float64Array, Int64Array, RecordBatch, UInt32Array, new_null_array},
        compute::{SortColumn, cast, concat, lexsort_to_indices, take, take_arrays},
        datatypes::{DataType, FieldRef, Float64Type, Int64Type, SchemaRef},
        row::{RowConverter, SortField},
    },
    common::ScalarValue,
    error::Result,
};
use std::{collections::HashMap, ops::Range, sync::Arc};

/// Builds the query's result. `results` has one batch for each scan of `reading`, and one for its extremes if it has any.
/// `schema` is the result's schema.
pub fn rows(reading: &Reading, results: &[RecordBatch], schema: SchemaRef) -> Result<Rows> {
    let query = &*reading.query;
    let finisher = Finisher { query, reading };
    let found = join(results, query.keys.len(), query.shared_columns())?;
    let (candidates, kept) = finisher.candidates(&found)?;
    let z = finisher.z_of_each(&candidates, kept.clone())?;
    let shown: Vec<_> = candidates.iter().map(|column| column.slice(kept.start, kept.len())).collect();
    let evidence = Evidence::new(&reading.estimators, &shown)?;

    let mut groups = finisher.groups(&shown)?;
    for (end, computed) in &query.ends {
        let values = finisher.values(computed, &groups)?;
        let ends = finisher.ends(computed, &values, &evidence, &groups, &z)?;
        let column = ends.map_or(Ok(values.clone()), |[low, high]| {
            cast(if *end == Mark::Low { &low } else { &high }, values.data_type())
        })?;
        groups = finisher.batch(groups.columns().iter().cloned().chain([column]).collect())?;
    }
    let (mut columns, mut estimated_columns, mut ends) = (Vec::new(), Vec::new(), Vec::new());
    for (place, computed) in query.outputs.iter().enumerate() {
        let values = finisher.values(computed, &groups)?;
        if let Some(both) = finisher.ends(computed, &values, &evidence, &groups, &z)? {
            estimated_columns.push(place);
            ends.extend(both);
        }
        columns.push(values);
    }
    let samples: Vec<_> = reading.scans.iter().filter_map(|(_, sample)| sample.clone()).collect();
    let accuracy = if samples.is_empty() {
        Accuracy::Exact
    } else {
        let nothing: Vec<_> = found.iter().map(|column| new_null_array(column.data_type(), 1)).collect();
        let loser =
            (kept.end < candidates[0].len()).then(|| candidates.iter().map(|it| it.slice(kept.end, 1)).collect());
        Accuracy::Estimated(Box::new(Estimate {
            row_budget: reading.row_budget,
            samples,
            unseen: finisher.unseen(&nothing, &schema)?,
            certain_rows: finisher.certain_rows(&evidence, &z, loser, nothing)?,
            estimated_columns,
            ends,
        }))
    };
    Ok(Rows { batches: vec![RecordBatch::try_new(schema.clone(), columns)?], schema, accuracy })
}

/// Computes the full outer join of the scans' results on their first `keys` columns. Returns the first `shared` columns, from
/// the first result that has the group, followed by each result's other columns, which are null for a group that this result lacks.
pub(super) fn join(results: &[RecordBatch], keys: usize, shared: usize) -> Result<Vec<ArrayRef>> {
    if keys == 0 || results.len() == 1 {
        return Ok(results.iter().flat_map(RecordBatch::columns).cloned().collect());
    }
    let all_of = |key| concat(&results.iter().map(|rows| rows.column(key).as_ref()).collect::<Vec<_>>());
    let all_shared = (0..shared).map(all_of).collect::<Result<Vec<_>, _>>()?;
    let all_keys = &all_shared[..keys];
    let converter = RowConverter::new(all_keys.iter().map(|it| SortField::new(it.data_type().clone())).collect())?;
    let encoded = converter.convert_columns(all_keys)?;
    let (mut places, mut first_rows) = (HashMap::new(), Vec::new());
    let place_of = |(row, key)| {
        *places.entry(key).or_insert_with(|| {
            first_rows.push(row as u32);
            first_rows.len() - 1
        })
    };
    let mut places_in_order = encoded.iter().enumerate().map(place_of).collect::<Vec<_>>().into_iter();
    let groups = first_rows.len();
    let mut columns = take_arrays(&all_shared, &UInt32Array::from(first_rows), None)?;
    for rows in results {
        let mut own_rows = vec![None; groups];
        (0..rows.num_rows() as u32).zip(&mut places_in_order).for_each(|(row, place)| own_rows[place] = Some(row));
        let own_rows = UInt32Array::from(own_rows);
        for column in &rows.columns()[shared..] {
            columns.push(take(column, &own_rows, None)?);
        }
    }
    Ok(columns)
}

struct Finisher<'a> {
    query: &'a Estimable,
    reading: &'a Reading,
}

impl Finisher<'_> {
    /// The formula of `computed`, if one of its aggregates has in fact been estimated.
    fn formula<'c>(&self, computed: &'c Computed) -> Option<&'c Formula> {
        computed
            .formula
            .as_ref()
            .filter(|it| it.aggregates.iter().any(|place| !self.reading.estimators.is_exact(*place)))
    }

    fn values(&self, computed: &Computed, groups: &RecordBatch) -> Result<ArrayRef> {
        evaluate(self.formula(computed).map_or(&computed.value, |formula| &formula.value), groups)
    }

    /// Makes a batch of `columns`, which are the leading columns of the schema of the query's groups.
    fn batch(&self, columns: Vec<ArrayRef>) -> Result<RecordBatch> {
        let schema = self.query.groups.project(&(0..columns.len()).collect::<Vec<_>>())?;
        Ok(RecordBatch::try_new(Arc::new(schema), columns)?)
    }

    /// The keys and the values of the query's aggregates, from the scans' columns.
    fn groups(&self, found: &[ArrayRef]) -> Result<RecordBatch> {
        let evidence = Evidence::new(&self.reading.estimators, found)?;
        let aggregates = self.query.aggregates.iter().enumerate();
        let values = aggregates.map(|(place, (aggregate, _))| evidence.estimates(place, &aggregate.function));
        self.batch(found[..self.query.keys.len()].iter().cloned().map(Ok).chain(values).collect::<Result<_>>()?)
    }

    /// Sorts the groups and returns the result's rows, together with the nearest row on each side that `OFFSET` or
    /// `LIMIT` left out. The returned range selects the result's rows alone.
    fn candidates(&self, found: &[ArrayRef]) -> Result<(Vec<ArrayRef>, Range<usize>)> {
        let count = found[0].len();
        let end = self.query.limit.unwrap_or(count).min(count);
        let start = self.query.skip.min(end);
        let around = start.saturating_sub(1)..count.min(end + 1);
        let indices = if self.query.order.is_empty() {
            UInt32Array::from_iter_values(0..around.end as u32)
        } else {
            let groups = self.groups(found)?;
            let column = |key: &SortKey| {
                self.values(&key.by, &groups).map(|values| SortColumn { values, options: Some(key.options) })
            };
            lexsort_to_indices(&self.query.order.iter().map(column).collect::<Result<Vec<_>>>()?, Some(around.end))?
        };
        Ok((
            take_arrays(found, &indices.slice(around.start, around.len()), None)?,
            start - around.start..end - around.start,
        ))
    }

    /// Returns how many standard deviations the bounds of each `kept` candidate allow for. A row that is close to the
    /// cut-off of `LIMIT` or `OFFSET` may have been kept because of its sampling error, so its bounds are wider.
    fn z_of_each(&self, candidates: &[ArrayRef], kept: Range<usize>) -> Result<Vec<f64>> {
        let count = candidates[0].len();
        let left_out: Vec<_> = (0..kept.start).chain(kept.end..count).collect();
        let order = &self.query.order;
        if left_out.is_empty() || order.iter().all(|key| self.formula(&key.by).is_none()) {
            return Ok(vec![ORDINARY_Z; kept.len()]);
        }
        let groups = self.groups(candidates)?;
        let ranks = self.values(&order[0].by, &groups)?;
        let Some(formula) = self.formula(&order[0].by) else {
            // The first sort key is exact, so an estimate only decides among rows that tie on that key.
            let rank = |row| ScalarValue::try_from_array(&ranks, row);
            let contested = left_out.into_iter().map(rank).collect::<Result<Vec<_>>>()?;
            return kept
                .map(|row| Ok(if contested.contains(&rank(row)?) { SIMULTANEOUS_Z } else { ORDINARY_Z }))
                .collect();
        };
        let evidence = Evidence::new(&self.reading.estimators, candidates)?;
        let (bounds, ranks) = (formula.bounds(&evidence, &groups, &vec![ORDINARY_Z; count])?, doubles(&ranks)?);
        let z = |row: usize| {
            let rank = ranks.value(row);
            let deviation = (rank - bounds[row].low).max(bounds[row].high - rank) / ORDINARY_Z;
            let is_known = |other: usize| ranks.is_valid(row) && ranks.is_valid(other);
            let gap =
                |other: &usize| if is_known(*other) { (rank - ranks.value(*other)).abs() / deviation } else { 0.0 };
            left_out.iter().map(gap).map(z_after_selection).fold(ORDINARY_Z, f64::max)
        };
        Ok(kept.map(z).collect())
    }

    /// The low and the high end for each of the `values` of `computed`, if it is an estimate.
    fn ends(
        &self,
        computed: &Computed,
        values: &ArrayRef,
        evidence: &Evidence,
        groups: &RecordBatch,
        z: &[f64],
    ) -> Result<Option<[ArrayRef; 2]>> {
        let Some(formula) = self.formula(computed) else { return Ok(None) };
        let (mut spans, points) = (formula.bounds(evidence, groups, z)?, doubles(values)?);
        spans.iter_mut().enumerate().for_each(|(row, span)| *span = span.hull(span_at(&points, row)));
        Ok(Some(end_columns(&spans, values.data_type())))
    }

    /// Returns, for each estimated column of the result, the bounds for any group that is absent from the samples.
    /// `nothing` is one row of nulls, which stands for such a group.
    fn unseen(&self, nothing: &[ArrayRef], schema: &SchemaRef) -> Result<Option<Vec<Option<[Value; 2]>>>> {
        if self.query.keys.is_empty() || self.reading.sees_all_groups {
            return Ok(None);
        }
        let evidence = Evidence::new(&self.reading.estimators, nothing)?;
        let cell = |(computed, field): (&Computed, &FieldRef)| {
            let span =
                Some(self.formula(computed)?.bounds_without_keys(&evidence, UNSEEN_Z)).filter(|it| !it.is_empty())?;
            let ends = end_columns(&[span], field.data_type());
            Some(ends.map(|end| match end.as_primitive_opt::<Int64Type>() {
                Some(longs) => Value::Long(longs.value(0)),
                None => Value::Double(end.as_primitive::<Float64Type>().value(0)),
            }))
        };
        Ok(Some(self.query.outputs.iter().zip(schema.fields()).map(cell).collect()))
    }

    /// For a top-N by an estimate: how many of its first rows beat every group that it does not show, seen or not.
    fn certain_rows(
        &self,
        shown: &Evidence,
        z: &[f64],
        loser: Option<Vec<ArrayRef>>,
        nothing: Vec<ArrayRef>,
    ) -> Result<Option<usize>> {
        let is_top = self.query.limit.is_some() && !self.query.keys.is_empty();
        let Some(key) = self.query.order.first().filter(|_| is_top) else { return Ok(None) };
        let Some(formula) = self.formula(&key.by) else { return Ok(None) };
        if loser.is_none() && self.reading.sees_all_groups {
            return Ok(Some(z.len()));
        }
        // Only a descending order by a total can rule out an unseen group, because such a group may have any average,
        // and may have the smallest count.
        let Some(aggregate) = formula.as_aggregate().filter(|_| key.options.descending) else { return Ok(Some(0)) };
        let best_left_out = loser.unwrap_or(nothing);
        let ceiling = Evidence::new(&self.reading.estimators, &best_left_out)?.total(aggregate, 0);
        let ceiling = ceiling.map_or(f64::INFINITY, |total| total.ceiling_of_lesser());
        Ok(Some(z.iter().enumerate().take_while(|(row, z)| shown.bounds(aggregate, *row, **z).low > ceiling).count()))
    }
}

/// Builds the columns of low and high bounds. Longs are rounded outwards. An infinite bound becomes the extreme finite
/// number of its type, which every client can read.
fn end_columns(spans: &[Span], kind: &DataType) -> [ArrayRef; 2] {
    let column = |end: fn(&Span) -> f64, outwards: fn(f64) -> f64| -> ArrayRef {
        let ends = spans.iter().map(|span| (!span.is_empty()).then(|| end(span)));
        if kind.is_integer() {
            Arc::new(ends.map(|end| Some(outwards(end?) as i64)).collect::<Int64Array>())
        } else {
            Arc::new(ends.map(|end| Some(end?.clamp(f64::MIN, f64::MAX) + 0.0)).collect::<Float64Array>())
        }
    };
    [column(|span| span.low, f64::floor), column(|span| span.high, f64::ceil)]
}
